// Package flow is flow control: it keeps a small request from waiting for a large one, and any
// client from taking the server out. Nothing is classified as small or large. Each resource is
// counted by itself, as it is used:
//
//	processors, calls to the bucket, revocations   are taken in turns     queue.go, triage.go
//	new operations                                 wait, or are refused   entrance.go
//	small pushes                                   begin on credit        credit.go, surge.go, early.go
//	memory, temporary files, sockets               are reserved           pool.go, expect.go
//	the link                                       is kept from filling   link.go
//	the real heap                                  is watched             heap.go
//	changes that have been sent                    are not cut off        spare.go
//	a client's pace                                has a least rate       conn.go
//
// Every connection always has one [Ticket]: its present request's, or one for the wait between
// requests. A ticket belongs to an account, and accounts form a tree: owner, subject, and then
// each token in a line of narrowings. At every level siblings get equal shares, so minting
// tokens or opening connections gains nothing. Clients with no token have one branch, with a
// small share, in which each address is an account. So have new connections, with a large one.
//
// Start at [Controller.Guard]. Handlers see a ticket only as the [cost.Meter] of their context.
package flow

import (
	"context"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/base/credit"
)

const (
	// anonymous names the branch of clients with no token. Its use counts anonymousWeight times.
	anonymous       = "\x00"
	anonymousWeight = 4
	// newcomers names the branch of connections that have yet to send a request. Everyone's
	// begins there, so it is kept apart from the requests that have no token.
	newcomers = "\x01"
	// stackers names the branch of the work that merges landings.
	stackers = "\x02"
	// More large requests than fit in largeBytesPerProcessor would only wait for each other's turns.
	largeBytesPerProcessor = 256 << 20
	// tickGap is how often overdue turns, waits for memory and the heap are looked at, while anything waits.
	// If there is only work, that is done in each calmTickGap. A tick mostly has to wake a thread, which costs more than a small request.
	tickGap     = 5 * time.Millisecond
	calmTickGap = 30 * time.Millisecond
)

// Config is what a Controller depends on.
type Config struct {
	// MemoryBytes is the budget of the whole server. Requests may reserve three eighths of it, and stackers one.
	MemoryBytes int64
	// DiskBytes returns the room for temporary files, given what they take now.
	DiskBytes func(usedBytes int64) int64
	// Shrink empties caches, when the heap is near the budget.
	Shrink func()
	// CachedBytes, unless nil, returns the least that Shrink would free.
	CachedBytes func() int64
	// RestoringBytes, unless nil, returns what replicas keep of large restores until their checkpoints.
	RestoringBytes func() int64
	// Wait returns the context for a wait for memory. It ends if the bucket is down, when none may come free.
	Wait func(context.Context) (_ context.Context, done func())
	// SinceOutage, unless nil, returns the time since the bucket last kept all requests waiting.
	SinceOutage func() time.Duration
	// Credit, unless nil, returns that of the repository which a push's path names.
	Credit func(path string) credit.Credit
	// PushListing, unless empty, is how the target of a push's listing ends. No handler may then see one that is refused.
	PushListing string
	// OnOverload, unless nil, is called for each push that is turned away.
	OnOverload func()
	Metrics    prometheus.Registerer
}

// A Controller shares one server among its clients. It is safe for concurrent use.
type Controller struct {
	config Config
	cuts   *prometheus.CounterVec
	// refusedPushes is one of the cuts.
	refusedPushes prometheus.Counter
	// refusingUntil is a little after the last of those.
	refusingUntil atomic.Int64

	mu   sync.Mutex
	root *account
	// Upkeep's accounts are only in the queues. The root has none of their tickets, so those are never cut off.
	urgent, leisurely *account
	queues            [queueCount]*queue
	pools             [poolCount]*pool
	ledger            ledger
	heap              heapWatch
	expecting         expecting
	link              link
	ticking           bool
	// While it is ticking, nextTick is set for tickDue.
	nextTick *time.Timer
	tickDue  time.Duration
}

// New returns a Controller for this machine's processors.
func New(config Config) *Controller {
	c := &Controller{config: config, root: newAccount(nil, ""), heap: heapWatch{read: readHeap}}
	c.ledger = ledger{lastCalm: now(), lastBusy: now(), overloadedUntil: now()}
	c.expecting.tickets = map[*Ticket]struct{}{}
	c.urgent = newAccount(c.root, "upkeep")
	c.leisurely = newAccount(c.root, anonymous)
	c.queues = [queueCount]*queue{
		// Heavy work leaves one processor to light turns, the log and the network. Go looks at its sockets
		// only every 10 ms while all compute, and a push and a fetch would meet that a dozen times.
		processors:  {places: max(3, runtime.GOMAXPROCS(0)), kept: 1, lease: 5 * slice, forgetAfter: 250 * time.Millisecond},
		bucketCalls: {places: 32, lease: 100 * time.Millisecond},
		revocations: {places: 1, lease: time.Second},
		linkTime:    {places: 1, lease: time.Second},
		// Steps that cannot be interrupted leave most processors to those that can.
		longSteps: {places: max(1, runtime.GOMAXPROCS(0)/3), lease: time.Second},
	}
	c.pools = [poolCount]*pool{
		smallMemory: {capacity: config.MemoryBytes * 3 / 16, patience: time.Second, maxWait: maxStartWait},
		largeMemory: {capacity: min(config.MemoryBytes*3/16, int64(runtime.GOMAXPROCS(0))*largeBytesPerProcessor), patience: 10 * time.Second, maxWait: time.Minute},
		stackMemory: {capacity: config.MemoryBytes / 8, patience: 10 * time.Second, maxWait: time.Minute},
		disk:        {patience: 10 * time.Second},
		// Half of the file descriptors are left to files and to peers. A socket with no request takes half of connBytes or less, so a quarter of the memory in all.
		sockets: {capacity: min(MaxOpenFiles()/2, config.MemoryBytes/2/connBytes), patience: time.Second},
	}
	c.register(promauto.With(config.Metrics))
	return c
}

func (c *Controller) register(metrics promauto.Factory) {
	gauge := func(name, help string, labels prometheus.Labels, value func() int64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 {
			c.mu.Lock()
			defer c.mu.Unlock()
			return float64(value())
		})
	}
	const waitingHelp = "Requests that are waiting, by what for."
	for kind, name := range [queueCount]string{"processor", "bucket", "revocation", "link", "long step"} {
		c.queues[kind].kind = queueKind(kind)
		gauge("kedge_waiting_requests", waitingHelp, prometheus.Labels{"for": name}, func() int64 { return int64(c.root.shares[kind].waiting) })
	}
	gauge("kedge_waiting_requests", waitingHelp, prometheus.Labels{"for": "memory"}, func() int64 {
		return int64(len(c.pools[smallMemory].waiters) + len(c.pools[largeMemory].waiters) + len(c.pools[stackMemory].waiters))
	})
	gauge("kedge_computing_requests", "Requests that have a processor.", nil, func() int64 { return int64(len(c.queues[processors].running)) })
	gauge("kedge_reserved_bytes", "Memory that is counted against connections and their requests.", nil, c.root.memory)
	gauge("kedge_spooled_bytes", "Disk that the temporary files of open requests take.", nil, func() int64 { return c.root.held[disk] })
	gauge("kedge_link_limit_bytes", "Bytes a second to which long answers are held, or zero.", nil, func() int64 { return int64(c.link.rate) })
	gauge("kedge_memory_budget_bytes", "The server's memory budget.", nil, func() int64 { return c.config.MemoryBytes })
	c.cuts = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "kedge_shed_requests_total", Help: "Requests and connections that were turned away or cut off, by what was short.",
	}, []string{"for"})
	// A series that appears with its first count shows no increase.
	for _, short := range []string{"time", "memory", "disk", "sockets", "heap"} {
		c.cuts.WithLabelValues(short)
	}
	c.refusedPushes = c.cuts.WithLabelValues("time")
	c.queues[processors].overdue = metrics.NewCounter(prometheus.CounterOpts{
		Name: "kedge_overdue_turns_total", Help: "Turns at a processor that a request did not give back in time.",
	})
}

// SpooledBytes returns what the temporary files of requests take.
func (c *Controller) SpooledBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.root.held[disk]
}

// wakeLocked starts the ticks. An idle server has none.
func (c *Controller) wakeLocked() { c.tickWithinLocked(tickGap) }

// watchLocked starts them for work that keeps nobody waiting.
func (c *Controller) watchLocked() {
	if c.root.pushing.requests < c.standingCredit() {
		c.tickWithinLocked(calmTickGap)
	} else {
		c.wakeLocked() // A push may be refused, by what the last ticks saw.
	}
}

func (c *Controller) tickWithinLocked(gap time.Duration) {
	if c.ticking {
		if c.tickDue <= now()+gap {
			return
		}
		if stopped := c.nextTick.Stop(); !stopped {
			return // That tick is waiting for the lock.
		}
	}
	c.ticking = true
	c.tickDue = now() + gap
	c.nextTick = time.AfterFunc(gap, c.tick)
}

func (c *Controller) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ticking = false
	c.watchHeapLocked()
	if c.root.pushing.requests >= c.standingCredit() {
		go c.timeTick(c.tickDue)
	} else {
		c.ledger.lateness = 0
	}
	for kind, p := range c.pools {
		c.grantWaitersLocked(poolKind(kind))
		if len(p.waiters) > 0 {
			c.wakeLocked()
		}
	}
	for _, q := range c.queues {
		q.expire(c.root)
		if c.root.shares[q.kind].waiting > 0 {
			c.wakeLocked()
		} else if len(q.running) > 0 {
			c.watchLocked()
		}
	}
}

// An account is a node of the tree. It exists while it has tickets, and is guarded by Controller.mu.
type account struct {
	parent   *account
	name     string
	depth    int
	children map[string]*account
	// seats and held include those of the accounts below.
	seats   map[*seat]struct{}
	held    [poolCount]int64
	pushing pushing
	shares  [queueCount]share
	// heldBackUntil is set by the watch on the heap.
	heldBackUntil time.Duration
	// entrances are a leaf's, by the stage of the requests that wait there.
	entrances [StartsPush + 1]entrance
}

func newAccount(parent *account, name string) *account {
	a := &account{parent: parent, name: name, seats: map[*seat]struct{}{}}
	if parent != nil {
		a.depth = parent.depth + 1
	}
	return a
}

// leaf returns the account for the tickets of a path. It is a child of the path's last
// account, so a token's own requests share with the tokens that were narrowed from it.
func (a *account) leaf(path []string) *account {
	for _, name := range path {
		a = a.child(name)
	}
	return a.child(anonymous + "own")
}

func (a *account) child(name string) *account {
	if a.children[name] == nil {
		if a.children == nil {
			a.children = map[string]*account{}
		}
		a.children[name] = newAccount(a, name)
	}
	return a.children[name]
}

// A seat is a ticket's place in its account and in each above. A connection's tickets mostly have one account,
// so each takes over the seat of the last.
type seat struct{ ticket *Ticket }

func (a *account) tickets() iter.Seq[*Ticket] {
	return func(yield func(*Ticket) bool) {
		for s := range a.seats {
			if !yield(s.ticket) {
				return
			}
		}
	}
}

// add seats a ticket. Last, unless nil, is about to end.
func (a *account) add(t, last *Ticket) {
	t.account = a
	if last != nil && last.account == a {
		t.seat, last.seat = last.seat, nil
		t.seat.ticket = t
		return
	}
	t.seat = &seat{t}
	for ; a != nil; a = a.parent {
		a.seats[t.seat] = struct{}{}
	}
}

func (a *account) remove(t *Ticket) {
	for ; a != nil && t.seat != nil; a = a.parent {
		delete(a.seats, t.seat)
		if len(a.seats) == 0 && a.parent != nil {
			delete(a.parent.children, a.name)
		}
	}
}

// at returns the account above a, or a itself, that has a depth.
func (a *account) at(depth int) *account {
	for a.depth > depth {
		a = a.parent
	}
	return a
}

// weigh returns what an amount that the account has used counts as, beside its siblings'.
func (a *account) weigh(amount int64) int64 {
	if a.depth == 1 && a.name == anonymous {
		return amount * anonymousWeight
	}
	return amount
}

// weighTime gives newcomers as much as all the others that are waiting. So a flood of handshakes
// takes half of the processors, and tenants, however many, leave that half to their own handshakes.
func (a *account) weighTime(kind queueKind, took time.Duration) time.Duration {
	if a.depth == 1 && a.name == newcomers {
		return took / time.Duration(max(1, len(a.parent.shares[kind].children)-1))
	}
	return time.Duration(a.weigh(int64(took)))
}

func (a *account) memory() int64 {
	return a.held[smallMemory] + a.held[largeMemory] + a.held[stackMemory]
}

var epoch = time.Now()

// now is a clock that fits in an atomic integer.
func now() time.Duration { return time.Since(epoch) }
