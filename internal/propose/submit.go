package propose

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// maxStamps bounds how often an entry is given a new id, when it comes back void.
const maxStamps = 4

// A Submission is an entry on its way to the log.
type Submission struct {
	// Base is the state against which the entry was prepared. The entry applies only to the
	// repository that Base is of, or, if Base has none, to the next that is made.
	Base *wal.State
	// Entry must have its Since, and the files that it links must be in the bucket.
	Entry wal.Entry
	// Beginning, unless nil, is the request's.
	Beginning *Beginning
	// Guard, unless nil, can refuse the entry. No wait comes between it and the entry's leaving.
	Guard func(context.Context) error
	// HoldUntil, unless zero, is when a push ends any pause that is holding it back.
	HoldUntil time.Time
}

// Propose submits an entry that was prepared against base, and needs no guard.
func (p *Proposer) Propose(ctx context.Context, base *wal.State, e wal.Entry) (wal.Verdict, error) {
	e.Since = base.Position
	return p.Submit(ctx, Submission{Base: base, Entry: e})
}

// Submit puts an entry into the log, and returns its verdict. By then, snapshots include the entry.
// After any error but [replica.ErrUnknown], the entry has not been applied and never will be.
func (p *Proposer) Submit(ctx context.Context, s Submission) (wal.Verdict, error) {
	defer prometheus.NewTimer(p.set.seconds).ObserveDuration()
	defer phase.Begin(ctx, phase.Committing|phase.OnLog).End()
	base, e := s.Base, &s.Entry
	e.Generation = base.Generation

	if err := p.check(ctx, base, e, s.Beginning); err != nil {
		return wal.Verdict{}, err
	}
	if isStack := e.Push != nil && e.Push.Stack != nil; e.Format >= wal.Format9 && e.MakesEvent() && !isStack {
		e.RequestName = phase.RequestID(ctx) // A stack's landings have their own.
	}
	if err := p.pause.await(ctx, e, s.HoldUntil); err != nil {
		return wal.Verdict{}, err
	}
	endTurn, err := p.awaitTurn(ctx, e)
	if err != nil {
		return wal.Verdict{}, err
	}
	defer endTurn()
	if e.ChangesRefs() {
		if err := p.CheckWhole(ctx, base); err != nil {
			return wal.Verdict{}, err
		}
	}
	if err := p.attachHooks(ctx, base, e); err != nil {
		return wal.Verdict{}, err
	}

	// The id is taken after those waits, during which it could have become void.
	for stamps := 1; ; stamps++ {
		if err := p.AwaitPace(ctx, e); err != nil {
			return wal.Verdict{}, err
		}
		proposal, err := p.stamp(base, *e)
		if err == nil && s.Guard != nil {
			err = s.Guard(ctx)
		}
		if err != nil {
			return wal.Verdict{}, err
		}
		verdict, err := p.log(ctx, base, e, proposal)
		p.putBack(ctx, err, e.Own...)
		if err != nil || verdict.Code != wal.Void || stamps == maxStamps {
			return verdict, err
		}
	}
}

// log sends an entry once, unless its request has been cut off. From then on that is spared.
func (p *Proposer) log(ctx context.Context, base *wal.State, e *wal.Entry, proposal wal.Proposal) (wal.Verdict, error) {
	endSparing, err := cost.Spare(ctx)
	if err != nil {
		return wal.Verdict{}, err
	}
	defer endSparing()
	checkBorrowed := p.borrowed.beside(base, e)
	verdict, err := p.decide(ctx, proposal)
	if err == nil && verdict.Code == wal.Accepted {
		p.set.dater.owe(p, e)
		phase.Of(ctx).Note(slog.Uint64("position", uint64(verdict.Position)))
		err = checkBorrowed(ctx)
	}
	if err == nil && verdict.Code == wal.Accepted && e.Creates(base) && base.Log.Forked > 0 {
		err = p.set.config.GuardFork(ctx, p.Repo()) // Until its own checkpoint, a cold start reads the tables of a fork that had the name.
	}
	if err != nil {
		return wal.Verdict{}, replica.Unknown(err)
	}
	return verdict, nil
}

// check gives an entry its format, and refuses one that could only time out.
func (p *Proposer) check(ctx context.Context, base *wal.State, e *wal.Entry, expected *Beginning) error {
	if err := p.set.CheckWritable(ctx, p.Repo()); err != nil {
		return err
	}
	if err := p.set.config.Level.BeforeWrite(ctx); err != nil {
		return err
	}
	e.Format = p.Format()
	if e.ChangesRefs() {
		if err := p.borrowed.await(ctx, base); err != nil {
			return err
		}
	}
	if err := p.checkBeginning(ctx, expected); err != nil {
		return err
	}
	return p.CheckRoom(e)
}

func (p *Proposer) attachHooks(ctx context.Context, base *wal.State, e *wal.Entry) error {
	if p.set.config.SharedHooks == nil || !e.MakesEvent() || p.Repo().Reserved() {
		return nil
	}
	all, err := p.set.config.SharedHooks(ctx)
	e.Attach = base.Unattached(all)
	return err
}

// stamp ties an entry to the log of base, and gives it its time and an id.
func (p *Proposer) stamp(base *wal.State, e wal.Entry) (wal.Proposal, error) {
	head, latest := p.Latest()
	e.ID = wal.EntryID{Stamp: head.Index.Position, Nonce: wal.NewNonce()}
	// A state remembers only recent fingerprints, so the entry names the newest state that
	// is known to continue base.
	if latest != nil && latest.Continues(base) {
		base = latest
	}
	e.After = base.Fingerprint()
	if e.Push != nil {
		push := *e.Push
		push.Lead = base.LeadFor(decideTimeout)
		e.ID.Stamp += push.Lead
		e.Push = &push
	}
	e.LimitStamp()
	p.addTime(&e, base)
	proposal, err := wal.Propose(&e)
	proposal.Uploads = append(proposal.Uploads, e.OtherWrites(p.Repo())...)
	return proposal, err
}

// SetUnsafe says whether changes to repositories fail with [bucket.ErrUnsafeRule].
func (s *Set) SetUnsafe(isUnsafe bool) { s.isUnsafe.Store(isUnsafe) }
