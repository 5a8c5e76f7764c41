package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestLFSDownloadThatIsCutIsTriedAgain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			w.WriteHeader(http.StatusPartialContent)
		} else {
			w.Header().Set("Content-Length", "100")
		}
		w.Write([]byte("Z"))
	}))
	defer server.Close()
	r := new(Remote)
	r.Server = server.URL
	if err := r.fetchLFSObject(t.Context(), "acme/web", strings.Repeat("a", 64), t.TempDir()); !isTransient(err) {
		t.Errorf("got %v; want an error that another attempt follows", err)
	}
}
