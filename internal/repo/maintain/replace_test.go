package maintain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/push"
)

// restore leaves the repository with main alone, at a commit that it stores.
func (s *server) restore(main git.ID) (wal.Position, error) {
	c := accesstest.Admin(s.replicas, s.repo, "admin")
	defer c.Close()
	bundle := fmt.Sprintf("%s%v refs/heads/main\n\n", push.BundleSignature(hashtest.Hash), main)
	return c.Restore(s.Context(), push.RestoreRequest{Bundle: strings.NewReader(bundle)})
}

// slowDown makes each of the server's calls to the bucket take some time.
func (s *server) slowDown(delay time.Duration) {
	s.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		time.Sleep(delay)
		return apply()
	})
}

// A restore's server is paused at each step. Meanwhile its client gives up, restores through
// another server, and goes back to work.
func TestRestoreDoesNotLandAfterALaterOne(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, rival := w.start(), w.start()
		first := rival.push("main", git.ID{}, adding(blob(1, 100)))
		main := rival.push("main", first, adding(blob(2, 100), first))
		reached := s.pauseAt(n, isWrite, func() {
			must(rival.restore(first))
			main = rival.push("main", first, adding(blob(3, 100), first))
		})
		_, err := s.restore(first)
		paused := reached()
		if !paused {
			must(0, err)
			main = first
		}
		w.checkFork(testRepo, main)
		return paused
	})
}

// Each attempt of a restore or a deletion closes the generation, even if it is stale, and so
// starts every push again. Once a collection has made one stale, two must not go on taking turns.
func TestRestoreAndDeletionDoNotKeepOvertakingEachOther(t *testing.T) {
	long(t)
	const call = 20 * time.Millisecond
	rivals := map[string]func(*server, git.ID) error{
		"restore": func(s *server, main git.ID) error {
			_, err := s.restore(main)
			return err
		},
		"deletion": func(s *server, _ git.ID) error {
			c := accesstest.Admin(s.replicas, testRepo, "admin")
			defer c.Close()
			_, err := c.Change(s.Context(), func(*replica.Snapshot) (wal.Entry, error) { return wal.Entry{Delete: &wal.Delete{}}, nil })
			return err
		},
	}
	for name, rival := range rivals {
		for n := range 30 * 30 {
			inWorld(t, func(w *world) {
				s := w.start()
				main := s.push("main", git.ID{}, adding(blob(1, 100)))
				s.slowDown(call)
				var (
					all                  sync.WaitGroup
					errRestore, errRival error
				)
				all.Go(func() { _, errRestore = s.restore(main) })
				all.Go(func() {
					time.Sleep(time.Duration(n/30) * call * 2 / 3)
					errRival = rival(s, main)
				})
				time.Sleep(time.Duration(n%30) * call * 2 / 3)
				s.log(wal.Entry{Condemn: &wal.Condemn{}})
				all.Wait()
				if closed := s.state().Generation; closed > 16 || (errRestore != nil && errRival != nil) {
					t.Fatalf("case %d: a restore and a %s closed %d generations: %v", n, name, closed, errors.Join(errRestore, errRival))
				}
			})
		}
	}
}

// A collection runs at each step of a restore, whose commit is garbage until then.
func TestRestoreAgainstCollection(t *testing.T) {
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, rival := w.start(), w.start()
		l := rival.litter()
		reached := s.pauseAt(n, anyCall, func() { rival.gc() })
		_, err := s.restore(l.garbage)
		paused := reached()
		rival.gc()
		switch {
		case err == nil:
			w.checkFork(testRepo, l.garbage)
			w.check(l.main)
		case paused:
			w.checkFork(testRepo, l.main)
		default:
			w.Fatal(err)
		}
		return paused
	})
}
