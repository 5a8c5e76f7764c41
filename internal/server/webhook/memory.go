package webhook

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
)

// One event can be tens of megabytes, and every hook of its repository makes a body of it.
// So deliveries that take over smallBytes are built maxBuilding at a time, and together keep
// at most maxLargeBytes while they wait for their endpoints. Small ones wait for neither.
const (
	smallBytes    = 128 << 10
	maxBuilding   = 2
	maxLargeBytes = 48 << 20
)

var errNoRoom = errors.New("other large deliveries are under way")

// memory is the room for large deliveries.
type memory struct{ building, bodies *semaphore.Weighted }

func newMemory() memory {
	return memory{building: semaphore.NewWeighted(maxBuilding), bodies: semaphore.NewWeighted(maxLargeBytes)}
}

// build returns the body that write makes, and a function to call once that has been sent.
func (m memory) build(ctx context.Context, write func(context.Context) ([]byte, error)) (body []byte, release func(), err error) {
	b := &builder{ctx: ctx, places: m.building}
	body, err = write(cost.With(ctx, b))
	if b.large {
		defer m.building.Release(1)
	}
	if err != nil || len(body) <= smallBytes {
		return body, func() {}, err
	}
	// To wait here would let a slow endpoint keep others from building.
	bytes := min(int64(len(body)), maxLargeBytes)
	if !m.bodies.TryAcquire(bytes) {
		return nil, nil, errNoRoom
	}
	return body, func() { m.bodies.Release(bytes) }, nil
}

// A builder is the [cost.Meter] of one delivery, for one goroutine.
type builder struct {
	cost.Free
	ctx    context.Context
	places *semaphore.Weighted
	large  bool
}

func (b *builder) Reserve(_ string, bytes int64) (err error) {
	if bytes > smallBytes && !b.large {
		err = b.places.Acquire(b.ctx, 1)
		b.large = err == nil
	}
	return err
}
