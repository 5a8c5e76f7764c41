package maintain

import (
	"slices"
	"strings"
	"testing"
	"time"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

const hour = 60 * 60

var expiring = wal.Settings{
	Expiries:    []wal.Expiry{{Prefix: "refs/heads/", Seconds: 2 * hour}, {Prefix: "refs/heads/slow/", Seconds: 5 * hour}},
	Protections: []wal.Protection{{Pattern: "refs/heads/kept", NoDelete: true}},
}

func (s *server) checkBranches(want ...string) {
	s.Helper()
	var got []string
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		for ref := range snap.Refs.Scan("", "") {
			got = append(got, strings.TrimPrefix(ref.Name, "refs/heads/"))
		}
	})
	if !slices.Equal(got, want) {
		s.Fatalf("the branches are %v, not %v", got, want)
	}
}

func TestSweepAllExpiresTheBranchesOfAnIdleRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
		first := adding(blob(1, 10))
		for _, name := range []string{"main", "kept", "old", "used", "slow/one"} {
			s.push(name, git.ID{}, first)
		}
		sweepAll := func(after time.Duration) {
			time.Sleep(after)
			must(w.start().SweepAll(w.Context(), 100, func(string) {}))
		}
		sweepAll(90 * time.Minute)
		s.checkBranches("kept", "main", "old", "slow/one", "used")
		s.push("used", first.id, adding(blob(2, 10), first.id))
		sweepAll(90 * time.Minute)
		s.checkBranches("kept", "main", "slow/one", "used")
		sweepAll(3 * time.Hour)
		s.checkBranches("kept", "main")
	})
}

func TestBranchesAgeByTheBucketsClockAlone(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		inWorld(t, func(w *world) {
			s := w.startWith(func(_ *server, c *replica.Config) {
				c.Now = func() time.Time { return time.Now().Add(skew) }
			})
			s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
			s.push("old", git.ID{}, change{id: s.push("main", git.ID{}, adding(blob(1, 10)))})
			time.Sleep(119 * time.Minute)
			s.gc()
			s.checkBranches("main", "old")
			time.Sleep(2 * time.Minute)
			s.gc()
			s.checkBranches("main")
		})
	}
}

func TestInheritedBranchesAgeFromTheFork(t *testing.T) {
	inWorld(t, func(w *world) {
		parent := w.start()
		main := parent.push("main", git.ID{}, adding(blob(1, 10)))
		for range 50 {
			parent.log(wal.Entry{Revoke: &wal.Revoke{}})
		}
		parent.push("old", git.ID{}, change{id: main})
		time.Sleep(24 * time.Hour)
		s := parent.fork("acme/fork")
		settings := expiring
		settings.Revision = s.state().Settings.Revision
		s.log(wal.Entry{Configure: &wal.Configure{Settings: settings}})
		s.gc()
		s.checkBranches("main", "old")
		time.Sleep(3 * time.Hour)
		s.gc()
		s.checkBranches("main")
	})
}

func TestExpirySparesABranchThatWasMadeAgainWithTheSameValue(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start(), w.start()
		rival.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
		main := rival.push("main", git.ID{}, adding(blob(1, 10)))
		rival.push("old", git.ID{}, change{id: main})
		time.Sleep(3 * time.Hour)
		reached := paused.pauseAt(n, isWrite, func() {
			_ = rival.tryPush("old", main, git.ID{}) // It may have expired already.
			rival.push("old", git.ID{}, change{id: main})
		})
		paused.gc()
		stopped := reached()
		if stopped {
			rival.checkBranches("main", "old")
		}
		return stopped
	})
}

func TestActivityExpiresBranches(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		s.push("old", git.ID{}, change{id: main})
		for i := range 3 * dueEntries {
			time.Sleep(time.Minute)
			main = s.push("main", main, adding(blob(2+i, 10), main))
		}
		s.checkBranches("main")
	})
}

func TestExpiryYieldsToAPushAndToANewRule(t *testing.T) {
	t.Parallel()
	for _, byRule := range []bool{false, true} {
		atEveryStep(t, func(w *world, n int) bool {
			paused, rival := w.start(), w.start()
			rival.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
			main := rival.push("main", git.ID{}, adding(blob(1, 10)))
			rival.push("old", git.ID{}, change{id: main})
			time.Sleep(3 * time.Hour)
			saved := false
			reached := paused.pauseAt(n, isWrite, func() {
				if next := adding(blob(2, 10), main); !byRule {
					saved = rival.tryPush("old", main, next.id, next.objects...) == nil
					return
				}
				rival.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: rival.state().Settings.Revision}}})
				saved = rival.state().RefStats.Count == 2
			})
			paused.gc()
			stopped := reached()
			if saved {
				rival.checkBranches("main", "old")
			} else {
				rival.checkBranches("main")
			}
			return stopped
		})
	}
}

func TestUndeliveredEventsAreRetainedForAWhile(t *testing.T) {
	longest.Test(t)
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		s.log(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "hook"}}})
		cursor := s.state().Position
		s.push("main", main, adding(blob(2, 10)))
		w.outliveRetention()
		s.gc()
		if s.state().OldestFor(s.state().Hooks[0]) > cursor {
			t.Error("an event expired before it was delivered")
		}
		time.Sleep(hookGrace)
		s.gc()
		if s.state().OldestFor(s.state().Hooks[0]) <= cursor {
			t.Error("a receiver that is gone keeps events for ever")
		}
	})
}

func TestPartingHookKeepsItsEventsForAWhile(t *testing.T) {
	longest.Test(t)
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		s.log(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "hook"}}})
		s.push("main", main, adding(blob(2, 10)))
		s.gc()
		s.log(wal.Entry{Since: s.state().Position, Delete: &wal.Delete{}})
		s.push("main", git.ID{}, adding(blob(3, 10)))
		s.log(wal.Entry{Since: s.state().Position, Delete: &wal.Delete{}})
		w.outliveDeletion()
		s.gc()
		var kinds []wal.EventKind
		w.start().with(func(c *propose.Proposer, snap *replica.Snapshot) {
			hook, _ := snap.Hook("hook")
			for e, err := range history.Between(w.Context(), snap.State, c.ReadFile, hook.Cursor, hook.Until) {
				kinds = append(kinds, must(e, err).Kind)
			}
		})
		if !slices.Equal(kinds, []wal.EventKind{wal.EventPush, wal.EventDelete}) {
			t.Errorf("the hook is left the events %v", kinds)
		}
		time.Sleep(hookGrace)
		s.gc()
		if state := s.state(); len(state.Log.Parting)+len(state.History) > 0 || state.Life != wal.Unborn {
			t.Error("a receiver that is gone keeps events for ever")
		}
	})
}

func TestABranchWithAQueueKeepsNoOtherFromExpiring(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.log(wal.Entry{Create: &wal.Create{Settings: wal.Settings{
			Expiries: expiring.Expiries, Protections: []wal.Protection{{Pattern: "refs/heads/queued", Queue: true}},
		}}})
		first := adding(blob(1, 10))
		for _, name := range []string{"main", "old", "queued"} {
			s.push(name, git.ID{}, first)
		}
		time.Sleep(3 * time.Hour)
		s.gc()
		s.checkBranches("main", "queued")
	})
}
