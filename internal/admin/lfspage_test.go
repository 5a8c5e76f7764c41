package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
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

// The host offers an upload and a download for any object, so only the bytes tell.
func TestPushTakesNoGatewaysPageForAStoredLFSObject(t *testing.T) {
	installed.Need(t, "git-lfs")
	const page, always = "<html>Back soon</html>", 1000
	for name, gateway := range map[string]struct {
		lostUploads  int32
		absentStatus int
	}{"once": {1, http.StatusNotFound}, "uploads": {always, http.StatusNotFound}, "downloads too": {always, http.StatusOK}} {
		t.Run(name, func(t *testing.T) {
			c, w, work := oneCommit(t)
			work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
			w.run("import", "acme/web", work.Dir)
			var uploads atomic.Int32
			isStored := func() bool { return uploads.Load() > gateway.lostUploads }
			target := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
				switch {
				case !strings.Contains(r.URL.Path, "/lfs/"):
					return false
				case strings.HasSuffix(r.URL.Path, "/batch"):
					var batch struct{ Operation string }
					json.NewDecoder(r.Body).Decode(&batch)
					answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
					fmt.Fprintf(answer, `{"objects": [{"oid": %q, "size": 4, "actions": {%q: {"href": %q, "header": {"Authorization": %q}}}}]}`,
						oidOf("logo"), batch.Operation, "http://"+r.Host+"/lfs/object", r.Header.Get("Authorization"))
				case r.Method == http.MethodPut:
					uploads.Add(1)
					fmt.Fprint(answer, page)
				case isStored():
					fmt.Fprint(answer, "logo")
				default:
					http.Error(answer, page, gateway.absentStatus)
				}
				return true
			})
			said, err := c.Kedge(append([]string{"mirror", "acme/web", target.url, "--push"}, w.flags...)...)
			if gateway.lostUploads == 1 && (err != nil || !isStored()) {
				t.Errorf("after %d uploads it gives %v; want the object sent again", uploads.Load(), err)
			} else if gateway.lostUploads == always && (err == nil || !strings.Contains(fmt.Sprint(said, err), "does not serve it")) {
				t.Errorf("it gives %s %v; want a failure that names the cause", said, err)
			}
		})
	}
}

func TestPushProvesAnLFSObjectWhereItWasSent(t *testing.T) {
	installed.Need(t, "git-lfs")
	c, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/web", work.Dir)
	w.run("repo", "create", "acme/objects")
	target, file := newHost(t, work), filepath.Join(t.TempDir(), "config")
	write(t, file, fmt.Sprintf("[lfs]\npushurl = %s/info/lfs\n", w.url("acme/objects")))
	c.Env = []string{"GIT_CONFIG_GLOBAL=" + file}
	if said, err := c.Kedge(append([]string{"mirror", "acme/web", target.url, "--push"}, w.flags...)...); err != nil || work.Listed(target.dir)["refs/heads/main"] == "" {
		t.Errorf("it gives %s %v; want the branch copied", said, err)
	}
}
