package land

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	landCall = "land"
	// answerTimeout is how long a receiver waits for an answer, as for a push's verdict.
	answerTimeout = 12 * time.Second
	// A stacker that answers pings and nothing else is passed over after callTimeout. That is longer than its patience.
	callTimeout = patience + 2*time.Second
	// If all are slow, the next would only be its rival. It then has up to maxCallTime while the log moves, which leaves the next a turn.
	maxCallTime = answerTimeout - patience
	// A turn takes turnWrites. If the rest is too short for that, the stacker keeps it.
	turnWrites = 4
	// maxForwards is how many peers are tried before a server stacks by itself.
	maxForwards = 3
	// pollGap is how often a receiver reads the index, once it has no stacker to wait for.
	pollGap = 200 * time.Millisecond
	// An order that waits is in memory orderCopies times on each side: encoded, and either sealed or decoded.
	orderCopies  = 2
	orderPurpose = "order"
)

// An order is a landing as it travels to its stacker.
type order struct {
	Repo wal.Repo
	// Landing lacks its outcome.
	Landing wal.Landing
	Change
	Grant *auth.Grant
	// Signed is [auth.Grant.Signed].
	Signed string `cbor:",omitempty"`
	// Pack is a stored pack of objects that the repository lacks, and file is that pack, open.
	Pack []byte
	file *pack.File
	// from, unless nil, is another repository's objects, in a trial that is never sent.
	from *pack.Set
	// Upload, unless nil, has those objects instead. Lost says that the bucket was found to lack it.
	Upload *push.Upload `cbor:",omitempty"`
	lost   bool
	// Flattened is the commits of a source that has been flattened, that source first. See flatten.go.
	Flattened []git.ID `cbor:",omitempty"`
	// inherited is nil until [stack.inheritedOf] has read it.
	inherited successors
	// inspected is for a revert, so that it looks at each commit once.
	inspected inspection
	// Overtaken says that an event up to Checked keeps the landing from changing the branch. See late.go.
	Checked   wal.Position
	Overtaken bool
	// Age is the time since began when the order is sent, since servers' clocks differ.
	Age   time.Duration
	began time.Time
	// Waited is the same for sent, since when its receiver has waited for an answer. A first call leaves it out.
	Waited    time.Duration `cbor:",omitempty"`
	sent      time.Time
	lateAfter time.Duration
}

func (l *Lander) newOrder(repo wal.Repo, r Request) *order {
	return &order{Repo: repo, Change: r.Change, Grant: r.Grant, Checked: r.Since, began: r.Arrived, lateAfter: l.LateAfter, Landing: wal.Landing{
		Accounts: r.Accounts, Administers: r.Administers, Request: r.Identity, Landed: wal.Landed{Source: r.Source, Options: r.Options, Undoes: r.undoes},
	}}
}

func (o *order) encode() ([]byte, error) {
	o.Age, o.Waited = time.Since(o.began), time.Since(o.sent).Truncate(pollGap)
	if o.Grant != nil {
		o.Signed = o.Grant.Signed()
	}
	return cbor.Marshal(o)
}

// uploadAndSend is untilTried for a landing whose objects are too large to travel with it.
func (l *Lander) uploadAndSend(ctx context.Context, t Target, o *order, offer *push.Offer) (receipt *wal.Receipt, err error) {
	o.file = nil
	errUpload := offer.Upload(ctx, func(u *push.Upload) bool {
		o.Upload = u
		endTrial(ctx)
		receipt, err = l.untilTried(ctx, t, o)
		return err == nil && receipt.Verdict.Code == wal.Withdrawn && !baseHasMoved(receipt)
	})
	return receipt, cmp.Or(err, errUpload)
}

// untilTried sends a landing, and sends it again under a new id if the log says that it was withdrawn.
func (l *Lander) untilTried(ctx context.Context, t Target, o *order) (*wal.Receipt, error) {
	if err := l.Replicas.CheckWritable(ctx, o.Repo); err != nil {
		return nil, err
	}
	for begun := time.Now(); ; {
		s, err := t.Recent(ctx)
		if err != nil {
			return nil, err
		}
		o.Landing.Since = s.Position
		s.Release()
		if err := l.checkAge(ctx, o); err != nil {
			return nil, err
		}
		rand.Read(o.Landing.ID[:])
		sent := time.Now()
		receipt, err := l.send(ctx, o)
		// One that is withdrawn at once was not waiting for its turn, and would be again.
		if err != nil || receipt.Verdict.Code != wal.Withdrawn || time.Since(sent) < patience || time.Since(begun) > answerTimeout-patience {
			return receipt, err
		}
	}
}

// decoding takes names that are not UTF-8, and refuses a newer server's order that it would misread.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField}.DecMode()

// send has a landing answered, by whichever server can.
func (l *Lander) send(ctx context.Context, o *order) (*wal.Receipt, error) {
	defer phase.Begin(ctx, phase.Committing|phase.OnLog).End()
	o.sent = time.Now()
	body, err := o.encode()
	if err := cmp.Or(err, cost.Of(ctx).Reserve(orderPurpose, orderCopies*int64(len(body))), hangup.Check(ctx)); err != nil {
		return nil, err
	}
	endSparing, err := cost.Spare(ctx)
	if err != nil {
		return nil, err
	}
	defer endSparing()
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithTimeout(cost.With(ctx, cost.Free{}), answerTimeout)
	defer cancel()
	ctx, done := l.Replicas.LimitWrite(ctx)
	defer done()
	r := l.Replicas.Open(o.Repo)
	defer r.Close()
	var tried []cluster.Member
	for hangup.Check(ctx) == nil {
		if time.Since(o.began)-o.Age > pollGap {
			if body, err = o.encode(); err != nil {
				break
			}
		}
		to, wait := l.nextStacker(o.Repo, tried), pollGap
		err = l.call(ctx, to, body, r.LastMoved)
		switch {
		case err == nil:
		case to == l.peers.Self():
			tried = nil
		default:
			tried = append(tried, to)
			wait = 0
		}
		switch outcome, receipt, judge := awaitAnswer(ctx, r, &o.Landing, wait); outcome {
		case wal.Decided:
			if err := r.Vouch(ctx, judge, receipt); err != nil {
				return nil, err
			}
			return receipt, nil
		case wal.Forgotten:
			return nil, replica.Unknown(errors.New("the log has moved too far to tell"))
		case wal.Pending:
		}
	}
	// A log that still moves shows that the store takes writes, and a doubt would slow every repository.
	if time.Since(o.sent) >= answerTimeout && time.Since(r.LastMoved()) > answerTimeout/2 {
		l.Replicas.DoubtWritable(o.Repo, o.sent)
	}
	return nil, replica.Unknown(fmt.Errorf("no answer to a landing: %w", cmp.Or(err, hangup.Check(ctx))))
}

// nextStacker prefers the repository's committer, which is the first to know each new value of a branch.
func (l *Lander) nextStacker(repo wal.Repo, tried []cluster.Member) cluster.Member {
	for _, m := range l.peers.Rank(string(repo)) {
		if len(tried) < maxForwards && !slices.Contains(tried, m) {
			return m
		}
	}
	return l.peers.Self()
}

// call returns once a stacker has seen the landing's answer in the log, or has failed.
func (l *Lander) call(ctx context.Context, to cluster.Member, body []byte, lastMoved func() time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(maxCallTime, func() {
		if turnWrites*l.Replicas.LastSwapTime() < answerTimeout-maxCallTime {
			cancel()
		}
	}).Stop()
	defer time.AfterFunc(patience, func() {
		defer cancel()
		l.Replicas.AllAreSlow() // So that it knows by the time that it is asked again.
		for wait := callTimeout - patience; wait > 0 && clock.Sleep(ctx, wait) && l.Replicas.AllAreSlow(); {
			wait = callTimeout - time.Since(lastMoved())
		}
	}).Stop()
	if to == l.peers.Self() {
		_, err := l.serve(ctx, to, body)
		return err
	}
	defer l.watchdog.Watch(to, cancel)()
	_, err := l.peers.Call(cluster.Alone(ctx), to, landCall, body) // A stacker that wakes from a pause must see that this has left.
	if err == nil {
		l.watchdog.Heard(to)
	}
	return err
}

// awaitAnswer looks for a landing's answer in the replica, and waits a little if it is not there.
// Judge is the state that had it.
func awaitAnswer(
	ctx context.Context, r *propose.Proposer, landing *wal.Landing, wait time.Duration,
) (outcome wal.Outcome, receipt *wal.Receipt, judge *wal.State) {
	await := func(wait time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		s, err := r.Await(ctx, func(s *wal.State) bool {
			if outcome == wal.Pending && s.Position >= landing.Since {
				outcome, receipt = s.Answer(landing)
				judge = s
			}
			return outcome != wal.Pending
		})
		if err == nil {
			s.Release()
		} else {
			clock.Sleep(ctx, wait) // The replica may fail at once.
		}
	}
	await(0)
	if outcome == wal.Pending {
		r.BeginConfirm()
		await(wait)
	}
	return outcome, receipt, judge
}

// serve is the stacker's side of a call.
func (l *Lander) serve(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	o := new(order)
	err := decoding.Unmarshal(body, o)
	if err == nil && len(o.Pack) > 0 {
		o.file, err = pack.Open(o.Pack)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed landing: %w", err)
	}
	o.began, o.sent, o.lateAfter = time.Now().Add(-o.Age), time.Now().Add(-o.Waited), l.LateAfter
	if o.Signed != "" {
		o.Grant = o.Grant.RestingOn(o.Signed)
	}
	call := ctx
	ctx, refuse := context.WithCancel(ctx)
	defer refuse()
	ctx, done := l.TakeTurns(ctx, branch{repo: o.Repo}.owner(), "orders")
	defer done()
	// The order is already in memory, so it cannot wait long for room. Its receiver will try another server.
	full := time.AfterFunc(pollGap, refuse)
	err = cost.Of(ctx).Reserve(orderPurpose, orderCopies*int64(len(body)))
	full.Stop()
	if err == nil {
		err = l.prepare(ctx, o)
	}
	if err != nil {
		return nil, err
	}
	endTrial(ctx)
	return nil, l.wait(ctx, o, func() bool { return hangup.Check(call) != nil })
}

// prepare does what could otherwise hold up a stack: it catches up with the receiver, and reads the
// branch's history back to where the source left it.
func (l *Lander) prepare(ctx context.Context, o *order) error {
	r := l.Replicas.Open(o.Repo)
	defer r.Close()
	s, err := r.Recent(ctx)
	if err == nil && s.Position < o.Landing.Since {
		s.Release()
		s, err = r.Confirm(ctx)
	}
	if err != nil {
		return err
	}
	defer s.Release()
	_ = o.catchUp(ctx, s) // As below.
	if k, err := l.newStack(ctx, s, o.Branch); err == nil && o.Strategy != Edit && !k.tip.id.IsZero() {
		if d, err := k.newDraft(o); err == nil {
			// The stack will meet any failure again, and log it.
			if p, err := k.part(d, o.Source); err == nil && len(p.own) > 0 {
				_, _ = k.landedAs(d, o, p)
			}
		}
	}
	return nil
}
