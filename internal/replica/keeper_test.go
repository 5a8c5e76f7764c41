package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

type handler = func(context.Context, cluster.Member, []byte) ([]byte, error)

// A mesh is a crowd of readers in two zones, between which only loans pass. One writer is outside it.
type mesh struct {
	t      *testing.T
	store  *buckettest.Memory
	writer *server
	nodes  []*node
	// old are in one pack, which is about half of a cache.
	old   []blob
	calls atomic.Int64

	mu sync.Mutex
}

type node struct {
	replica.Peers
	*server
	mesh   *mesh
	number int
	// These belong to the mesh's lock.
	isKeeper, isGone bool
	lend             handler

	// isStill keeps it from following the log, and isOlder has it behave as an earlier release.
	isStill, isOlder atomic.Bool
	charged          atomic.Int64
}

const meshCacheBytes = 48 << 20

func (n *node) Self() cluster.Member { return cluster.Member{Name: fmt.Sprint("s", n.number)} }

func (m *mesh) those(suits func(*node) bool) (some []*node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.isGone || !suits(n) })
}

func (m *mesh) members(suits func(*node) bool) (members []cluster.Member) {
	for _, n := range m.those(suits) {
		members = append(members, n.Self())
	}
	return members
}

func (m *mesh) change(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (n *node) Rank(string) []cluster.Member { return n.mesh.members(func(*node) bool { return true }) }

func (n *node) WarmPeers(name string) []cluster.Member {
	return n.mesh.members(func(other *node) bool { return !strings.HasSuffix(name, "keepers") || other.isKeeper })
}

func (n *node) SetWarm(name string, warm bool) {
	if strings.HasSuffix(name, "keepers") && !n.isOlder.Load() {
		n.mesh.change(func() { n.isKeeper = warm })
	}
}

func (n *node) Handle(name string, h handler) {
	if name == "loan" {
		n.mesh.change(func() { n.lend = h })
	}
}

func (n *node) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	var lend handler
	n.mesh.those(func(other *node) bool {
		if other.Self() == to {
			lend = other.lend
		}
		return false
	})
	if name != "loan" || lend == nil {
		return nil, cluster.ErrUnreachable
	}
	n.mesh.calls.Add(1)
	return lend(ctx, n.Self(), body)
}

func (n *node) isNear(other *node) bool { return n.number%2 == other.number%2 }

type chargedMeter struct {
	cost.Free
	bytes *atomic.Int64
}

func (m chargedMeter) Work(bytes int64) error {
	m.bytes.Add(bytes)
	return nil
}

func (n *node) start() {
	t := n.mesh.t
	n.server = &server{t: t, store: n.mesh.store.Client(), dir: t.TempDir(), metrics: prometheus.NewRegistry()}
	n.cache = must(cache.Open(n.dir, meshCacheBytes))
	n.set = propose.New(replica.Config{
		Bucket: n.store, Cache: n.cache, Peers: n, Metrics: n.metrics,
		Neighbours: func() []cluster.Member { return n.mesh.members(n.isNear) },
		Account: func(ctx context.Context, owner string) (context.Context, func()) {
			if owner != "acme" {
				t.Errorf("the work is charged to %q", owner)
			}
			return cost.With(ctx, chargedMeter{bytes: &n.charged}), func() {}
		},
	}, propose.Config{})
	n.Proposer = n.set.Open(testRepo)
	t.Cleanup(func() {
		n.set.Close()
		n.cache.Close()
	})
}

// inMesh tells a story once the log is busy. Prepare, unless nil, comes before that.
func inMesh(t *testing.T, servers int, prepare func(*mesh), story func(*testing.T, *mesh)) {
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{t: t, store: buckettest.NewMemory()}
		m.writer = start(t, m.store)
		for i := range 250 {
			m.old = append(m.old, newBlob(byte(i), 32<<10))
		}
		m.writer.pushPack(m.old[0], packOf(m.old))
		for i := range servers {
			m.nodes = append(m.nodes, &node{Peers: m.writer.peers, mesh: m, number: i})
		}
		for _, n := range m.nodes {
			n.start()
		}
		if prepare != nil {
			prepare(m)
		}
		m.pass(10)
		story(t, m)
	})
}

func packOf(blobs []blob) []byte {
	var out bytes.Buffer
	w := must(pack.NewWriter(&out, len(blobs), nil))
	for _, b := range blobs {
		must(0, w.Add(b.object(), b.body))
	}
	must(0, w.Close())
	return out.Bytes()
}

// pass lets some seconds go by, each with an entry and a request to every server.
func (m *mesh) pass(seconds int) {
	for range seconds {
		m.writer.tick()
		for _, n := range m.those(func(n *node) bool { return !n.isStill.Load() }) {
			n.confirm().Release()
		}
		time.Sleep(time.Second)
	}
}

func (m *mesh) keepers() []*node { return m.those(func(n *node) bool { return n.isKeeper }) }

// asker returns a server that is no keeper, and the keepers of its zone.
func (m *mesh) asker() (*node, []*node) {
	asker := m.those(func(n *node) bool { return !n.isKeeper })[0]
	return asker, slices.DeleteFunc(m.keepers(), func(n *node) bool { return !n.isNear(asker) })
}

// borrow reads some blobs as a request does, and returns how long that took.
func (n *node) borrow(blobs ...blob) time.Duration {
	n.t.Helper()
	snapshot, begun := n.confirm(), time.Now()
	defer snapshot.Release()
	objects := snapshot.WithShortcut(n.t.Context(), snapshot.Objects(n.t.Context()))
	for _, b := range blobs {
		if _, body, err := objects.Read(b.id()); err != nil || !bytes.Equal(body, b.body) {
			n.t.Fatalf("read %d bytes: %v", len(body), err)
		}
	}
	return time.Since(begun)
}

func pause(ctx context.Context, _ cluster.Member, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestEachZoneHasTwoKeepersWithNoOtherRole(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		// Each in turn takes a role, since the first two and the last have one.
		for range 3 {
			asker, near := m.asker()
			ranked := asker.Rank("")
			hasRole := func(n *node) bool { return slices.Contains(ranked[:2], n.Self()) || n.Self() == ranked[len(ranked)-1] }
			if all := m.keepers(); len(all) != 4 || len(near) != 2 || slices.ContainsFunc(all, hasRole) {
				t.Fatalf("the keepers are %v, of %v", asker.WarmPeers("keepers"), ranked)
			}
			m.change(func() {
				i := slices.Index(m.nodes, near[0])
				m.nodes = slices.Insert(slices.Delete(m.nodes, i, i+1), 0, near[0])
			})
			m.pass(3)
			if held := near[0].metric("kedge_keeper_held_bytes"); held > 0 {
				t.Errorf("a keeper that was replaced holds %d bytes", held)
			}
		}
	})
}

func TestSmallClusterHasNoKeeper(t *testing.T) {
	inMesh(t, 8, nil, func(t *testing.T, m *mesh) {
		m.nodes[5].borrow(m.old[100])
		held := slices.ContainsFunc(m.nodes, func(n *node) bool { return n.metric("kedge_keeper_held_bytes") > 0 })
		if len(m.keepers()) > 0 || held || m.calls.Load() > 0 {
			t.Errorf("%d keepers, and %d calls", len(m.keepers()), m.calls.Load())
		}
	})
}

func TestServerOfAnEarlierReleaseIsNeverAsked(t *testing.T) {
	older := func(m *mesh) {
		for _, n := range m.nodes[1:] {
			n.isOlder.Store(true)
		}
	}
	inMesh(t, 24, older, func(t *testing.T, m *mesh) {
		m.nodes[0].borrow(m.old[100])
		if m.calls.Load() > 0 {
			t.Errorf("%d calls", m.calls.Load())
		}
	})
}

func TestKeepersOfTheZoneLendInTurnWithoutReading(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		asker, near := m.asker()
		asker.borrow(m.old[0]) // It opens the pack.
		reads := []*atomic.Int64{asker.count(packReads), near[0].count(packReads), near[1].count(packReads)}
		before := m.calls.Load()
		for i := 1; i <= 10; i++ {
			asker.borrow(m.old[20*i])
		}
		for _, n := range near {
			if served := n.metric("kedge_keeper_served_total"); served < 5 || n.charged.Load() < 4*32<<10 {
				t.Errorf("a keeper has served %d calls, and charged %d bytes", served, n.charged.Load())
			}
		}
		if calls := m.calls.Load() - before; calls != 10 || slices.ContainsFunc(reads, func(n *atomic.Int64) bool { return n.Load() > 0 }) {
			t.Errorf("%d calls, and %d, %d and %d reads", calls, reads[0].Load(), reads[1].Load(), reads[2].Load())
		}
	})
}

func TestColdServerIsNoKeeperUntilItHasRead(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		_, near := m.asker()
		first := near[0]
		m.change(func() { first.isGone = true })
		m.pass(3)
		_, successors := m.asker()
		// It returns with an empty disk.
		first.set.Close()
		first.start()
		letGo := first.holdBack(packReads)
		m.change(func() { first.isGone, first.isKeeper = false, false })
		m.pass(7)
		if _, now := m.asker(); len(successors) != 2 || !slices.Equal(now, successors) {
			t.Errorf("while it was cold, the keepers were %v", first.WarmPeers("keepers"))
		}
		letGo()
		m.pass(3)
		if _, now := m.asker(); !slices.Equal(now, near) {
			t.Errorf("once it was warm, the keepers were %v", first.WarmPeers("keepers"))
		}
	})
}

func TestClonesPushNothingOutOfAKeeper(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		asker, near := m.asker()
		for i := range 3 {
			large := m.writer.push(newBlob(byte(i), meshCacheBytes/2+i))
			for _, n := range near {
				n.serves(large)
			}
		}
		reads := []*atomic.Int64{near[0].count(packReads), near[1].count(packReads)}
		for i := range 12 {
			asker.borrow(m.old[20*i])
		}
		if read := reads[0].Load() + reads[1].Load(); read > 0 || m.calls.Load() < 10 {
			t.Errorf("the keepers made %d reads for %d calls", read, m.calls.Load())
		}
	})
}

func TestPackThatCannotBeReadKeepsNoOtherFromBeingHeld(t *testing.T) {
	unreadable := func(m *mesh) {
		fresh := []blob{newBlob(1, 100<<10), newBlob(2, 100<<10), newBlob(3, 100<<10)}
		m.writer.pushPack(fresh[0], packOf(fresh))
		at := m.writer.confirm()
		defer at.Release()
		for _, n := range m.nodes {
			n.when(func(c buckettest.Call) bool { return c.Key == at.Packs[1].Link.Key },
				func(context.Context, func() error) error { return errStore })
		}
	}
	inMesh(t, 24, unreadable, func(t *testing.T, m *mesh) {
		if keepers := m.keepers(); len(keepers) != 4 || keepers[0].metric("kedge_keeper_held_bytes") < len(m.old)*32<<10 {
			t.Errorf("%d keepers, or the older pack is not held", len(keepers))
		}
	})
}

func TestFailedKeeperCostsLittle(t *testing.T) {
	dead := func(context.Context, cluster.Member, []byte) ([]byte, error) { return nil, cluster.ErrUnreachable }
	garbled := func(context.Context, cluster.Member, []byte) ([]byte, error) { return []byte("nonsense"), nil }
	for name, test := range map[string]struct {
		fault       handler
		keepers     int
		most        time.Duration
		hedges, bad int
	}{
		"one is paused":   {pause, 1, 30 * time.Millisecond, 1, 0},
		"both are paused": {pause, 2, 160 * time.Millisecond, 1, 0},
		"one is dead":     {dead, 1, 0, 0, 0},
		"both are dead":   {dead, 2, 0, 0, 0},
		"one is garbled":  {garbled, 1, 0, 0, 1},
	} {
		inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
			asker, near := m.asker()
			for _, n := range near[:test.keepers] {
				n.Handle("loan", test.fault)
			}
			var took time.Duration
			for i := range 6 {
				took += asker.borrow(m.old[40*i], m.old[40*i+20])
			}
			hedges, bad := asker.metric("kedge_keeper_hedges_total"), asker.metric("kedge_keeper_bad_answers_total")
			if took > test.most || hedges != test.hedges || bad != test.bad {
				t.Errorf("%s: six requests took %v, with %d hedges and %d bad answers", name, took, hedges, bad)
			}
		})
	}
}

func TestKeeperThatIsBehindAnswersAtOnce(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		asker, near := m.asker()
		for _, n := range near {
			n.holdBack(func(buckettest.Call) bool { return true })
		}
		fresh := []blob{newBlob(1, 900<<10), newBlob(2, 900<<10)}
		m.writer.pushPack(fresh[0], packOf(fresh))
		if took := asker.borrow(fresh...); took > 0 || m.calls.Load() == 0 {
			t.Errorf("it took %v, with %d calls", took, m.calls.Load())
		}
	})
}

// loanOf asks a keeper for a blob, as a borrower at a snapshot would.
func (n *node) loanOf(repo wal.Repo, at *replica.Snapshot, b blob) (loan pack.Answer, err error) {
	question := must(cbor.Marshal(map[int]any{1: repo, 2: at.Born, 3: at.Generation, 4: []pack.Want{{ID: b.id(), Parts: pack.PartBody}}}))
	answer, err := n.Call(n.t.Context(), n.Self(), "loan", question)
	if err != nil {
		return loan, err
	}
	return loan, cbor.Unmarshal(answer, &loan)
}

func TestKeeperLendsOnlyWhatItsRepositoryServes(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		keeper, secret := m.keepers()[0], m.writer.push(newBlob(1, 1000))
		lent := func(repo wal.Repo) bool {
			at := m.writer.confirm()
			defer at.Release()
			loan, _ := keeper.loanOf(repo, at, secret)
			return len(loan.Lent) > 0
		}
		m.pass(1)
		if !lent(testRepo) { // Its body is now in the keeper's cache.
			t.Fatal("a stored object is not lent")
		}
		other := m.writer.set.Open("acme/other")
		defer other.Close()
		elsewhere := *m.writer
		elsewhere.Proposer = other
		elsewhere.push(newBlob(2, 1000))
		opened := keeper.set.Open("acme/other")
		defer opened.Close()
		must(opened.Confirm(t.Context())).Release()
		if lent("acme/other") || lent("acme/unknown") {
			t.Error("it is lent for another repository")
		}

		keeper.isStill.Store(true)
		m.writer.log(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: secret.ref(), Old: secret.id()}}}})
		m.pass(int(retain/time.Second) + 2)
		m.writer.gc()
		at := m.writer.confirm()
		defer at.Release()
		if !errors.Is(read(at.Objects(t.Context()), secret), pack.ErrMissing) {
			t.Fatal("it was not collected")
		}
		if lent(testRepo) {
			t.Error("it is lent by a keeper that has not heard of its removal")
		}
		keeper.confirm().Release()
		if lent(testRepo) {
			t.Error("it is lent after its removal")
		}
	})
}

func TestKeeperLendsNothingThatIsWithheld(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		keeper, secret, before := m.keepers()[0], newBlob(1, 1000), m.writer.confirm()
		defer before.Release()
		link := must(bucket.Write(t.Context(), m.store, testRepo.NewKey(before.Generation, wal.KindPack), secret.pack()))
		m.writer.log(wal.Entry{Withhold: &wal.Withhold{Pack: &wal.Pack{Link: link}}})
		at := keeper.confirm()
		defer at.Release()
		must(0, read(at.OrWithheld(t.Context(), nil), secret)) // Its body is now in the keeper's cache.
		if loan, err := keeper.loanOf(testRepo, at, secret); err != nil || len(loan.Lent) > 0 {
			t.Errorf("it lent %d objects: %v", len(loan.Lent), err)
		}
	})
}

func TestKeeperThatWaitsForTheBucketAnswersInTimeAndTakesBoundedWork(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		keeper := m.keepers()[0]
		defer keeper.holdBack(packReads)()
		fresh := []blob{newBlob(1, 900<<10), newBlob(2, 900<<10)}
		m.writer.pushPack(fresh[0], packOf(fresh))
		at := keeper.confirm()
		defer at.Release()
		var calls sync.WaitGroup
		begun := time.Now()
		for range 100 {
			calls.Go(func() { _, _ = keeper.loanOf(testRepo, at, fresh[0]) })
		}
		calls.Wait()
		served, refused := keeper.metric("kedge_keeper_served_total"), keeper.metric("kedge_keeper_refused_total")
		if took := time.Since(begun); served != 64 || refused != 36 || took > 120*time.Millisecond {
			t.Errorf("it served %d and refused %d, in %v", served, refused, took)
		}
	})
}

func TestKeeperLeavesTheEntriesOfANewRepackToSettle(t *testing.T) {
	inMesh(t, 24, nil, func(t *testing.T, m *mesh) {
		keeper, data := m.keepers()[0], packOf(m.old)
		snap := m.writer.confirm()
		defer snap.Release()
		link := must(bucket.Write(t.Context(), m.store, testRepo.NewKey(snap.Generation, wal.KindPack), data))
		output := &wal.Pack{Link: link, Repacked: true}
		e := wal.Entry{Repack: &wal.Repack{Inputs: []string{snap.Packs[0].Link.Name()}, Outputs: []*wal.Pack{output}}}
		must(0, e.AttachTail(output, must(pack.Open(data)), bytes.NewReader(data)))
		m.writer.log(e)
		m.pass(10)
		early := keeper.metric("kedge_keeper_held_bytes")
		m.pass(25)
		if late := keeper.metric("kedge_keeper_held_bytes"); early > len(data)/4 || late < len(data)*9/10 {
			t.Errorf("of %d bytes it holds %d after 10 s, and %d after 35", len(data), early, late)
		}
	})
}
