// Package webhook sends a repository's events to URLs: signed, in order, and at
// least once.
//
// A hook and its cursor are in the log. A sender posts the events after the
// cursor, and only then moves it (deliver.go), so any server can carry on from any
// other, and two at once cause repeats but never a gap.
//
// The sender is the repository's first-ranked server. It is woken by commits. It
// finds work that another server left undone from the hooks' markers, which it
// lists when it starts and when the cluster's members change (recover.go). Those only
// make it prompt: whatever they miss is found by one server's patrol (patrol.go). A hook
// with nothing to send has no goroutine, and no request is made for it alone.
//
// Landings whose checks have passed are work that is found in the same ways, and is then left to package land.
package webhook

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

const (
	// maxTasks bounds the repositories and hooks that have a goroutine, maxPosts the
	// deliveries in each kind of place, and maxOwnerPosts those of one owner, whose endpoints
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
	Replicas *propose.Set
	Peers    Peers
	// SharedHooks returns their definitions, as they were at most some time ago.
	SharedHooks func(context.Context, time.Duration) ([]wal.SharedHook, error)
	// LandReady makes an attempt at each landing of a repository that need wait no longer.
	LandReady func(context.Context, wal.Repo) error
	// TempDir returns the folder in which large bodies may wait. By default it is the system's.
	TempDir func() string
	// AllowPrivate lets hooks reach loopback and private networks.
	AllowPrivate bool
	// Rehearsal says that the hooks' receivers are another cluster's. Every post then fails, unsent.
	Rehearsal bool
	Now       func() time.Time
	// StoreNow, unless nil, is the store's clock.
	StoreNow func() time.Time
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// A Service is one server's sender.
type Service struct {
	config Config
	client *http.Client
	posts  *posts
	memory *memory
	sent   *prometheus.CounterVec

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu sync.Mutex
	// next maps each running task to what it is to run next, if anything.
	next map[task]func() error
	// tasksOf counts them by owner.
	tasksOf map[string]int
	// maxTasks is the constant, but in tests.
	maxTasks int
}

func ownerOf(repo wal.Repo) string {
	owner, _, _ := strings.Cut(string(repo), "/")
	return owner
}

// A task sends one hook's events or, with no hook, checks which of a repository's are behind.
type task struct {
	repo wal.Repo
	hook string
	// woken marks a check that a peer has asked for. It is never handed over, so it
	// must not be merged with one that may be.
	woken bool
	// lands marks the task of the repository's landings.
	lands bool
}

// New returns a running Service.
func New(config Config) *Service {
	if config.SharedHooks == nil {
		config.SharedHooks = func(context.Context, time.Duration) ([]wal.SharedHook, error) { return nil, nil }
	}
	s := &Service{
		config: config, client: newClient(config.AllowPrivate), next: make(map[task]func() error),
		memory: newMemory(config.TempDir), tasksOf: make(map[string]int), maxTasks: maxTasks,
		posts: newPosts(),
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
	config.Peers.Handle(checkCall, s.checkForPeer)
	config.Peers.Handle(passCall, s.landForPeer)
	s.work.Go(s.recoverWork)
	s.work.Go(s.keepPatrolling)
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
	_, err := s.startSenders(repo)
	return err
}

// startSenders is dispatch, and reports whether no hook is behind.
func (s *Service) startSenders(repo wal.Repo) (caughtUp bool, err error) {
	err = s.confirmed(repo, func(_ *propose.Proposer, state *wal.State) error {
		behind := state.Behind()
		for _, hook := range behind {
			s.start(task{repo: repo, hook: hook.ID}, s.sender(repo, hook.ID))
		}
		s.startLandings(state)
		caughtUp = len(behind) == 0 && !state.HasReadyLandings()
		return nil
	})
	return caughtUp, err
}

func (s *Service) confirmed(repo wal.Repo, fn func(*propose.Proposer, *wal.State) error) error {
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
// A task for which its owner has no room is left to the patrol.
func (s *Service) start(t task, run func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, running := s.next[t]
	if full := !running && s.atShareLocked(t.repo); full || s.ctx.Err() != nil {
		return
	}
	s.next[t] = run
	if running {
		return
	}
	s.tasksOf[ownerOf(t.repo)]++
	s.work.Go(func() {
		for next := s.takeNext(t); next != nil; next = s.takeNext(t) {
			s.retry(t, next)
		}
	})
}

// atShareLocked reports whether a repository's owner has as many tasks as there are places left.
// So one owner takes half the places, two a third each, and some are always left for the next.
func (s *Service) atShareLocked(repo wal.Repo) bool {
	return s.tasksOf[ownerOf(repo)] >= s.maxTasks-len(s.next)
}

// givesWay reports whether a task that has failed is to end, so that its owner's other hooks get their turns.
func (s *Service) givesWay(t task) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.atShareLocked(t.repo) {
		return false
	}
	s.next[t] = nil
	return true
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
	owner := ownerOf(t.repo)
	s.tasksOf[owner]--
	if s.tasksOf[owner] == 0 {
		delete(s.tasksOf, owner)
	}
	return nil
}

// errAfterProgress starts the pauses afresh. A busy repository's sender may never catch up, so
// an endpoint's rare failures would otherwise add up to the longest pause.
var errAfterProgress = errors.New("after other deliveries succeeded")

func (s *Service) retry(t task, run func() error) {
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		err := guard.Run(run)
		if err == nil || s.ctx.Err() != nil {
			return
		}
		if errors.Is(err, errAfterProgress) {
			pause = firstPause
		}
		s.config.Log.Warn("webhook delivery failed, and will be retried", "repo", t.repo, "hook", t.hook, "pause", pause, "error", err)
		if s.givesWay(t) || !clock.Sleep(s.ctx, pause) {
			return
		}
	}
}
