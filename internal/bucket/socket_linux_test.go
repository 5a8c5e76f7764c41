package bucket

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
)

// The whole body fits in the socket, and takes a few stall timeouts to leave it.
func TestUploadIsNotCutOffWhileItsSocketDrains(t *testing.T) {
	t.Parallel()
	const pieceBytes, pieces, pause = 2 << 10, 100, 25 * time.Millisecond
	longestPause := make(chan time.Duration, 1)
	store := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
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

	ctx, cancel := context.WithCancel(new(transfer).attempt(t.Context(), briefStallTimeout))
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
	req, _ := http.NewRequestWithContext(ctx, http.MethodPut, store.URL, bytes.NewReader(make([]byte, pieces*pieceBytes)))
	resp, err := b.transport.Do(req)
	cancel()
	if err == nil {
		_ = resp.Body.Close()
		return
	}
	if errors.Is(err, errStalled) && (<-stalled || <-longestPause > briefStallTimeout/8) {
		t.Skip("the machine stalled")
	}
	t.Error(err)
}
