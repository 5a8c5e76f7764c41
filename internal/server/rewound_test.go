package server

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func (w *world) statusOf(on *testServer, path, token string) int {
	request := must(http.NewRequestWithContext(w.Context(), http.MethodGet, "http://"+on.address+path, nil))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	request.Close = true
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode
}

func TestForkSeesNoLFSObjectThatItsParentGainsAfterAnOlderIndex(t *testing.T) {
	w := newWorld(t)
	s := &scene{world: w, repo: "acme/web"}
	s.change(w.other, wal.Entry{Create: &wal.Create{}})
	s.commit(w.other, "first")
	backup, _, err := w.other.bucket.Get(t.Context(), s.repo.IndexKey(), bucket.Absent)
	must(0, err)
	for i := range 5 {
		s.commit(w.other, fmt.Sprint(i))
	}
	w.do(w.other, "POST", "/api/v1/repos/acme/web/forks", `{"name": "other/web"}`)
	must(bucket.Write(t.Context(), w.other.bucket, s.repo.IndexKey(), backup))
	w.statusOf(w.other, "/api/v1/repos/acme/web", w.admin) // It holds the repository.
	must(0, bucketcopy.ResumeRepo(t.Context(), w.other.bucket, s.repo))

	object := ".git/info/lfs/objects/" + oidOf("private")
	w.do(w.tested, "PUT", "/acme/web"+object, "private")
	parent, fork := w.statusOf(w.tested, "/acme/web"+object, w.admin), w.statusOf(w.tested, "/other/web"+object, w.admin)
	if parent != http.StatusOK || fork != http.StatusNotFound {
		t.Errorf("the parent answers %d, and the fork %d", parent, fork)
	}
}

func TestSlowReadDoesNotRefuseARepositoryThatIsPublicByNow(t *testing.T) {
	w := newWorld(t)
	const path = "/api/v1/repos/acme/web"
	w.do(w.other, "PUT", path, "")
	read, release := make(chan struct{}), make(chan struct{})
	var held atomic.Bool
	w.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		err := apply()
		if strings.HasSuffix(call.Key, "index/acme/web") && held.CompareAndSwap(false, true) {
			close(read)
			<-release
		}
		return err
	})
	early := make(chan int)
	go func() { early <- w.statusOf(w.tested, path, "") }()
	<-read
	(&scene{world: w, repo: "acme/web"}).configure(w.other, wal.Settings{PublicRead: true})
	time.Sleep(replica.RecentAge) // The API waits so long before it answers.
	close(release)
	<-early
	if status := w.statusOf(w.tested, path, ""); status != http.StatusOK {
		t.Errorf("a stranger gets %d", status)
	}
}
