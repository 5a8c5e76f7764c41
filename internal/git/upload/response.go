package upload

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pktline"
)

const (
	// writeBytes is how much is gathered for one write: enough to make system
	// calls rare, and little enough to stay in the processor's cache.
	writeBytes = 4 * pktline.MaxPacketBytes
	// keepAliveEvery is the longest that a client waiting for a pack hears nothing.
	keepAliveEvery = 2 * time.Second
	// noPacket is response.open when no packet is being filled.
	noPacket = -1
)

var buffers bufpool.Pool[[writeBytes + pktline.MaxPacketBytes]byte]

// A refusal is an error that the client caused.
type refusal struct{ error }

func refusef(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// A response gathers an answer into large writes. Since nothing leaves before
// the buffer is full, a small answer is one write, and one that fails early has
// written nothing. After the first failed write, the rest is discarded.
type response struct {
	w      io.Writer
	pooled *[writeBytes + pktline.MaxPacketBytes]byte

	// mu guards what follows from beginPack on, when the timer shares it.
	mu      sync.Mutex
	buffer  []byte
	parts   parts
	open    int  // where in buffer the unfinished packet of pack data starts
	started bool // something has been written
	err     error

	inPack        bool
	packetBytes   int // 0 if the pack goes without a side band
	quiet         bool
	began         time.Time
	timer         *time.Timer // nil when no keep-alive is due
	wroteRecently bool        // something was written since the timer last fired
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
	if len(packets) < pktline.MaxPacketBytes {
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
	if len(r.buffer) >= writeBytes || r.parts.valueBytes >= maxGatheredBytes {
		r.drain()
	}
}

func (r *response) drain() {
	if len(r.parts.list) > 0 {
		r.sendParts()
	} else {
		r.send(r.buffer)
	}
	r.buffer = r.buffer[:0]
}

func (r *response) send(data []byte) {
	if r.err == nil && len(data) > 0 {
		_, r.err = r.w.Write(data)
		r.started, r.wroteRecently = true, true
	}
}

// beginPack ends the lines: only Write, WriteValue and close may follow.
func (r *response) beginPack(packetBytes int, quiet bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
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
	for rest := data; len(rest) > 0 && r.err == nil; {
		room := pktline.MaxPacketBytes
		if r.packetBytes > 0 {
			if r.open == noPacket {
				r.open = len(r.buffer)
				r.buffer = append(pktline.Begin(r.buffer), byte(pktline.BandData))
			}
			room = r.open + r.packetBytes - len(r.buffer)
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
	if !r.wroteRecently {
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
	r.wroteRecently = false
	r.timer.Reset(keepAliveEvery)
}

// close ends the answer, given how the work on it ended, and returns the error
// that the caller of Serve should see.
func (r *response) close(err error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer buffers.Put(r.pooled)
	if r.timer != nil {
		r.timer.Stop()
		r.timer = nil
	}
	r.endPacket()
	switch refused, isRefusal := errors.AsType[refusal](err); {
	case isRefusal:
		r.abort(refused.Error())
		err = nil
	case err != nil && !r.started:
		return err
	case err != nil:
		r.abort("the server failed while answering; try again")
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
