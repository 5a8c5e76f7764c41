// Package commit puts proposals into a repository's log. Start reading at
// [Service.Submit].
//
// Object storage allows about thirty compare-and-swaps a second on one key, so the pushes
// of all servers have to share them. Each server seals its proposals in parcels (outbox.go), and
// takes those to the repository's first-ranked server (forward.go). There a state machine (machine.go), which
// committer.go drives, puts them in batches (batch.go), and writes each record and its swap at once (swap.go).
// A new committer first makes sure that the last one's record was written
// (carried.go). Each record is read back after its swap (look.go). Rivals decide by their wins and losses who goes on (contest.go). A
// server that reaches no peer would lose every race with that busy committer, so it leaves
// its proposals in the bucket for the winner to adopt (announce.go), and
// one that has peers of its own tells them what the winner does (relay.go). When the store is slow,
// everyone waits longer and races less (slow.go), and nobody leaves a committer that gets on (progress.go).
//
// All of this only decides how fast things happen. The swap orders the log, and an entry
// that is logged twice applies once. So any number of servers may commit the same proposal
// at once, and a swap that timed out is simply made again, until one is known to have
// landed. For the same reason this package gives no verdicts: the proposer reads its own
// from the log.
package commit

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
)

// Peers is what committing needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Rank(repo string) []cluster.Member
	Isolated() bool
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
	Handle(name string, handler func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error))
}

// Config is what a Service depends on. Its callbacks must not block.
type Config struct {
	Bucket   bucket.Bucket
	Level    *level.Level
	Peers    Peers
	Watchdog *cluster.Watchdog
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// LooksFirst has each swap's files read back before its answer. It is for a program that may exit then.
	LooksFirst bool
	// Tracer may be nil.
	Tracer trace.Tracer
	// OnRecord is called for each record as it is sent to the bucket, so that replicas can
	// have it by the time it is committed, if it ever is.
	OnRecord func(repo wal.Repo, key string, data []byte)
	// OnStored is given the whole file of a record that this server writes for a committer to link. That then calls OnRecord.
	OnStored func(key string, file []byte)
	// OnCommit is called for each swap that this server wins.
	OnCommit func(repo wal.Repo, head Head, added Added)
	// OnRival is called for the swaps of another that this server passes on to its peers.
	OnRival func(repo wal.Repo, head Head)
}

// ErrBusy means that too much is waiting to be committed.
var ErrBusy = errors.New("too many pushes are waiting to be committed")

// A Service commits for one server. It holds nothing for an idle repository.
type Service struct {
	config  Config
	storage *bucket.Monitor
	metrics metrics
	// nonce tells this server's markers from others'.
	nonce   wal.Nonce
	answers streak
	// hinted has the routes on which a head was sent within linger.
	hinted sync.Map
	// shunned has the routes to committers that are passed over.
	shunned sync.Map
	// replaced has the routes to committers whose successors were lately found to lead.
	replaced    sync.Map
	questions   singleflight.Group
	trials      trials
	guesses     *rate.Limiter
	logFailover rate.Sometimes
	// looking counts the bytes of the files that are being read back.
	looking *semaphore.Weighted

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu         sync.Mutex
	committers map[wal.Repo]*committer
	// peersSwaps is how long the swaps take that peers make for this server.
	peersSwaps estimate
	lastSwap   time.Duration
	outboxes   map[wal.Repo]*outbox
}

// New returns a Service that answers its peers' calls.
func New(config Config) *Service {
	s := &Service{
		config: config, metrics: newMetrics(config.Metrics), nonce: wal.NewNonce(), logFailover: rate.Sometimes{Interval: time.Second},
		guesses: rate.NewLimiter(maxGuesses, maxGuesses), looking: semaphore.NewWeighted(maxLookBytes),
		committers: map[wal.Repo]*committer{}, outboxes: map[wal.Repo]*outbox{}, peersSwaps: estimate{firstWriteTime},
	}
	s.storage = bucket.Monitored(config.Bucket)
	s.config.Bucket = s.storage
	s.ctx, s.stop = context.WithCancel(context.Background())
	config.Peers.Handle(commitCall, s.serveCommit)
	config.Peers.Handle(gatherCall, s.serveGather)
	config.Peers.Handle(warnCall, s.serveWarning)
	config.Peers.Handle(progressCall, s.serveProgress)
	config.Peers.Handle(leadingCall, s.serveLeading)
	return s
}

// Close abandons the work in progress and waits for it to stop.
func (s *Service) Close() {
	s.stop()
	s.mu.Lock()
	for _, c := range s.committers {
		c.mu.Lock()
		c.retireLocked()
		c.mu.Unlock()
	}
	s.mu.Unlock()
	s.work.Wait()
}

// Install makes a checkpoint the repository's, if [wal.Index.Install] allows,
// and returns a head from which the caller can see whether it did. Applied is a
// recent head of the log from which the checkpoint was made.
func (s *Service) Install(ctx context.Context, repo wal.Repo, checkpoint wal.Checkpoint, applied Head) (Head, error) {
	return s.commit(ctx, repo, applied, &request{checkpoint: &checkpoint, recent: applied.Index.Fingerprint()})
}

// Leading reports whether this server has been winning the repository's swaps.
// That makes it the primary: the role moves with the committing, at once, and
// among servers that cannot reach each other there is still only one.
func (s *Service) Leading(repo wal.Repo) bool {
	c := s.peek(repo)
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.machine.contest.leading(time.Now())
}

// commit hands requests to this server's own committer, and returns a head that includes them all.
func (s *Service) commit(ctx context.Context, repo wal.Repo, known Head, requests ...*request) (latest Head, err error) {
	done := make(chan result, len(requests))
	for _, r := range requests {
		r.ctx = ctx
		r.done = done
		if r.stored != nil && r.stored.Entries != nil {
			s.config.OnRecord(repo, r.stored.Record.Link(repo).Key, r.stored.Entries)
		}
	}
	c, err := s.handle(repo, arrival{requests, known})
	if err != nil {
		return Head{}, err
	}
	for range requests {
		select {
		case res := <-done:
			if res.err != nil {
				return Head{}, res.err
			}
			if res.head.After(latest) {
				latest = res.head
			}
		case <-c.failed:
			return Head{}, guard.ErrBug
		case <-ctx.Done():
			return Head{}, ctx.Err()
		case <-s.ctx.Done():
			return Head{}, s.ctx.Err()
		}
	}
	return latest, nil
}

// handle gives an event to the repository's committer, which it starts if need be.
func (s *Service) handle(repo wal.Repo, e event) (*committer, error) {
	for s.ctx.Err() == nil {
		if c := s.committerOf(repo); c.handle(e) {
			return c, nil
		}
	}
	return nil, s.ctx.Err()
}

// peek returns the repository's committer, or nil.
func (s *Service) peek(repo wal.Repo) *committer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.committers[repo]
}

func (s *Service) committerOf(repo wal.Repo) *committer {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.committers[repo]
	if c == nil || c.retired.Load() {
		c = newCommitter(s, repo)
		s.committers[repo] = c
	}
	return c
}

// forget drops a committer that has retired.
func (s *Service) forget(c *committer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.committers[c.repo] == c {
		delete(s.committers, c.repo)
	}
	if len(s.committers) == 0 {
		s.committers = map[wal.Repo]*committer{} // A map never shrinks by itself.
	}
}
