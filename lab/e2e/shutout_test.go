package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/hashtest"
	product "kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A reach has the ways in which a route or a command can come to a name of globex, which is suspended. Each is a request, as
// "PATH BODY", or a command's arguments. A route with a repository in its path is also sent to globex/web, and to its kin acme/web.
type reach struct {
	// refused have it as their target or their source, and must fail for the suspension.
	refused []string
	// spared have it as a fork's kin, or only list its names. They may succeed, and leave it as it was.
	spared []string
	// unreached has those that need a token which no suspension binds. They must fail.
	unreached []string
}

func refusing(ways ...string) reach { return reach{refused: ways} }
func sparing(ways ...string) reach  { return reach{spared: ways} }
func operators(way string) reach    { return reach{unreached: []string{way}} }

const (
	ofRepo    = " /api/v1/repos/{owner}/{name}"
	ofConsole = " /-/repos/{owner}/{name}"
	ofGit     = " /{owner}/{name}.git"
)

// reaches has every route and command. An empty row has no name but that in its path, or takes no token.
var reaches = map[string]reach{
	"POST" + ofRepo + "/forks": {
		refused: []string{`/api/v1/repos/globex/web/forks {"name": "acme/copy"}`, `/api/v1/repos/acme/web/forks {"name": "globex/copy"}`},
		spared:  []string{`/api/v1/repos/acme/child/forks {"name": "acme/grandchild"}`},
	},
	"POST" + ofRepo + "/undelete": refusing(`/api/v1/repos/globex/dead/undelete {"name": "acme/back"}`, `/api/v1/repos/acme/dead/undelete {"name": "globex/back"}`),
	"POST" + ofRepo + "/merges": refusing(
		`/api/v1/repos/acme/web/merges {"source_repo": "globex/web", "source": "main", "target": "main"}`,
		`/api/v1/repos/acme/web/merges {"source_repo": "globex/web", "source": "main", "target": "main", "dry_run": true}`,
	),
	"POST" + ofRepo + "/checks": refusing(`/api/v1/repos/acme/web/checks {"source_repo": "globex/web", "commit": "{commit}", "name": "ci", "state": "success"}`),
	"POST" + ofRepo + "/purge": sparing(
		`/api/v1/repos/acme/web/purge {"objects": ["{blob}"], "forget_deleted": true}`,
		`/api/v1/repos/acme/web/purge {"objects": ["{deadblob}"], "forget_deleted": true}`,
	),
	"POST" + ofRepo + "/gc":        sparing(`/api/v1/repos/acme/child/gc {"break_clones": true}`),
	"DELETE" + ofRepo:              sparing("/api/v1/repos/acme/child"),
	"GET" + ofRepo + "/compare":    refusing("/api/v1/repos/acme/web/compare?source_repo=globex/web&source=main&target=main"),
	"GET" + ofConsole + "/compare": refusing("/-/repos/acme/web/compare?source_repo=globex/web&source=main&target=main"),
	"POST /api/v1/repos":           refusing(`/api/v1/repos {"name": "globex/new"}`),
	"POST /api/v1/hooks":           refusing(`/api/v1/hooks {"repos": "globex/*", "url": "{server}/healthz"}`),
	"DELETE /api/v1/hooks/{id}":    refusing("/api/v1/hooks/{hook}"),

	"GET /api/v1/repos": sparing("/api/v1/repos"), "GET /api/v1/hooks": sparing("/api/v1/hooks"), "GET /api/v1/usage": sparing("/api/v1/usage"),
	"GET /-/{$}": sparing("/-/"), "GET /-/hooks": sparing("/-/hooks"), "GET /-/usage": sparing("/-/usage"),
	"GET /api/v1/owners/{owner}": sparing("/api/v1/owners/globex"), "GET /api/v1/tokens/self": sparing("/api/v1/tokens/self"),
	"POST /api/v1/tokens": sparing("/api/v1/tokens {}"), "POST /api/v1/tokens/revoke": operators(`/api/v1/tokens/revoke {"subject": "other"}`),
	"PATCH /api/v1/owners/{owner}": operators(`/api/v1/owners/globex {"suspended": false}`), "POST /api/v1/sweep": operators("/api/v1/sweep"),
	"PATCH /api/v1/limits": operators(`/api/v1/limits {"account": "owner:globex", "limits": {"refs": 1}}`), "GET /api/v1/limits": operators("/api/v1/limits"),
	"GET /-/cluster": operators("/-/cluster"), "GET /-/cluster/report": operators("/-/cluster/report"),

	"PUT" + ofRepo: {}, "GET" + ofRepo: {}, "GET" + ofRepo + "/name": {}, "GET" + ofRepo + "/deletions": {}, "GET" + ofRepo + "/audit": {},
	"GET" + ofRepo + "/dropped": {}, "DELETE" + ofRepo + "/dropped": {}, "GET" + ofRepo + "/settings": {}, "PATCH" + ofRepo + "/settings": {},
	"POST" + ofRepo + "/skip": {}, "POST" + ofRepo + "/verify": {}, "GET" + ofRepo + "/refs": {}, "GET" + ofRepo + "/refs/{ref...}": {},
	"GET" + ofRepo + "/commits": {}, "GET" + ofRepo + "/commits/{ref...}": {}, "GET" + ofRepo + "/tree": {}, "GET" + ofRepo + "/tree/{path...}": {},
	"GET" + ofRepo + "/files/{path...}": {}, "GET" + ofRepo + "/blame/{path...}": {}, "GET" + ofRepo + "/diff": {}, "GET" + ofRepo + "/grep": {},
	"GET" + ofRepo + "/archive": {}, "GET" + ofRepo + "/bundle": {}, "GET" + ofRepo + "/events": {}, "POST" + ofRepo + "/refs": {},
	"POST" + ofRepo + "/commits": {}, "POST" + ofRepo + "/reverts": {}, "PUT" + ofRepo + "/bundle": {}, "POST" + ofRepo + "/bundle/consent": {},
	"GET" + ofRepo + "/forks": {}, "GET" + ofRepo + "/checks": {}, "GET" + ofRepo + "/merges": {}, "DELETE" + ofRepo + "/merges/{ref...}": {},
	"GET" + ofRepo + "/hooks": {}, "POST" + ofRepo + "/hooks": {}, "DELETE" + ofRepo + "/hooks/{id}": {},

	"GET" + ofConsole: {}, "GET" + ofConsole + "/raw": {}, "GET" + ofConsole + "/branches": {}, "GET" + ofConsole + "/tags": {},
	"GET" + ofConsole + "/commits": {}, "GET" + ofConsole + "/commits/{id}": {}, "GET" + ofConsole + "/landings": {},
	"GET" + ofConsole + "/log": {}, "GET" + ofConsole + "/log/live": {},

	"GET" + ofGit + "/info/refs?service=git-receive-pack": {}, "GET" + ofGit + "/info/refs?service=git-upload-pack": {},
	"POST" + ofGit + "/git-receive-pack": {}, "POST" + ofGit + "/git-upload-pack": {}, "POST" + ofGit + "/active/git-upload-pack": {},
	"POST" + ofGit + "/info/lfs/objects/batch": {}, "PUT" + ofGit + "/info/lfs/objects/{oid}": {},
	"GET" + ofGit + "/info/lfs/objects/{oid}": {}, "HEAD" + ofGit + "/info/lfs/objects/{oid}": {},

	"GET /api/v1/openapi.json": {}, "GET /-/static/{file}": {}, "GET /-/sign-in": {}, "POST /-/sign-in": {}, "POST /-/sign-out": {}, "GET /-/": {},
	"GET /healthz": {}, "GET /readyz": {}, "GET /metrics": {}, "GET /{$}": {}, "GET" + ofGit: {}, "GET /{owner}/{name}/{package...}?go-get=1": {},

	"kedge repo fork":     {refused: []string{"globex/web acme/copy", "acme/web globex/copy"}, spared: []string{"acme/web acme/other"}},
	"kedge repo undelete": refusing("globex/dead"),
	"kedge repo delete":   {refused: []string{"globex/web"}, spared: []string{"acme/grandchild"}},
	"kedge repo gc":       {refused: []string{"globex/web"}, spared: []string{"acme/web --break-clones"}},
	"kedge repo purge":    {refused: []string{"globex/web {blob}"}, spared: []string{"acme/web {deadblob} --forget-deleted"}},
	"kedge repo forks":    {refused: []string{"globex/web"}, spared: []string{"acme/web"}},
	"kedge verify":        {refused: []string{"globex/web"}, spared: []string{"acme/web"}},
	"kedge landing add":   refusing("globex/web secret main", "acme/web main main --from globex/web"),
	"kedge hook add":      refusing("globex/web {server}/healthz", "globex/* {server}/healthz"),
	"kedge hook delete":   refusing("globex/web {hook}", "globex/* {hook}"),
	"kedge hook list":     {refused: []string{"globex/web"}, spared: []string{"globex/*"}},
	"kedge import":        refusing("globex/new {work}", "globex/web {work} --replace", "acme/imported {remote} --work-dir {dir}"),
	"kedge mirror":        refusing("globex/new {work} --work-dir {dir}", "acme/mirrored {remote} --work-dir {dir}"),

	"kedge clone": refusing("{remote} {dir}"), "kedge export": refusing("globex/web {dir}"), "kedge owner export": refusing("globex {dir}"),
	"kedge owner delete": refusing("globex"), "kedge repo create": refusing("globex/new"), "kedge repo show": refusing("globex/web"),
	"kedge repo set": refusing("globex/web public_read=false"), "kedge repo restore": refusing("globex/web main"), "kedge log": refusing("globex/web"),
	"kedge audit": refusing("globex/web"), "kedge check report": refusing("globex/web {commit} ci success"), "kedge check list": refusing("globex/web main"),
	"kedge landing list": refusing("globex/web"), "kedge landing cancel": refusing("globex/web secret"), "kedge landing candidates": refusing("globex/web main"),
	"kedge revert": refusing("globex/web {commit} main"), "kedge repo list": sparing("globex/"), "kedge usage": sparing("globex/*"),
	"kedge owner show": sparing("globex"), "kedge token mint": sparing("--access read"), "kedge token revoke": operators("--subject other"),
	"kedge owner suspend": operators("acme"), "kedge owner resume": operators("globex"), "kedge repo sweep": operators(""),
	"kedge limits": operators("owner:globex refs=1"),

	// These have the bucket, and no token.
	"kedge dev": {}, "kedge serve": {}, "kedge store": {}, "kedge repair": {}, "kedge bucket check": {}, "kedge bucket copy": {}, "kedge bucket take-back": {},
	"kedge bucket begin-again": {}, "kedge bucket promote": {}, "kedge bucket resume": {}, "kedge bucket audit": {}, "kedge bucket format": {},
}

// withPathsRepo adds the requests that a route's own pattern gives.
func (r reach) withPathsRepo(entry string) reach {
	_, path, _ := strings.Cut(entry, " ")
	if !strings.Contains(path, "{owner}/{name}") || strings.HasSuffix(path, ".git") || strings.HasSuffix(path, "go-get=1") { // Those two only redirect.
		return r
	}
	to := func(repo string) string {
		named := strings.NewReplacer("{owner}/{name}", repo, "{oid}", strings.Repeat("1", 64)).Replace(path)
		return regexp.MustCompile(`\{[^}]*\}`).ReplaceAllString(named, "main")
	}
	r.refused = append(slices.Clip(r.refused), to("globex/web"))
	if entry != "DELETE"+ofRepo {
		r.spared = append(slices.Clip(r.spared), to("acme/web"))
	}
	return r
}

func routesAndCommands(t *testing.T, c *cluster) []string {
	t.Helper()
	help, err := c.Kedge("--help")
	if err != nil {
		t.Fatal(err)
	}
	entries := product.Routes()
	for _, command := range regexp.MustCompile(`(?m)^  ([a-z]+(?: [a-z][a-z-]*)*)`).FindAllStringSubmatch(help, -1) {
		entries = append(entries, "kedge "+command[1])
	}
	return slices.Sorted(slices.Values(entries))
}

func TestNoRouteOrCommandPassesASuspensionOrARevocation(t *testing.T) {
	c := start(t, config{Servers: 2, Flags: []string{"--webhook-private"}})
	s := c.Servers[0]
	entries := routesAndCommands(t, c)
	for _, entry := range slices.Concat(entries, slices.Collect(maps.Keys(reaches))) {
		if _, hasRow := reaches[entry]; !hasRow || !slices.Contains(entries, entry) {
			t.Fatalf("%s must both exist, and have a row in reaches", entry)
		}
	}

	work := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	for _, fork := range []string{"globex/web", "globex/dead", "acme/dead"} {
		administer(t, c, "repo", "fork", "acme/web", fork)
	}
	administer(t, c, "repo", "fork", "globex/web", "acme/child")
	commit := work.Commit(files{"f": "secret"})
	work.Git("push", s.Remote("globex/web"), "main", "main:secret")
	blob := work.ID("main:f")
	work.Commit(files{"f": "secret too"})
	work.Git("push", s.Remote("globex/dead"), "main")
	administer(t, c, "repo", "set", "globex/web", "public_read=true")
	administer(t, c, "repo", "delete", "globex/dead")
	administer(t, c, "repo", "delete", "acme/dead")
	var hook struct{ ID string }
	if err := json.Unmarshal([]byte(administer(t, c, "hook", "add", "globex/*", s.URL+"/healthz", "--json")), &hook); err != nil {
		t.Fatal(err)
	}
	tenant := c.Mint(auth.Grant{Repos: []string{"acme/*", "globex/*"}, Access: auth.Admin})
	revoked := c.Mint(auth.Grant{Access: auth.Admin})
	confirmed(t, c, "token", "revoke", revoked)
	confirmed(t, c, "owner", "suspend", "globex")

	facts := func() (all string) {
		for path := range strings.FieldsSeq("repos/globex/web/refs repos/globex/web/settings repos/globex/dead/deletions repos/globex/web/name hooks owners/globex") {
			_, answer := s.Do(http.MethodGet, "/api/v1/"+path, c.Token, nil)
			all += regexp.MustCompile(`"position": ?\d+`).ReplaceAllString(answer, "") // Upkeep moves a log too.
		}
		return all + administer(t, c, "repo", "list", "globex/")
	}
	try := func(on *server, entry, way, token string) (succeeded bool, said string) {
		way = strings.NewReplacer("{commit}", commit.String(), "{blob}", blob.String(), "{deadblob}", work.ID("main:f").String(), "{hook}", hook.ID, "{work}", work.Dir,
			"{server}", on.URL, "{remote}", testcluster.WithToken(on.Remote("globex/web"), token), "{dir}", filepath.Join(t.TempDir(), "d")).Replace(way)
		if command, isCommand := strings.CutPrefix(entry, "kedge "); isCommand {
			args := strings.Fields(command + " " + way)
			if command != "clone" {
				args = append(args, "--server", on.URL, "--token", token)
			}
			out, err := c.Kedge(args...)
			return err == nil, strings.ReplaceAll(fmt.Sprint(out, err), strings.Join(args, " "), "")
		}
		method, _, _ := strings.Cut(entry, " ")
		path, body, _ := strings.Cut(way, " ")
		status, answer := on.Do(method, path, token, strings.NewReader(body), "Content-Type", contentTypeFor(path))
		if method == http.MethodHead {
			answer = map[int]string{http.StatusForbidden: "is suspended", http.StatusUnauthorized: "revoked"}[status]
		}
		isSignIn := strings.Contains(answer, `action="/-/sign-in"`)
		return status < http.StatusBadRequest && !isSignIn, fmt.Sprintln(status, answer)
	}
	before := facts()
	for _, entry := range entries {
		r := reaches[entry].withPathsRepo(entry)
		for _, way := range slices.Concat(r.refused, r.spared, r.unreached) {
			servers := c.Servers[:1]
			if strings.HasSuffix(entry, "/purge") || strings.HasSuffix(entry, "/gc") {
				servers = c.Servers // One of them relays it.
			}
			for _, on := range servers {
				if succeeded, said := try(on, entry, way, revoked); succeeded || !regexp.MustCompile(`revoked|sign-in|Authentication failed`).MatchString(said) {
					t.Errorf("%s, as %s, answers a revoked token with %.600s", entry, way, said)
				}
				succeeded, said := try(on, entry, way, tenant)
				switch isSuspended := strings.Contains(said, "globex is suspended") || strings.HasPrefix(said, "403 is suspended"); {
				case strings.Contains(said, "heads/secret"),
					slices.Contains(r.refused, way) && (succeeded || !isSuspended),
					slices.Contains(r.spared, way) && !succeeded && isSuspended,
					slices.Contains(r.unreached, way) && succeeded:
					t.Errorf("%s, as %s, answers the tenant with %.600s", entry, way, said)
				}
			}
			if after := facts(); after != before {
				t.Errorf("%s, as %s, has changed\n%s\nto\n%s", entry, way, before, after)
				before = after
			}
		}
	}
}

func contentTypeFor(path string) string {
	if strings.HasSuffix(path, "-pack") {
		return "application/x-" + filepath.Base(path) + "-request"
	}
	return "application/json"
}

// Each request's own repository is acme's.
func TestSuspensionWaitsForAChangeThatOnlyTouchesItsOwner(t *testing.T) {
	const landing = `acme/web/merges {"source_repo": "globex/web", "source": "main", "target": "main"}`
	for name, row := range map[string]struct {
		request, heldIndex string
		server             int
	}{
		"fork":                  {request: `globex/web/forks {"name": "acme/copy"}`, heldIndex: "acme/copy"},
		"undelete":              {request: `globex/dead/undelete {"name": "acme/copy"}`, heldIndex: "acme/copy"},
		"landing":               {request: landing},
		"landing, on the other": {request: landing, server: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{Servers: 2})
			s := c.Servers[row.server]
			work := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
			work.Commit(files{"f": "2"})
			work.Git("push", s.Remote("globex/web"), "main")
			work.Git("push", s.Remote("globex/dead"), "main")
			administer(t, c, "repo", "delete", "globex/dead")
			tenant := c.Mint(auth.Grant{Repos: []string{"acme/*", "globex/*"}, Access: auth.Admin})
			held := c.Fault("hold,ops=swap,key=index/" + cmp.Or(row.heldIndex, "acme/web"))
			var sending sync.WaitGroup
			sending.Go(func() {
				path, body, _ := strings.Cut(row.request, " ")
				s.Do(http.MethodPost, "/api/v1/repos/"+path, tenant, strings.NewReader(body))
			})
			defer sending.Wait()
			defer held.End()
			held.Await(1)
			refuses(t, c, "may still apply", "owner", "suspend", "globex")
		})
	}
}

func TestSuspensionDropsALandingThatWaitsFromItsOwnersFork(t *testing.T) {
	for _, hasQueue := range []bool{false, true} {
		for _, byID := range []bool{false, true} {
			t.Run(fmt.Sprint("queue: ", hasQueue, ", by id: ", byID), func(t *testing.T) {
				c := start(t, config{})
				s := c.Servers[0]
				work := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
				administer(t, c, "repo", "fork", "acme/web", "globex/web")
				before, change, source := work.ID("main").String(), work.Commit(files{"f": "2"}).String(), "fix"
				work.Git("push", s.Remote("globex/web"), "main:fix")
				if byID {
					source = change
				}
				administer(t, c, "repo", "set", "acme/web", fmt.Sprintf(`protections=[{"pattern": "main", "required_checks": [{"name": "t"}], "queue": %t}]`, hasQueue))
				tenant := c.Mint(auth.Grant{Repos: []string{"acme/*", "globex/*"}, Access: auth.Write})
				if _, err := c.Kedge("landing", "add", "acme/web", source, "main", "--from", "globex/web", "--server", s.URL, "--token", tenant); err != nil {
					t.Fatal(err)
				}
				confirmed(t, c, "owner", "suspend", "globex")
				administer(t, c, "check", "report", "acme/web", change, "t", "success")
				testcluster.Eventually(t, "the wait to end", func() bool { return administer(t, c, "landing", "list", "acme/web") == "" })
				checkSays(t, administer(t, c, "log", "acme/web"), "globex is suspended")
				checkSays(t, work.Git("ls-remote", s.Remote("acme/web"), "main"), before)
			})
		}
	}
}

func TestSuspensionEndsAPurgeThatHasReachedItsOwner(t *testing.T) {
	c := start(t, config{Servers: 2})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	administer(t, c, "repo", "fork", "acme/web", "globex/web")
	tenant := c.Mint(auth.Grant{Repos: []string{"acme/*", "globex/*"}, Access: auth.Admin})
	for _, s := range c.Servers { // One of them relays it.
		confirmed(t, c, "owner", "resume", "globex")
		held, answered := c.Fault("hold,ops=list,key=globex/web"), make(chan string, 1)
		go func() {
			_, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/purge", tenant, strings.NewReader(`{"objects": ["`+hashtest.Hex("1")+`"]}`))
			answered <- answer
		}()
		held.Await(1)
		confirmed(t, c, "owner", "suspend", "globex")
		held.End()
		checkSays(t, <-answered, "globex is suspended")
	}
}

func TestLateResumptionEndsNoFirstSuspension(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	var read struct{ Position int }
	if _, answer := s.Do(http.MethodGet, "/api/v1/owners/acme", c.Token, nil); json.Unmarshal([]byte(answer), &read) != nil {
		t.Fatal(answer)
	}
	confirmed(t, c, "owner", "suspend", "acme")
	if status, answer := s.Do(http.MethodPatch, fmt.Sprint("/api/v1/owners/acme?since=", read.Position), c.Token, strings.NewReader(`{"suspended": false}`)); status != http.StatusConflict {
		t.Errorf("the late resumption gets %s", answer)
	}
}

func TestAdministratorsGitIsAskedForItsTokenByASuspendedPublicRepository(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	work := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	administer(t, c, "repo", "set", "acme/web", "public_read=true")
	confirmed(t, c, "owner", "suspend", "acme")
	checkSame(t, c, work, s.Remote("acme/web"))
	for path, want := range map[string]int{"/acme/web.git/info/refs?service=git-upload-pack": http.StatusUnauthorized, "/api/v1/repos/acme/web": http.StatusForbidden} {
		if status, answer := s.Do(http.MethodGet, path, "", nil); status != want || !strings.Contains(answer, "is suspended") {
			t.Errorf("with no token, %s gives %d %s", path, status, answer)
		}
	}
}

func TestMirrorCarriesASuspension(t *testing.T) {
	for name, pattern := range map[string]string{"all": "*", "one": "acme/web"} {
		t.Run(name, func(t *testing.T) {
			old, c := start(t, config{}), testcluster.Start(t, config{})
			seed(t, old, old.Servers[0].Remote("acme/web"), files{"f": "1"})
			administer(t, old, "repo", "set", "acme/web", "public_read=true")
			confirmed(t, old, "owner", "suspend", "acme")
			mirror := []string{"mirror", pattern, old.Servers[0].URL, "--other-token", old.Token, "--work-dir", t.TempDir()}
			narrow := c.Mint(auth.Grant{Repos: []string{"acme/*"}, Access: auth.Admin})
			if _, err := c.Kedge(slices.Concat(mirror, []string{"--server", c.Servers[0].URL, "--token", narrow})...); err == nil || !strings.Contains(err.Error(), "acme is suspended") {
				t.Errorf("a mirror that may not suspend ends with %v", err)
			}
			if copied := administer(t, c, "repo", "list"); copied != "" {
				t.Errorf("it has copied %s", copied)
			}
			administer(t, c, mirror...)
			checkSays(t, administer(t, c, "repo", "list"), "acme/web")
			checkSays(t, administer(t, c, "owner", "show", "acme"), "acme is suspended")
		})
	}
}

// The suspension moves no repository's log, and the source's token may not ask about owners.
func TestFollowingMirrorCarriesALaterSuspension(t *testing.T) {
	old, c := start(t, config{}), testcluster.Start(t, config{})
	seed(t, old, old.Servers[0].Remote("acme/web"), files{"f": "1"})
	administer(t, old, "repo", "set", "acme/web", "public_read=true")
	reader := old.Mint(auth.Grant{Access: auth.Read})
	c.Background(filepath.Join(t.TempDir(), "log"), asOperator(c, "mirror", "*", old.Servers[0].URL, "--other-token", reader, "--work-dir", t.TempDir(), "--follow", "100ms")...)
	answers := func(want int) func() bool {
		return func() bool {
			status, _ := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web", "", nil)
			return status == want
		}
	}
	testcluster.Eventually(t, "the copy to be public", answers(http.StatusOK))
	confirmed(t, old, "owner", "suspend", "acme")
	testcluster.Eventually(t, "the copy to be shut", answers(http.StatusForbidden))
}

// To delete an owner from the cluster that it has left, an operator must suspend it there.
func TestMirrorCarriesNoSuspensionOfAnOwnerThatHasMoved(t *testing.T) {
	old, c := start(t, config{}), testcluster.Start(t, config{})
	for _, name := range []string{"acme/api", "acme/web", "globex/api", "globex/web"} {
		seed(t, old, old.Servers[0].Remote(name), files{"f": "1"})
	}
	mirror := func(pattern string, flags ...string) {
		// A pass may report the mirrors that have ended. Only the suspensions matter here.
		c.Kedge(asOperator(c, append([]string{"mirror", pattern, old.Servers[0].URL, "--other-token", old.Token, "--work-dir", t.TempDir()}, flags...)...)...)
	}
	mirror("acme/*", "--finish")
	mirror("globex/api", "--finish")
	checkSays(t, administer(t, c, "repo", "list"), "acme/web")
	confirmed(t, old, "owner", "suspend", "acme")
	confirmed(t, old, "owner", "suspend", "globex")
	mirror("acme/web")
	mirror("*")
	if shown := administer(t, c, "owner", "show", "acme"); strings.Contains(shown, "acme is suspended") {
		t.Errorf("an owner that has moved is shown as: %s", shown)
	}
	checkSays(t, administer(t, c, "owner", "show", "globex"), "globex is suspended")

	administer(t, c, "repo", "delete", "acme/web") // The move was only a trial.
	mirror("*", "--force")
	checkSays(t, administer(t, c, "owner", "show", "acme"), "acme is suspended")
}
