package s3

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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// Each store takes one request on a connection. When the checks have shown that, the name next leads to an empty one.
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
			driver, err := Open(t.Context(), Config{URL: scheme + "://" + name + "/bucket", Name: "test"})
			if err != nil {
				t.Fatal(err)
			}
			defer driver.Close()
			dial := driver.transport.DialContext
			driver.transport.Proxy = func(*http.Request) (*url.URL, error) { return nil, nil }
			driver.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == name {
					address = ours.Listener.Addr().String()
					if dials.Add(1) == maxUsedUp+1 {
						address = theirs.Listener.Addr().String()
					}
				}
				return dial(ctx, network, address)
			}
			if scheme == "https" {
				driver.transport.TLSClientConfig.RootCAs = x509.NewCertPool()
				driver.transport.TLSClientConfig.RootCAs.AddCert(ours.Certificate())
			}
			b := bucket.NewPinned(retry.Wrap(driver))
			b.Pin("id", "ours")

			// If the machine stalls, the write is sent again, and its check meets the other store.
			if err = b.Put(t.Context(), "new", strings.NewReader("x"), 1); errors.Is(err, bucket.ErrOtherStore) {
				err = b.Put(t.Context(), "new", strings.NewReader("x"), 1)
			}
			if strayed.Load() > 0 || err != nil {
				t.Errorf("%d requests reached the other store: %v", strayed.Load(), err)
			}
		})
	}
}

// Our store ends all the connections that it is checked on at one moment. The balancer sends the later ones to another.
func TestConnectionsThatEndTogetherLeaveNoRequestUnchecked(t *testing.T) {
	type isOursKey struct{}
	var connections, strayed atomic.Int64
	allOpen := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.Context().Value(isOursKey{}).(bool) {
			if r.Method == http.MethodPut {
				strayed.Add(1)
			}
			w.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
			return
		}
		select {
		case <-allOpen:
		case <-r.Context().Done():
		}
		w.Header().Set("Connection", "close")
		w.Header().Set("Etag", `"1"`)
		_, _ = io.WriteString(w, "ours")
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		n := connections.Add(1)
		if n == maxUsedUp {
			close(allOpen)
		}
		return context.WithValue(ctx, isOursKey{}, n <= maxUsedUp)
	}
	server.Start()
	defer server.Close()
	driver, err := Open(t.Context(), Config{URL: server.URL + "/bucket", Name: "test"})
	if err != nil {
		t.Fatal(err)
	}
	defer driver.Close()
	b := bucket.NewPinned(retry.Wrap(driver))
	b.Pin("id", "ours")
	var writes sync.WaitGroup
	for range maxUsedUp {
		writes.Go(func() { _, _ = b.Swap(t.Context(), "new", bucket.Absent, []byte("x")) })
	}
	writes.Wait()
	if strayed.Load() > 0 {
		t.Errorf("%d writes reached the other store", strayed.Load())
	}
}

// The store closes every connection, and is so slow that each call gives up during its third check.
func TestSlowStoreThatClosesEveryConnectionIsUsed(t *testing.T) {
	var (
		checks atomic.Int64
		giveUp atomic.Pointer[context.CancelFunc]
	)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/id") && checks.Add(1) == 3 {
			(*giveUp.Load())()
			<-r.Context().Done()
			return
		}
		w.Header().Set("Connection", "close")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Etag", `"1"`)
		_, _ = io.WriteString(w, "ours")
	}))
	defer server.Close()
	driver, err := Open(t.Context(), Config{URL: server.URL + "/bucket", Name: "test"})
	if err != nil {
		t.Fatal(err)
	}
	defer driver.Close()
	driver.CheckConnections(bucket.NewIdentity("id", "ours"))
	for range 2 * maxUsedUp {
		ctx, cancel := context.WithCancel(t.Context())
		giveUp.Store(&cancel)
		checks.Store(0)
		_, _, err = retry.Wrap(driver).Get(ctx, "key", bucket.Absent)
		cancel()
		if err == nil {
			return
		}
	}
	t.Errorf("no call got past the checks: %v", err)
}
