package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/push"
)

// From firstCopySeed on, a proxy sends labelled pushes to several servers, and cuts some of the copies short.
const firstCopySeed = 1 << 18

func (w *world) hasCopies() bool { return w.seed >= firstCopySeed && w.seed < 2*firstCopySeed }

var copyBugs = []bug{
	{
		"refusal-stops-no-copy", regexp.MustCompile(`after its verdict`),
		[]edit{{"log/wal/request.go", "case Stale, Withdrawn,", "case Refused, Stale, Withdrawn,"}},
	},
}

func TestSchedulesWithCopies(t *testing.T) {
	long.Test(t)
	const leastSeeds = 8
	tally := runSchedules(t, firstCopySeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	for _, event := range []string{"logged refusal", "copy of an accepted push", "verdict: " + wal.Repeated.String()} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

// pushCopies sends each push two or three times, at once or seconds apart.
func (c *client) pushCopies(ctx context.Context) {
	for sleep(ctx, c.think(c.d, c.storm/40, 10*time.Millisecond)) == nil {
		listed := c.referee.present().state
		if listed.Life != wal.Alive {
			continue // No refusal is logged then.
		}
		a := pick(c.d, c.invent, c.ownPush)()
		identity := wal.LabelledRequest(a.name, "label", listed.Position, a.updates[0])
		c.referee.mu.Lock()
		c.referee.attempts[a.name] = a
		c.referee.mu.Unlock()
		var copies sync.WaitGroup
		for i := range 2 + c.d.IntN(2) {
			copies.Go(func() { c.newClient(fmt.Sprint(a.name, ".copy", i)).pushCopy(a, identity) })
		}
		copies.Wait()
	}
}

// pushCopy sends one copy, in the name of its push, and holds the answer against the log.
func (c *client) pushCopy(a *attempt, identity wal.Request) {
	time.Sleep(c.d.upTo(2 * time.Second))
	request := push.Request{Updates: slices.Clone(a.updates), Options: []string{a.name}, Identity: identity}
	if a.brings != nil {
		data := packOf(a.brings.sent)
		request.Pack = bytes.NewReader(data[:pick(c.d, len(data), len(data), len(data)/2)])
	}
	var position wal.Position
	s := c.anyServer(c.d)
	err := c.request(s, func(ctx context.Context, _ *propose.Proposer) (err error) {
		caller := accesstest.Admin(s.replicas, repo, a.name)
		defer caller.Close()
		position, err = caller.Push(ctx, request)
		return err
	})

	c.referee.mu.Lock()
	defer c.referee.mu.Unlock()
	switch refusal, refused := errors.AsType[*push.Refusal](err); {
	case err == nil && (position != a.acceptedAt || !c.referee.written[a.record]):
		c.violation("%s was acknowledged at %d, but the log has it at %d, in a record that is written: %v", c.name, position, a.acceptedAt, c.referee.written[a.record])
	case errors.Is(err, access.ErrCopy) && a.acceptedAt != 0:
		c.count("copy of an accepted push", 1)
	case refused && refusal.Verdict.Code == wal.Moved && a.acceptedAt != 0:
		c.violation("push %s was applied at %d, but %s was told: %v", a.name, a.acceptedAt, c.name, err)
	}
}

// judgeRefusalLocked notes a refusal that the log has accepted. No copy may apply before it, or after.
func (r *referee) judgeRefusalLocked(e *wal.Entry) {
	a := r.attempts[e.Actor]
	if a.acceptedAt != 0 {
		r.w.violation("push %s was applied at %d, and then refused", a.name, a.acceptedAt)
	}
	a.refusedAt = r.now.state.Position
	r.w.count("logged refusal", 1)
}
