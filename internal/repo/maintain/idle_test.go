package maintain

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func (s *server) sweepAll() SweepReport { return must(s.SweepAll(s.Context(), 100, func(string) {})) }

func TestSweepAllCollectsASmallRepositoryOnlyIfItHasGarbage(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.on("acme/clean").pushMany(git.ID{}, 0, 3)
		secret := s.push("main", git.ID{}, adding(blob(1, 10)))
		main := s.push("main", secret, adding(blob(2, 10)))
		w.outliveRetention()
		if report := s.sweepAll(); report.Collected != 1 || s.stores(secret) {
			t.Errorf("the sweep did %+v; what was forced away is stored: %v", report, s.stores(secret))
		}
		w.check(main)
	})
}

func TestSweepAllTendsARepositoryThatIsPushedToSeldomButSteadily(t *testing.T) {
	inWorld(t, func(w *world) {
		w.retain = 10 * time.Hour
		s := w.start()
		s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
		main, old := s.pushMany(git.ID{}, 0, 1), s.push("old", git.ID{}, adding(blob(100, 10)))
		for hours := 1; hours <= 25; hours++ {
			time.Sleep(time.Hour)
			main = s.pushMany(main, hours, 1)
			s.sweepAll()
			switch hours {
			case 1:
				s.checkBranches("main", "old")
			case 3:
				s.checkBranches("main")
			}
		}
		if s.stores(old) {
			t.Error("what only the expired branch reached is still stored")
		}
		w.check(main)
	})
}

func TestSweepAllMovesOnFromACollectionThatDoesNotEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		deleted := s.on("zeta/old")
		deleted.push("main", git.ID{}, adding(blob(1, 10)))
		deleted.log(wal.Entry{Delete: &wal.Delete{}})
		time.Sleep((deletedWindows - 1) * w.retain)
		l := s.litter()
		s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.List && call.Key == testRepo.DataPrefix() {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		ctx, cancel := context.WithTimeout(w.Context(), 24*time.Hour)
		defer cancel()
		var sweeping sync.WaitGroup
		defer sweeping.Wait()
		sweeping.Go(func() {
			var said []string
			report, err := s.SweepAll(ctx, 100, func(line string) { said = append(said, line) })
			if err != nil || report.Failed != 1 || report.Collected != 1 || !strings.Contains(fmt.Sprint(said), "kedge repo gc acme/app") {
				t.Errorf("the sweep did %+v, and said %q: %v", report, said, err)
			}
		})
		time.Sleep(time.Minute)
		if keys, _ := w.usage(deleted.repo.DataPrefix()); keys > 0 {
			t.Error("the repository that comes next was not purged meanwhile")
		}
		w.check(l.main)
	})
}

func TestRequestedCollectionsAllGetTheirTurn(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var all sync.WaitGroup
		for i := range 12 {
			r := s.on(wal.Repo(fmt.Sprint("acme/app", i%4)))
			r.push(fmt.Sprint(i), git.ID{}, adding(blob(i, 10)))
			all.Go(func() {
				if _, err := r.GC(w.Context(), r.repo, Options{}, func(string) { time.Sleep(time.Second) }); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	})
}
