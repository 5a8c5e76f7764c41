package api

import (
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

// Skip asks that a log use no position that an earlier log of the repository can have used.
type Skip struct {
	// Above is the last position that the earlier log is known to have had, if any.
	Above wal.Position `json:"above,omitempty"`
}

var errSkipped = errors.New("the log has skipped")

// skipPositions does so once for each log, and again only for an earlier log that is ahead of it.
// The entry forgets its own verdict, so only the state can tell that it has landed.
func skipPositions(x *exchange) error {
	var request Skip
	if err := x.decodeOptional(&request); err != nil {
		return err
	}
	if request.Above > wal.MaxPassed {
		return invalid("above must be at most %d, since no later position leaves room for a new log", wal.MaxPassed)
	}
	if err := x.requireAllRefs(); err != nil {
		return err
	}
	var answer Logged
	draft := func(s *wal.State) (wal.Entry, error) {
		to := wal.PositionNotReachedBy(x.Now(), request.Above)
		answer.Position = s.Position
		switch {
		case (len(s.Log.Skipped) > 0 && s.Position >= request.Above) || s.Position >= to:
			return wal.Entry{}, errSkipped
		case s.Life == wal.Alive && s.RefStats.Count > 0 && need(x.grant.Access) < admin:
			return wal.Entry{}, problem(http.StatusForbidden, "to skip positions of a repository that has refs needs admin access")
		case to > wal.MaxSkip && need(x.grant.Access) < admin: // The room above is for imports of what a writer can reach.
			return wal.Entry{}, invalid("to skip past position %d needs admin access", wal.MaxSkip)
		}
		// The shortest step comes first, so that only the last passes Above.
		return wal.Entry{Skip: &wal.Skip{By: (to-s.Position-1)%wal.MaxSkip + 1}}, nil
	}
	_, err := x.propose(draft)
	for err == nil || errors.Is(err, propose.ErrForgotten) {
		_, err = x.propose(draft)
	}
	if err != nil && !errors.Is(err, errSkipped) {
		return err
	}
	x.setPosition(answer.Position)
	return x.reply(http.StatusOK, answer)
}
