package standin

import (
	"net/http"
	"sync"
	"time"
)

// overlaps gives S3's 409 to a conditional write of a key if another has won since it arrived, or had yet to be answered then.
// So no write can be sent ahead on the ETag that the one before it will have.
type overlaps struct {
	mu sync.Mutex
	// keys has those with conditional writes in progress.
	keys map[string]*contest
}

type contest struct {
	writers int
	// answered is when the last winner is.
	answered time.Time
}

// enter begins a write that will be answered at due. Its attempt calls execute unless it has lost. Leave ends it.
func (o *overlaps) enter(key string, due time.Time, execute func() (reply, error)) (attempt func() (reply, error), leave func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.keys[key] == nil {
		o.keys[key] = new(contest)
	}
	c, arrived := o.keys[key], time.Now()
	c.writers++
	attempt = func() (reply, error) {
		o.mu.Lock()
		lost := arrived.Before(c.answered)
		o.mu.Unlock()
		if lost {
			return reply{}, errConflict
		}
		answer, err := execute()
		o.mu.Lock()
		defer o.mu.Unlock()
		if err == nil && answer.status == http.StatusOK {
			c.answered = due
		}
		return answer, err
	}
	return attempt, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		c.writers--
		if c.writers == 0 {
			delete(o.keys, key)
		}
	}
}
