package lfs_test

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestPurgedObjectIsNeitherServedNorTakenAgain(t *testing.T) {
	t.Parallel()
	const secret = "the passwords of all our users"
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	admin(t, c, "repo", "create", "acme/app")
	put(t, c.Servers[0], c.Token, "acme/app", secret, http.StatusOK)
	get(t, c.Servers[1], c.Token, "acme/app", secret, http.StatusOK)
	admin(t, c, "repo", "purge", "acme/app", hashtest.Sum(git.TypeBlob, []byte(pointerTo(secret))).String())
	wantRefused := func() {
		t.Helper()
		get(t, c.Servers[1], c.Token, "acme/app", secret, http.StatusNotFound)
		put(t, c.Servers[1], c.Token, "acme/app", secret, http.StatusUnprocessableEntity)
		for _, operation := range []string{"upload", "download"} {
			_, body := c.Servers[1].Do("POST", "/acme/app.git/info/lfs/objects/batch", c.Token, batchOf(operation, secret), "Content-Type", mediaType)
			if !strings.Contains(body, "has been purged") || strings.Contains(body, "href") {
				t.Errorf("a batch to %s it is answered with %s", operation, body)
			}
		}
	}
	wantRefused()
	admin(t, c, "repo", "delete", "acme/app")
	admin(t, c, "repo", "create", "acme/app")
	wantRefused()
}

// A purge that works on the bucket itself sweeps only once.
func TestUploadThatAPurgeOvertakesIsErased(t *testing.T) {
	t.Parallel()
	secret := strings.Repeat("password", 1<<18)
	c := testcluster.Start(t, testcluster.Config{})
	b := buckettest.Open(t, c.Bucket, "test")
	for _, repo := range []string{"acme/never-pointed", "acme/pointed"} {
		work := c.Init(t)
		work.Commit(map[string]string{"f": "1"})
		work.Git("push", c.Servers[0].Remote(repo), "main")
		if repo == "acme/pointed" {
			work.Commit(map[string]string{"f": pointerTo(secret)})
			work.Git("push", c.Servers[0].Remote(repo), "main:leak")
			work.Git("push", c.Servers[0].Remote(repo), ":leak")
		}
		held, answered := c.Fault("hold,ops=put,key="+repo+"/lfs/"), make(chan int)
		go func() {
			status, _ := c.Servers[0].Do("PUT", pathOf(repo, secret), c.Token, strings.NewReader(secret))
			answered <- status
		}()
		held.Await(1)
		if _, err := c.Kedge("repo", "purge", repo, hashtest.Sum(git.TypeBlob, []byte(pointerTo(secret))).String(), "--bucket", c.Bucket); err != nil {
			t.Error(err)
		}
		held.End()
		if status := <-answered; status != http.StatusUnprocessableEntity {
			t.Fatalf("the upload to %s gets %d", repo, status)
		}
		testcluster.Eventually(t, "the object to be erased", func() bool {
			left, err := bucket.ListAll(t.Context(), b, "data/"+repo+"/lfs/")
			return err == nil && len(left) == 0
		})
	}
}

func TestBackupWithAPurgedObjectIsRestoredOnceNoCommitPointsToIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, contents := withFiles(t, c, 1)
	admin(t, c, "repo", "create", "acme/app")
	admin(t, c, "repo", "purge", "acme/app", work.Git("rev-parse", "HEAD:0.bin"))
	restore := func() error {
		_, err := c.Kedge("import", "acme/app", work.Dir, "--replace", "--server", c.Servers[0].URL, "--token", c.Token)
		return err
	}
	if err := restore(); err == nil || !strings.Contains(err.Error(), "rewrite the commits") {
		t.Errorf("the restore of a commit that points to it gives %v", err)
	}
	work.Git("rm", "0.bin")
	work.Git("commit", "--amend", "--allow-empty", "-m", "rewritten")
	if err := restore(); err != nil {
		t.Error(err)
	}
	get(t, c.Servers[0], c.Token, "acme/app", contents[0], http.StatusNotFound)
}
