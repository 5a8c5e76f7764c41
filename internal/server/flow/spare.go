package flow

import (
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

// A request that has sent a change to a log is never cut off until it has the verdict, nor for answerTime
// after that. Its client would not learn whether the change was made.
const answerTime = 3 * time.Second

// A sparing is guarded by Controller.mu.
type sparing struct {
	// changes counts those whose verdicts the request awaits, and until is answerTime after the last.
	changes int
	until   time.Duration
	// lent is what it holds of each pool, but is not counted meanwhile.
	lent [poolCount]int64
}

// Spare implements [cost.Sparer].
func (t *Ticket) Spare() (done func(), err error) {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if t.cut {
		return nil, cost.ErrBusy
	}
	t.sparing.changes++
	return t.endSparing, nil
}

func (t *Ticket) endSparing() {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	t.sparing.changes--
	t.sparing.until = now() + answerTime
	if t.account != nil {
		for kind, bytes := range t.sparing.lent {
			t.holdLocked(poolKind(kind), max(bytes, t.held[kind]))
		}
	}
	t.sparing.lent = [poolCount]int64{}
}

func (t *Ticket) awaitsVerdict() bool { return t.sparing.changes > 0 }

func (t *Ticket) isSpared() bool { return t.awaitsVerdict() || now() < t.sparing.until }

// giveWayLocked frees what a ticket has of a pool. If it awaits a verdict, the pool is overdrawn for those seconds instead.
func (t *Ticket) giveWayLocked(kind poolKind) {
	if !t.awaitsVerdict() {
		t.cutLocked(kind.String())
		return
	}
	t.sparing.lent[kind] = t.held[kind]
	t.holdLocked(kind, 0)
}

// mayStillAnswer lets a request that has been cut off say so at some length, as a refusal of many refs does.
func (t *Ticket) mayStillAnswer(bytes int) bool {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	return t.cut && bytes <= StepBytes && t.traffic.sent <= freeWriteBytes
}
