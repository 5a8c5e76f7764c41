package sim

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
)

// From firstCrowdedSeed on, rushes of pushes arrive at one server, which then writes their records itself.
// One schedule in three also has a restore of the bucket.
const firstCrowdedSeed = 1 << 17

// A rush has well over the pushes that a server sends one by one.
const rushPushes = 56

func (w *world) isCrowded() bool { return w.seed >= firstCrowdedSeed && w.seed < 2*firstCrowdedSeed }

var crowdedBugs = []bug{
	{
		// A receiver's record is linked after its generation has closed.
		"stored-record-of-any-generation", regexp.MustCompile(`closed generation|while the log names it|the bucket lacks`),
		[]edit{
			{"log/commit/batch.go", "return w.record.Generation != index.Generation })", "return w.record.Generation != index.Generation && !w.stored() })"},
			{"log/wal/index.go", "record.Generation != ix.Generation || ", ""},
		},
	},
}

func TestSchedulesWithRushes(t *testing.T) {
	long.Test(t)
	const leastSeeds = 6
	tally := runSchedules(t, firstCrowdedSeed+*first, max(leastSeeds, seedCount()/(4*largeBlobEvery)))
	if !t.Failed() && tally["receiver's record"] == 0 {
		t.Error("no receiver has written a record, so the simulation no longer tests that")
	}
}

// rush sends many pushes at once, now and then. Each pusher has a ref of its own, but some collide on the shared ones.
func (c *client) rush(ctx context.Context) {
	var pushers []*client
	for i := range rushPushes {
		pushers = append(pushers, c.newClient(fmt.Sprint(c.name, ".", i)))
	}
	for sleep(ctx, c.think(c.d, c.storm/4, burstTime/2)) == nil {
		s, size := c.anyServer(c.d), pick(c.d, 4<<10, 4<<10, 8<<10, 32<<10)
		var all sync.WaitGroup
		for _, p := range pushers {
			all.Go(func() {
				time.Sleep(p.d.upTo(c.writeTime / 4))
				a := p.invent()
				if p.d.percent(80) {
					a = p.replacement(size)
				}
				p.push(s, a)
			})
		}
		all.Wait()
	}
}

// replacement returns a push to the client's own ref that makes garbage of what was there.
func (c *client) replacement(size int) *attempt {
	a := c.ownPush()
	a.leansOn, a.brings = git.ID{}, newChange(a.name, randomFile(c.d, size), git.ID{}).sendingFile()
	a.updates[0].New = a.brings.id
	return a
}
