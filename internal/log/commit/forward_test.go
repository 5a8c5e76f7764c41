package commit

import (
	"context"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestStuckCommitterIsLeftInTimeThoughPeersWereSlow(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		log, stuck, s := watchLog(w), w.servers[0], w.servers[2]
		s.peerless.Store(false)
		stuck.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op != buckettest.Swap {
				return apply()
			}
			<-ctx.Done()
			return ctx.Err()
		}
		s.pingTime.Store(int64(1500 * time.Millisecond))
		for i := 0; s.config.Watchdog.Stretch(forwardTimeout) < patience; i++ {
			s.config.Watchdog.Alive(w.servers[i%2].self)
			time.Sleep(2 * time.Second)
		}
		s.pingTime.Store(0)
		s.suspected.Clear()
		log.wantCommitted(s)
	})
}
