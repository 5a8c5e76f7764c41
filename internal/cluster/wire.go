package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
)

const (
	// maxBodyBytes bounds the body of a call, and of a buffered answer.
	maxBodyBytes = 256 << 20
	// maxPieceBytes bounds each frame of an answer, and so how long it keeps other answers waiting.
	maxPieceBytes = 256 << 10

	frameHeaderBytes = 9 // the kind, the call's number, and the payload's length
)

type frameKind byte

// The caller sends the first three kinds.
const (
	frameCall   frameKind = iota // the length of a handler's name, the name, and the body
	frameStream                  // the same, for a stream
	frameCancel
	frameMore    // data, with more frames to come
	frameLast    // data, and the end
	frameFailed  // the message of the handler's error, and the end
	frameRefused // no answer will come, but one may on a new connection
)

// A frame is the header of one.
type frame struct {
	kind frameKind
	call uint32
	size int
}

// A wire is a connection that carries frames, inside TLS. One goroutine reads it, and any may write.
type wire struct {
	// own is this server's identity when the connection was made.
	own    *identity
	socket io.Closer
	secure *tls.Conn
	out    outbox
	header [frameHeaderBytes]byte
	// streams counts those that this end has begun on it, and so numbers the latest.
	streams uint32
	// queuing keeps the parts of a frame together.
	queuing sync.Mutex
}

// newWire takes a socket, and the same with any TLS that its port requires.
func newWire(socket io.Closer, conn net.Conn, own *identity, peer publicKey, role func(net.Conn, *tls.Config) *tls.Conn) *wire {
	w := &wire{own: own, socket: socket, out: outbox{Conn: conn}}
	w.secure = role(&w.out, own.tlsConfig(peer))
	return w
}

// open shakes hands after a prelude, or else closes the wire.
func (w *wire) open(ctx context.Context, prelude func() error) error {
	stop := context.AfterFunc(ctx, w.close)
	err := prelude()
	if err == nil {
		err = w.secure.HandshakeContext(context.WithoutCancel(ctx))
	}
	w.out.holding = true
	if !stop() {
		return context.Cause(ctx)
	}
	if err != nil {
		w.close()
	}
	return err
}

// close says no goodbye, which could wait for the peer. An answer ends with a frame that says so.
func (w *wire) close() { _ = w.socket.Close() }

// queue adds a frame to those that wait for a flush. It never blocks, and keeps nothing of the payload.
func (w *wire) queue(kind frameKind, call uint32, name string, payload []byte) {
	header := binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), byte(kind)), call)
	header = binary.BigEndian.AppendUint32(header, uint32(len(payload)))
	if kind <= frameStream {
		header = append(append(header, byte(len(name))), name...)
	}
	w.queuing.Lock()
	defer w.queuing.Unlock()
	w.out.expect(len(header) + len(payload))
	// These fail only once a read has, which ends the connection.
	_, _ = w.secure.Write(header)
	_, _ = w.secure.Write(payload)
}

// next reads a frame's header. It never returns [io.EOF].
func (w *wire) next() (frame, error) {
	if err := w.fill(w.header[:]); err != nil {
		return frame{}, err
	}
	f := frame{frameKind(w.header[0]), binary.BigEndian.Uint32(w.header[1:]), int(binary.BigEndian.Uint32(w.header[5:]))}
	if f.kind > frameRefused || f.size > maxBodyBytes {
		return frame{}, f.malformed()
	}
	return f, nil
}

func (f frame) malformed() error { return fmt.Errorf("frame of kind %d and %d bytes", f.kind, f.size) }

// name reads what follows the header of a call.
func (w *wire) name() (string, error) {
	length, err := w.take(1)
	if err != nil {
		return "", err
	}
	name, err := w.take(int(length[0]))
	return string(name), err
}

// take trusts a large size only as far as bytes have arrived.
func (w *wire) take(size int) ([]byte, error) {
	const trustedBytes, growth = 4 << 20, 8
	data := make([]byte, min(size, trustedBytes))
	err := w.fill(data)
	for err == nil && len(data) < size {
		longer := make([]byte, min(size, growth*len(data)))
		err = w.fill(longer[copy(longer, data):])
		data = longer
	}
	return data, err
}

func (w *wire) fill(dst []byte) error {
	_, err := io.ReadFull(w.secure, dst)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// An outbox holds what TLS writes until it is flushed. Each record of 16 KiB would otherwise be a system call.
type outbox struct {
	net.Conn
	// holding is set once the handshake is over.
	holding bool
	// flushing keeps the bytes in order.
	flushing sync.Mutex

	mu   sync.Mutex
	held *[]byte
}

// outboxBuffers has *[]byte, so that an idle connection holds none.
var outboxBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (o *outbox) Write(p []byte) (int, error) {
	if !o.holding {
		return o.Conn.Write(p)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	held := o.heldLocked()
	*held = append(*held, p...)
	return len(p), nil
}

func (o *outbox) heldLocked() *[]byte {
	if o.held == nil {
		o.held = outboxBuffers.Get().(*[]byte)
	}
	return o.held
}

// expect makes room for so many bytes, and what TLS adds. A large body would otherwise be moved many times as it is added.
func (o *outbox) expect(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	held := o.heldLocked()
	*held = slices.Grow(*held, bytes+bytes/256)
}

// flush returns once the socket has taken all that was queued. If it cannot, the wire is closed.
func (w *wire) flush() error {
	o := &w.out
	o.flushing.Lock()
	defer o.flushing.Unlock()
	o.mu.Lock()
	held := o.held
	o.held = nil
	o.mu.Unlock()
	if held == nil {
		return nil
	}
	_, err := o.Conn.Write(*held)
	if err != nil {
		w.close()
	}
	if *held = (*held)[:0]; cap(*held) <= 2*maxPieceBytes {
		outboxBuffers.Put(held)
	}
	return err
}

// ending returns the error with which a frame ends its call, if it does.
func (f frame) ending(from Member, payload []byte) error {
	switch f.kind {
	case frameMore, frameLast:
		return nil
	case frameFailed:
		return &RemoteError{Member: from, Message: string(payload)}
	case frameRefused:
		return staleError{errors.New(cmp.Or(string(payload), "refused"))}
	default:
		return f.malformed()
	}
}
