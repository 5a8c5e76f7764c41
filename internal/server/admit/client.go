package admit

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The one rule for slow clients. A client may keep the server waiting for
// StallTime, and earns back a second for each slowestBytesPerSecond bytes that it
// transfers. Time that the server takes does not count.
const (
	StallTime             = time.Minute
	slowestBytesPerSecond = 1 << 10
	// A body of unknown length is being made as it is sent, and Git goes silent
	// while it searches for deltas. Its sender may build up a credit of maxSavedTime.
	maxSavedTime = 10 * time.Minute
	// A client that falls behind honestBytesPerSecond by these times gives way when its
	// account has no memory left. A reader shows progress only once in each step.
	honestBytesPerSecond = 10 << 10
	maxSenderLag         = 5 * time.Second
	maxReaderLag         = maxSenderLag + StepBytes*time.Second/honestBytesPerSecond
	// StepBytes bounds one write, so that a slow client can show progress.
	StepBytes = 256 << 10
	// A write of over maxUnchargedBytes was built in memory, and is charged to the request.
	maxUnchargedBytes = 512 << 10
	// maxDrainBytes is how much of an unread body package http reads by itself.
	maxDrainBytes = 256 << 10
)

// A Client is the other end of one request. Every wait for it goes through here.
type Client struct {
	seat             *Seat
	conn             net.Conn
	cancel           context.CancelCauseFunc
	sending, reading meter

	mu            sync.Mutex
	dropped, done bool
}

// A meter measures the client's rate in one direction.
type meter struct {
	// debt is how far the client is behind the slowest rate. It is at least -maxSaved.
	debt, maxSaved time.Duration
	timer          *time.Timer
	// lag is how far the client is behind the honest rate. It is never negative.
	lag, maxLag time.Duration
	// lagsAt is when the present wait takes lag past maxLag, in Unix nanoseconds, or else zero.
	lagsAt atomic.Int64
}

type clientKey struct{}

// ClientOf returns the client of a request that came through [Room.Guard].
func ClientOf(ctx context.Context) *Client { return ctx.Value(clientKey{}).(*Client) }

// Send runs a write of at most [StepBytes] that goes around the ResponseWriter.
func (c *Client) Send(write func() (int, error)) (int, error) { return c.move(&c.sending, write) }

func (c *Client) move(m *meter, move func() (int, error)) (int, error) {
	begun, left := time.Now(), StallTime-m.debt
	if m.timer == nil {
		m.timer = time.AfterFunc(left, c.drop)
	} else {
		m.timer.Reset(left)
	}
	c.seat.pause(begun.Add(left))
	m.lagsAt.Store(begun.Add(m.maxLag - m.lag).UnixNano())
	n, err := move()
	m.lagsAt.Store(0)
	m.timer.Stop()
	waited := time.Since(begun)
	m.lag = max(0, m.lag+waited-time.Duration(n)*time.Second/honestBytesPerSecond)
	m.debt = max(-m.maxSaved, m.debt+waited-time.Duration(n)*time.Second/slowestBytesPerSecond)
	if errPlace := c.seat.resume(waited); err == nil {
		err = errPlace
	}
	return n, err
}

// overdue returns how long ago the client fell too far behind the honest rate. It is
// zero if it has not, or if the server is not waiting for it.
func (c *Client) overdue(now time.Time) (longest time.Duration) {
	for _, m := range []*meter{&c.sending, &c.reading} {
		if at := m.lagsAt.Load(); at != 0 {
			longest = max(longest, now.Sub(time.Unix(0, at)))
		}
	}
	return longest
}

// drop fails the request's present and later waits. It does not block.
func (c *Client) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.done {
		c.dropped = true
		c.cancel(ErrBusy)
		_ = c.conn.SetDeadline(time.Now()) // It fails only if the connection is closed.
	}
}

// finish leaves package http a deadline for the last bytes of the answer.
func (c *Client) finish() (dropped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done = true
	if !c.dropped {
		_ = c.conn.SetWriteDeadline(time.Now().Add(StallTime))
	}
	return c.dropped
}

// An answer is a ResponseWriter whose writes are measured. It has no Unwrap, so
// that handlers cannot change the connection's deadlines.
type answer struct {
	http.ResponseWriter
	client *Client
}

func (a answer) Write(p []byte) (total int, err error) {
	if len(p) > maxUnchargedBytes {
		a.client.seat.Charge(int64(len(p)))
	}
	for step := range slices.Chunk(p, StepBytes) {
		n, err := a.client.Send(func() (int, error) { return a.ResponseWriter.Write(step) })
		total += n
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// FlushError is what an [http.ResponseController] calls.
func (a answer) FlushError() error {
	_, err := a.client.Send(func() (int, error) { return 0, http.NewResponseController(a.ResponseWriter).Flush() })
	return err
}

// A body is a request's body whose reads are measured.
type body struct {
	source io.Reader
	client *Client
	// unread is negative if the length is unknown.
	unread int64
	ended  bool
}

func (b *body) Read(p []byte) (int, error) {
	if b.ended {
		return 0, io.EOF
	}
	n, err := b.client.move(&b.client.reading, func() (int, error) { return b.source.Read(p) })
	b.unread -= int64(n)
	b.ended = errors.Is(err, io.EOF)
	return n, err
}

func (b *body) Close() error { return nil }

// drain reads what the handler left, if that is little, so that the connection can
// be used again. Package http would do the same, but unmeasured, so it is stopped.
func (b *body) drain(r *http.Request) {
	if b.ended {
		return
	}
	var err error
	if b.unread <= maxDrainBytes && r.Header.Get("Expect") == "" {
		_, err = io.CopyN(io.Discard, b, maxDrainBytes+1)
	}
	// The body is closed if package http read it to the end as the answer began.
	if !b.ended && !errors.Is(err, http.ErrBodyReadAfterClose) {
		_ = b.client.conn.SetReadDeadline(time.Now())
	}
}
