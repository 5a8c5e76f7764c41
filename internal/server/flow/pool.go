package flow

import (
	"slices"
	"time"
)

const (
	// A request's first smallBytes come from a pool of their own, so that large requests
	// cannot leave none for small ones.
	smallBytes = 512 << 10
	// sampledTickets is how many tickets are compared to find one to cut off.
	sampledTickets = 32
	// searchesPerTick is about how many accounts look for some in a tick, each until it finds none.
	// A search goes through an account's siblings, and a client can mint thousands, each with a waiter.
	searchesPerTick = 2
	// Small memory is jammed if requests that wait for more of it hold over one part in jamShare.
	jamShare = 4
)

type poolKind int

const (
	smallMemory poolKind = iota
	largeMemory
	// stackMemory is what stackers have in place of largeMemory, which the requests that wait for them may fill.
	stackMemory
	disk
	sockets
	poolCount
)

// A pool is bytes that are reserved before they are used. When it is full, a request takes
// them from an account that has over twice its own's, or more than its own and over half of
// the pool, at any level of the tree. Failing that, it takes them from a stalled request of
// its own account, or a reader of its tenant's that has taken nothing for StallTime, and failing that it waits.
// It is guarded by Controller.mu.
type pool struct {
	capacity int64
	// patience is how long a request must have stalled to give way to one of its own account.
	patience time.Duration
	// maxWait is how long a claim waits. For large memory it begins again whenever an earlier
	// claim is granted, so a line that moves refuses nobody, however slow the server is.
	maxWait time.Duration
	// waiters is in order of arrival. After an outage, that of small memory is by their requests' arrival.
	waiters []*claim
	ticks   int
	// jammed says that at the last tick, much of the pool was held by requests that were waiting for more of it.
	jammed bool
	// jammer, unless nil, is a tenant without whose requests it would not have been jammed.
	jammer *account
}

// A claim is a wait for a ticket to hold bytes in all.
type claim struct {
	ticket  *Ticket
	bytes   int64
	made    time.Duration
	granted chan struct{}
	timeout *time.Timer
	// prolonged says that it has been given the longer wait that follows an outage.
	prolonged bool
}

// holdLocked sets what a ticket has of a pool.
func (t *Ticket) holdLocked(kind poolKind, bytes int64) {
	change := bytes - t.held[kind]
	t.held[kind] = bytes
	for a := t.account; a != nil; a = a.parent {
		a.held[kind] += change
	}
}

// takeLocked raises what a ticket holds to bytes, cutting others off if need be, and reports whether it could.
func (c *Controller) takeLocked(kind poolKind, t *Ticket, bytes int64) bool {
	if kind == smallMemory && !c.fitsLocked(kind, t, bytes) {
		c.takeBackExpectedLocked()
	}
	for !c.fitsLocked(kind, t, bytes) {
		victim := c.victimLocked(kind, t, bytes-t.held[kind])
		if victim == nil {
			return false
		}
		victim.giveWayLocked(kind)
	}
	t.holdLocked(kind, max(bytes, t.held[kind]))
	return true
}

func (c *Controller) fitsLocked(kind poolKind, t *Ticket, bytes int64) bool {
	room := c.pools[kind].capacity - (c.root.held[kind] - t.held[kind])
	// It may grow as long as all the others fit. So the largest always can,
	// and requests that grow do not wait for each other for ever.
	return bytes <= max(room, t.held[kind]) || (kind.isLarge() && t.held[kind] > 0 && room >= 0)
}

func (k poolKind) String() string {
	return [poolCount]string{"memory", "memory", "memory", "disk", "sockets"}[k]
}

func (k poolKind) isLarge() bool { return k == largeMemory || k == stackMemory }

// isNeededByAll reports whether even the smallest request needs some of the pool.
func (k poolKind) isNeededByAll() bool { return k == smallMemory || k == sockets }

// victimLocked returns a ticket that should give way to t, or nil.
func (c *Controller) victimLocked(kind poolKind, t *Ticket, lack int64) *Ticket {
	for depth := 1; depth <= t.account.depth; depth++ {
		own := t.account.at(depth)
		var heaviest *account
		wanted := own.weigh(own.held[kind] + lack)
		most := min(2*wanted, max(wanted, c.pools[kind].capacity/2))
		for _, sibling := range own.parent.children {
			if held := sibling.weigh(sibling.held[kind]); held > most {
				heaviest = sibling
				most = held
			}
		}
		if heaviest != nil {
			leaf := heaviest.heaviestLeaf(kind)
			if victim := leaf.mostWasteful(kind, func(other *Ticket) bool { return !other.isBegunPush() }); victim != nil {
				return victim
			}
			return leaf.mostWasteful(kind, func(*Ticket) bool { return true })
		}
	}
	patience, tenant := c.pools[kind].patience, t.account.at(1)
	catchingUp := kind == smallMemory && !c.pools[kind].isJammedFor(t.account) && c.wasLatelyOut()
	victim := t.account.mostWasteful(kind, func(other *Ticket) bool {
		if catchingUp && other.waiting.onClient == 0 && other.waited() <= catchUpPatience {
			return false
		}
		if other.isBegunPush() || (kind == sockets && other.isPush && other.waiting.onClient == 0) {
			return false // Credit bounds such pushes.
		}
		// Everyone's connection begins as a newcomer, so one always gets a socket.
		newcomer := kind == sockets && tenant.name == newcomers
		stalled := other.waited() > patience && (kind.isNeededByAll() || other.waiting.onClient > 0)
		return other != t && (newcomer || stalled)
	})
	if victim != nil {
		return victim
	}
	return tenant.mostWasteful(kind, func(other *Ticket) bool {
		longIdle := other.idle && other.waited() > patience
		onCredit := other.waiting.unreadUntil != 0 && now() >= other.waiting.unreadUntil
		silent := kind == disk && other.hasSilentBody() && !t.isCollectingBody()
		return other != t && (longIdle || onCredit || silent)
	})
}

// isBegunPush reports whether it has been sent to the log, or is on its way.
func (t *Ticket) isBegunPush() bool {
	mayJam := t.waiting.onMemory > 0 && t.waiting.inPool == smallMemory
	return t.awaitsVerdict() || ((t.isPush || t.isLargePush) && t.waiting.onClient == 0 && !mayJam)
}

// heaviestLeaf follows whoever holds most, so that a token does not pay for another of its owner's.
func (a *account) heaviestLeaf(kind poolKind) *account {
	var heaviest *account
	for _, child := range a.children {
		if heaviest == nil || child.held[kind] > heaviest.held[kind] {
			heaviest = child
		}
	}
	if heaviest == nil {
		return a
	}
	return heaviest.heaviestLeaf(kind)
}

// mostWasteful returns, of a sample of the tickets, the eligible one that has held most for longest while waiting.
func (a *account) mostWasteful(kind poolKind, eligible func(*Ticket) bool) (victim *Ticket) {
	var most float64
	seen := 0
	for t := range a.tickets() {
		if t.held[kind] == 0 || (t.isSpared() && !t.awaitsVerdict()) {
			continue
		}
		if waste := float64(t.held[kind]) * float64(1+t.waited()); waste > most && eligible(t) {
			victim = t
			most = waste
		}
		seen++
		if seen == sampledTickets {
			break
		}
	}
	return victim
}

// grantWaitersLocked serves each account's claims in order. One whose request holds some of
// the pool may pass, since those ahead may be waiting for what it holds.
func (c *Controller) grantWaitersLocked(kind poolKind) {
	p, blocked := c.pools[kind], map[*account]bool{}
	p.ticks++
	places := map[*account]int{}
	for _, w := range p.waiters {
		if a := w.ticket.account; places[a] == 0 {
			places[a] = len(places) + 1
		}
	}
	stride := 1 + len(places)/searchesPerTick
	moved := false
	p.waiters = slices.DeleteFunc(p.waiters, func(w *claim) bool {
		t := w.ticket
		if t.account == nil {
			return true
		}
		fits := c.fitsLocked(kind, t, w.bytes)
		mayTry := (fits && kind.isLarge() && t.held[kind] > 0) || (!blocked[t.account] && (fits || (p.ticks+places[t.account])%stride == 0))
		if !mayTry || !c.takeLocked(kind, t, w.bytes) {
			blocked[t.account] = true
			if moved && kind == largeMemory {
				w.timeout.Reset(p.maxWait)
			}
			return false
		}
		moved = true
		t.waiting.since = now() // It has not stalled by waiting here.
		close(w.granted)
		return true
	})
	if kind == smallMemory {
		if len(p.waiters) > 0 && c.wasLatelyOut() {
			p.prolong()
		}
		p.noteJam()
	}
}

// prolong gives the longer wait to claims that were made before an outage was noticed.
func (p *pool) prolong() {
	for _, w := range p.waiters {
		if !w.prolonged {
			w.prolonged = true
			w.timeout.Reset(catchUpWait - (now() - w.made))
		}
	}
}

// noteJam takes back the longer waits that follow an outage, if requests would only be waiting for each other.
func (p *pool) noteJam() {
	var stuck int64
	var heaviest *account
	stuckOf := map[*account]int64{}
	for _, w := range p.waiters {
		if w.ticket.account == nil {
			continue // It was cut off for a later one.
		}
		tenant := w.ticket.account.at(1)
		stuck += w.ticket.held[smallMemory]
		stuckOf[tenant] += w.ticket.held[smallMemory]
		if stuckOf[tenant] > stuckOf[heaviest] {
			heaviest = tenant
		}
	}
	p.jammed = stuck > p.capacity/jamShare
	p.jammer = nil
	if stuck-stuckOf[heaviest] <= p.capacity/jamShare {
		p.jammer = heaviest
	}
	for _, w := range p.waiters {
		if p.isJammedFor(w.ticket.account) && now()-w.made >= p.maxWait {
			w.timeout.Reset(0)
		}
	}
}

// isJammedFor reports whether an account has lost the longer waits. One tenant cannot take them from the others.
func (p *pool) isJammedFor(a *account) bool {
	return p.jammed && (p.jammer == nil || a == nil || a.at(1) == p.jammer)
}

// mustQueueLocked reports whether a new claim would pass an earlier one of its account.
func (c *Controller) mustQueueLocked(kind poolKind, t *Ticket) bool {
	return t.held[kind] == 0 && slices.ContainsFunc(c.pools[kind].waiters, func(w *claim) bool { return w.ticket.account == t.account })
}
