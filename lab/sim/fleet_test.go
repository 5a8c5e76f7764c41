package sim

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/repo/maintain"
)

// Traffic is agents at work on one repository. Each pushes its own branch again and again,
// replacing what it pushed before, and each push is fetched through another server.
type traffic struct {
	*fleet
	// balanced is the servers that get requests.
	balanced []cluster.Member
	main     git.ID
	// idle has the agents that are not pushing, the longest idle first. It belongs to the world's lock.
	idle   []*agent
	agents int
}

type agent struct {
	branch string
	tip    git.ID
}

const (
	// An agent is used again once minIdleAgents others are idle.
	minIdleAgents = 200
	// One push in largeEvery is of largeFileBytes, and the others of up to smallFileBytes.
	smallFileBytes = 4 << 10
	largeFileBytes = 300 << 10
	largeEvery     = 200
	// The default branch has commits of historyFileBytes each.
	historyFileBytes = 32 << 10
)

// newTraffic pushes a history, and has every server read it.
func (f *fleet) newTraffic(commits int) *traffic {
	t := &traffic{fleet: f, balanced: f.members}
	d, all := f.dice("history"), new(change)
	for i := range commits {
		c := newChange(fmt.Sprint(i), randomFile(d, historyFileBytes), all.id).sendingFile()
		all = &change{id: c.id, sent: append(all.sent, c.sent...)}
	}
	t.main = all.id
	must(0, f.node(f.members[0]).push(git.DefaultBranch, git.ID{}, all))
	var readers sync.WaitGroup
	for _, m := range f.members {
		readers.Go(func() { must(0, f.node(m).read(git.ID{}, t.main)) })
	}
	readers.Wait()
	// Dice depend on the time, so a round one gives every run and every build the same requests.
	time.Sleep(2*time.Second - f.now())
	return t
}

// anyNode is the load balancer.
func (t *traffic) anyNode(d dice) (n *node) {
	for range 10 {
		if n = t.node(pick(d, t.balanced...)); n.alive.Err() == nil {
			break
		}
	}
	return n
}

// fetch is Git's two requests: for the refs, and for the objects.
func (t *traffic) fetch(d dice, has, want git.ID) error {
	n := t.anyNode(d)
	if err := n.read(has); err != nil {
		return err
	}
	return n.read(has, want)
}

// loop is an agent's listing and push, and the fetch of that push.
func (t *traffic) loop(d dice) {
	t.mu.Lock()
	t.agents++
	a := &agent{branch: fmt.Sprint("refs/heads/agent/", t.agents)}
	if len(t.idle) >= minIdleAgents {
		a = t.idle[0]
		t.idle = t.idle[1:]
	}
	t.mu.Unlock()
	size := 64 + d.IntN(smallFileBytes)
	if d.IntN(largeEvery) == 0 {
		size = largeFileBytes
	}
	c := newChange(a.branch, randomFile(d, size), t.main).sendingFile()
	t.timed("loop", func() error {
		n := t.anyNode(d)
		if err := n.read(t.main); err != nil {
			return err
		}
		if err := n.push(a.branch, a.tip, c); err != nil {
			return err
		}
		err := t.fetch(d, t.main, c.id)
		t.mu.Lock()
		defer t.mu.Unlock()
		a.tip = c.id
		t.idle = append(t.idle, a)
		return err
	})
}

func (t *traffic) clone(d dice) {
	t.timed("clone", func() error { return t.fetch(d, git.ID{}, t.main) })
}

// A bill is what a fleet uses in one phase, and how long its clients wait.
type bill struct {
	bucketRequestsPerSecond, peakIndexReads float64
	bucketReadMB, bucketWrittenMB           float64
	peerMB, busiestSenderMB                 float64
	// busiestZoneMB has come from the bucket and from other zones, and followerMB from anywhere, the blocks that it owns aside.
	busiestZoneMB, followerMB                    float64
	loopP50Millis, loopP99Millis, cloneP90Millis float64
}

func (m *meter) bill(follower cluster.Member) bill {
	mb := func(bytes int) float64 { return float64(bytes) / 1e6 }
	return bill{
		m.perSecond(m.requests), float64(m.peakIndexReads()),
		mb(m.readBytes), mb(m.writtenBytes),
		mb(total(m.sent)), mb(most(m.sent)),
		mb(slices.Max(m.intoZone[:])), mb(max(0, m.received[follower.Name]-m.passedOn[follower.Name])),
		m.millis("loop", 0.5), m.millis("loop", 0.99), m.millis("clone", 0.9),
	}
}

// TestFleet holds 64 servers to what they use today: each figure, with its cost, is about the worst of nine seeds.
// When a change moves one for a good reason, put the new one here and in journal/measurements/fleet-simulation.md.
func TestFleet(t *testing.T) {
	if ranInChild(t) {
		return
	}
	const (
		servers, loopsPerSecond, clonesPerSecond = 64, 100, 4
		historyCommits                           = 64
		maxSenderPercent                         = 15
		phase                                    = 10 * time.Second
	)
	inFleet(t, servers, 0, func(f *fleet) {
		traffic := f.newTraffic(historyCommits)
		stopLoops, stopClones := f.arrive("loops", loopsPerSecond, traffic.loop), f.arrive("clones", clonesPerSecond, traffic.clone)
		defer stopLoops()
		defer stopClones()
		time.Sleep(phase / 2)
		// The follower gets no more requests. It feeds nobody, and reads the index for nobody.
		follower := f.members[servers/2]
		traffic.balanced = slices.DeleteFunc(slices.Clone(f.members), func(m cluster.Member) bool { return m == follower })

		var tenth []cluster.Member
		for some := range slices.Chunk(f.members, 10) {
			tenth = append(tenth, some[0]) // The committer is among them.
		}
		// What a fix costs is added after the slack, so that a new loss need be no larger to be caught (journal/measurements/fleet-simulation.md).
		// The receiver of each push reads the index once more.
		fixes := func(readMB, zoneMB float64) bill {
			return bill{
				bucketRequestsPerSecond: loopsPerSecond, peakIndexReads: loopsPerSecond,
				bucketReadMB: readMB, busiestZoneMB: zoneMB,
			}
		}
		for _, p := range []struct {
			name        string
			event       func()
			today, cost bill
		}{
			{"steady, with a repack", func() {}, bill{490, 540, 49, 13.5, 235, 26.5, 24, 3.4, 96, 255, 26}, fixes(9, 4)},
			{"a collection", func() {
				primary := f.node(f.members[0])
				must(primary.upkeep.GC(primary.alive, repo, maintain.Options{}, func(string) {}))
			}, bill{560, 540, 81, 26.5, 810, 40, 36, 0.5, 96, 313, 26}, fixes(10, 5)},
			{"a tenth restart cold", func() { f.restart(tenth) }, bill{640, 530, 64, 14.5, 305, 26, 32, 0.5, 97, 315, 40}, fixes(12, 4)},
			{"all restart cold", func() { f.restart(f.members) }, bill{560, 540, 87, 13.5, 775, 42.5, 40, 0.1, 98, 416, 49}, fixes(10, 4)},
			{"after that", func() {}, bill{500, 530, 47, 15, 241, 25, 25, 0.1, 95, 255, 38}, fixes(11, 5)},
		} {
			m := f.during(phase, p.event)
			used := m.bill(follower)
			// Each server reads the counter once a tick, and one raises it. That is billed as for the default window.
			used.bucketRequestsPerSecond += (servers + 1) / age.NewClock(nil, 24*time.Hour).Interval().Seconds()
			checkBill(f.t, p.name, used, p.today, p.cost)
			if percent := 100 * float64(most(m.sent)) / float64(total(m.sent)); percent > maxSenderPercent {
				f.t.Errorf("%s: one server sent %.1f%% of the bytes between peers, want at most %d%%", p.name, percent, maxSenderPercent)
			}
			if len(m.failures) > 0 {
				f.t.Errorf("%s: %d requests to live servers failed, such as: %v", p.name, len(m.failures), m.failures[0])
			}
			if done := m.perSecond(len(m.waits["loop"])); done < loopsPerSecond*0.8 {
				f.t.Errorf("%s: %.0f loops a second were done, want about %d", p.name, done, loopsPerSecond)
			}
		}
	})
}

// slack covers the changes of timing that any edit brings.
const slack = 1.25

func checkBill(t *testing.T, phase string, got, today, cost bill) {
	t.Logf("%s: %.4v", phase, got)
	gotFigures, todayFigures, costFigures := reflect.ValueOf(got), reflect.ValueOf(today), reflect.ValueOf(cost)
	for i := range gotFigures.NumField() {
		limit := todayFigures.Field(i).Float()*slack + costFigures.Field(i).Float()
		if got := gotFigures.Field(i).Float(); got > limit {
			t.Errorf("%s: %s is %.4g, want at most %.4g", phase, gotFigures.Type().Field(i).Name, got, limit)
		}
	}
}

const (
	// maxIndexReads is what the manual promises: the servers' shares, and the root's reads for the others.
	maxIndexReads = 3340
	// stampedeReads is how many more there may be when the root fails.
	stampedeReads = 1000
	// unshared is so many direct reads that no server asks a peer.
	unshared = math.MaxInt32
)

// readFlatOut measures clients that list the refs without a pause, beside a few pushes.
func readFlatOut(t *testing.T, servers, directReads int, event func(*fleet)) (m *meter) {
	const clientsPerServer, span = 4, 3 * time.Second / 2
	inFleet(t, servers, directReads, func(f *fleet) {
		traffic := f.newTraffic(1)
		defer f.arrive("loops", 10, traffic.loop)()
		end := f.now() + time.Second/2 + span
		var clients sync.WaitGroup
		for i := range servers * clientsPerServer {
			clients.Go(func() {
				n := f.node(f.members[i%servers])
				for d := f.dice(fmt.Sprint(i)); sleep(n.alive, d.between(0, 2*time.Millisecond)) == nil && f.now() < end; {
					f.timed("read", func() error { return n.read(git.ID{}) })
				}
			})
		}
		time.Sleep(time.Second / 2)
		m = f.during(span, func() { event(f) })
		clients.Wait()
	})
	t.Logf("%d servers: %.0f reads a second, p50 %.1f ms, p99 %.1f ms; at most %d of the index; the busiest is called %.0f times a second",
		servers, m.perSecond(len(m.waits["read"])), m.millis("read", 0.5), m.millis("read", 0.99), m.peakIndexReads(), m.perSecond(most(m.calls)))
	if len(m.failures) > 0 {
		t.Errorf("%d reads failed, such as: %v", len(m.failures), m.failures[0])
	}
	return m
}

func TestReadsGrowWithTheFleetAndThoseOfTheIndexDoNot(t *testing.T) {
	if ranInChild(t) {
		return
	}
	perServer := map[int]int{}
	for _, servers := range []int{2, 8, 40, 400} {
		m := readFlatOut(t, servers, 0, func(*fleet) {})
		if peak := m.peakIndexReads(); peak > maxIndexReads {
			t.Errorf("%d servers read the index %d times in a second, want at most %d", servers, peak, maxIndexReads)
		}
		perServer[servers] = len(m.waits["read"]) / servers
	}
	if perServer[400] < perServer[40]*3/4 {
		t.Errorf("each of 400 servers answers %d reads, want nearly the %d of each of 40", perServer[400], perServer[40])
	}
}

// What one server does when its peer fails, all the others do too.
func TestFleetDoesNotStampedeWhenItsReaderFails(t *testing.T) {
	if ranInChild(t) {
		return
	}
	for name, fail := range map[string]func(*node){
		"paused": func(n *node) { n.pause(time.Second) },
		"killed": (*node).crash,
	} {
		t.Run(name, func(t *testing.T) {
			m := readFlatOut(t, 100, 0, func(f *fleet) { fail(f.node(f.members[len(f.members)-1])) })
			if peak := m.peakIndexReads(); peak > maxIndexReads+stampedeReads {
				t.Errorf("the index was read %d times in a second, want at most %d", peak, maxIndexReads+stampedeReads)
			}
			if wait := m.millis("read", 0.99); wait > 100 {
				t.Errorf("the p99 of reads is %.0f ms, want at most 100", wait)
			}
		})
	}
}

func TestSmallFleetHardlyNoticesSharing(t *testing.T) {
	if ranInChild(t) {
		return
	}
	measure := func(directReads int) (m *meter) {
		inFleet(t, 8, directReads, func(f *fleet) {
			traffic := f.newTraffic(1)
			defer f.arrive("loops", 250, traffic.loop)()
			defer f.arrive("clones", 8, traffic.clone)()
			time.Sleep(2 * time.Second)
			m = f.during(time.Minute, func() {})
		})
		t.Logf("%d direct reads: loop p50 %.1f ms, p99 %.1f ms; %.0f requests a second, at most %d of the index",
			directReads, m.millis("loop", 0.5), m.millis("loop", 0.99), m.perSecond(m.requests), m.peakIndexReads())
		return m
	}
	// Few of its reads are shared, so the two differ only by chance, and by about 0.4%.
	shared, direct := measure(0), measure(unshared)
	ratio := shared.millis("loop", 0.5) / direct.millis("loop", 0.5)
	t.Logf("with sharing the median loop takes %.4f times as long", ratio)
	if float64(shared.requests) > 1.02*float64(direct.requests) || ratio > 1.02 {
		t.Error("at the reference load, 8 servers are slower or make more requests than if each read for itself")
	}
}
