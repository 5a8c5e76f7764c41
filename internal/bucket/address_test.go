package bucket

import (
	"context"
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
)

// Each store takes one request on a connection. The second time that the name is used, it leads to an empty one.
func TestNameWithTwoAddressesLeadsToTheOneThatWasChecked(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			var strayed, dials atomic.Int64
			start := func(isOurs bool) *httptest.Server {
				s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					_, _ = io.Copy(io.Discard, r.Body)
					w.Header().Set("Connection", "close")
					if isOurs {
						w.Header().Set("Etag", `"1"`)
						if r.Method == http.MethodGet {
							_, _ = io.WriteString(w, "ours")
						}
						return
					}
					if !strings.HasSuffix(r.URL.Path, "/id") {
						strayed.Add(1)
					}
					w.WriteHeader(http.StatusNotFound)
					_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
				}))
				t.Cleanup(s.Close)
				if scheme == "https" {
					s.StartTLS()
				} else {
					s.Start()
				}
				return s
			}
			ours, theirs := start(true), start(false)
			// The certificate of httptest has this name, which is never looked up.
			const name = "example.com:9000"
			s3, err := Open(t.Context(), Config{URL: scheme + "://" + name + "/bucket", Name: "test"})
			if err != nil {
				t.Fatal(err)
			}
			defer s3.Close()
			dial := s3.transport.DialContext
			s3.transport.Proxy = func(*http.Request) (*url.URL, error) { return nil, nil }
			s3.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == name {
					address = ours.Listener.Addr().String()
					if dials.Add(1) == 2 {
						address = theirs.Listener.Addr().String()
					}
				}
				return dial(ctx, network, address)
			}
			if scheme == "https" {
				s3.transport.TLSClientConfig.RootCAs = x509.NewCertPool()
				s3.transport.TLSClientConfig.RootCAs.AddCert(ours.Certificate())
			}
			s3.transport.checked = s3.newChecked()
			b := NewPinned(s3)
			b.Pin("id", "ours")

			// If the machine stalls, the write is sent again, and its check meets the other store.
			if err = b.Put(t.Context(), "new", strings.NewReader("x"), 1); errors.Is(err, ErrOtherStore) {
				err = b.Put(t.Context(), "new", strings.NewReader("x"), 1)
			}
			if strayed.Load() > 0 || err != nil {
				t.Errorf("%d requests reached the other store: %v", strayed.Load(), err)
			}
		})
	}
}
