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

// This server's writes hang. Its wait is the same whether or not another moves the log meanwhile.
func TestOutcomeIsUnknownAfter12Seconds(t *testing.T) {
	for name, othersWrite := range map[string]time.Duration{"the log stands still": time.Hour, "the log moves": time.Second} {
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
			own, other := open(time.Hour), open(othersWrite)
			defer own.Close()
			defer other.Close()
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(2 * time.Hour) // A trial write outlives its callers.
			var others sync.WaitGroup
			defer others.Wait()
			defer stop()
			others.Go(func() {
				for clock.Sleep(ctx, time.Second) {
					others.Go(func() { _, _ = other.Propose(ctx, base, wal.Entry{Touch: new(wal.Touch)}) })
				}
			})
			time.Sleep(30 * time.Second)
			begun := time.Now()
			_, err := propose(t, own, wal.Entry{Touch: new(wal.Touch)})
			if took := time.Since(begun); !errors.Is(err, replica.ErrUnknown) || took.Truncate(time.Second) != 12*time.Second {
				t.Errorf("%s: got %v after %v, want an unknown outcome after 12 s", name, err, took)
			}
		})
	}
}
