package commit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// Whoever leaves a committer that is working makes it a rival, and both then commit less. So a sender stays while its
// committer shows progress. How often it must is not fixed: the sender times the store itself, and leaves only
// a committer that does much worse than that. If the store is slow for all, the next would do no better.
const (
	progressCall = "commit-progress"

	// A committer has stalled after minStall without progress, or after stallTrials of its sender's trials, up to maxStall.
	// That leaves a proposer time for the next committer, unless two trials take longer.
	minStall    = forwardTimeout / 2
	stallTrials = 3
	maxStall    = 7 * time.Second
	// One that commits only others' entries is left after maxStalls times as long as a stall.
	maxStalls = 8
	// A trial's result serves for trialLife.
	trialLife = 2 * time.Second
	// askTimeout is how long a healthy committer has to tell of its progress.
	askTimeout = forwardTimeout / 4
	// One that has stalled for its own slow link to the store is passed over for shunTime. Otherwise each push would wait for it.
	shunTime = 30 * time.Second
)

var errSilent = errors.New("the committer does not answer pings")

// A progress is what a committer tells of itself.
type progress struct {
	// stalled is for how long it has not got on, and callTime how long its calls to the store take.
	stalled, callTime time.Duration
}

// A stall is why a committer was left.
type stall struct {
	lasted, storeTime time.Duration
	// answers says that the committer has told of it.
	answers bool
}

func (s stall) Error() string {
	return fmt.Sprintf("no progress for %v, where the store takes %v from here", s.lasted.Round(time.Millisecond), s.storeTime.Round(time.Millisecond))
}

// watchProgress calls doubt once a committer has stalled, but not before least has passed, nor after stop.
func (s *Service) watchProgress(ctx context.Context, least time.Duration, r route, doubt func(error)) (stop func() bool) {
	sent := time.Now()
	return time.AfterFunc(least-minStall, func() {
		s.storeTime() // So the trial has had minStall when it is first needed.
		for wait := minStall; clock.Sleep(ctx, wait); {
			own := s.storeTime()
			allowed := min(max(s.config.Watchdog.Stretch(minStall), stallTrials*own), max(maxStall, 2*own))
			p, err := s.askProgress(r)
			if err != nil {
				p.stalled = min(time.Since(sent), s.sinceAnswer(r))
			}
			if p.stalled >= allowed || time.Since(sent) >= least+maxStalls*allowed {
				if p.callTime >= max(s.config.Watchdog.Stretch(2*slowWrite), stallTrials*own) {
					s.shun(r)
				}
				doubt(stall{p.stalled, own, err == nil})
				return
			}
			wait = max(allowed-p.stalled, retryPause)
		}
	}).Stop
}

func (s *Service) shun(r route) {
	if _, already := s.shunned.LoadOrStore(r, nil); !already {
		time.AfterFunc(shunTime, func() { s.shunned.Delete(r) })
	}
}

// askProgress shares one call among all that wait on a route.
func (s *Service) askProgress(r route) (progress, error) {
	reply, err, _ := s.questions.Do(r.to.Name+" "+string(r.repo), func() (any, error) {
		ctx, cancel := context.WithTimeout(s.ctx, min(s.config.Watchdog.Stretch(askTimeout), forwardTimeout))
		defer cancel()
		return s.config.Peers.Call(ctx, r.to, progressCall, []byte(r.repo))
	})
	var p progress
	if err == nil {
		_, err = fmt.Sscan(string(reply.([]byte)), &p.stalled, &p.callTime)
	}
	return p, err
}

func (s *Service) serveProgress(_ context.Context, _ cluster.Member, repo []byte) ([]byte, error) {
	c := s.peek(wal.Repo(repo))
	if c == nil {
		return nil, errors.New("the repository has no committer here")
	}
	read := s.storage.SlowRead()
	c.mu.Lock()
	defer c.mu.Unlock()
	return fmt.Appendf(nil, "%d %d", time.Since(c.machine.progressed), max(c.machine.writes.time, read)), nil
}

// AllAreSlow reports whether this server's own calls to the store or to its peers are slow, so that no other
// server is likely to be quick. It may take a second call, a moment later, to find that out.
func (s *Service) AllAreSlow() bool {
	return s.storeTime() >= 2*slowWrite || s.config.Watchdog.Strained()
}

// trials times the store from this server.
type trials struct {
	mu sync.Mutex
	// begun is zero unless one is under way.
	begun, ended time.Time
	took         time.Duration
}

// storeTime returns how long a write and a read take from here. It begins a trial if the last
// is old. One that is under way is taken to be half done.
func (s *Service) storeTime() time.Duration {
	t := &s.trials
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.begun.IsZero() {
		return max(t.took, 2*time.Since(t.begun))
	}
	if time.Since(t.ended) > trialLife && s.ctx.Err() == nil {
		t.begun = time.Now()
		go func() {
			took, cleanUp := bucket.TimeTrial(s.ctx, s.storage)
			defer cleanUp()
			t.mu.Lock()
			defer t.mu.Unlock()
			t.begun = time.Time{}
			t.ended, t.took = time.Now(), took
		}()
	}
	return t.took
}
