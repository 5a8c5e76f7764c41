package sim

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// From firstAlikeSeed on, packs are swept under slow clones, and files are so alike that each repack
// makes deltas of some that were whole. Only one in several hundred of the other schedules has both at once.
const firstAlikeSeed = 1 << 20

func (w *world) hasAlikeFiles() bool { return w.seed >= firstAlikeSeed && w.seed < 2*firstAlikeSeed }

// inventAlike returns a push that puts a new version of the one file on a branch, and sends it whole.
func (c *client) inventAlike(a *attempt) *attempt {
	name := pick(c.d, refNames[:3]...)
	// The part of its own is so large that a delta, too, must be read from the bucket.
	common, own := randomFile(dice{rand.New(rand.NewPCG(c.seed, 0))}, 200<<10), randomFile(c.d, 70<<10+c.d.IntN(1000))
	file := newObject(git.TypeBlob, append(common.body, own.body...), nil)
	a.leansOn = c.referee.now.refs[name]
	parent := pick(c.d, a.leansOn, a.leansOn, a.leansOn, git.ID{})
	a.brings = newChange(a.name, file, parent).sendingFile()
	a.updates = []wal.Update{{Name: name, Old: a.leansOn, New: a.brings.id}}
	return a
}

var alikeBugs = []bug{
	{
		// An object that was found again is sent as its new pack stores it.
		"found-again-as-a-delta", regexp.MustCompile(`Git would reject`),
		[]edit{{"git/pack/read.go", "if form.Depth > 0 {", "if false {"}},
	},
}

func TestSchedulesWithAlikeFiles(t *testing.T) {
	long.Test(t)
	const leastSeeds = 8
	tally := runSchedules(t, firstAlikeSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	if !t.Failed() && tally["outlasted sweep"] == 0 {
		t.Error("no clone has outlasted a sweep, so the simulation no longer tests that")
	}
}

// From firstSlowRestoreSeed on, a restore takes so long to write its tables that a whole collection often passes meanwhile.
const firstSlowRestoreSeed = 1 << 19

func (w *world) restoresSlowly() bool {
	return w.seed >= firstSlowRestoreSeed && w.seed < 2*firstSlowRestoreSeed
}

var slowRestoreBugs = []bug{
	{
		// A restore is not checked again when a collection has begun.
		"restore-ignores-collection", regexp.MustCompile(`missing object|is not stored|only what is retained`),
		[]edit{{"repo/push/restore.go", "if s.Generation != r.checked.Generation || ", "if "}},
	},
}

func TestSchedulesWithSlowRestores(t *testing.T) {
	long.Test(t)
	const leastSeeds = 8
	tally := runSchedules(t, firstSlowRestoreSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	if !t.Failed() && tally["restored export"] == 0 {
		t.Error("no export has been restored, so the simulation no longer tests that")
	}
}
