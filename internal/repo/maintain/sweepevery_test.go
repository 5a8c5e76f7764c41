package maintain

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	forks "kedge.dev/kedge/internal/repo/fork"
)

// The waits are by the world's fake clock.
func TestPeriodicSweepThatIsInterruptedOrMissedIsMadeUpFor(t *testing.T) {
	t.Parallel()
	const period, repos = 24 * time.Hour, 6
	for story, stopAt := range map[string]time.Duration{"interrupted": 25 * time.Second, "missed": -time.Minute} {
		inWorld(t, func(w *world) {
			s, first := w.start(), w.start()
			name := func(i int) wal.Repo { return wal.Repo(fmt.Sprint("acme/r", i)) }
			for i := range repos {
				s.on(name(i)).push("main", git.ID{}, adding(blob(i, 100)))
				s.on(name(i)).deleteRepository()
			}
			first.SweepEvery(period, 0.1, func() bool { return true })
			time.Sleep(time.Until(time.Now().Truncate(period).Add(period + stopAt)))
			first.Close()
			time.Sleep(2 * time.Minute)
			w.checkLife(name(repos-1), wal.Deleted)
			w.start().SweepEvery(period, 0.1, func() bool { return true })
			time.Sleep(2 * maxSweepLookGap)
			for i := range repos {
				if life := s.on(name(i)).state().Life; life != wal.Unborn {
					t.Errorf("%s: %s has not been swept", story, name(i))
				}
			}
		})
	}
}

// The waits are by the world's fake clock.
func TestOldForksAreListedSoonAfterAServerStarts(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.SweepEvery(7*24*time.Hour, 0.1, func() bool { return true })
		time.Sleep(3 * maxSweepLookGap)
		if keys, _ := w.usage(forks.RelistedKey); keys != 1 {
			t.Errorf("%d keys say that the lists are complete; want 1", keys)
		}
	})
}

// The waits are by the world's fake clock.
func TestPeriodicSweepIsSpreadOutAndEndsWithItsTurn(t *testing.T) {
	t.Parallel()
	const period, repos = 24 * time.Hour, 6 * minSweepRate
	inWorld(t, func(w *world) {
		s := w.start()
		name := func(i int) wal.Repo { return wal.Repo(fmt.Sprintf("acme/r%03d", i)) }
		for i := range repos {
			s.on(name(i)).push("main", git.ID{}, adding(blob(i, 100)))
		}
		s.on(name(0)).deleteRepository()
		s.on(name(repos - 1)).deleteRepository()
		var lost atomic.Bool
		w.start().SweepEvery(period, DefaultSweepRate, func() bool { return !lost.Load() })
		time.Sleep(time.Until(time.Now().Truncate(period).Add(period + 2*time.Second)))
		lost.Store(true)
		time.Sleep(time.Hour)
		w.checkLife(name(0), wal.Unborn)
		w.checkLife(name(repos-1), wal.Deleted)

		if report := must(s.SweepAll(w.Context(), DefaultSweepRate, func(string) {})); report.Visited != repos-1 {
			t.Errorf("a sweep that was asked for visited %d; want the %d that have files", report.Visited, repos-1)
		}
	})
}
