package maintain

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/verify"
)

// Config is what a Service depends on. Log and Metrics may be nil.
type Config struct {
	Bucket   bucket.Bucket
	Replicas *propose.Set
	// Retain is how long a position can still be read after the refs have moved on.
	Retain time.Duration
	// MemoryBytes is the server's budget, of which each step's cache gets a share. Zero is ample.
	MemoryBytes int64
	// TakeTurns, unless nil, gives background work the meter by which it shares the processors.
	TakeTurns func(_ context.Context, urgent bool) context.Context
	// Processors bounds the goroutines that one job computes on. Zero is one.
	Processors int
	// OwnMachine says that the service works for one command, so a collection that it asks for may cost anything.
	OwnMachine bool
	// SegmentBytes, unless zero, is the size of a full segment, from which the other sizes of sealing follow. Tests shrink it.
	SegmentBytes int64
	// NewBudget, unless nil, takes the place of [rewrite.NewBudget].
	NewBudget func(storedBytes, spareWorkBytes int64) *rewrite.Budget
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// An env is what all of a server's jobs share.
type env struct {
	config Config
	clock  *age.Clock
	jobs   *jobs.Env
	queue  jobs.Queue
	pools  pools
	claims claims
	// draftRoom is for [rewriter.awaitRoom].
	draftRoom *semaphore.Weighted
	// Forks makes forks, and keeps their files.
	Forks *fork.Service
	// markedWithin is how long a sweep allows for marks. It is [replica.MarkedWithin], except in tests.
	markedWithin func(retain time.Duration) time.Duration
	// stagedPackBytes caps the packs that a collection writes. It is maxPackBytes, except in tests.
	stagedPackBytes int64
	// limits are the usual ones, except in tests.
	limits thresholds
	// costlySeals has, by repository, when a seal lately used up its budget.
	costlySeals sync.Map
	// largeFold is the turn of the one fold that may hold large bodies. Nobody waits for it.
	largeFold sync.Mutex
}

// A Service maintains repositories. It holds nothing for an idle one.
type Service struct {
	*env
	// Verifier checks and repairs what is stored.
	Verifier *verify.Service
	requests requests
	visitors visitors

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu         sync.Mutex
	schedulers map[wal.Repo]*scheduler
}

// New returns a Service, which does nothing until it is called, or a replica is short of memory.
func New(config Config) *Service {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.SegmentBytes == 0 {
		config.SegmentBytes = wal.FullSegmentBytes
	}
	if config.NewBudget == nil {
		config.NewBudget = rewrite.NewBudget
	}
	shared := &jobs.Env{
		Bucket: config.Bucket, Replicas: config.Replicas, MemoryBytes: config.MemoryBytes, Processors: config.Processors,
		TakeTurns: config.TakeTurns, Log: config.Log, Metrics: jobs.NewMetrics(config.Metrics),
	}
	s := &Service{
		env:        &env{config: config, clock: config.Replicas.Config().Clock, jobs: shared, pools: newPools(config.MemoryBytes), draftRoom: newDraftRoom()},
		schedulers: map[wal.Repo]*scheduler{},
	}
	s.Forks = fork.New(shared, fork.Upkeep{AwaitCheckpoint: s.awaitCheckpoint, HastenRound: s.hastenRound})
	s.Verifier = &verify.Service{Env: shared, Forks: s.Forks, MaySweep: s.maySweep, Remake: s.remake}
	s.stagedPackBytes = maxPackBytes
	s.limits = usualThresholds()
	s.markedWithin = replica.MarkedWithin
	s.requests.next = map[runKey]*sharedRun{}
	s.requests.turnedAway = map[runKey]*member{}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.visitors.heavyTurns = make(chan struct{}, heavySlots)
	peers, _ := config.Replicas.Peers()
	peers.Handle(visitCall, s.visitForPeer)
	peers.Handle(orderCall, s.answerOrder)
	s.work.Go(s.meetNeeds)
	return s
}

// Close abandons the background work and waits for it to stop.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.work.Wait()
}

func (s *Service) maySweep(ctx context.Context, j *jobs.Job, key string) (bool, error) {
	plan, err := planSweep(ctx, &job{Job: j, env: s.env})
	return err == nil && plan.mayDelete(key), err
}
