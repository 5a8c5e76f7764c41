package e2e

import (
	"crypto/rand"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const collected = "acme/collected"

// collect reports whether a collection through the server ran to its end.
func collect(c *testcluster.Cluster, s *testcluster.Server) (done bool, report string) {
	request, _ := http.NewRequest(http.MethodPost, s.URL+"/api/v1/repos/"+collected+"/gc", nil)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.Client().Do(request)
	if err != nil {
		return false, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return strings.Contains(string(body), `"report"`), string(body)
}

// The collector's process is killed with one of its writes in flight, which then
// lands. Meanwhile stock Git revives the branch that was being collected.
func TestCollectorIsKilledWhileItsGarbageIsRevived(t *testing.T) {
	long.Test(t)
	for name, write := range map[string]string{
		"folding":       "ops=put,key=.pack",
		"checkpointing": "ops=put,key=.memory",
		"sweeping":      "ops=delete,key=" + collected + "/0/",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{Servers: 1, Flags: []string{"--retain=0s"}})
			collector := c.Servers[0]
			repo := c.Init(t)
			repo.Commit(map[string]string{"kept": rand.Text()})
			repo.Git("push", collector.Remote(collected), "main")
			old := repo.Commit(map[string]string{"dropped": strings.Repeat(rand.Text(), 100)})
			repo.Git("push", collector.Remote(collected), "main:refs/heads/old")
			repo.Git("push", collector.Remote(collected), ":old")
			time.Sleep(1100 * time.Millisecond) // The bucket's clock counts whole seconds.

			held := c.Fault("hold,client=s0," + write)
			go collect(c, collector)
			held.Await(1)
			collector.Kill()
			successor := c.Add()
			repo.Git("push", successor.Remote(collected), old.String()+":refs/heads/revived")
			held.End()
			if done, report := collect(c, successor); !done {
				t.Fatal(report)
			}

			successor.Kill()
			successor.Wipe()
			successor.Start()
			clone := c.Clone(t, "--branch=revived", successor.Remote(collected))
			clone.Git("fsck", "--strict")
			if clone.ID("HEAD") != old {
				t.Errorf("the revived branch is at %v, not %v", clone.ID("HEAD"), old)
			}
		})
	}
}

func TestCollectionOutlastsAPrimaryThatCannotWrite(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	healthy, primary := c.Servers[0], c.Servers[1] // The rank follows from their names.
	repo := c.Init(t)
	repo.Commit(map[string]string{"file": rand.Text()})
	repo.Git("push", healthy.Remote(collected), "main")
	c.Fault("quota,client=" + primary.Name)
	testcluster.Eventually(t, "the primary has failed at a collection", func() bool {
		if done, report := collect(c, healthy); !done {
			t.Fatal(report)
		}
		return strings.Contains(primary.Log(), "route=collect")
	})
}
