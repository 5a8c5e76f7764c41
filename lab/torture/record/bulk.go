package record

import (
	"context"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// Blobs of these sizes are set apart from the rest by repacks.
	minHeavyBytes, maxHeavyBytes = 300 << 10, 3 << 20
	// heavyTeams share Config.Bulk, so that one paused server does not stop it.
	heavyTeams = 4
	// wideGap is the rest between the turns of the client that pushes wide trees.
	wideGap = 100 * time.Millisecond
)

// runBulk adds what is too large for the teams to do at their pace, and takes
// other paths through a server: heavy blobs, wide trees and a long listing.
func (r *Recorder) runBulk(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	gap := time.Duration(heavyTeams * float64(time.Second) / r.Bulk)
	for i := range heavyTeams {
		a := r.newActor("heavy" + string(rune('a'+i)))
		all.Go(func() { a.workAlone(ctx, gap, a.setHeavy, nil) })
	}
	wide := r.newActor("wide")
	all.Go(func() { wide.workAlone(ctx, wideGap, wide.setWide, nil) })
	all.Go(func() { r.newActor("crowd").keepListingTags(ctx) })
}

// workAlone is a team of one in the busiest repository. It pushes what fresh
// makes, deletes it, revives it, and fetches it alive and dead, and
// has it read in another way too, unless read is nil.
func (a *actor) workAlone(ctx context.Context, gap time.Duration, fresh func(p *proposal, ref string, parent *commit), read func(route, *commit)) {
	t := &team{repo: a.Repos[0], name: a.name, waiting: map[*actor]request{}}
	for rest(ctx, time.Duration(a.random.Int64N(2*int64(gap)))) {
		f, retired := t.current(a)
		if retired != nil {
			t.erase(a, retired)
		}
		// At this pace a full list of graves would reach far past any collection.
		t.graves = slices.DeleteFunc(t.graves, func(c *commit) bool { return history.Now().Sub(c.lastSeen()) > graveSpan*a.Retain })
		p, ref, grave := &proposal{family: f}, f.refs[0], t.exhume(a)
		tip := f.commit(p.belief(ref).value)
		switch roll := a.random.IntN(100); {
		case roll < 8 && tip != nil:
			p.set("delete", ref, wire.ID{})
		case roll < 18 && grave != nil && grave != tip:
			p.setStored("revive", ref, grave)
		case roll < 26 && grave != nil && grave != tip && grave.parent == nil:
			p.setNew("send-again", ref, grave, nil)
		case roll < 36 && grave != nil:
			fresh(p, ref, grave)
		default:
			fresh(p, ref, tip)
		}
		p.how = "bulk-" + p.how
		a.pushBlind(t.route(a, f, ""), p)
		if c := f.commit(parseID(a.list(t.route(a, f, ""), f, f.name).Value(ref))); c != nil {
			t.bury(c, a.Retain)
			a.fetch(t.route(a, f, ""), "bulk-just-listed", c)
			if c.files != nil {
				a.cloneShallowly(t.route(a, f, ""), c)
			}
			if read != nil {
				read(t.route(a, f, ""), c)
			}
		}
		if grave != nil {
			a.fetch(t.route(a, f, ""), "bulk-old-commit", grave)
		}
	}
}

// setHeavy moves a ref to a commit with a large blob. Its history has two at most, to keep clones quick.
func (a *actor) setHeavy(p *proposal, ref string, parent *commit) {
	if parent != nil && (parent.parent != nil || a.chance(0.6)) {
		parent = nil
	}
	p.setNew("heavy", ref, a.newCommit(parent, parent, minHeavyBytes+a.random.IntN(maxHeavyBytes-minHeavyBytes)), parent)
}
