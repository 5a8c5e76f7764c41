package api

import (
	_ "embed"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/reply"
	"kedge.dev/kedge/internal/server/revocation"
)

// A need is who may use a route: anyone, the holder of any valid token, or one
// who has that access to the repository in the path.
type need auth.Access

const (
	anyone   need = -1
	anyToken need = 0
	read          = need(auth.Read)
	write         = need(auth.Write)
	admin         = need(auth.Admin)
)

type route struct {
	method, path string
	need         need
	serve        func(*exchange) error
	// parameters names the query parameters that the route takes, and [keyHeader]
	// if it takes that, with spaces between them.
	parameters string
}

const (
	repoPath  = "repos/{owner}/{name}"
	ownerPath = "owners/{owner}"
)

var routes = []route{
	{"GET", "openapi.json", anyone, describeAPI, ""},

	{"GET", "repos", anyToken, listRepos, "owner prefix purged after limit"},
	{"POST", "repos", anyToken, createNamedRepo, "free_since"},
	{"PUT", repoPath, write, createRepo, "free_since"},
	{"GET", repoPath, read, describeRepo, ""},
	{"DELETE", repoPath, admin, deleteRepo, "since pause free_name"},
	{"GET", repoPath + "/name", read, describeName, ""},
	{"GET", repoPath + "/deletions", admin, listDeletions, ""},
	{"POST", repoPath + "/undelete", admin, undeleteRepo, "since free_since"},
	{"GET", repoPath + "/audit", admin, listAudit, "ref actor from after limit"},
	{"GET", repoPath + "/dropped", admin, listDropped, "after limit"},
	{"DELETE", repoPath + "/dropped", admin, forgetDropped, "through"},
	{"GET", repoPath + "/settings", read, getSettings, ""},
	{"PATCH", repoPath + "/settings", admin, changeSettings, "since keep_namesakes queue_at_finish"},
	{"POST", repoPath + "/gc", admin, collectRepo, "dry_run break_clones"},
	{"POST", repoPath + "/purge", admin, purgeObjects, ""},
	{"POST", repoPath + "/skip", write, skipPositions, ""},
	{"POST", repoPath + "/verify", admin, verifyRepo, ""},
	{"POST", "sweep", anyToken, sweepBucket, "rate"},

	{"GET", repoPath + "/refs", read, listRefs, "prefix search at after limit"},
	{"GET", repoPath + "/refs/{ref...}", read, getRef, "at"},
	{"GET", repoPath + "/commits", read, listCommits, "ref path at after limit"},
	{"GET", repoPath + "/commits/{ref...}", read, getCommit, "at"},
	{"GET", repoPath + "/tree", read, listTree, "ref path recursive at after limit"},
	{"GET", repoPath + "/tree/{path...}", read, listTree, "ref recursive at after limit"},
	{"GET", repoPath + "/files/{path...}", read, getFile, "ref lines lfs at"},
	{"GET", repoPath + "/blame/{path...}", read, getBlame, "ref lines at"},
	{"GET", repoPath + "/diff", read, getDiff, "to ref from merge_base renames at after limit"},
	{"GET", repoPath + "/compare", read, getComparison, "source source_repo target at after limit"},
	{"GET", repoPath + "/grep", read, grep, "pattern fixed ignore_case ref path glob exclude at after limit"},
	{"GET", repoPath + "/archive", read, getArchive, "ref format lfs at"},
	{"GET", repoPath + "/bundle", read, getBundle, "at"},
	{"GET", repoPath + "/events", read, listEvents, "after wait stream ref order before limit"},

	{"POST", repoPath + "/refs", write, updateRefs, "since " + keyHeader},
	{"POST", repoPath + "/commits", write, createCommit, "since " + keyHeader},
	{"POST", repoPath + "/merges", write, createMerge, "since " + keyHeader},
	{"POST", repoPath + "/reverts", write, createRevert, "since " + keyHeader},
	{"PUT", repoPath + "/bundle", admin, restoreBundle, "default_branch admit since ticket again"},
	{"POST", repoPath + "/bundle/consent", admin, consentToRestore, "ticket since"},
	{"GET", repoPath + "/forks", read, listForks, "after limit partial"},
	{"POST", repoPath + "/forks", read, createFork, "since free_since keep_namesakes"},

	{"GET", repoPath + "/checks", read, listChecks, "commit"},
	{"POST", repoPath + "/checks", read, reportCheck, "since"},
	{"GET", repoPath + "/merges", read, listWaits, "prefix after limit"},
	{"DELETE", repoPath + "/merges/{ref...}", write, cancelWait, "since"},

	{"GET", repoPath + "/hooks", admin, listHooks, ""},
	{"POST", repoPath + "/hooks", admin, createHook, "since"},
	{"DELETE", repoPath + "/hooks/{id}", admin, deleteHook, ""},
	{"GET", "hooks", anyToken, listSharedHooks, ""},
	{"POST", "hooks", anyToken, createSharedHook, "since"},
	{"DELETE", "hooks/{id}", anyToken, deleteSharedHook, "if_delivered after limit"},

	{"POST", "tokens", anyToken, mintToken, ""},
	{"GET", "tokens/self", anyToken, describeToken, ""},
	{"POST", "tokens/revoke", anyToken, revokeToken, ""},

	{"GET", ownerPath, anyToken, describeOwner, ""},
	{"PATCH", ownerPath, anyToken, changeOwner, "since"},
	{"GET", "usage", anyToken, listUsage, "repos by_owner after limit"},
	{"GET", "limits", anyToken, listLimits, ""},
	{"PATCH", "limits", anyToken, changeLimits, "since"},
}

// Routes returns the method and pattern of every route.
func Routes() (patterns []string) {
	for _, r := range routes {
		patterns = append(patterns, r.method+" "+Prefix+r.path)
	}
	return patterns
}

func (h *Handler) serve(w http.ResponseWriter, r *http.Request, route route) {
	x := h.newExchange(w, r)
	defer x.close()
	err := x.admit(route)
	if err == nil {
		err = x.readParameters(strings.Fields(route.parameters))
	}
	if err == nil && (route.method == http.MethodGet || route.method == http.MethodDelete) {
		err = x.decodeNothing()
	}
	if err == nil {
		err = x.bind()
	}
	if err == nil && x.isUndated(route) {
		err = x.Gate.CheckUnread(x.ctx)
	}
	if err == nil {
		err = route.serve(x)
	}
	if err != nil {
		x.fail(err)
	}
}

// bind lets a client say when it made its request, which may have lain unread since.
func (x *exchange) bind() error {
	since, err := x.position("since")
	if since > 0 && x.caller != nil {
		x.caller.Begin(access.NamedAt(since))
	}
	return err
}

// isUndated reports whether a request could say when it was made, and does not.
func (x *exchange) isUndated(route route) bool {
	if strings.Contains(route.parameters, "free_since") {
		return x.query.Get("free_since") == ""
	}
	since, _ := x.position("since") // bind has checked it.
	return strings.Contains(route.parameters, "since") && since == 0 && x.query.Get("ticket") == "" && x.r.Header.Get(keyHeader) == ""
}

// bindNew is bind for the name that a request gives a repository. Zero is a position too: that of a name that was never used.
func (x *exchange) bindNew(named *access.Caller) error {
	since, err := x.position("free_since")
	if x.query.Get("free_since") != "" {
		named.Begin(access.NamedAt(since))
	}
	return err
}

func (x *exchange) admit(route route) (err error) {
	// A browser that has been given a token as a password sends it for any site.
	if x.origins.Check(x.r) != nil {
		return problem(http.StatusForbidden, "changes from another site's page are refused")
	}
	x.asked = reply.RequestOf(x.r)
	x.asked.Unprompted = true
	if route.path == repoPath+"/refs" && route.need == write {
		x.asked.MayDelete = true
	}
	x.asked.Patient = route.path == repoPath+"/forks" && !x.asked.OnlyReads
	switch route.need {
	case anyone:
		return nil
	case anyToken:
		x.grant, err = x.Gate.Identify(x.r.Context(), auth.FromRequest(x.r))
		// No limit refuses a revocation, or the operator who would lift it.
		if err != nil || route.path == "tokens/revoke" || (route.path == "limits" && revocation.Unlimited(x.grant)) {
			return err
		}
		if route.method == http.MethodDelete && x.grant.Access == auth.Admin {
			return nil // Nor a deletion.
		}
		return x.Gate.CountRequest(x.grant)
	}
	return x.admitTo(x.r.PathValue("owner")+"/"+x.r.PathValue("name"), route.need)
}

func (x *exchange) admitTo(name string, need need) error {
	repo, err := parseRepo(name)
	if err != nil {
		return err
	}
	if x.caller, err = x.Gate.Authorize(x.r.Context(), x.asked, repo, auth.Access(need)); err != nil {
		return err
	}
	x.grant = x.caller.Grant
	if need == admin {
		return x.requireAllRefs()
	}
	return nil
}

// requireAllRefs is for what can change or reveal any ref of a repository.
func (x *exchange) requireAllRefs() error {
	if !x.grant.CoversAllRefs() {
		return problem(http.StatusForbidden, "this needs a token that is not limited to some refs, or to a view")
	}
	return nil
}

func parseRepo(name string) (wal.Repo, error) {
	repo, err := wal.ParseRepo(name)
	if err != nil {
		return "", invalid("%v", err)
	}
	return repo, nil
}

//go:embed openapi.json
var description []byte

func describeAPI(x *exchange) error {
	x.w.Header().Set("Content-Type", "application/json")
	_, err := x.w.Write(description)
	return err
}
