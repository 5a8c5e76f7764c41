package lfs_test

import (
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestUploadToAFreeNameDoesNotReachAStrangersRepository(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, ann := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"})
	var anns, creators, both []string
	for i := range catalog.DueKeys / 2 { // Some come to be in a table.
		anns, creators, both = append(anns, fmt.Sprint("private ", i)), append(creators, fmt.Sprint("own ", i)), append(both, fmt.Sprint("both ", i))
		var racing sync.WaitGroup
		racing.Go(func() { put(t, s, ann, "acme/web", anns[i], http.StatusOK) })
		racing.Go(func() { put(t, s, c.Token, "acme/web", creators[i], http.StatusOK) })
		racing.Wait()
		put(t, s, c.Token, "acme/web", both[i], http.StatusOK)
		put(t, s, ann, "acme/web", both[i], http.StatusOK)
	}
	change(t, c, "PUT", "acme/web")
	admin(t, c, "repo", "fork", "acme/web", "acme/fork")
	for _, repo := range []string{"acme/web", "acme/fork"} {
		if n := served(c, repo, anns); n > 0 {
			t.Errorf("%s has %d of Ann's objects", repo, n)
		}
		if n := served(c, repo, creators) + served(c, repo, both); n != len(creators)+len(both) {
			t.Errorf("%s has only %d of its creator's objects", repo, n)
		}
	}
	if status, _ := s.Do("GET", pathOf("acme/web", anns[0]), ann, nil); status != http.StatusOK {
		t.Errorf("Ann gets %d for her own object", status)
	}

	// She may only have lost a race for the first push.
	work := c.Init(t)
	work.Commit(map[string]string{".gitattributes": tracked, "x.bin": pointerTo(anns[0])})
	work.Fails("lacks the LFS object", "push", s.Remote("acme/web"), "main")
	work.Git("push", testcluster.WithToken(s.Remote("acme/web"), ann), "main")
	if n := served(c, "acme/web", anns); n != len(anns) {
		t.Errorf("after Ann's push, the repository has %d of her %d objects", n, len(anns))
	}
}

func TestUploadToALivingRepositoryIsNotHiddenByAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, ann := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"})
	work, contents := withFiles(t, c, 1)
	for _, content := range []string{contents[0], "plain", "private"} {
		put(t, s, ann, "acme/web", content, http.StatusOK)
	}
	change(t, c, "PUT", "acme/web")
	work.Git("remote", "add", "origin", testcluster.WithToken(s.Remote("acme/web"), ann))
	work.Git("lfs", "push", "--all", "origin")
	put(t, s, ann, "acme/web", "plain", http.StatusOK)
	get(t, s, c.Token, "acme/web", contents[0], http.StatusOK)
	get(t, s, c.Token, "acme/web", "plain", http.StatusOK)
	get(t, s, c.Token, "acme/web", "private", http.StatusNotFound)
}

func TestUploaderToAFreeNamePushesWithoutTheContent(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, ann := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"})
	work, contents := withFiles(t, c, 1)
	put(t, s, ann, "acme/web", contents[0], http.StatusOK)
	change(t, c, "PUT", "acme/web")
	for _, path := range []string{"/0.bin", "/.git/lfs/objects"} {
		if err := os.RemoveAll(work.Dir + path); err != nil {
			t.Fatal(err)
		}
	}
	work.Git("remote", "add", "origin", testcluster.WithToken(s.Remote("acme/web"), ann))
	work.Git("remote", "add", "other", s.Remote("acme/web"))
	work.Fails("Unable to find source for object", "push", "other", "main")
	get(t, s, c.Token, "acme/web", contents[0], http.StatusNotFound)
	work.Git("push", "origin", "main")
	get(t, s, c.Token, "acme/web", contents[0], http.StatusOK)
}
