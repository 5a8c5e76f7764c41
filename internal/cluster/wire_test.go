package cluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func rawFrame(kind frameKind, size uint32, rest string) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{byte(kind)}, 1), size), rest...)
}

// sendRaw may fail, since the other end hangs up as soon as it has seen enough.
func (w *wire) sendRaw(data []byte) {
	_, _ = w.secure.Write(data)
	_ = w.flush()
}

func TestMalformedCallEndsOnlyItsConnection(t *testing.T) {
	for name, c := range map[string]struct {
		data []byte
		cut  bool
	}{
		"an unknown kind":       {data: rawFrame(frameRefused+1, 0, "\x05count")},
		"an answer":             {data: rawFrame(frameLast, 0, "\x05count")},
		"too large":             {data: rawFrame(frameCall, maxBodyBytes+1, "\x05count")},
		"cut off in its header": {data: rawFrame(frameCall, 0, "")[:5], cut: true},
		"cut off in its name":   {data: rawFrame(frameCall, 0, "\x06count"), cut: true},
		"cut off in its body":   {data: rawFrame(frameCall, 3, "\x05countab"), cut: true},
	} {
		t.Run(name, func(t *testing.T) {
			withPipedLoner(t, func(t *testing.T, a *node, _, open *atomic.Int32) {
				var handled atomic.Int32
				a.Handle("count", func(context.Context, Member, []byte) ([]byte, error) { handled.Add(1); return nil, nil })
				w, err := a.connect(t.Context(), a.Self(), sharedPurpose)
				if err != nil {
					t.Fatal(err)
				}
				defer w.close()
				go io.Copy(io.Discard, w.secure) // A pipe holds nothing, so it must be read.
				w.sendRaw(c.data)
				if c.cut {
					w.close()
				}
				time.Sleep(time.Millisecond)
				if open.Load() != 0 || handled.Load() != 0 {
					t.Errorf("%d connections are open, and %d calls were handled; want none", open.Load(), handled.Load())
				}
				if _, err := a.Call(t.Context(), a.Self(), "count", nil); err != nil {
					t.Errorf("the next call: %v", err)
				}
			})
		})
	}
}

func TestMalformedAnswerIsAnError(t *testing.T) {
	for name, data := range map[string][]byte{
		"an unknown kind": rawFrame(frameRefused+1, 2, "ab"),
		"a call":          rawFrame(frameCall, 2, "ab"),
		"too large":       rawFrame(frameLast, maxBodyBytes+1, "ab"),
		"cut off":         rawFrame(frameLast, 3, "ab"),
		"no last frame":   rawFrame(frameMore, 2, "ab"),
	} {
		t.Run(name, func(t *testing.T) {
			withPipedLoner(t, func(t *testing.T, a *node, _, _ *atomic.Int32) {
				spoil := func(_ context.Context, _ Member, _ []byte, w answerWriter) ([]byte, error) {
					w.wire.sendRaw(data)
					w.wire.close()
					return nil, nil
				}
				a.routes.Store("call", route{kind: frameCall, handle: spoil})
				a.routes.Store("stream", route{kind: frameStream, handle: spoil})
				for _, ctx := range []context.Context{t.Context(), Alone(t.Context())} {
					if got, err := a.Call(ctx, a.Self(), "call", nil); err == nil {
						t.Errorf("a call is answered with %q", got)
					}
				}
				if got, err := readStream(t.Context(), a, "stream", ""); err == nil {
					t.Errorf("a stream ends well, with %q", got)
				}
			})
		})
	}
}

func TestPeersWordAloneTakesLittleMemory(t *testing.T) {
	ours, theirs := net.Pipe()
	theirs.Close()
	w := &wire{secure: tls.Client(ours, &tls.Config{ServerName: "peer"})}
	if data, err := w.take(maxBodyBytes); err == nil || cap(data) > 4<<20 {
		t.Errorf("a frame of which nothing arrives takes %d bytes, and gives %v", cap(data), err)
	}
	call := &pendingCall{answer: make([]byte, maxBodyBytes), done: make(chan struct{})}
	call.take(Member{}, frame{kind: frameMore}, []byte("x"))
	if !errors.Is(call.err, errLongAnswer) || !isClosed(call.done) {
		t.Errorf("an answer that goes on and on gives %v", call.err)
	}
}

func TestLargeCallArrivesWhole(t *testing.T) {
	withPipedLoner(t, func(t *testing.T, a *node, _, _ *atomic.Int32) {
		a.Handle("echo", func(_ context.Context, _ Member, body []byte) ([]byte, error) { return body, nil })
		body := bytes.Repeat([]byte("0123456"), 5<<20)
		if got, err := a.Call(t.Context(), a.Self(), "echo", body); err != nil || !bytes.Equal(got, body) {
			t.Errorf("got %d other bytes, %v", len(got), err)
		}
	})
}
