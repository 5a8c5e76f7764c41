package lfs_test

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// That is what a restore of the bucket does, if its backup was made after the upload began.
func TestUploadWhoseObjectIsRemovedBeforeItsEndIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, b := c.Servers[0], buckettest.Open(t, c.Bucket, "restorer")
	admin(t, c, "repo", "create", "acme/web")
	object, answered := c.Fault("hold,ops=put,key=/lfs/"), make(chan int, 1)
	go func() {
		status, _ := s.Do("PUT", pathOf("acme/web", "gone"), c.Token, strings.NewReader("gone"))
		answered <- status
	}()
	object.Await(1)
	swap := c.Fault("hold,ops=swap,key=index/acme/web")
	object.End()
	swap.Await(1)
	stored, err := b.List(t.Context(), wal.Repo("acme/web").DataPrefix()+"lfs/", "", 10)
	if err != nil || len(stored) != 1 || b.Delete(t.Context(), stored[0].Key) != nil {
		t.Fatalf("cannot remove the object among %v: %v", stored, err)
	}
	swap.End()
	if status := <-answered; status != http.StatusServiceUnavailable {
		t.Errorf("the upload was answered with %d, want a request to try again", status)
	}
	put(t, s, c.Token, "acme/web", "gone", http.StatusOK)
	get(t, s, c.Token, "acme/web", "gone", http.StatusOK)
}
