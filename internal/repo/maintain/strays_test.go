package maintain

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	forks "kedge.dev/kedge/internal/repo/fork"
)

// A dead server's writes land after the parent, its other fork and their pin have all gone.
func TestSweepDeletesWhatAFailedForkLeftBehind(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 1)
		fork := s.fork(child)
		late := fork.state().Descent.Pins[0]
		late.Fork.Repo = grandchild
		fork.destroy()
		s.destroy()
		must(bucket.Write(w.Context(), w.bucket, late.Key(), nil))
		must(bucket.Write(w.Context(), w.bucket, fmt.Sprintf("%s%s/%s!0", forks.ListPrefix, testRepo, grandchild), nil))
		for range 3 { // The first closes the fork's generation. The others date that log, and purge it.
			w.outliveRetention()
			must(s.SweepAll(w.Context(), 100, func(string) {}))
		}
		w.checkNoData()
	})
}

func TestSweepOfStraysLeavesTheKeysThatAForkNames(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 1)
		pin := s.fork(child).state().Descent.Pins[0].Pin
		deleted := s.fork(grandchild)
		s.destroy()
		s.on(child).log(wal.Entry{Condemn: &wal.Condemn{}})
		deleted.log(wal.Entry{Delete: &wal.Delete{}})
		deleted.round()
		must(0, w.bucket.Delete(w.Context(), pin.Key()))
		must(0, s.Forks.SweepStrays(w.Context()))
		for _, prefix := range []string{wal.MemberPrefix, forks.ListPrefix} {
			if keys, _ := w.usage(prefix); keys != 2 {
				t.Errorf("%d keys are left under %s; want both forks'", keys, prefix)
			}
		}
	})
}

// The first parent's forks are being made, so no log names them yet.
func TestSweepOfStraysPassesOverTheForksOfALivingParent(t *testing.T) {
	const many = 5000
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 0, 1)
		m := s.fork(child).state().Descent.Pins[0]
		for i := range many {
			m.Fork.Repo = nthFork(i)
			must(bucket.Write(w.Context(), w.bucket, m.Key(), nil))
			must(bucket.Write(w.Context(), w.bucket, fmt.Sprintf("%s%s/%s!0", forks.ListPrefix, testRepo, m.Fork.Repo), nil))
		}
		m.Pin.Owner = "zed/app"
		must(bucket.Write(w.Context(), w.bucket, m.Key(), nil))
		ofForks := func(c buckettest.Call) bool {
			return isOfPins(c) || strings.HasPrefix(c.Key, forks.ListPrefix) || strings.Contains(c.Key, "/agent")
		}
		requests := s.requestsOf(ofForks, func() { must(0, s.Forks.SweepStrays(w.Context())) })
		if left, _ := w.usage(wal.MemberPrefix); left != many+1 || requests > 12 {
			t.Errorf("%d requests left %d memberships; want a few, and %d", requests, left, many+1)
		}
	})
}
