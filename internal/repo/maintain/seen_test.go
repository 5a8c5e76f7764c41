package maintain

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/jobs"
)

type undoneWrite struct {
	key               string
	written, restored []byte
}

// putBackAt backs the bucket up before the server's n'th write, and puts it back before a later one.
func (s *server) putBackAt(n, later int) (result func() (_ []undoneWrite, reached bool)) {
	var (
		mu     sync.Mutex
		writes int
		image  backup
		undone []undoneWrite
	)
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		defer mu.Unlock()
		// A fork's record is written beside its last swap, and may come after it, as the signs of its index do. A restore then undoes the fork itself.
		besideFork := (wal.OwnerOf(call.Key) == child && wal.KindOf(call.Key) == wal.KindRecord) || call.Key == child.BegunKey() || call.Key == child.NameKey()
		if (call.Op == buckettest.Put || call.Op == buckettest.Swap) && !besideFork {
			switch writes++; writes - 1 {
			case n:
				image = s.image()
			case n + later:
				latest := s.image()
				s.turn(latest, image)
				for key, written := range latest {
					if restored, had := image[key]; !had || !bytes.Equal(restored, written) {
						undone = append(undone, undoneWrite{key, written, restored})
					}
				}
			}
		}
		return apply()
	})
	return func() ([]undoneWrite, bool) {
		s.client.Intercept(nil)
		mu.Lock()
		defer mu.Unlock()
		return undone, writes > n+later
	}
}

// mendUndone makes again the writes that a restore undid, if nothing has followed them. It fails if there are none to explain some damage.
func (w *world) mendUndone(undone []undoneWrite, damage error) {
	w.Helper()
	present, mended := w.image(), false
	for _, u := range undone {
		if bytes.Equal(present[u.key], u.restored) && !strings.HasPrefix(u.key, wal.IndexPrefix) {
			must(bucket.Write(w.Context(), w.bucket, u.key, u.written))
			mended = true
		}
	}
	if !mended {
		w.Fatalf("the restore has undone no file, and yet: %v", damage)
	}
}

// The work may fail, be undone, or come to rest on a file that went with the restore. But then verify must say so,
// and that file must be all that is wrong.
func TestBucketIsPutBackAtEveryWrite(t *testing.T) {
	for name, work := range map[string]func(s *server, main git.ID) error{
		"a large push": func(s *server, main git.ID) error {
			large := adding(blob(9, litterBytes), main)
			return s.tryPush("large", git.ID{}, large.id, large.objects...)
		},
		"a restore": func(s *server, main git.ID) error {
			_, err := s.restore(main)
			return err
		},
		"a fold and a checkpoint": func(s *server, _ git.ID) error {
			j := s.newJob(s.repo, jobs.BackgroundAttempts, nil)
			defer j.Close()
			return routine{j}.round(s.Context())
		},
		"a fork": func(s *server, _ git.ID) error { return s.tryFork(s.Context(), child, s.state().Born) },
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
						errWork, repo := work(s, main), testRepo
						var undone []undoneWrite
						undone, reached = putBack()
						if name == "a fork" && errWork == nil {
							repo = child
						}
						if _, err := w.start().Verify(w.Context(), repo, func(string) {}); errors.Is(err, jobs.ErrDamaged) {
							w.mendUndone(undone, err)
						}
						if repo == child {
							s.start().destroy()
							s.checkFork(child, main)
						} else {
							w.check(w.start().push("later", git.ID{}, adding(blob(3, 100), main)))
						}
					})
				}
			}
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
		parent, fork := accesstest.Admin(cold.replicas, testRepo, ""), accesstest.Admin(cold.replicas, child, "")
		defer parent.Close()
		defer fork.Close()
		if _, err := cold.Forks.Undelete(w.Context(), parent, fork, s.state().Log.Deleted, nil); err != nil {
			w.Fatal(err)
		}
		w.checkFork(child, main)
	})
}
