package admin_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// pastRetention is a retention of one second, on a clock that counts whole ones.
const pastRetention = 3 * time.Second

func folderBytes(t *testing.T, dir string) (total int64) {
	err := filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return total
}

func TestOneCollectionShrinksTheStore(t *testing.T) {
	t.Parallel()
	for _, via := range []string{"cluster.json", "bucket"} {
		t.Run(via, func(t *testing.T) {
			t.Parallel()
			home, port := t.TempDir(), child.FreePorts(4)
			kedge := func(args ...string) *exec.Cmd {
				cmd := exec.Command(testcluster.Program(t), args...)
				cmd.Dir, cmd.Env = home, []string{"HOME=" + home}
				return cmd
			}
			cluster := kedge("dev", "--port", fmt.Sprint(port), "--retain", "1s")
			if err := cluster.Start(); err != nil {
				t.Fatal(err)
			}
			defer func() { _, _ = cluster.Process.Signal(os.Interrupt), cluster.Wait() }()
			var remote string
			testcluster.Eventually(t, "kedge dev to be ready", func() bool {
				server, token, _, err := dev.Locate(filepath.Join(home, ".kedge", "cluster.json"))
				if err == nil {
					remote = testcluster.WithToken(server+"/acme/web.git", token)
				}
				return err == nil
			})

			const garbage = 8 << 20
			work, store := gittest.New(t), filepath.Join(home, ".kedge", "store")
			kept := work.Commit(map[string]string{"kept": "1"})
			work.Commit(map[string]string{"large": noise(1, garbage)})
			work.Git("push", remote, "main~1:refs/heads/main", "main:topic")
			// A repack that the push began would be counted, or not, by chance.
			testcluster.Eventually(t, "upkeep to settle", func() bool {
				var report maintain.Report
				out, err := kedge("repo", "gc", "acme/web", "--json").Output()
				if err := errors.Join(err, json.Unmarshal(out, &report)); err != nil {
					t.Fatal(err)
				}
				return report.DeletedBytes < garbage/10
			})
			before := folderBytes(t, store)
			work.Git("push", remote, ":topic")
			time.Sleep(pastRetention)

			gc := kedge("repo", "gc", "acme/web")
			if via == "bucket" {
				gc.Args = append(gc.Args, "--bucket", fmt.Sprintf("http://127.0.0.1:%d/kedge", port))
			}
			out, err := gc.CombinedOutput()
			if after := folderBytes(t, store); err != nil || before-after < garbage*9/10 {
				t.Errorf("the store went from %d to %d bytes: %v\n%s", before, after, err, out)
			}
			clone := t.TempDir()
			work.Git("clone", remote, clone)
			if work.Git("-C", clone, "rev-parse", "HEAD") != kept.String() {
				t.Error("the clone is wrong")
			}
		})
	}
}

func TestCollectionKeepsToTheServersRetention(t *testing.T) {
	bothWays(t, testcluster.Config{Servers: 2, Flags: []string{"--retain", "1h"}}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work := c.Init(t)
		work.Commit(map[string]string{"a": "1"})
		work.Git("push", c.Servers[1].Remote("acme/web"), "main")
		work.Git("push", c.Servers[1].Remote("acme/web"), ":main")
		if got := result[maintain.Report](w, "repo", "gc", "acme/web", "--dry-run"); got.Position != 2 || !got.DryRun {
			t.Errorf("a dry run gives %+v", got)
		}
		w.run("repo", "gc", "acme/web")
		w.run("repo", "restore", "acme/web", "main")
		w.fails("not found", "repo", "gc", "acme/absent")
	})
}

func TestVerifyFindsALostPack(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work := c.Init(t)
		work.Commit(map[string]string{"large": noise(1, 200<<10)})
		work.Git("push", c.Servers[0].Remote("acme/web"), "main")
		w.run("verify", "acme/web")
		b := buckettest.Open(t, c.Bucket, "vandal")
		testcluster.Eventually(t, "upkeep to write no more packs from its cache", func() bool {
			if err := b.Delete(t.Context(), packKeys(t, c)...); err != nil {
				t.Fatal(err)
			}
			out, err := c.Kedge(append([]string{"verify", "acme/web"}, w.flags...)...)
			if err == nil && len(packKeys(t, c)) > 0 {
				return false
			}
			if err == nil || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("with no pack in the bucket, verify gives %s %v", out, err)
			}
			return true
		})
	})
}

func packKeys(t *testing.T, c *testcluster.Cluster) []string {
	return slices.DeleteFunc(keysUnder(t, c, "data/"), func(key string) bool { return !strings.HasSuffix(key, ".pack") })
}

func keysUnder(t *testing.T, c *testcluster.Cluster, prefix string) (keys []string) {
	found, err := buckettest.Open(t, c.Bucket, "test").List(t.Context(), prefix, "", 1000)
	if err != nil {
		t.Fatal(err)
	}
	for _, object := range found {
		keys = append(keys, object.Key)
	}
	return keys
}

// With its server gone, nothing but a sweep remembers the deleted repository.
func abandon(t *testing.T, c *testcluster.Cluster) {
	work := c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", c.Servers[0].Remote("acme/web"), "main")
	viaServer(t, c).run("repo", "delete", "acme/web")
	c.Servers[0].Kill()
	if len(keysUnder(t, c, "data/")) == 0 {
		t.Fatal("there is nothing to sweep")
	}
}

func TestSweep(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		abandon(t, c)
		c.Servers[0].Flags = []string{"--retain", "1s", "--shorten-retain-from", "24h"}
		c.Servers[0].Start()
		testcluster.Eventually(t, "a sweep to erase it", func() bool {
			collected := result[maintain.SweepReport](w, "repo", "sweep").Collected
			_, deletions := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/deletions", c.Token, nil)
			return collected == 1 && !strings.Contains(deletions, `"actor"`)
		})
		if left := keysUnder(t, c, "data/"); len(left) > 0 {
			t.Errorf("the sweep left %v", left)
		}
	})
}

func TestServersSweepByThemselves(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	abandon(t, c)
	c.Servers[0].Flags = []string{"--retain", "1s", "--shorten-retain-from", "24h", "--sweep-every", "1s"}
	c.Servers[0].Start()
	testcluster.Eventually(t, "the bucket to be emptied", func() bool { return len(keysUnder(t, c, "data/")) == 0 })
}

func TestDeadWebhookHoldsBackNoCollection(t *testing.T) {
	bothWays(t, testcluster.Config{Flags: []string{"--retain", "1s", "--webhook-private"}}, func(t *testing.T, c *testcluster.Cluster, w way) {
		s, work := c.Servers[0], c.Init(t)
		work.Commit(map[string]string{"a": "1"})
		secret := work.Commit(map[string]string{"key": "2"})
		work.Git("push", s.Remote("acme/web"), "main")
		var hook struct{ ID string }
		if _, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/hooks", c.Token, strings.NewReader(`{"url": "http://127.0.0.1:1/"}`)); json.Unmarshal([]byte(answer), &hook) != nil {
			t.Fatal(answer)
		}
		work.Git("push", s.Remote("acme/web"), "+main~1:main")
		time.Sleep(pastRetention)
		w.run("repo", "gc", "acme/web")
		if status, _ := s.Do(http.MethodGet, "/api/v1/repos/acme/web/commits/"+secret.String(), c.Token, nil); status != http.StatusNotFound {
			t.Errorf("the secret's commit gives %d", status)
		}
	})
}
