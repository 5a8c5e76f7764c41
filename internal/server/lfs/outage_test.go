package lfs_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// endless is a body that comes at about 80 KB a second, and never ends.
type endless struct{}

func (endless) Read(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return min(len(p), 8<<10), nil
}

// askEverything makes one request of each kind at once, of a repository that has
// the object "stored", and passes on the answers.
func askEverything(c *testcluster.Cluster, answered func(name string, status int, body string)) *sync.WaitGroup {
	const batch = "/acme/web.git/info/lfs/objects/batch"
	var all sync.WaitGroup
	ask := func(name, method, path string, body io.Reader) {
		all.Go(func() {
			status, answer := c.Servers[0].Do(method, path, c.Token, body, "Content-Type", mediaType)
			answered(name, status, answer)
		})
	}
	large := noise(1, bucket.PartBytes+1)
	ask("download", "GET", pathOf("acme/web", "stored"), nil)
	ask("upload", "PUT", pathOf("acme/web", "new"), strings.NewReader("new"))
	ask("upload in parts", "PUT", pathOf("acme/web", large), strings.NewReader(large))
	ask("first upload", "PUT", pathOf("acme/new", "new"), strings.NewReader("new"))
	ask("batch to download", "POST", batch, batchOf("download", "stored"))
	ask("batch to upload", "POST", batch, batchOf("upload", "stored"))
	return &all
}

func TestBriefOutageIsWaitedOut(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"error", "cut", "hang", "error,key=/lfs/,ops=get+put+part"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{})
			put(t, c.Servers[0], c.Token, "acme/web", "stored", http.StatusOK)
			outage := c.Fault(fault)
			all := askEverything(c, func(name string, status int, body string) {
				if status != http.StatusOK {
					t.Errorf("%s: %d %s", name, status, body)
				}
			})
			time.Sleep(4 * time.Second)
			outage.End()
			all.Wait()
		})
	}
}

func TestLongOutageEndsEveryRequestWithAMessage(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"error", "hang"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{})
			s := c.Servers[0]
			put(t, s, c.Token, "acme/web", "stored", http.StatusOK)
			answered := func(name string, status int, body string) {
				if status != http.StatusServiceUnavailable || !strings.Contains(body, "storage is unreachable") {
					t.Errorf("%s: %d %s", name, status, body)
				}
			}

			// One upload is being stored, and another is still arriving.
			var underWay sync.WaitGroup
			upload := func(name string, body io.Reader) {
				underWay.Go(func() {
					status, answer := s.Do("PUT", pathOf("acme/web", name), c.Token, body)
					answered(name, status, answer)
				})
			}
			storing := c.Fault("hang,ops=put,key=/lfs/")
			upload("storing", strings.NewReader("storing"))
			body, sender := io.Pipe()
			upload("arriving", io.MultiReader(body, endless{}))
			_, _ = sender.Write(make([]byte, 32<<20)) // More than sockets hold, so the server is reading.
			_ = sender.Close()
			storing.Await(1)

			outage := c.Fault(fault)
			askEverything(c, answered).Wait()
			underWay.Wait()
			storing.End()
			outage.End()
			testcluster.Eventually(t, "storage is seen to be back", s.Ready)
			get(t, s, c.Token, "acme/web", "stored", http.StatusOK)
		})
	}
}
