package replica

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

// A pause is the last for which a replica has held pushes back. See [wal.Consent].
type pause struct {
	began wal.Position
	ends  time.Time
}

type holdKey struct{}

// HoldUntil returns a context whose pushes end any pause that lasts beyond a time.
func HoldUntil(ctx context.Context, latest time.Time) context.Context {
	return context.WithValue(ctx, holdKey{}, latest)
}

// awaitRestore holds a push back while the repository is paused. If the pause lapses
// first, the push says so, which ends it for all.
func (r *Replica) awaitRestore(ctx context.Context, e *wal.Entry) error {
	r.mu.Lock()
	if e.Push == nil || r.current == nil || r.current.state.Waiting.Paused == 0 {
		r.mu.Unlock()
		return nil
	}
	if w := r.current.state.Waiting; r.pause.began != w.Paused {
		r.pause = pause{w.Paused, time.Now().Add(w.PauseLimit())}
	}
	p := r.pause
	r.mu.Unlock()
	if latest, ok := ctx.Value(holdKey{}).(time.Time); ok && latest.Before(p.ends) {
		p.ends = latest
	}

	cost.Of(ctx).Pause()
	brief, cancel := context.WithDeadline(ctx, p.ends)
	defer cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.pollLocked()()
	over := func() bool { return r.current != nil && r.current.state.Waiting.Paused != p.began }
	if over() {
		return nil
	}
	err := r.waitLocked(brief, over)
	if err != nil && ctx.Err() == nil && brief.Err() != nil {
		push := *e.Push
		push.Lapsed = p.began
		e.Push = &push
		return nil
	}
	return err
}
