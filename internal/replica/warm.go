package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/cluster"
)

// A replica is warm once all its packs have arrived, which follow.go notes and tells the
// peers. This file is what a cold one does until then: it relays requests, and finds a
// warm peer to copy from.
const (
	seedCall = "seed"

	// A server that has relayed warmRequests requests, with no gap as long as
	// demandGap, builds a replica of its own. So replicas follow the load.
	warmRequests = 8
	demandGap    = time.Minute

	// A server seeds maxSeeded cold replicas at a time. One that has asked for
	// nothing for seedIdleTime has finished, or has gone.
	maxSeeded    = 2
	seedIdleTime = time.Second
	// A cold replica asks for a seed at most once in seekGap.
	seekGap = 500 * time.Millisecond
)

var errSeeding = errors.New("seeding others")

// warming is a cold replica's way to becoming warm. It relays requests until there
// have been enough to deserve a replica, and then until a warm peer agrees to be its
// seed. If hundreds downloaded at once, none would finish soon, and the few warm
// servers would be too busy to answer what they relay. Taking turns, the warm
// replicas triple each time.
type warming struct {
	relayed             int
	lastRelay, lastSeek time.Time
	// seed is zero until a peer has agreed.
	seed cluster.Member
}

// Relay returns a peer that should answer a request for this replica, if the
// replica is cold and the peer's is warm. It is none of those already tried.
func (r *Replica) Relay(tried ...cluster.Member) (cluster.Member, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.warm {
		return cluster.Member{}, false
	}
	peer := r.anyWarmPeer(tried...)
	if peer.Name == "" {
		return cluster.Member{}, false
	}
	if time.Since(r.lastRelay) > demandGap {
		r.relayed = 0
	}
	r.lastRelay = time.Now()
	r.relayed++
	if r.relayed >= warmRequests && time.Since(r.lastSeek) > seekGap {
		r.lastSeek = time.Now()
		if !r.downloading {
			r.spawnLocked(func() { r.seek(peer) })
		} else if r.current == nil {
			r.nextReadLocked()
		}
	}
	return peer, true
}

// Watch is [cluster.Watchdog.Watch], for a peer to which a request is relayed.
func (r *Replica) Watch(peer cluster.Member, silent func()) (stop func()) {
	return r.set.watchdog.Watch(peer, silent)
}

// anyWarmPeer returns a warm peer, other than those named, or nothing.
func (r *Replica) anyWarmPeer(except ...cluster.Member) cluster.Member {
	peers := r.set.config.Peers
	warmPeers := peers.WarmPeers(string(r.repo))
	if len(warmPeers) == 0 {
		return cluster.Member{}
	}
	first := random.Below(len(warmPeers))
	for i := range warmPeers {
		if peer := warmPeers[(first+i)%len(warmPeers)]; peer != peers.Self() && !slices.Contains(except, peer) {
			return peer
		}
	}
	return cluster.Member{}
}

// hasSeed reports whether the replica has joined others, and may soon be a seed itself.
func (r *Replica) hasSeed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seed.Name != ""
}

// seek starts to build the replica, if the peer will be its seed.
func (r *Replica) seek(peer cluster.Member) {
	ctx, cancel := context.WithTimeout(r.ctx, seekGap)
	defer cancel()
	if _, err := r.set.config.Peers.Call(ctx, peer, seedCall, nil); err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seed, r.wanted = peer, true
	r.startDownloadsLocked()
	r.nextReadLocked()
}

// seeded is the cold replicas that download from this server, with the time at
// which each was last served.
type seeded struct {
	mu     sync.Mutex
	byName map[string]time.Time
}

// admit answers a peer that asks for a seed.
func (s *seeded) admit(_ context.Context, from cluster.Member, _ []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byName, func(name string, at time.Time) bool {
		return name == from.Name || time.Since(at) > seedIdleTime
	})
	if len(s.byName) >= maxSeeded {
		return nil, errSeeding
	}
	if s.byName == nil {
		s.byName = map[string]time.Time{}
	}
	s.byName[from.Name] = time.Now()
	return nil, nil
}

// renew keeps a peer's place, if it has one.
func (s *seeded) renew(from cluster.Member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.byName[from.Name]; ok {
		s.byName[from.Name] = time.Now()
	}
}
