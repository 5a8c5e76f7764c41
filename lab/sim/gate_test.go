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

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// From firstGateSeed on, landings wait for checks, in the repository of land_test.go. Each has a source and a target
// to itself, and its client knows from its answers whether it must land, or must not.
const firstGateSeed = 1 << 15

func (w *world) hasGates() bool { return w.seed >= firstGateSeed && w.seed < 2*firstGateSeed }

func TestSchedulesWithWaitingLandings(t *testing.T) {
	long.Test(t)
	const leastSeeds = 8
	tally := runSchedules(t, firstGateSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	for _, event := range []string{"wait that passes", "wait beside a force-push", "wait after a late success"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

var gateBugs = []bug{
	{
		"wait-misses-a-rewrite", regexp.MustCompile(`beside a force-push.* has landed`),
		[]edit{{"log/wal/wait.go", "case !e.Format.Legacy().NoSetbacks && s.mayHaveSetback(", "case false && s.mayHaveSetback("}},
	},
	{
		"late-success-outranks-a-failure", regexp.MustCompile(`after a late success.* has landed`),
		[]edit{{"log/wal/check.go", "case own || (other.State != report.State && ", "case own || (false && "}},
	},
}

// A gated is a landing whose outcome is known.
type gated struct {
	story, target string
	fix           git.ID
	lands         bool
}

type gates struct {
	root *change
	mu   sync.Mutex
	all  []gated
}

func (c *client) beginGates() *gates {
	g := &gates{root: c.beginLandings().root}
	c.promptly(calmTime, "a protection", func() error {
		return c.logOnLanded(func(s *wal.State) wal.Entry {
			settings := s.Settings
			settings.Protections = []wal.Protection{{Pattern: "refs/heads/gated/*", Checks: []wal.RequiredCheck{{Name: "ci"}}}}
			return wal.Entry{Configure: &wal.Configure{Settings: settings}}
		})
	})
	c.promptly(calmTime, "a first report", func() error { return c.report("ci", g.root.id, wal.CheckSuccess, nil) })
	return g
}

func (c *client) logOnLanded(draft func(*wal.State) wal.Entry) error {
	return c.onLanded(c.anyServer(c.d), func(ctx context.Context, repository *propose.Proposer) error {
		return repository.WithSnapshot(ctx, repository.Confirm, nil, func(s *replica.Snapshot) error {
			verdict, err := repository.Propose(ctx, s.State, draft(s.State))
			if err == nil && verdict.Code != wal.Accepted {
				return errors.New(verdict.Code.String())
			}
			return err
		})
	})
}

func (c *client) report(actor string, commit git.ID, state wal.CheckState, since *wal.Position) error {
	return c.logOnLanded(func(*wal.State) wal.Entry {
		return wal.Entry{Actor: actor, Request: wal.Request{Since: since}, Check: &wal.Check{Commit: commit, Name: "ci", State: state}}
	})
}

func (c *client) pushToLanded(objects []*object, updates ...wal.Update) (at wal.Position, err error) {
	err = c.onLanded(c.anyServer(c.d), func(ctx context.Context, repository *propose.Proposer) (err error) {
		at, err = push.Do(ctx, repository, push.Request{Updates: updates, Pack: bytes.NewReader(packOf(objects))})
		return err
	})
	return at, err
}

func (c *client) landReady() error {
	s := c.anyServer(c.d)
	return c.onLanded(s, func(ctx context.Context, _ *propose.Proposer) error { return s.lander.LandReady(ctx, landedRepo) })
}

func (c *client) gateAround(ctx context.Context, g *gates) {
	rival := c.newClient(c.name + "-rival")
	for sleep(ctx, c.think(c.d, c.storm/40, 10*time.Millisecond)) == nil {
		if one, known := c.tellGated(g.root, rival); known {
			c.count(one.story, 1)
			g.mu.Lock()
			g.all = append(g.all, one)
			g.mu.Unlock()
		}
		_ = c.landReady() // The last one comes once the faults have stopped.
	}
}

// tellGated has a fix wait to land on a branch that has a leak.
func (c *client) tellGated(root *change, rival *client) (one gated, known bool) {
	c.pushes++
	name := fmt.Sprint(c.name, ".", c.pushes)
	leak := newChange("leak "+name, root.file, root.id)
	fix := newChange("fix "+name, root.file, leak.id)
	one.target, one.fix = "refs/heads/gated/"+name, fix.id
	source := "refs/heads/" + name
	if c.report("ci", leak.id, wal.CheckSuccess, nil) != nil {
		return one, false
	}
	since, err := c.pushToLanded(slices.Concat(leak.sent[:1], fix.sent[:1]), wal.Update{Name: one.target, New: leak.id}, wal.Update{Name: source, New: fix.id})
	if err != nil {
		return one, false
	}
	wait := func() error {
		s := c.anyServer(c.d)
		return c.onLanded(s, func(ctx context.Context, repository *propose.Proposer) error {
			if _, err := repository.ConfirmHead(ctx); err != nil {
				return err
			}
			_, err := s.lander.Do(ctx, openDoor{repository}, land.Request{
				Change: land.Change{Branch: one.target, Source: fix.id, Strategy: land.FastForward},
				Grant:  &auth.Grant{Subject: c.name}, Waits: true, WaitingRef: source, Since: since, Identity: wal.Request{Since: &since},
			})
			return err
		})
	}
	switch pick(c.d, "passes", "force-push", "late success") {
	case "passes":
		one.story, one.lands = "wait that passes", true
		return one, wait() == nil && c.report("ci", fix.id, wal.CheckSuccess, nil) == nil
	case "force-push":
		one.story = "wait beside a force-push"
		var forcing sync.WaitGroup
		forcing.Go(func() { _, err = rival.pushToLanded(nil, wal.Update{Name: one.target, Old: leak.id, New: root.id}) })
		_ = wait() // Whatever it is told, it must not land.
		forcing.Wait()
		return one, err == nil && c.report("ci", fix.id, wal.CheckSuccess, nil) == nil
	}
	one.story = "wait after a late success"
	known = c.report("other", fix.id, wal.CheckFailure, nil) == nil
	_, _ = c.report("ci", fix.id, wal.CheckSuccess, &since), wait() // As above.
	return one, known
}

func (c *client) checkGates(g *gates) {
	c.promptly(calmTime, "the landings that are ready", func() error {
		return errors.Join(c.landReady(), c.onLanded(c.anyServer(c.d), func(ctx context.Context, repository *propose.Proposer) error {
			return repository.WithSnapshot(ctx, repository.Confirm, nil, func(s *replica.Snapshot) error {
				if s.HasReadyLandings() {
					return errors.New("some are left")
				}
				for _, one := range g.all {
					if ref, _, err := s.Refs.Get(one.target); err != nil {
						return err
					} else if landed := ref.ID == one.fix; landed != one.lands {
						c.violation("the %s, on %s, has landed: %v", one.story, one.target, landed)
					}
				}
				return nil
			})
		}))
	})
}
