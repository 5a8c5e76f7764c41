package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

var queueTime = flag.Duration("queue", 0, "measure a merge queue for this long, with 50 changes a second and CI runs of 10 s")

var queueSpoiler = flag.Bool("spoiler", false, "with -queue, add an agent that withdraws a merged change every two seconds")

// A queueRun is agents and CI around a merge queue. Each change adds one file, whose name says how it fails.
type queueRun struct {
	*testing.T
	c       *cluster
	ctx     context.Context
	work    sync.WaitGroup
	runTime time.Duration
	runs    atomic.Int64
	// paused gets no new requests, as behind a balancer.
	paused atomic.Pointer[server]
	mu     sync.Mutex
	// passed has CI's verdicts, and the rest is by source.
	passed       map[string]bool
	begun, ended map[string]time.Time
	outcomes     map[string]client.Wait
	tips         []string
}

const queueRepo, spoilerPrefix = "acme/web", "refs/heads/spoiler/"

// retry asks one server after another, until it is answered.
func (r *queueRun) retry(call func(context.Context, *client.Client) error) {
	for r.ctx.Err() == nil {
		s := r.c.Servers[rand.IntN(len(r.c.Servers))]
		if s == r.paused.Load() {
			continue
		}
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		err := call(ctx, &client.Client{Server: s.URL, Token: r.c.Token, HTTP: r.c.Client()})
		cancel()
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status/100 == 4 && refusal.Status != http.StatusTooManyRequests {
			if refusal.Code != "conflict" { // That is a report which its own repeat has overtaken.
				r.Errorf("refused: %v", err)
			}
			return
		} else if err == nil {
			return
		}
		clock.Sleep(r.ctx, 20*time.Millisecond)
	}
}

func (r *queueRun) submit(base, name, path string) {
	r.retry(func(ctx context.Context, k *client.Client) error {
		updates := map[string]any{"updates": []any{map[string]string{"ref": name, "new": base}}, "idempotency_key": "ref " + name}
		_, err := client.Call[struct{}](ctx, k, http.MethodPost, "repos/"+queueRepo+"/refs", nil, updates)
		return err
	})
	r.retry(func(ctx context.Context, k *client.Client) error {
		_, err := k.Commit(ctx, queueRepo, client.Commit{Branch: name, Message: name, Key: "commit " + name, Files: []client.File{{Path: path, Content: []byte(name)}}})
		return err
	})
	r.retry(func(ctx context.Context, k *client.Client) error {
		_, err := k.LandAfterChecks(ctx, queueRepo, client.Landing{Source: name, Target: "main", Strategy: "squash", Key: "land " + name})
		return err
	})
}

// test fails a commit that has a bad file, or both files of a pair.
func (r *queueRun) test(commit string) {
	r.runs.Add(1)
	clock.Sleep(r.ctx, r.runTime)
	var tree struct{ Entries []struct{ Name string } }
	r.retry(func(ctx context.Context, k *client.Client) (err error) {
		tree, err = client.Call[struct{ Entries []struct{ Name string } }](ctx, k, http.MethodGet, "repos/"+queueRepo+"/tree/risky", url.Values{"ref": {commit}}, nil)
		return err
	})
	state, pairs := "success", map[string]bool{}
	for _, e := range tree.Entries {
		pair, _, _ := strings.Cut(e.Name, ".")
		if strings.Contains(pair, "bad") || pairs[pair] {
			state = "failure"
		}
		pairs[pair] = true
	}
	r.mu.Lock()
	r.passed[commit] = state == "success"
	r.mu.Unlock()
	r.retry(func(ctx context.Context, k *client.Client) error {
		_, err := k.Report(ctx, queueRepo, client.Check{Commit: commit, Name: "ci", State: state})
		return err
	})
}

type queueFeed struct {
	Events []struct {
		Time    time.Time
		Updates []struct{ Ref, New string }
		Waits   []client.Wait
	}
	Cursor uint64
}

// follow learns all that CI and the agents know from the feed.
func (r *queueRun) follow(after uint64) {
	for r.ctx.Err() == nil {
		var page queueFeed
		r.retry(func(ctx context.Context, k *client.Client) (err error) {
			query := url.Values{"after": {fmt.Sprint(after)}, "wait": {"1"}, "limit": {"1000"}}
			page, err = client.Call[queueFeed](ctx, k, http.MethodGet, "repos/"+queueRepo+"/events", query, nil)
			return err
		})
		after = page.Cursor
		r.mu.Lock()
		for _, e := range page.Events {
			for _, u := range e.Updates {
				if strings.HasPrefix(u.Ref, "refs/queue/main/") && strings.HasSuffix(u.Ref, u.New) {
					r.work.Go(func() { r.test(u.New) })
				} else if u.Ref == "refs/heads/main" && !r.passed[u.New] {
					r.Errorf("main has had the tip %s, which had not passed", u.New)
				} else if u.Ref == "refs/heads/main" {
					r.tips = append(r.tips, u.New)
				}
			}
			for _, w := range e.Waits {
				if strings.HasPrefix(w.Source, spoilerPrefix) {
					continue
				}
				if _, again := r.outcomes[w.Source]; again {
					r.Errorf("%s had ended, and is now %s", w.Source, w.State)
				} else if w.State == "waiting" {
					r.begun[w.Source] = e.Time
					r.work.Go(func() { r.test(w.Commit) })
				} else {
					r.outcomes[w.Source], r.ended[w.Source] = w, e.Time
				}
			}
		}
		r.mu.Unlock()
	}
}

func (r *queueRun) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.outcomes)
}

// runQueue lands changes, and calls before ahead of each. Of each period, one change fails alone, or one beside another.
func runQueue(t *testing.T, c *cluster, runTime time.Duration, changes, badPeriod, pairPeriod int, before func(r *queueRun, n int)) *queueRun {
	ctx, stop := context.WithCancel(t.Context())
	r := &queueRun{
		T: t, c: c, ctx: ctx, runTime: runTime,
		passed: map[string]bool{}, begun: map[string]time.Time{}, ended: map[string]time.Time{}, outcomes: map[string]client.Wait{},
	}
	defer r.work.Wait()
	defer stop()
	first := seed(t, c, c.Servers[0].Remote(queueRepo), files{"risky/none": "1"}).ID("main").String()
	if out, err := c.Kedge("repo", "set", queueRepo, `protections=[{"pattern": "main", "queue": true, "required_checks": [{"name": "ci"}]}]`,
		"--server", c.Servers[0].URL, "--token", c.Token); err != nil {
		t.Fatal(out, err)
	}
	var position uint64
	r.retry(func(ctx context.Context, k *client.Client) (err error) {
		position, err = k.Position(ctx, queueRepo)
		return err
	})
	r.work.Go(func() { r.follow(position) })
	paths, failures := map[string]string{}, 0
	for n := range changes {
		before(r, n)
		name, path := fmt.Sprint("refs/heads/agent/", n), fmt.Sprint("src/", n%100, "/", n)
		switch n % pairPeriod {
		case pairPeriod / 2, pairPeriod/2 + 6:
			path = fmt.Sprint("risky/pair", n/pairPeriod, ".", n)
			failures++
		default:
			if n%badPeriod == 3 {
				path = fmt.Sprint("risky/bad", n)
				failures += 2
			}
		}
		paths[name] = path
		r.work.Go(func() { r.submit(first, name, path) })
	}
	for done := r.count(); done < changes; done = r.count() {
		testcluster.Eventually(t, "another change ends", func() bool { return r.count() > done })
	}
	stop()
	r.work.Wait()

	want := []string{"risky/none"}
	for name, w := range r.outcomes {
		if w.State == "landed" && !w.Unchanged {
			want = append(want, paths[name])
		} else if !strings.HasPrefix(paths[name], "risky/") || !strings.HasPrefix(w.Reason, "a check has failed") {
			t.Errorf("%s is %s: %s", paths[name], w.State, w.Reason)
		}
	}
	slices.Sort(want)
	clone := c.Clone(t, c.Servers[0].Remote(queueRepo))
	commits := clone.Git("rev-list", "--count", "HEAD")
	if got := strings.Fields(clone.Git("ls-files")); !slices.Equal(got, want) || commits != fmt.Sprint(len(want)) || len(want)-1 != changes-failures/2 {
		t.Errorf("main has %d files and %s commits; %d changes are said to have landed, and %d should have", len(got), commits, len(want)-1, changes-failures/2)
	}
	return r
}

func TestAQueueOutlastsKillsAndPauses(t *testing.T) {
	c := start(t, config{Servers: 3})
	const changes, turn = 140, 20
	runQueue(t, c, 100*time.Millisecond, changes, 20, 35, func(r *queueRun, n int) {
		if paused := r.paused.Load(); n == changes-1 {
			testcluster.Eventually(t, "the queue moves", func() bool { return r.count() > n-turn+1 })
			paused.Signal(syscall.SIGCONT)
			r.paused.Store(nil)
		}
		if n == 0 || n%turn != 0 {
			return
		}
		// The queue has landed some, and is at work on more. Each server is killed once and paused once, so its driver is too.
		testcluster.Eventually(t, "the queue moves", func() bool { return r.count() > n-turn })
		if paused := r.paused.Swap(nil); paused != nil {
			paused.Signal(syscall.SIGCONT)
		}
		if s := c.Servers[n/turn%3]; n/turn%2 == 0 {
			r.paused.Store(s)
			s.Signal(syscall.SIGSTOP)
		} else {
			s.Kill()
			s.Wipe()
			s.Start()
		}
	})
}

// spoil is an agent that replaces its landing before any run of CI can end.
func (r *queueRun) spoil() {
	const source = spoilerPrefix + "1"
	k := &client.Client{Server: r.c.Servers[0].URL, Token: r.c.Token, HTTP: r.c.Client()}
	made, err := k.Commit(r.ctx, queueRepo, client.Commit{Branch: source, Message: source, Files: []client.File{{Path: "spoiler", Content: []byte("x")}}})
	if err == nil {
		_, err = k.Report(r.ctx, queueRepo, client.Check{Commit: made.ID, Name: "ci", State: "success"})
	}
	k.Token = r.c.Mint(auth.Grant{Subject: "spoiler", Repos: []string{queueRepo}, Access: auth.Write})
	for err == nil && clock.Sleep(r.ctx, 2*time.Second) {
		_, err = k.LandAfterChecks(r.ctx, queueRepo, client.Landing{Source: source, Target: "main", Strategy: "squash", Message: "spoil"})
	}
	if r.ctx.Err() == nil {
		r.Errorf("the spoiler has stopped: %v", err)
	}
}

func TestMeasureAQueue(t *testing.T) {
	if *queueTime == 0 {
		t.Skip("give -queue")
	}
	const gap = time.Second / 50
	c := start(t, config{Servers: 3})
	c.Fault("slow,ops=put+swap,delay=30ms")
	c.Fault("slow,ops=get,delay=10ms")
	changes, begun := int(*queueTime/gap), time.Now()
	r := runQueue(t, c, 10*time.Second, changes, 100, 1000, func(r *queueRun, n int) {
		if n == 0 && *queueSpoiler {
			r.work.Go(r.spoil)
		}
		time.Sleep(time.Until(begun.Add(time.Duration(n) * gap)))
	})
	var waits []time.Duration
	perMinute := map[int]int{}
	for source, w := range r.outcomes {
		if w.State == "landed" {
			waits = append(waits, r.ended[source].Sub(r.begun[source]))
			perMinute[int(r.ended[source].Sub(begun).Minutes())]++
		}
	}
	slices.Sort(waits)
	t.Logf("%d of %d changes landed, in %d moves of main; by minute, %v", len(waits), changes, len(r.tips), perMinute)
	t.Logf("%.3f runs of CI for each change; a change waits %v, and %v at p99", float64(r.runs.Load())/float64(changes), waits[len(waits)/2], waits[len(waits)*99/100])
}
