package access

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// An Ambiguous is the refusal of a push that has lost its position, and could be a late copy of an earlier one.
type Ambiguous struct {
	// Position is one that the client can give, to say that it means the push now.
	Position wal.Position
}

func (*Ambiguous) Error() string {
	return "this could be a late copy of an earlier push, since a ref has changed and changed back, or the repository was deleted"
}

// LosePosition says that the request has come without the position of its listing. All that is known is that it
// was sent after a position. If that is zero, it may be as old as the retention window.
func (c *Caller) LosePosition(sentAfter wal.Position) { c.lostPosition, c.sentAfter = true, sentAfter }

// LoseLabel says that such a request's client is one that is given a label with its position, and may have posted it before.
func (c *Caller) LoseLabel() { c.lostLabel = true }

// checkAmbiguous refuses such a request if the name was deleted since then, or the retained
// events since then have any of the departures that doubts returns.
func (c copies) checkAmbiguous(ctx context.Context, doubts func(*wal.State) ([]history.Departure, error)) error {
	if !c.lostPosition {
		return nil
	}
	return c.WithSnapshot(ctx, c.ReadToWrite, nil, func(s *replica.Snapshot) error {
		deletedLately := s.Life == wal.Deleted || len(s.Log.Recoverable) > 0
		if deletedLately && (c.sentAfter == 0 || s.Log.Deleted > c.sentAfter) {
			return &Ambiguous{s.Position}
		}
		doubtful, err := doubts(s.State)
		if err != nil || len(doubtful) == 0 {
			return err
		}
		for _, err := range history.Find(ctx, s.State, s.ReadFile, c.sentAfter, doubtful) {
			if err != nil {
				return err
			}
			return &Ambiguous{s.Position}
		}
		return nil
	})
}

// doubtsOfPush is that a ref which has its old value has also left it.
func doubtsOfPush(r push.Request) func(*wal.State) ([]history.Departure, error) {
	return func(s *wal.State) (doubtful []history.Departure, _ error) {
		updates, err := s.MayHaveReturned(history.Oldest(s), r.Updates)
		for name, i := range updates {
			doubtful = append(doubtful, history.Departure{Ref: name, From: r.Updates[i].Old})
		}
		return doubtful, err
	}
}

// checkAmbiguousLanding doubts a branch that has been rewritten, or has had the source landed. If the last
// of those was the caller's own landing, this may be Git's second POST of it, and must not be called refused.
func (c copies) checkAmbiguousLanding(ctx context.Context, r land.Request) error {
	doubtful := []history.Departure{{Ref: r.Branch, From: history.Rewritten}, {Ref: r.Branch, From: r.Source}}
	refusal := c.checkAmbiguous(ctx, func(*wal.State) ([]history.Departure, error) { return doubtful, nil })
	if _, ambiguous := errors.AsType[*Ambiguous](refusal); !ambiguous {
		return refusal
	}
	var last wal.Event
	err := c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		for last, err = range history.Find(ctx, s.State, s.ReadFile, c.sentAfter, doubtful) {
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || c.sendingOfLanding(r).madeBy(last) {
		return errors.Join(ErrCopy, refusal)
	}
	return refusal
}
