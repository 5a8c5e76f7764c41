package maintain

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// keepWrites notes each Put of a server, and returns a function that makes them all land once more.
func (s *server) keepWrites() (landAgain func()) {
	var (
		mu     sync.Mutex
		writes []func() error
	)
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put {
			mu.Lock()
			writes = append(writes, apply)
			mu.Unlock()
		}
		return apply()
	})
	return func() {
		s.client.Intercept(nil)
		mu.Lock()
		defer mu.Unlock()
		for _, write := range writes {
			_ = write()
		}
	}
}

func TestNoWriteThatLandsAgainUndoesAPurge(t *testing.T) {
	for _, secretBytes := range []int{100, litterBytes} {
		inWorld(t, func(w *world) {
			s := w.start()
			landAgain := s.keepWrites()
			l := s.leakAndRewrite(secretBytes)
			s.fork(child)
			s.purgeWholly(l.request())
			landAgain()
			s.checkPurged(l, testRepo, child)
		})
	}
}

func TestWriteThatAPurgeNeverSawIsSweptAgain(t *testing.T) {
	for name, await := range map[string]func(w *world, purger *server){
		"by its server, in seconds": func(*world, *server) { time.Sleep(4 * firstResweepGap) },
		"by another, in an hour": func(w *world, purger *server) {
			purger.Close()
			w.start().SweepPurged(func() bool { return true })
			time.Sleep(resweepGap + time.Minute)
		},
		"on request": func(w *world, purger *server) {
			purger.Close()
			must(w.start().SweepAll(w.Context(), 100, func(string) {}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				l := s.leakAndRewrite(100)
				before, pointer := s.state(), s.leakLFS((*server).uploadLFS)
				s.purgeWholly(PurgeRequest{Objects: []git.ID{l.secret.id(), pointer}, Repos: []string{"*"}})
				late := []string{
					before.NewLFSKey(oidOf(lfsSecret)).String(),
					fmt.Sprintf("%s%020d-%s-%s", testRepo.MarkerPrefix(), before.Position, wal.NewNonce(), wal.NewNonce()),
				}
				for _, kind := range wal.Kinds {
					late = append(late, testRepo.NewKey(before.Generation, kind))
				}
				for _, key := range late {
					must(bucket.Write(w.Context(), w.bucket, key, l.secret.body))
				}
				await(w, s)
				w.start().checkPurged(l, testRepo)
			})
		})
	}
}

func TestPushThatIsLoggedAfterAPurgeLeavesNoSecret(t *testing.T) {
	inWorld(t, func(w *world) {
		s, paused := w.start(), w.start()
		l := s.leakAndRewrite(100)
		l.secret = blob(77, 100)
		again := adding(l.secret, l.main)
		reached := paused.pauseAt(0, swapsIndexOf(testRepo), func() { s.purgeWholly(l.request()) })
		if err := paused.tryPush("late", git.ID{}, again.id, again.objects...); !reached() || err == nil {
			w.Fatalf("got %v; want the push refused", err)
		}
		if len(w.keysWithPartOf(l.secret)) == 0 {
			w.Fatal("the refused push was not logged")
		}
		time.Sleep(time.Minute)
		if keys := w.keysWithPartOf(l.secret); len(keys) > 0 {
			w.Errorf("the secret is still in %v", keys)
		}
		w.check(l.main)
	})
}

func TestPurgeWaitsForFormatLevel9(t *testing.T) {
	inWorldAt(t, wal.Format8, func(w *world) {
		s := w.start()
		l := s.leakAndRewrite(100)
		if _, err := s.tryPurge(w.Context(), l.request()); !errors.Is(err, ErrFormatLevel) {
			w.Fatalf("got %v; want to be told to raise the level", err)
		}
		must(0, w.level.Raise(w.Context(), wal.Format9))
		must(0, w.level.CatchUp(w.Context()))
		s.purgeWholly(l.request())
		s.checkPurged(l, testRepo)
	})
}
