package e2e

import (
	"fmt"
	"net/http"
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
	clone.Fails("could be a view, or the submodule", "submodule", "update", "--init", "--remote")
	_, body := c.Servers[0].Do(http.MethodPost, "/acme/app.git/only/agent/lib.git/info/lfs/objects/batch", c.Token,
		strings.NewReader(`{"operation": "upload", "objects": []}`), "Content-Type", "application/vnd.git-lfs+json")
	checkSays(t, body, "could be a view, or the submodule")

	// No branch can stop a view that has refs, or that is not named like another repository.
	for _, name := range []string{"43", "app"} {
		clone.Git("config", "--file", ".gitmodules", "submodule."+name+".url", "../"+name)
	}
	clone.Commit(nil)
	clone.Git("push", parent, "HEAD:refs/heads/agent/lib/x")
	clone.Git("push", c.Servers[0].Remote("acme/web"), "HEAD:refs/heads/main")
	for _, view := range []string{"lib", "43", "app", "web"} {
		clone.Git("ls-remote", parent+"/only/agent/"+view)
	}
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
