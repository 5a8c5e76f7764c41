package smarthttp

import (
	"net/http"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

// A Route is what a request's URL asks for.
type Route struct {
	repo, view, service string
	listing, active     bool
	// moved, unless empty, is the path to which a submodule's request belongs, and beside is where it came from. See submodule.go.
	moved, beside string
	// listed, unless nil, is the position in the URL, and direct says that the URL is not to get one. See pushposition.go.
	listed *wal.Position
	direct bool
	// label is the one that follows the position, if any.
	label wal.Label
	// seal, unless nil, stands for both. See pushseal.go.
	seal        *seal
	sealDepth   int
	sealInQuery bool
}

// Match reports whether a request is for Git: whether its path is
// /OWNER/NAME.git, then perhaps /only/PREFIX or /active, then perhaps /~, /~POSITION, /~POSITION-LABEL or a seal, then one of Git's endpoints.
//
// Any other path with such an ending may be that of a file, on some other route. It
// matches only if the rest of the request shows that it is from Git, whose user may
// have left out ".git", or may need to be told what a valid name looks like.
func Match(r *http.Request) (route Route, ok bool) {
	path, listing := strings.CutSuffix(r.URL.Path, "/info/refs")
	switch {
	case listing:
		route.listing, route.service = true, r.URL.Query().Get("service")
	case strings.HasSuffix(path, "/"+uploadPack), strings.HasSuffix(path, "/"+receivePack):
		slash := strings.LastIndexByte(path, '/')
		path, route.service = path[:slash], path[slash+1:]
	default:
		return route, false
	}
	if listing && route.service == receivePack {
		path, route.seal = cutSealInQuery(r, path)
		route.sealInQuery = route.seal != nil
	}
	if route.sealInQuery {
		route.listing = r.Method != http.MethodPost
	} else {
		path, route.seal, route.sealDepth = cutSeal(r, path)
	}
	if rest, last, marked := strings.Cut(path, "/~"); marked && route.seal == nil {
		position, text, labelled := strings.Cut(last, "-")
		label, valid := wal.ParseLabel(text)
		if n, err := strconv.ParseUint(position, 10, 64); err == nil && valid == labelled {
			if !labelled {
				label = labelInZeros(r.URL.RawPath)
			}
			path, route.listed, route.label = rest, new(wal.Position(n)), label
		} else if last == "" {
			path, route.direct = rest, true
		}
	}
	route.repo = strings.TrimPrefix(path, "/")
	moved, isSubmodule := submodulePath(route.repo)
	switch parts := strings.SplitN(route.repo, "/", 4); {
	case isSubmodule:
		route.repo, route.moved = parts[0]+"/"+parts[1], moved
	case len(parts) == 4 && parts[2] == "beside":
		route.repo, route.beside = parts[0]+"/"+parts[1], parts[3]
	case len(parts) == 4 && parts[2] == "only":
		route.repo, route.view = parts[0]+"/"+parts[1], parts[3]
	case len(parts) == 3 && parts[2] == auth.ActiveView:
		route.repo, route.active = parts[0]+"/"+parts[1], true
	}
	route.repo, ok = strings.CutSuffix(route.repo, ".git")
	wellFormed := ok && strings.Count(route.repo, "/") == 1
	namesService := listing && route.service != ""
	hasGitBody := strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-git-")
	return route, wellFormed || namesService || hasGitBody
}

// Kind names the route in metrics.
func (r Route) Kind() string {
	switch {
	case r.service == receivePack && r.listing:
		return "push-listing"
	case r.service == receivePack:
		return "push"
	case r.listing:
		return "fetch-listing"
	}
	return "fetch"
}
