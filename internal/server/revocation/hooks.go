package revocation

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// The list's log also defines the shared webhooks, since every server must learn of those as surely, and as soon.

// SharedHooks returns them as they were at most maxAge ago.
func (l *List) SharedHooks(ctx context.Context, maxAge time.Duration) ([]wal.SharedHook, error) {
	if since := time.Now().Add(-maxAge); !l.cached.confirmedAt().After(since) {
		if err := l.refresh(ctx, since); err != nil {
			return nil, err
		}
	}
	l.cached.mu.RLock()
	defer l.cached.mu.RUnlock()
	if l.cached.snapshot == nil {
		return nil, nil
	}
	return l.cached.snapshot.Shared, nil
}

// Position returns one for [List.Share] or [List.Suspend]. What is read afterwards is at least as new. Neither logs at position 1.
func (l *List) Position(ctx context.Context) (wal.Position, error) {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	head, err := c.ConfirmHead(ctx)
	if err != nil {
		return 0, err
	}
	return max(head.Index.Position, 1), nil
}

// Share logs a change of the shared webhooks, and tells every server. No hook is added if those of its pattern have changed after since.
func (l *List) Share(ctx context.Context, actor string, since wal.Position, change wal.ShareHook) (verdict wal.Verdict, unheard int, err error) {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	if _, err := l.relog(ctx); err != nil {
		return verdict, 0, err
	}
	err = c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) (err error) {
		if err := begin(ctx, c, s, actor); err != nil {
			return err
		}
		verdict, err = c.Propose(ctx, s.State, wal.Entry{Actor: actor, Request: wal.Request{Since: &since}, ShareHook: &change})
		return err
	})
	if err == nil && verdict.Code == wal.Accepted {
		unheard = l.notifyOf(&l.ofHooks)
	}
	return verdict, unheard, err
}
