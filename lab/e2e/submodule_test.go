package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestSubmoduleOfACloneFromAView(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote
	for _, name := range []string{"acme/lib", "other/lib", "agent/lib"} {
		seed(t, c, remote(name), files{"name": name})
	}
	addModules := func(name, branch string, urls ...string) {
		r := seed(t, c, remote(name), files{"name": name})
		r.Git("remote", "add", "origin", remote(name))
		for i, url := range urls {
			r.Git("submodule", "add", url, fmt.Sprint("module", i))
		}
		r.Commit(nil)
		r.Git("push", "origin", "main:"+branch)
	}
	addModules("acme/sibling", "main", "../lib.git")
	addModules("acme/cousin", "main", "../../other/lib.git")
	addModules("acme/both", "main", "../lib.git", "../../agent/lib.git")
	addModules("acme/new-sibling", "agent/42/x", "../lib.git")
	addModules("acme/new-cousin", "agent/42/x", "../../other/lib.git")
	update := []string{"submodule", "update", "--init", "--remote"}
	checkGets := func(t *testing.T, clone *repo, want string) {
		t.Helper()
		clone.Git(update...)
		checkSays(t, clone.Git("-C", "module0", "show", "HEAD:name"), want)
	}

	for i, view := range []string{"/active", "/only/agent", "/only/agent/42", "/only/agent/42%2F", "/only/agent/42/*"} {
		t.Run(view, func(t *testing.T) {
			t.Parallel()
			for parent, want := range map[string]string{"acme/sibling": "acme/lib", "acme/cousin": "other/lib"} {
				clone, branch := c.Clone(t, remote(parent)+view), fmt.Sprint("refs/heads/pushed", i)
				if view == "/active" && parent == "acme/cousin" {
					clone.Fails("not a repository name", update...) // Nothing in /acme/other/lib.git tells of a view.
					continue
				}
				checkGets(t, clone, want)
				clone.Git("-C", "module0", "push", "origin", "HEAD:"+branch)
				checkSays(t, clone.Listed(remote(want))[branch], clone.Git("-C", "module0", "rev-parse", "HEAD"))
			}
		})
	}

	const view = "/only/agent/42"
	checkGets(t, c.Clone(t, "-b", "agent/42/x", remote("acme/new-sibling")+view), "acme/lib")
	c.Clone(t, "-b", "agent/42/x", remote("acme/new-cousin")+view).Fails("no such submodule", update...)
	c.Clone(t, remote("acme/both")+view).Fails("acme/lib or agent/lib", update...)

	helped := c.Clone(t, remote("acme/sibling")+view)
	helped.Git("remote", "set-url", "origin", testcluster.WithToken(remote("acme/sibling")+view, ""))
	helped.Git("config", "--global", "credential.helper", "!echo username=x; echo password="+c.Token+" #")
	checkGets(t, helped, "acme/lib")

	parentOnly := c.Mint(auth.Grant{Repos: []string{"acme/sibling"}})
	c.Clone(t, testcluster.WithToken(remote("acme/sibling")+view, parentOnly)).Fails("access to acme/lib", update...)
}

func TestSubmoduleWithNoSuffixIsNotItsParent(t *testing.T) {
	c := start(t, config{})
	parent := withBareSubmodule(t, c, "main")
	for _, version := range []string{"0", "2"} {
		clone := c.Clone(t, parent+"/only/agent/42")
		clone.Fails("could be a view, or the submodule", "-c", "protocol.version="+version, "submodule", "update", "--init", "--remote")
		clone.Git("config", "submodule.lib.url", c.Servers[0].Remote("acme/lib"))
		clone.Git("submodule", "update", "--remote")
		checkSays(t, clone.Git("-C", "lib", "show", "HEAD:name"), "lib")
		clone.Git("ls-remote", parent+"/only/agent/lib%2F")
		clone.Git("ls-remote", parent+"/only/agent/lib*")
	}
	for view, want := range map[string]int{"lib": http.StatusNotFound, "42": http.StatusOK} {
		status, body := c.Servers[0].Do(http.MethodPost, "/acme/app.git/only/agent/"+view+".git/info/lfs/objects/batch", c.Token,
			strings.NewReader(`{"operation": "upload", "objects": []}`), "Content-Type", "application/vnd.git-lfs+json")
		if status != want {
			t.Errorf("an LFS batch under agent/%s gets %d %s, want %d", view, status, body, want)
		}
	}
}

func TestSubmoduleThatOnlyABranchHasIsNotItsParent(t *testing.T) {
	c := start(t, config{})
	parent := withBareSubmodule(t, c, "agent/42/x")
	clone := c.Clone(t, "-b", "agent/42/x", parent+"/only/agent/42")
	administer(t, c, "repo", "delete", "acme/lib")
	clone.Fails(couldBeASubmodule, "submodule", "update", "--init", "--remote")
	for operation, refused := range map[string]bool{"download": true, "upload": false} {
		_, body := c.Servers[0].Do(http.MethodPost, "/acme/app.git/only/agent/lib.git/info/lfs/objects/batch", c.Token,
			strings.NewReader(`{"operation": "`+operation+`", "objects": []}`), "Content-Type", "application/vnd.git-lfs+json")
		if strings.Contains(body, couldBeASubmodule) != refused {
			t.Errorf("a batch of %ss gets %s; want a refusal only if it is no part of a push", operation, body)
		}
	}
}

func TestSubmoduleOfTheTokensOwnBranchIsNotItsParent(t *testing.T) {
	c := start(t, config{})
	parent := withBareSubmodule(t, c, "agent/42/x")
	r := c.Clone(t, parent)
	r.Git("push", parent, "main:agent/lib/x", "main:agent/7/x")
	for _, own := range []auth.Grant{{RefPrefixes: []string{"refs/for/main", "refs/heads/agent/42/"}}, {RefPrefixes: []string{"refs/heads/agent/42/x"}}, {View: "agent/42"}} {
		own.Access = auth.Write
		clone := c.Clone(t, "-b", "agent/42/x", testcluster.WithToken(parent+"/only/agent/42", c.Mint(own)))
		clone.Fails(couldBeASubmodule, "submodule", "update", "--init", "--remote")
	}
	for _, prefix := range []string{"refs/heads/agent/7/", "refs/heads/agent/lib/", "refs/heads/agent/"} {
		r.Git("ls-remote", testcluster.WithToken(parent+"/only/agent/lib", c.Mint(auth.Grant{Access: auth.Write, RefPrefixes: []string{prefix}})))
	}
}

const couldBeASubmodule = "could be a view, or the submodule"

func gitmodules(names ...string) (text string) {
	for _, name := range names {
		text += fmt.Sprintf("[submodule %q]\n\tpath = %s\n\turl = ../%[2]s\n", name, name)
	}
	return text
}

func TestNoAgentCanBlockAnothersView(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/app")
	r := seed(t, c, remote, files{"f": "1"})
	r.Commit(files{".gitmodules": gitmodules("42")})
	r.Git("push", remote, "main:agent/7/x")
	view := remote + "/only/agent/42"
	r.Fails(couldBeASubmodule, "ls-remote", view)
	for _, own := range []auth.Grant{{RefPrefixes: []string{"refs/heads/agent/42/"}}, {RefPrefixes: []string{"refs/heads/agent/42"}}, {View: "agent/42"}} {
		own.Access = auth.Write
		c.Clone(t, testcluster.WithToken(view, c.Mint(own)))
	}
	r.Git("ls-remote", view+"%2F")
	r.Git("push", view, "main~:refs/heads/agent/42/x")
	r.Git("ls-remote", view)
	r.Git("ls-remote", testcluster.WithToken(view, c.Mint(auth.Grant{Access: auth.Read, View: "agent/"})))
	r.Git("ls-remote", testcluster.WithToken(view, c.Mint(auth.Grant{Access: auth.Write, View: "agent", RefPrefixes: []string{"refs/heads/agent/8"}})))
	r.Git("push", remote, "main:refs/heads/agent/42/team/7/x")
	r.Git("ls-remote", testcluster.WithToken(view, c.Mint(auth.Grant{Access: auth.Read, View: "agent/42/team"})))
}

func TestAgentsThatShareAPrefixCannotBlockEachOthersViews(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/app")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:agent/42/x")
	r.Commit(files{".gitmodules": gitmodules("42")})
	as := func(agent, path string) string {
		return testcluster.WithToken(remote+path, c.Mint(auth.Grant{Agent: agent, RefPrefixes: []string{"refs/heads/team/"}}))
	}
	const view = "/only/agent/42"
	r.Git("push", as("7", ""), "main:team/7")
	r.Fails(couldBeASubmodule, "ls-remote", as("7", view))
	r.Git("ls-remote", as("8", view))
	r.Git("push", as("8", ""), "main:team/8")
	r.Fails(couldBeASubmodule, "ls-remote", as("8", view))
	r.Git("ls-remote", as("9", view))
}

// The repository has too many refs for a request to scan, so each refusal comes from the record.
func TestSubmodulesAreRecordedAtEveryDoor(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/app")
	r := seed(t, c, remote, files{"f": "1"})
	base := r.ID("main")
	createRefs(t, c, "acme/app", "refs/heads/idle/%d", 1100, base)
	check := func(repo, name string, known bool) {
		t.Helper()
		if _, err := r.Try(nil, "ls-remote", s.Remote(repo)+"/only/agent/"+name); strings.Contains(fmt.Sprint(err), couldBeASubmodule) != known {
			t.Errorf("in %s, the view of %s gets %v; want known to be %t", repo, name, err, known)
		}
	}
	with := func(name string) {
		r.Git("reset", "-q", "--hard", base.String())
		r.Commit(files{".gitmodules": gitmodules(name)})
	}
	post := func(path, body string) {
		t.Helper()
		if status, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/app/"+path, c.Token, strings.NewReader(body)); status >= 300 {
			t.Fatal(path, status, answer)
		}
	}

	with("earlier")
	r.Git("rm", "-q", ".gitmodules")
	r.Commit(nil)
	r.Git("push", remote, "main:history")
	check("acme/app", "earlier", false)
	post("refs", fmt.Sprintf(`{"updates": [{"ref": "refs/heads/old", "new": "%v"}]}`, r.ID("main~")))
	check("acme/app", "earlier", true)
	post("commits", fmt.Sprintf(`{"branch": "api", "message": "m", "files": [{"path": ".gitmodules", "content": %q}]}`, gitmodules("committed")))
	check("acme/app", "committed", true)
	with("landed")
	r.Git("push", remote, "main:refs/for/idle/1")
	check("acme/app", "landed", true)

	with("pushed")
	r.Git("push", remote, "main:a")
	r.Git("push", remote, "main:b", ":a")
	check("acme/app", "pushed", true)
	administer(t, c, "repo", "set", "acme/app", "default_branch=b")
	administer(t, c, "repo", "set", "acme/app", "default_branch=main")
	check("acme/app", "pushed", true)

	export := filepath.Join(t.TempDir(), "export")
	administer(t, c, "export", "acme/app", export)
	administer(t, c, "import", "acme/imported", export)
	for _, command := range []string{"fork acme/app ann/app", "delete acme/app", "undelete acme/app"} {
		administer(t, c, strings.Fields("repo "+command)...)
	}
	for _, name := range []string{"acme/imported", "ann/app", "acme/app"} {
		check(name, "pushed", true)
		check(name, "42", false)
	}

	r.Git("push", remote, ":b")
	r.Git("push", "-f", remote, base.String()+":refs/heads/api")
	check("acme/app", "pushed", false)
	check("acme/app", "committed", false)
	administer(t, c, "import", "--replace", "acme/app", export)
	check("acme/app", "pushed", true)
}

func TestSubmodulesOfAnOlderRepositoryAreKnown(t *testing.T) {
	c := start(t, config{Level: 8})
	parent := withBareSubmodule(t, c, "agent/42/x")
	administer(t, c, "repo", "delete", "acme/lib")
	r := c.Clone(t, parent)
	r.Fails(couldBeASubmodule, "ls-remote", parent+"/only/agent/lib")
	createRefs(t, c, "acme/app", "refs/heads/idle/%d", 1100, r.ID("main"))
	if _, err := c.Kedge("bucket", "format", c.Bucket, "9"); err != nil {
		t.Fatal(err)
	}
	pushes := 0
	testcluster.Eventually(t, "upkeep to record the submodules", func() bool {
		pushes++
		createRefs(t, c, "acme/app", fmt.Sprint("refs/heads/busy/", pushes, "/%d"), 1, r.ID("main"))
		_, err := r.Try(nil, "ls-remote", parent+"/only/agent/lib")
		return strings.Contains(fmt.Sprint(err), couldBeASubmodule)
	})
	r.Git("push", parent, ":agent/42/x")
	r.Git("ls-remote", parent+"/only/agent/lib")
}

// withBareSubmodule returns the URL of a repository that has the submodule ../lib on one branch.
func withBareSubmodule(t *testing.T, c *testcluster.Cluster, branch string) string {
	remote := c.Servers[0].Remote
	seed(t, c, remote("acme/lib"), files{"name": "lib"})
	app := seed(t, c, remote("acme/app"), files{"name": "app"})
	app.Git("remote", "add", "origin", remote("acme/app"))
	app.Git("submodule", "add", "../lib.git", "lib")
	app.Git("config", "--file", ".gitmodules", "submodule.lib.url", "../lib")
	app.Commit(nil)
	app.Git("push", "origin", "main:"+branch)
	return remote("acme/app")
}
