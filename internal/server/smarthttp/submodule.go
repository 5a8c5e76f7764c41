package smarthttp

import (
	"errors"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

// Git resolves a submodule's relative URL against its parent's, view and all. So in a clone of
// /acme/app.git/only/agent/42, it looks for ../lib.git at /acme/app.git/only/agent/lib.git.
//
// That is redirected, since a repository is only ever served under its own name. The redirect comes before the
// token, or Git would not keep it, and so must be made from the path alone. But ../../agent/lib.git, of another
// owner, makes the same path. So the redirect is to /acme/lib.git/beside/app/agent, where the parent is asked.

// submodulePath returns the path of the repository that a path stands for, if it is a submodule's in a clone from a view.
func submodulePath(asked string) (meant string, ok bool) {
	if !strings.HasSuffix(asked, ".git") {
		return "", false
	}
	parts := strings.Split(asked, "/")
	if len(parts) < 3 || path.Clean(asked) != asked || slices.Contains(parts, "..") {
		return "", false
	}
	owner, between, name := parts[0], parts[2:len(parts)-1], parts[len(parts)-1]
	switch parent, spelledOut := strings.CutSuffix(parts[1], ".git"); {
	case len(between) > 0 && between[0] == "only":
		return path.Join(owner, name, "beside", parent, path.Join(between[1:]...)), true
	case spelledOut && len(between) == 0:
		return owner + "/" + name, true
	case spelledOut && len(between) == 1:
		return between[0] + "/" + name, true
	}
	return "", false
}

// redirectToRepository sends a listing to another repository's path. The URL is relative, so that it holds
// behind any proxy, and keeps the credentials in Git's own.
func (x *exchange) redirectToRepository(to string) error {
	if !x.listing {
		return unclearSubmodule("it seems to be /" + to)
	}
	root := strings.Repeat("../", strings.Count(x.r.URL.EscapedPath(), "/")-1)
	location := url.URL{Path: root + to + "/info/refs", RawQuery: "service=" + x.service}
	x.w.Header().Set("Location", location.String())
	x.w.ResponseWriter.WriteHeader(http.StatusFound)
	return nil
}

func unclearSubmodule(why string) error {
	return &reply.Refusal{Status: http.StatusNotFound, Reason: "a URL that ends in .git under a view is taken for a submodule's, but " + why +
		": set submodule.NAME.url to the full URL; or, if you meant a view, end it with *"}
}

// findSubmodule returns the repository that a URL with /beside/ was meant for: the sibling that it names, or another owner's.
func (x *exchange) findSubmodule(sibling wal.Repo) (meant string, err error) {
	owner, name, _ := strings.Cut(string(sibling), "/")
	parentName, folder, _ := strings.Cut(x.beside, "/")
	parent, err := wal.ParseRepo(owner + "/" + parentName)
	if err != nil {
		return "", &reply.Refusal{Status: http.StatusBadRequest, Reason: err.Error()}
	}
	reading := reply.RequestOf(x.r)
	reading.OnlyReads = true
	caller, err := x.Gate.Authorize(x.ctx, reading, parent, auth.Read)
	if err != nil {
		return "", err
	}
	defer caller.Close()
	err = browse.Read(x.ctx, caller, 0, func(r *browse.Repository) error {
		urls, err := browse.SubmoduleURLs(r)
		if err != nil {
			return err
		}
		var named []string
		for _, candidate := range slices.Compact([]string{string(sibling), path.Base(folder) + "/" + name}) {
			if slices.ContainsFunc(urls, func(u string) bool { return path.Join(string(parent), u) == candidate+".git" }) {
				named = append(named, candidate)
			}
		}
		switch len(named) {
		case 0:
			meant = string(sibling)
			return checkViewsFolder(r, folder, name+".git")
		case 1:
			meant = named[0]
			return nil
		}
		return unclearSubmodule("it could be " + strings.Join(named, " or "))
	})
	return meant, err
}

// checkViewsFolder is for a submodule that the default branch lacks. It can only have come from a branch in the
// view, so the rest of the path must be a folder of branches. If not, it may name another owner.
func checkViewsFolder(r *browse.Repository, folder, last string) error {
	branches := path.Join("refs/heads", folder) + "/"
	inFolder, _, errFolder := r.Refs(browse.RefQuery{Prefix: branches, Limit: 1})
	namesakes, _, errNamesakes := r.Refs(browse.RefQuery{Prefix: branches + last, Limit: 1})
	if err := errors.Join(errFolder, errNamesakes); err != nil {
		return err
	}
	if len(inFolder) == 0 || len(namesakes) > 0 {
		return unclearSubmodule("the default branch has no such submodule")
	}
	return nil
}
