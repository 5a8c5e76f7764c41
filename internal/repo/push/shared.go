package push

import (
	"context"
	"sync"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A sharedID is the id of a push that several servers may have been given. Each moves
// on from an id only when the log has called it stale or void, and all move to the
// same next one. So two servers never have different ids of one push pending.
type sharedID struct{ wal.EntryID }

// next moves on from the id, and reports true, if its verdict leaves the push undecided.
func (id *sharedID) next(code wal.Code) bool {
	switch code {
	case wal.Stale:
		id.EntryID = id.Successor()
	case wal.Void:
		id.Stamp += wal.Window
	default:
		return false
	}
	return true
}

// followDuring advances the id as the log decides it, while slow work runs. By the end of the
// work, the log might no longer remember whether another server had used the first id.
func (id *sharedID) followDuring(ctx context.Context, c *replica.Replica, work func() error) error {
	if id == nil {
		return work()
	}
	ctx, stop := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	following.Go(func() {
		for {
			code, decided := id.await(ctx, c)
			if !decided {
				return
			}
			if moved := id.next(code); !moved {
				return
			}
		}
	})
	return work()
}

func (id *sharedID) await(ctx context.Context, c *replica.Replica) (_ wal.Code, decided bool) {
	awaited := id.EntryID
	s, err := c.Await(ctx, func(s *wal.State) bool {
		outcome, _ := s.Outcome(awaited)
		return outcome != wal.Pending
	})
	if err != nil {
		return 0, false // The push itself will report the failure.
	}
	defer s.Release()
	outcome, verdict := s.Outcome(awaited)
	return verdict.Code, outcome == wal.Decided
}

// logShared is decide for a push with a shared id. It uploads first, since the
// id may change meanwhile.
func (p *pusher) logShared(ctx context.Context, e wal.Entry, upload func() error) (wal.Verdict, error) {
	if p.ID.Stamp > p.snapshot.Position {
		return wal.Verdict{}, refuse(AllUpdates, "the push's id is from the future")
	}
	if upload != nil {
		if err := p.shared.followDuring(ctx, p.replica, upload); err != nil {
			return wal.Verdict{}, err
		}
	}
	for {
		e.ID = p.shared.EntryID
		verdict, err := p.replica.ProposeAfter(ctx, p.snapshot.State, e, nil)
		if err != nil {
			return verdict, err
		}
		p.shared.next(verdict.Code)
		if verdict.Code != wal.Void {
			return verdict, nil
		}
	}
}
