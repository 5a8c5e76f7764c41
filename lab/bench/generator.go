package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// packBuffers hold the packs of pushes and incremental fetches.
var packBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// traffic counts bytes: on the generator's connections, and in the packs of
// acknowledged pushes.
type traffic struct {
	sent, received, pushed atomic.Int64
	// redirected says that a push has been, so the servers do not take connections for their clients' own.
	redirected atomic.Bool
}

// A generator is clients that imitate git.
type generator struct {
	model    *gen.Repository
	load     Load
	branches *branches
	traffic  *traffic
	// large has the buffers for each kind of answer that may be large.
	large map[report.Kind]*buffers
}

func newGenerator(w *workspace, t *traffic) *generator {
	g := &generator{model: w.Model, load: w.load, branches: w.branches, traffic: t, large: map[report.Kind]*buffers{}}
	count := maxClones
	if w.load.Field.Network.ReadRate > 0 {
		count = maxSlowClones
	}
	for _, kind := range []report.Kind{
		report.Shallow, report.Blobless, report.Checkout, report.GreedyClone, report.Behind, report.Deepen, report.FullClone,
	} {
		g.large[kind] = newBuffers(count)
	}
	g.large[report.Sparse] = newBuffers(maxSlowClones)
	g.large[report.Unshallow] = g.large[report.FullClone]
	return g
}

// waits returns how many answers had to wait for a buffer.
func (g *generator) waits() (total int64) {
	for _, b := range g.large {
		total += b.waits.Load()
	}
	return total
}

func (g *generator) close(s *client.Session) {
	s.Close()
	g.traffic.sent.Add(s.Sent)
	g.traffic.received.Add(s.Received)
	if s.Redirected() {
		g.traffic.redirected.Store(true)
	}
}

func (g *generator) push(ctx context.Context, remote client.Remote, b *branch, next *gen.Commit, retried bool) outcome {
	s := remote.Open(ctx)
	defer g.close(s)
	update := client.Update{Ref: b.ref, New: idOf(next)}
	if err := s.ListForPush(client.Find(b.ref, &update.Old)); err != nil {
		return ended(fmt.Errorf("list: %w", err))
	}
	// Without a view, a server may leave a branch out. Git then sends the push
	// with a zero old value, and the server can only refuse it.
	unlisted := g.load.Plain && update.Old == wire.ID{} && b.tip != nil
	switch {
	case retried && update.Old == update.New:
		return ended(nil)
	case unlisted && next == nil:
		return ended(fmt.Errorf("%w: %s", errUnlisted, b.ref))
	case !unlisted && update.Old != idOf(b.tip):
		return ended(stale(b.ref, update.Old, b.tip))
	}
	err := g.post(s, update, next)
	switch {
	case unlisted && err == nil:
		err = wrong("%s was created, though it existed", b.ref)
	case unlisted && !errors.Is(err, errUnanswered):
		err = fmt.Errorf("%w: %w", errUnlisted, err)
	}
	return ended(err)
}

// post is the second half of a push of next, which is nil for a deletion.
func (g *generator) post(s *client.Session, update client.Update, next *gen.Commit) error {
	pack := packBuffers.Get().(*bytes.Buffer)
	defer packBuffers.Put(pack)
	pack.Reset()
	if next != nil {
		_ = gen.WriteThinPack(pack, next) // writing to memory cannot fail
	}
	err := s.Push([]client.Update{update}, pack.Bytes())
	if _, refused := errors.AsType[*client.RefusedError](err); err != nil && !refused {
		return fmt.Errorf("%w: %w", errUnanswered, err)
	} else if err == nil {
		g.traffic.pushed.Add(int64(pack.Len()))
	}
	return err
}

func (g *generator) read(ctx context.Context, remote client.Remote, q query) outcome {
	_, view, _ := strings.Cut(remote.URL, ".git/only/")
	q.Tags = q.isClone() && view == ""
	o := g.fetch(ctx, remote, &q)
	if o.err == nil {
		if err := q.whole.check(g.model, view); err != nil {
			o.err = wrong("the listing: %w", err)
		}
	}
	return o
}

func (g *generator) fetch(ctx context.Context, remote client.Remote, q *query) outcome {
	s := remote.Open(ctx)
	defer g.close(s)
	if err := g.list(s, q); err != nil || q.Want == nil {
		return ended(err)
	}
	var began time.Time
	s.OnPiece = sync.OnceFunc(func() { began = time.Now() })
	if g.model.Huge && (q.kind == report.FullClone || q.kind == report.Unshallow) {
		mistake, err := g.model.CheckArriving(s, requestOf(*q), q.Fetch)
		return outcome{time.Now(), err, began, s.Received}.checked(q.Want, func() error { return mistake })
	}
	// Git ends its connection with the answer, and so must a client that is
	// about to spend time checking it.
	fetch := func(buffer []byte) (o outcome, pack []byte) {
		answer, err := s.Ask(buffer, requestOf(*q))
		o = outcome{time.Now(), err, began, s.Received}
		s.Close()
		if err == nil && q.kind == report.Checkout {
			o = g.checkOut(ctx, remote, q.Want, answer.Pack[len(answer.Pack):])
		}
		return o.checked(q.Want, func() error { return q.check(g.model, gen.Answer(answer)) }), answer.Pack
	}
	if large := g.large[q.kind]; large != nil {
		return large.with(ctx, func(buffer []byte) outcome {
			o, _ := fetch(buffer)
			return o
		})
	}
	buffer := packBuffers.Get().(*bytes.Buffer)
	defer packBuffers.Put(buffer)
	buffer.Reset()
	o, pack := fetch(buffer.AvailableBuffer())
	*buffer = *bytes.NewBuffer(pack) // keep it, if it grew
	return o
}

// checkOut is the second command of a blobless clone, which asks for every file by id.
func (g *generator) checkOut(ctx context.Context, remote client.Remote, tip *gen.Commit, buffer []byte) outcome {
	q := query{blobs: g.model.Blobs(newRandom(), tip, math.MaxInt), Fetch: gen.Fetch{Want: tip, Filter: "blob:none"}}
	s := remote.Open(ctx)
	defer g.close(s)
	if err := s.Handshake(); err != nil {
		return ended(err)
	}
	answer, err := s.Ask(buffer, requestOf(q))
	o := ended(err)
	s.Close()
	return o.checked(tip, func() error { return q.check(g.model, gen.Answer(answer)) })
}

// list sends what comes before the fetch itself, and checks the ref's value.
func (g *generator) list(s *client.Session, q *query) error {
	if err := s.Handshake(); err != nil {
		return err
	}
	tags := !g.load.NoTags
	var prefixes []string
	switch {
	case q.blobs != nil, q.ref == "" && !tags:
		return nil
	case q.kind == report.OldByID: // no prefixes, for all refs
	case q.ref == "":
		prefixes = []string{"refs/tags/"}
	case q.kind == report.FullClone:
		prefixes = client.ClonePrefixes("", tags)
	case q.isClone():
		prefixes = client.ClonePrefixes(strings.TrimPrefix(q.ref, "refs/heads/"), tags)
	default:
		prefixes = client.FetchPrefixes(q.ref, tags)
	}
	var (
		listed wire.ID
		err    error
	)
	if q.compare {
		err = q.whole.list(s, g.branches, prefixes, client.Find(q.ref, &listed))
	} else {
		err = s.ListRefs(prefixes, client.Find(q.ref, &listed))
	}
	if err != nil || q.ref == "" {
		return err
	}
	if q.listed != nil && g.large[q.kind] != nil {
		q.listed()
	}
	return q.accept(listed)
}

// confirm starts a fetch or a clone, and checks the value of a branch.
func confirm(s *client.Session, prefixes []string, b *branch) error {
	var listed wire.ID
	if err := s.Handshake(); err != nil {
		return err
	}
	if err := s.ListRefs(prefixes, client.Find(b.ref, &listed)); err != nil || listed == idOf(b.tip) {
		return err
	}
	return stale(b.ref, listed, b.tip)
}

// requestOf returns the arguments that git sends for q.
func requestOf(q query) client.Request {
	r := client.Request{Wants: []wire.ID{q.Want.ID}, Depth: q.Depth, Filter: q.Filter}
	switch {
	case q.blobs != nil:
		r.Wants, r.Shallows, r.NoTags = q.blobs, r.Wants, true
	case q.HaveShallow:
		r.Haves, r.Shallows = []wire.ID{q.Have.ID}, []wire.ID{q.Have.ID}
		if q.Depth != gen.InfiniteDepth {
			r.Depth, r.Relative = q.Depth-1, true
		}
	default:
		for c := q.Have; c != nil && len(r.Haves) < client.FirstHaves; c = c.Parent {
			r.Haves = append(r.Haves, c.ID)
		}
	}
	return r
}
