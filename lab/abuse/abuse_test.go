package abuse

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/gotool"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/target"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs a server. Its patience only turns a hang into a failure.
func start(t *testing.T) Config { return startProgram(t, testcluster.Program(t)) }

func startProgram(t *testing.T, program string) Config {
	cluster, stop, err := target.Field{
		Binary: program, StoreBinary: program, Dir: t.TempDir(), Servers: 1, Cores: 4, Env: []string{"KEDGE_MEMORY=1GiB", "KEDGE_CACHE_LIMIT=2GiB"},
	}.Start(t.Context())
	must(t, err)
	t.Cleanup(stop)
	tokens, err := MintTokens(cluster.Secret)
	must(t, err)
	return Config{
		Cluster: cluster, Tokens: tokens, Duration: time.Second, Patience: 2 * time.Minute,
		LinkBytes: 120e6, MemoryBytes: 1 << 30, CacheBytes: 2 << 30,
	}
}

// wildcards turns a quoted pattern of a route into an expression.
var wildcards = []struct {
	in  *regexp.Regexp
	out string
}{
	{regexp.MustCompile(`\\\{\\\$\\\}`), ``},
	{regexp.MustCompile(`\\\{\w+\\\.\\\.\\\.\\\}`), `[^?]*`},
	{regexp.MustCompile(`\\\{\w+\\\}`), `[^/?]+`},
}

func isAttacked(route string) bool {
	pattern := regexp.QuoteMeta(route)
	if strings.HasSuffix(route, "/") {
		pattern += `[^/?]+`
	}
	for _, w := range wildcards {
		pattern = w.in.ReplaceAllString(pattern, w.out)
	}
	asksFor := regexp.MustCompile(`^` + pattern + `($|[?&])`)
	fill := strings.NewReplacer("{repo}", "a/b", "{lfs}", lfsPath(nil))
	return slices.ContainsFunc(attacks, func(a *attack) bool {
		return slices.ContainsFunc(a.lines, func(line string) bool { return asksFor.MatchString(fill.Replace(line)) })
	})
}

func TestEveryRouteHasAnAttack(t *testing.T) {
	for _, route := range server.Routes() {
		if !isAttacked(route) {
			t.Errorf("no attack asks for %s; add its costliest request to attacks.go", route)
		}
	}
	for _, route := range []string{"GET /api/v1/repos/{owner}/{name}/bisect", "PUT /api/v1/repos/{owner}/{name}/refs", "GET /api/v1/{$}"} {
		if isAttacked(route) {
			t.Errorf("%s passes for attacked", route)
		}
	}
}

// meantToFail lists the attacks with requests that do not succeed, and what each such
// answer must say. Any other failure means that an attack no longer reaches its work.
var meantToFail = map[string]string{
	"many-headers":       `^431`,
	"unfinished-headers": `^431`,
	"most-headers":       `^40[13]`,
	"unsent-bodies":      `^(400|422|refused)`,
	"missing-names":      `^404`,
	"impostors":          `^(40[13]|303)`,
	"operators-routes":   `^403`,
	"reader-spools":      `malformed pkt-line`,
	"shallow-bases":      `not our ref`,
	"gzip-bomb-fetches":  `unexpected EOF|inflates|too (long|large)`,
	"empty-gzip":         `^(400|refused)`,
	"amplification":      `would take over`,
	"deep-tree":          `deepTree`,
	"tree-bomb-pushes":   `largeTree`,
	"repeated-parents":   `largeMessage|manyParents`,
	"empty-deflate":      `^refused`,
	"gzip-bomb-pushes":   `^refused`,
	"lfs-batch-echo":     `Host header.* is too long`,
	"lfs-drain":          `^(404|501)`,
	"history-searches":   `common ancestor not found`,
	"tree-bomb-reads":    `^413`,
	"comparisons":        `ref or commit .* not found|has no such parent`,
	"tree-bomb-searches": `^413`,
	"json-bomb":          `needs either new or delete`,
	"hooks":              `hook not found`,
	"waiting-landings":   `no landing of .* is waiting`,
	"consent-flood":      `no restore with that ticket`,
	// This answer comes only once the revocation has been logged.
	"revocation-flood":   `its token may still work`,
	"minted-revocations": `its token may still work`,
}

// Each request is sent once, whole, and only the start of its answer is read.
func TestEveryAttackReachesItsWork(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s, err := newStage(t.Context(), start(t))
	must(t, err)
	for _, original := range attacks {
		a := *original
		a.manner, a.unsent, a.readRate = 0, 0, 0
		t.Run(a.name, func(t *testing.T) {
			repo, err := s.load(t.Context(), Attacker, a.fixture())
			must(t, err)
			token := s.tokens[writer]
			if a.needs == auth.Admin {
				token = s.tokens[admin]
			}
			f := s.newFlood(&a, repo)
			for i, line := range a.lines {
				c := &connection{flood: f, ctx: t.Context()}
				must(t, c.connect())
				response, sample, err := c.ask(token, f.turn(i+1, 0, i))
				c.close()
				if err != nil {
					t.Fatalf("%s: %v", line, err)
				}
				answer := kindOf(response, sample) + " " + string(sample)
				succeeded := response.StatusCode < http.StatusBadRequest && !strings.HasPrefix(answer, "refused")
				if !succeeded && !regexp.MustCompile(cmp.Or(meantToFail[a.name], `^$`)).MatchString(answer) {
					t.Errorf("%s was answered %q", line, answer)
				}
			}
		})
	}
}

func TestARunReportsEachRoundAndLeavesNoRepository(t *testing.T) {
	config := start(t)
	config.Only = []string{"control", "revocation-flood"}
	config.As = []string{"tenant", "agent"}
	var rounds []string
	must(t, Run(t.Context(), config, func(r Result) {
		rounds = append(rounds, r.Attack+" "+r.As)
		if r.Failures > 0 || r.Requests < innocentAgents || r.Died || r.MemoryBytes == 0 || r.CacheBytes == 0 {
			t.Errorf("want a living server, its meters and a served innocent, and got %v: %v", r, r.FirstFailure)
		}
		if (len(r.Answers) == 0) != (r.Attack == "control") {
			t.Errorf("%s was answered %v", r.Attack, r.Answers)
		}
	}))
	if want := []string{"control tenant", "revocation-flood tenant", "revocation-flood agent"}; !slices.Equal(rounds, want) {
		t.Errorf("the rounds were %q; want %q", rounds, want)
	}
	s, err := newStage(t.Context(), config)
	must(t, err)
	for _, owner := range []string{Victim, Attacker} {
		var page struct{ Repos []any }
		must(t, s.api(t.Context(), owner, "GET repos", nil, &page))
		if len(page.Repos) > 0 {
			t.Errorf("%s still has %v", owner, page.Repos)
		}
	}
}

func TestADeathIsNoticed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc")
	}
	config := start(t)
	s, err := newStage(t.Context(), config)
	must(t, err)
	local, remote := s.newWatch(t.Context()), s.newWatch(t.Context())
	remote.pid = 0
	// A start time is in hundredths of a second, and the next start is a second away.
	must(t, syscall.Kill(local.pid, syscall.SIGKILL))
	testcluster.Eventually(t, "the server is back", func() bool { return config.Cluster.PID(0) != local.pid })
	local.readMemory(t.Context())
	remote.readMetrics(t.Context())
	if !local.seen.Died || !remote.seen.Died || remote.seen.MemoryBytes == 0 {
		t.Errorf("its process showed %+v, and its metrics %+v; want both to show a death", local.seen, remote.seen)
	}
}

func TestMetricsThatBreakOffAreNoDeath(t *testing.T) {
	shedding := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1000")
		w.Write([]byte("go_goroutines 7\n"))
	}))
	defer shedding.Close()
	cluster := &target.Cluster{Servers: []target.Process{{URL: shedding.URL}}}
	w := &watch{cluster: cluster, patience: time.Minute, before: map[string]float64{startMetric: 1}}
	w.readMetrics(t.Context())
	if w.seen.Died {
		t.Error("an answer that lacked its end was taken for a new process's")
	}
}

func TestMetricsWithoutAStartTimeAreNoDeath(t *testing.T) {
	outOfFiles := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Write([]byte("go_goroutines 7\n"))
	}))
	defer outOfFiles.Close()
	cluster := &target.Cluster{Servers: []target.Process{{URL: outOfFiles.URL}}}
	w := &watch{cluster: cluster, patience: time.Minute, before: map[string]float64{startMetric: 1}}
	w.readMetrics(t.Context())
	if w.seen.Died {
		t.Error("an answer without a start time was taken for a new process's")
	}
}

// Each of a thousand links repeats the caller's token. A stranger has none, and could make its header of any length.
func TestBatchAnswerRepeatsNoStrangersHeader(t *testing.T) {
	s, err := newStage(t.Context(), start(t))
	must(t, err)
	a := *attacks[slices.IndexFunc(attacks, func(a *attack) bool { return a.name == "lfs-token-echo" })]
	a.readRate = 0
	repo, err := s.load(t.Context(), Attacker, a.fixture())
	must(t, err)
	f := s.newFlood(&a, repo)
	c := &connection{flood: f, ctx: t.Context()}
	must(t, c.connect())
	defer c.close()
	response, sample, err := c.ask("", f.turn(1, 0, 0))
	must(t, err)
	if size, _ := io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK || size > 1000*1000 {
		t.Errorf("want a thousand short links, and the answer has %d bytes: %s %s", size, response.Status, sample)
	}
}

func TestTheInnocentChecksWhatItFetches(t *testing.T) {
	s, err := newStage(t.Context(), start(t))
	must(t, err)
	good, err := s.newInnocent(t.Context())
	must(t, err)
	good.cloned = good.repo // whose main branch is another
	if err := good.clone(t.Context()); err == nil || !strings.Contains(err.Error(), "refs/heads/main is listed at") {
		t.Errorf("got %v; want the clone to fail", err)
	}
}

func TestEachTargetIsJudged(t *testing.T) {
	limits := Config{MemoryBytes: 1000, CacheBytes: 2000}
	for _, c := range []struct {
		want  string
		spoil func(*Result)
	}{
		{"", func(*Result) {}},
		{"latency", func(r *Result) { r.LoopMillis++ }},
		{"latency", func(r *Result) { r.LoopMillis = math.NaN() }},
		{"failures", func(r *Result) { r.Failures, r.FirstFailure = 1, errors.New("refused") }},
		{"memory", func(r *Result) { r.MemoryBytes++ }},
		{"cache", func(r *Result) { r.CacheBytes++ }},
		{"readyz", func(r *Result) { r.Unready = true }},
		{"died", func(r *Result) { r.Died = true }},
	} {
		r := Result{LoopMillis: 150, QuietMillis: 100, Server: Server{MemoryBytes: 1250, CacheBytes: 2000}}
		c.spoil(&r)
		r.judge(limits)
		if got := strings.Join(r.Misses, ","); got != c.want {
			t.Errorf("%v missed %q; want %q", r, got, c.want)
		}
	}
}

// This makes every attack for a second, and judges all but latency. An agent makes
// those that write to the innocent's own repository.
func TestTheServerWithstandsEveryAttack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	tenant := start(t)
	tenant.As = []string{"tenant"}
	agent := tenant
	agent.As = []string{"agent"}
	for _, a := range attacks {
		if a.on == nil && a.needs == auth.Write {
			agent.Only = append(agent.Only, a.name)
		}
	}
	for _, config := range []Config{tenant, agent} {
		must(t, Run(t.Context(), config, func(r Result) {
			if slices.ContainsFunc(r.Misses, func(miss string) bool { return miss != "latency" }) {
				t.Errorf("%v\nthe innocent's first failure: %v", r, r.FirstFailure)
			}
		}))
	}
}

// Some reservation will always be wrong. Here the change feed's are a hundred times too small, so
// only the watch on the real heap stands between its readers and ten gigabytes.
func TestTheServerSurvivesAWrongReservation(t *testing.T) {
	long.Test(t)
	testcluster.Program(t) // It skips a short run, and notes the source for Go's cache of results.
	dir := t.TempDir()
	overlay, err := gotool.Overlay(dir, "planted",
		gotool.Edit{File: "internal/log/history/read.go", Old: "total+segmentFactor*batchBytes)", New: "total+segmentFactor*batchBytes)/100"},
		gotool.Edit{File: "internal/log/history/read.go", Old: "segmentFactor*int64(len(data))", New: "segmentFactor*int64(len(data))/100"},
		gotool.Edit{File: "internal/repo/browse/events.go", Old: "itemBytes+p.textBytes)", New: "itemBytes+p.textBytes)/100"},
	)
	must(t, err)
	program := filepath.Join(dir, "kedge")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "kedge.dev/kedge/cmd/kedge").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	config := startProgram(t, program)
	config.Only = []string{"events-page"}
	config.As = []string{"tenant"}
	config.Duration = 5 * time.Second
	must(t, Run(t.Context(), config, func(r Result) {
		t.Log(r)
		if r.Died || r.Failures > 0 {
			t.Errorf("want a living server and a served innocent, whose first failure was: %v", r.FirstFailure)
		}
		if metrics, err := config.Cluster.Scrape(t.Context(), 0); metrics[`kedge_shed_requests_total{for="heap"}`] == 0 {
			t.Errorf("nothing was cut off for the heap's sake, so the planted fault did not show (%v)", err)
		}
	}))
}
