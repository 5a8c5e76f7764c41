package s3

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

// canTunnel reports whether a connection through the proxy can be checked. Without TLS to the store, a proxy chooses one for each request.
func canTunnel(proxy, to *url.URL) bool { return proxy.Scheme == "http" && to.Scheme == "https" }

// dialSocket connects to the store, through the environment's proxy if there is one.
func (t *transport) dialSocket(ctx context.Context, to *url.URL) (net.Conn, error) {
	proxy, err := t.Proxy(&http.Request{URL: to})
	if err != nil {
		return nil, err
	}
	next := cmp.Or(proxy, to)
	socket, err := t.DialContext(ctx, "tcp", net.JoinHostPort(next.Hostname(), cmp.Or(next.Port(), next.Scheme)))
	if err != nil || proxy == nil {
		return socket, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := openTunnel(socket, proxy, net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), "443"))); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("connect through the proxy %s: %w", proxy.Host, err)
	}
	return socket, nil
}

func openTunnel(socket net.Conn, proxy *url.URL, address string) error {
	req := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		req.SetBasicAuth(proxy.User.Username(), password)
		req.Header = http.Header{"Proxy-Authorization": req.Header["Authorization"]}
	}
	if err := req.Write(socket); err != nil {
		return err
	}
	// The store is silent until TLS begins, so the buffer takes nothing of its.
	resp, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxResultBytes)), req) //nolint:bodyclose // Its body is the tunnel.
	if err == nil && resp.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", resp.Status)
	}
	return err
}
