package api

import (
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A draft makes an entry from a fresh state.
type draft func(*wal.State) (wal.Entry, error)

// ifAlive keeps a request for a repository that does not exist from starting a log.
func ifAlive(next draft) draft {
	return func(s *wal.State) (wal.Entry, error) {
		if s.Life != wal.Alive {
			return wal.Entry{}, refusal(wal.Verdict{Code: wal.NoRepository})
		}
		return next(s)
	}
}

// propose logs an entry, and fails unless it is accepted.
func (x *exchange) propose(prepare draft) (wal.Verdict, error) {
	return x.proposeFrom(x.caller.ReadToWrite, prepare)
}

func (x *exchange) proposeFrom(take replica.Source, prepare draft) (verdict wal.Verdict, err error) {
	verdict, err = x.caller.ChangeFrom(x.ctx, take, func(s *replica.Snapshot) (wal.Entry, error) { return prepare(s.State) })
	switch {
	case err != nil:
		return verdict, err
	case verdict.Code != wal.Accepted:
		return verdict, refusal(verdict)
	}
	x.setPosition(verdict.Position)
	return verdict, nil
}
