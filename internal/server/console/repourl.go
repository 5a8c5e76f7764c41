package console

import (
	"fmt"
	"html"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/reply"
)

var repoURLRoutes = []string{"GET /{owner}/{name}.git", "GET /{owner}/{name}/{package...}?go-get=1"}

// ServeRepoURL answers a browser or the go command that asks for a repository's own URL, and reports
// whether the request was one. The answer is made from the URL alone, so it needs no token, and does
// not tell whether the repository exists.
func ServeRepoURL(w http.ResponseWriter, r *http.Request) bool {
	owner, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	name, rest, _ := strings.Cut(rest, "/")
	repo, err := wal.ParseRepo(owner + "/" + strings.TrimSuffix(name, ".git"))
	switch {
	case err != nil, r.Method != http.MethodGet && r.Method != http.MethodHead:
		return false
	case r.URL.Query().Get("go-get") == "1":
		base, _ := reply.Base(r)
		root := base.Hostname() + base.Path // An import path has no port.
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", contentPolicy)
		fmt.Fprintf(w, "<!doctype html>\n<meta name=\"go-import\" content=\"%s\">\n",
			html.EscapeString(root+"/"+owner+"/"+name+" git "+cloneURL(r, repo)))
	case rest == "", strings.TrimSuffix(rest, "/") == auth.ActiveView, strings.HasPrefix(rest, "only/"):
		http.Redirect(w, r, location{Repo: repo}.URL(""), http.StatusFound)
	default:
		return false
	}
	return true
}

func cloneURL(r *http.Request, repo wal.Repo) string {
	base, _ := reply.Base(r)
	base.Path += "/" + string(repo) + ".git"
	return base.String()
}
