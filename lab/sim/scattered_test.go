package sim

import (
	"context"
	"regexp"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// From firstScatteredSeed on, someone condemns packs at random and stages nothing, as a collector might whose marks were all wrong.
// The others' rescues must then put everything back in its place.
const firstScatteredSeed = 1 << 11

func (w *world) scatters() bool {
	return w.seed >= firstScatteredSeed && w.seed < 2*firstScatteredSeed
}

func TestSchedulesWithScatteredCollections(t *testing.T) {
	const leastSeeds = 4
	tally := runSchedules(t, firstScatteredSeed+*first, max(leastSeeds, seedCount()/(2*operatorEvery)))
	if !t.Failed() && tally["collection of packs that are apart"] == 0 {
		t.Error("no schedule has condemned packs that are apart, so the simulation no longer tests that")
	}
}

func (c *client) scatterAround(ctx context.Context) {
	for sleep(ctx, c.d.between(0, 500*time.Millisecond)) == nil {
		_ = c.confirmed(c.anyServer(c.d), c.scatter) // It reports its own violations.
	}
}

func (c *client) scatter(ctx context.Context, repository *propose.Proposer, snap *replica.Snapshot, _ *moment) error {
	if err := c.checkPrefixes(ctx, snap); err != nil || snap.Collecting() {
		return err
	}
	packs := slices.DeleteFunc(slices.Clone(snap.Packs), func(*wal.Pack) bool { return c.d.percent(50) })
	if len(packs) == 0 || c.d.percent(50) {
		return nil
	}
	verdict, err := repository.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(packs)}})
	if err == nil && verdict.Code == wal.Accepted && !snap.HasRun(packs) {
		c.count("collection of packs that are apart", 1)
	}
	return err
}

// checkPrefixes requires that no pack needs a later one. A merge would soon hide that from the last verification.
func (c *client) checkPrefixes(ctx context.Context, snap *replica.Snapshot) error {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	prefix := pack.NewSet(nil).For(ctx, nil)
	for n, f := range files {
		prefix = prefix.With(f)
		need := func(id git.ID) error {
			_, found, err := prefix.Find(id)
			if !found && err == nil {
				c.violation("at position %d, pack %d needs %v, which is not in its prefix", snap.Position, n, id)
			}
			return err
		}
		for o, err := range f.Rows(ctx, 0, f.Len()) {
			var e pack.Entry
			var body []byte
			if err == nil && o.Depth > 0 {
				if e, err = prefix.Entry(o); err == nil {
					err = need(e.BaseID)
				}
			}
			if err == nil && o.Type != git.TypeBlob {
				body, err = prefix.Body(o)
			}
			if err == nil {
				err = prune.Links(o.ID.Hash(), o.Type, nil, body, need)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

var isUnclosed = regexp.MustCompile(`not in its prefix|missing object|is not stored|only what is retained`)

// unchecked lets a mistake of the rescue be logged.
var unchecked = edit{"repo/maintain/keep.go", "if err == nil && !k.stage {", "if false {"}

var scatteredBugs = []bug{
	{
		"rescue-goes-in-one-place", isUnclosed,
		[]edit{{"repo/maintain/publish.go", "e.Repack.Places, w.drafts[i].place)", "e.Repack.Places, 0)"}},
	},
	{
		"rescue-heeds-only-the-packs-after-the-last", isUnclosed,
		[]edit{unchecked, {"git/prune/rescue.go", "if !condemned[n] {\n\t\t\tif err", "if !slices.Contains(condemned[n:], true) {\nif err"}},
	},
	{
		"pack-without-a-graph-needs-nothing", isUnclosed,
		[]edit{{"git/prune/rescue.go", "m.inParts(ctx, f.Len(), ", "m.inParts(ctx, 0, "}},
	},
	{
		"pack-with-a-graph-needs-nothing", isUnclosed,
		[]edit{{"git/prune/rescue.go", "if !yield(need.ID, err) {", "if err != nil && !yield(need.ID, err) {"}},
	},
}
