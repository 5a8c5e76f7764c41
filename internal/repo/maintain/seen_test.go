package maintain

import (
	"context"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
)

// putBackAt backs the bucket up before the server's n'th write, and puts it back before a later one.
func (s *server) putBackAt(n, later int) (reached func() bool) {
	var (
		mu     sync.Mutex
		writes int
		image  backup
	)
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		defer mu.Unlock()
		// A fork's record is written beside its last swap, and may come after it, as the sign of its index does. A restore then undoes the fork itself.
		besideFork := (wal.OwnerOf(call.Key) == child && wal.KindOf(call.Key) == wal.KindRecord) || call.Key == child.BegunKey()
		if (call.Op == buckettest.Put || call.Op == buckettest.Swap) && !besideFork {
			switch writes++; writes - 1 {
			case n:
				image = s.image()
			case n + later:
				s.turn(s.image(), image)
			}
		}
		return apply()
	})
	return func() bool {
		s.client.Intercept(nil)
		mu.Lock()
		defer mu.Unlock()
		return writes > n+later
	}
}

// The work may fail, or be undone. But nothing may come to rest on a file that went with the restore.
func TestBucketIsPutBackAtEveryWrite(t *testing.T) {
	for name, work := range map[string]func(s *server, main git.ID){
		"a large push": func(s *server, main git.ID) { s.push("large", git.ID{}, adding(blob(9, litterBytes), main)) },
		"a restore": func(s *server, main git.ID) {
			if _, err := s.restore(main); err != nil {
				s.Log(err)
			}
		},
		"a fold and a checkpoint": func(s *server, _ git.ID) {
			j := s.newJob(s.repo, jobs.BackgroundAttempts, nil)
			defer j.Close()
			if err := (routine{j}).round(s.Context()); err != nil {
				s.Log(err)
			}
		},
		"a fork": func(s *server, main git.ID) {
			if s.tryFork(s.Context(), child, s.state().Born) != nil {
				return
			}
			s.client.Intercept(nil)
			s.start().destroy()
			s.checkFork(child, main)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for later := 1; later <= 3; later++ {
				for n, reached := 0, true; reached && !t.Failed(); n++ {
					inWorld(t, func(w *world) {
						s := w.start()
						first := s.push("main", git.ID{}, adding(blob(1, 100)))
						main := s.push("main", first, adding(blob(2, 100), first))
						putBack := s.putBackAt(n, later)
						work(s, main)
						if reached = putBack(); name != "a fork" {
							w.check(s.push("later", git.ID{}, adding(blob(3, 100), main)))
						}
					})
				}
			}
		})
	}
}

// An upload under an intent is used again after a stale verdict, unless it is gone.
func TestFilesThatKeepVanishingBeforeTheyAreLinkedAreUploadedAgain(t *testing.T) {
	for kind, work := range map[wal.Kind]func(s *server, main git.ID){
		wal.KindPack:  func(s *server, main git.ID) { s.check(s.push("large", git.ID{}, adding(blob(9, litterBytes), main))) },
		wal.KindTable: func(s *server, main git.ID) { must(s.restore(main)) },
	} {
		t.Run(string(kind), func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, removed := w.start(), 0
				main := s.push("main", git.ID{}, adding(blob(1, 100)))
				s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.Put && strings.HasSuffix(call.Key, string(kind)) && removed < 2 {
						removed++
						return nil
					}
					return apply()
				})
				work(s, main)
				w.check(main)
			})
		})
	}
}

// The backup is from just before the collection's checkpoint, so its log continues the plan's. But its next checkpoint
// builds on the one before, whose table the plan has for replaced.
func TestSweepSparesWhatACheckpointKeepsAfterARestore(t *testing.T) {
	inWorld(t, func(w *world) {
		sweeper, s := w.start(), w.start()
		main := s.push("main", git.ID{}, adding(blob(1, litterBytes)))
		s.round()
		main = s.push("main", main, adding(blob(2, litterBytes), main))
		var image backup
		must(sweeper.GC(w.Context(), testRepo, Options{}, func(line string) {
			switch line {
			case "Writing a checkpoint":
				image = w.image()
			case "Sweeping the bucket":
				w.turn(w.image(), image)
				s.log(wal.Entry{Delete: &wal.Delete{}})
				s.round()
			}
		}))
		cold := w.start()
		parent, fork := access.Own(cold.replicas, testRepo, ""), access.Own(cold.replicas, child, "")
		defer parent.Close()
		defer fork.Close()
		if _, err := cold.Forks.Undelete(w.Context(), parent, fork, s.state().Log.Deleted, nil); err != nil {
			w.Fatal(err)
		}
		w.checkFork(child, main)
	})
}
