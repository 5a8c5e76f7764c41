package maintain

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Work runs in two lanes, so that a long merge or collection never holds up the
// checkpoints that bound every copy's memory. These bound the repositories that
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
	light, heavy semaphore
	forkRounds   singleflight.Group

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu     sync.Mutex
	tended map[wal.Repo]*tending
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
		light:     make(semaphore, lightSlots),
		heavy:     make(semaphore, heavySlots),
		tended:    make(map[wal.Repo]*tending),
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

type semaphore chan struct{}

func (s semaphore) run(ctx context.Context, fn func() error) error {
	select {
	case s <- struct{}{}:
		defer func() { <-s }()
		return fn()
	case <-ctx.Done():
		return ctx.Err()
	}
}
