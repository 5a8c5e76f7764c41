package cluster

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// isolationFailures is how many different peers must fall silent, with no
	// answer from anyone in between, for a server to conclude that the fault
	// is its own.
	isolationFailures = 3

	// wakesPerRecovery is how many silent peers are probed early when one comes
	// back. Peers that fell silent together tend to return together, and this
	// finds them all in a few round trips, at a cost bounded by the successes.
	wakesPerRecovery = 2
)

// A roster is all that a server believes about itself and its peers. It does no
// I/O: it takes evidence, and raises signals for those who do.
type roster struct {
	log *slog.Logger

	selfChanged signal // gossip should publish the status
	doubted     signal // a peer needs a probe
	cutOff      signal // peers should be tried, to test the isolation

	// current is nil after a change, until someone asks.
	current atomic.Pointer[ranking]

	mu    sync.Mutex
	self  status
	holds []string // oldest first
	peers map[string]*peer
	// failures counts the peers that fell silent since anyone last answered,
	// the first of them at failingSince.
	failures     int
	failingSince time.Time
}

type peer struct {
	status status
	// lives holds the runs of this server that gossip believes alive. There are
	// two after a restart, until the first is found dead.
	lives map[uint64]status
	// silentSince is zero while the peer counts as reachable.
	silentSince time.Time
	// failedLife is the latest life that failed to answer this server.
	failedLife uint64
	// probing is set while a goroutine probes the peer; wake hurries it.
	probing bool
	wake    signal
}

func (p *peer) silent() bool { return !p.silentSince.IsZero() }

func (p *peer) gossiped() bool {
	_, ok := p.lives[p.status.Life]
	return ok
}

func (p *peer) doubtful() bool { return p.silent() || !p.gossiped() }

func newRoster(self Member, log *slog.Logger) *roster {
	return &roster{
		log:         log,
		selfChanged: newSignal(),
		doubted:     newSignal(),
		cutOff:      newSignal(),
		self:        status{Name: self.Name, URL: self.URL, Life: uint64(time.Now().UnixMicro())},
		peers:       make(map[string]*peer),
	}
}

func (r *roster) ranking() *ranking {
	if current := r.current.Load(); current != nil {
		return current
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current.Load() == nil {
		var reachable []status
		if r.failures < isolationFailures {
			reachable = r.reachable()
		}
		r.current.Store(newRanking(r.self, reachable, len(reachable) == 0 && len(r.peers) > 0))
	}
	return r.current.Load()
}

// reachable requires r.mu.
func (r *roster) reachable() []status {
	var all []status
	for _, p := range r.peers {
		if !p.silent() {
			all = append(all, p.status)
		}
	}
	return all
}

func (r *roster) ownStatus() status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.self
}

// updateSelf applies a change, which reports whether it changed anything.
func (r *roster) updateSelf(change func(*status) bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !change(&r.self) {
		return false
	}
	r.self.Revision++
	r.current.Store(nil)
	r.selfChanged.raise()
	return true
}

func (r *roster) hold(repo string, held bool) {
	r.updateSelf(func(self *status) bool {
		switch i := slices.Index(r.holds, repo); {
		case held == (i >= 0):
			return false
		case held:
			r.holds = append(r.holds, repo)
		default:
			r.holds = slices.Delete(r.holds, i, i+1)
		}
		before := self.Holds
		self.Holds = nil
		for _, repo := range r.holds[:min(len(r.holds), maxHolds)] {
			self.Holds = append(self.Holds, tagOf(repo))
		}
		return !slices.Equal(before, self.Holds)
	})
}

// update merges a status, which may be old, and applies further evidence about
// its server. A peer never heard of before starts out silent.
func (r *roster) update(s status, evidence func(*peer)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.Name == r.self.Name {
		return
	}
	p := r.peers[s.Name]
	if p == nil {
		p = &peer{status: s, lives: make(map[uint64]status), silentSince: time.Now(), wake: newSignal()}
		r.peers[s.Name] = p
		r.current.Store(nil)
	}
	before := p.status
	if s.newerThan(p.status) {
		p.status = s
	}
	evidence(p)
	if p.status.Life != before.Life || p.status.Revision != before.Revision {
		r.current.Store(nil)
	}
	if p.doubtful() && !p.probing {
		r.doubted.raise()
	}
}

// heardOf takes a status that does not show that its server can be reached:
// one from the bucket, or from a ping that came in.
func (r *roster) heardOf(s status) {
	r.update(s, func(p *peer) {
		if p.silent() && p.probing {
			p.wake.raise()
		}
	})
}

// gossipAlive takes gossip's word that a server is up, unless this life of it has
// failed to answer: gossip may get through where calls do not.
func (r *roster) gossipAlive(s status) {
	r.update(s, func(p *peer) {
		p.lives[s.Life] = s
		if s.Life == p.status.Life && s.Life != p.failedLife {
			r.restore(p)
		}
	})
}

// gossipDead takes gossip's word that a run of a server has ended. That only
// casts doubt, unless the server said it would go.
func (r *roster) gossipDead(s status) {
	r.update(s, func(p *peer) {
		delete(p.lives, s.Life)
		if s.Life != p.status.Life {
			return
		}
		for _, other := range p.lives {
			p.status = other
		}
		if p.status.Draining {
			delete(r.peers, s.Name)
			r.current.Store(nil)
		}
	})
}

// pinged takes the answer to a ping, which comes from the life that runs now
// even if the clock made it look older.
func (r *roster) pinged(s status) {
	r.update(s, func(p *peer) {
		if s.Life != p.status.Life {
			p.status = s
		}
	})
}

// answered notes that a peer has answered a call. That counts only against the
// failures from before the call was sent, since an answer may have been on its
// way when the peer stopped.
func (r *roster) answered(name string, sent time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	recovered := false
	if !sent.Before(r.failingSince) {
		recovered, r.failures = r.failures >= isolationFailures, 0
	}
	if p := r.peers[name]; p != nil && !sent.Before(p.silentSince) && r.restore(p) {
		recovered = true
	}
	if !recovered {
		return
	}
	r.current.Store(nil)
	woken := 0
	for _, p := range r.peers {
		if p.silent() && woken < wakesPerRecovery {
			p.wake.raise()
			woken++
		}
	}
}

// restore ends a peer's silence, and reports whether it was silent. It requires
// r.mu.
func (r *roster) restore(p *peer) bool {
	if !p.silent() {
		return false
	}
	p.silentSince = time.Time{}
	r.current.Store(nil)
	r.log.Debug("peer is reachable", "peer", p.status.Name)
	if r.failures >= isolationFailures {
		r.cutOff.raise() // there is someone new to try
	}
	return true
}

// suspect notes that a peer has failed to answer.
func (r *roster) suspect(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peers[name]
	if p == nil {
		return
	}
	if p.failedLife = p.status.Life; p.silent() {
		return
	}
	r.current.Store(nil)
	if p.status.Draining && !p.gossiped() {
		delete(r.peers, name)
		return
	}
	r.log.Info("peer is silent", "peer", name)
	p.silentSince = time.Now()
	p.wake.raise()
	r.doubted.raise()
	switch r.failures++; r.failures {
	case 1:
		r.failingSince = p.silentSince
	case isolationFailures:
		r.cutOff.raise()
	}
}

// untried returns, while the server takes itself for cut off, the peers that it
// has given up on without trying them.
func (r *roster) untried() []status {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failures < isolationFailures {
		return nil
	}
	return r.reachable()
}

// claimDoubts returns the peers that need a probe and have none. The caller
// must probe each until doubt returns false.
func (r *roster) claimDoubts() []*peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	var claimed []*peer
	for _, p := range r.peers {
		if p.doubtful() && !p.probing {
			p.probing = true
			claimed = append(claimed, p)
		}
	}
	return claimed
}

// doubt returns a claimed peer's status, or false once it needs no probe.
func (r *roster) doubt(p *peer) (status, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.probing = p.doubtful() && r.peers[p.status.Name] == p
	return p.status, p.probing
}

// lookup returns a peer's status, and whether gossip vouches for it.
func (r *roster) lookup(name string) (s status, gossiped bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.peers[name]; p != nil {
		return p.status, p.gossiped()
	}
	return status{}, false
}

// forget drops and names the peers that have been silent since before the given
// time, and that gossip does not believe in either.
func (r *roster) forget(before time.Time) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var names []string
	for name, p := range r.peers {
		if p.silent() && p.silentSince.Before(before) && len(p.lives) == 0 {
			delete(r.peers, name)
			r.current.Store(nil)
			names = append(names, name)
		}
	}
	return names
}
