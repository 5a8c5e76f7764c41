package admin_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

func TestGatewaysPageIsNotTakenForAStoredLFSObject(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	server, err := url.Parse(c.Servers[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	var answered atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/lfs/") && !answered.Swap(true) {
			answer.Write([]byte("<html>Back soon</html>"))
			return
		}
		httputil.NewSingleHostReverseProxy(server).ServeHTTP(answer, r)
	}))
	defer gateway.Close()
	through := way{t, c, []string{"--server", gateway.URL, "--token", c.Token, "--work-dir", t.TempDir()}}
	through.run("mirror", "acme/web", work.Dir)
	if !answered.Load() || !w.hasLFS("acme/web", "logo") {
		t.Errorf("the gateway has answered: %t; want that, and the object stored all the same", answered.Load())
	}
}
