package replica

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// With thousands of pushes a second, every server is using a repack's objects when it lands, and
// all their requests would wait for its blocks together. So the primary can send a preview of the
// pack down the feeds first. It is only a hint: the log still says when the pack is listed.
const (
	previewCall = "preview"

	// A previewed pack is read a step in each gap, which leaves most of the link to requests.
	previewStepBytes = 4 << 20
	previewGap       = 40 * time.Millisecond
	// previewLife is how long the pack then waits for its entry.
	previewLife = 10 * time.Second
	// What a preview leaves out is read only on demand for bulkPause, by when the pack has been merged or the rush is over.
	bulkPause = 5 * time.Minute
	// A replica that has confirmed nothing for servingGap has too few requests to gain.
	servingGap = 100 * time.Millisecond
)

// A preview names a pack, and how many of its last bytes to read.
type preview struct {
	_     struct{} `cbor:",toarray"`
	Pack  wal.Pack
	Bytes int64
}

// Preview has the replicas that are serving requests read the last bytes of a stored pack, and returns when they should have them.
func (r *Replica) Preview(ctx context.Context, p wal.Pack, bytes int64) {
	bytes = min(bytes, p.Link.Size)
	message, err := cbor.Marshal(preview{Pack: p, Bytes: bytes})
	cost.Of(ctx).Pause()
	if err != nil || r.sendPreview(ctx, message) != nil {
		return
	}
	clock.Sleep(ctx, previewGap*time.Duration(2+bytes/previewStepBytes))
}

// sendPreview gives one to the root of the feeds, which is the committer.
func (r *Replica) sendPreview(ctx context.Context, message []byte) error {
	peers := r.set.config.Peers
	ranked := peers.Rank(string(r.repo))
	if len(ranked) == 0 || ranked[0] == peers.Self() {
		return r.set.spreadPreview(r.repo, message)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := peers.Call(ctx, ranked[0], previewCall, slices.Concat([]byte(r.repo+"\n"), message))
	return err
}

func (s *Set) servePreview(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, message, _ := bytes.Cut(body, []byte("\n"))
	return nil, s.spreadPreview(wal.Repo(repo), message)
}

// spreadPreview passes a preview on, once, and acts on it.
func (s *Set) spreadPreview(repo wal.Repo, message []byte) error {
	var sent preview
	listed, r := &sent.Pack, s.peek(repo)
	if err := cbor.Unmarshal(message, &sent); err != nil || r == nil || !listed.Link.Valid() {
		return err
	}
	p := r.newPack(listed, logged{})
	if sent.Bytes < listed.Link.Size { // The rest would take as much of every link as the pushes do.
		p.stored.prefetched.Store(true)
		p.stored.warmingResumes = time.Now().Add(bulkPause)
	}
	if _, known := r.previews.LoadOrStore(idOf(listed.Link), p); known {
		p.release()
		return nil
	}
	s.feeds.send(repo, func() []byte { return append([]byte{messagePreview}, message...) })
	serving := r.log.index.SinceSent() < servingGap
	r.tasks.Go(func() {
		if serving {
			_ = guard.Run(func() error { p.readAhead(r.Context(), max(0, listed.Link.Size-sent.Bytes)); return nil })
		}
		clock.Sleep(r.Context(), previewLife)
		r.mu.Lock()
		r.previews.Delete(idOf(listed.Link))
		r.mu.Unlock()
		p.release()
	})
	return nil
}

// readAhead reads the pack from its end, where the index is. Whoever needs it will meet any error.
func (p *localPack) readAhead(ctx context.Context, start int64) {
	if p.file.Open(ctx) != nil || p.stored.head == nil {
		return
	}
	for end := p.file.Size(); end > start; end -= previewStepBytes {
		p.stored.head.Prefetch(max(start, end-previewStepBytes), end)
		if !clock.Sleep(ctx, previewGap) {
			return
		}
	}
}

// previewed returns the pack, if a preview has described it exactly as the log does.
func (f *Files) previewed(listed *wal.Pack) *localPack {
	f.mu.Lock() // So that the preview does not end before it is retained.
	defer f.mu.Unlock()
	value, ok := f.previews.Load(idOf(listed.Link))
	if !ok {
		return nil
	}
	p := value.(*localPack)
	if !p.file.IsOpen() || p.stored.unlisted.Load() || !reflect.DeepEqual(p.stored.Pack, listed) {
		return nil
	}
	p.retain()
	return p
}
