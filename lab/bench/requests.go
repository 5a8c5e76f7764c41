package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// errUnanswered marks a push that may or may not take effect.
var errUnanswered = errors.New("no verdict")

// packBuffers hold the packs of pushes and incremental fetches.
var packBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// open starts a command of b's agent against a server.
func (w *workspace) open(ctx context.Context, server int, b *branch) (s *client.Session, done func()) {
	s = w.remote(server, b.view).Open(ctx)
	return s, func() {
		s.Close()
		w.sent.Add(s.Sent)
		w.received.Add(s.Received)
	}
}

// push is git push --force of next to b, or its deletion if next is nil. If
// retried, an earlier push of next may have landed.
func (w *workspace) push(ctx context.Context, server int, b *branch, next *gen.Commit, retried bool) outcome {
	s, done := w.open(ctx, server, b)
	defer done()
	update := client.Update{Ref: b.ref, New: idOf(next)}
	if err := s.ListForPush(client.Find(b.ref, &update.Old)); err != nil {
		return ended(fmt.Errorf("list: %w", err))
	}
	// Without a view, a server may leave a branch out. Git then sends the push
	// with a zero old value, and the server can only refuse it.
	unlisted := w.load.Plain && update.Old == wire.ID{} && b.tip != nil
	switch {
	case retried && update.Old == update.New:
		return ended(nil)
	case unlisted && next == nil:
		return ended(fmt.Errorf("%w: %s", errUnlisted, b.ref))
	case !unlisted && update.Old != idOf(b.tip):
		return ended(stale(b, update.Old))
	}
	pack := packBuffers.Get().(*bytes.Buffer)
	defer packBuffers.Put(pack)
	pack.Reset()
	if next != nil {
		_ = gen.WriteThinPack(pack, next) // writing to memory cannot fail
	}
	err := s.Push([]client.Update{update}, pack.Bytes())
	_, refused := errors.AsType[*client.RefusedError](err)
	switch {
	case err != nil && !refused:
		err = fmt.Errorf("%w: %w", errUnanswered, err)
	case unlisted && refused:
		err = fmt.Errorf("%w: %w", errUnlisted, err)
	case unlisted:
		err = wrong("%s was created, though it existed", b.ref)
	case err == nil:
		w.pushed.Add(int64(pack.Len()))
	}
	return ended(err)
}

func stale(b *branch, listed wire.ID) error {
	return wrong("%s was listed as %s after %s was acknowledged", b.ref, listed, idOf(b.tip))
}

// list starts a fetch or a clone, and returns the value of a ref.
func list(s *client.Session, prefixes []string, ref string) (listed wire.ID, err error) {
	if err := s.Handshake(); err != nil {
		return listed, err
	}
	err = s.ListRefs(prefixes, client.Find(ref, &listed))
	return listed, err
}

// confirm is list for a branch whose value is known.
func confirm(s *client.Session, prefixes []string, b *branch) error {
	listed, err := list(s, prefixes, b.ref)
	if err == nil && listed != idOf(b.tip) {
		return stale(b, listed)
	}
	return err
}

// fetch is git fetch of b by name, by a client that has the history of since
// and, unless it is nil, a commit that b's tip has replaced.
func (w *workspace) fetch(ctx context.Context, server int, b *branch, since, amended *gen.Commit) outcome {
	s, done := w.open(ctx, server, b)
	defer done()
	if err := confirm(s, client.FetchPrefixes(b.ref, !w.load.NoTags), b); err != nil || b.tip == nil {
		return ended(err)
	}
	return w.fetchCommit(s, b.tip, since, amended)
}

// fetchByID is git fetch of the commit at b's tip, by a client that has its parent.
func (w *workspace) fetchByID(ctx context.Context, server int, b *branch) outcome {
	s, done := w.open(ctx, server, b)
	defer done()
	err := s.Handshake()
	if err == nil && !w.load.NoTags {
		err = s.ListRefs([]string{"refs/tags/"}, func(_, _ []byte) {})
	}
	if err != nil {
		return ended(err)
	}
	return w.fetchCommit(s, b.tip, b.tip.Parent, nil)
}

func (w *workspace) fetchCommit(s *client.Session, tip, since, amended *gen.Commit) outcome {
	want := client.Want{ID: tip.ID}
	for c := cmp.Or(amended, since); c != nil && len(want.Haves) < client.FirstHaves; c = c.Parent {
		want.Haves = append(want.Haves, c.ID)
	}
	buffer := packBuffers.Get().(*bytes.Buffer)
	defer packBuffers.Put(buffer)
	buffer.Reset()
	pack, err := s.Fetch(buffer.AvailableBuffer(), want)
	*buffer = *bytes.NewBuffer(pack) // keep it, if it grew
	return ended(err).checked(tip, func() error {
		return w.Model.Check(gen.Fetch{Want: tip, Have: cmp.Or(amended, since)}, gen.Answer{Pack: pack})
	})
}

// checked returns the outcome of a fetch of tip, once its pack was checked.
func (o outcome) checked(tip *gen.Commit, check func() error) outcome {
	if o.err == nil {
		if err := check(); err != nil {
			o.err = wrong("the pack for %s: %w", tip.ID, err)
		}
	}
	return o
}

// cloneShallow is git clone --depth 1 --branch of b, with or without blobs. It
// calls listed once b is no longer needed.
func (w *workspace) cloneShallow(ctx context.Context, server int, b *branch, kind report.Kind, listed func()) outcome {
	s, done := w.open(ctx, server, b)
	defer done()
	err, tip := confirm(s, client.ClonePrefixes(strings.TrimPrefix(b.ref, "refs/heads/"), !w.load.NoTags), b), b.tip
	if listed(); err != nil {
		return ended(err)
	}
	want := client.Want{ID: tip.ID, Shallow: true, Blobless: kind == report.Blobless}
	return w.cloneBuffers[kind].with(ctx, func(buffer []byte) outcome {
		pack, err := s.Fetch(buffer, want)
		return ended(err).checked(tip, func() error {
			fetch := gen.Fetch{Want: tip, Depth: 1}
			if want.Blobless {
				fetch.Filter = "blob:none"
			}
			return w.Model.Check(fetch, gen.Answer{Pack: pack, Shallow: []wire.ID{tip.ID}}) // Fetch has checked the boundary.
		})
	})
}

// cloneFull is git clone --single-branch of the default branch, which may move
// meanwhile.
func (w *workspace) cloneFull(ctx context.Context, server int) outcome {
	s, done := w.open(ctx, server, w.main)
	defer done()
	oldest := w.acknowledged.Load()
	listed, err := list(s, client.ClonePrefixes("", !w.load.NoTags), gen.Main)
	if err != nil {
		return ended(err)
	}
	tip, err := w.mainAt(listed, oldest)
	if err != nil {
		return ended(err)
	}
	return w.cloneBuffers[report.FullClone].with(ctx, func(buffer []byte) outcome {
		pack, err := s.Fetch(buffer, client.Want{ID: tip.ID})
		return ended(err).checked(tip, func() error { return w.Model.Check(gen.Fetch{Want: tip}, gen.Answer{Pack: pack}) })
	})
}

// mainAt returns the commit that the default branch was listed at, if it was
// pushed there and is no older than oldest.
func (w *workspace) mainAt(listed wire.ID, oldest *gen.Commit) (*gen.Commit, error) {
	for c := w.attempted.Load(); c != oldest.Parent; c = c.Parent {
		if c.ID == listed {
			return c, nil
		}
	}
	return nil, stale(&branch{ref: gen.Main, tip: oldest}, listed)
}
