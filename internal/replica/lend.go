package replica

import (
	"context"
	"errors"
	"path"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A keeper that waits for blocks answers after lendingTime with what it has by then. Its borrower would have waited for the
	// same blocks, so that is long. It goes on reading for up to preparingTime, since others will want them too.
	lendingTime   = 120 * time.Millisecond
	preparingTime = time.Second
	// A server works on up to maxLoans at once, and on one for each loanMemoryBytes that it has. It refuses any more.
	maxLoans        = 64
	loanMemoryBytes = 16 * pack.MaxLoanBytes
)

var (
	errNotKept      = errors.New("this server does not keep that repository as it now is")
	errTooManyLoans = errors.New("this keeper is too busy")
)

// serveLoan answers from the state that the replica has. It never waits for the log.
func (s *Set) serveLoan(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	var q loanQuestion
	if err := cbor.Unmarshal(body, &q); err != nil || len(q.Wants) > pack.MaxWants {
		return nil, errors.New("malformed call for a loan")
	}
	if s.peek(q.Repo) == nil {
		return nil, errNotKept
	}
	r := s.Open(q.Repo)
	defer r.Close()
	v := r.log.present()
	if v == nil {
		return nil, errNotKept
	}
	snapshot := r.snapshotOf(v)
	defer snapshot.Release()
	// An earlier generation may have objects that have since been purged.
	if snapshot.Life != wal.Alive || snapshot.Born != q.Born || snapshot.Generation < q.Generation {
		return nil, errNotKept
	}
	if !s.lending.TryAcquire(1) {
		s.metrics.refusedLoans.Inc()
		return nil, errTooManyLoans
	}
	preparing, stop := context.WithTimeout(r.Context(), preparingTime)
	loan, own, prepared := pack.NewLoan(q.Wants, stop), snapshot.Clone(), make(chan struct{})
	end := func() {
		stop()
		own.Release()
		s.lending.Release(1)
		close(prepared)
	}
	var isBehind atomic.Bool
	begun := r.tasks.Go(func() {
		defer end()
		err := guard.Run(func() error { return own.prepareLoan(preparing, loan, q.Task) })
		isBehind.Store(errors.Is(err, upload.ErrBehind)) // After any other error, the borrower reads what it is not lent.
	})
	if !begun {
		end()
	}
	late := time.NewTimer(lendingTime)
	defer late.Stop()
	var answer pack.Answer
	select {
	case <-prepared:
		answer.IsBehind = isBehind.Load()
	case <-late.C:
		answer.IsLast = true
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	s.metrics.servedLoans.Inc()
	answer.Lent = snapshot.Objects(ctx).Lend(loan)
	return cbor.Marshal(answer)
}

// prepareLoan is charged to the repository's owner.
func (s *Snapshot) prepareLoan(ctx context.Context, loan *pack.Loan, task []byte) error {
	ctx, done := s.replica.set.config.Account(ctx, path.Dir(string(s.Repo)))
	defer done()
	if err := cost.Check(ctx); err != nil {
		return err
	}
	objects := s.withSnapshotPack(ctx, s.Objects(ctx))
	if err := objects.Prepare(loan); err != nil || task == nil {
		return err
	}
	return upload.Rehearse(ctx, objects.Noting(loan), task)
}
