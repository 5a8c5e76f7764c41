package sim

import (
	"context"
	"fmt"
	"hash/fnv"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/maintain"
)

const repo wal.Repo = "acme/app"

// A plan is what a seed decides before its schedule begins.
type plan struct {
	servers, clients         int
	readTime, writeTime      time.Duration
	retain, idleAfter        time.Duration
	storm, faultGap, gcGap   time.Duration
	largePercent, cacheBytes int
	// deletes and floods allow the faults that leave little else to test.
	deletes, floods bool
	// peerless ends the schedule with a race against a busy committer.
	peerless bool
	forks    bool
	// expiry, unless zero, brings an administrator who sets it, and clients who repeat
	// what has no known outcome.
	expiry time.Duration
	// restores has a second storm follow a restore of the bucket.
	restores bool
	// recovers brings an administrator who restores exports, and undeletes.
	recovers bool
	// directReads is zero for the default.
	directReads int
}

// From firstLargeBlobSeed on, many pushes are large, and one replica downloads them.
const firstLargeBlobSeed = 1 << 30

// From firstOperatorSeed on, names are used again, branches expire, and every other
// bucket is restored.
const firstOperatorSeed = 1 << 29

// From firstRecoverySeed on, exports are restored and repositories undeleted.
const firstRecoverySeed = 1 << 28

// From firstSharingSeed on, servers have little or no share of the reads of the index, and
// ask their peers. One cluster in four is so large that a call passes through two.
const firstSharingSeed = 1 << 27

// From firstDerivedSeed on, a client publishes derived files.
const firstDerivedSeed = 1 << 26

// From firstMixedSeed on, it does so among operators, recoveries and shared reads, by turns.
const firstMixedSeed = 1 << 25

// derives is not part of the plan, whose text is in the story of every seed.
func (w *world) derives() bool { return w.seed >= firstMixedSeed && w.seed < firstSharingSeed }

func newPlan(d dice) plan {
	writeTime := time.Duration(pick(d, 5, 30, 30, 65)) * time.Millisecond
	return plan{
		servers: 2 + d.IntN(4), clients: 3 + d.IntN(4),
		readTime: writeTime / 3, writeTime: writeTime,
		retain:    time.Duration(pick(d, 1, 3, 10, 40)) * time.Second,
		idleAfter: time.Duration(pick(d, 3, 60, 60)) * time.Second,
		storm:     time.Duration(pick(d, 20, 40, 40, 100)) * time.Second,
		faultGap:  time.Duration(pick(d, 1, 3, 6)) * time.Second,
		gcGap:     time.Duration(pick(d, 2, 4, 10, 200)) * time.Second,

		largePercent: pick(d, 0, 0, 0, 4), cacheBytes: pick(d, 0, 0, 1<<20),
		deletes: d.percent(15), floods: d.percent(4), peerless: d.percent(15), forks: d.percent(25),
	}
}

// A world is one schedule's store, machines and clock.
type world struct {
	plan
	t       *testing.T
	seed    uint64
	begun   time.Time
	dir     string
	bucket  *buckettest.Memory
	referee *referee
	// machines is in order of rank.
	machines []*machine
	// landings and gates are nil unless the schedule has them.
	landings *landings
	gates    *gates
	// leaks is nil unless the schedule has purges.
	leaks *leaks
	// era is part of each client's name, since a second storm has new ones.
	era string
	// stormy says that faults may be about, so that requests may fail.
	stormy atomic.Bool
	// stragglers is the messages and writes that outlive their senders.
	stragglers sync.WaitGroup
	messages   atomic.Int64

	mu          sync.Mutex
	faultsUntil map[lastingFault]time.Duration
	// story tells all that has happened, trace sums it up and tally counts it.
	trace uint64
	story strings.Builder
	tally map[string]int
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, seed: seed, begun: time.Now(), dir: t.TempDir(), bucket: buckettest.NewMemory(),
		faultsUntil: map[lastingFault]time.Duration{}, tally: map[string]int{},
	}
	w.plan = newPlan(w.dice("plan"))
	kind := seed
	if seed >= firstMixedSeed && seed < firstDerivedSeed {
		kind = [...]uint64{firstOperatorSeed, firstRecoverySeed, firstSharingSeed}[seed%3]
	}
	switch {
	case w.strays(), w.keepsListings():
		w.servers = 0 // These schedules start their own.
	case w.seals():
		w.planSeals()
	case w.sweeps():
		w.servers = max(w.servers, 4) // With fewer, no block has an owner.
		w.clients = 3
		w.largePercent = 50
		w.storm = 20 * time.Second
		w.gcGap = 2 * time.Second
		if w.hasAlikeFiles() {
			w.retain, w.gcGap, w.faultGap, w.cacheBytes = time.Second, time.Second, 6*time.Second, 1<<20
			w.deletes, w.forks, w.floods = false, false, false
		}
	case w.restoresSlowly():
		w.recovers, w.forks = true, false
		w.retain, w.gcGap = time.Second, time.Second
	case w.triesAppendices():
		w.storm, w.floods, w.gcGap = 20*time.Second, false, min(w.gcGap, 4*time.Second)
		w.forks, w.recovers = seed%2 == 0, seed%2 == 1
	case w.isCrowded():
		w.storm, w.floods, w.gcGap = 20*time.Second, false, min(w.gcGap, 4*time.Second)
		w.restores = seed%3 == 0
		w.forks = w.forks && !w.restores
	case w.starves():
		w.gcGap = min(w.gcGap, 4*time.Second)
	case kind >= firstLargeBlobSeed:
		w.largePercent = 15
	case kind >= firstOperatorSeed:
		w.expiry = time.Duration(pick(w.dice("expiry"), 3, 10)) * time.Second
		w.restores, w.forks = seed%2 == 1, false
	case kind >= firstRecoverySeed:
		w.recovers, w.forks = true, false
	case kind >= firstSharingSeed:
		w.directReads = pick(w.dice("direct reads"), 1, 1, 20)
		if seed%4 == 0 {
			w.servers, w.clients, w.storm, w.floods = 30, 12, 20*time.Second, false
		}
	}
	w.referee = newReferee(w)
	w.logf("%+v", w.plan)
	for i := range w.servers {
		name := fmt.Sprint("s", i)
		w.machines = append(w.machines, &machine{Member: cluster.Member{Name: name}, disk: filepath.Join(w.dir, name)})
	}
	for _, m := range w.machines {
		w.boot(m)
	}
	return w
}

func (w *world) now() time.Duration { return time.Since(w.begun) }

// tickedWindow is the retention that the ticks suit. Five a second make a schedule a quarter dearer, so most schedules have one.
func (w *world) tickedWindow() time.Duration {
	if w.seed%4 == 0 {
		return w.retain
	}
	return 100 * time.Second
}

// logf adds to the trace. Lines are summed, so their order in an instant is moot.
func (w *world) logf(format string, args ...any) {
	line := fmt.Sprintf("%13.9f %s\n", w.now().Seconds(), w.relative(fmt.Sprintf(format, args...)))
	h := fnv.New64a()
	h.Write([]byte(line))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.trace += h.Sum64()
	w.story.WriteString(line)
}

// relative takes the world's folder, which differs between runs, out of the paths in a text. The error for a wiped file has one.
func (w *world) relative(text string) string {
	return strings.ReplaceAll(text, w.dir+string(filepath.Separator), "")
}

func (w *world) count(event string, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tally[event] += n
}

// violation ends the process, since what follows a broken promise is noise. The
// story is told every time, because a seed does not always replay exactly.
func (w *world) violation(format string, args ...any) {
	w.mu.Lock()
	fmt.Printf("%s%sat %v, %s\n", w.story.String(), violationPrefix, w.now(), fmt.Sprintf(format, args...))
	os.RemoveAll(filepath.Dir(w.dir))
	os.Exit(1)
}

// A machine is a name and a disk, on which one server runs after another.
type machine struct {
	cluster.Member
	disk   string
	server atomic.Pointer[server]
}

// A server is one run of Kedge, from its start to its crash.
type server struct {
	*world
	*machine
	// alive ends when the server crashes.
	alive context.Context
	kill  context.CancelFunc

	store    *buckettest.Memory
	peers    *peers
	cache    *cache.Cache
	replicas *propose.Set
	upkeep   *maintain.Service
	lander   *land.Lander
	metrics  *prometheus.Registry

	staggered  atomic.Int64
	restarting atomic.Bool
}

func (w *world) boot(m *machine) {
	s := &server{world: w, machine: m, metrics: prometheus.NewRegistry()}
	s.alive, s.kill = context.WithCancel(context.Background())
	s.peers = newPeers(s)
	s.store = w.bucket.Client()
	s.store.Intercept(s.callStore)
	log := slog.New(slog.NewTextHandler(s, nil))
	skew := w.dice(m.Name, "skew").between(-time.Hour, time.Hour)
	s.cache = must(cache.Open(m.disk, int64(w.cacheBytes)))
	newest := must(level.Open(s.alive, w.bucket))
	must(0, newest.Raise(s.alive, wal.NewestFormat))
	fenced := fence.New(fence.Config{Bucket: s.store, Log: log})
	s.replicas = propose.New(replica.Config{
		Bucket: fenced, Cache: s.cache, Peers: s.peers, IdleAfter: w.idleAfter,
		DirectReads: w.directReads, Clock: age.NewClock(s.store, w.tickedWindow()), Log: log, Metrics: s.metrics,
		Now: func() time.Time { s.stagger(); return time.Now().Add(skew) },
	}, propose.Config{
		Level: newest, Serving: true,
		GuardFork: func(ctx context.Context, repo wal.Repo) error { return s.upkeep.Forks.Guard(ctx, repo) },
		OnCommit:  func(r wal.Repo, head commit.Head, n commit.Added) { s.upkeep.OnCommit(r, head, n) },
	})
	s.replicas.KeepTime()
	s.upkeep = maintain.New(maintain.Config{
		Bucket: fenced, Replicas: s.replicas, Retain: w.retain, NewBudget: w.newBudget, SegmentBytes: w.segmentBytes(), Log: log,
	})
	s.lander = s.newLander(log)
	m.server.Store(s)
}

// stagger takes a few nanoseconds. It parts goroutines that were woken together,
// because timers that are due in the same instant fire in an order that no seed
// controls.
func (s *server) stagger() { time.Sleep(time.Duration(1 + s.staggered.Add(1)%1000)) }

// crash cuts the server off from the world at once, and then frees what it held.
func (s *server) crash() {
	s.kill()
	s.cache.Close()
	s.lander.Close()
	s.upkeep.Close()
	s.replicas.Close()
	for event, metric := range map[string]string{
		"adoption": "kedge_commit_adopted_total", "failover": "kedge_commit_failovers_total", "hedge": "kedge_storage_hedges_total",
		"receiver's record": "kedge_commit_stored_total", "restore": "kedge_replica_restores_total", "repair": "kedge_replica_repairs_total",
		"byte of a range read": "kedge_replica_range_read_bytes_total", "outlasted sweep": "kedge_replica_outlasted_sweeps_total",
	} {
		s.count(event, s.metric(metric))
	}
	for _, family := range must(s.metrics.Gather()) {
		for _, m := range family.GetMetric() {
			if family.GetName() == "kedge_index_reads_total" {
				s.count("read of the index: "+m.GetLabel()[0].GetValue(), int(m.GetCounter().GetValue()))
			}
		}
	}
}

// Write takes the server's own log into the story.
func (s *server) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, text, _ := strings.Cut(string(line), " ")
	if _, task, found := strings.Cut(text, " task="); found && strings.Contains(text, "too costly") {
		s.tally["copy in a "+strings.Fields(task)[0]]++
	}
	return fmt.Fprintf(&s.story, "%13.9f %s %s", s.now().Seconds(), s.Name, s.relative(text))
}

func (s *server) metric(name string) int {
	for _, family := range must(s.metrics.Gather()) {
		if family.GetName() == name {
			m := family.GetMetric()[0]
			return int(m.GetCounter().GetValue() + m.GetGauge().GetValue())
		}
	}
	panic("no metric " + name)
}

// anyServer prefers one that is running, as a load balancer does.
func (w *world) anyServer(d dice) (s *server) {
	for range 3 {
		s = pick(d, w.machines...).server.Load()
		if s.alive.Err() == nil {
			break
		}
	}
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
