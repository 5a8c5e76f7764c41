package access

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/limit"
)

// A door is a replica as one request may use it. Every snapshot leaves through pass, and
// every entry through Submit. It is the [push.Target] of the request's pushes.
type door struct {
	gate    *Gate
	replica *propose.Proposer
	// token is nil if the request has none. It need not give access to this repository.
	token *auth.Grant
	// answer has the request's visits.
	answer *Answer
	// unlessPublic is nil if the token gives access. Otherwise it is the answer
	// to a request for a repository that is not public.
	unlessPublic error
	// uploading says that expiry has been judged for the last time.
	uploading bool
	// uploads says that the request would begin a repository if there were none.
	uploads bool
	// creates is [Request.Creates]. Beginning is nil unless a push has then begun.
	creates   bool
	beginning *propose.Beginning

	// arrival is the read of the index that was begun when the request arrived, if any.
	// Unless arrivalUsed, it can also confirm a snapshot.
	arrival     *replica.Confirmation
	arrivalUsed bool
	arrived     time.Time
	// The request is for the repository that had the name at position since, or if there
	// was none, for the next that is made. Since is valid once bound is set.
	since wal.Position
	bound bool
}

func (d *door) checkToken(ctx context.Context) error {
	if d.uploading {
		return d.gate.checkRequest(ctx, d.token, d.answer)
	}
	return d.gate.recheck(ctx, d.token, d.answer)
}

func (d *door) checkPublic(s *replica.Snapshot) error {
	if s.Life == wal.Alive && s.Settings.PublicRead {
		return nil
	}
	return d.unlessPublic
}

// bind never moves the binding forward.
func (d *door) bind(since wal.Position) {
	if !d.bound || since < d.since {
		d.since = since
		d.bound = true
	}
}

// arrive begins the read that binds the request, unless that has been done.
func (d *door) arrive() {
	if d.arrival != nil {
		return
	}
	d.arrived = time.Now()
	if d.creates {
		d.arrival = d.replica.BeginConfirmPresuming()
	} else {
		d.arrival = d.replica.BeginConfirm()
	}
}

// bindToArrival waits for the read that was begun when the request arrived, if there was one.
func (d *door) bindToArrival(ctx context.Context) error {
	if d.arrival == nil {
		return nil
	}
	head, err := d.arrival.Head(ctx)
	if err == nil {
		d.bind(head.Index.Position)
	}
	return err
}

// pass returns a snapshot if the request may have it now, and otherwise releases it.
func (d *door) pass(ctx context.Context, s *replica.Snapshot, err error) (*replica.Snapshot, error) {
	if err != nil {
		return nil, err
	}
	if err := d.check(ctx, s); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

func (d *door) check(ctx context.Context, s *replica.Snapshot) error {
	if err := d.bindToArrival(ctx); err != nil {
		return err
	}
	if !d.bound {
		d.bind(s.Position)
	}
	// The wait for a processor comes first, so that no wait follows the checks.
	if err := cost.Of(ctx).Work(0); err != nil {
		return err
	}
	if err := d.checkToken(ctx); err != nil {
		return err
	}
	if err := d.checkPublic(s); err != nil {
		return err
	}
	if s.Log.Skipped.Has(d.since) {
		return &Denial{Cause: Conflict, Reason: "the request names a position of the log from which this repository was exported or copied; read it before you try again"}
	}
	if s.Log.Deleted > d.since {
		return ErrDeleted
	}
	if d.uploads && s.Life != wal.Alive {
		return d.checkBeginning(s.State)
	}
	return nil
}

// confirmation saves a read by using the arrival's, the first time. Any read that was sent
// after the request arrived is right, but a request that has waited would expect a newer one.
func (d *door) confirmation(evenOld bool) *replica.Confirmation {
	usable := d.arrival != nil && !d.arrivalUsed
	d.arrivalUsed = true
	if usable && (evenOld || d.arrival.Age() < replica.RecentAge) {
		return d.arrival
	}
	return d.replica.BeginConfirm()
}

func (d *door) Confirm(ctx context.Context) (*replica.Snapshot, error) {
	s, err := d.confirmation(false).Snapshot(ctx)
	return d.pass(ctx, s, err)
}

func (d *door) confirmHead(ctx context.Context) (commit.Head, error) {
	head, err := d.confirmation(false).Head(ctx)
	if err == nil {
		err = d.bindToArrival(ctx)
	}
	if err == nil {
		err = d.checkToken(ctx)
	}
	return head, err
}

func (d *door) Recent(ctx context.Context) (*replica.Snapshot, error) {
	s, err := d.replica.Recent(ctx)
	return d.pass(ctx, s, err)
}

// ConfirmOptimistically checks the confirmed snapshot, which is never the earlier of the
// two. A push is neither refused nor submitted before it has that one.
func (d *door) ConfirmOptimistically(ctx context.Context) (*replica.Snapshot, replica.Pending, error) {
	d.replica.Warn()
	if d.creates {
		d.beginning = d.replica.ExpectBeginning()
	}
	s, pending, err := d.confirmation(true).Optimistically(ctx)
	if pending == nil {
		s, err = d.pass(ctx, s, err)
		return s, nil, err
	}
	return s, func(sure bool) (*replica.Snapshot, wal.Position, error) {
		confirmed, began, err := pending(sure)
		confirmed, err = d.pass(ctx, confirmed, err)
		return confirmed, began, err
	}, nil
}

// mayLeave checks that a change is still allowed, and still wanted. The request was bound before
// this is asked, so whatever its client does after closing its connection comes after that position.
func (d *door) mayLeave(ctx context.Context) error {
	if err := d.checkToken(ctx); err != nil {
		return err
	}
	return hangup.Check(ctx)
}

// Submit checks the token and the client at the last moment before the entry leaves. The log checks
// the rest: base has passed this door, and the entry does not apply after a later deletion.
func (d *door) Submit(ctx context.Context, s propose.Submission) (wal.Verdict, error) {
	if err := d.checkCreation(s.Base, &s.Entry); err != nil {
		return wal.Verdict{}, err
	}
	s.Guard = d.mayLeave
	s.Beginning = d.beginning
	return d.withinLimits(ctx, s.Base, &s.Entry, func() (wal.Verdict, error) {
		if err := d.claimName(ctx, s.Base, &s.Entry); err != nil {
			return wal.Verdict{}, err
		}
		var verdict wal.Verdict
		err := d.gate.InFlight.Send(ctx, func(ctx context.Context) (err error) {
			verdict, err = d.replica.Submit(ctx, s)
			return err
		}, d.token)
		return verdict, err
	})
}

func (d *door) Lacks(ctx context.Context, key string) bool { return d.replica.Lacks(ctx, key) }

func (d *door) UploadAgain(ctx context.Context, cause error, link bucket.Link, content *scratch.Spool) {
	d.replica.UploadAgain(ctx, cause, link, content)
}

// Upload stores nothing for an entry that Submit would refuse.
func (d *door) Upload(ctx context.Context, u propose.Upload) error {
	if err := d.checkCreation(u.Base, &u.For); err != nil {
		return err
	}
	added, _ := effectOf(u.Base, &u.For)
	added[limit.Bytes] += u.Link.Size
	if err := d.weigh(ctx, u.Base, &u.For, added, d.gate.Limits.Check); err != nil {
		return err
	}
	if err := d.claimName(ctx, u.Base, &u.For); err != nil {
		return err
	}
	u.Beginning = d.beginning
	return d.storeWithinLimits(ctx, u.Link.Size, func() error { return d.replica.Upload(ctx, u) })
}

// The rest give a client nothing, and change no repository.

func (d *door) Repo() wal.Repo         { return d.replica.Repo() }
func (d *door) Format() wal.Format     { return d.replica.Format() }
func (d *door) TempDir() string        { return d.replica.TempDir() }
func (d *door) Withdraw(keys []string) { d.replica.Withdraw(keys) }
func (d *door) Repair(err error) bool  { return d.replica.Repair(err) }

func (d *door) WithSnapshot(ctx context.Context, take replica.Source, answering func() bool, use func(*replica.Snapshot) error) error {
	return d.replica.WithSnapshot(ctx, take, answering, use)
}
