package sim

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/push"
)

// fleetRetain is short, so that a collection finds garbage.
const fleetRetain = 5 * time.Second

// A fleet is many servers in good health, whose use of the store and the network is measured.
// Of its world it has the clock, the dice, the bucket and the lock.
type fleet struct {
	*world
	directReads int
	// members is in order of rank.
	members  []cluster.Member
	indexKey queue
	// peerless says that no server reaches another. Their reads of data then queue at its prefix.
	peerless   bool
	dataPrefix queue

	nodes map[cluster.Member]*node
	// warm has the servers that say that they are warm, by the name under which they do.
	warm  map[string][]cluster.Member
	meter *meter
	// acknowledged is the latest position that a client has been told of.
	acknowledged wal.Position
}

// A node is one run of a fleet's server, on a disk of its own.
type node struct {
	*fleet
	cluster.Member
	zone  int
	alive context.Context
	kill  context.CancelFunc

	disk     string
	cache    *cache.Cache
	replicas *propose.Set
	upkeep   *maintain.Service

	handlers     map[string]handler
	calls        map[string]func(context.Context, cluster.Member, []byte) ([]byte, error)
	link, intake queue

	// These belong to the world's lock.
	rank                  []cluster.Member
	suspects              map[cluster.Member]bool
	advertised            map[string]bool
	nextHint, pausedUntil time.Duration
}

// inFleet tells a story of a fleet, whose seed is -first. As in a schedule there is one thread, so that runs differ little.
func inFleet(t *testing.T, servers, directReads int, story func(*fleet)) {
	cryptotest.SetGlobalRandom(t, uint64(*first))
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{
			world:       &world{t: t, seed: uint64(*first), begun: time.Now(), dir: t.TempDir(), bucket: buckettest.NewMemory()},
			directReads: directReads, nodes: map[cluster.Member]*node{}, warm: map[string][]cluster.Member{}, meter: newMeter(),
		}
		for i := range servers {
			f.members = append(f.members, cluster.Member{Name: fmt.Sprint("s", i)})
		}
		for _, m := range f.members {
			f.start(m)
		}
		story(f)
		for _, m := range f.members {
			f.node(m).crash()
		}
		f.stragglers.Wait()
		time.Sleep(recoveryTime)
	})
}

func (f *fleet) start(m cluster.Member) {
	n := &node{
		fleet: f, Member: m, zone: slices.Index(f.members, m) % zones, disk: must(os.MkdirTemp(f.dir, m.Name)),
		handlers: map[string]handler{}, calls: map[string]func(context.Context, cluster.Member, []byte) ([]byte, error){},
		rank: f.members, suspects: map[cluster.Member]bool{}, advertised: map[string]bool{},
	}
	n.alive, n.kill = context.WithCancel(context.Background())
	n.Handle(pingCall, func(context.Context, cluster.Member, []byte) ([]byte, error) { return nil, nil })
	store, log := newNodeStore(n), slog.New(slog.DiscardHandler)
	n.cache = must(cache.Open(n.disk, 0))
	n.replicas = propose.New(replica.Config{
		Bucket: store, Cache: n.cache, Peers: n, Neighbours: n.neighbours, DirectReads: f.directReads, MemoryBytes: 256 << 20,
		// The counter is not metered, since so short a window has it read 50 times as often as a real one does.
		Clock: age.NewClock(store.Client(), fleetRetain),
	}, propose.Config{
		Serving:   true,
		GuardFork: func(ctx context.Context, repo wal.Repo) error { return n.upkeep.Forks.Guard(ctx, repo) },
		OnCommit:  func(r wal.Repo, head commit.Head, added commit.Added) { n.upkeep.OnCommit(r, head, added) },
	})
	n.replicas.KeepTime()
	n.upkeep = maintain.New(maintain.Config{Bucket: store, Replicas: n.replicas, Retain: fleetRetain, Log: log})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes[m] = n
}

func (f *fleet) node(m cluster.Member) *node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodes[m]
}

func (n *node) crash() {
	n.kill()
	n.cache.Close()
	n.upkeep.Close()
	n.replicas.Close()
	os.RemoveAll(n.disk)
}

// restart crashes servers together, and starts them a moment later with empty disks.
func (f *fleet) restart(members []cluster.Member) {
	for _, m := range members {
		f.node(m).kill()
	}
	for _, m := range members {
		f.node(m).crash()
	}
	time.Sleep(time.Second / 2)
	for _, m := range members {
		f.start(m)
	}
}

func (n *node) pause(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pausedUntil = n.now() + d
}

// awaitRunning waits while the node is paused, and fails if it has crashed.
func (n *node) awaitRunning(ctx context.Context) error {
	n.mu.Lock()
	left := n.pausedUntil - n.now()
	n.mu.Unlock()
	if err := sleep(ctx, left); err != nil || n.alive.Err() == nil {
		return err
	}
	return errCrashed
}

// request runs do on a node's replica. A client cannot blame the fleet for an error that is errCrashed.
func (n *node) request(do func(context.Context, *propose.Proposer) error) error {
	r := n.replicas.Open(repo)
	defer r.Close()
	err := do(n.alive, r)
	if err != nil && n.alive.Err() != nil {
		return errCrashed
	}
	return err
}

// read confirms, and reads all that the commits reach but for what the client has.
func (n *node) read(has git.ID, wants ...git.ID) error {
	return n.request(func(ctx context.Context, r *propose.Proposer) error {
		n.mu.Lock()
		floor := n.acknowledged
		n.mu.Unlock()
		snap, err := r.Confirm(ctx)
		if err != nil {
			return err
		}
		defer snap.Release()
		snap.NoteDemand()
		if snap.Position < floor {
			n.t.Errorf("%s serves position %d after %d was acknowledged", n.Name, snap.Position, floor)
		}
		for _, id := range wants {
			objects := n.newClone(snap.Objects(ctx))
			objects.seen[has] = true
			if err := objects.read(id); err != nil {
				return err
			}
		}
		return nil
	})
}

func (n *node) push(ref string, old git.ID, c *change) error {
	return n.request(func(ctx context.Context, r *propose.Proposer) error {
		position, err := push.Do(ctx, r, push.Request{
			Actor: "agent", Updates: []wal.Update{{Name: ref, Old: old, New: c.id}}, Pack: bytes.NewReader(packOf(c.sent)),
			Rights: wal.MayChangeDefault,
		})
		n.mu.Lock()
		defer n.mu.Unlock()
		n.acknowledged = max(n.acknowledged, position)
		return err
	})
}

// arrive starts a job at random times, at a mean rate a second, until it is stopped.
// Stop waits for the jobs.
func (f *fleet) arrive(name string, rate float64, job func(dice)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var jobs sync.WaitGroup
	jobs.Go(func() {
		for d := f.dice(name); sleep(ctx, time.Duration(d.ExpFloat64()/rate*float64(time.Second))) == nil; {
			jobs.Go(func() { job(f.dice(name, "job")) })
		}
	})
	return func() {
		cancel()
		jobs.Wait()
	}
}

// A meter is what a fleet has done in a span of time. Its maps are by the server's name.
type meter struct {
	span time.Duration
	// These are the bucket's.
	requests, readBytes, writtenBytes int
	indexReads                        []time.Duration
	// Bytes are sent to peers. They are received from peers and the bucket, and so they enter a zone.
	sent, received, calls map[string]int
	intoZone              [zones]int
	// passedOn is the stored bytes for which peers have asked a server, each call counted once in asked.
	passedOn map[string]int
	asked    map[string]bool
	// fed is the bytes that have come down the tree to a server.
	fed map[string]int
	// waits has the times of the jobs that have ended well, by their kind.
	waits    map[string][]time.Duration
	failures []error
}

func newMeter() *meter {
	return &meter{
		sent: map[string]int{}, received: map[string]int{}, calls: map[string]int{}, passedOn: map[string]int{},
		asked: map[string]bool{}, fed: map[string]int{}, waits: map[string][]time.Duration{},
	}
}

func (f *fleet) measure(count func(*meter)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	count(f.meter)
}

// during measures a span of time, which begins with an event.
func (f *fleet) during(span time.Duration, event func()) *meter {
	m := newMeter()
	m.span = span
	f.measure(func(*meter) { f.meter = m })
	f.stragglers.Go(event)
	time.Sleep(span)
	f.measure(func(*meter) { f.meter = newMeter() })
	return m
}

// timed measures a job. One that met a crash counts neither way.
func (f *fleet) timed(kind string, job func() error) {
	begun := f.now()
	err := job()
	f.measure(func(m *meter) {
		if err == nil {
			m.waits[kind] = append(m.waits[kind], f.now()-begun)
		} else if err != errCrashed { //nolint:errorlint // One that is wrapped has reached a live server's client.
			m.failures = append(m.failures, err)
		}
	})
}

func (m *meter) perSecond(n int) float64 { return float64(n) / m.span.Seconds() }

// peakIndexReads is the most in any one second.
func (m *meter) peakIndexReads() (peak int) {
	for i, at := range m.indexReads {
		end, _ := slices.BinarySearch(m.indexReads, at+time.Second)
		peak = max(peak, end-i)
	}
	return peak
}

// millis returns a quantile of the waits of a kind of job.
func (m *meter) millis(kind string, quantile float64) float64 {
	waits := slices.Sorted(slices.Values(m.waits[kind]))
	return waits[int(quantile*float64(len(waits)-1))].Seconds() * 1000
}

func most(byName map[string]int) int {
	return slices.Max(append(slices.Collect(maps.Values(byName)), 0))
}

func total(byName map[string]int) (sum int) {
	for _, n := range byName {
		sum += n
	}
	return sum
}

// ranInChild runs the calling test in the simulator, unless this process is that.
func ranInChild(t *testing.T) bool {
	if *isChild {
		return false
	}
	long.Test(t)
	if testing.Short() {
		t.Skip("a fleet takes up to half a minute")
	}
	t.Parallel()
	out, err := runChild(t.Context(), simulator(), t.Name(), "-test.v", fmt.Sprint("-first=", *first))
	t.Log(out)
	if err != nil {
		t.Error(err)
	}
	return true
}
