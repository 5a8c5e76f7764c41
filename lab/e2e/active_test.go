package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func configure(t *testing.T, c *cluster, name, settings string) {
	t.Helper()
	if status, answer := c.Servers[0].Do(http.MethodPatch, "/api/v1/repos/"+name+"/settings", c.Token, strings.NewReader(settings)); status != http.StatusOK {
		t.Fatal(answer)
	}
}

func TestActiveView(t *testing.T) {
	c, ann := startHuge(t, 3)
	base, plain := ann.ID("main"), c.Servers[1].Remote("acme/mono")
	createRefs(t, c, "acme/mono", "refs/tags/nightly/%d", 300, base)
	createRefs(t, c, "acme/mono", "refs/tags/v%d", 5000, base)
	ann.Git("tag", "-m", "annotated", "fresh")
	ann.Git("push", plain, "fresh", "main:refs/heads/a-new", "main:refs/heads/gone", "main:refs/pull/1/head")
	ann.Git("push", plain, "--delete", "gone")
	configure(t, c, "acme/mono", `{"pinned": ["v*", "refs/heads/old/7"]}`)
	all := ann.Listed(plain)
	if len(all) < hugeRefs {
		t.Fatalf("nobody chose the active view, but only %d refs are listed", len(all))
	}
	short := maps.Clone(all)
	maps.DeleteFunc(short, func(name, _ string) bool {
		return name != "refs/heads/old/7" && (strings.Contains(name, "/old/") || strings.Contains(name, "/idle/") || strings.Contains(name, "/nightly/"))
	})
	lists := func(how, url string, want map[string]string) {
		t.Helper()
		if got := ann.Listed(url); !maps.Equal(got, want) {
			t.Errorf("%s lists %d refs, want %d", how, len(got), len(want))
		}
	}
	// Reading leaves the set as it is, unless the reader may write.
	reader := testcluster.WithToken(plain, c.Mint(auth.Grant{Access: auth.Read}))
	inToken := testcluster.WithToken(plain, c.Mint(auth.Grant{Access: auth.Read, View: auth.ActiveView}))
	check := func(how, url string) {
		// The second time, long ranges come from remembered sections.
		lists(how, url, short)
		lists(how, url, short)
		ann.Git("config", "protocol.version", "0")
		lists(how+" in protocol v0", url, all)
		ann.Git("config", "protocol.version", "2")
		if got := c.Clone(t, "--mirror", url).Listed("."); !maps.Equal(got, all) {
			t.Errorf("a mirror of %s has %d refs, want %d", how, len(got), len(all))
		}
		bob := c.Clone(t, "--depth=1", "--branch=idle/0", url)
		bob.Git("fetch", "origin", "idle/1", "nightly/3", "refs/heads/old/99*:refs/old/99*")
		if got := len(strings.Fields(bob.Git("for-each-ref", "--format=%(refname)", "refs/old"))); got != 111 {
			t.Errorf("%s answers a prefix with %d refs, want 111", how, got)
		}
	}
	check("the URL", reader+"/active")
	check("the token", inToken)
	lists("/only/refs with the token", inToken+"/only/refs", all)
	narrow := testcluster.WithToken(plain, c.Mint(auth.Grant{View: "idle/"}))
	if got := slices.Sorted(maps.Keys(ann.Listed(narrow + "/active"))); len(got) != 5 {
		t.Errorf("a token's own view shows %q", got)
	}

	for _, advised := range []bool{true, false} {
		for _, path := range []string{"/api/v1/repos/acme/mono", "/-/repos/acme/mono"} {
			if _, page := c.Servers[2].Do(http.MethodGet, path, c.Token, nil); strings.Contains(page, "have grown long") != advised {
				t.Errorf("want advice at %s: %v", path, advised)
			}
		}
		configure(t, c, "acme/mono", `{"active_by_default": true}`)
	}
	check("the default", reader)
	lists("/only/refs under the default", reader+"/only/refs", all)

	// A pinned ref can be changed at the first try, and any other at the second.
	ann.Git("push", plain+"/active", "--delete", "v17")
	ann.Fails("listed from now on", "push", plain+"/active", "+main:refs/heads/idle/2")
	ann.Git("push", plain+"/active", "+main:refs/heads/idle/2")

	for n := range 20 {
		createRefs(t, c, "acme/mono", fmt.Sprint("refs/heads/flood/", n, "/%d"), 250, base)
	}
	listed := ann.Listed(reader)
	if listed["refs/heads/a-new"] != "" || listed["refs/heads/flood/0/0"] != "" || listed["refs/heads/flood/4/0"] == "" || listed["refs/heads/main"] == "" {
		t.Errorf("%d refs are listed, and not those that were written last", len(listed))
	}
}

func TestActiveViewOfASmallRepositoryHasAllBranches(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	createRefs(t, c, "acme/web", "refs/heads/imported/%d", 300, ann.ID("main"))
	if got := len(ann.Listed(remote + "/active")); got != 302 {
		t.Errorf("%d refs are listed, want 302", got)
	}
}

func TestLateAgentsUploadOnlyTheirChange(t *testing.T) {
	const treeBytes, smallBytes = 1 << 20, 2 << 10
	c := start(t, config{Servers: 2})
	here, there := c.Servers[0].Remote("acme/mono"), c.Servers[1].Remote("acme/mono")
	ann := seed(t, c, here, files{"large": noise(treeBytes)})
	with := func(url string, g auth.Grant) string { return testcluster.WithToken(url, c.Mint(g)) }
	fleet := auth.Grant{Subject: "fleet"}
	ownToken := c.Mint(fleet)
	// Each clones from the first URL, and pushes to the second.
	urls := map[string][2]string{
		"view":    {there + "/only/agent/view", here + "/only/agent/view"},
		"token":   {testcluster.WithToken(there, ownToken), testcluster.WithToken(here, ownToken)},
		"renewed": {with(there, auth.Grant{Subject: "bob"}), with(here+"/active", auth.Grant{Subject: "bob"})},
		"pulled":  {there + "/only/agent/pulled", here + "/only/agent/pulled"},
		"v0":      {with(there+"/only/agent/v0", fleet), with(here+"/only/agent/v0", fleet)},
		"all":     {with(there, auth.Grant{Subject: "eve"}), with(here, auth.Grant{Subject: "eve"})},
	}
	options := map[string]string{"v0": "--config=protocol.version=0", "all": "--no-single-branch"}
	for i := range 3 {
		other := c.Init(t)
		other.Commit(files{"other": fmt.Sprint(i)})
		other.Git("push", here, fmt.Sprint("main:refs/heads/other/", i))
	}
	moveMain(t, c, ann, "acme/mono", 37)
	agents := map[string]*repo{}
	for name, url := range urls {
		agents[name] = c.Clone(t, "--depth=1", cmp.Or(options[name], "--quiet"), url[0])
	}
	// Others with the same subject or token clone later commits.
	for i := range 10 {
		moveMain(t, c, ann, "acme/mono", 1)
		c.Clone(t, "--depth=1", "--bare", with(there, fleet))
		c.Clone(t, "--depth=1", "--bare", fmt.Sprint(there, "/only/agent/", i))
	}
	moveMain(t, c, ann, "acme/mono", 1)
	// This value of main will be thinned out of the listing.
	ann.Commit(files{"later": noise(4 * smallBytes)})
	ann.Git("push", here, "main")
	agents["pulled"].Git("pull", "--ff-only")
	moveMain(t, c, ann, "acme/mono", 600)
	for name, agent := range agents {
		agent.Commit(files{"change": name})
		if sent := uploadBytes(t, agent, urls[name][1], "HEAD:refs/heads/agent/"+name); sent > smallBytes {
			t.Errorf("%s: the first push took %d bytes, want at most %d", name, sent, smallBytes)
		}
	}
}

// Git leaves out of a push whatever it is shown, so a base that is not stored must not be shown.
func TestBaseThatIsNotStoredIsNotShown(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"large": noise(1 << 20)})
	unpushed := ann.Commit(files{"a": "2"})
	c.Init(t).Fails("not our ref", "fetch", "--depth=1", remote, unpushed.String())
	ann.Commit(files{"a": "3"})
	ann.Git("push", remote, "main")
	checkSame(t, c, ann, remote)
}

// A writer's shallow clone logs its base, but it is a read, and must not wait for as long as a write does.
func TestShallowCloneEndsThoughTheLogIsStuck(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	seed(t, c, remote, files{"large": noise(1 << 20)})
	stuck, status := c.Fault("hold,ops=swap,key=index/acme/"), make(chan int, 1)
	go func() {
		code, _ := c.Servers[0].Do(http.MethodPatch, "/api/v1/repos/acme/web/settings", c.Token, strings.NewReader(`{"public_read": true}`))
		status <- code
	}()
	stuck.Await(1)
	c.Clone(t, "--depth=1", remote)
	stuck.End()
	if code := <-status; code != http.StatusOK {
		t.Errorf("an earlier write was given up with %d before the clone ended; want it still waiting", code)
	}
}
