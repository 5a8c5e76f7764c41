package propose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// decideTimeout is how long a proposer waits for a verdict, plus the time that the
	// entry's bytes need at slowBytesPerSecond. Clients are promised that limit.
	decideTimeout      = 12 * time.Second
	slowBytesPerSecond = 1 << 20
	// briefOutage is the longest that only delays a request.
	briefOutage = 5 * time.Second
	// submitGrace lets a forwarded call finish when the verdict has arrived before its
	// answer, because cancelling a call closes its connection.
	submitGrace = 50 * time.Millisecond
	// A server that reaches no peer learns that a record is durable only from the next swap. On a slow store that is a whole
	// write later, so it looks once in each lonePatience. A crowd's records come sooner than that.
	lonePatience = 500 * time.Millisecond
)

// ErrForgotten is the [replica.ErrUnknown] of an entry whose verdict the log no longer has, as after a purge.
var ErrForgotten = replica.Unknown(errors.New("the log has moved too far to tell"))

// decide sends a proposal to the committer, and watches the log for its verdict.
//
// The committer returns no verdict, only the head that its swap made. That head, or one
// from a peer or a poll, has the replica apply the new records. Its state, which holds
// committed entries only, remembers the verdict.
func (p *Proposer) decide(ctx context.Context, proposal wal.Proposal) (_ wal.Verdict, err error) {
	deciding, cancel := context.WithTimeout(ctx, decideTimeout+time.Duration(len(proposal.Bytes))*time.Second/slowBytesPerSecond)
	defer cancel()
	deciding, stop := p.set.storage.WaitForWrite(deciding) // Its waits share what is left of the request's budget.
	defer stop()
	defer func(begun time.Time) {
		if err != nil && (errors.Is(err, bucket.ErrUnavailable) || time.Since(begun) >= decideTimeout/2) {
			p.set.DoubtWritable(p.Repo(), begun)
		}
		bucket.SpendOver(ctx, min(briefOutage+2*p.set.LastSwapTime(), bucket.GiveUpAfter), begun, err)
	}(time.Now())
	sending, stopSending := context.WithCancel(p.Context())
	defer time.AfterFunc(submitGrace, stopSending)

	known, _ := p.Latest()
	defer func() {
		if err != nil {
			ReportUndecided(ctx, p.set.settler(p.Repo(), proposal, known.Index.Position))
		}
	}()
	signed := p.signBeside(deciding, known.Index)
	sent := time.Now()
	unanswered, answered := context.WithCancel(deciding)
	defer answered()
	timeline := phase.Of(ctx)
	if span := timeline.SpanContext(); span.IsValid() {
		sending = trace.ContextWithSpanContext(sending, span)
	}
	var answeredAt atomic.Pointer[time.Time]
	defer func() {
		if at := answeredAt.Load(); at != nil {
			timeline.Add(phase.Applying, time.Since(*at))
		}
	}()
	p.set.tasks.Go(func() {
		defer answered()
		_ = guard.Run(func() error { p.send(sending, proposal, known, timeline); return nil }) // Only the log can tell what became of it.
		answeredAt.Store(new(time.Now()))
	})
	var (
		outcome wal.Outcome
		verdict wal.Verdict
		judge   *wal.State
	)
	err = p.Watch(deciding, func(state *wal.State, _ *wal.Index) bool {
		if outcome == wal.Pending {
			judge = state
			outcome, verdict = state.OutcomeOf(proposal, known.Index.Position)
		}
		return outcome != wal.Pending
	})
	var look errgroup.Group
	if err == nil && outcome == wal.Decided && verdict.Code == wal.Accepted && len(proposal.Uploads) > 0 {
		look.Go(guard.Func(func() error { return p.lookFor(deciding, proposal.Uploads) }))
	}
	defer func() { err = cmp.Or(look.Wait(), err) }()
	if err == nil {
		err = p.awaitDurable(deciding, unanswered, verdict.Position)
	}
	if err != nil {
		return wal.Verdict{}, fmt.Errorf("no verdict from storage: %w", err)
	}
	look.Go(guard.Func(signed))
	if outcome == wal.Forgotten {
		// Another skip may have come first. If this one landed after its answer, the client's next change would lose its verdict.
		_ = p.Watch(unanswered, func(_ *wal.State, index *wal.Index) bool { return !proposal.CanSkipFrom(index.Position) })
		return wal.Verdict{}, ErrForgotten
	}
	return verdict, p.witness(deciding, judge, sent)
}

// awaitDurable returns nil once the records up to a position have been written. A verdict can be read from a carried record,
// but is not given before then. The committer's head says so, and so does any later one. If none has come when expecting
// ends, the bucket is asked: a quiet log's index carries its last record for good.
func (p *Proposer) awaitDurable(ctx, expecting context.Context, position wal.Position) error {
	isStored := func(_ *wal.State, index *wal.Index) bool { return position <= index.Stored() }
	for p.set.peers.Isolated() && expecting.Err() == nil {
		brief, cancel := context.WithTimeout(expecting, lonePatience)
		err := p.Watch(brief, isStored)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			break
		}
		if head, _ := p.Latest(); position <= head.Index.Position && p.set.commits.IsDurable(expecting, p.Repo(), head.Index) {
			return nil
		}
	}
	_ = p.Watch(expecting, isStored) // The latest head decides.
	return p.makeDurable(ctx, position)
}

func (p *Proposer) makeDurable(ctx context.Context, position wal.Position) error {
	if head, _ := p.Latest(); position > head.Index.Stored() {
		return p.set.commits.MakeDurable(ctx, p.Repo(), head.Index)
	}
	return nil
}

// send can ignore a failure. The entry may have been logged all the same, and only the log can tell.
func (p *Proposer) send(ctx context.Context, proposal wal.Proposal, known commit.Head, timeline *phase.Timeline) {
	sent := time.Now()
	if !p.set.commits.IsFirst(p.Repo(), proposal, known) && !proposal.Barrier {
		defer p.ExpectVerdict(proposal.ID, p.set.commits.SwapTime())()
	}
	if head, committer, err := p.set.commits.Submit(ctx, p.Repo(), proposal, known); err == nil {
		timeline.Add(phase.Forwarding, time.Since(sent)-head.Held())
		swapping := cmp.Or(head.Took(), head.Held()) // A swap that was given up, and then found to have landed, is not timed.
		timeline.Add(phase.Queued, head.Held()-swapping)
		timeline.Add(phase.Swapping, swapping)
		timeline.Note(slog.String("committer", committer.Name))
		p.Learn(head, committer)
	}
}

// Warn says that an entry is about to be submitted, so that a quiet log's committer can get ready.
func (p *Proposer) Warn() {
	if head, _ := p.Latest(); head.Known() && len(head.Index.Unsettled) > 0 && !p.Busy() {
		p.set.tasks.Go(func() { p.set.commits.Warn(p.Context(), p.Repo(), head) })
	}
}

// witness is [replica.Replica.Witness], but needs no read if this server made the swap.
func (p *Proposer) witness(ctx context.Context, state *wal.State, since time.Time) error {
	if swapped := p.swapped.Load(); swapped != nil && swapped.Includes(state.Fingerprint()) {
		return nil
	}
	return p.Witness(ctx, state, since)
}

// Vouch returns nil once a receipt that was found in a state may be given to a client. It is for those who did not
// propose the entry, and so have not waited for what [Proposer.Submit] does. Any error is a [replica.ErrUnknown].
func (p *Proposer) Vouch(ctx context.Context, state *wal.State, receipt *wal.Receipt) error {
	begun := time.Now()
	err := p.witness(ctx, state, begun)
	if err == nil {
		err = p.makeDurable(ctx, receipt.Verdict.Position)
	}
	if head, _ := p.Latest(); err == nil && head.Index.Swaps == 1 {
		err = p.ensureName(ctx)
	}
	if errors.Is(err, bucket.ErrUnavailable) {
		p.set.DoubtWritable(p.Repo(), begun)
	}
	if err != nil {
		return replica.Unknown(err)
	}
	return nil
}
