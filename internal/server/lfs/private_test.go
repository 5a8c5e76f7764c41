package lfs_test

import (
	"encoding/json"
	"fmt"
	"net/http"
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

// Servers of format 8 could not read a private key.
func TestUploadToAReusedNameIsOpenAtLevel8(t *testing.T) {
	t.Parallel()
	c, _ := reused(t, testcluster.Config{Level: 8})
	put(t, c.Servers[0], c.Token, "acme/web", "open", http.StatusOK)
	get(t, c.Servers[0], stranger(c), "acme/web", "open", http.StatusOK)
}
