package admin_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
)

func TestPushCopiesTheRefsToEachKindOfHostWithoutLFS(t *testing.T) {
	installed.Need(t, "git-lfs")
	c, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/web", work.Dir)
	var hosts []host
	for _, status := range []int{http.StatusMethodNotAllowed, http.StatusNotImplemented} {
		hosts = append(hosts, newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
			isLFS := strings.Contains(r.URL.Path, "/lfs/")
			if isLFS {
				answer.WriteHeader(status)
			}
			return isLFS
		}))
	}
	script, dir := filepath.Join(t.TempDir(), "ssh"), newHost(t, work).dir
	write(t, script, fmt.Sprintf(`for last; do :; done; case $last in git-lfs-*) echo %q >&2; exit 127; esac; exec sh -c "$last"`,
		"zsh:1: command not found: git-lfs-authenticate"))
	c.Env = []string{"GIT_SSH_COMMAND=sh " + script, "GIT_SSH_VARIANT=ssh"}
	for _, h := range append(hosts, host{dir, "old.invalid:" + dir}) {
		w.incomplete(oidOf("logo"), "mirror", "acme/web", h.url, "--push")
		checkEqual(t, work, w.url("acme/web"), h.dir)
	}
}
