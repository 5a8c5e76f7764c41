package maintain

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Work runs in two lanes, so that a long merge or collection never holds up the
// checkpoints that bound every replica's memory. These bound the repositories that
// each lane works on at once.
const (
	lightSlots = 8
	heavySlots = 2
)

// Config is what a Service depends on. Log and Metrics may be nil.
type Config struct {
	Bucket   bucket.Bucket
	Replicas *replica.Set
	// Retain is how long, by the bucket's clock, a position can still be read
	// after the refs have moved on.
	Retain  time.Duration
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A Service maintains repositories. It holds nothing for an idle one.
type Service struct {
	config       Config
	metrics      metrics
	light, heavy lane
	forkRounds   singleflight.Group

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu      sync.Mutex
	workers map[wal.Repo]*worker
	// repacking has, for each repository in the heavy lane, a channel that is
	// closed when it leaves.
	repacking map[wal.Repo]chan struct{}
}

// New returns a Service, which does nothing until it is called.
func New(config Config) *Service {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	s := &Service{
		config:    config,
		metrics:   newMetrics(config.Metrics),
		light:     lane{semaphore.NewWeighted(lightSlots)},
		heavy:     lane{semaphore.NewWeighted(heavySlots)},
		workers:   make(map[wal.Repo]*worker),
		repacking: make(map[wal.Repo]chan struct{}),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Close abandons the background work and waits for it to stop.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.work.Wait()
}

// inHeavyLane runs fn once this server is doing no other heavy work on the
// repository, and has a slot free.
func (s *Service) inHeavyLane(ctx context.Context, repo wal.Repo, fn func() error) error {
	left := make(chan struct{})
	for {
		s.mu.Lock()
		ahead, taken := s.repacking[repo]
		if !taken {
			s.repacking[repo] = left
		}
		s.mu.Unlock()
		if !taken {
			break
		}
		select {
		case <-ahead:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() {
		s.mu.Lock()
		delete(s.repacking, repo)
		s.mu.Unlock()
		close(left)
	}()
	return s.heavy.run(ctx, fn)
}

// A lane bounds how many jobs run at once.
type lane struct{ slots *semaphore.Weighted }

func (l lane) run(ctx context.Context, fn func() error) error {
	if err := l.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.slots.Release(1)
	return fn()
}
