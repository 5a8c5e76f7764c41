package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// levelsBehind is the metric of the alert which says that the level should be raised.
const levelsBehind = "kedge_format_levels_behind"

const rollingAgents = 7

// A rollingLoad is agents that write through one server and read through the next, of those that are in service.
type rollingLoad struct {
	*cluster
	t *testing.T
	// inService is locked while a server is taken out of it.
	inService [3]sync.RWMutex
	rounds    [rollingAgents]atomic.Int64
}

// rollingJobs has what each agent does in a round. The round's number also chooses its servers.
var rollingJobs = [rollingAgents]func(l *rollingLoad, agent *repo, name string, round int){
	(*rollingLoad).pushBranch, (*rollingLoad).pushBranch, (*rollingLoad).pushBranch, (*rollingLoad).pushBranch,
	(*rollingLoad).land, (*rollingLoad).land, (*rollingLoad).commitAndUpload,
}

func (l *rollingLoad) through(server int, use func(*server)) {
	for !l.inService[server%3].TryRLock() {
		server++
	}
	defer l.inService[server%3].RUnlock()
	use(l.Servers[server%3])
}

func (l *rollingLoad) git(agent *repo, n int, command string, args ...string) {
	l.through(n, func(s *server) {
		if _, err := agent.Try(nil, append([]string{command, s.Remote("acme/web")}, args...)...); err != nil {
			l.t.Errorf("through %s: %v", s.Name, err)
		}
	})
}

func (l *rollingLoad) call(n int, method, path, body string, headers ...string) (answer string) {
	l.through(n, func(s *server) {
		var status int
		if status, answer = s.Do(method, path, l.Token, strings.NewReader(body), headers...); status >= http.StatusMultipleChoices {
			l.t.Errorf("through %s, %s %s: %d %s", s.Name, method, path, status, answer)
		}
	})
	return answer
}

func (l *rollingLoad) pushBranch(agent *repo, branch string, round int) {
	agent.Try(nil, "commit", "--allow-empty", "-m", branch)
	l.git(agent, round, "push", "HEAD:"+branch)
	l.git(agent, round+1, "fetch", branch)
	if apart, err := agent.Try(nil, "rev-list", "HEAD...FETCH_HEAD"); err != nil || len(apart) > 0 {
		l.t.Errorf("a fetch of %s is not what was pushed: %s %v", branch, apart, err)
	}
}

func (l *rollingLoad) land(agent *repo, file string, round int) {
	content := fmt.Sprint("round ", round)
	agent.Commit(files{file: content})
	l.git(agent, round, "push", "HEAD:refs/for/main")
	l.git(agent, round+1, "fetch", "main")
	agent.Try(nil, "reset", "--hard", "FETCH_HEAD")
	if got, err := agent.Try(nil, "show", "HEAD:"+file); err != nil || string(got) != content {
		l.t.Errorf("after a landing, main has %q, %v in %s; want %q", got, err, file, content)
	}
}

func (l *rollingLoad) commitAndUpload(_ *repo, branch string, round int) {
	content := fmt.Sprint("round ", round)
	commit := fmt.Sprintf(`{"branch": %q, "message": "m", "files": [{"path": "api", "content": %q}]}`, branch, content)
	first := l.call(round, http.MethodPost, "/api/v1/repos/acme/web/commits", commit, "Idempotency-Key", fmt.Sprint(round))
	again := l.call(round+1, http.MethodPost, "/api/v1/repos/acme/web/commits", commit, "Idempotency-Key", fmt.Sprint(round))
	if !includesJSON(again, first) && !includesJSON(first, again) {
		l.t.Errorf("a commit gives %s, and its repeat %s", first, again)
	}
	object := fmt.Sprintf("/acme/web.git/info/lfs/objects/%x", sha256.Sum256([]byte(content)))
	l.call(round, http.MethodPut, object, content)
	if got := l.call(round+1, http.MethodGet, object, ""); got != content {
		l.t.Errorf("an LFS object is %q; want %q", got, content)
	}
}

func (l *rollingLoad) run(ctx context.Context, n int, agent *repo) {
	for ; ctx.Err() == nil && !l.t.Failed(); l.rounds[n].Add(1) {
		rollingJobs[n](l, agent, fmt.Sprint("agent/", n), n+int(l.rounds[n].Load()))
	}
}

// awaitRounds returns once each agent has written through each server.
func (l *rollingLoad) awaitRounds() {
	var due [rollingAgents]int64
	for n := range due {
		due[n] = l.rounds[n].Load() + int64(len(l.Servers))
	}
	for n := range due {
		testcluster.Eventually(l.t, "an agent goes round", func() bool { return l.rounds[n].Load() > due[n] || l.t.Failed() })
	}
}

// restart empties one server's disk, so that its new program must read all that the other has stored. The rest keep their caches.
func (l *rollingLoad) restart(server int, program string) {
	defer l.awaitRounds()
	l.inService[server].Lock()
	defer l.inService[server].Unlock()
	s := l.Servers[server]
	s.Stop()
	if server == 1 {
		s.Wipe()
	}
	s.Program = program
	s.Start()
}

// collect has a program collect the busy repository, and another check the result.
func (l *rollingLoad) collect(by, checker string) {
	for i, command := range [][]string{{"repo", "gc", "acme/web"}, {"verify", "acme/web"}} {
		if _, err := l.Run([]string{by, checker}[i], append(command, "--bucket", l.Bucket, "--work-dir", l.t.TempDir())...); err != nil {
			l.t.Error(err)
		}
	}
}

func formatIn(t *testing.T, store bucket.Bucket, name wal.Repo) wal.Format {
	t.Helper()
	index, _, err := store.Get(t.Context(), name.IndexKey(), bucket.Absent)
	if err != nil {
		t.Fatal(err)
	}
	return wal.Format(index[len("KIDX")])
}

func TestLoadedClusterRollsToAHigherFormatLevel(t *testing.T) {
	long.Test(t)
	testcluster.EachRelease(t, checkRolls)
}

func checkRolls(t *testing.T, from wal.Format, old string) {
	present := testcluster.Program(t)
	c := start(t, config{Servers: 3, Program: old})
	setLevel := func(to wal.Format) string { return fmt.Sprint(c.Kedge("bucket", "format", c.Bucket, fmt.Sprint(to))) }
	store := buckettest.Open(t, c.Bucket, "test")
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
	load.restart(0, present)
	load.collect(old, present)
	load.restart(1, present)
	load.restart(2, present)
	load.collect(present, old)
	load.restart(1, old)
	checkSays(t, setLevel(wal.NewestFormat), fmt.Sprint("the server s1 reads formats only up to ", from))
	load.restart(1, present)
	if got := formatIn(t, store, "acme/web"); got != from {
		t.Errorf("format %d was written before the level was raised", got)
	}
	if c.Servers[0].Metric(levelsBehind) == 0 {
		t.Errorf("no alert says that the level is still %d", from)
	}

	checkSays(t, setLevel(wal.NewestFormat), fmt.Sprint("The format level is ", wal.NewestFormat))
	testcluster.Eventually(t, "the busy repository moves on", func() bool { return formatIn(t, store, "acme/web") == wal.NewestFormat || t.Failed() })
	for _, s := range c.Servers {
		testcluster.Eventually(t, "the alert ends", func() bool { return s.Metric(levelsBehind) == 0 })
	}
	load.awaitRounds()
	load.collect(present, present)
	checkSame(t, c, idle, c.Servers[2].Remote("acme/idle"))
	if got := formatIn(t, store, "acme/idle"); got != from {
		t.Errorf("an idle repository has moved to format %d", got)
	}
	checkSays(t, setLevel(wal.Format5), "cannot be lowered")
	_, err := c.Run(old, "serve", "--listen", "127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret, "--bucket", c.Bucket)
	checkSays(t, fmt.Sprint(err), "upgrade it")
	_, err = c.Run(old, "repo", "create", "acme/new", "--bucket", c.Bucket)
	checkSays(t, fmt.Sprint(err), "upgrade it")
	for _, s := range c.Servers {
		if strings.Contains(s.Log(), "newer Kedge") {
			t.Errorf("%s has met something that it cannot read", s.Name)
		}
	}
}

// The release of format 8 can run at level 7, and so stands here for all earlier ones.
func TestOutdatedBucketIsRaisedOnlyOnceItsServersHaveStopped(t *testing.T) {
	old := testcluster.Release(t, wal.Format8)
	for name, stop := range map[string]func(*server){"stopped": (*server).Stop, "killed": (*server).Kill} {
		for _, replaces := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", replaces), func(t *testing.T) {
				c := start(t, config{Program: old, Level: int(wal.Format7)})
				s, store := c.Servers[0], buckettest.Open(t, c.Bucket, "test")
				work := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
				serve := []string{"serve", "--listen", "127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret}
				for _, command := range [][]string{serve, {"repo", "create", "acme/new"}, {"limits", "owner:acme", "refs=1"}, {"repo", "sweep"}} {
					command = append(command, "--bucket", c.Bucket)
					checkSays(t, fmt.Sprint(c.Kedge(command...)), "s0, is still running at "+s.URL)
				}
				checkSays(t, fmt.Sprint(c.Kedge("bucket", "format", c.Bucket)), "The format level is 7.")
				work.Commit(files{"a": "2"})
				work.Git("push", s.Remote("acme/web"), "main")

				stop(s)
				if c.Program = ""; replaces {
					s.Program, s.Name = "", "renamed"
					s.Start()
				} else {
					s = c.Add()
				}
				checkSays(t, fmt.Sprint(c.Kedge("bucket", "format", c.Bucket)), fmt.Sprint("The format level is ", wal.NewestFormat))
				checkSame(t, c, work, s.Remote("acme/web"))
				if got := formatIn(t, store, "acme/web"); got != wal.Format7 {
					t.Errorf("an idle repository has moved to format %d", got)
				}
			})
		}
	}
}

func TestSilentServerOfAnOutdatedBucketMustBeCalledStopped(t *testing.T) {
	c := start(t, config{Program: testcluster.Release(t, wal.Format8), Level: int(wal.Format7)})
	c.Servers[0].Signal(syscall.SIGSTOP)
	create, raise := []string{"repo", "create", "acme/new", "--bucket", c.Bucket}, []string{"bucket", "format", c.Bucket, fmt.Sprint(wal.NewestFormat)}
	checkSays(t, fmt.Sprint(c.Kedge(create...)), "s0, may still be running")
	c.Servers[0].Kill()
	checkSays(t, fmt.Sprint(c.Kedge(raise...)), "--stopped s0")
	for _, command := range [][]string{append(raise, "--stopped", "s0"), create} {
		if _, err := c.Kedge(command...); err != nil {
			t.Error(err)
		}
	}
}
