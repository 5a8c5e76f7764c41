package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A server that is far behind a busy log holds up each request that it gets, so it should get none. But the cause may be the store,
// the load or the repository, and then every server is behind. So it steps aside only on the word of peers that keep up.
const (
	keepsUpCall = "keeps-up"
	// It is far behind once a lag of farLag has lasted for farTime, which the end of a pause does not.
	farLag  = 5 * time.Second
	farTime = time.Second
	// A slow replica's lag falls with each step, so it stays so for behindMemory.
	behindMemory = 5 * time.Second
	// It asks comparedPeers, and again after compareGap. A server that is starved needs compareTime for that.
	comparedPeers = 5
	compareGap    = time.Second
	compareTime   = 5 * time.Second
)

// A straggler is a server's memory of being far behind.
type straggler struct {
	mu sync.Mutex
	// The lag has been seen from since until last.
	since, last time.Time
	isComparing bool
	compared    time.Time
	// othersKeepUp is the outcome of the last comparison.
	othersKeepUp bool
}

func (s *straggler) isBehindLocked() bool { return time.Since(s.last) < behindMemory }

// noteLagLocked follows each new head.
func (f *follower) noteLagLocked() {
	if stops := f.backlog.stops; len(stops) == 0 || !f.busy.Load() || f.lastActivity.Sub(stops[0].since) < farLag {
		return
	}
	s := &f.set.straggler
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isBehindLocked() {
		s.since, s.othersKeepUp = time.Now(), false
	}
	s.last = time.Now()
	if s.isComparing || s.last.Sub(s.since) < farTime || time.Since(s.compared) < compareGap {
		return
	}
	s.isComparing = f.tasks.Go(func() {
		keepUp := f.set.peersKeepUp(f.tasks.Context(), f.repo)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.isComparing, s.compared, s.othersKeepUp = false, time.Now(), keepUp
	})
}

// IsLeftBehind reports whether this server is far behind a busy log with which most of its peers keep up.
func (s *Set) IsLeftBehind() bool {
	s.straggler.mu.Lock()
	defer s.straggler.mu.Unlock()
	return s.straggler.isBehindLocked() && s.straggler.othersKeepUp
}

func (s *Set) peersKeepUp(ctx context.Context, repo wal.Repo) bool {
	ctx, cancel := context.WithTimeout(ctx, compareTime)
	defer cancel()
	peers := s.config.Peers
	asked := slices.DeleteFunc(slices.Clone(peers.WarmPeers(string(repo))), func(m cluster.Member) bool { return m == peers.Self() })
	rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
	asked = asked[:min(len(asked), comparedPeers)]
	var (
		asking sync.WaitGroup
		yes    atomic.Int64
	)
	for _, peer := range asked {
		asking.Go(func() {
			if answer, err := peers.Call(ctx, peer, keepsUpCall, []byte(repo)); err == nil && len(answer) > 0 && 2*yes.Add(1) > int64(len(asked)) {
				cancel()
			}
		})
	}
	asking.Wait()
	return 2*yes.Load() > int64(len(asked))
}

// serveKeepsUp answers with nothing for no. A server that is far behind any log says that, so whoever says yes stays in the balancer.
func (s *Set) serveKeepsUp(_ context.Context, _ cluster.Member, repo []byte) ([]byte, error) {
	s.straggler.mu.Lock()
	isBehind := s.straggler.isBehindLocked()
	s.straggler.mu.Unlock()
	if r := s.peek(wal.Repo(repo)); !isBehind && r != nil && r.log.keepsUp() {
		return []byte{1}, nil
	}
	return nil, nil
}

func (f *follower) keepsUp() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	stops := f.backlog.stops
	return f.current != nil && f.wanted && time.Since(f.advanced) < farLag/2 && (len(stops) == 0 || time.Since(stops[0].since) < behindLag)
}
