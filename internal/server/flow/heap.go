package flow

import (
	"cmp"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"
)

// Reservations are estimates, and one of them is wrong. So the real heap is watched too. When
// what is live passes five eighths of the budget, the caches are emptied. Unless that is enough, the account
// that has most open loses half of its costly requests. That is repeated after each collection.
// No cut frees what a restore holds, so that is allowed for.

const (
	// A request that reserved too little still had to compute what it holds. So the first
	// suspectTime that it has used counts as memory, at workBytesPerSecond.
	suspectTime = 100 * time.Millisecond
	// Or it may have a buffer that it has yet to fill. So one that has reserved over suspectBytes is
	// among the suspects, and unless it is waiting for its client, counts as minSuspectedBytes at least.
	suspectBytes      = 4 * connBytes
	minSuspectedBytes = 4 << 20
	manyCuts          = 8
	// Requests that are cut off have unwindTime to let go of what they hold.
	unwindTime = 10 * time.Second
)

// A heapWatch is guarded by Controller.mu.
type heapWatch struct {
	read func() (liveBytes int64, cycles uint64)
	// handled is the last collection whose result has been acted on.
	handled uint64
	// collecting says that a collection has been asked for, to see what a cut has freed.
	collecting bool
	// excusedUntil is the end of the unwindTime of the last cut.
	excusedUntil time.Duration
	// blamed is what the requests that were cut off were suspected of. Their memory may still be in the heap,
	// so nobody with less is cut off. It halves at each collection, so that it does not hide a second culprit for long.
	blamed int64
	// restoring is allowed for until restoringUntil, since a collection can still find it live after it was let go.
	restoring      int64
	restoringUntil time.Duration
}

// maxLiveLocked returns the most that may be live with no request to blame.
func (c *Controller) maxLiveLocked() int64 {
	if c.config.RestoringBytes != nil {
		if bytes := c.config.RestoringBytes(); bytes >= c.heap.restoring || now() > c.heap.restoringUntil {
			c.heap.restoring, c.heap.restoringUntil = bytes, now()+unwindTime
		}
	}
	return c.config.MemoryBytes*5/8 + c.heap.restoring
}

// isHeldBackLocked reports whether an account has lost manyCuts requests at once. It may then start nothing, or it would replace them.
func (c *Controller) isHeldBackLocked(a *account) bool {
	if a == nil || now() > a.heldBackUntil {
		return false
	}
	liveBytes, _ := c.heap.read()
	return liveBytes > c.maxLiveLocked()
}

// readHeap returns what the last collection found live, with the stacks, and how many have ended.
func readHeap() (liveBytes int64, cycles uint64) {
	samples := [...]metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples[:])
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64()), samples[2].Value.Uint64()
}

func (c *Controller) watchHeapLocked() {
	liveBytes, cycles := c.heap.read()
	maxLive := c.maxLiveLocked()
	if liveBytes <= c.config.MemoryBytes*5/8 || cycles == c.heap.handled || c.heap.collecting {
		return
	}
	c.heap.handled = cycles
	c.heap.blamed /= 2
	var culprits []*Ticket
	cachesSuffice := liveBytes > maxLive && c.config.CachedBytes != nil && liveBytes-c.config.CachedBytes() <= maxLive
	if liveBytes > maxLive && !cachesSuffice {
		culprits = c.culpritsLocked()
	}
	cuts := map[*account]int{}
	for _, t := range culprits[:(len(culprits)+1)/2] {
		cuts[t.account]++
		if cuts[t.account] == manyCuts {
			t.account.heldBackUntil = now() + unwindTime
		}
		c.heap.blamed += t.suspected()
		t.cutLocked("heap")
		c.heap.excusedUntil = now() + unwindTime
	}
	c.heap.collecting = true
	go func() {
		c.config.Shrink()
		if len(culprits) > 0 || cachesSuffice {
			runtime.GC()
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.heap.collecting = false
		c.wakeLocked()
	}()
}

// culpritsLocked returns the costly requests of whoever has most of them, the costliest first.
// A request that has been small and quick is never among them, whatever else fills the heap. Nor is one that has sent a change.
func (c *Controller) culpritsLocked() (tickets []*Ticket) {
	for t := range c.root.tickets() {
		stalled := t.waiting.onClient > 0 && now()-t.arrived > time.Second
		if !t.isSpared() && (t.used[processors] > slice || t.held[smallMemory] > suspectBytes || stalled) {
			tickets = append(tickets, t)
		}
	}
	for depth := 1; len(tickets) > 0; depth++ {
		var total int64
		sums, top := map[*account]int64{}, tickets[0].account.at(depth)
		for _, t := range tickets {
			a := t.account.at(depth)
			sums[a] += t.suspected()
			total += t.suspected()
			if sums[a] > sums[top] {
				top = a
			}
		}
		if depth == 1 && sums[top] < c.heap.blamed && now() < c.heap.excusedUntil {
			return nil
		}
		// Below the tenant, it goes on only to an account that has most of its parent's.
		if top.depth < depth || (depth > 1 && 2*sums[top] <= total) {
			break
		}
		tickets = slices.DeleteFunc(tickets, func(t *Ticket) bool { return t.account.at(depth) != top })
	}
	slices.SortFunc(tickets, func(a, b *Ticket) int { return cmp.Compare(b.used[processors], a.used[processors]) })
	return tickets
}

func (t *Ticket) suspected() int64 {
	bytes := t.held[smallMemory] + t.held[largeMemory] + t.held[stackMemory] + int64(min(t.used[processors], suspectTime).Seconds()*workBytesPerSecond)
	if t.waiting.onClient > 0 {
		return bytes
	}
	return max(bytes, minSuspectedBytes)
}

// Exhausted reports whether the server can take no work: more is live than the whole budget,
// though no request is left to cut off.
func (c *Controller) Exhausted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	liveBytes, _ := c.heap.read()
	return liveBytes > c.config.MemoryBytes && now() > c.heap.excusedUntil && len(c.culpritsLocked()) == 0
}
