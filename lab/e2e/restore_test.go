package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A feedEvent is as much of an event as a follower needs.
type feedEvent struct {
	Kind    string
	Updates []struct{ Ref, Old, New string }
}

func readFeed(t *testing.T, c *cluster, name string) (events []feedEvent) {
	t.Helper()
	for after, more := 0, true; more; {
		var page struct {
			Events []feedEvent
			Cursor int
			More   bool
		}
		status, body := c.Servers[0].Do(http.MethodGet, fmt.Sprintf("/api/v1/repos/%s/events?after=%d", name, after), c.Token, nil)
		if err := json.Unmarshal([]byte(body), &page); err != nil || status != http.StatusOK {
			t.Fatalf("the feed gives %d %s", status, body)
		}
		events = append(events, page.Events...)
		after, more = page.Cursor, page.More
	}
	return events
}

// Two unrelated backups take turns, while agents push new branches, clients clone and collections
// run. A clone must have all of one backup, and the feed must account for every acknowledged push.
func TestRestoreUnderPushesClonesAndCollections(t *testing.T) {
	long.Test(t)
	const restores = 4
	c := start(t, config{Servers: 3})
	var backups [2]*repo
	for i := range backups {
		backups[i] = c.Init(t)
		backups[i].Commit(files{"large": noise(300 << 10), "which": fmt.Sprint(i)})
		backups[i].Git("branch", "twin")
	}
	backups[0].Git("push", c.Servers[0].Remote(collected), "main", "twin")

	ctx, stop := context.WithCancel(t.Context())
	var (
		load         sync.WaitGroup
		acknowledged sync.Map
		rounds       []*atomic.Int64
	)
	defer load.Wait()
	defer stop()
	repeat := func(round func(n int64) error) {
		done := new(atomic.Int64)
		rounds = append(rounds, done)
		load.Go(func() {
			for ; ctx.Err() == nil; done.Add(1) {
				if err := round(done.Load()); err != nil {
					t.Error(err)
					stop()
				}
			}
		})
	}
	for i, s := range c.Servers {
		agent, reader := c.Init(t), c.Init(t)
		tip, clone := agent.Commit(files{"agent": fmt.Sprint(i)}), filepath.Join(t.TempDir(), "clone")
		repeat(func(n int64) error {
			name := fmt.Sprintf("refs/heads/agent/%d-%d", i, n)
			_, err := agent.Try(nil, "push", s.Remote(collected), "main:"+name)
			acknowledged.Store(name, tip.String())
			return err
		})
		repeat(func(int64) error {
			defer os.RemoveAll(clone)
			if _, err := reader.Try(nil, "clone", "--bare", "-c", "transfer.fsckObjects=true", s.Remote(collected), clone); err != nil {
				return err
			}
			_, err := reader.Try(nil, "-C", clone, "diff", "--exit-code", "--stat", "main", "twin")
			return err
		})
	}
	repeat(func(n int64) error {
		if done, report := collect(c, c.Servers[n%3]); !done {
			return fmt.Errorf("a collection fails: %s", report)
		}
		return nil
	})
	for i := 1; i <= restores; i++ {
		for _, done := range rounds {
			seen := done.Load()
			testcluster.Eventually(t, "the load to go on", func() bool { return done.Load() > seen || ctx.Err() != nil })
		}
		backup := backups[i%2]
		if _, err := c.Kedge("import", "--replace", collected, backup.Dir, "--server", c.Servers[i%3].URL, "--token", c.Token, "--work-dir", t.TempDir()); err != nil {
			t.Fatal(err)
		}
		for _, s := range c.Servers {
			checkRef(t, backup, s.Remote(collected), "refs/heads/main", "main")
		}
	}
	stop()
	load.Wait()

	followed, restored := map[string]string{}, 0
	for _, event := range readFeed(t, c, collected) {
		for _, u := range event.Updates {
			if old, exists := followed[u.Ref]; (exists && old != u.Old) || (!exists && u.Old != zero) {
				t.Fatalf("the feed has %+v for a ref that was at %q", u, old)
			}
			followed[u.Ref] = u.New
			acknowledged.CompareAndDelete(u.Ref, u.New)
		}
		maps.DeleteFunc(followed, func(_, id string) bool { return id == zero })
		if event.Kind == "restore" {
			restored++
			if len(followed) != 2 || followed["refs/heads/twin"] != backups[restored%2].ID("main").String() {
				t.Errorf("restore %d leaves %v; want the backup's two branches", restored, followed)
			}
		}
	}
	for name := range acknowledged.Range {
		t.Errorf("the push of %s was acknowledged, but is not in the feed", name)
	}
	c.Servers[0].Kill()
	c.Servers[0].Wipe()
	c.Servers[0].Start()
	listed := backups[0].Listed(c.Servers[0].Remote(collected))
	delete(listed, "HEAD")
	if restored != restores || !maps.Equal(listed, followed) {
		t.Errorf("after %d restores in the feed it leads to %v, but a cold server lists %v", restored, followed, listed)
	}
	if _, err := c.Kedge("verify", collected, "--server", c.Servers[0].URL, "--token", c.Token); err != nil {
		t.Error(err)
	}
}
