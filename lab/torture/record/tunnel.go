package record

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"sync"
	"time"
)

// probeGap is well inside the time that a server has to recover from a fault.
const probeGap = 2 * time.Second

// prober gives up on a connection only when the other machine disowns it: the
// count of unanswered probes outlasts requestTimeout.
var prober = net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: probeGap, Interval: probeGap, Count: int(2 * requestTimeout / probeGap)}}

// SOCKS 4a's answers, and the length of the fixed part of its request.
const (
	socksGranted     = "\x00\x5a\x00\x00\x00\x00\x00\x00"
	socksRejected    = "\x00\x5b\x00\x00\x00\x00\x00\x00"
	socksHeaderBytes = 8
)

// tunnel gives the git program's connections to a server a short TCP keep-alive,
// for which it has no setting. It returns a value for http.proxy, which is good
// until the context ends.
//
// A machine that loses power closes no connection. Left to itself, git finds out
// after a minute, which would be charged to a restarted server that never had
// the request. The kernel of a server that does have it answers every probe,
// so no wait on a living server is shortened.
func tunnel(ctx context.Context, server string) (proxy string, err error) {
	u, err := url.Parse(server)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			git, err := listener.Accept()
			if err != nil {
				return
			}
			go carry(ctx, git.(*net.TCPConn), net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)))
		}
	}()
	return "socks4a://" + listener.Addr().String(), nil
}

// carry passes on bytes, and the way in which the server's connection ends.
func carry(ctx context.Context, git *net.TCPConn, address string) {
	defer git.Close()
	requests := bufio.NewReader(git)
	_, err := requests.Discard(socksHeaderBytes)
	_, userErr := requests.ReadSlice(0)
	_, hostErr := requests.ReadSlice(0)
	if errors.Join(err, userErr, hostErr) != nil {
		return
	}
	server, err := prober.DialContext(ctx, "tcp", address)
	if err != nil {
		_, _ = io.WriteString(git, socksRejected) // Git reports either failure alike.
		return
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	_, _ = io.WriteString(git, socksGranted) // If git has gone, both copies end.
	var sending sync.WaitGroup
	sending.Go(func() {
		_, _ = io.Copy(server, requests) // What the server has answered meanwhile must still arrive.
		_ = server.(*net.TCPConn).CloseWrite()
	})
	if _, err := io.Copy(git, server); err != nil {
		_ = git.SetLinger(0) // A reset for a reset.
		return
	}
	_ = git.CloseWrite()
	sending.Wait()
}
