package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/chance"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/wal"
)

const (
	chunkCall = "chunk"

	// A peer has this long to hand over a record or a page, which requests are
	// waiting for; a file of one chunk; and a chunk of a larger file, which may
	// be queued behind others all the way up the tree. Then the bucket is asked.
	recordTimeout    = 60 * time.Millisecond
	fileTimeout      = time.Second
	longChunkTimeout = 30 * time.Second
	// shunTime is how long a copy leaves peers alone after one was too slow.
	shunTime = time.Second
	// A parent waits up to expectTime for its own copy to start on a file,
	// since its children hear of the file at the same moment as it does.
	expectTime = 250 * time.Millisecond
	expectGap  = 3 * time.Millisecond
)

var (
	errFetch   = errors.New("fetch")
	errNotHere = errors.New("not here")
)

// Fetch returns the bytes of a link, checked. It is a [wal.Fetch].
func (c *Copy) Fetch(ctx context.Context, link bucket.Link) ([]byte, error) {
	if !link.Valid() {
		return nil, fmt.Errorf("malformed link to %q", link.Key)
	}
	if data, ok := c.copies.recent.get(link); ok && len(link.Sums) == 1 && link.CheckChunk(0, data) == nil {
		return data, nil
	}
	data := make([]byte, link.Size)
	for i := range link.Sums {
		start, end := link.Chunk(i)
		if err := c.fetchChunk(ctx, link, i, data[start:end]); err != nil {
			return nil, err
		}
	}
	if link.Offset == 0 && c.copies.feeds.fed(c.repo) {
		c.copies.recent.put(link.Key, data)
	}
	return data, nil
}

// fetchChunk asks one peer, if there is a likely one, and then the bucket.
func (c *Copy) fetchChunk(ctx context.Context, link bucket.Link, i int, dst []byte) error {
	s := c.copies
	if peer, ok := c.source(link); ok && c.askPeer(ctx, peer, link, i, dst) == nil {
		s.metrics.fromPeers.Add(float64(len(dst)))
		return nil
	}
	if err := bucket.ReadChunk(ctx, s.config.Bucket, link, i, dst); err != nil {
		return fmt.Errorf("%w: %w", errFetch, err)
	}
	s.metrics.fromBucket.Add(float64(len(dst)))
	return nil
}

func is(link bucket.Link, kind wal.Kind) bool { return strings.HasSuffix(link.Key, string(kind)) }

func isRecord(link bucket.Link) bool { return is(link, wal.KindRecord) }

// source picks the peer that is likeliest to have a file.
func (c *Copy) source(link bucket.Link) (cluster.Member, bool) {
	peers := c.copies.config.Peers
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case time.Now().Before(c.shunUntil):
	case isRecord(link) && c.parent.Name == "":
		return c.committer, c.committer.Name != "" && time.Since(c.committerSeen) < recentTime
	case isRecord(link) || c.warm:
		return c.parent, c.parent.Name != ""
	default:
		// A cold copy spreads its download over all who are warm.
		holders := peers.Holders(string(c.repo))
		if len(holders) > 0 {
			peer := holders[chance.Below(len(holders))]
			return peer, peer != peers.Self()
		}
	}
	return cluster.Member{}, false
}

type chunkRequest struct {
	Repo   wal.Repo
	Key    string
	Offset int64
	Size   int64
	Chunk  int
	// Expect says that the peer is about to have the file, if it has not yet.
	Expect bool
}

// expects reports whether the parent is setting out to load the same file. It has
// no use for the pages, memory and history that a cold copy reads, and a wait for
// each of those in turn would add seconds to a cold start.
func (c *Copy) expects(link bucket.Link) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.warm && (is(link, wal.KindPack) || is(link, wal.KindTable) || is(link, wal.KindManifest))
}

func (c *Copy) askPeer(ctx context.Context, peer cluster.Member, link bucket.Link, i int, dst []byte) error {
	timeout := longChunkTimeout
	if (isRecord(link) || is(link, wal.KindPage)) && link.Size <= smallFileBytes {
		timeout = recordTimeout
	} else if len(link.Sums) == 1 {
		timeout = fileTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := json.Marshal(chunkRequest{c.repo, link.Key, link.Offset, link.Size, i, c.expects(link)})
	if err != nil {
		return err
	}
	answer, err := c.copies.config.Peers.Stream(ctx, peer, chunkCall, request)
	if err == nil {
		defer answer.Close()
		if _, err = io.ReadFull(answer, dst); err == nil {
			_, _ = answer.Read(make([]byte, 1)) // Reaching the end keeps the connection.
			return link.CheckChunk(i, dst)
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.tooSlow(peer)
	}
	return err
}

// tooSlow turns to the bucket for a while. Only a peer that is still too slow
// after that is suspected, because a wrong suspicion moves the committer.
func (c *Copy) tooSlow(peer cluster.Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since := time.Since(c.shunUntil); since > 0 {
		if since < shunTime {
			c.copies.config.Peers.Suspect(peer)
		}
		c.shunUntil = time.Now().Add(shunTime)
	}
}

// serveChunk hands a peer a chunk of a file, if it is here or about to be.
func (s *Copies) serveChunk(ctx context.Context, _ cluster.Member, body []byte, w io.Writer) error {
	var r chunkRequest
	if err := json.Unmarshal(body, &r); err != nil {
		return err
	}
	if r.Offset < 0 || r.Size <= 0 || r.Chunk < 0 {
		return errors.New("malformed chunk request")
	}
	link := bucket.Link{Key: r.Key, Offset: r.Offset, Size: r.Size}
	c := s.peek(r.Repo)
	for deadline := time.Now().Add(expectTime); ; {
		data, ok := s.recent.get(link)
		if !ok && c != nil {
			data, ok = c.heapFile(link.Name())
		}
		if ok && r.Size <= bucket.ChunkBytes {
			_, err := w.Write(data)
			return err
		}
		if data, release, ok := s.config.Cache.Chunk(ctx, r.Key, r.Offset, r.Chunk); ok {
			defer release()
			_, err := w.Write(data)
			return err
		}
		if c == nil || !r.Expect || time.Now().After(deadline) || !sleep(ctx, expectGap) {
			return errNotHere
		}
	}
}

// heapFile returns a pack or table that the copy keeps in memory.
func (c *Copy) heapFile(name string) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range slices.Backward(c.listed) {
		if p.name == name {
			return p.data, p.file != nil && p.mapped == nil
		}
	}
	for _, t := range c.tables {
		if t.name == name {
			return t.data, t.mapped == nil
		}
	}
	return nil, false
}
