package fleet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
)

// A setting describes a fleet and its load.
type setting struct {
	servers, machines, remote      int
	story                          string
	warmUp, faultAt, duration      time.Duration
	faultTime, writeDelay          time.Duration
	pushes                         float64
	logLevel, prefixReads          int
	ownConnections, peerless       bool
	files, commits, refs, branches int
	bulkMiB                        int64
	accessLog                      bool
	stalls                         bool
	directReads                    int
	metrics                        string
	sample, quotas                 int
	from, histories                string
	seed                           uint64
	unusualReads, hasFronts        bool
	cacheMiB                       int64
	light, stores                  int
}

var asked setting

func init() {
	flag.IntVar(&asked.servers, "servers", 0, "how many to run; without it, a small fleet runs briefly")
	flag.IntVar(&asked.machines, "machines", 39, "how many links they share")
	flag.IntVar(&asked.remote, "remote", 0, "how many of them are remote, 70 ms away")
	flag.StringVar(&asked.story, "story", "steady", "steady, kill, power, zone, pause, restart, slow, starve or starve-committer")
	flag.BoolVar(&asked.peerless, "peerless", false, "no server reaches another")
	flag.DurationVar(&asked.writeDelay, "write-delay", 2*time.Second, "how much longer writes take in the story slow")
	flag.DurationVar(&asked.faultTime, "fault-time", 20*time.Second, "how long the fault lasts")
	flag.DurationVar(&asked.warmUp, "warm-up", 3*time.Second, "how long to run before measuring")
	flag.DurationVar(&asked.faultAt, "fault-at", 11*time.Second, "when to strike; bursts come 4 s after the warm-up begins, and every 10 s")
	flag.DurationVar(&asked.duration, "duration", 30*time.Second, "how long to measure")
	flag.Float64Var(&asked.pushes, "pushes", 250, "pushes a second; reads are in proportion")
	flag.IntVar(&asked.logLevel, "log-level", int(slog.LevelWarn), "the servers' least level, as in log/slog")
	flag.BoolVar(&asked.ownConnections, "own-connections", false, "the servers' flag")
	flag.IntVar(&asked.prefixReads, "prefix-reads", control.S3Limits.PrefixReads, "how many reads of one prefix the store serves in a second")
	flag.BoolVar(&asked.accessLog, "access-log", false, "print a line for each request, with its phases")
	flag.BoolVar(&asked.stalls, "stalls", false, "every machine stalls for up to 10 ms, five times a second")
	flag.IntVar(&asked.directReads, "direct-reads", 0, "the servers' flag; a part of a fleet has that part of the default")
	flag.StringVar(&asked.metrics, "metrics", "", "a pattern for the servers' metrics to print")
	flag.IntVar(&asked.files, "files", 1000, "how many the tree has, of about 1 KB each")
	flag.IntVar(&asked.commits, "commits", 500, "how many the history has")
	flag.IntVar(&asked.refs, "refs", 20_000, "how many old ones there are")
	flag.IntVar(&asked.branches, "branches", 1500, "how many are live")
	flag.Int64Var(&asked.bulkMiB, "bulk-mib", 0, "how much of the history is large blobs")
	flag.IntVar(&asked.sample, "sample", 0, "with -peerless, run only so many of the servers, and one for the rest")
	flag.IntVar(&asked.quotas, "quotas", 1, "into how many parts the limit on data is divided by key, as among the stores of lab/full-size")
	flag.StringVar(&asked.from, "from", "", "the URL of a bucket into which kedge-lab has loaded acme/app, with a real shape and these sizes")
	flag.StringVar(&asked.histories, "histories", "", "with -from, where the history is kept: histories in kedge-lab's --dir")
	flag.Uint64Var(&asked.seed, "seed", 1, "with -from, the history's")
	flag.BoolVar(&asked.hasFronts, "fronts", false, "with -stores, what a machine's servers read crosses once, as in lab/full-size")
	flag.BoolVar(&asked.unusualReads, "unusual-reads", false, "with -from, add those of kedge-lab's --field")
	flag.Int64Var(&asked.cacheMiB, "cache-mib", 0, "each server's --cache-limit")
	flag.IntVar(&asked.stores, "stores", 0, "the bucket's keys are dealt to so many links; without it, they have no limit")
	flag.IntVar(&asked.light, "light", 0, "so many of the servers each get the requests of one in 400; -metrics then counts only those")
}

const (
	repo            wal.Repo = "acme/app"
	zones                    = 3
	remoteRoundTrip          = 70 * time.Millisecond
)

// A fleet is servers, dealt in turn to machines, which are dealt in turn to zones.
type fleet struct {
	*testing.T
	setting
	keys   *auth.Keys
	bucket *buckettest.Memory
	network
	links   [][2]link
	fronts  []front
	nodes   []*node
	cluster *target.Cluster
}

// A node is one run of a server.
type node struct {
	*host
	// stop drains it, and waits.
	stop func()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func addressOf(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1000+i))
}

func (f *fleet) zoneOf(i int) int { return i % f.machines % zones }

func (f *fleet) isRemote(i int) bool { return i >= f.servers-f.remote }

// start runs a server with an empty disk, and with the defaults of kedge serve.
func (f *fleet) start(i int) {
	links := &f.links[i%f.machines]
	h := newHost(&f.network, addressOf(i), &links[0], &links[1])
	if f.isRest(i) {
		h.in, h.out, h.isRest = nil, nil, true
	} else if f.hasFronts {
		h.front = &f.fronts[i%f.machines]
	}
	if f.peerless {
		h.side.Store(int32(i + 1))
	}
	if f.isRemote(i) {
		h.distance = remoteRoundTrip / 2
	}
	config := server.Config{
		Remote:   f.isRemote(i),
		Listener: h, Dial: h.dial, Gossip: cluster.GossipConfig{Sockets: h, Loss: 0.01},
		Self: cluster.Member{Name: fmt.Sprint("s", i), URL: f.cluster.Servers[i].URL}, Zone: fmt.Sprint(f.zoneOf(i)),
		Keys: f.keys, Bucket: newStore(f.bucket, h, f.bill), CacheDir: f.TempDir(), OwnConnections: f.ownConnections,
		DirectReads: f.directReads,
		CacheBytes:  f.cacheMiB << 20,
		MemoryBytes: 1 << 40, // Each sees the heap of all.
		IdleAfter:   10 * time.Minute, Retain: 24 * time.Hour, DrainGrace: time.Second, DrainTimeout: time.Minute, Now: time.Now,
		Log: slog.New(slog.NewTextHandler(lifeLog{h}, &slog.HandlerOptions{Level: slog.Level(f.logLevel)})).With("server", i),
	}
	if f.accessLog {
		config.AccessLog = slog.New(slog.NewJSONHandler(lifeLog{h}, nil)).With("server", i)
	}
	ctx, cancel := context.WithCancel(h.alive)
	var running sync.WaitGroup
	running.Go(func() {
		if err := server.Run(ctx, config); err != nil && ctx.Err() == nil {
			f.Errorf("server %d: %v", i, err)
		}
		h.kill()
		_ = os.RemoveAll(config.CacheDir)
	})
	f.nodes[i] = &node{h, func() {
		cancel()
		running.Wait()
	}}
}

// A lifeLog leaves out what a server says after it was killed.
type lifeLog struct{ *host }

func (l lifeLog) Write(line []byte) (int, error) {
	if l.alive.Err() != nil {
		return len(line), nil
	}
	return os.Stdout.Write(line)
}

func (f *fleet) committer() int {
	f.bill.mu.Lock()
	defer f.bill.mu.Unlock()
	return int(f.bill.committer.addr.Port() - addressOf(0).Port())
}

// zone returns the servers of the committer's.
func (f *fleet) zone() (members []int) {
	for i := range f.nodes {
		if f.zoneOf(i) == f.zoneOf(f.committer()) {
			members = append(members, i)
		}
	}
	return members
}

// fault returns that of the story, and the servers through which requests may fail.
func (f *fleet) fault() (victims []int, strike func()) {
	zone := f.zone()
	switch f.story {
	case "kill", "power":
		return zone, func() {
			heal := func() {}
			if f.story == "power" { // Nothing tells their peers.
				heal = f.cut(zone)
			}
			for _, i := range zone {
				f.nodes[i].kill()
			}
			time.Sleep(f.faultTime)
			heal()
			for _, i := range zone {
				f.start(i)
			}
		}
	case "zone":
		return nil, func() {
			defer f.cut(zone)()
			time.Sleep(f.faultTime)
		}
	case "pause":
		committer := f.committer()
		return []int{committer}, func() {
			go f.cluster.Repack(f.Context(), string(repo)) // The pause may end it.
			time.Sleep(100 * time.Millisecond)
			f.nodes[committer].paused.Store(true)
			time.Sleep(f.faultTime)
			f.nodes[committer].paused.Store(false)
		}
	case "starve":
		return f.starve(1)
	case "starve-committer":
		return f.starve(0)
	case "restart":
		return nil, f.restartByTenths
	case "slow":
		return nil, func() {
			f.slowWrite.Store(int64(f.writeDelay))
			time.Sleep(f.faultTime)
			f.slowWrite.Store(0)
		}
	case "steady":
	default:
		f.Fatalf("there is no story %q", f.story)
	}
	return nil, nil
}

// cut parts some servers from the others.
func (f *fleet) cut(some []int) (heal func()) {
	if f.peerless {
		return func() {}
	}
	for _, n := range f.nodes {
		n.side.Store(1)
	}
	for _, i := range some {
		f.nodes[i].side.Store(2)
	}
	return func() {
		for _, n := range f.nodes {
			n.side.Store(0)
		}
	}
}

func (f *fleet) restartByTenths() {
	for tenth := range 10 {
		var restarts sync.WaitGroup
		for i := tenth; i < len(f.nodes); i += 10 {
			restarts.Go(func() {
				f.nodes[i].stop()
				f.start(i)
				for time.Sleep(time.Second); !f.cluster.Ready(f.Context(), i); {
					time.Sleep(resendGap)
				}
			})
		}
		restarts.Wait()
	}
}

// unmetered spares the servers their metrics, which would each be those of the one process.
type unmetered struct{ http.RoundTripper }

func (u unmetered) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/metrics" {
		return nil, errors.ErrUnsupported
	}
	return u.RoundTripper.RoundTrip(r)
}

func startFleet(t *testing.T, s setting, files map[string][]byte) *fleet {
	f := &fleet{
		T: t, setting: s, keys: must(auth.ParseKeys(auth.NewSecret())), bucket: buckettest.NewMemory(), links: make([][2]link, s.machines), nodes: make([]*node, s.running()),
	}
	for key, data := range files {
		must(bucket.Write(t.Context(), f.bucket, key, data))
		delete(files, key)
	}
	f.bill = newBill(s)
	f.fronts = make([]front, s.machines)
	f.storeLinks = make([]link, s.stores)
	clients := newHost(&f.network, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 2}), 1), nil, nil)
	f.cluster = &target.Cluster{
		Token: must(f.keys.Mint(auth.Grant{Subject: "lab", Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().Add(time.Hour)})),
		Dial:  clients.dial, Web: &http.Client{Transport: unmetered{&http.Transport{DialContext: clients.dial}}},
	}
	for i := range f.nodes {
		f.cluster.Servers = append(f.cluster.Servers, target.Process{URL: fmt.Sprint("http://", addressOf(i))})
		f.start(i)
		time.Sleep(10 * time.Millisecond)
	}
	f.bill.committer = f.nodes[0].host
	for len(f.cluster.Servers) < s.servers {
		f.cluster.Servers = append(f.cluster.Servers, f.cluster.Servers[0])
	}
	time.Sleep(45 * time.Second) // They are then no newcomers.
	return f
}

func (f *fleet) stop() {
	for _, h := range f.hosts.Range {
		h.(*host).kill()
	}
	time.Sleep(10 * time.Minute)
}

// run starts a fleet and loads it. Check is called while it is still running.
func run(t *testing.T, s setting, check func(*fleet, *report.Result)) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	model, files := s.history(t)
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // Flow control counts from the start of the process.
		f := startFleet(t, s, files)
		defer f.stop()
		subject := bench.Subject{
			Label: f.story, Cluster: f.cluster, Repository: string(repo), Progress: func(text string) { fmt.Println(text) },
			Model: model,
		}
		must(0, subject.Model.Load(t.Context(), f.cluster.Remote(0, string(repo)), subject.Progress))
		load := bench.Load{
			Duration: f.duration, WarmUp: f.warmUp, Interval: time.Second, Timeout: 30 * time.Second, Shards: 1, EvenServers: true, LightServers: f.light,
			Pushes: f.pushes, Reads: f.pushes * 4 / 3, Branches: f.branches, LargeShare: 0.01, LargeBytes: 2 << 20, CompareShare: 0.02,
			Field: bench.Field{Fan: 20, Network: client.Network{ReadRate: 35e6}},
		}
		for i := 0; f.stalls && i < f.machines; i++ {
			f.stall(i, mildStall)
		}
		if field := &load.Field; f.unusualReads {
			field.BehindShare, field.DeepenShare, field.BlobsShare, field.OldGitShare, field.CheckoutShare = 0.003, 0.003, 0.01, 0.1, 0.1
		}
		if f.sample > 0 {
			go f.announceForRest()
		}
		victims, strike := f.fault()
		if strike != nil {
			fmt.Println("victims:", victims)
			load.Fault = bench.Fault{Action: bench.External, Servers: victims, At: f.faultAt}
		}
		var before map[string]float64
		subject.Beside = func(end time.Time) {
			if f.metrics != "" {
				before = f.counters()
			}
			f.bill.mu.Lock()
			f.bill.from, f.bill.to = time.Now(), end
			f.bill.mu.Unlock()
			go func() {
				for ; time.Now().Before(end); time.Sleep(5 * time.Second) {
					fmt.Println(time.Until(end), "left")
				}
			}()
			if strike != nil {
				time.Sleep(f.faultAt + time.Millisecond)
				strike()
			}
		}
		result := must(bench.Run(t.Context(), subject, load))
		if f.metrics != "" {
			printCounters(before, f.counters())
		}
		result.Print(os.Stdout)
		fmt.Printf("%v\neach second's p99 of small loops:", f.bill)
		for _, interval := range result.Timeline {
			fmt.Printf(" %.0f", interval.SmallLoops().Millis(0.99))
		}
		fmt.Println()
		if f.sample > 0 {
			f.printSample(result)
		}
		if f.remote > 0 {
			f.printNearPushes(result)
		}
		if failed := result.Failed() - result.Failures[report.ThroughVictim].Count; failed > 0 {
			t.Errorf("%d requests to healthy servers failed, want none", failed)
		}
		check(f, result)
	})
}

func (f *fleet) printNearPushes(result *report.Result) {
	var near report.Histogram
	for i, pushes := range result.PushByServer {
		if !f.isRemote(i) {
			near.Merge(pushes)
		}
	}
	fmt.Printf("near pushes: p50 %.0f, p99 %.0f\n", near.Millis(0.5), near.Millis(0.99))
}

func small(servers int) setting {
	s := asked
	s.servers, s.machines, s.pushes, s.duration = servers, 6, 30, 5*time.Second
	return s
}

func TestFleet(t *testing.T) {
	s := asked
	if s.servers == 0 {
		s = small(18)
	}
	run(t, s, func(f *fleet, _ *report.Result) {
		if _, _, err := f.bucket.Get(f.Context(), fork.RelistedKey, bucket.Absent); err != nil {
			f.Errorf("a new bucket's logs will all be read, to look for old forks: %v", err)
		}
	})
}
