package bucket_test

import (
	"bytes"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/s3"
)

// startGateway starts a server, with TLS if it is secure. Clients that the test opens later trust it.
func startGateway(t *testing.T, s *httptest.Server, secure bool) {
	t.Cleanup(s.Close)
	if !secure {
		s.Start()
		return
	}
	s.StartTLS()
	bundle := filepath.Join(t.TempDir(), "bundle")
	must(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundle)
	t.Setenv("AWS_ACCESS_KEY_ID", "kedge")
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3.PlaceholderSecret)
}

// A gateway flips one bit in the first attempt at each request that has a body.
func TestBodyThatIsDamagedOnItsWayIsNotStored(t *testing.T) {
	for scheme, secure := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) {
			at, _ := buckettest.StartStandin(t)
			store, err := url.Parse(at)
			must(t, err)
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: store.Scheme, Host: store.Host})
			var damaged sync.Map
			gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				if _, again := damaged.LoadOrStore(r.Method+r.RequestURI, true); !again && len(body) > 0 {
					body[max(0, bytes.Index(body, []byte("small")))] ^= 1
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				proxy.ServeHTTP(w, r)
			}))
			startGateway(t, gateway, secure)
			b := buckettest.Open(t, gateway.URL+store.Path, buckettest.Name)

			for key, size := range map[string]int{"small": 100, "rmall": 100, "file": 1 << 20, "parts": bucket.PartBytes + 100} {
				data := randomBytes(size)
				put(t, b, key, data)
				wantContent(t, b, key, data)
			}
			if _, err := b.Swap(t.Context(), "index", bucket.Absent, []byte("index")); err == nil || errors.Is(err, bucket.ErrConflict) {
				t.Errorf("a damaged swap ends with %v, want a failure", err)
			}
			// The flipped bit makes "rmall" of "small".
			must(t, b.Delete(t.Context(), "small", "file", "parts"))
			wantKeys(t, b, "", "", 9, "rmall")
		})
	}
}
