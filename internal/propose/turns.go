package propose

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/log/wal"
)

// Every push waits while those before it in the log are applied, and that takes time for each ref. So pushes of many
// refs go in turn: one at a time, or as many as have maxUpdatesInFlight between them. Their line has a credit.
const (
	maxUpdatesInFlight = 16 << 10
	// It is full with fewer than standingTurns in the line, or while that will take under allowedTurnTime.
	standingTurns   = 128
	allowedTurnTime = time.Second
	// The line's rate is over so many turns.
	timedTurns = 256
)

type turns struct {
	updates *semaphore.Weighted

	mu   sync.Mutex
	line credit.Line
}

func (t *turns) credit() credit.Credit {
	t.mu.Lock()
	defer t.mu.Unlock()
	return credit.Of(t.line.Backlog(standingTurns), allowedTurnTime, credit.MaxClockStep)
}

func (t *turns) enter() (leave func(hadTurn bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entered := t.line.Enter()
	return func(hadTurn bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if hadTurn {
			t.line.Move(timedTurns)
		}
		t.line.Leave(entered)
	}
}

// awaitTurn ends if storage is down. Otherwise each push in the line would find that out in its turn.
func (p *Proposer) awaitTurn(ctx context.Context, e *wal.Entry) (end func(), _ error) {
	if !e.HasManyUpdates() {
		return func() {}, nil
	}
	cost.Of(ctx).Pause()
	weight := int64(min(len(e.Push.Updates), maxUpdatesInFlight))
	ctx, stop := p.set.storage.Wait(ctx)
	defer stop()
	leave := p.turns.enter()
	if p.turns.updates.Acquire(ctx, weight) != nil {
		leave(false)
		return nil, context.Cause(ctx)
	}
	return func() {
		p.turns.updates.Release(weight)
		leave(true)
	}, nil
}
