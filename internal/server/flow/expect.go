package flow

import (
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

// A push waits for the small memory that its body will need before it begins. If each took that as its body came, all
// would get a part of what they need, and be cut off for each other while their clients were sending.
// Whoever needs that memory gets it back from a client that is expectTime behind, so an announced length costs nobody anything.
const expectTime = 200 * time.Millisecond

// expecting is guarded by Controller.mu.
type expecting struct {
	// tickets has those with expectedBytes.
	tickets  map[*Ticket]struct{}
	nextLook time.Duration
}

// expectBody comes before the request begins. The length is negative if it is unknown.
func (t *Ticket) expectBody(length int64) {
	bytes := min(2*cost.KeptBodyBytes(length), smallBytes)
	if length < 0 {
		bytes = smallBytes
	} else if length <= freeWriteBytes {
		return
	}
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if t.account != nil {
		t.expectedBytes = bytes
		t.c.expecting.tickets[t] = struct{}{}
	}
}

func (t *Ticket) endExpectingLocked() {
	if t.expectedBytes > 0 {
		t.expectedBytes = 0
		delete(t.c.expecting.tickets, t)
	}
}

// takeBackExpectedLocked is called when small memory is short.
func (c *Controller) takeBackExpectedLocked() {
	if now() < c.expecting.nextLook {
		return
	}
	c.expecting.nextLook = now() + tickGap
	for t := range c.expecting.tickets {
		if t.waiting.onClient > 0 && t.waited() > expectTime {
			t.endExpectingLocked()
			t.holdLocked(smallMemory, min(t.held[smallMemory], t.needsLocked()[smallMemory]))
		}
	}
}
