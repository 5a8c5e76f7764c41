package record

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

const (
	// These three bound the search for a family's order, which is exponential
	// in its clients and its unknown pushes.
	teamSize            = 5
	maxPushesPerFamily  = 200
	maxUnknownPerFamily = 4

	// apiTurns is the fraction of a team's turns that go through the JSON API.
	apiTurns = 0.12
	// keptFamilies is the fraction left in place for later listings and the
	// audit to find. The rest are deleted, and become garbage.
	keptFamilies = 1.0 / 16
	// graves is how many old commits a team remembers, spread over graveSpan retention windows.
	graves, graveSpan = 256, 3
	// contention is how old a team's request to a server may be before the team
	// avoids that server. Else one paused server would soon hold every client.
	contention = 50 * time.Millisecond
)

// team is a few clients that fight over one family at a time.
type team struct {
	repo, name string

	mu       sync.Mutex
	family   *family
	founded  int
	graves   []*commit
	buriedAt time.Time
	// waiting holds each member's request in flight.
	waiting map[*actor]request
}

type request struct {
	server string
	since  time.Time
}

func (r *Recorder) runTeam(ctx context.Context, repo, name string) {
	t := &team{repo: repo, name: r.Name + "-" + name, waiting: map[*actor]request{}}
	var members sync.WaitGroup
	defer members.Wait()
	for i := range teamSize {
		members.Go(func() {
			for a := r.newActor(fmt.Sprint(name, "-", i)); ctx.Err() == nil; {
				t.turn(a)
			}
		})
	}
}

func (t *team) turn(a *actor) {
	f, retired := t.current(a)
	if retired != nil && !a.chance(keptFamilies) {
		t.erase(a, retired)
	}
	if a.API && a.chance(apiTurns) {
		t.useAPI(a, f)
		return
	}
	switch roll := a.random.IntN(100); {
	case roll < 55:
		t.push(a, f)
	case roll < 95:
		t.listAndFetch(a, f)
	default:
		if c := t.exhume(a); c != nil {
			a.fetch(t.route(a, f, ""), "old-commit", c)
		}
	}
}

// current returns the family to work on, and to one caller the family that it replaces.
func (t *team) current(a *actor) (f, retired *family) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.family != nil {
		if pushes, unknown := t.family.counts(); pushes < maxPushesPerFamily && unknown < maxUnknownPerFamily {
			return t.family, nil
		}
	}
	t.founded++
	space := []string{"heads", "heads", "heads", "tags", "changes"}[a.random.IntN(5)]
	folder := fmt.Sprintf("refs/%s/%s-f%06d/", space, t.name, t.founded)
	f = newFamily(t.repo, folder+"a", folder+"b", folder+"c", folder+"d")
	if a.chance(0.3) {
		f = newFamily(t.repo, folder+"a")
		f.flipAfter = 1 + a.random.IntN(2*teamSize)
	}
	t.family, retired = f, t.family
	return f, retired
}

// route picks a server other than not, and a view or a plain URL.
func (t *team) route(a *actor, f *family, not string) route {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.waiting, a)
	free := slices.DeleteFunc(slices.Clone(a.URLs), func(url string) bool {
		for _, r := range t.waiting {
			if r.server == url && time.Since(r.since) > contention {
				return true
			}
		}
		return url == not
	})
	to := route{server: a.anyServer(), repo: t.repo}
	if len(free) > 0 {
		to.server = free[a.random.IntN(len(free))]
	}
	if a.chance(0.6) {
		to.view = f.view()
	}
	t.waiting[a] = request{to.server, time.Now()}
	return to
}

func (t *team) listAndFetch(a *actor, f *family) {
	to := t.route(a, f, "")
	var prefixes []string
	if to.view == "" && a.chance(0.8) {
		prefixes = []string{f.name}
	}
	listing := a.list(to, f, prefixes...)
	if c := f.commit(parseID(listing.Value(f.refs[a.random.IntN(len(f.refs))]))); c != nil {
		t.bury(c, a.Retain)
		a.fetch(t.route(a, f, to.server), "just-listed", c)
	}
}

func (t *team) push(a *actor, f *family) {
	to, p := t.route(a, f, ""), &proposal{family: f}
	var e *history.Event
	switch {
	case a.chance(0.01):
		t.move(a, p, f.refs[0])
		a.pushWithGit(to, p)
		return
	case a.chance(0.5) && (to.view != "" || a.chance(0.2)):
		e = a.pushListed(to, p, 0, func() { t.propose(a, p) })
	default:
		t.propose(a, p)
		e = a.pushBlind(to, p)
	}
	if !e.MayApply() && len(p.fresh) > 0 && a.chance(0.1) {
		a.fetch(t.route(a, f, ""), "refused-commit", p.fresh[0])
	}
}

func (t *team) propose(a *actor, p *proposal) {
	refs, count := p.family.refs, 1
	if a.chance(0.3) {
		count += a.random.IntN(len(refs))
	}
	for _, i := range a.random.Perm(len(refs))[:count] {
		t.move(a, p, refs[i])
	}
}

// move adds one update to a push.
func (t *team) move(a *actor, p *proposal, ref string) {
	f := p.family
	b, grave := p.belief(ref), t.exhume(a)
	tip, previous := f.commit(b.value), f.commit(b.previous)
	pushes, _ := f.counts()
	flipping := f.flipAfter > 0 && pushes >= f.flipAfter
	switch roll := a.random.IntN(100); {
	case (flipping || roll < 10) && previous != nil:
		p.setStored("back", ref, previous)
	case (flipping || roll < 18) && tip != nil:
		p.set("delete", ref, wire.ID{})
	case roll < 22 && grave != nil && grave != tip:
		p.setStored("revive", ref, grave)
	case roll < 26 && grave != nil:
		a.setFresh(p, "revive-as-parent", ref, grave, nil)
	case roll < 30 && grave != nil:
		a.setFresh(p, "revive-as-delta-base", ref, nil, grave)
	case roll < 42 && tip != nil:
		a.setFresh(p, "amend", ref, tip.parent, tip)
	case roll < 55:
		a.setFresh(p, "new-root", ref, nil, nil)
	default:
		a.extend(p, ref)
	}
}

// erase tries a few times to delete a family that stragglers may still push to.
func (t *team) erase(a *actor, f *family) {
	for range 3 {
		p := &proposal{family: f}
		a.list(t.route(a, f, ""), f, f.name)
		for _, ref := range f.refs {
			if p.belief(ref).value != (wire.ID{}) {
				p.set("delete", ref, wire.ID{})
			}
		}
		if len(p.updates) == 0 {
			return
		}
		a.pushBlind(t.route(a, f, ""), p)
	}
}

// bury remembers a stored commit, to ask for it again around the time that it is collected.
func (t *team) bury(c *commit, retain time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.buriedAt) > graveSpan*retain/graves {
		t.graves, t.buriedAt = append(t.graves[max(0, len(t.graves)-graves):], c), time.Now()
	}
}

func (t *team) exhume(a *actor) *commit {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.graves) == 0 {
		return nil
	}
	return t.graves[a.random.IntN(len(t.graves))]
}
