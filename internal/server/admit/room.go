package admit

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Capacity bounds what all the clients of a server may use together.
type Capacity struct {
	// Requests bounds the open requests, and Idle the connections that have none.
	Requests, Idle int
	// Bytes bounds the memory of heavy requests. One account may reserve half.
	Bytes int64
	// Queue bounds the requests of one account that wait for memory.
	Queue int
}

// DefaultCapacity is that of a server.
var DefaultCapacity = Capacity{Requests: 4096, Idle: 8192, Bytes: 512 << 20, Queue: 256}

// A Room counts the open requests and their memory, by account. When it is full, it
// drops a waiting request of the account that uses most. So slow clients keep their
// share only while no smaller account needs it. When an account's own share is full, it
// drops those of its requests whose clients lag. It is safe for concurrent use.
type Room struct {
	capacity Capacity

	mu              sync.Mutex
	accounts        map[string]*account
	requests        int
	bytes           int64
	queued, dropped int
	// freed, unless nil, is closed when memory is given back.
	freed chan struct{}
}

type account struct {
	name string
	// seats maps each open request to its memory, and bytes is their sum.
	seats map[*Seat]int64
	bytes int64
	// queued counts the requests that wait for memory. front is locked by the first.
	queued int
	front  chan struct{}
}

// NewRoom returns an empty room.
func NewRoom(capacity Capacity) *Room {
	return &Room{capacity: capacity, accounts: map[string]*account{}}
}

// Register publishes the room's metrics.
func (r *Room) Register(metrics prometheus.Registerer) {
	locked := func(value func() float64) func() float64 {
		return func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			return value()
		}
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kedge_reserved_bytes", Help: "Memory that is counted against open requests.",
	}, locked(func() float64 { return float64(r.bytes) }))
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kedge_lane_requests", Help: LoadHelp, ConstLabels: prometheus.Labels{"lane": "memory", "state": "waiting"},
	}, locked(func() float64 { return float64(r.queued) }))
	promauto.With(metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "kedge_displaced_requests_total", Help: "Waiting requests that were dropped to make room for others.",
	}, locked(func() float64 { return float64(r.dropped) }))
}

// open adds a request to the anonymous account, and reports whether there was room
// for it. If not, it still counts until it has been answered.
func (r *Room) open(s *Seat) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	fits := r.requests < r.capacity.Requests
	if !fits {
		most := r.largestLocked(func(a *account) int64 { return int64(len(a.seats)) })
		fits = r.dropLocked(most, 0)
	}
	r.addLocked(s, "", 0)
	return fits
}

// exceedsShare reports whether a request's account has over three quarters of the room
// in requests that cannot be dropped. If it had all of it, nobody else would be admitted.
func (r *Room) exceedsShare(s *Seat) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	share := r.capacity.Requests - r.capacity.Requests/4
	if s.account == nil || len(s.account.seats) <= share {
		return false
	}
	working := 0
	for other := range s.account.seats {
		if other.due.Load() == 0 {
			working++
		}
	}
	return working > share
}

func (r *Room) close(s *Seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.removeLocked(s)
}

// move puts a request on another account.
func (r *Room) move(s *Seat, name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.account != nil {
		r.addLocked(s, name, r.removeLocked(s))
	}
}

func (r *Room) addLocked(s *Seat, name string, bytes int64) {
	a := r.accounts[name]
	if a == nil {
		a = &account{name: name, seats: map[*Seat]int64{}}
		r.accounts[name] = a
	}
	s.account, a.seats[s] = a, 0
	r.requests++
	r.growLocked(s, bytes)
}

func (r *Room) growLocked(s *Seat, bytes int64) {
	s.account.seats[s] += bytes
	s.account.bytes += bytes
	r.bytes += bytes
}

// removeLocked returns the memory that the request had.
func (r *Room) removeLocked(s *Seat) int64 {
	a := s.account
	if a == nil {
		return 0
	}
	bytes := a.seats[s]
	r.growLocked(s, -bytes)
	r.requests--
	s.account = nil
	delete(a.seats, s)
	if len(a.seats) == 0 {
		delete(r.accounts, a.name)
	}
	if bytes > 0 && r.freed != nil {
		close(r.freed)
		r.freed = nil
	}
	return bytes
}

func (r *Room) largestLocked(size func(*account) int64) (largest *account) {
	for _, a := range r.accounts {
		if largest == nil || size(a) > size(largest) {
			largest = a
		}
	}
	return largest
}

func usedBytes(a *account) int64 { return a.bytes }

// dropLocked drops, of an account's waiting requests that hold at least minBytes,
// the one that is nearest to its deadline. It reports whether there was one.
func (r *Room) dropLocked(a *account, minBytes int64) bool {
	var victim *Seat
	var soonest int64
	for s, bytes := range a.seats {
		due := s.due.Load()
		if due == 0 || bytes < minBytes {
			continue
		}
		if victim == nil || due < soonest {
			victim, soonest = s, due
		}
	}
	return r.displaceLocked(victim)
}

// dropLaggardLocked drops, of the other requests of the same account that hold memory,
// the one whose client has lagged longest. It reports whether there was one.
func (r *Room) dropLaggardLocked(newcomer *Seat) bool {
	var victim *Seat
	var longest time.Duration
	now := time.Now()
	for s, bytes := range newcomer.account.seats {
		if overdue := s.client.overdue(now); overdue > longest && bytes > 0 && s != newcomer {
			victim, longest = s, overdue
		}
	}
	return r.displaceLocked(victim)
}

func (r *Room) displaceLocked(victim *Seat) bool {
	if victim == nil {
		return false
	}
	r.removeLocked(victim)
	r.dropped++
	victim.client.drop()
	return true
}

// lackLocked returns how much more a request needs in order to have bytes in all. No
// request is counted as more than an account's share, or it could never run.
func (r *Room) lackLocked(s *Seat, bytes int64) int64 {
	return min(bytes, r.capacity.Bytes/2) - s.account.seats[s]
}

// reserve raises a request's memory to bytes, and returns nil. If it cannot, it
// returns a channel that is closed when it is worth trying again. A request that
// holds none may pass others of its account that wait only if it is at the front.
func (r *Room) reserve(s *Seat, bytes int64, atFront bool) (retry <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reserveLocked(s, bytes, atFront) {
		return nil
	}
	if r.freed == nil {
		r.freed = make(chan struct{})
	}
	return r.freed
}

func (r *Room) reserveLocked(s *Seat, bytes int64, atFront bool) bool {
	a := s.account
	if a == nil {
		return false
	}
	lack := r.lackLocked(s, bytes)
	if lack <= 0 {
		return true
	}
	// A request that holds memory may grow as long as all the others are within the limits.
	// So the largest always can, and requests that grow do not wait for each other for ever.
	held, change := a.seats[s], lack
	if held > 0 {
		change = -held
	} else if a.queued > 0 && !atFront {
		return false
	}
	for a.bytes+change > r.capacity.Bytes/2 {
		if !r.dropLaggardLocked(s) {
			return false
		}
	}
	for r.bytes+change > r.capacity.Bytes {
		// Drop nothing from an account that would be left with less than this one, or
		// busy accounts would drop each other's requests in turn.
		most := r.largestLocked(usedBytes)
		if most.bytes <= a.bytes+2*lack {
			return false
		}
		if !r.dropLocked(most, 1) {
			return false
		}
	}
	r.growLocked(s, lack)
	return true
}

// charge raises a request's memory to bytes, which it has already allocated.
func (r *Room) charge(s *Seat, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.account == nil {
		return
	}
	r.growLocked(s, max(0, r.lackLocked(s, bytes)))
	for r.bytes > r.capacity.Bytes {
		if !r.dropLocked(r.largestLocked(usedBytes), 1) {
			return
		}
	}
}

// enqueue joins an account's queue for memory. It returns nil if that is full.
func (r *Room) enqueue(s *Seat) (_ *account, holdsSome bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := s.account
	if a == nil || a.queued == r.capacity.Queue {
		return nil, false
	}
	if a.front == nil {
		a.front = make(chan struct{}, 1)
	}
	a.queued++
	r.queued++
	return a, a.seats[s] > 0
}

func (r *Room) dequeue(a *account) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a.queued--
	r.queued--
}
