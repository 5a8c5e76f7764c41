package clone_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/clone"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/gittest"
)

// generate gives the origin two branches and some tags, and returns the last tree of main.
func (r *rig) generate(seed uint64, attributes ...string) gittest.Files {
	g := gittest.NewGenerator(seed)
	var script gittest.Script
	tree := g.Tree(attributes...)
	for i := range 4 {
		tree = g.Change(tree, 3)
		script.Commit("main", "", fmt.Sprint(i), tree)
		if i == 1 {
			script.Commit("topic/side", "main", "side", g.Change(tree, 5))
		}
	}
	r.origin.Run(&script)
	r.origin.Git("tag", "-m", "old", "old", "main~3")
	r.origin.Git("tag", "-m", "new", "new", "main")
	r.origin.Git("tag", "light", "topic/side")
	r.origin.Git("tag", "-m", "tree", "tree", "main^{tree}")
	r.origin.Git("update-ref", "refs/pull/1/head", "main~1")
	return tree
}

func TestOptions(t *testing.T) {
	t.Parallel()
	for i, o := range []clone.Options{
		{}, {Depth: 1}, {Depth: 2, NoTags: true}, {NoTags: true}, {Depth: 9},
		{Branch: "topic/side"}, {Branch: "topic/side", Depth: 1}, {Branch: "old"}, {Branch: "new", Depth: 1}, {Branch: "light", Depth: 2},
		{Sparse: []string{"a/b"}}, {Sparse: []string{"c/", "a.b", "absent"}, Depth: 1},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.generate(uint64(i), "eol=crlf", "ident")
			if _, stderr := r.compare(o); strings.Contains(stderr, "using git clone") {
				t.Errorf("want no help from git clone: %s", stderr)
			}
		})
	}
}

const filters = "[filter \"upper\"]\nsmudge = tr a-z A-Z\nclean = tr A-Z a-z\n"

func TestAttributes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.write(".gitconfig", filters)
			r.generate(100+seed, "eol=crlf", "text=auto eol=crlf", "text", "-text", "binary", "ident", "filter=upper", "filter=unknown", "-filter",
				"working-tree-encoding=UTF-16LE")
			r.compare(clone.Options{Depth: 1})
		})
	}
}

func TestTheUsersSettings(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{
		"autocrlf":   "[core]\nautocrlf",
		"eol":        "[core]\neol = crlf\nattributesFile = ~/text",
		"links":      "[core]\nsymlinks = false",
		"attributes": filters + "[core]\nattributesFile = ~/upper",
		"template":   filters + "[init]\ntemplateDir = ~/template",
		"names":      "[clone]\ndefaultRemoteName = up\n[init]\ndefaultBranch = trunk\n[branch]\nautoSetupRebase = always",
		"formats":    "[init]\ndefaultRefFormat = reftable\n[feature]\nmanyFiles",
		"shared":     "[core]\nsharedRepository = all",
		"version 0":  "[protocol]\nversion = 0",
		"refspec":    "[remote \"origin\"]\nfetch = +refs/pull/*:refs/pull/*",
		"no tags":    "[remote \"origin\"]\ntagOpt = --no-tags",
		"on branch":  "[includeIf \"onbranch:main\"]\npath = ~/crlf",
		"sparse":     "[core]\nsparseCheckout\nsparseCheckoutCone",
		"no reflogs": "[core]\nlogAllRefUpdates = false",
		"by URL":     "[includeIf \"hasconfig:remote.*.url:http://**\"]\npath = ~/crlf",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.generate(3)
			r.write(".gitconfig", settings+"\n")
			r.write("text", "* text\n")
			r.write("upper", "*.go filter=upper\n")
			r.write("crlf", "[core]\nautocrlf\n")
			r.write("template/info/attributes", "*.txt filter=upper\n")
			r.write("template/hooks/post-checkout", "#!/bin/sh\necho \"$@\" $GIT_WORK_TREE >> .git/info/checked-out\n")
			r.compare(clone.Options{})
		})
	}
}

func TestHeads(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][]string{
		"empty":                nil,
		"unborn":               {"symbolic-ref HEAD refs/heads/absent"},
		"detached at a branch": {"update-ref --no-deref HEAD topic/side"},
		"detached":             {"commit -q --allow-empty -m empty", "update-ref --no-deref HEAD main", "update-ref refs/heads/main main~1"},
		"on no branch":         {"symbolic-ref HEAD refs/pull/1/head"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			if commands != nil {
				r.generate(4)
			}
			for _, command := range commands {
				r.origin.Git(strings.Fields(command)...)
			}
			r.compare(clone.Options{})
			r.compare(clone.Options{Depth: 1})
		})
	}
}

func TestARevisionIsCheckedOutOnNoBranch(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.generate(5)
	for _, revision := range []string{r.origin.ID("main~1").String(), "refs/pull/1/head", "old"} {
		o := clone.Options{Revision: revision, Depth: 1}
		dir, stderr, err := r.clone(t.Context(), o)
		if err != nil {
			t.Fatal(err, stderr)
		}
		if got, want := r.git(dir, "log", "--format=%H%d", "--all")+r.git(dir, "status", "-s"), r.origin.Git("rev-parse", revision+"^0"); got != want+" (grafted, HEAD)\n" {
			t.Errorf("%s: the clone has %q, want only %s", revision, got, want)
		}
		if r.gitIsAtLeast(49) {
			r.compare(o)
		}
	}
}

func TestOnlyTheRefsThatAreNeededAreListed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.generate(6)
	requests := make(chan string, 10)
	r.front = func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		body, _ := io.ReadAll(request.Body)
		requests <- string(body)
		request.Body = io.NopCloser(strings.NewReader(string(body)))
		server.ServeHTTP(w, request)
	}
	if _, stderr, err := r.clone(t.Context(), clone.Options{Depth: 1, NoTags: true}); err != nil {
		t.Fatal(err, stderr)
	}
	<-requests
	if listing := <-requests; strings.Count(listing, "ref-prefix") != 1 || !strings.Contains(listing, "ref-prefix HEAD") || len(requests) != 1 {
		t.Errorf("want one listing, of HEAD alone; got %q, and %d more requests", listing, len(requests))
	}
}

func TestSubmodules(t *testing.T) {
	t.Parallel()
	r, inner := newRig(t), newRig(t)
	inner.origin.Commit(map[string]string{"inner": "text"})
	r.origin.Git("submodule", "add", "-q", inner.url, "lib/inner")
	r.origin.Commit(nil)
	r.compare(clone.Options{})
	if dir, _ := r.compare(clone.Options{Depth: 1, RecurseSubmodules: true}); r.git(dir+"/lib/inner", "ls-files") != "inner\n" {
		t.Error("the submodule is not checked out")
	}
	r.origin.Git("submodule", "add", "-q", inner.url, "other/deep/inner")
	r.origin.Commit(nil)
	r.serveFilters(true, asItIs)
	r.filter = cone.Filter([]string{"lib"})
	r.compare(clone.Options{Depth: 1, Sparse: []string{"lib"}})
	if dir, stderr, err := r.clone(t.Context(), clone.Options{Depth: 1, Sparse: []string{"lib"}, RecurseSubmodules: true}); err != nil || r.git(dir+"/lib/inner", "ls-files") != "inner\n" {
		t.Errorf("the sparse clone's submodule is not checked out: %v: %s", err, stderr)
	}
}

func TestLFS(t *testing.T) {
	t.Parallel()
	installed.Need(t, "git-lfs")
	r := newRig(t)
	r.git(r.home, "lfs", "install", "--skip-repo")
	r.git(r.home, "config", "--global", "lfs.url", "file://"+r.origin.Dir+"/.git")
	r.origin.Env = []string{"HOME=" + r.home}
	r.origin.Commit(map[string]string{".gitattributes": "*.bin filter=lfs -text\n", "a.bin": "large", "b/c.bin": "larger", "d": "small"})
	dir, _ := r.compare(clone.Options{Depth: 1})
	if content, _ := os.ReadFile(dir + "/b/c.bin"); string(content) != "larger" || !strings.Contains(r.git(dir, "show", "HEAD:a.bin"), "sha256") {
		t.Errorf("the file has %q", content)
	}
	r.origin.Commit(map[string]string{"e/f/g.bin": "outside"})
	fetches := r.serveFilters(true, asItIs)
	o := clone.Options{Depth: 1, Sparse: []string{"b"}}
	if _, stderr, err := r.clone(t.Context(), o); err != nil || fetches.Load() > 2 { // LFS's hook expands the index.
		t.Errorf("a sparse clone made %d fetches: %v: %s", fetches.Load(), err, stderr)
	}
	r.filter = cone.Filter(o.Sparse)
	r.compare(o)
}

func TestOddTreesAreLeftToGit(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var b gittest.Builder
	blob := b.Add(git.TypeBlob, []byte("text\n"))
	file := func(name string) git.TreeEntry { return git.TreeEntry{Mode: 0o100664, Name: []byte(name), ID: blob} }
	hollow := b.Commit(b.Tree(file("a"), git.TreeEntry{Mode: git.ModeTree, Name: []byte("empty"), ID: b.Tree()}))
	unsorted := b.Commit(b.Tree(file("b"), file("a")))
	repeated := b.Commit(b.Tree(file("a"), file("a")))
	r.origin.Pipe(b.Pack(), "index-pack", "--stdin")
	for _, commit := range []git.ID{hollow, unsorted, repeated} {
		r.origin.Git("update-ref", "refs/heads/main", commit.String())
		dir, stderr, err := r.clone(t.Context(), clone.Options{})
		if got, want := fmt.Sprint(r.describe(dir)), fmt.Sprint(r.describe(r.stockClone(clone.Options{}))); err != nil || got != want {
			t.Errorf("got %v, %s:\n%s\nwant:\n%s", err, stderr, got, want)
		}
	}
}

func TestOtherServers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"a/b": "text", "c/d": "text"})
	r.compare(clone.Options{URL: "file://" + r.origin.Dir, Depth: 1})
	if dir, _, err := r.clone(t.Context(), clone.Options{URL: r.origin.Dir, Sparse: []string{"a"}}); err != nil || r.git(dir, "ls-files", "-t", "--sparse") != "H a/b\nS c/\n" {
		t.Errorf("a sparse clone of a folder gave the error %v", err)
	}
	r.write(".gitconfig", fmt.Sprintf("[url %q]\ninsteadOf = short:\n", r.url))
	r.compare(clone.Options{URL: "short:"})

	os.RemoveAll(r.origin.Dir + "/.git")
	r.origin.Git("init", "-q", "--object-format=sha256")
	r.origin.Git("commit", "--allow-empty", "-m", "first")
	r.compare(clone.Options{})
}

func TestTokensComeFromWhereGitGetsThem(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"a": "text"})
	r.front = func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if _, password, _ := request.BasicAuth(); password == "secret" || request.Header.Get("Authorization") == "Bearer secret" {
			server.ServeHTTP(w, request)
			return
		}
		w.Header().Set("WWW-Authenticate", "Basic")
		w.WriteHeader(http.StatusUnauthorized)
	}
	r.fails(clone.Options{}, "could not read Username")
	r.compare(clone.Options{URL: strings.Replace(r.url, "//", "//x:secret@", 1)})
	r.write("ask", "#!/bin/sh\necho secret\n")
	for _, settings := range []string{
		"[http]\nextraHeader = Authorization: Bearer secret\n",
		"[credential]\nhelper = \"!f() { echo username=x; echo password=secret; }; f\"\n",
		"[core]\naskPass = " + r.home + "/ask\n",
	} {
		r.write(".gitconfig", settings)
		if _, stderr, err := r.clone(t.Context(), clone.Options{}); err != nil {
			t.Errorf("%s: %v: %s", settings, err, stderr)
		}
	}
}

func TestProgress(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"a": "text"})
	if _, stderr, err := r.clone(t.Context(), clone.Options{Progress: true}); err != nil || !strings.Contains(stderr, "100% (3/3), ") || !strings.Contains(stderr, "remote: ") {
		t.Errorf("got the error %v, and %q", err, stderr)
	}
	if _, stderr, err := r.clone(t.Context(), clone.Options{Quiet: true}); err != nil || stderr != "" {
		t.Errorf("a quiet clone gave the error %v, and %q", err, stderr)
	}
}

func TestOnlyKnownSettingsAreNotLeftToGit(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"a": "text"})
	for settings, byGit := range map[string]bool{
		"[user]\nname = Ann\n[alias]\nco = checkout\n[http]\npostBuffer = 2000000": false,
		"[protocol]\nallow = always":     true,
		"[core]\nattributesFile = rules": true,
		"[core]\nofALaterGit":            true,
		"[sectionOfALaterGit]\nany":      true,
	} {
		r.write(".gitconfig", settings+"\n")
		if _, stderr := r.compare(clone.Options{}); strings.Contains(stderr, "using git clone") != byGit {
			t.Errorf("%q: want Git to clone: %v; got %s", settings, byGit, stderr)
		}
	}
	r.write(".gitconfig", "")
	r.env = append(r.env, "GIT_OF_A_LATER_GIT=1")
	if _, stderr := r.compare(clone.Options{}); !strings.Contains(stderr, "using git clone") {
		t.Errorf("an unknown variable was not left to Git: %s", stderr)
	}
}

func TestPathsMeanWhatTheyDoToGit(t *testing.T) {
	r := newRig(t)
	r.origin.Commit(map[string]string{"a": "text\n"})
	r.write("disk/job/settings", "[core]\nautocrlf\n")
	r.write("disk/job/template/hooks/pre-push", "")
	if err := os.Symlink("disk/job", r.home+"/job"); err != nil {
		t.Fatal(err)
	}
	r.home += "/job"
	t.Chdir(r.home)
	if _, stderr, err := r.clone(t.Context(), clone.Options{Dir: "../beside"}); err != nil || r.git(r.home+"/../beside", "ls-files") != "a\n" {
		t.Errorf("a clone into ../beside: %v: %s", err, stderr)
	}
	plain := r.env
	for _, variable := range []string{"GIT_CONFIG_GLOBAL=settings", "GIT_TEMPLATE_DIR=template"} {
		r.env = append(slices.Clip(plain), variable)
		dir, stderr, err := r.clone(t.Context(), clone.Options{})
		if got, want := r.describe(dir), r.describe(r.stockClone(clone.Options{})); err != nil || !slices.Equal(got, want) {
			t.Errorf("with %s: got %v, %s:\n%s\nwant:\n%s", variable, err, stderr, got, want)
		}
	}
}

func TestTheFolderMayBeAnotherUsers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"a/b": "text"})
	dir := t.TempDir()
	if err := os.Chown(dir, 12345, 12345); err != nil {
		t.Skip("only root can give a folder away")
	}
	_, stderr, err := r.clone(t.Context(), clone.Options{Dir: dir, Sparse: []string{"a"}})
	if content, _ := os.ReadFile(dir + "/a/b"); err != nil || string(content) != "text" {
		t.Errorf("got %q, %v: %s", content, err, stderr)
	}
}

func TestOddNames(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"app/[id]/page": "text", "app/i/page": "text"})
	r.origin.Git("branch", "release")
	r.origin.Git("update-ref", "refs/remotes/up/x", "main")
	r.origin.Git("checkout", "-q", "-b", "release\u30002")
	r.origin.Commit(map[string]string{"new": "text"})
	r.compare(clone.Options{})
	r.compare(clone.Options{Sparse: []string{"app/[id]"}})
	if dir, stderr, err := r.clone(t.Context(), clone.Options{Revision: "up/x"}); err != nil || r.git(dir, "rev-parse", "HEAD") != r.origin.Git("rev-parse", "main")+"\n" {
		t.Errorf("the revision up/x: %v: %s", err, stderr)
	}
	r.origin.Git("tag", "blob", "HEAD:new")
	r.fails(clone.Options{Branch: "blob"}, "cannot check out")
}

func TestAttributesWithAByteOrderMark(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"a/b": "text\n", ".gitattributes": "b eol=crlf\n"})
	r.origin.Commit(map[string]string{"a/.gitattributes": "\ufeffb eol=lf\n"})
	dir, stderr, err := r.clone(t.Context(), clone.Options{})
	if got, want := r.describe(dir), r.describe(r.stockClone(clone.Options{})); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %s:\n%s\nwant:\n%s", err, stderr, got, want)
	}
}
