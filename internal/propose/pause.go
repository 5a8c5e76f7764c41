package propose

import (
	"context"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A pause times the last one for which pushes were held back. See [wal.Consent].
type pause struct {
	replica *replica.Replica

	mu    sync.Mutex
	began wal.Position
	ends  time.Time
}

// await holds a client's entry back while the repository is paused. If the pause lapses
// first, or latest comes and is not zero, the push says so, which ends it for all.
func (p *pause) await(ctx context.Context, e *wal.Entry, latest time.Time) error {
	_, state := p.replica.Latest()
	held := e.Push != nil || e.Check != nil || e.BeginWait != nil || e.DropWait != nil ||
		e.Refuse != nil || e.Abandon != nil || e.Touch != nil || e.AddLFS != nil || e.BeginUpload != nil || e.FinishUpload != nil
	if !held || state == nil || state.Restores.Waiting.Paused == 0 {
		return nil
	}
	began, ends := state.Restores.Waiting.Paused, p.endOf(state)
	if !latest.IsZero() && latest.Before(ends) {
		ends = latest
	}

	cost.Of(ctx).Pause()
	brief, cancel := context.WithDeadline(ctx, ends)
	defer cancel()
	err := p.replica.Watch(brief, func(s *wal.State, _ *wal.Index) bool { return s.Restores.Waiting.Paused != began })
	if err != nil && ctx.Err() == nil && brief.Err() != nil {
		if e.Push != nil {
			push := *e.Push
			push.Lapsed = began
			e.Push = &push
		}
		return nil
	}
	return err
}

// endOf counts a state's pause from when it first held a push back.
func (p *pause) endOf(s *wal.State) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.began != s.Restores.Waiting.Paused {
		p.began = s.Restores.Waiting.Paused
		p.ends = time.Now().Add(s.Restores.Waiting.PauseLimit())
	}
	return p.ends
}
