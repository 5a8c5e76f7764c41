package smarthttp

import (
	"encoding/hex"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/repo/access"
)

// A Route is what a request's URL asks for.
type Route struct {
	repo, view, service string
	listing, active     bool
	// moved, unless empty, is the path to which a submodule's request belongs, and beside is where it came from. See submodule.go.
	moved, beside string
	// origin and seal, unless zero, are those in the URL, and direct says that it is to get neither. See pushposition.go.
	origin access.Origin
	seal   *seal
	direct bool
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
		route.listing, route.service = true, serviceOf(r)
	case strings.HasSuffix(path, "/"+uploadPack), strings.HasSuffix(path, "/"+receivePack):
		slash := strings.LastIndexByte(path, '/')
		path, route.service = path[:slash], path[slash+1:]
	default:
		return route, false
	}
	if rest, mark, found := strings.Cut(path, "/~"); found && route.takeMark(mark) {
		path = rest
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

// serviceOf returns the service that a listing names.
func serviceOf(r *http.Request) string {
	if service, ok := strings.CutPrefix(r.URL.RawQuery, "service="); ok && (service == receivePack || service == uploadPack) {
		return service // Parsing would make a map.
	}
	return r.URL.Query().Get("service")
}

// ListsForPush reports whether a request asks for the listing of a push.
func ListsForPush(r *http.Request) bool { return serviceOf(r) == receivePack }

// takeMark reads what follows "/~" in a path, and reports whether that is well formed.
func (r *Route) takeMark(mark string) bool {
	if data, err := hex.DecodeString(mark); err == nil && len(data) == len(seal{}) {
		r.seal = (*seal)(data)
	}
	r.origin = parseOrigin(mark)
	r.direct = mark == ""
	return r.direct || r.seal != nil || r.origin.IsListed()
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
