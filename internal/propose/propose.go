// Package propose writes to the logs that package replica reads. Start reading at [Proposer.Submit].
//
// An entry whose files have been uploaded is checked, and handed to package commit. Its
// verdict is then read back from this server's own replica (verdict.go).
package propose

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/base/tasks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Config is what a Set needs beside its replicas.
type Config struct {
	Level *level.Level
	// Serving says that the program goes on after it has answered, so an answer need not wait for what only follows from it.
	Serving bool
	// OnCommit, unless nil, is called for each swap that this server wins. It must not block.
	OnCommit func(repo wal.Repo, head commit.Head, added commit.Added)
	// GuardFork returns once a fork's files are safe from other repositories' sweeps. No push
	// to a fork is submitted before it has succeeded, so if it is nil, they are all refused.
	GuardFork func(context.Context, wal.Repo) error
	// Tracer may be nil.
	Tracer trace.Tracer
	// SharedHooks, unless nil, returns those that are to be told of new events.
	SharedHooks func(context.Context) ([]wal.SharedHook, error)
}

var errNoGuard = errors.New("this program cannot check a fork's files, so it cannot change its refs")

// A Set is a server's replicas, each with its proposer.
type Set struct {
	*replica.Set
	config   Config
	peers    replica.Peers
	storage  *bucket.Monitor
	doubts   doubts
	isUnsafe atomic.Bool
	isFull   atomic.Bool
	commits  *commit.Service
	seconds  prometheus.Observer
	tasks    *tasks.Group
	running  sync.WaitGroup
	dater    dater

	mu sync.Mutex
	// byRepo has each proposer for as long as its replica lasts.
	byRepo map[wal.Repo]*Proposer
}

// A Proposer writes to one repository's log, and reads it through the replica.
type Proposer struct {
	*replica.Replica
	set   *Set
	turns turns
	// swapped is the last index that this server wrote, or nil.
	swapped atomic.Pointer[wal.Index]
	// dated is the last date that this server has given the log, or nil.
	dated atomic.Pointer[wal.DateNote]
	// named says that this server has seen [wal.Repo.NameKey] stored.
	named    atomic.Bool
	borrowed borrowChecks
	pause    pause
}

// New returns an empty set, which answers its peers' calls. It supplies [replica.Config.Leading].
func New(reading replica.Config, config Config) *Set {
	if config.GuardFork == nil {
		config.GuardFork = func(context.Context, wal.Repo) error { return errNoGuard }
	}
	s := &Set{config: config, byRepo: map[wal.Repo]*Proposer{}}
	s.tasks = tasks.New(context.Background(), &s.running)
	reading.Leading = s.Leading
	s.Set = replica.New(reading)
	reading = s.Config()
	s.dater = dater{set: s, clock: reading.Clock}
	s.storage = bucket.Monitored(reading.Bucket)
	s.seconds = promauto.With(reading.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "kedge_commit_seconds", Help: "Time from proposing an entry to seeing its verdict.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
	})
	peers, watchdog := s.Peers()
	s.peers = peers
	s.commits = commit.New(commit.Config{
		Bucket: s.storage, Level: config.Level, Peers: peers, Watchdog: watchdog, Log: reading.Log, Metrics: reading.Metrics, Tracer: config.Tracer,
		OnRecord: s.SpreadRecord, OnStored: s.KeepRecord, OnCommit: s.committed, OnRival: s.SpreadOwnHead, LooksFirst: !config.Serving,
	})
	return s
}

// Close stops all background work and drops every replica.
func (s *Set) Close() {
	s.tasks.Stop()
	s.dater.close()
	s.commits.Close()
	s.Set.Close()
	s.running.Wait()
}

// Leading reports whether this server is the repository's primary.
func (s *Set) Leading(repo wal.Repo) bool { return s.commits.Leading(repo) }

// Credit is the least of the store's, the committer's, the replica's, the folds' and that of the pushes of many refs.
func (s *Set) Credit(repo wal.Repo) credit.Credit {
	least := min(s.storage.Credit(), s.commits.Credit(repo), s.Set.Credit(repo))
	s.mu.Lock()
	p := s.byRepo[repo]
	s.mu.Unlock()
	if p != nil {
		least = min(least, p.turns.credit())
	}
	return least
}

// LastSwapTime is [commit.Service.LastSwapTime].
func (s *Set) LastSwapTime() time.Duration { return s.commits.LastSwapTime() }

// AllAreSlow is [commit.Service.AllAreSlow].
func (s *Set) AllAreSlow() bool { return s.commits.AllAreSlow() }

// Open is [replica.Set.Open] for a caller who may write. The caller must Close the result.
func (s *Set) Open(repo wal.Repo) *Proposer {
	r := s.Set.Open(repo)
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.byRepo[repo]; p != nil && p.Replica == r {
		return p
	}
	p := &Proposer{
		Replica: r, set: s, turns: turns{updates: semaphore.NewWeighted(maxUpdatesInFlight)},
		borrowed: borrowChecks{set: s, replica: r}, pause: pause{replica: r},
	}
	s.byRepo[repo] = p
	context.AfterFunc(r.Context(), func() { s.forget(p) })
	return p
}

// Format returns the newest that may be written to the log. An entry that is submitted later has at least that.
func (p *Proposer) Format() wal.Format {
	format := p.set.config.Level.Format()
	if head, _ := p.Latest(); head.Known() {
		format = max(format, head.Index.Format) // Its writer has seen the level raised.
	}
	return format
}

func (s *Set) forget(p *Proposer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRepo[p.Repo()] == p {
		delete(s.byRepo, p.Repo())
	}
	if len(s.byRepo) == 0 {
		s.byRepo = map[wal.Repo]*Proposer{} // A map never shrinks by itself.
	}
}

// committed tells replicas and peers of a swap that this server has won.
func (s *Set) committed(repo wal.Repo, head commit.Head, added commit.Added) {
	s.mu.Lock()
	p := s.byRepo[repo]
	s.mu.Unlock()
	if p != nil {
		p.swapped.Store(head.Index)
	}
	s.SpreadOwnHead(repo, head)
	if s.config.OnCommit != nil {
		s.config.OnCommit(repo, head, added)
	}
}

// Format returns the bucket's format level, as this server last read it.
func (s *Set) Format() wal.Format { return s.config.Level.Format() }

// CatchUpWithLevel precedes a step that gives something up at a lower format level.
func (s *Set) CatchUpWithLevel(ctx context.Context) error { return s.config.Level.CatchUp(ctx) }
