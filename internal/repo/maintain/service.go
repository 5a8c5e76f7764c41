package maintain

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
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
	// OwnMachine says that the service works for one command, so a collection that it asks for may cost anything.
	OwnMachine bool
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
	lanes  lanes
	// markedWithin is how long a sweep allows for marks. It is [replica.MarkedWithin], except in tests.
	markedWithin func(retain time.Duration) time.Duration
	// largeFold is the turn of the one fold that may hold large bodies. Nobody waits for it.
	largeFold sync.Mutex
	// hurried has, for each repository whose upkeep is in a hurry, the timer that will end it.
	hurried sync.Map
}

// A Service maintains repositories. It holds nothing for an idle one.
type Service struct {
	*env
	// Verifier checks and repairs what is stored.
	Verifier   *verify.Service
	forkRounds singleflight.Group
	// queuedRounds has the repositories of those that have not begun.
	queuedRounds sync.Map
	requests     requests
	visitors     visitors

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu      sync.Mutex
	workers map[wal.Repo]*worker
	// foldingFor and mergingFor have the repositories whose primaries this server is standing in for.
	foldingFor, mergingFor sync.Map
}

// New returns a Service, which does nothing until it is called, or a replica is short of memory.
func New(config Config) *Service {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.NewBudget == nil {
		config.NewBudget = rewrite.NewBudget
	}
	shared := &jobs.Env{Bucket: config.Bucket, Replicas: config.Replicas, MemoryBytes: config.MemoryBytes, Log: config.Log, Metrics: jobs.NewMetrics(config.Metrics)}
	s := &Service{env: &env{config: config, clock: config.Replicas.Config().Clock, jobs: shared, lanes: newLanes(config.MemoryBytes)}, workers: make(map[wal.Repo]*worker)}
	s.Verifier = &verify.Service{Env: shared, Unheld: s.unheld, Shares: s.shares, MaySweep: s.maySweep}
	s.markedWithin = replica.MarkedWithin
	s.requests.next = make(map[runKey]*sharedRun)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.visitors.heavyTurns = make(chan struct{}, heavySlots)
	peers, _ := config.Replicas.Peers()
	peers.Handle(visitCall, s.visitForPeer)
	s.work.Go(s.meetNeeds)
	return s
}

// meetNeeds starts the work that frees the replicas' memory.
func (s *Service) meetNeeds() {
	for need := range s.config.Replicas.Needs(s.ctx) {
		switch need := need.(type) {
		case replica.Overdue:
			s.onOverdue(need.Repo, need.Place)
		case replica.Crowded:
			s.CheckpointSoon(need.Repo, need.Position)
		}
	}
}

// Close abandons the background work and waits for it to stop.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.work.Wait()
}

func (s *Service) unheld(ctx context.Context, j *jobs.Job, snap *replica.Snapshot) ([]string, error) {
	return borrower{&job{Job: j, env: s.env}}.unheldKeys(ctx, snap)
}

func (s *Service) maySweep(ctx context.Context, j *jobs.Job, key string) (bool, error) {
	plan, err := planSweep(ctx, &job{Job: j, env: s.env})
	return err == nil && plan.mayDelete(key), err
}

func (s *Service) shares(ctx context.Context, j *jobs.Job, state *wal.State) ([]wal.Share, error) {
	return lender{&job{Job: j, env: s.env}}.allShares(ctx, state)
}
