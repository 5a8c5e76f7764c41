package lfs_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// Ann's uploads stand for those of a push to the deleted repository. Bob knows their ids and sizes.
func TestNoPointerOfAnothersShowsAnUpload(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{})
	s, ann, bob := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"}), stranger(c)
	as := func(token string) string { return testcluster.WithToken(s.Remote("acme/web"), token) }
	byGit := func(name string, args ...string) func(string, string) {
		return func(content, pointer string) {
			work.Git("pull", "--quiet", "origin", "main")
			work.Commit(map[string]string{content + name: pointer})
			work.Git(append([]string{"push", as(bob)}, args...)...)
		}
	}
	ways := map[string]func(content, pointer string){
		"untracked": byGit(".txt", "main"), "excused": byGit(".bin", "-o", "allow-missing-lfs", "main"), "landed": byGit(".txt", "HEAD:refs/for/main"),
		"committed": func(content, pointer string) {
			body, _ := json.Marshal(map[string]any{"branch": "main", "message": "m", "files": []any{map[string]string{"path": content, "content": pointer}}})
			if status, answer := s.Do("POST", "/api/v1/repos/acme/web/commits", bob, strings.NewReader(string(body))); status != http.StatusCreated {
				t.Fatalf("the commit gets %d %s", status, answer)
			}
		},
		"restored": func(content, pointer string) {
			work.Git("pull", "--quiet", "origin", "main")
			work.Commit(map[string]string{content + ".bin": pointer})
			work.Git("bundle", "create", "--quiet", ".git/backup", "main")
			file, err := os.Open(filepath.Join(work.Dir, ".git/backup"))
			if err != nil {
				t.Fatal(err)
			}
			if status, answer := s.Do("PUT", "/api/v1/repos/acme/web/bundle?since=any", bob, file); status != http.StatusOK {
				t.Fatalf("the restore gets %d %s", status, answer)
			}
		},
	}
	var all []string
	for way, point := range ways {
		for form, spell := range map[string]func(string) string{"plain": pointerTo, "CRLF": withCRLF} {
			before, after := way+" "+form+" before", way+" "+form+" after"
			put(t, s, ann, "acme/web", before, http.StatusOK)
			point(before, spell(before))
			point(after, spell(after))
			put(t, s, ann, "acme/web", after, http.StatusUnprocessableEntity)
			all = append(all, before, after)
		}
	}
	// Her change confirms only what it points to, whether that takes an entry or a table.
	for _, count := range []int{1, catalog.DueKeys} {
		files, own := map[string]string{}, make([]string, count)
		for i := range own {
			own[i] = fmt.Sprint("own ", count, " ", i)
			files[own[i]+".bin"] = pointerTo(own[i])
			put(t, s, ann, "acme/web", own[i], http.StatusOK)
		}
		work.Git("pull", "--quiet", "origin", "main")
		work.Commit(files)
		work.Git("push", as(ann), "main")
		if n := servedTo(c, bob, "acme/web", own); n != count {
			t.Errorf("Bob gets %d of the %d objects that Ann has pushed", n, count)
		}
	}
	admin(t, c, "repo", "fork", "acme/web", "acme/fork")
	for _, repo := range []string{"acme/web", "acme/fork"} {
		admin(t, c, "verify", repo)
		if n := servedTo(c, bob, repo, all); n > 0 {
			t.Errorf("%s gives Bob %d of Ann's objects", repo, n)
		}
	}

	// That she has pushed here says nothing of an upload. One that names this repository does.
	for _, content := range all {
		put(t, s, ann, "acme/web", content, http.StatusUnprocessableEntity)
	}
	if n := servedTo(c, bob, "acme/web", all); n > 0 {
		t.Errorf("Bob gets %d objects of uploads that may be stale", n)
	}
	for _, content := range all {
		const createdAgain = "?seen=3"
		if status, answer := s.Do("PUT", pathOf("acme/web", content)+createdAgain, ann, strings.NewReader(content)); status != http.StatusOK {
			t.Fatalf("an upload that names the repository gets %d %s", status, answer)
		}
	}
	if n := servedTo(c, bob, "acme/web", all); n != len(all) {
		t.Errorf("Bob gets %d of the %d objects that Ann has supplied", n, len(all))
	}
}

func TestGitLFSIsToldHowToSupplyAnObjectToAReusedName(t *testing.T) {
	t.Parallel()
	c, _ := reused(t, testcluster.Config{})
	s, ann := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"})
	work, contents := withFiles(t, c, 1)
	put(t, s, ann, "acme/web", contents[0], http.StatusOK)
	work.Git("push", "--no-verify", "-o", "allow-missing-lfs", s.Remote("acme/web"), "main:topic")
	work.Git("remote", "add", "origin", testcluster.WithToken(s.Remote("acme/web"), ann))
	work.Git("push", "--no-verify", "origin", "main:ann")
	_, err := work.Try(nil, "lfs", "push", "--all", "origin")
	advice := regexp.MustCompile(`git lfs push --all URL(/~\d+)`).FindStringSubmatch(fmt.Sprint(err))
	if advice == nil {
		t.Fatalf("Git LFS says %v; want a refusal with a position", err)
	}
	remote := work.Git("remote", "get-url", "origin")
	work.Fails("deleted", "lfs", "push", "--all", remote+"/~1")
	get(t, s, c.Token, "acme/web", contents[0], http.StatusNotFound)
	work.Git("lfs", "push", "--all", remote+advice[1])
	get(t, s, c.Token, "acme/web", contents[0], http.StatusOK)
}

func TestUploadToAFreeNameIsOnlyItsUploaders(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, ann := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"})
	put(t, s, ann, "acme/web", "private", http.StatusOK)
	get(t, s, stranger(c), "acme/web", "private", http.StatusNotFound)
	get(t, s, ann, "acme/web", "private", http.StatusOK)
}

// These commands upload before they push, or push nothing. They say which repository they have seen.
func TestImportAndMirrorSupplyAnObjectToAReusedName(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := c.Servers[0]
	work, contents := withFiles(t, c, 1)
	work.Git("push", "--no-verify", "-o", "allow-missing-lfs", s.Remote("old/web"), "main")
	for repo, args := range map[string][]string{
		"acme/imported": {"import", "acme/imported", work.Dir}, "acme/restored": {"import", "acme/restored", work.Dir, "--replace"},
		"acme/mirrored": {"mirror", "acme/mirrored", s.Remote("old/web"), "--finish"},
	} {
		for _, method := range []string{"PUT", "DELETE", "PUT"} {
			change(t, c, method, repo)
		}
		if args[0] == "import" {
			work.Git("push", "--no-verify", "-o", "allow-missing-lfs", testcluster.WithToken(s.Remote(repo), stranger(c)), "main")
		} else {
			if _, err := c.Kedge("mirror", repo, s.Remote("old/web"), "--server", s.URL, "--token", stranger(c)); err == nil {
				t.Error("the first pass does not report the object that the source lacks")
			}
			put(t, s, c.Token, "old/web", contents[0], http.StatusOK)
			get(t, s, stranger(c), repo, contents[0], http.StatusNotFound)
		}
		// Position 1 is of the deleted repository.
		if status, _ := s.Do("PUT", pathOf(repo, contents[0])+"?seen=1", c.Token, strings.NewReader(contents[0])); status == http.StatusOK {
			t.Errorf("%s takes an upload for the deleted repository", repo)
		}
		admin(t, c, args...)
		get(t, s, stranger(c), repo, contents[0], http.StatusOK)
	}
}

// Ann's upload stands for one that was meant for the deleted repository, and has long been on its way.
func TestStaleUploadIsNotShownThoughItsUploaderHasPushedSince(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{})
	s, ann, bob := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"}), stranger(c)
	work.Commit(map[string]string{"planted.txt": pointerTo("secret")})
	work.Git("push", testcluster.WithToken(s.Remote("acme/web"), bob), "main")
	work.Git("push", testcluster.WithToken(s.Remote("acme/web"), ann), "main~:refs/heads/ann")
	s.Do(http.MethodPut, "/acme/web.git/info/lfs/objects/"+oidOf("secret"), ann, strings.NewReader("secret"))
	if servedTo(c, bob, "acme/web", []string{"secret"}) > 0 {
		t.Error("Bob is given Ann's object")
	}
}
