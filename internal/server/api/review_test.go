package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
)

// patchesOf returns, for each file of a diff, its path and its added lines, or why it has none.
func patchesOf(a caller, route string) string {
	return strings.Join(each(get[Comparison](a, "%s", route).Files, func(f Change) string { return fmt.Sprint(f.Path, "+", f.Additions, f.Omitted) }), " ")
}

func TestNoAttributesOfABranchHideItsChanges(t *testing.T) {
	var withPatches []string
	for name, body := range bodies {
		if field, found := reflect.TypeOf(body).FieldByName("Files"); found && field.Type == reflect.TypeFor[[]Change]() {
			withPatches = append(withPatches, name)
		}
	}
	if len(withPatches) != 2 {
		t.Fatalf("this test knows Diff and Comparison, but patches are in %v", withPatches)
	}
	c, admins := start(t, 1)
	r, a, remote := c.Init(t), admins[0], c.Servers[0].Remote("acme/web")
	r.Commit(map[string]string{".gitattributes": "*.lock -diff\n", "d/a.go": "1\n", "x.lock": "1\n", "y.lock": numbered("y", 0, 9)})
	r.Git("push", remote, "main")
	a.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
	for i, rules := range []string{"*.go -diff\n", "* binary\n", "a.go -diff\n" + strings.Repeat("*a*a*a*a*b -diff\n", 100_000)} {
		branch := fmt.Sprint("topic", i)
		r.Git("checkout", "-b", branch, "main")
		r.Commit(map[string]string{"d/.gitattributes": rules})
		r.Commit(map[string]string{"d/a.go": "1\nhidden\n"})
		r.Git("push", remote, branch)
		r.Git("push", "--force", c.Servers[0].Remote("acme/fork"), branch+":main")
		for _, route := range []string{
			web + "/diff?to=" + branch, web + "/diff?from=main&renames&to=" + branch, web + "/diff?merge_base&from=main&to=" + branch,
			web + "/compare?source=" + branch, web + "/compare?source_repo=acme/fork", "repos/acme/fork/diff",
		} {
			if got := patchesOf(a, route); !strings.HasSuffix(got, "d/a.go+1") {
				t.Errorf("%s shows %q; want the line that was added to d/a.go", route, got)
			}
		}
	}

	r.Git("checkout", "-b", "locks", "main")
	r.Git("rm", "y.lock")
	r.Commit(map[string]string{"x.lock": "2\n", "y.go": numbered("y", 0, 10)})
	r.Git("push", remote, "locks")
	equal(t, "what the default branch's rules hide", patchesOf(a, web+"/compare?source=locks"), "x.lock+0binary y.go+1")
	r.Commit(map[string]string{".gitattributes": "* -diff\n", "d/a.go": "2\n"})
	r.Git("push", remote, "locks:main")
	equal(t, "the commit that brings a rule", patchesOf(a, web+"/diff"), ".gitattributes+1 d/a.go+1")
}

func TestCompareSaysWhetherAChangeMayLand(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	source := a.commit("topic", "a", "1").ID
	a.commit("rival", "a", "2")
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}`)
	// A dry run is the oracle.
	want := func(source, checks, obstacle string) {
		t.Helper()
		got := get[Comparison](a, "%s/compare?source=%s&target=main", web, source)
		if fmt.Sprint(got.RequiredChecks) != checks || got.MayLand != (obstacle == "") || !strings.Contains(got.Hindrance, obstacle) {
			t.Errorf("%s has the prospect %+v; want %s and %q", source, got.Prospect, checks, obstacle)
		}
		request, body := "POST "+web+"/merges", fmt.Sprintf(`{"source": %q, "target": "main", "dry_run": true}`, source)
		if got.MayLand || !got.LandedAs.IsZero() {
			equal(t, "what a dry run finds landed", call[Mergeable](a, request, body).LandedAs, got.LandedAs)
		} else if status, _ := a.try(request, body); status == http.StatusOK {
			t.Errorf("%s would land, though compare says that %s", source, got.Hindrance)
		}
	}
	report := func(commit any, state string) {
		a.ok("POST "+web+"/checks?since=any", fmt.Sprintf(`{"commit": "%s", "name": "ci", "state": %q}`, commit, state))
	}
	want("topic", "[{ci pending []}]", ": ci")
	report(source, "failure")
	want("topic", "[{ci failure []}]", "failed a required check: ci")
	report(source, "success")
	want("topic", "[{ci success []}]", "")
	a.ok("POST "+web+"/merges", `{"source": "topic", "target": "main", "strategy": "squash", "message": "squashed"}`)
	want("topic", "[{ci success []}]", "already landed")
	report(a.commit("topic", "b", "1").ID, "success")
	want("topic", "[{ci success []}]", "builds on")
	report(a.value("rival"), "success")
	want("rival", "[{ci success []}]", "same paths")
	if got := get[Comparison](a, "%s/compare?source=topic&target=main~", web); got.MayLand {
		t.Errorf("a target that is no branch has the prospect %+v", got.Prospect)
	}
}

func TestCompareKnowsThatAForksLFSObjectsAreNotCopied(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("main", ".gitattributes", "*.bin filter=lfs\n")
	a.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
	const content = "large"
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	upload := func(repo string) {
		if status, answer := c.Servers[0].Do(http.MethodPut, "/"+repo+".git/info/lfs/objects/"+oid, c.Token, strings.NewReader(content)); status != http.StatusOK {
			t.Fatal(status, answer)
		}
	}
	upload("acme/fork")
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content))
	a.ok("POST repos/acme/fork/commits", commitBody("main", "data.bin", pointer))
	reader := a.narrowed(`{"access": "read"}`)
	if got := get[Comparison](reader, "%s/compare?source_repo=acme/fork", web); got.MayLand || !strings.Contains(got.Hindrance, oid) {
		t.Errorf("want the missing object for an obstacle, got %+v", got.Prospect)
	}
	upload("acme/web")
	if got := get[Comparison](a, "%s/compare?source_repo=acme/fork", web); !got.MayLand {
		t.Errorf("with the object, the prospect is %+v", got.Prospect)
	}
}

func TestNoBranchHidesItsFilesFromASearch(t *testing.T) {
	c, admins := start(t, 1)
	r, a, remote := c.Init(t), admins[0], c.Servers[0].Remote("acme/web")
	r.Commit(map[string]string{".gitattributes": "*.lock -diff\n", "d/a.go": "1\n", "x.lock": "secret\n", "old.bin": "\x00secret\n"})
	r.Git("push", remote, "main")
	a.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
	found := func(repo, ref string) string {
		return strings.Join(each(get[Matches](a, "%s/grep?pattern=secret&ref=%s", repo, ref).Matches, func(m Match) string { return fmt.Sprint(m.Path, ":", m.Line, m.Omitted) }), " ")
	}
	equal(t, "what the default branch shows", found(web, "main"), "")
	for i, test := range []struct{ rules, content, want string }{
		{"*.go -diff\n", "secret\n", "d/a.go:1"},
		{"* binary\n", "secret\n", "d/a.go:1"},
		{"a.go -diff\n" + strings.Repeat("*a*a*a*a*b -diff\n", 100_000), "secret\n", "d/a.go:1"},
		{"", "// \x00\nsecret\n", "d/a.go:0binary"},
	} {
		branch := fmt.Sprint("topic", i)
		r.Git("checkout", "-b", branch, "main")
		r.Commit(map[string]string{"d/.gitattributes": test.rules, "d/a.go": test.content, "d/other.bin": "\x00"})
		r.Git("push", remote, branch)
		r.Git("push", "--force", c.Servers[0].Remote("acme/fork"), branch+":main")
		equal(t, "what "+branch+" shows", found(web, branch), test.want)
		equal(t, "what a fork of "+branch+" shows", found("repos/acme/fork", "main"), test.want+" old.bin:0binary x.lock:1")
	}
}

// A dry run is the oracle.
func TestCompareSaysWhetherItsCallerMayLand(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("topic", "a", "1")
	a.ok("PATCH "+web+"/settings", `{"public_read": true, "protections": [{"pattern": "main", "landings_only": true, "writers": ["ann"]}]}`)
	token := func(subject string, access auth.Access, prefixes ...string) string {
		return c.Mint(auth.Grant{Subject: subject, Repos: []string{"acme/web"}, Access: access, RefPrefixes: prefixes})
	}
	for who, test := range map[string]struct {
		token string
		may   bool
	}{
		"a writer": {token("ann", auth.Write), true}, "a lander": {token("ann", auth.Write, "refs/for/main"), true},
		"a stranger": {"", false}, "a reader": {token("ann", auth.Read), false},
		"a writer of other refs": {token("ann", auth.Write, "refs/heads/topic"), false}, "another subject": {token("bob", auth.Admin), false},
	} {
		got := get[Comparison](a.with(test.token), "%s/compare?source=topic", web)
		status, _ := a.with(test.token).try(merges, `{"source": "topic", "target": "main", "dry_run": true}`)
		if got.MayLand != test.may || (got.Hindrance == "") != test.may || (status == http.StatusOK) != test.may {
			t.Errorf("%s has the prospect %+v, and a dry run gets %d; want both to say %v", who, got.Prospect, status, test.may)
		}
	}
}
