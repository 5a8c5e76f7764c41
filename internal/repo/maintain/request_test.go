package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// An asking is a gc in the background.
type asking struct {
	leave  context.CancelFunc
	done   chan struct{}
	report Report
	err    error
}

// ask returns once the request has ended or is waiting.
func (s *server) ask(o Options, progress func(string)) *asking {
	ctx, leave := context.WithCancel(s.Context())
	a := &asking{leave: leave, done: make(chan struct{})}
	go func() {
		defer close(a.done)
		a.report, a.err = s.GC(ctx, s.repo, o, progress)
	}()
	time.Sleep(time.Second)
	synctest.Wait()
	return a
}

func (a *asking) wait() error {
	<-a.done
	return a.err
}

// holdHeavy does heavy work on a repository, in its turn, until end is called.
func (s *server) holdHeavy(repo wal.Repo) (end func()) {
	ended := make(chan struct{})
	go func() {
		_ = s.queue.Run(s.Context(), s.entry(repo, jobs.TaskCollect), func() error { <-ended; return nil })
	}()
	synctest.Wait()
	end = sync.OnceFunc(func() { close(ended) })
	s.Cleanup(end)
	return end
}

func TestRequestsShareTheNextRunThatBegins(t *testing.T) {
	inWorld(t, func(w *world) {
		s, secret := w.start(), blob(1, 100)
		main := s.push("main", git.ID{}, adding(blob(2, 100)))
		s.delete("old", s.push("old", git.ID{}, adding(secret)))
		goOn := make(chan struct{})
		first := s.ask(Options{}, func(string) { <-goOn })
		w.outliveRetention()
		var later []*asking
		for range 12 {
			later = append(later, s.ask(Options{}, nil))
		}
		dry := s.ask(Options{DryRun: true}, nil)
		close(goOn)
		if err := first.wait(); err != nil || first.report.GarbageObjects > 0 {
			w.Fatalf("the first, within the window, gave %+v, %v", first.report, err)
		}
		for i, a := range later {
			if err := a.wait(); err != nil || a.report.GarbageObjects == 0 || a.report.Position != later[0].report.Position {
				w.Errorf("request %d gave %+v, %v; want the one run that dropped the secret", i, a.report, err)
			}
		}
		if err := dry.wait(); err != nil || !dry.report.DryRun || s.stores(secret.id()) {
			w.Errorf("the dry run gave %+v, %v, and the secret is stored: %t", dry.report, err, s.stores(secret.id()))
		}
		w.check(main)
	})
}

func TestSharedRunEndsOnlyWhenAllHaveLeft(t *testing.T) {
	for _, stays := range []bool{true, false} {
		inWorld(t, func(w *world) {
			s := w.start()
			l := s.litter()
			end := s.holdHeavy(testRepo)
			deaf := make(chan struct{})
			defer close(deaf)
			early, during, last := s.ask(Options{}, nil), s.ask(Options{}, nil), s.ask(Options{}, nil)
			if stays {
				s.ask(Options{}, func(string) { <-deaf })
			}
			early.leave()
			reached := s.pauseAt(0, isWrite, func() {
				during.leave()
				if !stays {
					last.leave()
				}
				time.Sleep(time.Second)
			})
			synctest.Wait()
			end()
			if err := last.wait(); (err == nil) != stays || early.wait() == nil || during.wait() == nil || !reached() {
				w.Errorf("with one that stays: %t, they gave %v, %v and %v", stays, early.err, during.err, err)
			}
			time.Sleep(time.Minute)
			if s.busy() || len(s.requests.next)+len(s.requests.turnedAway) > 0 || s.stores(l.garbage) == stays {
				w.Errorf("with one that stays: %t, want nothing under way, and a collection only for it", stays)
			}
		})
	}
}

func TestRequestThatWaitedForItsRepositoryIsNotPassed(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		endOwn := s.holdHeavy(testRepo)
		endOther := s.holdHeavy("acme/other")
		a := s.ask(Options{}, nil)
		for i := range 10 {
			s.holdHeavy(wal.Repo(fmt.Sprint("acme/later", i)))
		}
		endOwn()
		synctest.Wait()
		endOther()
		if err := a.wait(); err != nil {
			w.Errorf("later work has passed it: %v", err)
		}
	})
}

func TestRequestThatIsMadeAgainKeepsItsPlace(t *testing.T) {
	for name, others := range map[string]string{"among its owner's work": "acme/app%d", "among all owners": "owner%d/app"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				s.push("main", git.ID{}, adding(blob(1, 100)))
				var ends []func()
				for i := range 3 {
					ends = append(ends, s.holdHeavy(wal.Repo(fmt.Sprintf(others, i))))
				}
				for i := range 10 {
					if err := s.ask(Options{}, nil).wait(); !errors.Is(err, ErrQueued) {
						w.Fatalf("got %v, want ErrQueued", err)
					}
					s.holdHeavy(wal.Repo(fmt.Sprintf(others, 10+i)))
					time.Sleep(placeKept / 2)
				}
				a := s.ask(Options{}, nil)
				ends[0]()
				ends[1]()
				if err := a.wait(); err != nil {
					w.Errorf("later work has passed it: %v", err)
				}
			})
		})
	}
}

func TestRequestThatWasTurnedAwayChangesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.litter()
		before := s.state().Position
		end := s.holdHeavy(testRepo)
		if err := s.ask(Options{BreakClones: true}, nil).wait(); !errors.Is(err, ErrQueued) {
			w.Fatalf("got %v, want ErrQueued", err)
		}
		end()
		time.Sleep(2 * placeKept)
		if s.state().Position != before || s.busy() || len(s.requests.next)+len(s.requests.turnedAway) > 0 {
			w.Error("it ran all the same, or has left something behind")
		}
	})
}

func TestRequestedCollectionEndsThoughEachMergeIsFollowedByAFold(t *testing.T) {
	inWorld(t, func(w *world) {
		const endless = 30
		s, other := w.start(), w.start()
		tip, merges := s.pushMany(git.ID{}, 0, 2), 0
		must(s.GC(w.Context(), testRepo, Options{}, func(line string) {
			if strings.HasPrefix(line, "Merging") && merges < endless {
				merges++
				tip = other.pushMany(tip, 10*merges, 1)
				if merges > 1 { // The first is its own fold.
					other.fold()
				}
			} else if merges == 1 {
				merges++
				other.fold()
			}
		}))
		if merges < 3 || merges == endless {
			w.Errorf("it merged %d times; want it to stop at what was pushed since it began", merges)
		}
		w.check(tip)
	})
}

func TestRequestedSweepEndsThoughAnOwnersSlotsStayTaken(t *testing.T) {
	for _, asked := range []bool{true, false} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.litter()
			s.on("other/app").litter()
			end := s.holdHeavy(testRepo)
			time.AfterFunc(5*time.Minute, end)
			var lines []string
			report := must(s.sweepRepos(w.Context(), DefaultSweepRate, asked, func(line string) { lines = append(lines, line) }))
			named := slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "Skipping "+string(testRepo)) })
			if named != asked || (report.Failed == 1) != asked || report.Failed+report.Collected != 2 {
				w.Errorf("a sweep that was asked for: %t gave %+v, and said %q", asked, report, lines)
			}
		})
	}
}
