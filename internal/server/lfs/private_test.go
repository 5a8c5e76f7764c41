package lfs_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// reused returns a cluster in which acme/web is the second repository of its name, and a client that has its main.
func reused(t *testing.T, config testcluster.Config) (*testcluster.Cluster, *testcluster.Repo) {
	c := testcluster.Start(t, config)
	admin(t, c, "repo", "create", "acme/web")
	admin(t, c, "repo", "delete", "acme/web")
	admin(t, c, "repo", "create", "acme/web")
	work := c.Init(t)
	work.Commit(map[string]string{".gitattributes": tracked})
	work.Git("remote", "add", "origin", c.Servers[0].Remote("acme/web"))
	work.Git("push", "origin", "main")
	return c, work
}

func TestEveryAcceptedPointerGivesAnObjectToAReusedName(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{Servers: 2})
	s, other := c.Servers[0], c.Servers[1]
	byGit := func(args ...string) func(name, pointer string) {
		return func(name, pointer string) {
			work.Git("pull", "--quiet", "origin", "main")
			work.Commit(map[string]string{name: pointer})
			work.Git(append([]string{"push", "origin"}, args...)...)
		}
	}
	byAPI := func(name, pointer string) {
		body, _ := json.Marshal(map[string]any{"branch": "main", "message": "m", "files": []any{map[string]string{"path": name, "content": pointer}}})
		if status, answer := s.Do("POST", "/api/v1/repos/acme/web/commits", c.Token, strings.NewReader(string(body))); status != http.StatusCreated {
			t.Fatalf("the commit gets %d %s", status, answer)
		}
	}
	forms := map[string]func(string) string{
		"plain": func(p string) string { return p }, "CRLF": func(p string) string { return strings.ReplaceAll(p, "\n", "\r\n") },
		"extension": func(p string) string { return strings.Replace(p, "oid ", "ext-0-x sha256:"+oidOf("x")+"\noid ", 1) },
	}
	ways := map[string]func(name, pointer string){
		"push": byGit("main"), "landing": byGit("HEAD:refs/for/main"), "commit": byAPI, "in advance": byGit("-o", "allow-missing-lfs", "main"),
	}
	var all []string
	for way, point := range ways {
		for form, spell := range forms {
			content := way + " " + form
			all = append(all, content)
			if way != "in advance" {
				put(t, s, c.Token, "acme/web", content, http.StatusOK)
				get(t, other, c.Token, "acme/web", content, http.StatusOK)
				get(t, other, stranger(c), "acme/web", content, http.StatusNotFound)
			}
			point(content+".bin", spell(pointerTo(content)))
			if way == "in advance" {
				put(t, s, c.Token, "acme/web", content, http.StatusOK)
			}
			get(t, other, stranger(c), "acme/web", content, http.StatusOK)
		}
	}
	for i := range catalog.DueKeys { // They come to be in a table.
		put(t, s, c.Token, "acme/web", fmt.Sprint("private ", i), http.StatusOK)
	}
	admin(t, c, "repo", "gc", "acme/web")
	folder := t.TempDir()
	if _, err := c.Kedge("export", "acme/web", folder, "--bucket", c.Bucket); err != nil {
		t.Fatal(err)
	}
	admin(t, c, "repo", "create", "acme/moved")
	admin(t, c, "repo", "delete", "acme/moved")
	admin(t, c, "repo", "create", "acme/moved")
	admin(t, c, "import", "acme/moved", folder)
	if n := servedTo(c, stranger(c), "acme/moved", all); n != len(all) {
		t.Errorf("an export and an import to a reused name bring %d of %d objects", n, len(all))
	}
	admin(t, c, "repo", "fork", "acme/web", "acme/fork")
	admin(t, c, "repo", "delete", "acme/web")
	if n := servedTo(c, stranger(c), "acme/web", all); n != len(all) {
		t.Errorf("an administrator gets %d of the deleted repository's %d objects", n, len(all))
	}
	admin(t, c, "repo", "undelete", "acme/web", "--as", "acme/back")
	for _, repo := range []string{"acme/fork", "acme/back"} {
		admin(t, c, "verify", repo)
		if n := servedTo(c, stranger(c), repo, all); n != len(all) {
			t.Errorf("%s has %d of %d objects", repo, n, len(all))
		}
		get(t, other, stranger(c), repo, "private 0", http.StatusNotFound)
		get(t, other, c.Token, repo, "private 0", http.StatusOK)
	}
}

func TestRefusedPushGivesNoObjectToAReusedName(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{})
	s, ann := c.Servers[0], c.Mint(auth.Grant{Subject: "ann", Access: auth.Write})
	admin(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "writers": ["stranger"]}]`)
	put(t, s, ann, "acme/web", "secret", http.StatusOK)
	work.Commit(map[string]string{"x.bin": pointerTo("secret")})
	work.Fails("protected", "push", testcluster.WithToken(s.Remote("acme/web"), ann), "main")
	work.Fails("lacks the LFS object", "push", testcluster.WithToken(s.Remote("acme/web"), stranger(c)), "main")
	get(t, s, stranger(c), "acme/web", "secret", http.StatusNotFound)

	// Each uploader keeps a copy, whichever came last.
	put(t, s, stranger(c), "acme/web", "secret", http.StatusOK)
	get(t, s, ann, "acme/web", "secret", http.StatusOK)
	get(t, s, c.Token, "acme/web", "secret", http.StatusNotFound)
	work.Git("push", testcluster.WithToken(s.Remote("acme/web"), stranger(c)), "main")
	get(t, s, c.Token, "acme/web", "secret", http.StatusOK)
}

func withCRLF(content string) string { return strings.ReplaceAll(pointerTo(content), "\n", "\r\n") }

// Git LFS takes such a pointer, whose id cannot be worked out from its object.
func TestOddPointerGivesAnObjectHoweverItCame(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{Servers: 2})
	s := c.Servers[0]
	check := func(repo, content string) {
		t.Helper()
		if servedTo(c, stranger(c), repo, []string{content}) != 1 {
			t.Errorf("%s hides %q, to which it points", repo, content)
		}
	}

	put(t, s, c.Token, "acme/web", "in a fork", http.StatusOK)
	admin(t, c, "repo", "fork", "acme/web", "acme/fork")
	work.Git("checkout", "-b", "forked")
	work.Commit(map[string]string{"f.bin": withCRLF("in a fork")})
	work.Git("push", s.Remote("acme/fork"), "forked")
	check("acme/fork", "in a fork")
	get(t, s, stranger(c), "acme/web", "in a fork", http.StatusNotFound)

	work.Git("push", "-o", "allow-missing-lfs", s.Remote("acme/first"), "forked")
	admin(t, c, "repo", "delete", "acme/first")
	admin(t, c, "repo", "undelete", "acme/first")
	put(t, s, c.Token, "acme/first", "in a fork", http.StatusOK)
	check("acme/first", "in a fork")

	put(t, s, c.Token, "acme/web", "restored", http.StatusOK)
	work.Git("checkout", "main")
	work.Commit(map[string]string{"r.bin": withCRLF("restored")})
	bundle := work.Git("bundle", "create", "--quiet", "backup", "main")
	file, err := os.Open(filepath.Join(work.Dir, "backup"))
	if err != nil {
		t.Fatal(bundle, err)
	}
	if status, answer := s.Do("PUT", "/api/v1/repos/acme/web/bundle?since=any", c.Token, file); status != http.StatusOK {
		t.Fatalf("the restore gets %d %s", status, answer)
	}
	check("acme/web", "restored")

	// One writer's pointers take no room from another's.
	many := map[string]string{}
	for i := range 5000 {
		many[fmt.Sprint(i, ".txt")] = withCRLF(fmt.Sprint(i))
	}
	work.Commit(many)
	work.Git("push", "origin", "main")
	var some []string
	for i := 0; i < len(many); i += 499 {
		some = append(some, fmt.Sprint(i))
		put(t, s, c.Token, "acme/web", fmt.Sprint(i), http.StatusOK)
	}
	put(t, s, c.Token, "acme/web", "unpointed", http.StatusOK)
	for _, content := range some {
		check("acme/web", content)
	}
	get(t, s, stranger(c), "acme/web", "unpointed", http.StatusNotFound)
}

func TestCollectionTakesNoObjectBackFromReaders(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{Flags: []string{"--dev", "--retain=1s"}})
	s, contents := c.Servers[0], []string{"plain", "odd"}
	for _, content := range append(contents, "purged") {
		put(t, s, c.Token, "acme/web", content, http.StatusOK)
	}
	commit := work.Commit(map[string]string{"p.bin": pointerTo("plain"), "o.bin": withCRLF("odd"), "s.bin": withCRLF("purged")}).String()
	work.Git("push", "origin", "main:topic")
	admin(t, c, "repo", "fork", "acme/web", "acme/fork")
	for _, repo := range []string{"acme/web", "acme/fork"} {
		work.Git("push", s.Remote(repo), ":topic")
		testcluster.Eventually(t, "the commit to be collected", func() bool {
			admin(t, c, "repo", "gc", repo)
			status, _ := s.Do("GET", "/api/v1/repos/"+repo+"/commits/"+commit, c.Token, nil)
			return status != http.StatusOK
		})
		if n := servedTo(c, stranger(c), repo, contents); n != len(contents) {
			t.Errorf("%s shows %d of %d objects that a push has pointed to", repo, n, len(contents))
		}
	}
	admin(t, c, "repo", "purge", "acme/web", strings.TrimSpace(work.Git("rev-parse", "HEAD:s.bin")))
	if servedTo(c, c.Token, "acme/web", []string{"purged"})+servedTo(c, c.Token, "acme/fork", []string{"purged"}) > 0 {
		t.Error("a pointer that was kept for its object outlasts a purge")
	}
}

// Servers of format 8 could not read a private key.
func TestUploadJustAfterADeletionNeedsLevel9(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: 8})
	s := c.Servers[0]
	contents := pushAcrossDeletion(t, c, "kedge bucket format", func() {
		s.Do("PUT", "/api/v1/repos/acme/web", stranger(c), strings.NewReader(`{"settings": {"public_read": true}}`))
	})
	put(t, s, c.Token, "acme/web", contents[0], http.StatusConflict)
	if servedTo(c, "", "acme/web", contents) > 0 {
		t.Error("the successor shows an object that was meant for the deleted repository")
	}

	admin(t, c, "repo", "create", "acme/back")
	admin(t, c, "repo", "delete", "acme/back")
	put(t, s, c.Token, "acme/back", "free", http.StatusConflict)
	admin(t, c, "repo", "undelete", "acme/back")
	put(t, s, c.Token, "acme/back", "the same repository", http.StatusOK)

	if _, err := c.Kedge("bucket", "format", c.Bucket, "9"); err != nil {
		t.Fatal(err)
	}
	testcluster.Eventually(t, "the upload to be taken", func() bool {
		status, _ := s.Do("PUT", pathOf("acme/web", "new"), c.Token, strings.NewReader("new"))
		return status == http.StatusOK
	})
	get(t, s, stranger(c), "acme/web", "new", http.StatusNotFound)
}
