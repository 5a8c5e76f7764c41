// Package webhook sends a repository's events to URLs: signed, in order, and at
// least once.
//
// A hook and its cursor are in the log. A sender posts the events after the
// cursor, and only then moves it (deliver.go), so any server can carry on from any
// other, and two at once cause repeats but never a gap.
//
// The sender is the repository's first-ranked server. It is woken by commits. It
// finds work that another server left undone from the hooks' markers, which it
// lists when it starts and when the cluster's members change (recover.go). A hook
// with nothing to send has no goroutine, and causes no request.
package webhook

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// maxTasks bounds the repositories and hooks that have a goroutine, maxPosts the
	// deliveries under way, and maxOwnerPosts those of one owner, whose endpoints
	// may all be slow.
	maxTasks      = 32768
	maxPosts      = 256
	maxOwnerPosts = maxPosts / 4

	// wakeGap bounds how often a busy repository is looked at.
	wakeGap = 100 * time.Millisecond
	// The pause after a failure doubles from firstPause up to maxPause.
	firstPause = 500 * time.Millisecond
	maxPause   = 5 * time.Minute

	wakeCall    = "hooks"
	wakeTimeout = 2 * time.Second
)

// Peers is what a Service needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Rank(repo string) []cluster.Member
	Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error)
	Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error))
}

// Config is what a Service depends on.
type Config struct {
	// DataKey opens the hooks' secrets.
	DataKey  auth.Sealer
	Bucket   bucket.Bucket
	Replicas *replica.Set
	Peers    Peers
	// AllowPrivate lets hooks reach loopback and private networks.
	AllowPrivate bool
	Now          func() time.Time
	Log          *slog.Logger
	Metrics      prometheus.Registerer
}

// A Service is one server's sender.
type Service struct {
	config Config
	client *http.Client
	posts  posts
	memory memory
	sent   *prometheus.CounterVec
	// overflowed says that some work was dropped at maxTasks, and must be found again.
	overflowed atomic.Bool

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu sync.Mutex
	// next maps each running task to what it is to run next, if anything.
	next map[task]func() error
}

// A task sends one hook's events or, with no hook, checks which of a repository's are behind.
type task struct {
	repo wal.Repo
	hook string
	// woken marks a check that a peer has asked for. It is never handed over, so it
	// must not be merged with one that may be.
	woken bool
}

// New returns a running Service.
func New(config Config) *Service {
	s := &Service{
		config: config, client: newClient(config.AllowPrivate), next: make(map[task]func() error),
		memory: newMemory(),
		posts:  posts{all: semaphore.NewWeighted(maxPosts), byOwner: map[string]*ownerPosts{}},
		sent: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "kedge_webhook_deliveries_total", Help: `Posts to webhooks, by result: "ok" or "failed".`,
		}, []string{"result"}),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	config.Peers.Handle(wakeCall, func(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
		repo, err := wal.ParseRepo(string(body))
		if err == nil {
			s.start(task{repo: repo, woken: true}, func() error { return s.dispatch(repo) })
		}
		return nil, err
	})
	s.work.Go(s.recoverWork)
	return s
}

// Close abandons the deliveries under way. Another server will repeat them.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.work.Wait()
	s.client.CloseIdleConnections()
}

// OnCommit is called for each swap that this server wins. It does not block.
func (s *Service) OnCommit(repo wal.Repo, head commit.Head) {
	if !head.Index.MaybeHooksOrExpiry {
		return
	}
	s.start(task{repo: repo}, func() error {
		defer clock.Sleep(s.ctx, wakeGap)
		if s.handOver(repo) {
			return nil
		}
		return s.dispatch(repo)
	})
}

// handOver wakes the first-ranked server if that is another, and reports whether it did.
func (s *Service) handOver(repo wal.Repo) bool {
	first := s.config.Peers.Rank(string(repo))[0]
	if first == s.config.Peers.Self() {
		return false
	}
	ctx, cancel := context.WithTimeout(s.ctx, wakeTimeout)
	defer cancel()
	_, err := s.config.Peers.Call(ctx, first, wakeCall, []byte(repo))
	return err == nil
}

// dispatch starts a sender for each hook that is behind.
func (s *Service) dispatch(repo wal.Repo) error {
	return s.confirmed(repo, func(_ *replica.Replica, state *wal.State) error {
		for _, hook := range state.Hooks {
			if hook.Cursor < state.Changed {
				s.start(task{repo: repo, hook: hook.ID}, s.sender(repo, hook.ID))
			}
		}
		return nil
	})
}

func (s *Service) confirmed(repo wal.Repo, fn func(*replica.Replica, *wal.State) error) error {
	c := s.config.Replicas.Open(repo)
	defer c.Close()
	snapshot, err := c.Confirm(s.ctx)
	if err != nil {
		return err
	}
	snapshot.Release() // Neither refs nor objects are read.
	return fn(c, snapshot.State)
}

// start ensures that a run of the task begins after the call, and is retried until it succeeds.
func (s *Service) start(t task, run func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, running := s.next[t]
	if full := !running && len(s.next) >= maxTasks; full || s.ctx.Err() != nil {
		s.overflowed.Store(true)
		return
	}
	s.next[t] = run
	if running {
		return
	}
	s.work.Go(func() {
		for next := s.takeNext(t); next != nil; next = s.takeNext(t) {
			s.retry(t, next)
		}
	})
}

// takeNext returns what a task is to run next, or else forgets the task.
func (s *Service) takeNext(t task) func() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if run := s.next[t]; run != nil && s.ctx.Err() == nil {
		s.next[t] = nil
		return run
	}
	delete(s.next, t)
	return nil
}

// errAfterProgress starts the pauses afresh. A busy repository's sender may never catch up, so
// an endpoint's rare failures would otherwise add up to the longest pause.
var errAfterProgress = errors.New("after other deliveries succeeded")

func (s *Service) retry(t task, run func() error) {
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		err := run()
		if err == nil || s.ctx.Err() != nil {
			return
		}
		if errors.Is(err, errAfterProgress) {
			pause = firstPause
		}
		s.config.Log.Warn("webhook delivery failed, and will be retried", "repo", t.repo, "hook", t.hook, "pause", pause, "error", err)
		if !clock.Sleep(s.ctx, pause) {
			return
		}
	}
}
