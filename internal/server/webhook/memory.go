package webhook

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/scratch"
)

// One event can be tens of megabytes, and every hook of its repository makes a body of it.
// So deliveries that take over smallBytes are built maxBuilding at a time, and together keep
// at most maxLargeBytes while they wait for their endpoints. Small ones wait for neither.
//
// One owner's slow endpoints may fill all that. So there is as much spare room again, for owners that
// keep no more than maxOwnerSpareBytes. A body that is larger by itself counts as that much there, and waits on the disk.
// Four owners may fill that too. Others' bodies that fit their share then wait on the disk, up to maxDiskBytes in all.
const (
	smallBytes    = 128 << 10
	maxBuilding   = 2
	maxLargeBytes = 48 << 20

	maxOwnerSpareBytes = maxLargeBytes / 4
	maxDiskBytes       = 512 << 20
)

var errNoRoom = errors.New("other large deliveries are under way")

// memory is the room for large deliveries.
type memory struct {
	building, bodies, spare, disk *semaphore.Weighted
	tempDir                       func() string

	mu sync.Mutex
	// byOwner has what each keeps, in any room.
	byOwner map[string]int64
}

func newMemory(tempDir func() string) *memory {
	return &memory{
		building: semaphore.NewWeighted(maxBuilding), bodies: semaphore.NewWeighted(maxLargeBytes),
		spare: semaphore.NewWeighted(maxLargeBytes), disk: semaphore.NewWeighted(maxDiskBytes),
		tempDir: tempDir, byOwner: map[string]int64{},
	}
}

// build returns the body that write makes, and a function to call once that has been sent.
func (m *memory) build(ctx context.Context, owner string, write func(context.Context) ([]byte, error)) (body *io.SectionReader, release func(), err error) {
	var size int64
	body, release, err = m.buildIn(ctx, write, func(bytes int64) (func(), bool, error) {
		size = bytes
		return m.keep(owner, size)
	})
	if !errors.Is(err, errNoRoom) {
		return body, release, err
	}
	// The body is dropped while it waits, and made again.
	leave, err := m.awaitSpare(ctx, owner, size)
	if err != nil {
		return nil, nil, err
	}
	leave = sync.OnceFunc(leave)
	body, release, err = m.buildIn(ctx, write, func(bytes int64) (func(), bool, error) {
		return leave, bytes > min(size, maxOwnerSpareBytes), nil
	})
	if err != nil || body.Size() <= smallBytes {
		leave()
	}
	return body, release, err
}

// buildIn calls keep for a body that is large.
func (m *memory) buildIn(ctx context.Context, write func(context.Context) ([]byte, error),
	keep func(size int64) (release func(), onDisk bool, err error),
) (body *io.SectionReader, release func(), err error) {
	b := &builder{ctx: ctx, places: m.building}
	data, err := write(cost.With(ctx, b))
	if b.large {
		defer m.building.Release(1)
	}
	body = io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
	if err != nil || body.Size() <= smallBytes {
		return body, func() {}, err
	}
	// To wait here would let a slow endpoint keep others from building.
	leave, onDisk, err := keep(body.Size())
	if err != nil || !onDisk {
		return body, leave, err
	}
	space := scratch.NewSpaceFor(ctx, m.tempDir, math.MaxInt64)
	release = func() {
		space.Close()
		leave()
	}
	spool, err := space.SpoolOnDisk(data)
	if err != nil {
		release()
		return nil, nil, err
	}
	return spool.Reader(), release, nil
}

// keep takes room for a body, if there is any now.
func (m *memory) keep(owner string, size int64) (release func(), onDisk bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	room := m.bodies
	counted := min(size, maxLargeBytes)
	if !room.TryAcquire(counted) {
		room = m.spare
		counted = min(size, maxOwnerSpareBytes)
		onDisk = size > counted
		switch {
		case m.byOwner[owner]+counted > maxOwnerSpareBytes:
			return nil, false, errNoRoom
		case room.TryAcquire(counted):
		case size == counted && m.disk.TryAcquire(size):
			room, onDisk = m.disk, true
		default:
			return nil, false, errNoRoom
		}
	}
	m.byOwner[owner] += counted
	return func() {
		room.Release(counted)
		m.discharge(owner, counted)
	}, onDisk, nil
}

// awaitSpare takes spare room in turn, unless the owner has its share. Otherwise those who hold the room would take it again at once.
func (m *memory) awaitSpare(ctx context.Context, owner string, size int64) (release func(), _ error) {
	counted := min(size, maxOwnerSpareBytes)
	m.mu.Lock()
	if m.byOwner[owner]+counted > maxOwnerSpareBytes {
		m.mu.Unlock()
		return nil, errNoRoom
	}
	m.byOwner[owner] += counted
	m.mu.Unlock()
	if err := m.spare.Acquire(ctx, counted); err != nil {
		m.discharge(owner, counted)
		return nil, err
	}
	return func() {
		m.spare.Release(counted)
		m.discharge(owner, counted)
	}, nil
}

func (m *memory) discharge(owner string, counted int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byOwner[owner] -= counted
	if m.byOwner[owner] == 0 {
		delete(m.byOwner, owner)
	}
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
