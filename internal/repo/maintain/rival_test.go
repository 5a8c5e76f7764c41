package maintain

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// slowWrites makes each of the server's writes take as long as latency says.
func (s *server) slowWrites(latency func(key string) time.Duration) {
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put || call.Op == buckettest.Swap {
			time.Sleep(latency(call.Key))
		}
		return apply()
	})
}

// Entries are announced, but a checkpoint has to win a swap of its own. A server
// that never wins one must make do with the primary's, however long that takes.
func TestCollectionFinishesBesideACommitterThatNeverPauses(t *testing.T) {
	const write = 30 * time.Millisecond
	long(t)
	inWorld(t, func(w *world) {
		primary, outsider := w.startTending(), w.start()
		tip := primary.pushMany(git.ID{}, 0, 1)
		primary.slowWrites(func(key string) time.Duration {
			if strings.HasSuffix(key, string(wal.KindMemory)) {
				return 8 * time.Second
			}
			return write
		})
		outsider.slowWrites(func(string) time.Duration { return 2 * write })

		ctx, stop := context.WithCancel(w.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer stop()
		load.Go(func() {
			for clock.Sleep(ctx, write/3) {
				load.Go(func() { primary.log(wal.Entry{Revoke: &wal.Revoke{}}) })
			}
		})
		time.Sleep(roundGap)
		outsider.gc()
		w.check(tip)
	})
}
