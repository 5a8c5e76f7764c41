package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

func TestCommandWhoseStoreChangesSaysSo(t *testing.T) {
	c := start(t, config{})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	address, err := url.Parse(c.Bucket)
	if err != nil {
		t.Fatal(err)
	}
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	var emptied atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A command reads the retention once it has opened the bucket, and before it begins its work.
		if strings.HasSuffix(r.URL.Path, "maintain/retention") {
			emptied.Store(true)
		}
		if !emptied.Load() || r.URL.Query().Has("list-type") {
			store.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
	}))
	defer gateway.Close()
	_, err = c.Kedge("repo", "show", "acme/web", "--bucket", gateway.URL+address.Path, "--work-dir", t.TempDir())
	checkSays(t, fmt.Sprint(err), "another store")
}
