package s3

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

// A corked connection sends all that was written when it is next read.
type corked struct {
	net.Conn
	unsent *bufio.Writer
}

func (c corked) Write(p []byte) (int, error) { return c.unsent.Write(p) }

func (c corked) Read(p []byte) (int, error) {
	_ = c.unsent.Flush()
	return c.Conn.Read(p)
}

func TestSurplusReplyOverTLSAnswersNoOtherRequest(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	serve := func(conn net.Conn) {
		defer conn.Close()
		requests := bufio.NewReader(conn)
		for req, err := http.ReadRequest(requests); err == nil; req, err = http.ReadRequest(requests) {
			key := path.Base(req.URL.Path)
			reply := fmt.Sprintf("HTTP/1.1 200 OK\r\nEtag: v\r\nLast-Modified: %s\r\nContent-Length: %d\r\n\r\n%s", http.TimeFormat, len(key), key)
			_, _ = io.WriteString(conn, reply)
			if key == "twice" {
				_, _ = io.WriteString(conn, reply)
			}
		}
	}
	var connections atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			connections.Add(1)
			go serve(tls.Server(corked{conn, bufio.NewWriter(conn)}, certified.TLS))
		}
	}()
	d, err := Open(t.Context(), Config{URL: "https://" + listener.Addr().String() + "/b"})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	d.transport.TLSClientConfig.RootCAs = certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	d.CheckConnections(bucket.NewIdentity("id", "id"))
	for _, key := range []string{"a", "b", "twice", "c", "d"} {
		if data, _, _, err := d.Get(t.Context(), nil, key, bucket.Absent, 0); err != nil || string(data) != key {
			t.Errorf("Get(%q) = %q, %v", key, data, err)
		}
	}
	if n := connections.Load(); n != 2 {
		t.Errorf("%d connections were opened, want 2", n)
	}
}

func TestBodyThatIsCutShortNeverEnds(t *testing.T) {
	_, d, store, _ := startChecked(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "8")
		_, _ = io.WriteString(w, "half")
	})
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, store.URL+"/b/k", nil)
	resp, err := sender{transport: d.transport}.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	for range 2 {
		if _, err := io.ReadAll(resp.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("got %v, want an unexpected end", err)
		}
	}
}
