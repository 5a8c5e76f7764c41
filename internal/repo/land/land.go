// Package land merges changes into a branch on the server, so that those who want to
// change one branch need not race each other. A landing takes these steps:
//
//  1. Its receiver checks its objects, and tries it on the branch as it is (judge.go). That is where
//     its sender pays for the work, and where most refusals and every dry run end.
//  2. The receiver gives it an id, and sends it to the branch's stacker (send.go).
//  3. The stacker merges all the landings that are waiting, each onto the one before (stack.go), and
//     logs them as one push, with an ordinary check of the old value (stacker.go).
//  4. The receiver reads the answer to that id from its own replica.
//
// One that waits for its checks is logged after the first step. Once they pass, any server takes the others (wait.go).
// If its branch has a merge queue, it is merged into a candidate instead, and lands when that has passed (queue.go).
//
// Any server can be the stacker, and a landing may be sent to several. The log answers
// an id only once (wal.Stack), so a rival wastes work and nothing more.
package land

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// RefPrefix and the short name of a branch make the ref to which Git pushes a landing.
	RefPrefix = auth.LandingPrefix
	// LiteralOption is the push option with which such a ref is a ref like any other.
	LiteralOption = "no-landing"
	// Objects of up to maxSentBytes in all travel with their landing. More are uploaded first, and linked by the stack that accepts it.
	maxSentBytes = 1 << 20
)

// A Strategy says what commits a landing makes.
type Strategy string

const (
	// Merge makes a merge commit, unless the branch can simply move forward to the source.
	Merge Strategy = "merge"
	// Rebase makes the source's commits again on top of the branch, and drops those that then change nothing.
	Rebase Strategy = "rebase"
	// Squash makes one commit with all of the source's changes.
	Squash Strategy = "squash"
	// FastForward refuses a source that does not descend from the branch.
	FastForward Strategy = "fast-forward"
	// Edit makes one commit from [Change.Edits], and has no source.
	Edit Strategy = "edit"
)

// ParseStrategy reads a client's choice. The default is [Merge].
func ParseStrategy(text string) (Strategy, error) {
	strategy := cmp.Or(Strategy(text), Merge)
	if !slices.Contains([]Strategy{Merge, Rebase, Squash, FastForward}, strategy) {
		return "", errors.New("the strategy must be merge, rebase, squash or fast-forward")
	}
	return strategy, nil
}

// A Change is what is to be landed, and how.
type Change struct {
	// Branch is a full ref name. The branch must exist.
	Branch   string
	Strategy Strategy
	Source   git.ID
	// Old, unless nil, is the value that the branch must have.
	Old *git.ID
	// Message, Author and Committer are for the commits that the server makes, and may be empty.
	Message           string
	Author, Committer git.Ident
	// Undated says that the sender gave the committer no time, so each commit has that at which it is made. It is set from format 10 on.
	Undated bool `cbor:",omitempty"`
	Edits   []compose.Edit
	// Base, unless zero, is the tree that Edits were made against. They may touch nothing that has changed since.
	Base git.ID
	// Patch, unless empty, made the first Patched of Edits from Base. If those paths have changed it is applied again, and the rest overwrite.
	Patch   string `cbor:",omitempty"`
	Patched int    `cbor:",omitempty"`
}

// A Request is a landing. Unless it has a Pack or is From elsewhere, its source is in
// the repository, and its caller has confirmed the replica.
type Request struct {
	Change
	// Undo, unless nil, takes the place of a source and a strategy. See revert.go.
	Undo *Undo
	// PushedTo is the name under [RefPrefix] by which Git asked for the landing, if it did.
	PushedTo string
	// Pack is a Git pack with what the repository lacks of the source.
	Pack io.Reader
	// From is the objects of another repository, which has the source.
	From     *pack.Set
	Progress func(string)
	Options  []string
	// Identity may be zero.
	Identity wal.Request
	DryRun   bool
	// Waits has the landing only logged, and made once its checks pass. WaitingRef is then a branch whose value is the
	// source. It is empty if the request brings its source, which then gets a [wal.KeptRef].
	Waits      bool
	WaitingRef string
	// Fork, unless nil, is the branch of From whose value is the source. A landing that waits is dropped if that moves.
	Fork *ForkBranch
	// Again, unless zero, is the position of the wait that a push is to follow. See question.go.
	Again wal.Position
	// undoes is as in a [wal.Landed].
	undoes git.ID
	// Since, unless zero, is the earliest position that is known for the request, and Arrived is when this server got it. See late.go.
	Since   wal.Position
	Arrived time.Time
	// Grant and Accounts are the sender's, and Administers is as in a [wal.Landing].
	Grant       *auth.Grant
	Accounts    []wal.Account
	Administers bool
}

// A Result is the branch after a landing. That of a dry run has only the tree, and the position at which it was tried.
// That of a landing that waits has its position, and its source as the id.
type Result struct {
	Position wal.Position
	ID, Tree git.ID
	// NoChange is nil if the landing has changed the branch, or would.
	NoChange *wal.NoChange
}

// A Target is a repository as the sender of a landing may use it.
type Target interface {
	push.Target
	// Charge charges for the bytes that a landing adds, and calls send if there is room.
	Charge(ctx context.Context, bytes int64, send func() error) error
}

// Peers is what a Lander needs of a [cluster.Cluster].
type Peers interface {
	commit.Peers
	cluster.Pinger
}

// Config is what a Lander depends on.
type Config struct {
	Replicas *propose.Set
	// Revoked fails for a token that is revoked, or may be, or whose key has been removed.
	Revoked func(context.Context, *auth.Grant) error
	// Ended says why a token is no longer valid, or else nothing. It fails if it cannot tell.
	Ended func(_ context.Context, _ *auth.Grant, _ []auth.Signer, validAt time.Time) (reason string, _ error)
	// InFlight runs a change that a revocation of one of the tokens must wait for.
	InFlight func(_ context.Context, change func(context.Context) error, _ ...*auth.Grant) error
	// Mark stores a marker by which servers find a repository's waiting landings, and returns its id.
	Mark func(context.Context, *wal.State) (string, error)
	// TakeTurns returns a context in which one part of a stacker's work is metered, until done. It ends if the work is cut off.
	TakeTurns func(ctx context.Context, owner, part string) (_ context.Context, done func())
	Limits    ingest.Limits
	Now       func() time.Time
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// A Lander is one server's part in landings, as their receiver and as their stacker.
type Lander struct {
	Config
	// LateAfter is how long edits may race others for the same files. Those that race must all land, even while the store
	// is slow, and nothing but time tells them from those whose client has gone without a word. Tests may shorten it before any use.
	LateAfter time.Duration
	// MaxAge is how long a landing may lie in this server before it is sent on. Tests may shorten it too.
	MaxAge time.Duration

	peers    Peers
	watchdog *cluster.Watchdog
	lines    lines
	stalls   stalls
	stacks   *prometheus.CounterVec
	stacked  prometheus.Counter

	ctx  context.Context
	stop context.CancelFunc
	work sync.WaitGroup

	mu       sync.Mutex
	stackers map[branch]*stacker
	// manners has those of the queues that this server has lately built for, by branch.
	manners *lru.Cache
	// troubled has the troubles of the repositories whose waiting landings it has lately tried.
	troubled *lru.Cache
}

// A branch is a ref of a repository.
type branch struct {
	repo wal.Repo
	name string
}

func (b branch) owner() string { return path.Dir(string(b.repo)) }

// New returns a Lander, which must be closed before its replicas are.
func New(config Config) *Lander {
	l := &Lander{Config: config, LateAfter: answerTimeout, MaxAge: wal.LandingLifetime, stackers: make(map[branch]*stacker)}
	l.manners, _ = lru.New(maxMannered) // The size is positive.
	l.troubled, _ = lru.New(maxMannered)
	l.peers, l.watchdog = config.Replicas.Peers()
	l.ctx, l.stop = context.WithCancel(bucket.WithCaller(context.Background(), bucket.Urgent))
	l.stalls.beat = time.Now()
	l.work.Go(func() { l.stalls.watch(l.ctx) })
	metrics := promauto.With(config.Metrics)
	l.stacks = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "kedge_stacks_total", Help: "Stacks of landings that this server proposed, by whether they applied.",
	}, []string{"applied"})
	l.stacked = metrics.NewCounter(prometheus.CounterOpts{
		Name: "kedge_stacked_landings_total", Help: "Landings that this server's stacks answered.",
	})
	l.peers.Handle(landCall, l.serve)
	return l
}

// Close abandons the landings that are waiting here. Their receivers send them elsewhere.
func (l *Lander) Close() {
	l.mu.Lock()
	l.stop()
	l.mu.Unlock()
	l.work.Wait()
}

// Do lands a change.
//
// If the error wraps [replica.ErrUnknown], it may have landed, or may yet. After any other
// error it has not and never will. A [*Refusal] or a [*push.Refusal] is the client's fault.
func (l *Lander) Do(ctx context.Context, t Target, r Request) (result Result, err error) {
	if err = l.complete(&r); err == nil && r.Undo != nil {
		err = l.makeRevert(ctx, t, &r)
	}
	if err := cmp.Or(err, push.CheckOptions(r.Options)); err != nil {
		return result, err
	}
	if t.Format() < wal.Format10 {
		r.Undated, r.Fork, r.undoes = false, nil, git.ID{}
	}
	offer, err := l.receive(ctx, t, r)
	if err != nil {
		return result, err
	}
	defer offer.Close()
	o := l.newOrder(t.Repo(), r)
	o.file = offer.File()
	o.Landing.Actor, o.Landing.Agent = r.Grant.Subject, r.Grant.Agent
	if t.Format() >= wal.Format9 {
		o.Landing.RequestName = phase.RequestID(ctx)
	}
	var (
		adds     int64
		landedAs git.ID
		asks     bool
	)
	err = t.WithSnapshot(ctx, t.Recent, nil, func(s *replica.Snapshot) (err error) {
		if err := cmp.Or(r.checkHash(s), r.checkNamesNoRef(s)); err != nil {
			return err
		}
		if result, asks, err = l.answerQuestion(ctx, s, o, r); asks || err != nil {
			return err
		}
		if err := r.checkRoomForCandidates(s); err != nil {
			return err
		}
		k, err := l.judge(ctx, t, s, o, r, r.DryRun)
		if err == nil {
			result = Result{Position: s.Position, Tree: k.tip.Tree, NoChange: k.last.noChange}
			adds = k.bytes
			landedAs = k.last.landedAs()
		}
		return err
	})
	if err == nil && r.DryRun && r.Waits && r.WaitingRef == "" && !asks && landedAs.IsZero() {
		err = asUnlandable(offer.TryLFS(ctx, r.lfsTerms()))
	}
	// The API's requests to wait are always logged, since they may have keys.
	if err != nil || r.DryRun || asks || (r.Waits && r.PushedTo != "" && !landedAs.IsZero()) {
		return result, err
	}
	endTrial(ctx)
	if r.Waits {
		return l.chargeAndWait(ctx, t, o, r, offer, adds, landedAs)
	}
	options := push.OptionBytes(r.Options)
	send := func(o *order, offer *push.Offer) (*wal.Receipt, error) {
		return l.sendOffer(ctx, t, o, offer, adds, options)
	}
	var receipt *wal.Receipt
	if r.Strategy == Squash && offer.Exceeds(maxSentBytes) {
		receipt, err = l.sendFlat(ctx, t, o, send)
	} else {
		receipt, err = send(o, offer)
	}
	switch {
	case err != nil:
		return Result{}, err
	case receipt.Verdict.Code != wal.Accepted:
		return Result{}, RefusalOf(receipt)
	}
	phase.Of(ctx).Note(slog.Uint64("position", uint64(receipt.Verdict.Position)))
	// Below format 9 the log does not say, and the trial's word stands. So it does for a repeat, whose stacker may have yet
	// to learn of a raise: only a rewrite of the branch could have let that land, and it would then have been refused.
	if receipt.NoChange != nil || (t.Format() >= wal.Format9 && landedAs.IsZero()) {
		result.NoChange = receipt.NoChange
	}
	return Result{Position: receipt.Verdict.Position, ID: receipt.New, NoChange: result.NoChange}, nil
}

// sendOffer has a landing answered, and charges for its objects and its options.
func (l *Lander) sendOffer(ctx context.Context, t Target, o *order, offer *push.Offer, objectBytes, optionBytes int64) (receipt *wal.Receipt, _ error) {
	if offer.Exceeds(maxSentBytes) {
		err := t.Charge(ctx, optionBytes, func() (err error) { // The upload is charged for as it is stored.
			receipt, err = l.uploadAndSend(ctx, t, o, offer)
			return err
		})
		return receipt, err
	}
	if o.file != nil {
		o.Pack = o.file.Bytes()
	}
	err := t.Charge(ctx, objectBytes+optionBytes, func() (err error) {
		receipt, err = l.untilTried(ctx, t, o)
		return err
	})
	return receipt, err
}

// checkHash refuses a landing that has an id of the other hash.
func (r *Request) checkHash(s *replica.Snapshot) error {
	if err := s.ObjectHash.Admit(r.Source, *cmp.Or(r.Old, new(git.ID))); err != nil && !s.HashIsOpen() {
		return &Refusal{Verdict: wal.Verdict{Code: wal.OtherHash}, Reason: err.Error()}
	}
	return nil
}

// checkNamesNoRef refuses a push to a name that a stored ref has too. It may be a mirror's update of that ref.
func (r *Request) checkNamesNoRef(s *replica.Snapshot) error {
	if r.PushedTo == "" {
		return nil
	}
	if _, stored, err := s.Refs.Get(r.PushedTo); !stored {
		return err
	}
	return unlandable("%s", StoredRefAdvice(r.PushedTo))
}

// StoredRefAdvice is the reason for that refusal.
func StoredRefAdvice(name string) string {
	return name + " is a stored ref here: to land, delete it first; to update it, add -o " + LiteralOption
}

// endTrial gives back the processor, and the memory that a landing does not need while it waits.
func endTrial(ctx context.Context) {
	releaseTrial(ctx)
	cost.Of(ctx).Pause()
}

func releaseTrial(ctx context.Context) {
	for _, purpose := range []string{draftPurpose, linePurpose, stackPurpose, pack.HeldBodies} {
		cost.Of(ctx).Release(purpose)
	}
}

// IsBranch reports whether a ref can take landings.
func IsBranch(name string) bool {
	return git.CheckRefName(name) == nil && strings.HasPrefix(name, "refs/heads/")
}

// complete checks the form of a request, and gives it a committer.
func (l *Lander) complete(r *Request) (err error) {
	if !IsBranch(r.Branch) {
		return unlandable("%.200q is not the name of a branch", r.Branch)
	}
	if r.Committer == nil {
		r.Committer, err = compose.Ident(compose.DefaultName(r.Grant.Subject), "", l.Now().UTC())
		r.Undated = true
	}
	return explain(err)
}

// receive checks the objects that a request brings. It returns nil if it brings none.
func (l *Lander) receive(ctx context.Context, t Target, r Request) (*push.Offer, error) {
	if r.From != nil {
		err := t.WithSnapshot(ctx, t.Confirm, nil, func(s *replica.Snapshot) error {
			if err := r.checkHash(s); err != nil {
				return err
			}
			// No condemned object is left out, since it may be gone before the pack is checked.
			d := newDraft(ctx, s.ObjectHash, s.Live(ctx), r.From, nil)
			err := d.collect(r.Source)
			if err == nil {
				var data []byte
				data, err = packOf(d.hash, d.objects)
				r.Pack = bytes.NewReader(data)
			}
			return explain(err)
		})
		if err != nil {
			return nil, err
		}
	}
	if r.Pack == nil {
		return nil, nil
	}
	return push.Receive(ctx, t, push.Request{Actor: r.Grant.Subject, Pack: r.Pack, Limits: l.Limits, Progress: r.Progress}, r.Source)
}

// Contended reports whether landings have just changed a branch, or have failed to. A push would then lose a race, or make them lose another.
func (l *Lander) Contended(s *wal.State, name string) bool {
	// An event has the time of its proposal, and the next stack's is known two commits later.
	const maxEvents, stackWrites = 1024, 6
	if lost := s.Pushes.LostStack; lost.Branch == name && s.Awaits(lost) {
		return true
	}
	lately := max(time.Second, stackWrites*l.Replicas.LastSwapTime())
	events := s.Events()
	for _, e := range slices.Backward(events[max(0, len(events)-maxEvents):]) {
		if len(e.Updates) == 1 && e.Updates[0].Name == name {
			return len(e.Landed) > 0 && l.Now().Sub(time.UnixMilli(e.UnixMillis)) < lately
		}
	}
	return false
}
