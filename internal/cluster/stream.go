package cluster

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These bound the connections that streams have left open.
const (
	maxSpares        = 1024
	maxSparesPerLane = 256
)

// A stream reads an answer from a connection that carries nothing else. So TCP paces the
// handler to the reader, and the handler's socket shows when the caller has left.
type stream struct {
	ctx     context.Context
	cluster *Cluster
	lane    lane
	brief   bool
	wire    *wire
	// keep stops ctx from closing the wire, and reports whether it was the first to do so in time.
	keep func() bool
	// own is this server's identity when the peer last showed its key.
	own *identity

	// frame is the latest, and its size what is left to read of it.
	frame frame
	err   error
	// closed is set by Close, which may interrupt a Read.
	closed atomic.Bool
}

// startStream returns once the first frame has come.
func (c *Cluster) startStream(ctx context.Context, r request) (_ *stream, err error) {
	s := &stream{ctx: ctx, cluster: c, lane: lane{r.to, r.name}, brief: r.brief}
	s.wire = c.spares.take(s.lane)
	wasOpen := s.wire != nil && c.isCurrent(s.wire)
	if !wasOpen {
		if s.wire != nil {
			s.wire.close()
		}
		if s.wire, err = c.connect(ctx, r.to, r.name); err != nil {
			return nil, err
		}
	}
	s.own = s.wire.own
	s.keep = context.AfterFunc(ctx, s.wire.close)
	s.wire.streams++
	s.wire.queue(r.kind, s.wire.streams, r.name, r.body)
	if err = s.wire.flush(); err == nil {
		err = s.next()
	}
	if _, failed := errors.AsType[*RemoteError](err); failed || err == nil {
		return s, err
	}
	_ = s.Close()
	if wasOpen && ctx.Err() == nil {
		c.spares.closeIf(func(l lane, _ spare) bool { return l.to == r.to }) // The others are as old.
		err = staleError{err}
	}
	return nil, err
}

// next reads a frame's header, or all of one that has no data.
func (s *stream) next() (err error) {
	switch s.frame, err = s.wire.next(); {
	case err != nil:
		return err
	case s.frame.call != s.wire.streams:
		return s.frame.malformed()
	case s.frame.kind == frameMore, s.frame.kind == frameLast:
		return nil
	}
	payload, err := s.wire.take(s.frame.size)
	if err != nil {
		return err
	}
	if s.frame.kind == frameFailed {
		s.release()
	}
	return s.frame.ending(s.lane.to, payload)
}

// release follows the last byte of an answer.
func (s *stream) release() {
	if s.brief {
		_ = s.Close()
	} else if s.keep() {
		s.cluster.spares.put(s.lane, s.wire)
	}
}

func (s *stream) Read(p []byte) (n int, _ error) {
	for s.err == nil && s.frame.size == 0 {
		s.err = s.advance()
	}
	if s.err != nil {
		return 0, s.err
	}
	n = min(len(p), s.frame.size)
	if err := s.wire.fill(p[:n]); err != nil {
		s.err = s.explain(err)
		return 0, s.err
	}
	s.frame.size -= n
	return n, nil
}

// advance follows the end of a frame.
func (s *stream) advance() error {
	if s.frame.kind == frameLast {
		s.release()
		return io.EOF
	}
	if err := s.next(); err != nil {
		return s.explain(err)
	}
	// A stream outlasts a challenge only if its peer passes.
	if own := s.cluster.directory.identity.Load(); own != s.own {
		s.own = own
		return s.cluster.Ping(s.ctx, s.lane.to)
	}
	return nil
}

func (s *stream) explain(err error) error {
	if _, failed := errors.AsType[*RemoteError](err); failed {
		return err
	}
	if s.closed.Load() {
		return net.ErrClosed
	}
	return s.cluster.failed(s.ctx, s.lane.to, err)
}

func (s *stream) Close() error {
	s.closed.Store(true)
	if s.keep() {
		s.wire.close()
	}
	return nil
}

// A lane is the streams of one name to one peer.
type lane struct {
	to   Member
	name string
}

// spares is the connections whose streams have ended. It has no timer while it is empty.
type spares struct {
	mu sync.Mutex
	// byLane has the last to be used last.
	byLane   map[lane][]spare
	count    int
	trimming bool
	stopped  bool
}

type spare struct {
	*wire
	since time.Time
}

// take returns nil if the lane has none.
func (p *spares) take(l lane) *wire {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.byLane[l]) - 1
	if last < 0 {
		return nil
	}
	taken := p.byLane[l][last]
	p.byLane[l] = slices.Delete(p.byLane[l], last, last+1)
	p.count--
	return taken.wire
}

func (p *spares) put(l lane, w *wire) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || p.count == maxSpares || len(p.byLane[l]) == maxSparesPerLane {
		w.close()
		return
	}
	p.byLane[l] = append(p.byLane[l], spare{w, time.Now()})
	p.count++
	p.trimSoonLocked()
}

func (p *spares) trimSoonLocked() {
	if p.trimming || p.count == 0 {
		return
	}
	p.trimming = true
	time.AfterFunc(maxIdleTime/4, func() {
		p.closeIf(func(_ lane, s spare) bool { return time.Since(s.since) >= maxIdleTime })
		p.mu.Lock()
		defer p.mu.Unlock()
		p.trimming = false
		p.trimSoonLocked()
	})
}

func (p *spares) closeIf(unwanted func(lane, spare) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for l, all := range p.byLane {
		kept := all[:0]
		for _, s := range all {
			if unwanted(l, s) {
				s.close()
				p.count--
			} else {
				kept = append(kept, s)
			}
		}
		clear(all[len(kept):])
		p.byLane[l] = kept
		if len(kept) == 0 {
			delete(p.byLane, l)
		}
	}
}

// stop closes them all, and any that come later.
func (p *spares) stop() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.closeIf(func(lane, spare) bool { return true })
}
