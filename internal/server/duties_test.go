package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/client"
)

// A dutyRow is work that falls to one server. Begin leaves some to do, and returns what shows that it has been done.
type dutyRow struct {
	// files are those, under internal, that choose the server.
	files []string
	begin func(f *dutyFleet, repo string) (isDone func() bool)
}

var dutyRows = map[string]dutyRow{
	"commits": {[]string{"log/commit/forward.go", "log/commit/outbox.go"}, func(f *dutyFleet, repo string) func() bool {
		return func() bool { return f.succeeds("POST", repo+"/commits", commitOf("later")) }
	}},
	"stackers": {[]string{"repo/land/send.go"}, func(f *dutyFleet, repo string) func() bool {
		f.propose(repo)
		return func() bool { return f.succeeds("POST", repo+"/merges", `{"source": "topic", "target": "main"}`) }
	}},
	"waiting landings and queues": {[]string{"server/webhook/service.go", "server/webhook/landings.go", "server/webhook/patrol.go", "server/webhook/recover.go"}, func(f *dutyFleet, repo string) func() bool {
		id := f.propose(repo)
		f.do("PATCH", repo+"/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}`)
		f.do("POST", repo+"/merges", `{"source": "topic", "target": "main", "wait_for_checks": true}`)
		reported := false
		return func() bool {
			reported = reported || f.succeeds("POST", repo+"/checks", `{"commit": "`+id+`", "name": "ci", "state": "success"}`)
			status, waits := f.ask("GET", repo+"/merges", "")
			return status == http.StatusOK && !strings.Contains(waits, id)
		}
	}},
	"the expiry of forks": {[]string{"server/server.go"}, func(f *dutyFleet, repo string) func() bool {
		fork := strings.TrimPrefix(repo, "repos/") + "-fork"
		f.do("POST", repo+"/forks", `{"name": "`+fork+`", "lifetime_seconds": 30}`)
		return func() bool {
			status, _ := f.ask("GET", "repos/"+fork, "")
			return status == http.StatusNotFound
		}
	}},
	"the sweep of idle repositories": {[]string{"server/server.go", "repo/maintain/visit.go"}, func(f *dutyFleet, repo string) func() bool {
		stray := wal.Repo(strings.TrimPrefix(repo, "repos/")).TrialKey(99)
		must(0, bucket.TryPut(f.Context(), f.store, stray))
		return func() bool { return errors.Is(bucket.Look(f.Context(), f.store, stray), bucket.ErrNotFound) }
	}},
	"upkeep": {[]string{"repo/maintain/orders.go", "server/api/maintenance.go"}, func(f *dutyFleet, repo string) func() bool {
		return func() bool { return f.succeeds("POST", repo+"/gc", "") }
	}},
	"the age counter": {nil, func(f *dutyFleet, _ string) func() bool {
		var first bucket.Version
		return func() bool {
			_, info, _ := f.store.Get(f.Context(), age.Key, bucket.Absent)
			if first == "" {
				first = info.Version
			}
			return info.Version != first
		}
	}},
}

// noDuty has the files that use the ranks only to count servers, or to choose a peer whose failure leaves the work with the caller.
var noDuty = []string{
	"cluster/directory.go", "log/commit/committer.go", "log/confirm/peer.go", "log/loss/watch.go", "replica/",
	"repo/maintain/merge.go", "repo/maintain/sweepall.go", "server/duty/duty.go",
}

func TestEveryUseOfTheRanksIsAmongTheDuties(t *testing.T) {
	known, source := slices.Clone(noDuty), os.DirFS("..")
	for _, row := range dutyRows {
		known = append(known, row.files...)
	}
	ranks := regexp.MustCompile(`([pP]eers|cluster|\bc)\.Rank\(`)
	must(0, fs.WalkDir(source, ".", func(path string, _ fs.DirEntry, err error) error {
		isKnown := slices.ContainsFunc(known, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
		if !isKnown && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && ranks.Match(must(fs.ReadFile(source, path))) {
			t.Errorf("%s uses the ranks, and is in neither dutyRows nor noDuty", path)
		}
		return err
	}))
}

// A storeFault is what the store does to some servers' calls.
type storeFault struct {
	ops    []buckettest.Op
	prefix string
	silent bool
}

var (
	writeOps    = []buckettest.Op{buckettest.Put, buckettest.Swap, buckettest.Delete}
	storeFaults = map[string]storeFault{
		"writes fail":            {ops: writeOps},
		"writes hang":            {ops: writeOps, silent: true},
		"writes of indexes fail": {ops: writeOps, prefix: wal.IndexPrefix},
		"deletions fail":         {ops: []buckettest.Op{buckettest.Delete}},
		"reads fail":             {ops: []buckettest.Op{buckettest.Get, buckettest.ReadAt}},
		"listings fail":          {ops: []buckettest.Op{buckettest.List}},
	}
)

func (s storeFault) hook(ctx context.Context, call buckettest.Call, apply func() error) error {
	if !slices.Contains(s.ops, call.Op) || !strings.HasPrefix(call.Key, s.prefix) {
		return apply()
	}
	wait := time.Second
	if s.silent {
		wait = bucket.GiveUpAfter
	}
	if !clock.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return bucket.ErrUnavailable
}

// A dutyFleet is whole servers under a fake clock. Clients use the last, which does not rank first for the sweeps.
type dutyFleet struct {
	*testing.T
	store  *buckettest.Memory
	stores []*buckettest.Memory
	ports  map[string]pipes
	token  string
	// left and returned count the times that a server has left the ranks, and come back.
	left, returned atomic.Int64
}

const dutyServers = 5

func startDutyFleet(t *testing.T) *dutyFleet {
	keys := must(auth.ParseKeys(auth.NewSecret()))
	f := &dutyFleet{T: t, store: buckettest.NewMemory(), ports: map[string]pipes{}}
	f.token = must(keys.Mint(auth.Grant{Subject: owner, Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().AddDate(1, 0, 0)}))
	for i := range dutyServers {
		f.ports[fmt.Sprintf("s%d:80", i)] = newPipes()
		f.stores = append(f.stores, f.store.Client())
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	for i, store := range f.stores {
		name := fmt.Sprint("s", i)
		config := Config{
			Listener: unclosable{f.ports[name+":80"]}, Self: cluster.Member{Name: name, URL: "http://" + name}, Keys: keys, Bucket: store, CacheDir: t.TempDir(),
			Dial: f.dial, Gossip: cluster.GossipConfig{Loss: 1}, Retain: 10 * time.Second, SweepEvery: time.Minute, SweepRate: 100,
			MemoryBytes: 1 << 30, Now: time.Now, Log: slog.New(slog.NewTextHandler(f, nil)),
		}
		running.Go(func() { _ = Run(ctx, config) }) // A failure to start fails the first request.
		time.Sleep(time.Second)
	}
	t.Cleanup(func() {
		for _, port := range f.ports {
			port.Close() // A drain would need a socket.
		}
		running.Wait()
		cancel()
		time.Sleep(time.Minute) // What the servers have begun ends.
	})
	time.Sleep(5 * time.Second)
	return f
}

type unclosable struct{ pipes }

func (unclosable) Close() error { return nil }

// Write takes the servers' logs.
func (f *dutyFleet) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "take over its work") {
		f.left.Add(1)
	} else if strings.Contains(string(line), "takes back its work") {
		f.returned.Add(1)
	}
	return len(line), nil
}

func (f *dutyFleet) dial(ctx context.Context, _, address string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	select {
	case f.ports[address].conns <- theirs:
		return ours, nil
	case <-f.ports[address].closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *dutyFleet) ask(method, path, body string) (int, string) {
	url := fmt.Sprintf("http://s%d%s", dutyServers-1, client.AnySince(method, "/api/v1/"+path))
	request := must(http.NewRequestWithContext(f.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+f.token)
	request.Close = true
	response := must((&http.Transport{DialContext: f.dial}).RoundTrip(request))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (f *dutyFleet) succeeds(method, path, body string) bool {
	status, answer := f.ask(method, path, body)
	return status < http.StatusBadRequest && !strings.Contains(answer, `"error"`)
}

func (f *dutyFleet) do(method, path, body string) string {
	f.Helper()
	status, answer := f.ask(method, path, body)
	if status >= http.StatusBadRequest {
		f.Fatalf("%s %s: %d %s", method, path, status, answer)
	}
	return answer
}

func (f *dutyFleet) propose(repo string) (id string) {
	return idIn(f.do("POST", repo+"/commits", `{"branch": "topic", "base": "main", "message": "m", "files": [{"path": "topic", "content": "x"}]}`))
}

func (f *dutyFleet) strike(servers int, hook buckettest.Hook) {
	for _, store := range f.stores[:servers] {
		store.Intercept(hook)
	}
}

func TestEveryDutyPassesToTheOneServerThatTheStoreServes(t *testing.T) {
	for name, fault := range storeFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, undone := startDutyFleet(t), map[string]func() bool{}
				for i, duty := range slices.Sorted(maps.Keys(dutyRows)) {
					for n := range 4 { // Each repository ranks the servers in another order.
						repo := fmt.Sprintf("repos/acme/r%d-%d", i, n)
						f.do("PUT", repo, "")
						f.do("POST", repo+"/commits", commitOf("first"))
						undone[duty+" of "+repo] = dutyRows[duty].begin(f, repo)
					}
				}
				f.strike(dutyServers-1, fault.hook)
				defer f.strike(dutyServers, nil)
				var waits sync.WaitGroup
				for name, isDone := range undone {
					waits.Go(func() {
						for begun := time.Now(); !isDone(); time.Sleep(5 * time.Second) {
							if time.Since(begun) > 5*time.Minute {
								t.Errorf("%s: not done", name)
								return
							}
						}
					})
				}
				waits.Wait()
				f.strike(dutyServers, nil)
				time.Sleep(time.Minute)
				if left, returned := f.left.Load(), f.returned.Load(); left != returned {
					t.Errorf("%d servers have left the ranks, and %d have returned", left, returned)
				}
			})
		})
	}
}

func TestNoServerLeavesTheRanksWhenTheStoreFailsAllAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startDutyFleet(t)
		f.do("PUT", "repos/acme/web", "")
		for _, lasts := range []int{2, 5, 7, 11, 13, 17, 40} {
			f.strike(dutyServers, storeFaults["writes hang"].hook)
			healed := time.AfterFunc(time.Duration(lasts)*time.Second, func() { f.strike(dutyServers, nil) })
			for !f.succeeds("POST", "repos/acme/web/commits", commitOf(fmt.Sprint("after", lasts))) {
				time.Sleep(time.Second)
			}
			healed.Stop()
		}
		time.Sleep(time.Minute)
		if left := f.left.Load(); left > 0 {
			t.Errorf("servers left the ranks %d times", left)
		}
	})
}

// One server fails at a time, and no request is repeated.
func TestPassedChangeLandsThoughTheFirstServerCannotWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startDutyFleet(t)
		defer f.strike(dutyServers, nil)
		for sick := range dutyServers - 1 {
			ids := map[string]string{}
			for n := range 6 { // Some rank that server first.
				repo := fmt.Sprintf("repos/acme/r%d-%d", sick, n)
				f.do("PUT", repo, "")
				f.do("POST", repo+"/commits", commitOf("first"))
				ids[repo] = f.propose(repo)
				f.do("PATCH", repo+"/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}`)
				f.do("POST", repo+"/merges", `{"source": "topic", "target": "main", "wait_for_checks": true}`)
			}
			time.Sleep(time.Minute)
			f.stores[sick].Intercept(storeFault{ops: []buckettest.Op{buckettest.Put, buckettest.Swap}}.hook)
			for repo, id := range ids {
				f.do("POST", repo+"/checks", `{"commit": "`+id+`", "name": "ci", "state": "success"}`)
			}
			time.Sleep(2 * time.Minute)
			for repo := range ids {
				f.do("POST", repo+"/commits", `{"branch": "other", "base": "main", "message": "m", "files": [{"path": "other", "content": "1"}]}`)
				if status, _ := f.ask("GET", repo+"/files/topic", ""); status != http.StatusOK {
					t.Errorf("while s%d cannot write, the change of %s still waits after two minutes", sick, repo)
				}
			}
			f.stores[sick].Intercept(nil)
		}
	})
}
