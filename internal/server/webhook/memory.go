package webhook

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
)

// One event can be tens of megabytes, and every hook of its repository makes a body of it.
// So deliveries that take over smallBytes are built maxBuilding at a time, and together keep
// at most maxLargeBytes while they wait for their endpoints. Small ones wait for neither.
//
// One owner's slow endpoints may fill all that. So there is as much spare room again, for owners that
// keep no more than maxOwnerSpareBytes. A body that is larger by itself counts as that much there,
// and such bodies together keep at most maxLargeBytes. So the largest get no spare room.
const (
	smallBytes    = 128 << 10
	maxBuilding   = 2
	maxLargeBytes = 48 << 20

	maxOwnerSpareBytes = maxLargeBytes / 4
)

var errNoRoom = errors.New("other large deliveries are under way")

// memory is the room for large deliveries.
type memory struct {
	building, bodies, spare, oversized *semaphore.Weighted

	mu sync.Mutex
	// byOwner has what each keeps, in either room.
	byOwner map[string]int64
}

func newMemory() *memory {
	return &memory{
		building: semaphore.NewWeighted(maxBuilding), bodies: semaphore.NewWeighted(maxLargeBytes),
		spare: semaphore.NewWeighted(maxLargeBytes), oversized: semaphore.NewWeighted(maxLargeBytes), byOwner: map[string]int64{},
	}
}

// build returns the body that write makes, and a function to call once that has been sent.
func (m *memory) build(ctx context.Context, owner string, write func(context.Context) ([]byte, error)) (body []byte, release func(), err error) {
	b := &builder{ctx: ctx, places: m.building}
	body, err = write(cost.With(ctx, b))
	if b.large {
		defer m.building.Release(1)
	}
	if err != nil || len(body) <= smallBytes {
		return body, func() {}, err
	}
	// To wait here would let a slow endpoint keep others from building.
	if release, err = m.keep(owner, int64(len(body))); err != nil {
		return nil, nil, err
	}
	return body, release, nil
}

// keep takes room for a body, if there is any now.
func (m *memory) keep(owner string, size int64) (release func(), err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	room := m.bodies
	bytes := min(size, maxLargeBytes)
	var oversized int64
	if !room.TryAcquire(bytes) {
		room = m.spare
		if size > maxOwnerSpareBytes {
			oversized = size
		}
		bytes = min(bytes, maxOwnerSpareBytes)
		if m.byOwner[owner]+bytes > maxOwnerSpareBytes {
			return nil, errNoRoom
		}
		if !room.TryAcquire(bytes) {
			return nil, errNoRoom
		}
		if !m.oversized.TryAcquire(oversized) {
			room.Release(bytes)
			return nil, errNoRoom
		}
	}
	m.byOwner[owner] += bytes
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		room.Release(bytes)
		m.oversized.Release(oversized)
		m.byOwner[owner] -= bytes
		if m.byOwner[owner] == 0 {
			delete(m.byOwner, owner)
		}
	}, nil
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
