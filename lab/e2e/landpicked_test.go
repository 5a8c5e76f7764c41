package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestPickOfACommitOfTheAPILandsLikeAnyOther(t *testing.T) {
	c := start(t, config{})
	const people = `"author": {"name": "Ann", "email": "ann@example.com"}, "committer": {"name": "bot"}, `
	for i, strategy := range slices.Repeat([]string{"strategy=merge", "strategy=squash", "strategy=rebase"}, 2) {
		name := fmt.Sprint("acme/web", i)
		remote := c.Servers[0].Remote(name)
		r := seed(t, c, remote, files{"f": "1"})
		base := r.ID("HEAD").String()
		mustDo(t, c, http.MethodPost, name+"/commits", "{"+strings.Repeat(people, i/3)+`"branch": "main", "message": "Fix", "files": [{"path": "fix", "content": "1"}]}`)
		r.Git("fetch", "-q", remote, "main")
		fix := r.ID("FETCH_HEAD").String()
		r.Commit(files{"start": "1"})
		r.Git("cherry-pick", fix)
		r.Commit(files{"feature": "1"})
		land(t, r, remote, strategy)
		mustDo(t, c, http.MethodPost, name+"/reverts", fmt.Sprintf(`{"commit": %q, "target": "main"}`, fix))
		r.Git("checkout", "-q", base)
		r.Git("cherry-pick", fix)
		land(t, r, remote, strategy)
		if got := c.Clone(t, remote).Git("ls-files"); got != "f\nfeature\nfix\nstart" {
			t.Errorf("by %s main has %q", strategy, got)
		}
	}
}
