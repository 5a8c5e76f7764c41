package flow

// An outage fills the small memory with requests that each have a part of what they need, and none could end. So until
// catchUpPatience after one, the pool's last eighths are given out differently.
const (
	// Beyond partialEighths a request gets at once all that it could need. Those always end, and make room for the next.
	partialEighths = 5
	// The rest beyond ordinaryEighths is for a request that would otherwise cut off another tenant's.
	ordinaryEighths = 7
)

func (c *Controller) holdsBacklog(kind poolKind) bool {
	return kind == smallMemory && c.config.SinceOutage != nil && c.config.SinceOutage() < catchUpPatience
}

// takeInBacklogLocked is takeLocked for such a time. If it has not decided, the usual rules hold.
func (c *Controller) takeInBacklogLocked(t *Ticket, bytes int64) (taken, decided bool) {
	const most = connBytes + smallBytes
	p := c.pools[smallMemory]
	eighth, others := p.capacity/8, c.root.held[smallMemory]-t.held[smallMemory]
	raised := bytes
	if others+bytes > partialEighths*eighth {
		raised = max(bytes, most)
	}
	if eighth < most {
		return false, false
	}
	if others+raised > ordinaryEighths*eighth {
		victim := c.victimLocked(smallMemory, t, bytes-t.held[smallMemory])
		isStranger := victim != nil && victim.account.at(1) != t.account.at(1)
		if !isStranger || others+raised > p.capacity {
			// None is cut off that only the outage has delayed, unless its tenant has most of the pool.
			hogs := isStranger && victim.account.at(1).held[smallMemory] > p.capacity/2
			dawdles := victim != nil && victim.waiting.onClient > 0 && victim.waited() > p.patience
			return false, !hogs && !dawdles && !p.isJammedFor(t.account)
		}
	}
	if raised > bytes {
		t.raised = true
		p.raised = true
	}
	t.holdLocked(smallMemory, raised)
	return true, true
}

// takeBackRaisesLocked follows the backlog, since some of its requests may last for long.
func (c *Controller) takeBackRaisesLocked() {
	c.pools[smallMemory].raised = false
	for t := range c.root.tickets() {
		if t.raised {
			t.raised = false
			t.holdLocked(smallMemory, min(t.needsLocked()[smallMemory], t.held[smallMemory]))
		}
	}
}
