package replica

import (
	"container/list"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/log/wal"
)

// residents knows which replicas a server has, which are in use, and which should go first.
type residents struct {
	mu     sync.Mutex
	byRepo map[wal.Repo]*resident
	// The replicas that nobody has open, the longest idle first. Costly ones have a list
	// of their own, so that a flood of small repositories cannot push them out.
	idle, idleCostly list.List
	// awake has the repositories whose replicas may have periodic work. It is used without the lock.
	awake sync.Map
	// created has a value after a replica is made.
	created chan struct{}
}

// A resident is a replica and its use, which belongs to the lock of [residents]. It is not evicted while it has users.
type resident struct {
	*Replica
	users       int
	idleSince   time.Time
	idleElement *list.Element
}

// use begins a use of a repository's replica, which it creates if there is none.
func (s *residents) use(repo wal.Repo, create func() *Replica) *Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.byRepo[repo]
	switch {
	case r == nil:
		r = &resident{Replica: create()}
		s.byRepo[repo] = r
		select {
		case s.created <- struct{}{}:
		default:
		}
	case r.users == 0:
		s.idle.Remove(r.idleElement)
		s.idleCostly.Remove(r.idleElement)
	}
	r.users++
	if r.users == 1 {
		s.wake(repo)
	}
	return r.Replica
}

// release ends one.
func (s *residents) release(repo wal.Repo) *resident {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.byRepo[repo]
	r.users--
	if r.users == 0 {
		idle := &s.idle
		if r.log.costly.Load() {
			idle = &s.idleCostly
		}
		r.idleSince = time.Now()
		r.idleElement = idle.PushBack(r)
	}
	return r
}

// takeHeaviest removes the idle replica whose state remembers most, if all but the spared one have over a
// limit together. Forks are free, and each can be made to remember megabytes of deleted or recent names.
func (s *residents) takeHeaviest(spared *resident, limitBytes int64) (heaviest *resident) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var total, most int64
	for _, r := range s.byRepo {
		if bytes := r.log.stateBytes.Load(); r.users == 0 && r != spared {
			total += bytes
			if bytes > most {
				heaviest = r
				most = bytes
			}
		}
	}
	if total <= limitBytes {
		return nil
	}
	s.idle.Remove(heaviest.idleElement)
	s.idleCostly.Remove(heaviest.idleElement)
	delete(s.byRepo, heaviest.repo)
	return heaviest
}

// evict drops idle replicas, oldest first, for as long as should says so. Should
// runs with the lock held.
func (s *residents) evict(idle *list.List, should func(oldest *resident) bool) {
	for {
		s.mu.Lock()
		front := idle.Front()
		if front == nil || !should(front.Value.(*resident)) {
			s.mu.Unlock()
			return
		}
		r := idle.Remove(front).(*resident)
		delete(s.byRepo, r.repo)
		if len(s.byRepo) == 0 {
			s.byRepo = map[wal.Repo]*resident{} // A map never shrinks by itself.
		}
		s.mu.Unlock()
		r.drop()
	}
}

// evictOldest makes room on the disk, and reports whether there was an idle replica to take it from.
func (s *residents) evictOldest() (evicted bool) {
	first := func(*resident) bool {
		should := !evicted
		evicted = true
		return should
	}
	s.evict(&s.idle, first)
	s.evict(&s.idleCostly, first)
	return evicted
}

func (s *residents) peek(repo wal.Repo) *Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.byRepo[repo]; r != nil {
		return r.Replica
	}
	return nil
}

func (s *residents) all() []*Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := make([]*Replica, 0, len(s.byRepo))
	for _, r := range s.byRepo {
		set = append(set, r.Replica)
	}
	return set
}

// inUse returns the replicas that cannot be evicted.
func (s *residents) inUse() (used []*Replica) {
	for repo := range s.awake.Range {
		s.mu.Lock()
		if r := s.byRepo[repo.(wal.Repo)]; r != nil && r.users > 0 {
			used = append(used, r.Replica)
		}
		s.mu.Unlock()
	}
	return used
}

// unusedFor returns the costly replicas that nobody has had open for so long.
func (s *residents) unusedFor(d time.Duration) (unused []*Replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for e := s.idleCostly.Front(); e != nil && time.Since(e.Value.(*resident).idleSince) >= d; e = e.Next() {
		unused = append(unused, e.Value.(*resident).Replica)
	}
	return unused
}

func (s *residents) isEmpty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.byRepo) == 0
}

// wake has a replica ticked until it has nothing left to do.
func (s *residents) wake(repo wal.Repo) { s.awake.LoadOrStore(repo, nil) }

// tickAwake spends nothing on the many replicas that are small, quiet and unused.
func (s *residents) tickAwake() {
	var repos []wal.Repo
	for repo := range s.awake.Range {
		repos = append(repos, repo.(wal.Repo))
	}
	for _, repo := range repos {
		s.awake.Delete(repo) // It comes first, so that no use from now on is missed.
		s.mu.Lock()
		r := s.byRepo[repo]
		inUse := r != nil && r.users > 0
		s.mu.Unlock()
		more := false
		if r != nil {
			_ = guard.Run(func() error { more = r.tick(); return nil }) // It has been logged, and the others must have their turns.
		}
		if more || inUse {
			s.wake(repo)
		}
	}
}

// evictCostly bounds the replicas that no flood of others pushes out, since anyone can make one by pushing a few
// times. Those that have been idle longest go first, and one that is between two requests stays.
func (s *residents) evictCostly(maxReplicas int, roomBytes int64) {
	s.evict(&s.idleCostly, func(*resident) bool { return s.idleCostly.Len() > maxReplicas })
	s.mu.Lock()
	var evicted []*resident
	for e := s.idleCostly.Back(); e != nil; e = e.Prev() {
		r := e.Value.(*resident)
		bytes := r.heapBytes.Load()
		if time.Since(r.idleSince) >= tickInterval && bytes > roomBytes {
			evicted = append(evicted, r)
		} else {
			roomBytes = max(0, roomBytes-bytes)
		}
	}
	for _, r := range evicted {
		s.idleCostly.Remove(r.idleElement)
		delete(s.byRepo, r.repo)
	}
	s.mu.Unlock()
	for _, r := range evicted {
		r.drop()
	}
}

func (s *residents) evictIfHeavy(repo wal.Repo) {
	s.mu.Lock()
	r := s.byRepo[repo]
	if r == nil || r.users > 0 || r.log.stateBytes.Load() <= replicaBytes {
		s.mu.Unlock()
		return
	}
	s.idle.MoveToFront(r.idleElement)
	s.mu.Unlock()
	s.evict(&s.idle, func(oldest *resident) bool { return oldest == r })
}
