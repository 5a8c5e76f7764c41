package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// The whole body fits in the socket, and takes a few stall timeouts to leave it.
func TestUploadIsNotCutOffWhileItsSocketDrains(t *testing.T) {
	t.Parallel()
	const pieceBytes, pieces, pause = 2 << 10, 100, 25 * time.Millisecond
	const briefStallTimeout = time.Second
	longestPause := make(chan time.Duration, 1)
	store := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"v"`)
		var longest time.Duration
		for last := time.Now(); ; last = time.Now() {
			time.Sleep(pause)
			_, err := io.CopyN(io.Discard, r.Body, pieceBytes)
			if longest = max(longest, time.Since(last)); err != nil {
				break
			}
		}
		longestPause <- longest
	}))
	narrow := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, pieceBytes)
		})
	}}
	listener, err := narrow.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = store.Listener.Close()
	store.Listener = listener
	store.Start()
	defer store.Close()
	b, err := Open(t.Context(), Config{URL: store.URL + "/b"})
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	b.transport.DialContext = (&net.Dialer{Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 2*pieces*pieceBytes)
		})
	}}).DialContext

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// On a machine that stalls, the transfer does too, and may rightly be cut off.
	stalled := make(chan bool, 1)
	go func() {
		for last := time.Now(); ctx.Err() == nil; last = time.Now() {
			time.Sleep(pause)
			if time.Since(last) > briefStallTimeout/8 {
				stalled <- true
				return
			}
		}
		stalled <- false
	}()
	err = retry.Wrap(putOnce{b}).Put(ctx, "k", bytes.NewReader(make([]byte, pieces*pieceBytes)), pieces*pieceBytes)
	cancel()
	if err == nil {
		return
	}
	if errors.Is(err, retry.ErrStalled) && (<-stalled || <-longestPause > briefStallTimeout/8) {
		t.Skip("the machine stalled")
	}
	t.Error(err)
}

// putOnce allows a Put no second attempt.
type putOnce struct{ *Driver }

func (p putOnce) Put(ctx context.Context, a *retry.Attempt, key string, body *io.SectionReader, tag bucket.Tag) error {
	if err := p.Driver.Put(ctx, a, key, body, tag); err != nil {
		return retry.Final(err)
	}
	return nil
}
