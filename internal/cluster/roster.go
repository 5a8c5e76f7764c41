package cluster

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// wakesPerRecovery is how many silent peers are probed early when one comes
// back. Peers that fell silent together tend to return together, and this
// finds them all in a few round trips, at a cost bounded by the successes.
const wakesPerRecovery = 2

// A roster is all that a server believes about itself and its peers. It does no I/O: it
// takes in evidence, and signals the goroutines that ping and gossip.
type roster struct {
	log *slog.Logger

	selfChanged signal // gossip should publish the status
	doubted     signal // a peer needs a probe
	cutOff      signal // peers should be tried, to test an outage
	joined      signal // a run of a server of this zone is new

	// current is nil after a change, until someone asks.
	current atomic.Pointer[ranking]

	mu    sync.Mutex
	self  status
	warm  []string // the repositories, oldest first
	peers map[string]*peer
	// dropped has the servers that were lately removed from peers.
	dropped map[string]Absence
	// outages is by zone.
	outages map[string]outage
}

type peer struct {
	status status
	// runs has the runs of this server that gossip believes alive. There are two after a
	// restart, until the first is found dead.
	runs map[uint64]status
	// silentSince is zero while the peer counts as reachable.
	silentSince time.Time
	// failedRun is the latest run that failed to answer this server.
	failedRun uint64
	// deadRun is the latest run whose death gossip has reported.
	deadRun uint64
	// probing is set while a goroutine probes the peer; wake ends its pause.
	probing bool
	wake    signal
}

func (p *peer) silent() bool { return !p.silentSince.IsZero() }

func (p *peer) gossiped() bool {
	_, ok := p.runs[p.status.Run]
	return ok
}

// reportedDead is true from gossip's word of a death until its word of a life.
func (p *peer) reportedDead() bool { return p.deadRun == p.status.Run && !p.gossiped() }

func (p *peer) doubtful() bool { return p.silent() || !p.gossiped() }

func newRoster(self Member, zone string, log *slog.Logger) *roster {
	return &roster{
		log:         log,
		selfChanged: newSignal(),
		doubted:     newSignal(),
		cutOff:      newSignal(),
		joined:      newSignal(),
		self:        status{Name: self.Name, URL: self.URL, Zone: zone, Run: uint64(time.Now().UnixMicro())},
		peers:       make(map[string]*peer),
		outages:     make(map[string]outage),
		dropped:     make(map[string]Absence),
	}
}

func (r *roster) ranking() *ranking {
	if current := r.current.Load(); current.isCurrent() {
		return current
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.current.Load().isCurrent() {
		reachable := slices.DeleteFunc(r.reachableLocked(), func(s status) bool { return r.lostLocked(s.Zone) })
		r.current.Store(newRanking(r.self, reachable, len(reachable) == 0 && len(r.peers) > 0))
	}
	return r.current.Load()
}

func (r *roster) reachableLocked() []status {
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

func (r *roster) setWarm(repo string, warm bool) {
	r.updateSelf(func(self *status) bool {
		switch i := slices.Index(r.warm, repo); {
		case warm == (i >= 0):
			return false
		case warm:
			r.warm = append(r.warm, repo)
		default:
			r.warm = slices.Delete(r.warm, i, i+1)
		}
		before := self.Warm
		self.Warm = nil
		for _, repo := range r.warm[:min(len(r.warm), maxWarmTags)] {
			self.Warm = append(self.Warm, tagOf(repo))
		}
		return !slices.Equal(before, self.Warm)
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
	if s.Zone == r.self.Zone && (p == nil || s.Run > p.status.Run) {
		r.joined.raise()
	}
	if p == nil {
		p = &peer{status: s, runs: make(map[uint64]status), silentSince: time.Now(), wake: newSignal()}
		r.peers[s.Name] = p
		r.current.Store(nil)
	}
	before := p.status
	if s.newerThan(p.status) {
		p.status = s
	}
	evidence(p)
	if p.status.Run != before.Run || p.status.Revision != before.Revision {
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

// gossipAlive takes gossip's word that a server is up, unless this run of it has
// failed to answer: gossip may get through where calls do not.
func (r *roster) gossipAlive(s status) {
	r.update(s, func(p *peer) {
		revived := p.reportedDead()
		p.runs[s.Run] = s
		if s.Run == p.status.Run && s.Run != p.failedRun {
			r.markReachableLocked(p)
		} else if revived {
			p.wake.raise()
		}
	})
}

// gossipDead takes gossip's word that a run of a server has ended. That only makes the
// peer doubtful, unless it had said that it was draining, or its zone is lost.
func (r *roster) gossipDead(s status) {
	r.update(s, func(p *peer) {
		delete(p.runs, s.Run)
		p.deadRun = s.Run
		if s.Run != p.status.Run {
			return
		}
		for _, other := range p.runs {
			p.status = other
		}
		if r.lostLocked(p.status.Zone) && !p.gossiped() && !p.silent() {
			p.silentSince = time.Now()
		}
		if p.status.Draining {
			r.dropLocked(p)
			r.current.Store(nil)
		}
	})
}

// pinged takes the answer to a ping, which comes from the present run,
// even if the clock made it look older.
func (r *roster) pinged(s status) {
	r.update(s, func(p *peer) {
		if s.Run != p.status.Run {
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
	p := r.peers[name]
	if p == nil {
		return
	}
	recovered := r.countAnswerLocked(p.status.Zone, sent)
	if !sent.Before(p.silentSince) && r.markReachableLocked(p) {
		recovered = true
	}
	if !recovered {
		return
	}
	r.current.Store(nil)
	woken := 0
	for _, p := range r.peers {
		// Gossip will tell of those. When a third of 400 restart, a ping of each by all the others would cost 100,000 reads of keys.
		leftToGossip := len(r.peers) >= smallCluster && p.reportedDead()
		if p.silent() && !leftToGossip && woken < wakesPerRecovery {
			p.wake.raise()
			woken++
		}
	}
}

// markReachableLocked ends a peer's silence, and reports whether it was silent.
func (r *roster) markReachableLocked(p *peer) bool {
	if !p.silent() {
		return false
	}
	p.silentSince = time.Time{}
	r.current.Store(nil)
	r.log.Debug("peer is reachable", "peer", p.status.Name)
	if r.lostLocked(p.status.Zone) {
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
	p.failedRun = p.status.Run
	if p.silent() {
		return
	}
	r.current.Store(nil)
	if p.status.Draining && !p.gossiped() {
		r.dropLocked(p)
		return
	}
	r.log.Info("peer is silent", "peer", name)
	p.silentSince = time.Now()
	p.wake.raise()
	r.doubted.raise()
	// Others miss this one too. When a zone is lost, every server fails to reach a hundred such in a row.
	if !p.reportedDead() && !p.status.Draining {
		r.countFailureLocked(p.status.Zone)
	}
}

// claimDoubtful returns the peers that need a probe and have none. The caller
// must probe each until needsProbe returns false.
func (r *roster) claimDoubtful() []*peer {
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

// needsProbe returns a claimed peer's status, or false once it needs no probe.
func (r *roster) needsProbe(p *peer) (status, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.probing = p.doubtful() && r.peers[p.status.Name] == p
	return p.status, p.probing
}

// lookup returns a peer's status, and whether gossip believes it alive.
func (r *roster) lookup(name string) (s status, gossiped bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.peers[name]; p != nil {
		return p.status, p.gossiped()
	}
	return status{}, false
}

// largeZone returns the names of this zone's other servers, in no order, or none if they are few.
func (r *roster) largeZone() (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, p := range r.peers {
		if p.status.Zone == r.self.Zone && !p.status.Draining {
			names = append(names, name)
		}
	}
	if len(names) < smallCluster {
		return nil
	}
	return names
}

// forget drops the peers that have been silent since before the given
// time, and that gossip does not believe in either.
func (r *roster) forget(before time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		if p.silent() && p.silentSince.Before(before) && len(p.runs) == 0 {
			r.dropLocked(p)
			r.current.Store(nil)
		}
	}
}
