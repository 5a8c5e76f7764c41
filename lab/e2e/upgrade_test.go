package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/gotool"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// buildNextRelease returns a program that knows one more format.
func buildNextRelease(t *testing.T) string {
	dir := t.TempDir()
	overlay, err := gotool.Overlay(dir, "next", gotool.Edit{File: "internal/log/wal/format.go", Old: "NewestFormat = ", New: "NewestFormat = 1 + "})
	if err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(dir, "kedge")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "kedge.dev/kedge/cmd/kedge").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// A rollingLoad is agents that push through one server and fetch through the next, of those that are in service.
type rollingLoad struct {
	*cluster
	t *testing.T
	// inService is locked while a server is taken out of it.
	inService [3]sync.RWMutex
	rounds    [4]atomic.Int64
}

func (l *rollingLoad) git(agent *repo, server int, command string, args ...string) {
	for !l.inService[server%3].TryRLock() {
		server++
	}
	defer l.inService[server%3].RUnlock()
	if _, err := agent.Try(nil, append([]string{command, l.Servers[server%3].Remote("acme/web")}, args...)...); err != nil {
		l.t.Error(err)
	}
}

func (l *rollingLoad) run(ctx context.Context, n int, agent *repo) {
	for branch := fmt.Sprint("agent/", n); ctx.Err() == nil && !l.t.Failed(); l.rounds[n].Add(1) {
		server := n + int(l.rounds[n].Load())
		agent.Try(nil, "commit", "--allow-empty", "-m", branch)
		l.git(agent, server, "push", "HEAD:"+branch)
		l.git(agent, server+1, "fetch", branch)
		if apart, err := agent.Try(nil, "rev-list", "HEAD...FETCH_HEAD"); err != nil || len(apart) > 0 {
			l.t.Errorf("a fetch of %s is not what was pushed: %s %v", branch, apart, err)
		}
	}
}

func (l *rollingLoad) awaitRounds() {
	for n := range l.rounds {
		before := l.rounds[n].Load()
		testcluster.Eventually(l.t, "an agent goes round", func() bool { return l.rounds[n].Load() > before || l.t.Failed() })
	}
}

func (l *rollingLoad) restart(server int, program string) {
	defer l.awaitRounds()
	l.inService[server].Lock()
	defer l.inService[server].Unlock()
	s := l.Servers[server]
	s.Stop()
	s.Program = program
	s.Start()
}

func TestLoadedClusterRollsToAHigherFormatLevel(t *testing.T) {
	long.Test(t)
	c := start(t, config{Servers: 3})
	present, next := testcluster.Program(t), buildNextRelease(t)
	const low, high = wal.NewestFormat, wal.NewestFormat + 1
	setLevel := func(to wal.Format) string {
		out, _ := exec.Command(next, "bucket", "format", c.Bucket, fmt.Sprint(to)).CombinedOutput()
		return string(out)
	}
	store := buckettest.Open(t, c.Bucket, "test")
	formatOf := func(name wal.Repo) wal.Format {
		index, _, err := store.Get(t.Context(), name.IndexKey(), bucket.Absent)
		if err != nil {
			t.Fatal(err)
		}
		return wal.Format(index[len("KIDX")])
	}
	idle := seed(t, c, c.Servers[0].Remote("acme/idle"), files{"a": "1"})
	idle.Git("push", c.Servers[0].Remote("acme/web"), "main")

	var work sync.WaitGroup
	load := &rollingLoad{cluster: c, t: t}
	ctx, stop := context.WithCancel(t.Context())
	defer work.Wait()
	defer stop()
	for n := range load.rounds {
		agent := c.Clone(t, c.Servers[0].Remote("acme/web"))
		work.Go(func() { load.run(ctx, n, agent) })
	}
	for server := range c.Servers {
		load.restart(server, next)
	}
	load.restart(1, present)
	checkSays(t, setLevel(high), "the server s1 reads formats only up to")
	load.restart(1, next)
	if got := formatOf("acme/web"); got != low {
		t.Errorf("format %d was written before the level was raised", got)
	}

	checkSays(t, setLevel(high), fmt.Sprint("The format level is ", high))
	testcluster.Eventually(t, "the busy repository moves on", func() bool { return formatOf("acme/web") == high || t.Failed() })
	load.awaitRounds()
	checkSame(t, c, idle, c.Servers[2].Remote("acme/idle"))
	if got := formatOf("acme/idle"); got != low {
		t.Errorf("an idle repository has moved to format %d", got)
	}
	checkSays(t, setLevel(wal.Format5), "cannot be lowered")
	_, err := c.Kedge("serve", "--listen", "127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret, "--bucket", c.Bucket)
	checkSays(t, fmt.Sprint(err), "upgrade it")
	_, err = c.Kedge("repo", "create", "acme/new", "--bucket", c.Bucket)
	checkSays(t, fmt.Sprint(err), "upgrade it")
}
