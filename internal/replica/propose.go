package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// decideTimeout is how long a proposer waits for a verdict, plus the time that the
	// entry's bytes need at slowBytesPerSecond.
	decideTimeout      = 12 * time.Second
	slowBytesPerSecond = 1 << 20
	// The index is read after firstPoll, and then every pollGap, in case the
	// entry was committed by someone who cannot say so.
	firstPoll = 200 * time.Millisecond
	pollGap   = 100 * time.Millisecond
	// submitGrace lets a forwarded call finish when the verdict has arrived before its
	// answer, because cancelling a call closes its connection.
	submitGrace = 50 * time.Millisecond
	// maxStamps bounds how often an entry is given a new id, when it comes back void.
	maxStamps = 4
	// Every push waits while those before it in the log are applied. So pushes of over fewUpdates
	// refs go in turn: one at a time, or as many as have maxUpdatesInFlight between them.
	fewUpdates         = 256
	maxUpdatesInFlight = 16 << 10
	// An index's tail is spilled well before it has so little room. Pushes stop first, and leave some for revocations.
	minTailRoomForPushBytes = 1536
	minTailRoomBytes        = 320
)

// ErrUnknown means that an entry may or may not have been applied, and that it
// may yet be. Whoever gets it must claim neither success nor failure.
var ErrUnknown = errors.New("the outcome is unknown")

// ErrForgotten comes with [ErrUnknown] if the log no longer has the entry's verdict, as after a purge.
var ErrForgotten = errors.New("the log has moved too far to tell")

// Propose puts an entry, which was prepared against base, into the log, and
// returns its verdict. The entry applies only to the repository that base is of,
// or, if base has none, to the next that is made.
//
// The verdict is always read from this replica's own state, which holds committed
// entries only. By the time Propose returns, snapshots include the entry.
func (r *Replica) Propose(ctx context.Context, base *wal.State, e wal.Entry) (wal.Verdict, error) {
	e.Since = base.Position
	return r.ProposeAfter(ctx, base, e, nil)
}

// ProposeAfter is Propose for a push that must not be logged unless prepare, if it
// is not nil, succeeds. An error of prepare's is returned as it is, and the push
// will then never be applied. The caller sets the entry's Since.
func (r *Replica) ProposeAfter(ctx context.Context, base *wal.State, e wal.Entry, prepare func() error) (wal.Verdict, error) {
	return r.ProposeIf(ctx, base, e, prepare, func(context.Context) error { return nil })
}

// ProposeIf is ProposeAfter for an entry that leaves only if allowed succeeds. That is
// called after every wait, as the last thing before the entry is submitted.
func (r *Replica) ProposeIf(
	ctx context.Context, base *wal.State, e wal.Entry, prepare func() error, allowed func(context.Context) error,
) (verdict wal.Verdict, err error) {
	begun := time.Now()
	defer func() { r.set.metrics.commit.Observe(time.Since(begun).Seconds()) }()
	if err := r.set.writable.Check(ctx, r.set.storage); err != nil {
		return wal.Verdict{}, err
	}
	if e.ChangesRefs() {
		if err := r.awaitBorrowed(ctx, base, false); err != nil {
			return wal.Verdict{}, err
		}
	}
	if err := r.checkRoom(ctx, &e); err != nil {
		return wal.Verdict{}, err
	}
	e.Generation = base.Generation
	if prepare != nil {
		// This is what keeps an entry out of the log until its pack is in the bucket.
		if err := prepare(); err != nil {
			return wal.Verdict{}, err
		}
	}
	if err := r.awaitRestore(ctx, &e); err != nil {
		return wal.Verdict{}, err
	}
	if e.Push != nil && len(e.Push.Updates) > fewUpdates {
		weight := int64(min(len(e.Push.Updates), maxUpdatesInFlight))
		if err := r.awaitTurn(ctx, weight); err != nil {
			return wal.Verdict{}, err
		}
		defer r.updatesInFlight.Release(weight)
	}
	seen, err := r.index.SurelyDated(ctx, base.Timeline.Latest.Position)
	if err != nil {
		return wal.Verdict{}, err
	}
	// The id is taken after those waits, during which it could have become void.
	proposal, err := r.stamp(base, e, seen)
	if err == nil && e.ChangesRefs() {
		err = r.set.losses.AdmitPush(ctx, base)
	}
	for stamps := 1; err == nil; stamps++ {
		if err := allowed(ctx); err != nil {
			return wal.Verdict{}, err
		}
		verdict, err = r.awaitVerdict(ctx, proposal)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			r.set.writable.Doubt()
		}
		if err == nil && verdict.Code == wal.Accepted && e.ChangesRefs() {
			err = r.awaitBorrowed(ctx, base, true)
		}
		if err != nil {
			return wal.Verdict{}, fmt.Errorf("%w: %w", ErrUnknown, err)
		}
		if verdict.Code != wal.Void || stamps == maxStamps {
			return verdict, nil
		}
		proposal, err = r.stamp(base, e, seen)
	}
	return wal.Verdict{}, err
}

// awaitTurn ends if storage is down. Otherwise each push in the line would find that out in its turn.
func (r *Replica) awaitTurn(ctx context.Context, weight int64) error {
	ctx, stop := r.set.storage.Wait(ctx)
	defer stop()
	if r.updatesInFlight.Acquire(ctx, weight) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (r *Replica) checkRoom(ctx context.Context, e *wal.Entry) error {
	if err := r.checkTail(ctx, e); err != nil {
		return err
	}
	switch {
	case e.Push != nil:
		return r.checkRoomForPush()
	case e.Restore != nil:
		return r.checkRoomForRestore()
	}
	return nil
}

// checkTail refuses an entry if the index is filling up behind a record that the bucket does not give back.
// Once it had been submitted, it could only time out.
func (r *Replica) checkTail(ctx context.Context, e *wal.Entry) error {
	least := minTailRoomBytes
	if e.ChangesRefs() || e.BeginUpload != nil {
		least = minTailRoomForPushBytes
	}
	r.mu.Lock()
	head := r.head
	r.mu.Unlock()
	if !head.Known() || head.Index.TailRoom() >= least {
		return nil
	}
	cost.Of(ctx).Pause()
	if link, damaged := r.set.commits.Unmended(ctx, r.repo); !link.IsZero() {
		return &loss.Error{Repo: r.repo, Link: link, Damaged: damaged}
	}
	return nil
}

// stamp ties an entry to the log of base, and gives it its time and an id.
func (r *Replica) stamp(base *wal.State, e wal.Entry, seen commit.Head) (wal.Proposal, error) {
	e.UnixMillis = r.set.now().UnixMilli()
	r.mu.Lock()
	e.ID = wal.EntryID{Stamp: r.head.Index.Position, Nonce: wal.NewNonce()}
	e.Label.Put(e.ID.Nonce[:])
	// A state remembers only recent fingerprints, so the entry names the newest state that
	// is known to continue base.
	if r.current != nil && r.current.state.Continues(base) {
		base = r.current.state
	}
	r.mu.Unlock()
	e.After = base.Fingerprint()
	if e.Push != nil {
		push := *e.Push
		push.Lead = base.LeadFor(decideTimeout)
		e.ID.Stamp += push.Lead
		e.Push = &push
	}
	if seen.Known() && base.Includes(seen.Index.Fingerprint()) {
		e.Seen = wal.TimeMark{Position: seen.Index.Position, Unix: seen.Reached().Unix()}
	}
	return wal.Propose(&e)
}

// awaitVerdict submits a proposal and watches the log for its verdict.
//
// The committer returns no verdict, only the head that its swap made. That head, or one
// from a peer or a poll, starts an advance (advance.go), which applies the new records
// and publishes the state. The state remembers the verdict, and publishing wakes this wait.
func (r *Replica) awaitVerdict(ctx context.Context, p wal.Proposal) (wal.Verdict, error) {
	cost.Of(ctx).Pause()
	timeout := decideTimeout + time.Duration(len(p.Bytes))*time.Second/slowBytesPerSecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	submitting, stopSubmitting := context.WithCancel(r.ctx)
	defer time.AfterFunc(submitGrace, stopSubmitting)

	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.head
	r.spawnLocked(func() { r.submit(submitting, p, known) })
	stopPolling := r.pollLocked()
	defer stopPolling()
	var (
		outcome wal.Outcome
		verdict wal.Verdict
		judge   *wal.State
	)
	decided := func() bool {
		if r.current != nil && outcome == wal.Pending {
			judge = r.current.state
			outcome, verdict = judge.OutcomeOf(p, known.Index.Position)
		}
		return outcome != wal.Pending
	}
	// A verdict can be read from a carried record, but is not given until that record is durable.
	// The head that Submit returns says so, and so does any later one.
	durable := func() bool { return decided() && r.current != nil && verdict.Position <= r.current.head.Index.Stored() }
	if !durable() {
		if err := r.waitLocked(ctx, durable); err != nil {
			return wal.Verdict{}, fmt.Errorf("no verdict from storage: %w", err)
		}
	}
	if outcome == wal.Forgotten {
		return wal.Verdict{}, ErrForgotten
	}
	stopPolling()
	r.mu.Unlock()
	defer r.mu.Lock()
	return verdict, r.Witness(ctx, judge)
}

// submit can ignore a failure. The entry may have been logged all the same, and only the
// log can tell.
func (r *Replica) submit(ctx context.Context, p wal.Proposal, known commit.Head) {
	head, committer, err := r.set.commits.Submit(ctx, r.repo, p, known)
	if err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if committer != r.set.config.Peers.Self() {
		r.noteCommitter(committer)
	}
	r.learnLocked(head)
}

// pollLocked reads the index now and then until it is stopped. Stop needs the lock too.
func (r *Replica) pollLocked() (stop func()) {
	var (
		timer   *time.Timer
		stopped bool
	)
	timer = time.AfterFunc(firstPoll, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if stopped {
			return
		}
		if r.index.SinceSent() >= pollGap/2 {
			r.index.Next()
		}
		r.startAdvanceLocked()
		timer.Reset(pollGap)
	})
	return func() {
		stopped = true
		timer.Stop()
	}
}

// Install makes a checkpoint of base the repository's. It reports whether the repository
// now has that one, or a rival's that is as new. Files is the keys that were written for it.
//
// A checkpoint is neither forwarded nor announced, so beside a busy committer it
// may time out, with [ErrUnknown]. That committer is the primary, and writes its own.
func (r *Replica) Install(ctx context.Context, base *wal.State, checkpoint wal.Checkpoint, files ...string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, decideTimeout)
	defer cancel()
	r.mu.Lock()
	applied, latest := r.current, r.head
	r.mu.Unlock()
	if applied == nil || !applied.state.Continues(base) {
		return false, nil
	}
	// The committer can check only a recent head, and under load the replica may lag.
	if _, _, err := latest.Index.RecordsAfter(ctx, applied.state.Fingerprint(), r.ReadFile); errors.Is(err, wal.ErrDiverged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	head, err := r.set.commits.Install(ctx, r.repo, checkpoint, latest, files...)
	if err != nil {
		return false, fmt.Errorf("install a checkpoint: %w: %w", ErrUnknown, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.learnLocked(head)
	return head.Index.Checkpoint.Position >= checkpoint.Position, nil
}
