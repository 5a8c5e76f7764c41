package propose

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A server with no peers loses its swaps to a busy one. Its entry is announced and adopted, which takes four or five writes.
func TestVerdictIsAwaitedWhileTheLogMoves(t *testing.T) {
	const slow = 3500 * time.Millisecond
	for name, c := range map[string]struct {
		ownWrite, othersWrite, within time.Duration
		want                          error
	}{
		"a slow store":       {slow + time.Second, slow, time.Minute, nil},
		"no writes for any":  {time.Hour, time.Hour, 13 * time.Second, replica.ErrUnknown},
		"no writes for this": {time.Hour, slow, 46 * time.Second, replica.ErrUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			base := logOne(t, store, wal.Entry{Create: new(wal.Create)})
			open := func(write time.Duration) *Proposer {
				client := store.Client()
				client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
					if (call.Op == buckettest.Put || call.Op == buckettest.Swap) && !clock.Sleep(ctx, write) {
						return ctx.Err()
					}
					time.Sleep(10 * time.Millisecond)
					return apply()
				})
				p := newSet(t, client, nil).Open(peerRepo)
				if _, err := p.ConfirmHead(t.Context()); err != nil {
					t.Fatal(err)
				}
				return p
			}
			own, other := open(c.ownWrite), open(c.othersWrite)
			defer own.Close()
			defer other.Close()
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(2 * time.Hour) // A trial write outlives its callers.
			var others sync.WaitGroup
			defer others.Wait()
			defer stop()
			others.Go(func() {
				for clock.Sleep(ctx, slow/4) {
					others.Go(func() { _, _ = other.Propose(ctx, base, wal.Entry{Touch: new(wal.Touch)}) })
				}
			})
			time.Sleep(10 * slow)
			begun := time.Now()
			_, err := propose(t, own, wal.Entry{Touch: new(wal.Touch)})
			if took := time.Since(begun); !errors.Is(err, c.want) || took < decideTimeout || took > c.within {
				t.Errorf("%s: got %v after %v, want %v within %v", name, err, took, c.want, c.within)
			}
		})
	}
}
