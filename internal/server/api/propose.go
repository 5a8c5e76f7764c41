package api

import (
	"cmp"

	"kedge.dev/kedge/internal/log/wal"
)

// maxProposals bounds the retries of a change that loses races with other changes.
const maxProposals = 16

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

// inOneIncarnation keeps a request that is retried from acting on a later repository
// of the same name.
func inOneIncarnation(next draft) draft {
	var first *wal.State
	return func(s *wal.State) (wal.Entry, error) {
		first = cmp.Or(first, s)
		if s.Deleted > first.Position {
			return wal.Entry{}, refusal(wal.Verdict{Code: wal.NoRepository, Position: s.Position})
		}
		return next(s)
	}
}

// propose logs an entry, and drafts it again if it loses a race. It fails unless
// the entry is accepted.
func (x *exchange) propose(prepare draft) (verdict wal.Verdict, err error) {
	if err := x.enter(x.Lanes.Light); err != nil {
		return verdict, err
	}
	prepare = inOneIncarnation(prepare)
	for range maxProposals {
		if verdict, err = x.proposeOnce(prepare); err != nil {
			return verdict, err
		}
		if verdict.Code == wal.Accepted {
			x.setPosition(verdict.Position)
			return verdict, nil
		}
		if verdict.Code != wal.Outdated && verdict.Code != wal.Stale {
			break
		}
	}
	return verdict, refusal(verdict)
}

func (x *exchange) proposeOnce(prepare draft) (wal.Verdict, error) {
	snapshot, err := x.caller.ReadToWrite(x.ctx)
	if err != nil {
		return wal.Verdict{}, err
	}
	defer snapshot.Release()
	e, err := prepare(snapshot.State)
	if err != nil {
		return wal.Verdict{}, err
	}
	return x.caller.Propose(x.ctx, snapshot.State, e)
}
