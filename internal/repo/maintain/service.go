package maintain

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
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
	// CacheBytes is the limit on its disk, which scratch files share with the cache. Zero is ample.
	CacheBytes int64
	// TakeTurns, unless nil, gives background work the meter by which it shares the processors.
	TakeTurns func(_ context.Context, urgent bool) context.Context
	// Processors bounds the goroutines that one job computes on. Zero is one.
	Processors int
	// OwnMachine says that the service works for one command, so a collection that it asks for may cost anything.
	OwnMachine bool
	// NewBudget, unless nil, takes the place of [rewrite.NewBudget].
	NewBudget func(storedBytes, spareWorkBytes int64) *rewrite.Budget
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// An env is what all of a server's jobs share.
type env struct {
	config   Config
	clock    *age.Clock
	jobs     *jobs.Env
	queue    jobs.Queue
	pools    pools
	claims   claims
	carriers carriers
	// Forks makes forks, and keeps their files.
	Forks *fork.Service
	// markedWithin is how long a sweep allows for marks. It is [replica.MarkedWithin], except in tests.
	markedWithin func(retain time.Duration) time.Duration
	// stagedPackBytes caps the packs that a collection writes. It is maxPackBytes, except in tests.
	stagedPackBytes int64
	// largeFold is the turn of the one fold that may hold large bodies. Nobody waits for it.
	largeFold sync.Mutex
	requested requested
}

// A Service maintains repositories. It holds nothing for an idle one.
type Service struct {
	*env
	// Verifier checks and repairs what is stored.
	Verifier      *verify.Service
	awaitedRounds singleflight.Group
	// queuedRounds has the repositories of those that have not begun.
	queuedRounds sync.Map
	requests     requests
	visitors     visitors

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu sync.Mutex
	// pacers has the repositories whose rounds this server times, and primaries those that it repacks.
	pacers    map[wal.Repo]*pacer
	primaries map[wal.Repo]*primary
	// standingIn has those whose primaries it is watching, or standing in for.
	standingIn map[wal.Repo]bool
}

// New returns a Service, which does nothing until it is called, or a replica is short of memory.
func New(config Config) *Service {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.NewBudget == nil {
		config.NewBudget = rewrite.NewBudget
	}
	shared := &jobs.Env{
		Bucket: config.Bucket, Replicas: config.Replicas, MemoryBytes: config.MemoryBytes, Processors: config.Processors,
		TakeTurns: config.TakeTurns, Log: config.Log, Metrics: jobs.NewMetrics(config.Metrics),
	}
	s := &Service{
		env:    &env{config: config, clock: config.Replicas.Config().Clock, jobs: shared, pools: newPools(config.MemoryBytes)},
		pacers: map[wal.Repo]*pacer{}, primaries: map[wal.Repo]*primary{}, standingIn: map[wal.Repo]bool{},
	}
	s.Forks = fork.New(shared, fork.Upkeep{AwaitCheckpoint: s.awaitCheckpoint, HastenRound: s.hastenRound})
	s.Verifier = &verify.Service{Env: shared, Forks: s.Forks, MaySweep: s.maySweep}
	s.stagedPackBytes = maxPackBytes
	s.markedWithin = replica.MarkedWithin
	s.requests.next = make(map[runKey]*sharedRun)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.visitors.heavyTurns = make(chan struct{}, heavySlots)
	peers, _ := config.Replicas.Peers()
	peers.Handle(visitCall, s.visitForPeer)
	peers.Handle(orderCall, s.answerOrder)
	peers.Handle(prepareCall, s.prepareForPeer)
	peers.Handle(hastenCall, s.hastenForPeer)
	s.work.Go(s.meetNeeds)
	return s
}

func (s *Service) self() cluster.Member {
	peers, _ := s.config.Replicas.Peers()
	return peers.Self()
}

// position reads how far a log has come. It is zero if that fails.
func (s *Service) position(ctx context.Context, repo wal.Repo) wal.Position {
	r := s.config.Replicas.Open(repo)
	defer r.Close()
	head, err := r.ConfirmHead(ctx)
	if err != nil {
		return 0
	}
	return head.Index.Position
}

// inBackground queues work for which nobody asked, and returns once that has ended.
func (s *Service) inBackground(ctx context.Context, repo wal.Repo, task jobs.Task, work func(context.Context, routine) error) error {
	entry := s.entry(repo, task)
	isLong := entry.Pool == &s.pools.merges || entry.Pool == &s.pools.collections
	return s.unasked(ctx, repo, !isLong && task != jobs.TaskSweep, func(ctx context.Context, r routine) error {
		if isLong {
			return s.queue.Run(ctx, entry, func() error {
				return r.onBudget(ctx, 0, func(ctx context.Context) error { return work(ctx, r) })
			})
		}
		r.awaitReplica(ctx)
		return s.queue.Run(ctx, entry, func() error { return work(ctx, r) })
	})
}

// unasked does work at once, as a job that others may abandon. What fails is due again later.
func (s *Service) unasked(ctx context.Context, repo wal.Repo, urgent bool, work func(context.Context, routine) error) error {
	j := s.newJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	defer j.unreserve()
	j.Unasked = true
	j.Urgent = urgent
	ctx, j.abandon = context.WithCancel(ctx)
	defer j.abandon()
	ctx = j.WithTurns(ctx)
	defer cost.Of(ctx).Pause()
	err := guard.Run(func() error { return work(ctx, routine{j}) })
	if err != nil && ctx.Err() == nil {
		s.config.Log.Warn("maintenance failed and will be tried again later", "repo", repo, "error", err)
	}
	return cmp.Or(ctx.Err(), err)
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
