package propose

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// A server with no peers learns its verdicts only by polls, and has too few of those for so many logs.
func TestEveryWatchedLogIsPolledInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repos = 60
		store := buckettest.NewMemory()
		watcher, writer := newSet(t, store, nil), newSet(t, store, nil)
		ctx, stop := context.WithCancel(t.Context())
		var (
			watches sync.WaitGroup
			seen    atomic.Int64
		)
		for i := range repos {
			repo := wal.Repo(fmt.Sprint("acme/app", i))
			r, w := watcher.Open(repo), writer.Open(repo)
			defer r.Close()
			defer w.Close()
			before, err := propose(t, r, wal.Entry{Create: new(wal.Create)})
			if err != nil {
				t.Fatal(err)
			}
			watches.Go(func() { r.Watch(ctx, func(*wal.State, *wal.Index) bool { return false }) })
			watches.Go(func() {
				time.Sleep(10 * time.Second) // The server's saved polls are used up by then.
				v, err := propose(t, w, wal.Entry{Touch: new(wal.Touch)})
				if err == nil && v.Position > before.Position && r.Watch(ctx, func(s *wal.State, _ *wal.Index) bool { return s.Position >= v.Position }) == nil {
					seen.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(10*time.Second + decideTimeout/2)
		stop()
		watches.Wait()
		if seen.Load() != repos {
			t.Errorf("%d of %d logs were seen to move within %v", seen.Load(), repos, decideTimeout/2)
		}
	})
}
