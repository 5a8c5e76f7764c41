package replica

import (
	"context"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	// An answer is marked once it has run for a markShare'th of the retention, or for maxUnmarkedTime. Its mark
	// is written anew as often, or every maxMarkGap.
	markShare       = 4
	maxUnmarkedTime = 5 * time.Second
	maxMarkGap      = time.Minute
	// unmarkTimeout bounds the removal of a mark, which a server that is stopping waits for.
	unmarkTimeout = 2 * time.Second
)

// answers is the snapshots from which clients are being sent objects. An answer can outlast the retention window,
// and its blocks are read from the bucket as it goes. So while one is long, the server keeps a mark
// in the bucket that says when the oldest began, and collection counts the window back from then.
type answers struct {
	mu    sync.Mutex
	began map[*Snapshot]time.Time
	// marking says that a goroutine is keeping the mark.
	marking bool
}

// KeepObjects keeps collection from what the snapshot retains, until it is released.
func (s *Snapshot) KeepObjects() {
	a := &s.replica.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.began == nil {
		a.began = map[*Snapshot]time.Time{}
	}
	a.began[s] = time.Now()
	s.keepsObjects.Store(true)
}

func (a *answers) end(s *Snapshot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.began, s)
	if len(a.began) == 0 {
		a.began = nil // A map never shrinks by itself.
	}
}

// longest returns for how long the oldest answer has run.
func (a *answers) longest() (age time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, began := range a.began {
		age = max(age, time.Since(began))
	}
	return age
}

// setMarking reports whether that was a change.
func (a *answers) setMarking(marking bool) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	changed = a.marking != marking
	a.marking = marking
	return changed
}

func (r *Replica) hasLongAnswer() bool {
	return r.answers.longest() >= max(tickInterval/2, min(r.set.config.Retain/markShare, maxUnmarkedTime))
}

// markIfDue is called at each tick.
func (r *Replica) markIfDue() {
	if r.hasLongAnswer() && r.answers.setMarking(true) {
		r.set.work.Go(r.keepMark)
	}
}

// keepMark returns once no answer is long. A write that fails is tried again, and the mark before it lasts for the retention.
func (r *Replica) keepMark() {
	defer r.answers.setMarking(false)
	config, ctx := r.set.config, r.set.ctx
	var marks []string
	var written time.Time
	unmark := func(keep int) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unmarkTimeout)
		defer cancel()
		if len(marks) > keep {
			_ = config.Bucket.Delete(ctx, marks[:len(marks)-keep]...) // A collection deletes those that have lapsed.
			marks = marks[len(marks)-keep:]
		}
	}
	defer unmark(0)
	for more := true; more && r.hasLongAnswer(); more = clock.Sleep(ctx, tickInterval/4) {
		if time.Since(written) < max(tickInterval, min(config.Retain/markShare, maxMarkGap)) {
			continue
		}
		key := r.repo.NewAnswerMark(r.answers.longest())
		if err := config.Bucket.Put(ctx, key, strings.NewReader(""), 0); err != nil {
			config.Log.Debug("cannot mark a long answer", "repo", r.repo, "error", err)
			clock.Sleep(ctx, tickInterval)
			continue
		}
		marks, written = append(marks, key), time.Now()
		unmark(1)
	}
}
