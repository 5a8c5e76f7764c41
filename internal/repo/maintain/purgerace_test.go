package maintain

import (
	"context"
	"errors"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func swapsIndexOf(repo wal.Repo) func(buckettest.Call) bool {
	return func(c buckettest.Call) bool { return c.Op == buckettest.Swap && c.Key == repo.IndexKey() }
}

func (s *server) purge() {
	before := s.state()
	s.with(func(r *propose.Proposer, snap *replica.Snapshot) {
		_, _ = r.Propose(s.Context(), snap.State, wal.Entry{Purge: &wal.Purge{Deleted: snap.Changed}}) // It forgets its own verdict.
	})
	if s.state().Log.Purged <= before.Position {
		s.Errorf("%s was not purged", s.repo)
	}
}

func TestPurgeDoesNotBreakOffWhatUsesTheNameAgain(t *testing.T) {
	for name, use := range map[string]func(*server) error{
		"push": func(s *server) error {
			c := adding(blob(2, 100))
			return s.tryPush("main", git.ID{}, c.id, c.objects...)
		},
		"creation": func(s *server) (err error) {
			s.with(func(r *propose.Proposer, snap *replica.Snapshot) {
				_, err = r.Propose(s.Context(), snap.State, wal.Entry{Create: &wal.Create{}})
			})
			return err
		},
		"fork": func(s *server) error {
			parent := s.on(child)
			parent.push("main", git.ID{}, adding(blob(2, 100)))
			return parent.tryFork(s.Context(), testRepo, parent.state().Born)
		},
	} {
		for _, purges := range []int{1, 2} {
			inWorld(t, func(w *world) {
				s, collector := w.start(), w.start()
				s.push("main", git.ID{}, adding(blob(1, 100)))
				s.log(wal.Entry{Delete: &wal.Delete{}})
				reached := s.pauseAt(0, swapsIndexOf(testRepo), func() {
					for range purges {
						collector.purge()
					}
				})
				if err := use(s); !reached() || err != nil || s.state().Life != wal.Alive {
					w.Fatalf("a %s that meets %d purges: %v; want a repository", name, purges, err)
				}
				w.check()
			})
		}
	}
}

// The first purge makes the push stale, so that it logs an intent, as one of 32 MiB does at once. The second meets that.
func TestPurgeDoesNotBreakOffAPushThatLogsAnIntent(t *testing.T) {
	inWorld(t, func(w *world) {
		s, collector := w.start(), w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.log(wal.Entry{Delete: &wal.Delete{}})
		swaps, purgedAgain := swapsIndexOf(testRepo), false
		s.hasty.Add(1)
		var first sync.Once
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if swaps(call) {
				first.Do(collector.purge)
				if !purgedAgain && collector.state().Position > collector.state().Log.Purged+1 {
					purgedAgain = true
					collector.purge()
				}
			}
			return apply()
		})
		c := adding(blob(2, 2*wal.MaxInlinePackBytes))
		if err := s.tryPush("main", git.ID{}, c.id, c.objects...); err != nil || !purgedAgain {
			w.Fatalf("got %v, with a second purge: %v; want a repository", err, purgedAgain)
		}
		w.check()
	})
}

// The push has made a repository, which is gone again before its server hears of it.
func TestPushThatAPurgeHasErasedIsNotSentAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		s, other := w.start(), w.start()
		s.push("main", git.ID{}, adding(blob(1, 100)))
		s.log(wal.Entry{Delete: &wal.Delete{}})
		swaps, erased := swapsIndexOf(testRepo), false
		turn := make(chan struct{}, 1)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key != testRepo.IndexKey() {
				return apply()
			}
			turn <- struct{}{}
			defer func() { <-turn }()
			err := apply()
			if swaps(call) && err == nil && !erased && other.state().Life == wal.Alive {
				erased = true
				other.log(wal.Entry{Delete: &wal.Delete{}})
				other.purge()
				other.purge()
				return errors.New("the answer is lost")
			}
			return err
		})
		c := adding(blob(2, 100))
		if err := s.tryPush("main", git.ID{}, c.id, c.objects...); !errors.Is(err, replica.ErrUnknown) || other.state().Life == wal.Alive {
			w.Fatalf("got %v; want an unknown outcome, and no repository", err)
		}
	})
}

func TestPurgeOfAnAncestorDoesNotFailAFork(t *testing.T) {
	inWorld(t, func(w *world) {
		s, collector := w.start(), w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		parent := s.fork(child)
		s.log(wal.Entry{Delete: &wal.Delete{}})
		reached := s.pauseAt(0, isOfPins, collector.purge)
		parent.fork(grandchild)
		if !reached() {
			w.Fatal("the fork joined no pin")
		}
		collector.gc()
		w.checkFork(grandchild, main)
	})
}
