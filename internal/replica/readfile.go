package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	chunkCall = "chunk"

	maxPackReads = 4

	// A parent waits up to expectTime for its own replica to start on a file,
	// since its children hear of the file at the same moment as it does.
	expectTime = 250 * time.Millisecond
	expectGap  = 3 * time.Millisecond
)

var (
	errFetch   = errors.New("fetch")
	errNotHere = errors.New("not here")
)

// ReadFile returns the bytes of a link, checked. It is a [wal.ReadFile].
func (r *Replica) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	if !link.Valid() {
		return nil, fmt.Errorf("malformed link to %q", link.Key)
	}
	if data, ok := r.set.recent.get(link); ok && len(link.Sums) == 1 && link.CheckChunk(0, data) == nil {
		return data, nil
	}
	data := make([]byte, link.Size)
	for i := range link.Sums {
		start, end := link.Chunk(i)
		if err := r.fetchChunk(ctx, link, i, cache.SinkInto(data[start:end], link, i)); err != nil {
			return nil, err
		}
	}
	if link.Offset == 0 && (r.set.feeds.fed(r.repo) || (isLog(link) && r.hasSeed())) {
		r.set.recent.put(link.Key, data)
	}
	return data, nil
}

// fetchChunk asks a peer, if there is a likely one, and then the bucket.
func (r *Replica) fetchChunk(ctx context.Context, link bucket.Link, i int, dst cache.Sink) error {
	s := r.set
	start, end := link.Chunk(i)
	if r.askPeers(ctx, link, i, dst) {
		s.metrics.fromPeers.Add(float64(end - start))
		return nil
	}
	leave, err := r.awaitTurn(ctx, link)
	if err != nil {
		return err
	}
	defer leave()
	return dst.Fill(func(buf []byte) error {
		if err := bucket.ReadChunk(ctx, s.config.Bucket, link, i, buf); err != nil {
			return fmt.Errorf("%w: %w", errFetch, err)
		}
		s.metrics.fromBucket.Add(float64(end - start))
		return nil
	})
}

// awaitTurn bounds the small packs that a warm replica reads from the bucket at once.
// After a burst of pushes, every replica may turn to it for dozens of them.
func (r *Replica) awaitTurn(ctx context.Context, link bucket.Link) (leave func(), err error) {
	r.mu.Lock()
	warm := r.warm
	r.mu.Unlock()
	if !warm || len(link.Sums) > 1 || !is(link, wal.KindPack) {
		return func() {}, nil
	}
	select {
	case r.packReads <- struct{}{}:
		return func() { <-r.packReads }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// askPeers reports whether a peer has filled dst. It tries a second if the first
// one's failure changes who is likeliest, as when a parent has died.
func (r *Replica) askPeers(ctx context.Context, link bucket.Link, i int, dst cache.Sink) bool {
	first, ok := r.route(link, i)
	if !ok {
		return false
	}
	err := r.askPeer(ctx, first, dst)
	if !errors.Is(err, cluster.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded) {
		return err == nil
	}
	second, ok := r.route(link, i)
	return ok && second.peer != first.peer && r.askPeer(ctx, second, dst) == nil
}

type chunkRequest struct {
	Repo   wal.Repo
	Key    string
	Offset int64
	Size   int64
	Chunk  int
	// Expect says that the peer is about to have the file, if it has not yet.
	Expect bool
	// Seeded says that the peer is this replica's seed.
	Seeded bool
	// Pace, unless zero, asks for a background transfer. It is the bytes a second that
	// the peer should send to all its children together.
	Pace int64
}

func (r *Replica) askPeer(ctx context.Context, via route, dst cache.Sink) error {
	ctx, cancel := context.WithTimeout(ctx, via.timeout)
	defer cancel()
	if via.timeout > waitedTimeout {
		go r.giveUpIfAwaited(ctx, via, cancel)
	}
	if via.promoted != nil {
		defer context.AfterFunc(via.promoted, cancel)()
	}
	request, err := json.Marshal(via.chunkRequest)
	if err != nil {
		return err
	}
	answer, err := r.set.config.Peers.Stream(ctx, via.peer, chunkCall, request)
	if err == nil {
		defer answer.Close()
		if err = dst.Stream(answer); err == nil {
			return nil
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		r.tooSlow(via)
		return ctx.Err()
	}
	return err
}

// serveChunk hands a peer a chunk of a file, if it is here or about to be.
func (s *Set) serveChunk(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error {
	var request chunkRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return err
	}
	if request.Offset < 0 || request.Size <= 0 || request.Chunk < 0 {
		return errors.New("malformed chunk request")
	}
	if request.Seeded {
		defer s.seeded.renew(from)
	}
	link := bucket.Link{Key: request.Key, Offset: request.Offset, Size: request.Size}
	r := s.peek(request.Repo)
	if r != nil && request.Expect && request.Offset == 0 && is(link, wal.KindPack) {
		r.fillFor(request.Key)
	}
	for deadline := time.Now().Add(expectTime); ; {
		data, ok := s.recent.get(link)
		if !ok && r != nil {
			data, ok = r.smallFile(link)
		}
		if ok && request.Size <= bucket.ChunkBytes {
			_, err := w.Write(data)
			return err
		}
		if data, release, ok := s.config.Cache.Chunk(ctx, request.Key, request.Offset, request.Chunk); ok {
			defer release()
			if request.Pace != 0 {
				return s.pacer.write(ctx, w, data, max(request.Pace, minPaceBytesPerSecond))
			}
			_, err := w.Write(data)
			return err
		}
		if request.Expect {
			s.Hinted(string(request.Repo), math.MaxUint64) // The child may have heard what this replica missed.
		}
		if r == nil || !request.Expect || time.Now().After(deadline) || !clock.Sleep(ctx, expectGap) {
			return errNotHere
		}
	}
}

// smallFile returns a pack or table that the replica keeps in memory, or a partial pack.
func (r *Replica) smallFile(link bucket.Link) ([]byte, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range slices.Backward(r.listed) {
		switch start := link.Offset - p.link.Offset; {
		case p.file == nil || p.link.Key != link.Key || start < 0 || start+link.Size != p.link.Size:
		case p.mapped == nil:
			return p.data[start:], true
		case start > 0 && link.Size <= smallFileBytes:
			return p.mapped.Copy(start)
		}
	}
	for _, t := range r.tables {
		if t.name == link.Name() {
			return t.data, t.mapped == nil
		}
	}
	return nil, false
}
