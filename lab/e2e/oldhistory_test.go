package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func writeLiterally(t *testing.T, r *testcluster.Repo, kind, body string) git.ID {
	t.Helper()
	id, err := git.ParseID(bytes.TrimSpace(r.Pipe([]byte(body), "hash-object", "-w", "--literally", "--stdin", "-t", kind)))
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func treeEntry(mode, name string, id git.ID) string {
	return mode + " " + name + "\x00" + string(id.Bytes())
}

func TestOldHistoriesWorkEverywhere(t *testing.T) {
	c := start(t, config{})
	s, ann := c.Servers[0], c.Init(t)
	const repo = "acme/.github"
	tip := ann.Commit(files{"d/f": "1"})
	folder, file := ann.ID("main:d"), ann.ID("main:d/f")
	root := writeLiterally(t, ann, "tree", treeEntry("040000", "d", folder)+treeEntry("0100644", "e", file)+
		treeEntry("100664", "f", file)+treeEntry("120777", "link", file)+treeEntry("40755", "z", folder))
	odd := []string{root.String()}
	for _, who := range []string{
		"A <a@b> 1313584730 +051800", "nobody", "<a@b>5", "A <<a@b>> 007 +0", "A <a@b> -5 -0000",
		"A <a@b> 99999999999999999999 +0000", "\xff <> 1800000000 +9999",
	} {
		tip = writeLiterally(t, ann, "commit", fmt.Sprintf("tree %v\nparent %v\nparent %[2]v\nauthor %s\ncommitter %[3]s\nodd\n\nx", root, tip, who))
		odd = append(odd, tip.String())
	}
	ann.Git("update-ref", "refs/heads/main", tip.String())
	ann.Git("update-ref", "refs/tags/v1", writeLiterally(t, ann, "tag", fmt.Sprintf("object %v\ntype commit\ntag v 1\n\nold\n", tip)).String())
	kedge := func(args ...string) {
		t.Helper()
		if _, err := c.Kedge(append(args, "--server", s.URL, "--token", c.Token, "--work-dir", t.TempDir())...); err != nil {
			t.Fatal(err)
		}
	}
	kedge("import", repo, ann.Dir)

	for _, how := range []string{"--no-single-branch", "--depth=2", "--filter=blob:none", "--filter=tree:0", "--shallow-since=1750000000"} {
		if got := c.Clone(t, how, s.Remote(repo)).ID("HEAD"); got != tip {
			t.Errorf("clone %s gives %v", how, got)
		}
	}
	get := func(path string) string {
		t.Helper()
		status, body := s.Do(http.MethodGet, path, c.Token, nil)
		if status != http.StatusOK {
			t.Fatalf("%s: %d %.200s", path, status, body)
		}
		return body
	}
	const api = "/api/v1/repos/" + repo
	checkSays(t, get(api+"/commits"), odd[1])
	checkSays(t, get(api+"/tree"), `"symlink"`)
	for _, id := range odd[1:] {
		get(api + "/diff?to=" + id)
		get(api + "/archive?format=tar.gz&ref=" + id)
		get(api + "/archive?format=zip&ref=" + id)
		get("/-/repos/" + repo + "/commits/" + id)
	}
	get("/-/repos/" + repo)
	get("/-/repos/" + repo + "/tags")
	status, body := s.Do(http.MethodPost, api+"/commits", c.Token,
		strings.NewReader(`{"branch":"main","message":"m","files":[{"path":"d/new","content":"2"}]}`), "Content-Type", "application/json")
	if status != http.StatusCreated {
		t.Fatalf("a commit on top: %d %s", status, body)
	}
	kedge("repo", "gc", repo)
	kedge("verify", repo)
	exported := c.Init(t)
	exported.Dir = t.TempDir()
	kedge("export", repo, exported.Dir)
	if exported.ID("main~1") != tip || exported.ID("v1") != ann.ID("v1") || exported.ID("main:z") != folder {
		t.Error("the export differs")
	}
}

func TestOnlyAnAdministratorAdmits(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	hostile := func(name string) (tree, refspec string) {
		tree = writeLiterally(t, ann, "tree", treeEntry("40000", name, ann.ID("main^{tree}"))).String()
		return tree, ann.Git("commit-tree", "-m", "x", tree) + ":refs/heads/agent/" + tree
	}
	tree, refspec := hostile("..")
	checkSays(t, ann.Fails("fails the check hasDotdot", "push", remote, refspec), "git push -o admit="+tree)
	for _, grant := range []auth.Grant{{Access: auth.Write}, {Access: auth.Admin, RefPrefixes: []string{"refs/heads/agent/"}}} {
		ann.Fails("only an administrator", "push", "-o", "admit="+tree, testcluster.WithToken(remote, c.Mint(grant)), refspec)
	}
	ann.Fails("cannot admit", "push", "-o", "admit=everything", remote, refspec)
	ann.Git("push", "-o", "admit="+tree, remote, refspec)
	_, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/web/archive?format=zip&ref=agent/"+tree, c.Token, nil)
	checkSays(t, answer, "unsafe to unpack")

	_, refspec = hostile(".git")
	ann.Git("branch", "fixture", refspec[:2*hashtest.Hash.Size()])
	arguments := []string{"import", "acme/old", ann.Dir, "--server", s.URL, "--token", c.Token, "--work-dir", t.TempDir()}
	if _, err := c.Kedge(arguments...); err == nil || !strings.Contains(err.Error(), "kedge import --admit") {
		t.Errorf("the import says %v", err)
	}
	if _, err := c.Kedge(append(arguments, "--admit", "hasDotgit")...); err != nil {
		t.Fatal(err)
	}
	checkRef(t, ann, s.Remote("acme/old"), "refs/heads/fixture", "fixture")
}

func TestGzipCannotMultiplyAPush(t *testing.T) {
	c := start(t, config{})
	var body bytes.Buffer
	w := gzip.NewWriter(&body)
	w.Write(pushBody(append([]byte("PACK\x00\x00\x00\x02"), make([]byte, 96<<20)...), fmt.Sprint(zero, " ", hashtest.ID(1), " refs/heads/x")))
	w.Close()
	checkSays(t, postPush(c.Servers[0], c.Token, "acme/web", body.Bytes(), "Content-Encoding", "gzip"), "inflates far more")
}
