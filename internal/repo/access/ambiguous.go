package access

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
)

// An Ambiguous is the refusal of a push that has lost its position, and could be a late copy of an earlier one.
type Ambiguous struct {
	// Position is one that the client can give, to say that it means the push now.
	Position wal.Position
	// IfGivenUp says that the push is no copy of one that has applied, and was meant for this repository. So it is late
	// only if its client has given it up. Position is then that of its arrival.
	IfGivenUp bool
}

// maxSearchedDeletions bounds the deleted repositories that are searched for one push.
const maxSearchedDeletions = 16

func (*Ambiguous) Error() string {
	return "this could be a late copy of an earlier push, since a ref has changed and changed back, or the repository was deleted"
}

// CheckAmbiguous refuses a push that has lost its position, if it may have been meant for a deleted repository, or a
// ref which has its old value has also left it. [Caller.Push] does this, unless it has been done.
func (c *Caller) CheckAmbiguous(ctx context.Context, r push.Request) error {
	if !c.origin.isLost() || c.isUnambiguous || (c.overRate != nil && !onlyDeletes(r.Updates)) {
		return nil
	}
	r.Actor = c.Actor()
	err := c.WithSnapshot(ctx, c.ReadToWrite, nil, func(s *replica.Snapshot) error {
		if err := c.copies().checkNotForDeleted(ctx, s, r.Updates); err != nil {
			return err
		}
		returned, err := s.MayHaveReturned(history.Oldest(s.State), r.Updates)
		if err != nil || len(returned) == 0 {
			return err
		}
		var doubtful []history.Departure
		for name, i := range returned {
			doubtful = append(doubtful, history.Departure{Ref: name, From: r.Updates[i].Old})
		}
		refusal := c.copies().checkNoDeparture(ctx, s, doubtful)
		if _, ambiguous := errors.AsType[*Ambiguous](refusal); !ambiguous {
			return refusal
		}
		if made, err := r.WasMade(ctx, s, c.origin.Since); made || err != nil {
			return cmp.Or(err, refusal)
		}
		return &Ambiguous{Position: c.Since(), IfGivenUp: true}
	})
	c.isUnambiguous = err == nil
	return err
}

func (c copies) checkNoDeparture(ctx context.Context, s *replica.Snapshot, doubtful []history.Departure) error {
	for _, err := range history.Find(ctx, s.State, s.ReadFile, c.origin.Since, doubtful) {
		if err != nil {
			return err
		}
		return &Ambiguous{Position: s.Position}
	}
	return nil
}

// checkNotForDeleted passes a request if the name has not been deleted since it can have been sent, or
// if one of its old values shows that it was listed in another repository than the deleted ones.
func (c copies) checkNotForDeleted(ctx context.Context, s *replica.Snapshot, updates []wal.Update) error {
	deletedLately := s.Life == wal.Deleted || len(s.Log.Recoverable) > 0
	if !deletedLately || (c.origin.Since > 0 && s.Log.Deleted <= c.origin.Since) {
		return nil
	}
	var refusal error = &Ambiguous{Position: s.Position}
	witness := slices.IndexFunc(updates, func(u wal.Update) bool { return !u.Old.IsZero() })
	if witness < 0 || s.Life != wal.Alive || len(s.Log.Recoverable) > maxSearchedDeletions {
		return refusal
	}
	if _, isKept := s.Log.FindDeleted(s.Log.Deleted); !isKept {
		return refusal
	}
	for i := range s.Log.Recoverable {
		if had, err := mayHaveHad(ctx, s, i, updates[witness]); had || err != nil {
			return cmp.Or(err, refusal)
		}
	}
	return nil
}

// mayHaveHad reports whether a ref of the i'th deleted repository may have had an update's old value.
func mayHaveHad(ctx context.Context, s *replica.Snapshot, i int, u wal.Update) (had bool, err error) {
	deleted := s.Log.Recoverable[i]
	if deleted.FirstEvent == 0 {
		return true, nil
	}
	for _, err := range history.FindInDeleted(ctx, s.State, s.ReadFile, deleted, []history.Departure{{Ref: u.Name, From: u.Old}}) {
		return true, err
	}
	err = s.WithDeleted(ctx, i, func(_ []*pack.File, last *refs.Map) error {
		ref, _, err := last.Get(u.Name)
		had = ref.ID == u.Old
		return err
	})
	return had, err
}

// checkAmbiguousLanding doubts a branch that has been rewritten, or has had the source landed. If the last
// of those was the caller's own landing, this may be Git's second POST of it, and must not be called refused.
func (c copies) checkAmbiguousLanding(ctx context.Context, r land.Request) error {
	if !c.origin.isLost() {
		return nil
	}
	doubtful := []history.Departure{{Ref: r.Branch, From: history.Rewritten}, {Ref: r.Branch, From: r.Source}}
	refusal := c.WithSnapshot(ctx, c.ReadToWrite, nil, func(s *replica.Snapshot) error {
		if err := c.checkNotForDeleted(ctx, s, nil); err != nil {
			return err
		}
		return c.checkNoDeparture(ctx, s, doubtful)
	})
	if _, ambiguous := errors.AsType[*Ambiguous](refusal); !ambiguous {
		return refusal
	}
	var last wal.Event
	err := c.door.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) (err error) {
		for last, err = range history.Find(ctx, s.State, s.ReadFile, c.origin.Since, doubtful) {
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
