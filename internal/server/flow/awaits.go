package flow

import "context"

// A Wait says, for the server's log, why a request has not ended.
type Wait string

// The two that can last for any time in a request that is doing well.
const (
	OnClient Wait = "its client"
	// OnOthers is any wait that takes nothing of this server.
	OnOthers Wait = "the log, or a read that another request began"
)

// Watch returns a function that tells what the request of a context awaits, and how many reads of stored files it has begun.
// It returns nil for a request that did not come through [Controller.Guard].
func Watch(ctx context.Context) func() (_ Wait, reads int) {
	conn, guarded := ctx.Value(connKey{}).(*Conn)
	if !guarded {
		return nil
	}
	return conn.ticket.Load().awaits
}

func (t *Ticket) awaits() (_ Wait, reads int) {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	w, wait := &t.waiting, OnOthers
	switch {
	case w.onClient > 0:
		wait = OnClient
	case w.onMemory > 0:
		wait = "memory"
	case w.queued[processors]+w.queued[longSteps] > 0:
		wait = "a processor"
	case w.queued[linkTime] > 0:
		wait = "its turn at the link"
	case w.calls > 0:
		wait = "a stored file"
	case w.queued[bucketCalls] > 0:
		wait = "its turn at the bucket"
	case t.turn != nil:
		wait = "its own work"
	}
	return wait, w.allCalls
}
