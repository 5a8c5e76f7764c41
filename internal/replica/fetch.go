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

// Fetch returns the bytes of a link, checked. It is a [wal.Fetch].
func (c *Replica) Fetch(ctx context.Context, link bucket.Link) ([]byte, error) {
	if !link.Valid() {
		return nil, fmt.Errorf("malformed link to %q", link.Key)
	}
	if data, ok := c.set.recent.get(link); ok && len(link.Sums) == 1 && link.CheckChunk(0, data) == nil {
		return data, nil
	}
	data := make([]byte, link.Size)
	for i := range link.Sums {
		start, end := link.Chunk(i)
		if err := c.fetchChunk(ctx, link, i, cache.SinkInto(data[start:end], link, i)); err != nil {
			return nil, err
		}
	}
	if link.Offset == 0 && (c.set.feeds.fed(c.repo) || (isLog(link) && c.hasSeed())) {
		c.set.recent.put(link.Key, data)
	}
	return data, nil
}

// fetchChunk asks a peer, if there is a likely one, and then the bucket.
func (c *Replica) fetchChunk(ctx context.Context, link bucket.Link, i int, dst cache.Sink) error {
	s := c.set
	start, end := link.Chunk(i)
	if c.askPeers(ctx, link, i, dst) {
		s.metrics.fromPeers.Add(float64(end - start))
		return nil
	}
	leave, err := c.awaitTurn(ctx, link)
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
func (c *Replica) awaitTurn(ctx context.Context, link bucket.Link) (leave func(), err error) {
	c.mu.Lock()
	warm := c.warm
	c.mu.Unlock()
	if !warm || len(link.Sums) > 1 || !is(link, wal.KindPack) {
		return func() {}, nil
	}
	select {
	case c.packReads <- struct{}{}:
		return func() { <-c.packReads }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// askPeers reports whether a peer has filled dst. It tries a second if the first
// one's failure changes who is likeliest, as when a parent has died.
func (c *Replica) askPeers(ctx context.Context, link bucket.Link, i int, dst cache.Sink) bool {
	first, ok := c.route(link, i)
	if !ok {
		return false
	}
	err := c.askPeer(ctx, first, dst)
	if !errors.Is(err, cluster.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded) {
		return err == nil
	}
	second, ok := c.route(link, i)
	return ok && second.peer != first.peer && c.askPeer(ctx, second, dst) == nil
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

func (c *Replica) askPeer(ctx context.Context, r route, dst cache.Sink) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if r.timeout > waitedTimeout {
		go c.giveUpIfAwaited(ctx, r, cancel)
	}
	if r.promoted != nil {
		defer context.AfterFunc(r.promoted, cancel)()
	}
	request, err := json.Marshal(r.chunkRequest)
	if err != nil {
		return err
	}
	answer, err := c.set.config.Peers.Stream(ctx, r.peer, chunkCall, request)
	if err == nil {
		defer answer.Close()
		if err = dst.Stream(answer); err == nil {
			return nil
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.tooSlow(r)
		return ctx.Err()
	}
	return err
}

// serveChunk hands a peer a chunk of a file, if it is here or about to be.
func (s *Set) serveChunk(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error {
	var r chunkRequest
	if err := json.Unmarshal(body, &r); err != nil {
		return err
	}
	if r.Offset < 0 || r.Size <= 0 || r.Chunk < 0 {
		return errors.New("malformed chunk request")
	}
	if r.Seeded {
		defer s.seeded.renew(from)
	}
	link := bucket.Link{Key: r.Key, Offset: r.Offset, Size: r.Size}
	c := s.peek(r.Repo)
	if c != nil && r.Expect && r.Offset == 0 && is(link, wal.KindPack) {
		c.fillFor(r.Key)
	}
	for deadline := time.Now().Add(expectTime); ; {
		data, ok := s.recent.get(link)
		if !ok && c != nil {
			data, ok = c.smallFile(link)
		}
		if ok && r.Size <= bucket.ChunkBytes {
			_, err := w.Write(data)
			return err
		}
		if data, release, ok := s.config.Cache.Chunk(ctx, r.Key, r.Offset, r.Chunk); ok {
			defer release()
			if r.Pace != 0 {
				return s.pacer.write(ctx, w, data, max(r.Pace, minPaceBytesPerSecond))
			}
			_, err := w.Write(data)
			return err
		}
		if r.Expect {
			s.Hinted(string(r.Repo), math.MaxUint64) // The child may have heard what this replica missed.
		}
		if c == nil || !r.Expect || time.Now().After(deadline) || !clock.Sleep(ctx, expectGap) {
			return errNotHere
		}
	}
}

// smallFile returns a pack or table that the replica keeps in memory, or a partial pack.
func (c *Replica) smallFile(link bucket.Link) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range slices.Backward(c.listed) {
		switch start := link.Offset - p.link.Offset; {
		case p.file == nil || p.link.Key != link.Key || start < 0 || start+link.Size != p.link.Size:
		case p.mapped == nil:
			return p.data[start:], true
		case start > 0 && link.Size <= smallFileBytes:
			return p.mapped.Copy(start)
		}
	}
	for _, t := range c.tables {
		if t.name == link.Name() {
			return t.data, t.mapped == nil
		}
	}
	return nil, false
}
