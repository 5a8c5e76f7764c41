package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
)

// hugeRefs is enough refs for a push's listing to be trimmed.
const hugeRefs = 10_500

var sentData = regexp.MustCompile(`=> Send data, \d+ bytes \(0x([0-9a-f]+)\)`)

// uploadBytes pushes, and returns the size of all the bodies that Git sent.
func uploadBytes(t *testing.T, r *repo, args ...string) (total int64) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "trace")
	defer func(env []string) { r.Env = env }(r.Env)
	r.Env = append(slices.Clip(r.Env), "GIT_TRACE_CURL="+path)
	r.Git(append([]string{"push"}, args...)...)
	trace, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range sentData.FindAllSubmatch(trace, -1) {
		size, _ := strconv.ParseInt(string(match[1]), 16, 64)
		total += size
	}
	if total == 0 {
		t.Fatal("Git's trace shows no upload")
	}
	return total
}

func TestViews(t *testing.T) {
	c := start(t, config{})
	s, remote := c.Servers[0], c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Git("push", remote, "main:refs/heads/agent/1/x", "main:refs/heads/agent/12", "main:refs/heads/agent/2/x", "main:refs/heads/zoo", "main:refs/tags/v1")
	narrow := c.Mint(auth.Grant{View: "agent/1"})
	for _, view := range []struct{ token, path, want string }{
		{c.Token, "/only/agent/1", "heads/agent/1/x heads/main"},
		{c.Token, "/only/agent/1/", "heads/agent/1/x heads/main"},
		{c.Token, "/only/agent/1*", "heads/agent/1/x heads/agent/12 heads/main"},
		{c.Token, "/only/agent/12", "heads/agent/12 heads/main"},
		{c.Token, "/only/agent/12%2F", "heads/main"},
		{c.Token, "/only/main", "heads/main"},
		{c.Token, "/only/z", "heads/main"},
		{c.Token, "/only/zoo", "heads/main heads/zoo"},
		{c.Token, "/only/z*", "heads/main heads/zoo"},
		{c.Token, "/only/m", "heads/main"},
		{c.Token, "/only/refs/tags", "heads/main tags/v1"},
		{c.Token, "/only/refs", "heads/agent/1/x heads/agent/12 heads/agent/2/x heads/main heads/zoo tags/v1"},
		{narrow, "", "heads/agent/1/x heads/main"},
		{c.Mint(auth.Grant{View: "z*"}), "", "heads/main heads/zoo"},
		{narrow, "/only/refs", "heads/agent/1/x heads/main"},
		{narrow, "/only/agent/1*", "heads/agent/1/x heads/main"},
		{narrow, "/only/agent/12", "heads/main"},
		{c.Mint(auth.Grant{View: "zoo"}), "", "heads/main heads/zoo"},
		{c.Mint(auth.Grant{View: "main"}), "", "heads/main"},
		{c.Mint(auth.Grant{View: "zoo/"}), "", "heads/main"},
		{c.Mint(auth.Grant{View: "zoo/"}), "/only/zoo", "heads/main"},
		{narrow, "/only/agent/2", "heads/main"},
	} {
		check := func(how string, names []string) {
			if got := strings.ReplaceAll(strings.Join(names, " "), "refs/", ""); got != view.want {
				t.Errorf("%q shows %s %q, want %q", view.path, how, got, view.want)
			}
		}
		for _, version := range []string{"0", "2"} {
			ann.Git("config", "protocol.version", version)
			listed := ann.Listed(testcluster.WithToken(remote+view.path, view.token))
			check("protocol "+version, slices.Sorted(maps.Keys(listed))[1:]) // after HEAD
		}
		_, listing := s.Do(http.MethodGet, "/acme/web.git"+view.path+"/info/refs?service=git-receive-pack", view.token, nil)
		check("a push", regexp.MustCompile(`refs/[\w/]+`).FindAllString(listing, -1))
		if view.path == "" {
			_, page := s.Do(http.MethodGet, "/api/v1/repos/acme/web/refs", view.token, nil)
			check("the API", regexp.MustCompile(`refs/[\w/]+`).FindAllString(page, -1))
		}
	}

	agent := c.Clone(t, remote+"/only/agent/1")
	agent.Commit(files{"a": "2"})
	agent.Git("push", "origin", "HEAD:agent/1/x", "HEAD:refs/heads/agent/1/y")
	agent.Git("push", "origin", "--delete", "agent/1/x")
	agent.Fails("outside this view", "push", "origin", "HEAD:refs/heads/zoo")
}

func TestViewOfAFolderHasNoOtherAgentsBranch(t *testing.T) {
	c := start(t, config{Servers: 1})
	s, remote := c.Servers[0], c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Git("push", remote, "main:refs/heads/agent/4/x", "main:refs/heads/agent/42/x")
	prunes := func(view string) error {
		plan := ann.Git("push", "--porcelain", "--dry-run", "--prune", remote+"/only/"+view, "refs/heads/*:refs/heads/*")
		if !strings.Contains(plan, "agent/4/x") {
			t.Errorf("%s does not show its own branch:\n%s", view, plan)
		}
		if strings.Contains(plan, "agent/42/x") {
			return fmt.Errorf("a push through %s would ask to delete agent/42/x", view)
		}
		return nil
	}
	for _, view := range []string{"agent/4", "agent/4/", "agent/4%2F", "agent/4/*"} {
		if err := prunes(view); err != nil {
			t.Error(err)
		}
	}

	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+"/acme/web.git/only/agent/4%2F/info/refs?service=git-receive-pack", nil)
	request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "User-Agent": {"JGit/6.10.0"}}
	response, err := c.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	next := strings.TrimPrefix(response.Header.Get("Location"), s.URL)
	for _, next := range []string{next, strings.ReplaceAll(next, "//", "/")} { // JGit makes one slash of two.
		_, listing := s.Do(http.MethodGet, next, c.Token, nil)
		if !strings.Contains(listing, "agent/4/x") || strings.Contains(listing, "agent/42/x") {
			t.Errorf("another client is redirected to the listing %q", listing)
		}
	}
}

func TestPushThroughAViewHarmsNoNeighbour(t *testing.T) {
	c := start(t, config{Servers: 1})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Git("push", remote, "main:refs/heads/agent/4/x", "main:refs/heads/agent/42/x", "main:refs/heads/release-1")
	mirror := c.Clone(t, "--mirror", remote+"/only/agent/4/")
	ann.Commit(files{"a": "2"})
	ann.Git("push", remote, "main:refs/heads/agent/42/x", "main:refs/heads/agent/43/x")

	const all = "refs/heads/*:refs/heads/*"
	ann.Git("push", "--prune", remote+"/only/agent/4/", all)
	checkRef(t, ann, remote, "refs/heads/agent/4/x", "")
	checkRef(t, ann, remote, "refs/heads/agent/43/x", "main")
	ann.Git("push", remote+"/only/agent/4*", "--delete", "agent/43/x")
	mirror.Git("push", "--mirror")
	checkRef(t, ann, remote, "refs/heads/agent/42/x", "main")

	// What is in the folder, or is asked for in so many words, can be forced and deleted.
	ann.Git("push", remote+"/only/agent/4/", "main:refs/heads/agent/4/x")
	ann.Git("push", remote+"/only/agent/4/", "+main~:refs/heads/agent/4/x")
	ann.Git("push", remote+"/only/agent/4/x", "--delete", "agent/4/x")
	ann.Git("push", remote+"/only/release-", "--delete", "release-1")
	ann.Git("push", remote+"/only/agent/4*", "+main~:refs/heads/agent/42/x")
	ann.Git("push", "--prune", remote+"/only/agent/4*", all)
	if listed := ann.Listed(remote); len(listed) != 2 {
		t.Errorf("want only HEAD and main, got %v", listed)
	}
}

// TestUploadsAfterMainMoved prints the sizes that journal/decisions/push-listing.md quotes.
func TestUploadsAfterMainMoved(t *testing.T) {
	long.Test(t)
	const treeBytes, smallBytes = 2 << 20, 8 << 10
	c := start(t, config{Servers: 2})
	here, there := c.Servers[0].Remote("acme/mono"), c.Servers[1].Remote("acme/mono")
	ann := seed(t, c, here, files{"large": noise(treeBytes)})
	// No listed ref but main may lead to the large file.
	other := c.Init(t)
	unrelated := other.Commit(files{"other": "1"})
	other.Git("push", here, "main:refs/pull/first")
	createRefs(t, c, "acme/mono", "refs/pull/%d/head", hugeRefs, unrelated)

	for _, moves := range []int{1, 100, 700} {
		moveMain(t, c, ann, "acme/mono", 2)
		clones := map[string]*repo{
			"full":                    c.Clone(t, there),
			"full, view":              c.Clone(t, there+"/only/agent"),
			"depth 1":                 c.Clone(t, "--depth=1", there),
			"depth 1, view":           c.Clone(t, "--depth=1", there+"/only/agent"),
			"depth 1, push.negotiate": c.Clone(t, "--depth=1", "--config=push.negotiate=true", there),
		}
		moveMain(t, c, ann, "acme/mono", moves)
		for kind, clone := range clones {
			clone.Commit(files{"change": kind})
			sent := uploadBytes(t, clone, "origin", "HEAD:refs/heads/agent/work")
			clone.Git("push", "origin", "--delete", "agent/work")
			t.Logf("main moved %3d times, %-24s %7d bytes", moves, kind+":", sent)
			if sent > smallBytes {
				t.Errorf("that is more than %d", smallBytes)
			}
		}
	}
}

// moveMain adds empty commits to main, in a push each.
func moveMain(t *testing.T, c *cluster, r *repo, name string, times int) {
	t.Helper()
	old := r.ID("main").String()
	r.Pipe([]byte("reset refs/heads/main\nfrom "+old+"\n"+
		strings.Repeat("commit refs/heads/main\ncommitter A <a@b> 1700000000 +0000\ndata 0\n", times)), "fast-import")
	pack := r.Pack("main", "^"+old)
	for next := range strings.FieldsSeq(r.Git("rev-list", "--reverse", old+"..main")) {
		checkSays(t, postPush(c.Servers[0], c.Token, name, pushBody(pack, old+" "+next+" refs/heads/main")), "ok refs/heads/main")
		old, pack = next, nil
	}
}

// startHuge makes a repository whose push listing the active view trims, and which has the
// unlisted branches idle/0 and so on, each at a commit of its own.
func startHuge(t *testing.T, idle int) (*cluster, *repo) {
	t.Helper()
	c := start(t, config{Servers: 3})
	ann := seed(t, c, c.Servers[0].Remote("acme/mono"), files{"a": "1"})
	var commands []string
	base := ann.ID("main")
	for i := range hugeRefs {
		commands = append(commands, fmt.Sprintf("%s %s refs/heads/old/%d", zero, base, i))
	}
	for i := range idle {
		id := ann.Git("commit-tree", "-p", "main", "-m", fmt.Sprint(i), "main^{tree}")
		ann.Git("branch", fmt.Sprint("idle/", i), id)
		commands = append(commands, fmt.Sprintf("%s %s refs/heads/idle/%d", zero, id, i))
	}
	pack := ann.Pipe(nil, "pack-objects", "--all", "--stdout")
	checkSays(t, postPush(c.Servers[0], c.Token, "acme/mono", pushBody(pack, commands...)), "ok refs/")
	if _, listing := c.Servers[1].Do(http.MethodGet, "/acme/mono.git/active/info/refs?service=git-receive-pack", c.Token, nil); strings.Contains(listing, "idle") {
		t.Fatalf("the listing is not trimmed: %.500s", listing)
	}
	return c, ann
}

// startTrimmed is startHuge for a repository whose owner has chosen the active view.
func startTrimmed(t *testing.T, idle int) (*cluster, *repo) {
	t.Helper()
	c, ann := startHuge(t, idle)
	configure(t, c, "acme/mono", `{"active_by_default": true}`)
	return c, ann
}

func TestPushToAPlainURLSkipsNoRef(t *testing.T) {
	c, ann := startHuge(t, 2)
	remote := c.Servers[1].Remote("acme/mono")
	ann.Git("branch", "old/7", "idle/0")
	ann.Git("push", remote, ":")
	checkRef(t, ann, remote, "refs/heads/old/7", "idle/0")
	ann.Git("branch", "-D", "idle/1")
	ann.Git("push", "--prune", remote, "refs/heads/idle/*:refs/heads/idle/*")
	checkRef(t, ann, remote, "refs/heads/idle/1", "")
	// Git's time is quadratic in the refs that it deletes, so the mirror has all of them but the last.
	createLocally(t, ann, "refs/heads/old/%d", hugeRefs-1)
	if _, listing := c.Servers[2].Do(http.MethodGet, "/acme/mono"+pushListing, c.Token, nil); strings.Count(listing, " refs/heads/old/") != hugeRefs {
		t.Error("the listing leaves out some branches")
	}
	ann.Git("push", "--mirror", remote)
	checkSame(t, c, ann, remote)
}

func TestIdleBranchCanBeChangedAtTheFirstTry(t *testing.T) {
	gets := map[string][]string{
		"fetch":         nil,
		"depth-1 clone": {"--depth=1"},
		"branch clone":  {"--single-branch"},
	}
	changes := map[string][]string{
		"push":   {"HEAD"},
		"lease":  {"--force-with-lease", "HEAD"},
		"delete": {"--delete"},
	}
	c, _ := startTrimmed(t, 2*len(gets)*len(changes))
	here, there, n := c.Servers[1].Remote("acme/mono"), c.Servers[2].Remote("acme/mono"), -1
	for _, version := range []string{"0", "2"} {
		for get, getArgs := range gets {
			for change, changeArgs := range changes {
				n++
				branch, protocol := fmt.Sprint("idle/", n), "--config=protocol.version="+version
				t.Run(fmt.Sprintf("v%s %s then %s", version, get, change), func(t *testing.T) {
					var bob *repo
					if getArgs == nil {
						bob = c.Clone(t, protocol, "--single-branch", here)
						bob.Git("remote", "set-branches", "origin", branch)
						bob.Git("fetch", "origin", branch)
						bob.Git("switch", branch)
					} else {
						bob = c.Clone(t, slices.Concat(getArgs, []string{protocol, "--branch", branch, here})...)
					}
					bob.Git("remote", "set-url", "origin", there)
					bob.Commit(files{"b": branch})
					want := "HEAD"
					if change == "delete" {
						changeArgs, want = []string{"--delete", branch}, ""
					}
					bob.Git(append([]string{"push", "origin"}, changeArgs...)...)
					checkRef(t, bob, here+"/only/"+branch, "refs/heads/"+branch, want)
				})
			}
		}
	}
}

func TestUnlistedBranchIsListedOnceRefused(t *testing.T) {
	c, ann := startTrimmed(t, 2)
	here, there := c.Servers[1].Remote("acme/mono"), c.Servers[2].Remote("acme/mono")
	ann.Fails("listed from now on", "push", here, "+main:refs/heads/idle/0")
	ann.Git("push", there, "+main:refs/heads/idle/0")
	ann.Git("push", there+"/only/refs", "--delete", "idle/1")

	// A few pushes of many refs take the branch out of the listing again.
	for n := range 40 {
		createRefs(t, c, "acme/mono", fmt.Sprint("refs/heads/flood/", n, "/%d"), 250, ann.ID("main"))
	}
	bob := testcluster.WithToken(here, c.Mint(auth.Grant{Subject: "bob"}))
	ann.Git("fetch", bob, "idle/0")
	ann.Git("push", bob, "--delete", "idle/0")
}

func TestOwnRefsOutlastOthersInTheListing(t *testing.T) {
	c, ann := startTrimmed(t, 0)
	bob := c.Mint(auth.Grant{Subject: "bob"})
	ann.Git("push", testcluster.WithToken(c.Servers[1].Remote("acme/mono"), bob), "main:refs/heads/bobs")
	for n := range 40 {
		createRefs(t, c, "acme/mono", fmt.Sprint("refs/heads/flood/", n, "/%d"), 250, ann.ID("main"))
	}
	for token, want := range map[string]bool{bob: true, c.Token: false} {
		_, listing := c.Servers[2].Do(http.MethodGet, "/acme/mono"+pushListing, token, nil)
		if refs := strings.Count(listing, " refs/"); strings.Contains(listing, "bobs") != want || refs > 8500 {
			t.Errorf("of %d refs, want Bob's to be listed: %v", refs, want)
		}
	}
}

// createLocally makes refs in a client's repository, named by the format.
func createLocally(t *testing.T, r *repo, format string, count int) {
	t.Helper()
	var commands []byte
	id := r.ID("main")
	for i := range count {
		commands = fmt.Appendf(commands, "%s "+format+"\n", id, i)
	}
	if err := os.WriteFile(filepath.Join(r.Git("rev-parse", "--absolute-git-dir"), "packed-refs"), commands, 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestFewBranchesAndTagsAreAllListed(t *testing.T) {
	c := start(t, config{Servers: 2})
	ann := seed(t, c, c.Servers[0].Remote("acme/mirror"), files{"a": "1"})
	base := ann.ID("main")
	createRefs(t, c, "acme/mirror", "refs/pull/%d/head", hugeRefs, base)
	createRefs(t, c, "acme/mirror", "refs/tags/v%d", 300, base)
	createRefs(t, c, "acme/mirror", "refs/heads/idle/%d", 300, base)
	status, answer := c.Servers[0].Do(http.MethodPost, "/api/v1/repos/acme/mirror/forks", c.Token, strings.NewReader(`{"name": "acme/fork"}`))
	if status != http.StatusCreated {
		t.Fatal(answer)
	}
	for _, name := range []string{"acme/mirror", "acme/fork"} {
		configure(t, c, name, `{"active_by_default": true}`)
		bob := c.Clone(t, c.Servers[1].Remote(name))
		bob.Commit(files{"a": "2"})
		bob.Git("tag", "new")
		bob.Git("push", "--tags")
		bob.Git("push", "origin", "--delete", "idle/1", "v1")
		bob.Git("push", "origin", "--force-with-lease", "HEAD:idle/2")
		bob.Git("push", "origin", "--prune", "refs/heads/*:refs/heads/*")
		_, listing := c.Servers[0].Do(http.MethodGet, "/"+name+pushListing, c.Token, nil)
		count := func(prefix string) int { return strings.Count(listing, " refs/"+prefix) }
		if got := [3]int{count("heads/"), count("tags/"), count("pull/")}; got != [3]int{1, 300, 0} {
			t.Errorf("%s lists %v branches, tags and others", name, got)
		}
	}
}

func TestPushOfManyUnlistedTagsWorksTheSecondTime(t *testing.T) {
	long.Test(t)
	c, ann := startTrimmed(t, 0)
	const tags = 2000 // Git's time is quadratic in this.
	createRefs(t, c, "acme/mono", "refs/tags/v%d", tags, ann.ID("main"))
	createLocally(t, ann, "refs/tags/v%d", tags)
	ann.Commit(files{"a": "2"})
	remote := func(server int, token string) string {
		return testcluster.WithToken(c.Servers[server].Remote("acme/mono"), token)
	}

	// A token that may not write the old tags is refused for another reason.
	narrow := c.Mint(auth.Grant{Subject: "narrow", RefPrefixes: []string{"refs/tags/new*"}})
	for i, token := range []string{c.Mint(auth.Grant{Subject: "ann"}), narrow} {
		tag := fmt.Sprint("new", i)
		ann.Git("tag", tag)
		ann.Fails("listed from now on", "push", "--tags", remote(1, token))
		ann.Git("push", "--tags", remote(2, token))
		checkRef(t, ann, remote(0, token)+"/only/refs/tags/new*", "refs/tags/"+tag, "HEAD")
	}
	if _, listing := c.Servers[0].Do(http.MethodGet, "/acme/mono"+pushListing, c.Token, nil); strings.Contains(listing, "refs/tags/v") {
		t.Error("the listing of another subject has grown")
	}
}

// Git would take minutes to send so many. The server stops reading before it comes to the last.
func TestPushOfTooManyUnlistedTagsWorksTheSecondTime(t *testing.T) {
	c, ann := startTrimmed(t, 0)
	id := ann.ID("main")
	createRefs(t, c, "acme/mono", "refs/tags/a%d", 300, id)
	createRefs(t, c, "acme/mono", "refs/tags/z%d", 300, id)
	commands := slices.Repeat([]string{fmt.Sprint(zero, " ", id, " refs/tags/a0")}, push.MaxUpdates+1)
	answer := postPush(c.Servers[1], c.Token, "acme/mono", pushBody(nil, commands...))
	checkSays(t, answer, "listed from now on")
	_, listing := c.Servers[2].Do(http.MethodGet, "/acme/mono"+pushListing, c.Token, nil)
	if got := strings.Count(listing, " refs/tags/"); got != 600 {
		t.Errorf("%d tags are listed, want all", got)
	}
}

// A depth-1 clone has a shallow commit for each distinct tip, and names them all in each push.
func TestPushFromACloneWithManyShallowCommits(t *testing.T) {
	c := start(t, config{})
	id := seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"}).ID("main")
	body := bytes.Repeat(wire.AppendPacket(nil, fmt.Sprint("shallow ", id)), 150_000)
	body = append(body, pushBody(nil, fmt.Sprint(zero, " ", id, " refs/heads/x"))...)
	checkSays(t, postPush(c.Servers[0], c.Token, "acme/web", body), "ok refs/heads/x")
}

func TestLongListingsAreCompressedForAFarClient(t *testing.T) {
	c, ann := startHuge(t, 1)
	server, far := c.Servers[0], "X-Forwarded-For: 192.0.2.1"
	plain := server.Remote("acme/mono")
	ann.Git("tag", "-m", "annotated", "fresh")
	ann.Git("push", plain, "fresh")
	all := ann.Listed(plain)
	size := func(headers ...string) int {
		_, listing := server.Do(http.MethodGet, "/acme/mono.git/info/refs?service=git-upload-pack", c.Token, nil, headers...)
		return len(listing)
	}
	whole := size("Accept-Encoding", "gzip")
	_, lines := server.Do(http.MethodPost, "/api/v1/repos/acme/mono/gc", c.Token, nil)
	checkSays(t, lines, `"report"`)
	testcluster.Eventually(t, "the checkpoint lets the listing be compressed", func() bool {
		return size("Accept-Encoding", "deflate, gzip", "X-Forwarded-For", "192.0.2.1") < whole/2
	})
	if got := size("Accept-Encoding", "identity", "X-Forwarded-For", "192.0.2.1"); got < whole {
		t.Errorf("a client that takes no gzip got %d bytes, want %d", got, whole)
	}
	ann.Git("config", "http.extraHeader", far)
	for _, version := range []string{"0", "0", "2", "2"} {
		ann.Git("config", "protocol.version", version)
		if got := ann.Listed(plain); !maps.Equal(got, all) {
			t.Errorf("protocol v%s lists %d refs, want %d", version, len(got), len(all))
		}
	}
	ann.Git("push", plain+"/only/refs", "--delete", "old/7")
}
