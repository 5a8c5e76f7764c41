package sim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/lab/wire"
)

// From firstSealedSeed on, segments are so small that nearly each push to the default branch gets one, and many are
// left behind by forced pushes. By turns there are forks, undeletes, purges, and a bucket that is restored from its copy.
const firstSealedSeed = 1 << 13

func (w *world) seals() bool { return w.seed >= firstSealedSeed && w.seed < 2*firstSealedSeed }

func (w *world) planSeals() {
	w.storm, w.gcGap, w.floods = 20*time.Second, min(w.gcGap, 4*time.Second), false
	w.forks, w.recovers, w.restores = w.seed%4 == 0, w.seed%4 == 1, w.seed%4 == 3
	w.largePercent = pick(w.dice("large blobs"), 0, 10)
}

// segmentBytes is zero for the default, which no simulated repository reaches.
func (w *world) segmentBytes() int64 {
	if !w.seals() {
		return 0
	}
	return pick[int64](w.dice("segments"), 256, 1<<10, 4<<10)
}

func TestSchedulesWithSegments(t *testing.T) {
	const leastSeeds = 8 // Two of each kind.
	tally := runSchedules(t, firstSealedSeed+*first, max(leastSeeds, seedCount()/(2*operatorEvery)))
	for _, event := range []string{"clone from segments", "segment that was left behind"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func (c *client) cloneAround(ctx context.Context) {
	for sleep(ctx, c.d.between(0, time.Second)) == nil {
		_ = c.confirmed(c.anyServer(c.d), c.cloneFromSegments) // It reports its own violations.
	}
}

// cloneFromSegments requires a pack of exactly what the refs reach, each object once.
func (c *client) cloneFromSegments(ctx context.Context, _ *propose.Proposer, snap *replica.Snapshot, m *moment) error {
	objects, segments := snap.Objects(ctx).Through(nil), snap.Segments()
	reached := c.newClone(objects)
	if err := reached.readAll(m.refs); err != nil || len(segments) == 0 {
		return c.checkWhole(err, snap, m)
	}
	var answer bytes.Buffer
	err := packer.Write(ctx, &answer, packer.Spec{
		Objects: objects, Graph: history.NewGraph(ctx, objects, nil), Segments: segments, OffsetDeltas: true,
		Span: history.Span{Wants: slices.Compact(slices.SortedFunc(maps.Values(m.refs), git.ID.Compare))},
	})
	if errors.Is(err, pack.ErrGone) { // A window of seconds leaves no time for the mark by which a sweep spares a clone's files.
		return nil
	} else if err != nil {
		return c.checkWhole(err, snap, m)
	}
	ids, err := wire.IndexPack(answer.Bytes(), func(wire.ID) (wire.Type, []byte, bool) { return 0, nil, false }, nil)
	sent := map[git.ID]bool{}
	for _, id := range ids {
		sent[hashtest.Hash.ID(id[:])] = true
	}
	if err != nil || len(ids) != len(sent) || !maps.Equal(sent, reached.seen) {
		c.violation("the clone of position %d has %d entries for %d objects: %v", snap.Position, len(ids), len(reached.seen), err)
	}
	c.count("clone from segments", 1)
	if !sent[segments[len(segments)-1].Tip] {
		c.count("segment that was left behind", 1)
	}
	return nil
}

var sealedBugs = []bug{
	{
		"clone-takes-abandoned-segments", regexp.MustCompile(`the clone of position`),
		[]edit{{"git/upload/packer/segments.go", "\tn.end = end\n", "_ = end\n"}},
	},
	{
		"seal-drops-a-pack-that-it-has-not-emptied", regexp.MustCompile(`cannot be fetched|does not verify`),
		[]edit{{"repo/maintain/sealpacks.go", "d.contents.HasAllOf(f) && !p.Loose()", "!p.Loose()"}},
	},
}
