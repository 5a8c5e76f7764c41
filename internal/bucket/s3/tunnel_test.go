package s3

import (
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// startProxy returns one that wants a password, and leads each tunnel where choose says.
func startProxy(t *testing.T, choose func() net.Addr) *url.URL {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Header.Get("Proxy-Authorization") != "Basic YTpi" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		near, _, errNear := http.NewResponseController(w).Hijack()
		far, errFar := net.Dial("tcp", choose().String())
		if errNear != nil || errFar != nil {
			return
		}
		defer near.Close()
		defer far.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(near, far)
		_, _ = io.Copy(far, near)
	}))
	t.Cleanup(proxy.Close)
	return &url.URL{Scheme: "http", User: url.UserPassword("a", "b"), Host: proxy.Listener.Addr().String()}
}

func TestTunnelThatLeadsToAnotherStoreIsNotUsed(t *testing.T) {
	var strayed, tunnels atomic.Int64
	start := func(id string) *httptest.Server {
		s := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Etag", `"1"`)
			if r.Method == http.MethodGet {
				_, _ = io.WriteString(w, id)
			} else if id != "ours" {
				strayed.Add(1)
			}
		}))
		t.Cleanup(s.Close)
		return s
	}
	ours, theirs := start("ours"), start("theirs")
	driver, err := Open(t.Context(), Config{URL: ours.URL + "/bucket", Name: "test"})
	if err != nil {
		t.Fatal(err)
	}
	defer driver.Close()
	driver.transport.Proxy = http.ProxyURL(startProxy(t, func() net.Addr {
		if tunnels.Add(1) == 1 {
			return theirs.Listener.Addr()
		}
		return ours.Listener.Addr()
	}))
	driver.transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	driver.transport.TLSClientConfig.RootCAs.AddCert(ours.Certificate())
	b := bucket.NewPinned(retry.Wrap(driver))
	b.Pin("id", "ours")

	if err = b.Put(t.Context(), "new", strings.NewReader("x"), 1); errors.Is(err, bucket.ErrOtherStore) {
		err = b.Put(t.Context(), "new", strings.NewReader("x"), 1)
	}
	if strayed.Load() > 0 || tunnels.Load() < 2 || err != nil {
		t.Errorf("%d writes reached the other store, through %d tunnels; want none, and a second tunnel: %v", strayed.Load(), tunnels.Load(), err)
	}
}
