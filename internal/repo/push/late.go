package push

import (
	"context"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A push can lie in a paused server or a proxy while its client repeats it elsewhere, and then puts
// its refs back, so that the old values match once more. So a push is bound once, to the earliest
// position that is known for it, and is never prepared again over a change to its refs or its repository.

// ChangedBack is the reason for refusing an update whose ref has its old value again.
const ChangedBack = "ref did not keep the expected value: it has changed, and changed back, since the request began"

var errTooOld = refuse(AllUpdates, "the push began before the retention window, so nothing shows that its refs have not changed; push again")

// bind settles Since, and refuses the push for what happened between its listing and then.
func (p *pusher) bind(ctx context.Context) error {
	if err := p.awaitConfirmation(); err != nil || p.bound {
		return err
	}
	p.bound = true
	if p.Arrived != nil {
		p.Since = min(p.Since, p.Arrived())
	}
	listed := p.Identity.Since
	if listed == nil || *listed >= p.Since {
		return nil
	}
	return p.judge(ctx, func(s *replica.Snapshot) error {
		if s.Log.Deleted > *listed {
			return ErrDeleted
		}
		// The client may have been shown a later position than that. So a ref may have
		// come to its old value since, as long as it has not also left it.
		return p.findChange(ctx, s, *listed)
	})
}

// advanceSince moves Since to a snapshot's position, or refuses the push for what has happened in between.
func (p *pusher) advanceSince(ctx context.Context, s *replica.Snapshot) error {
	if s.Log.Deleted > p.Since {
		return ErrDeleted
	}
	if i, err := s.FirstChanged(p.Since, p.Updates); err != nil {
		return err
	} else if i >= 0 {
		return p.refuseChanged(s, i)
	}
	if s.RefStats.ForgottenDeletion > p.Since {
		if err := p.findChange(ctx, s, p.Since); err != nil {
			return err
		}
	}
	p.Since = max(p.Since, s.Position)
	return nil
}

// findChange refuses the push if the events after a position show that a ref has left its old value, and has it again.
func (p *pusher) findChange(ctx context.Context, s *replica.Snapshot, after wal.Position) error {
	i, err := FirstReturned(ctx, s, after, p.Updates)
	if err != nil || i < 0 {
		return err
	}
	return p.refuseChanged(s, i)
}

// FirstReturned returns an update whose ref has left its old value after a position, and has it again, or else -1.
func FirstReturned(ctx context.Context, s *replica.Snapshot, after wal.Position, updates []wal.Update) (int, error) {
	doubtful, err := s.MayHaveReturned(after, updates)
	if err != nil || len(doubtful) == 0 {
		return -1, err
	}
	if max(after+1, s.Born)-1 < history.Oldest(s.State) {
		return -1, errTooOld
	}
	var departures []history.Departure
	for name, i := range doubtful {
		departures = append(departures, history.Departure{Ref: name, From: updates[i].Old})
	}
	for event, err := range history.Find(ctx, s.State, s.ReadFile, after, departures) {
		if err != nil {
			return -1, err
		}
		for _, u := range event.Updates {
			if i, ok := doubtful[u.Name]; ok && u.Old == updates[i].Old && u.New != u.Old {
				return i, nil
			}
		}
	}
	return -1, nil
}

// refuseChanged refuses an update whose ref has changed. The refusal is not the log's, so it has no position.
func (p *pusher) refuseChanged(s *replica.Snapshot, update int) error {
	current, _, err := s.Refs.Get(p.Updates[update].Name)
	if err != nil {
		return err
	}
	refusal := &Refusal{Update: update, Reason: wal.Moved.String(), Verdict: wal.Verdict{Code: wal.Moved, Update: uint32(update)}}
	if current.ID == p.Updates[update].Old {
		refusal.Reason = ChangedBack
	}
	return refusal
}

// FirstDoubtful is for updates that can drop commits, and have no key and no position. It returns one whose ref has had
// the old value before, since it may have been sent then and given up, or else -1.
func FirstDoubtful(ctx context.Context, s *replica.Snapshot, updates []wal.Update, canDrop func(wal.Update) bool) (int, error) {
	some := slices.DeleteFunc(slices.Clone(updates), func(u wal.Update) bool { return !canDrop(u) })
	i, err := FirstReturned(ctx, s, history.Oldest(s.State), some)
	if err != nil || i < 0 {
		return -1, err
	}
	return slices.Index(updates, some[i]), nil
}

// WasMade reports whether a retained event after a position may be the request's own: it has the same actor
// and options, and moves one of the refs in the same way. If none is, the request is no copy of one that has applied.
func (r Request) WasMade(ctx context.Context, s *replica.Snapshot, after wal.Position) (bool, error) {
	moves := make(map[history.Departure]git.ID, len(r.Updates))
	for _, u := range r.Updates {
		moves[history.Departure{Ref: u.Name, From: u.Old}] = u.New
	}
	isOwn := func(u wal.Update) bool {
		to, found := moves[history.Departure{Ref: u.Name, From: u.Old}]
		return found && to == u.New
	}
	for event, err := range history.Find(ctx, s.State, s.ReadFile, after, slices.Collect(maps.Keys(moves))) {
		if err != nil {
			return false, err
		}
		if event.Actor == r.Actor && slices.Equal(event.Options, r.Options) && slices.ContainsFunc(event.Updates, isOwn) {
			return true, nil
		}
	}
	return false, nil
}
