package maintain

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

const promptRefusal = 15 * time.Second

// timeToRefuseForks makes five forks of one parent at once, on a store that holds every write.
func (w *world) timeToRefuseForks(doubted bool) time.Duration {
	s := w.start()
	s.push("main", git.ID{}, adding(blob(1, 100)))
	time.Sleep(time.Minute) // Some writes come after the answer.
	born := s.state().Born
	s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Swap {
			return w.swapInSilence(ctx, call.Key)
		}
		if call.Op != buckettest.Put {
			return apply()
		}
		clock.Sleep(ctx, bucket.GiveUpAfter)
		return bucket.ErrUnavailable
	})
	if doubted {
		s.replicas.DoubtWritable(child, time.Now())
	}
	var forks sync.WaitGroup
	begun := time.Now()
	for i := range 5 {
		forks.Go(func() {
			if err := s.tryFork(w.Context(), wal.Repo(fmt.Sprint("forks/n", i)), born); !errors.Is(err, bucket.ErrUnavailable) {
				w.Errorf("a fork got %v, want it refused", err)
			}
		})
	}
	forks.Wait()
	took := time.Since(begun)
	if err := s.tryFork(w.Context(), child, born); !errors.Is(err, bucket.ErrNoWrites) {
		w.Errorf("a later fork got %v, want it told that the store may be full", err)
	}
	return took
}

func TestForksAreRefusedTogetherOnAStoreThatIsKnownToBeFull(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		if took := w.timeToRefuseForks(true); took > promptRefusal {
			w.Errorf("the last was refused after %v", took)
		}
	})
}

func TestForksAreRefusedTogetherOnAStoreThatHasJustFilled(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		if took := w.timeToRefuseForks(false); took > promptRefusal {
			w.Errorf("the last was refused after %v", took)
		}
	})
}
