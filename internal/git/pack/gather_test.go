package pack

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git"
)

// A slowSource takes a second over the first read of each entry.
type slowSource struct {
	*memorySource
	here sync.Map
}

func (s *slowSource) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	if _, ok := s.here.Load(offset); !ok {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(time.Second)
	}
	s.here.Store(offset, true)
	return s.memorySource.ReadAt(ctx, dst, offset)
}

func TestGatherWaitsForChainsSideBySide(t *testing.T) {
	whole := store(t, form{n: 0}, form{1, 0, 1}, form{n: 2}, form{3, 2, 1}, form{n: 4})
	for _, outage := range []error{nil, errors.New("the bucket is down")} {
		synctest.Test(t, func(t *testing.T) {
			_, source := onDemand(whole, whole.IndexBytes())
			file := OnDemand(whole.Size(), must(source.Tail(t.Context())), &slowSource{memorySource: source})
			source.err = outage
			s, began := NewSet(nil, file).For(t.Context(), nil), time.Now()
			if err := s.Gather([]git.ID{blobID(1), blobID(3), blobID(4), blobID(5)}); !errors.Is(err, outage) {
				t.Fatalf("got %v, want %v", err, outage)
			}
			for n := 0; outage == nil && n < 5; n++ {
				checkRead(t, s, n)
			}
			if took := time.Since(began); took > 2*time.Second {
				t.Errorf("it took %v, want no more than the two waits of the longest chain", took)
			}
		})
	}
}
