package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

var testLoad = Load{
	Duration: time.Second, Interval: time.Second, Timeout: time.Minute, FullCloneEvery: time.Minute,
	Pushes: 40, Reads: 60, Branches: 200, LargeShare: 0.1, LargeBytes: 1 << 10, Shards: 1, CompareShare: 1,
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A lie answers a request, given a function that has the honest server answer.
type lie func(request string, honest func(request string) string) string

// serve returns a repository on stock Git, which tells the lie once the load
// is running.
func serve(t *testing.T, tell lie) Subject {
	return serveThrough(t, tell, func(stock http.Handler) http.Handler { return stock })
}

func serveThrough(t *testing.T, tell lie, wrap func(http.Handler) http.Handler) Subject {
	model, root := gen.New(gen.Spec{Seed: 3, Files: 50, Commits: 60, Refs: 40}), t.TempDir()
	must(t, model.WriteBare(t.Context(), filepath.Join(root, "a/b.git")))
	stock := wrap(target.NewStock(root, "secret"))
	var running atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tell == nil || !running.Load() || r.Method != http.MethodPost {
			stock.ServeHTTP(w, r)
			return
		}
		request, _ := io.ReadAll(r.Body)
		_, _ = io.WriteString(w, tell(string(request), func(request string) string {
			answer := httptest.NewRecorder()
			r.Body = io.NopCloser(strings.NewReader(request))
			stock.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			return answer.Body.String()
		}))
	}))
	t.Cleanup(server.Close)
	return Subject{
		Label: "stock", Repository: "a/b", Model: model, Dir: t.TempDir(),
		Cluster:  &target.Cluster{Token: "secret", Servers: []target.Process{{URL: server.URL}, {URL: server.URL}}},
		Progress: func(text string) { running.Store(strings.HasPrefix(text, "running")) },
	}
}

func TestStockGitPassesRunAfterRun(t *testing.T) {
	subject := serve(t, nil)
	for _, plain := range []bool{false, true} {
		load := testLoad
		load.Plain, load.GitLoops = plain, 1
		result, err := Run(t.Context(), subject, load)
		must(t, err)
		if len(result.Failures) > 0 || result.Latency[report.Loop].Count() == 0 || result.Latency[report.FullClone].Count() != 1 {
			var out strings.Builder
			result.Print(&out)
			t.Fatal(out.String())
		}
	}
}

var (
	listedBranch = regexp.MustCompile(fmt.Sprintf(`[0-9a-f]{%d}( refs/heads/agent/)`, len(wire.ID{}.String())))
	listedByName = regexp.MustCompile(`ref-prefix (refs/heads/agent/\S+)\n`)
	pushedRef    = regexp.MustCompile(`(refs/heads/\S+)\x00`)
)

// withArgument adds an argument to a fetch.
func withArgument(request, argument string) string {
	if !strings.Contains(request, "command=fetch") {
		return request
	}
	return strings.Replace(request, "000dthin-pack", string(wire.AppendPacket(nil, argument)), 1)
}

func TestWrongAnswersAreCaught(t *testing.T) {
	var oldCommit string
	for name, test := range map[string]struct {
		lie  lie
		want string
	}{
		"a stale ref": {want: "was listed as", lie: func(request string, honest func(string) string) string {
			return listedBranch.ReplaceAllString(honest(request), oldCommit+"$1")
		}},
		"missing objects": {want: "is missing", lie: func(request string, honest func(string) string) string {
			if strings.Contains(request, "filter") {
				return honest(request)
			}
			return honest(withArgument(request, "filter blob:none"))
		}},
		"a damaged pack": {want: "checksum", lie: func(request string, honest func(string) string) string {
			answer := []byte(honest(request))
			if bytes.Contains(answer, []byte("\x01PACK")) {
				answer[len(answer)-len(wire.Flush)-1]++
			}
			return string(answer)
		}},
		"a lost push": {want: "was acknowledged", lie: func(request string, honest func(string) string) string {
			ref := pushedRef.FindStringSubmatch(request)
			if ref == nil {
				return honest(request)
			}
			status := wire.AppendPacket(wire.AppendPacket(nil, "unpack ok\n"), "ok "+ref[1]+"\n")
			return string(wire.AppendPacket(nil, "\x01"+string(status)+wire.Flush)) + wire.Flush
		}},
		"a refused push that lands": {want: "acknowledged", lie: func(request string, honest func(string) string) string {
			return strings.Replace(honest(request), "ok refs/heads/", "ng refs/heads/", 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			subject := serve(t, test.lie)
			oldCommit = subject.Model.Tip().ID.String()
			result, err := Run(t.Context(), subject, testLoad)
			must(t, err)
			if err := result.Err(); err == nil || !strings.Contains(err.Error(), test.want) {
				t.Fatalf("got %v, want %q; failures: %v", err, test.want, result.Failures)
			}
		})
	}
}

// without returns an answer without the packets that match.
func without(answer string, hidden *regexp.Regexp) string {
	var kept strings.Builder
	for len(answer) >= 4 {
		length := max(4, wire.PacketLength([]byte(answer[:4])))
		if !hidden.MatchString(answer[:length]) {
			kept.WriteString(answer[:length])
		}
		answer = answer[length:]
	}
	return kept.String()
}

// hiding leaves refs out of each listing, unless the client asked for them by name.
func hiding(pattern string) lie {
	return func(request string, honest func(string) string) string {
		named := listedByName.FindStringSubmatch(request)
		if !strings.Contains(request, "command=ls-refs") {
			return honest(request)
		}
		answer, keep := honest(request), ""
		if named != nil {
			keep = regexp.MustCompile(fmt.Sprintf(`[0-9a-f]{%d} `, len("0000")+len(wire.ID{}.String())) + named[1] + `\n`).FindString(answer)
		}
		return keep + without(answer, regexp.MustCompile(pattern))
	}
}

func ignoringIncludeTag(request string, honest func(string) string) string {
	return honest(strings.Replace(request, "000finclude-tag", "", 1))
}

func TestHiddenRefsAndTagsAreCaught(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		lie   lie
		plain bool
		want  string
	}{
		"tags":                        {hiding(" refs/tags/"), true, "refs/tags/build-0000000 is left out"},
		"one old branch":              {hiding(" refs/heads/users/u000000/07-"), true, "is left out"},
		"refs that only old Git sees": {hiding(" refs/pull/"), true, "refs/pull/00000000/head is left out"},
		"other live branches":         {hiding(" refs/heads/agent/"), true, "is left out"},
		"other branches of a view":    {hiding(" refs/heads/agent/"), false, "is left out"},
		"include-tag":                 {ignoringIncludeTag, true, "is missing"},
	} {
		t.Run(name, func(t *testing.T) {
			load := testLoad
			// So many reads that each kind comes, and no pushes, so that branches lie idle.
			load.Pushes, load.Reads, load.Branches = 0, 300, 500
			load.Plain = test.plain
			load.Field.OldGitShare = 1
			result, err := Run(t.Context(), serve(t, test.lie), load)
			must(t, err)
			if err := result.Err(); err == nil || !strings.Contains(err.Error(), test.want) {
				t.Fatalf("got %v, want %q; failures: %v", err, test.want, result.Failures)
			}
		})
	}
}

// Through views the load sees no tag.
func TestTheFinalCheckCatchesMissingTags(t *testing.T) {
	for want, tell := range map[string]lie{"is left out": hiding(" refs/tags/"), "is missing": ignoringIncludeTag} {
		subject := serve(t, tell)
		progress := subject.Progress
		subject.Progress = func(text string) { progress(strings.Replace(text, "checking", "running", 1)) }
		result, err := Run(t.Context(), subject, testLoad)
		must(t, err)
		if err := result.Err(); err == nil || !strings.Contains(err.Error(), "final check") || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q from the final check", err, want)
		}
	}
}

func TestRefusedClonesAreInTheHeadline(t *testing.T) {
	subject := serve(t, func(request string, honest func(string) string) string {
		if strings.Contains(request, "include-tag") {
			return string(wire.AppendPacket(nil, "ERR too busy"))
		}
		return honest(request)
	})
	result, err := Run(t.Context(), subject, testLoad)
	must(t, err)
	lines := strings.Split(strings.TrimSpace(printed(result)), "\n")
	if result.Latency[report.Loop].Failed > 0 || !regexp.MustCompile(`FAILED.*clone-full 1 of 1`).MatchString(lines[0]) ||
		!regexp.MustCompile(`^target=stock failed=[1-9]`).MatchString(lines[len(lines)-1]) {
		t.Errorf("want sound loops, and the clones' failure in the first line and the last:\n%s", printed(result))
	}
}

func TestAQuietLoadHasOnlyLoopsAndSmallFetches(t *testing.T) {
	load := fieldLoad()
	load.Quiet, load.Field.LateShare = true, 0
	subject := serve(t, func(request string, honest func(string) string) string {
		if strings.Contains(request, "command=fetch") && !strings.Contains(request, "have ") {
			t.Errorf("a clone was sent: %q", request)
		}
		return honest(request)
	})
	result, err := Run(t.Context(), subject, load)
	must(t, err)
	for _, kind := range []report.Kind{report.Behind, report.Deepen, report.Unshallow, report.Blobs, report.OldByID} {
		if result.Latency[kind] != nil || result.Latency[report.Fetch] == nil {
			t.Errorf("want fetches, and no %s:\n%s", kind, printed(result))
		}
	}
}

func TestAHugeCloneIsCheckedAsItArrives(t *testing.T) {
	for name, c := range map[string]struct {
		lie          lie
		fails, wrong bool
	}{
		"sound": {},
		"no blobs": {func(request string, honest func(string) string) string {
			return honest(withArgument(request, "filter blob:none"))
		}, true, true},
		"broken off": {func(request string, honest func(string) string) string {
			answer := honest(request)
			if strings.Contains(request, "command=fetch") {
				return answer[:len(answer)-100]
			}
			return answer
		}, true, false},
	} {
		subject := serve(t, c.lie)
		subject.Model.Huge = true
		subject.Progress("running")
		w := &workspace{Subject: subject}
		q := query{kind: report.FullClone, ref: gen.Main, Fetch: gen.Fetch{Want: subject.Model.Tip()}}
		err := newGenerator(w, &w.traffic).read(t.Context(), w.remote(0, "agent"), q).err
		if (err != nil) != c.fails || errors.Is(err, errWrong) != c.wrong {
			t.Errorf("%s: got %v, want a failure %v, and a wrong answer %v", name, err, c.fails, c.wrong)
		}
	}
}

func TestAFullCloneHasItsFirstByteTimedWhateverBecomesOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		hasEnded, isAwaited, breaksOff bool
		wantEnded, wantFirstBytes      int64
	}{
		"broken off": {breaksOff: true, wantFirstBytes: 1},
		"given up":   {hasEnded: true},
		"waited for": {hasEnded: true, isAwaited: true, wantEnded: 1, wantFirstBytes: 1},
		"in the run": {wantEnded: 1, wantFirstBytes: 1},
	} {
		subject := serve(t, func(request string, honest func(string) string) string {
			answer := honest(request)
			if c.breaksOff && strings.Contains(request, "command=fetch") {
				return answer[:len(answer)-100]
			}
			return answer
		})
		subject.Model.Huge = true
		load := testLoad
		load.AwaitClones, load.Branches = c.isAwaited, 5
		w, err := setUp(t.Context(), subject, load)
		must(t, err)
		subject.Progress("running")
		due, lasts := time.Now().Add(-time.Minute), time.Hour
		if c.hasEnded {
			lasts = time.Second
		}
		r := &run{workspace: w, recorder: newRecorder(due, lasts, lasts), servers: newServers(2, 0, false)}
		r.longRead(t.Context(), report.FullClone, due)
		whole, first := r.result.Latency.Of(report.FullClone), r.result.Latency.Of(report.FullFirstByte)
		if whole.Count()-whole.Failed != c.wantEnded || first.Count() != 1 || 1-first.Failed != c.wantFirstBytes {
			t.Errorf("%s: want %d to end, and %d first bytes:\n%s", name, c.wantEnded, c.wantFirstBytes, printed(&r.result))
		}
	}
}

func TestAHugeCloneThatLacksObjectsIsCaught(t *testing.T) {
	subject := serve(t, nil)
	tip, session := subject.Model.Tip(), subject.Cluster.Remote(0, subject.Repository).Open(t.Context())
	defer session.Close()
	wrong, err := subject.Model.CheckArriving(session, client.Request{Wants: []wire.ID{tip.ID}, Filter: "blob:none"}, gen.Fetch{Want: tip})
	if err != nil || !strings.Contains(fmt.Sprint(wrong), "is missing") {
		t.Errorf("got %v and the error %v, want a blob to be missing", wrong, err)
	}
}

// A push without an answer is a failure, but whether it landed or not is no
// wrong answer.
func TestUnansweredPushesOnlyFail(t *testing.T) {
	var pushes atomic.Int64
	subject := serve(t, func(request string, honest func(string) string) string {
		if !pushedRef.MatchString(request) {
			return honest(request)
		}
		if pushes.Add(1)%2 == 0 {
			honest(request)
		}
		return ""
	})
	result, err := Run(t.Context(), subject, testLoad)
	must(t, err)
	must(t, result.Err())
	if loops := result.Latency[report.Loop]; loops.Failed != loops.Count() || result.Failures["connection"].Count == 0 {
		t.Fatalf("%d of %d loops failed: %v", loops.Failed, loops.Count(), result.Failures)
	}
}

// meterAfterChildren holds a reading of the metrics until the open requests have ended. A child's CPU is
// counted when it exits, which may be after its client has the answer, and so would fall into the next reading.
func meterAfterChildren(stock http.Handler) http.Handler {
	var open sync.RWMutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lock := open.RLocker()
		if r.URL.Path == "/metrics" {
			lock = &open
		}
		lock.Lock()
		defer lock.Unlock()
		stock.ServeHTTP(w, r)
	})
}

func TestCostCoversEveryKind(t *testing.T) {
	load := testLoad
	load.Branches, load.Duration, load.Interval = 4, time.Millisecond, time.Millisecond
	costs, err := Cost(t.Context(), serveThrough(t, nil, meterAfterChildren), load, 2)
	must(t, err)
	for i, kind := range costKinds {
		if c := costs[i]; c.Kind != kind || c.CPUMillis <= 0 || c.ReceivedBytes == 0 {
			t.Errorf("%s: %+v", kind, c)
		}
	}
}

func TestCostWaitsUntilRepackingEnds(t *testing.T) {
	load, subject := testLoad, serve(t, nil)
	load.Branches, load.Duration, load.Interval = 4, time.Millisecond, time.Millisecond
	// This server uses much CPU at first, and then a second for each HTTP request.
	var scrapes, requests atomic.Int64
	stock, err := url.Parse(subject.Cluster.Servers[0].URL)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(stock)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			fmt.Fprintln(w, "process_cpu_seconds_total", 100*min(scrapes.Add(1), 4)+requests.Load())
			return
		}
		requests.Add(1)
		_ = http.NewResponseController(w).EnableFullDuplex()
		proxy.ServeHTTP(w, r)
	}))
	defer server.Close()
	subject.Cluster.Servers = []target.Process{{URL: server.URL}}
	costs, err := Cost(t.Context(), subject, load, 2)
	must(t, err)
	for _, c := range costs {
		if c.CPUMillis < 1000 || c.CPUMillis > 5000 {
			t.Errorf("%s costs %.0f ms", c.Kind, c.CPUMillis)
		}
	}
}

func TestTailClonesWhatItCreated(t *testing.T) {
	root := t.TempDir()
	cluster, stop, err := target.StartStock(root)
	must(t, err)
	defer stop()
	tail := Tail{Cluster: cluster, Progress: func(string) {}, Seed: 9, Count: 5, Files: 3, Commits: 2, Clients: 2, Timeout: time.Minute}
	for i := range tail.Count { // stock Git creates nothing by a push
		_, err := client.InitBare(t.Context(), filepath.Join(root, fmt.Sprintf("tail9-0/r%d.git", i)))
		must(t, err)
	}
	early, err := tail.Clone(t.Context(), 1, 0)
	must(t, err)
	if early.Err() == nil {
		t.Error("an empty repository passed for a created one")
	}
	created, err := tail.Create(t.Context(), 1000)
	must(t, err)
	cloned, err := tail.Clone(t.Context(), 100, 0)
	must(t, err)
	if created.Finished[report.Create] != 5 || cloned.Finished[report.ColdClone] != 5 {
		t.Errorf("creating: %v; cloning: %v", created.Failures, cloned.Failures)
	}
}
