package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestForbiddenLFSUploadHoldsBackNoOtherRef(t *testing.T) {
	needsLFS(t)
	c, w, work := oneCommit(t)
	c.Env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=lfs.transfer.maxretries", "GIT_CONFIG_VALUE_0=1"}
	work.Git("checkout", "-b", "art")
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("checkout", "main")
	w.run("import", "acme/web", work.Dir)
	getsMain := func(status int) bool {
		target := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				answer.WriteHeader(status)
			} else if strings.HasSuffix(r.URL.Path, "/batch") {
				answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
				fmt.Fprintf(answer, `{"objects": [{"oid": %q, "size": 4, "actions": {"upload": {"href": %q, "header": {"Authorization": %q}}}}]}`,
					oidOf("logo"), "http://"+r.Host+"/lfs/upload", r.Header.Get("Authorization"))
			}
			return strings.Contains(r.URL.Path, "/lfs/")
		})
		w.fails("LFS", "mirror", "acme/web", target.url, "--push")
		copied := work.Git("ls-remote", target.dir)
		if strings.Contains(copied, "heads/art") {
			t.Errorf("after a %d, art was copied without its LFS object", status)
		}
		return strings.Contains(copied, "heads/main")
	}
	for _, status := range []int{http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusInsufficientStorage} {
		if !getsMain(status) {
			t.Errorf("a %d held back main, which needs no LFS object", status)
		}
	}
}
