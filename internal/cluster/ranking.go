package cluster

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxCachedOrders bounds the repositories whose order a ranking remembers.
const maxCachedOrders = 64

// A ranking is the roster at one moment, arranged for reading. Any change to
// the roster makes a new one.
type ranking struct {
	members    []Member
	neighbours []Member
	candidates []candidate
	isolated   bool
	// fitLead is by how many the fit peers outnumber the others, among those that could take this server's clients.
	fitLead int
	// expires, unless zero, is when a newcomer settles, in Unix seconds.
	expires int64

	mu     sync.RWMutex
	orders map[string]order
}

type candidate struct {
	member Member
	seed   uint64
	warm   []repoTag
	spared bool
}

// An order is the candidates by preference for one repository.
type order struct{ all, warm []Member }

// newRanking ranks those of this server and the reachable peers that are fit
// for work. Remote ones are ranked only if no other is.
func newRanking(self status, reachable []status, isolated bool) *ranking {
	r := &ranking{isolated: isolated, orders: make(map[string]order)}
	all := append(reachable, self)
	slices.SortFunc(all, func(a, b status) int { return strings.Compare(a.Name, b.Name) })
	now := time.Now()
	r.expires = nextSettling(all, now)
	var near, remote, zone []status
	for _, s := range all {
		r.members = append(r.members, s.member())
		switch {
		case !s.fit():
		case s.remote():
			remote = append(remote, s)
		default:
			near = append(near, s)
		}
		if s.Name == self.Name || (s.fit() && s.Zone == self.Zone) {
			zone = append(zone, s)
		}
		switch {
		case s.Name == self.Name, s.Zone != self.Zone && (s.remote() || self.remote()):
		case s.fit():
			r.fitLead++
		default:
			r.fitLead--
		}
	}
	ranked := near
	if len(near) == 0 {
		ranked = remote
	}
	isSpared := spared(ranked, now)
	for _, s := range ranked {
		r.candidates = append(r.candidates, newCandidate(s, isSpared(s)))
	}
	isSpared = spared(zone, now)
	for _, s := range zone {
		if s.Name == self.Name || !isSpared(s) {
			r.neighbours = append(r.neighbours, s.member())
		}
	}
	if len(r.candidates) == 0 {
		r.candidates = []candidate{newCandidate(self, false)}
	}
	r.members = slices.Clip(r.members)
	r.neighbours = slices.Clip(r.neighbours)
	return r
}

func (r *ranking) isCurrent() bool {
	return r != nil && (r.expires == 0 || time.Now().Unix() < r.expires)
}

func newCandidate(s status, spared bool) candidate {
	return candidate{member: s.member(), seed: hashName(s.Name), warm: s.Warm, spared: spared}
}

func (r *ranking) order(repo string) order {
	r.mu.RLock()
	o, ok := r.orders[repo]
	r.mu.RUnlock()
	if ok {
		return o
	}
	o = rendezvous(r.candidates, repo)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.orders) == maxCachedOrders {
		clear(r.orders)
	}
	r.orders[repo] = o
	return o
}

// rendezvous sorts candidates by a hash of their name and the repository's. A
// score does not depend on the other candidates, so one that comes or goes
// leaves the rest in the same order. Roles go to the first and to the last, so those who are spared go in the middle.
func rendezvous(candidates []candidate, repo string) order {
	type scored struct {
		score uint64
		index int
	}
	seed, tag := hashName(repo), tagOf(repo)
	scores, middle := make([]scored, 0, len(candidates)), []scored(nil)
	for i, c := range candidates {
		if s := (scored{mix(seed ^ c.seed), i}); c.spared {
			middle = append(middle, s)
		} else {
			scores = append(scores, s)
		}
	}
	byScore := func(a, b scored) int { return cmp.Compare(b.score, a.score) }
	slices.SortFunc(scores, byScore)
	slices.SortFunc(middle, byScore)
	scores = slices.Insert(scores, len(scores)*2/3, middle...)

	all := make([]Member, len(scores))
	var warm []Member
	for i, s := range scores {
		c := &candidates[s.index]
		all[i] = c.member
		if slices.Contains(c.warm, tag) {
			warm = append(warm, c.member)
		}
	}
	return order{all: all, warm: slices.Clip(warm)}
}

func hashName(name string) uint64 { return xxhash.Sum64String(name) }

// mix is the finalizer of SplitMix64. It is a bijection, so scores do not tie.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Score ranks a server for anything but a repository, given a hash of that thing's name.
func Score(seed uint64, m Member) uint64 { return mix(seed ^ hashName(m.Name)) }
