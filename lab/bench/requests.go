package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// What the field's rarer clients ask for.
const (
	// A client that is far behind lacks between so many commits of the history.
	minBehind, maxBehind = 1_000, 10_000
	deepenCommits        = 50
	lazyBlobs            = 100
)

// errUnanswered marks a push that may or may not take effect.
var errUnanswered = errors.New("no verdict")

// clients run git's commands and check the answers: by imitation, or with the
// real program.
type clients interface {
	// push is git push --force of next to b, or its deletion if next is nil. If
	// retried, an earlier push of next may have landed.
	push(ctx context.Context, remote client.Remote, b *branch, next *gen.Commit, retried bool) outcome
	read(ctx context.Context, remote client.Remote, q query) outcome
}

// A query is one git fetch or git clone.
type query struct {
	kind report.Kind
	view string
	// ref is empty if the client asks by id: for blobs, or else for Want.
	ref   string
	blobs []wire.ID
	// Fetch.Want is nil if ref must not exist.
	gen.Fetch
	// moved is set if ref may move on from Want during the query. It returns the
	// commit that was listed instead, unless that cannot be right.
	moved func(listed wire.ID) (*gen.Commit, error)
	// listed, unless nil, may be called once the ref is free to move.
	listed func()
	// compare asks the generator to keep the whole listing, and to check it.
	compare bool
	whole   listing
}

func (q *query) isClone() bool { return q.Have == nil && q.Want != nil && q.blobs == nil }

// accept checks the value that the server gave for q.ref, which becomes q.Want.
func (q *query) accept(listed wire.ID) (err error) {
	switch {
	case q.moved != nil:
		q.Want, err = q.moved(listed)
	case listed != idOf(q.Want):
		err = stale(q.ref, listed, q.Want)
	}
	return err
}

// check checks the objects that the query brought.
func (q *query) check(model *gen.Repository, answer gen.Answer) error {
	if q.blobs != nil {
		return model.CheckBlobs(q.blobs, answer.Pack)
	}
	return model.Check(q.Fetch, answer)
}

// checked returns the outcome of a fetch of tip, once its pack was checked.
func (o outcome) checked(tip *gen.Commit, check func() error) outcome {
	if o.err == nil {
		if err := check(); errors.Is(err, errOwnMachine) {
			o.err = err
		} else if err != nil {
			o.err = wrong("the pack for %s: %w", tip.ID, err)
		}
	}
	return o
}

func stale(ref string, listed wire.ID, acknowledged *gen.Commit) error {
	return wrong("%s was listed as %s after %s was acknowledged", ref, listed, idOf(acknowledged))
}

// newQuery returns a read of b, as it is now, in the way that kind names.
func (w *workspace) newQuery(random *rand.Rand, kind report.Kind, b *branch) query {
	if kind == report.FullClone && !w.load.LeavesMain && w.leads() {
		oldest := w.acknowledged.Load()
		moved := func(listed wire.ID) (*gen.Commit, error) { return w.mainAt(listed, oldest) }
		return query{kind: kind, view: w.main.view, ref: gen.Main, Fetch: gen.Fetch{Want: oldest}, moved: moved}
	}
	q := query{kind: kind, view: b.view, ref: b.ref, Fetch: gen.Fetch{Want: b.tip}}
	switch kind {
	case report.Fetch:
		q.Have = b.base
	case report.FetchByID, report.OldByID:
		q.ref, q.Have = "", b.tip.Parent
	case report.Behind:
		q.Have = w.Model.Behind(int(minBehind * math.Pow(maxBehind/minBehind, random.Float64())))
	case report.Deepen:
		q.Have, q.HaveShallow, q.Depth = b.tip, true, 1+deepenCommits
	case report.Unshallow:
		q.Have, q.HaveShallow, q.Depth = b.tip, true, gen.InfiniteDepth
	case report.Blobs:
		q.ref, q.blobs, q.Filter = "", w.Model.Blobs(random, b.tip, lazyBlobs), "blob:none"
	case report.Shallow, report.GreedyClone:
		q.Depth = 1
	case report.Blobless, report.Checkout:
		q.Depth, q.Filter = 1, "blob:none"
	case report.Sparse:
		q.Depth, q.Filter = 1, w.sparses.all[w.sparses.zipf.Draw(random)].Filter()
	}
	return q
}

func (w *workspace) push(ctx context.Context, server int, b *branch, next *gen.Commit, retried bool) outcome {
	return w.clients.push(ctx, w.remote(server, b.view), b, next, retried)
}

// read may call release once it no longer needs b.
func (w *workspace) read(ctx context.Context, server int, b *branch, kind report.Kind, release func()) outcome {
	q := w.newQuery(newRandom(), kind, b)
	q.listed = release
	return w.ask(ctx, server, q)
}

func (w *workspace) ask(ctx context.Context, server int, q query) outcome {
	through := w.clients
	if w.load.Field.GitClones && q.isClone() && q.Depth == 1 {
		through = w.git
	}
	q.compare = rand.Float64() < w.load.CompareShare
	q.whole.active = w.load.Active
	return through.read(ctx, w.remoteFor(server, q), q)
}

func (w *workspace) remoteFor(server int, q query) client.Remote {
	remote := w.remote(server, q.view)
	if q.kind == report.Sparse {
		remote.Token = w.sparses.token
	}
	return remote
}

// mainAt returns the commit that the default branch was listed at, if it was
// pushed there and is no older than oldest.
func (w *workspace) mainAt(listed wire.ID, oldest *gen.Commit) (*gen.Commit, error) {
	for c := w.attempted.Load(); c != oldest.Parent; c = c.Parent {
		if c.ID == listed {
			return c, nil
		}
	}
	return nil, stale(gen.Main, listed, oldest)
}
