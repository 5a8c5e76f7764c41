package upload

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pktline"
)

const (
	// responseBytes is the buffer. It is sent once it has under lineBytes free, which most lines fit.
	responseBytes = 64 << 10
	lineBytes     = 4 << 10
	// A client keeps the buffer for as long as it reads. So a pack that has not been
	// taken at fastBytes a second, and that much more, goes on in one of slowResponseBytes.
	fastBytes         = 1 << 20
	slowResponseBytes = 16 << 10
	// keepAliveEvery is the longest that a client waiting for a pack hears nothing.
	keepAliveEvery = 2 * time.Second
	// noPacket is response.open when no packet is being filled.
	noPacket = -1
)

var buffers bufpool.Pool[[responseBytes]byte]

// A refusal is an error that the client caused.
type refusal struct{ error }

func refusef(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// An explained error is the server's own, and has words that the client may be shown.
type explained interface {
	error
	ForClient() string
}

// A response gathers an answer into large writes. Since nothing leaves before
// the buffer is full, a small answer is one write, and one that fails early has
// written nothing. After the first failed write, the rest is discarded.
type response struct {
	w        io.Writer
	timeline *phase.Timeline
	// beforeParts, unless nil, can stop an answer that is about to leave before it is complete.
	beforeParts func() error

	// mu guards what follows from beginPack on, when the timer shares it.
	mu        sync.Mutex
	buffer    []byte
	pooled    *[responseBytes]byte // what buffer was made from, or nil if that is the small one
	sentBytes int
	parts     parts
	open      int  // where in buffer the unfinished packet of pack data starts
	started   bool // something has been written
	err       error

	inPack      bool
	hasPackData bool
	sending     phase.Stretch
	packetBytes int // 0 if the pack goes without a side band
	quiet       bool
	began       time.Time
	timer       *time.Timer // nil when no keep-alive is due
}

func newResponse(w io.Writer) *response {
	pooled := buffers.Get()
	return &response{w: w, pooled: pooled, buffer: pooled[:0], open: noPacket}
}

func (r *response) line(text string) {
	r.buffer = pktline.Append(r.buffer, text)
	r.drainIfFull()
}

// lines writes packets that are already framed. A long run bypasses the buffer.
func (r *response) lines(packets []byte) {
	if len(r.buffer)+len(packets) <= r.size() {
		r.buffer = append(r.buffer, packets...)
		r.drainIfFull()
		return
	}
	r.drain()
	r.send(packets)
}

// idLine writes a line made of a prefix, an id and some suffixes.
func (r *response) idLine(prefix string, id git.ID, suffixes ...string) {
	line := id.AppendHex(append(pktline.Begin(r.buffer), prefix...))
	for _, suffix := range suffixes {
		line = append(line, suffix...)
	}
	r.buffer = pktline.End(append(line, '\n'), len(r.buffer))
	r.drainIfFull()
}

func (r *response) controlPacket(packet string) { r.buffer = append(r.buffer, packet...) }

// failure returns the error of the write that failed, if one did.
func (r *response) failure() error { return r.err }

func (r *response) drainIfFull() {
	if len(r.buffer) >= r.size()-lineBytes || r.parts.valueBytes >= maxGatheredBytes {
		r.drain()
		r.fitBuffer()
	}
}

func (r *response) size() int {
	if r.pooled == nil {
		return slowResponseBytes
	}
	return responseBytes
}

// fitBuffer changes to the buffer that suits the client's pace.
func (r *response) fitBuffer() {
	fast := !r.inPack || float64(r.sentBytes) > fastBytes*(1+time.Since(r.began).Seconds())
	switch {
	case fast && r.pooled == nil:
		r.pooled = buffers.Get()
		r.buffer = append(r.pooled[:0], r.buffer...)
	case !fast && r.pooled != nil && len(r.buffer) < slowResponseBytes-lineBytes:
		r.buffer = append(make([]byte, 0, slowResponseBytes), r.buffer...)
		r.releaseBuffer()
	}
}

func (r *response) releaseBuffer() {
	if r.pooled != nil {
		buffers.Put(r.pooled)
		r.pooled = nil
	}
}

func (r *response) drain() {
	r.sentBytes += len(r.buffer)
	if len(r.parts.list) > 0 {
		r.sendParts()
	} else {
		r.send(r.buffer)
	}
	r.buffer = r.buffer[:0]
}

func (r *response) send(data []byte) {
	if len(data) > 0 {
		r.deliver(func() error {
			_, err := r.w.Write(data)
			return err
		})
	}
}

// deliver makes a write, unless one has failed. Meanwhile the timer is stopped, or it would
// keep another goroutine waiting for each slow client.
func (r *response) deliver(write func() error) {
	if r.err == nil && !r.started && r.beforeParts != nil {
		r.err = r.beforeParts()
	}
	if r.err != nil {
		return
	}
	if r.timer != nil {
		r.timer.Stop()
		defer r.timer.Reset(keepAliveEvery)
	}
	r.err = write()
	r.started = true
}

// beginPack ends the lines: only Write and close may follow.
func (r *response) beginPack(packetBytes int, quiet bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drainIfFull()
	r.inPack, r.packetBytes, r.quiet, r.began = true, packetBytes, quiet, time.Now()
	if packetBytes > 0 {
		r.timer = time.AfterFunc(keepAliveEvery, r.keepAlive)
	}
}

// Write adds bytes of the pack, framing them in place. Before the pack, it adds
// packets that are already framed.
func (r *response) Write(data []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.inPack && !r.hasPackData {
		r.hasPackData, r.sending = true, r.timeline.Begin(phase.Sending)
	}
	for rest := data; len(rest) > 0 && r.err == nil; {
		room := r.size() - len(r.buffer)
		if r.packetBytes > 0 {
			if r.open == noPacket {
				r.open = len(r.buffer)
				r.buffer = append(pktline.Begin(r.buffer), byte(pktline.BandData))
			}
			room = min(r.open+r.packetBytes, r.size()) - len(r.buffer)
		}
		n := min(room, len(rest))
		r.buffer, rest = append(r.buffer, rest[:n]...), rest[n:]
		if n == room {
			r.endPacket()
		}
		if r.open == noPacket {
			r.drainIfFull()
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

func (r *response) endPacket() {
	if r.open != noPacket {
		r.buffer, r.open = pktline.End(r.buffer, r.open), noPacket
	}
}

// keepAlive runs on a timer, not from the work, which may be blocked on a pack
// that is still being downloaded.
func (r *response) keepAlive() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.timer == nil {
		return
	}
	r.endPacket()
	if r.quiet {
		r.buffer = append(r.buffer, pktline.KeepAlive...)
	} else {
		text := fmt.Sprintf("Gathering objects: %.0f s\r", time.Since(r.began).Seconds())
		r.buffer = pktline.AppendBand(r.buffer, pktline.BandProgress, text)
	}
	r.drain()
	if flusher, ok := r.w.(interface{ Flush() }); ok {
		flusher.Flush()
	}
}

// close ends the answer, given how the work on it ended, and returns the error
// that the caller of Serve should see.
func (r *response) close(err error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.releaseBuffer()
	defer r.sending.End()
	if r.timer != nil {
		r.timer.Stop()
		r.timer = nil
	}
	r.endPacket()
	r.beforeParts = nil
	switch refused, isRefusal := errors.AsType[refusal](err); {
	case isRefusal:
		r.abort(refused.Error())
		err = nil
	case err != nil && !r.started:
		return err
	case err != nil:
		message := "the server failed while answering; try again"
		if e, ok := errors.AsType[explained](err); ok {
			message = e.ForClient()
		}
		r.abort(message)
	case r.packetBytes > 0:
		r.controlPacket(pktline.Flush)
	}
	r.drain()
	if err == nil {
		return r.err
	}
	return err
}

// abort gives the client a message in whichever way is still open.
func (r *response) abort(message string) {
	switch {
	case !r.started:
		r.buffer, r.parts = pktline.AppendError(r.buffer[:0], message), parts{}
	case !r.inPack:
		r.buffer = pktline.AppendError(r.buffer, message)
	case r.packetBytes > 0:
		r.buffer = pktline.AppendBand(r.buffer, pktline.BandError, message+"\n")
	}
}
