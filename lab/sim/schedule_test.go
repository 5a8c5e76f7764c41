package sim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// recoveryTime outlasts every pause, late write and timeout of a storm.
	recoveryTime = 45 * time.Second
	// calmTime bounds a push or a read once the faults have stopped.
	calmTime = 3 * time.Second
	// peerlessWrites bounds, in writes, a push that races a busy committer.
	peerlessWrites = 12
	peerlessSlack  = 500 * time.Millisecond
)

// run is one schedule.
func (w *world) run() {
	if w.redirects() {
		w.runRedirects()
		return
	}
	if w.strays() {
		w.runStraying()
		return
	}
	if w.keepsListings() {
		w.runKeptListings()
		return
	}
	if w.lands() {
		w.landings = w.newClient("founder").beginLandings()
	}
	if w.hasGates() {
		w.gates = w.newClient("founder").beginGates()
	}
	if w.purges() {
		w.leaks = w.newClient("founder").beginLeaks()
	}
	if w.restores {
		backup := w.backUpDuringStorm()
		w.weatherStorm()
		w.referee.restore(<-backup)
		w.era = "-restored"
	}
	forks := w.weatherStorm()
	time.Sleep(recoveryTime)
	c := w.newClient("calm")
	if w.restores {
		c.checkFenced()
	}
	c.checkProgress()
	if w.expiry > 0 {
		// Else the last collections would make new garbage.
		c.promptly(calmTime, "an end to expiry", func() error { return c.change(c.anyServer(c.d), configure(0)) })
	}
	if w.lands() {
		c.checkLandings(w.landings)
	}
	if w.hasGates() {
		c.checkGates(w.gates)
	}
	if w.purges() {
		c.checkLeaks(w.leaks)
	}
	if kind, ok := w.dropsFile(); ok {
		c.checkDropped(kind)
	}
	if w.peerless {
		c.raceBusyCommitter()
	}
	c.checkBucket(forks)
	w.checkIdle()
	for _, m := range w.machines {
		m.server.Load().crash()
	}
	w.stragglers.Wait()
	time.Sleep(recoveryTime) // Any goroutine that is left after this fails the test.
}

func (w *world) weatherStorm() (forks []*fork) {
	ctx, cancel := context.WithTimeout(context.Background(), w.storm)
	defer cancel()
	w.stormy.Store(true)
	var actors sync.WaitGroup
	actors.Go(func() { w.injectFaults(ctx) })
	for i := range w.clients {
		actors.Go(func() { w.newClient(fmt.Sprint("c", i)).work(ctx) })
	}
	for i := range 2 {
		actors.Go(func() { w.newClient(fmt.Sprint("operator", i)).collect(ctx) })
	}
	for i := 0; w.sweeps() && i < 4; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("cloner", i)).cloneSlowly(ctx) })
	}
	for i := 0; w.seals() && i < 2; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("cloner", i)).cloneAround(ctx) })
	}
	if w.scatters() {
		actors.Go(func() { w.newClient("scatterer").scatterAround(ctx) })
	}
	for i := 0; w.lands() && i < landers; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("lander", i)).landAround(ctx, w.landings) })
	}
	for i := 0; w.hasGates() && i < landers; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("gater", i)).gateAround(ctx, w.gates) })
	}
	for i := 0; w.hasCopies() && i < 3; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("proxy", i)).pushCopies(ctx) })
	}
	for i := 0; w.isCrowded() && i < 2; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("rush", i)).rush(ctx) })
	}
	for i := 0; w.purges() && i < 2; i++ {
		actors.Go(func() { w.newClient(fmt.Sprint("leaker", i)).leakAround(ctx, w.leaks) })
	}
	if w.triesAppendices() {
		actors.Go(func() { w.newClient("leaky rush").leakInRushes(ctx, w.leaks) })
	}
	if w.purges() {
		actors.Go(func() { w.newClient("purger").purgeAround(ctx, w.leaks) })
	}
	if w.derives() {
		actors.Go(func() { w.newClient("deriver").deriveAround(ctx) })
	}
	if w.expiry > 0 {
		actors.Go(func() { w.newClient("administrator").administer(ctx) })
		actors.Go(func() { w.newClient("waverer").waver(ctx) })
	}
	if w.forks {
		actors.Go(func() { forks = w.newClient("forker").forkAround(ctx) })
	}
	if w.recovers {
		actors.Go(func() { forks = w.newClient("recoverer").recoverAround(ctx) })
	}
	<-ctx.Done()
	w.stormy.Store(false)
	w.clearFaults()
	actors.Wait()
	return forks
}

// promptly fails unless do succeeds within a limit.
func (w *world) promptly(limit time.Duration, what string, do func() error) {
	begun := w.now()
	if err := do(); err != nil || w.now()-begun > limit {
		w.violation("with no fault about, %s took %v: %v", what, w.now()-begun, err)
	}
}

// ownPush returns a push that nothing can refuse.
func (c *client) ownPush() *attempt {
	c.pushes++
	a := &attempt{name: fmt.Sprint(c.name, ".", c.pushes)}
	name := "refs/heads/" + c.name
	old := c.referee.present().refs[name]
	a.leansOn, a.brings = old, newChange(a.name, randomFile(c.d, 64), old).sendingFile()
	a.updates = []wal.Update{{Name: name, Old: old, New: a.brings.id}}
	return a
}

func (c *client) checkProgress() {
	for _, m := range c.machines {
		s := m.server.Load()
		c.promptly(calmTime, "a read on "+s.Name, func() error { return c.read(s) })
		c.promptly(calmTime, "a push through "+s.Name, func() error { return c.push(s, c.ownPush()) })
	}
}

// raceBusyCommitter pushes through a server that reaches no peer, while the
// committer's swaps run back to back, so that no race against it can be won.
func (c *client) raceBusyCommitter() {
	busy, lonely := c.machines[0].server.Load(), c.machines[c.servers-1].server.Load()
	lonely.isolate(time.Hour)
	ctx, cancel := context.WithCancel(context.Background())
	var load sync.WaitGroup
	for i := range 6 {
		load.Go(func() {
			for other := c.newClient(fmt.Sprint("load", i)); sleep(ctx, other.d.between(0, c.writeTime)) == nil; {
				other.propose(busy, wal.Entry{Touch: &wal.Touch{}})
			}
		})
	}
	time.Sleep(8 * c.writeTime)
	// The first push also has to find out that no peer answers.
	c.promptly(calmTime, "a first peerless push", func() error { return c.push(lonely, c.ownPush()) })
	for range 2 {
		for _, m := range c.machines[:c.servers-1] {
			c.inject(lastingFault{suspects, lonely.Name, m.Name}, time.Hour)
		}
		c.promptly(peerlessWrites*c.writeTime+peerlessSlack, "a peerless push", func() error { return c.push(lonely, c.ownPush()) })
	}
	cancel()
	load.Wait()
	c.clearFaults()
	c.count("peerless race", 1)
}

// checkBucket verifies the repository from a cold start, before and after all
// garbage has expired and been collected.
func (c *client) checkBucket(forks []*fork) {
	m := c.machines[c.servers-1]
	for range 2 {
		m.server.Load().crash()
		c.boot(m)
		s := m.server.Load()
		c.promptly(calmTime, "a cold read", func() error { return c.read(s) })
		s.verify(repo)
		for _, f := range forks {
			c.promptly(calmTime, "a cold read of "+string(f.repo), func() error { return c.readFork(s, f) })
			s.verify(f.repo)
		}
		time.Sleep(c.retain + 2*time.Second)
		c.promptly(time.Minute, "a collection", func() error { return c.gc(s, repo) })
	}
	c.promptly(calmTime, "a count of objects", func() error { return c.confirmed(m.server.Load(), c.checkNoGarbage) })
}

func (s *server) verify(repo wal.Repo) {
	if _, err := s.upkeep.Verifier.Verify(s.alive, repo, func(string) {}); err != nil && !errors.Is(err, jobs.ErrNoRepository) {
		s.violation("the bucket does not verify: %v", err)
	}
}

func (c *client) checkNoGarbage(ctx context.Context, _ *propose.Proposer, snap *replica.Snapshot, m *moment) error {
	objects, err := snap.Objects(ctx).Complete()
	if err != nil {
		return err
	}
	reached := c.newClone(objects)
	// A second form of a live object is no reason to copy a pack.
	stored := map[git.ID]bool{}
	for _, f := range objects.Files() {
		for o, err := range f.All() {
			if err != nil {
				return err
			}
			stored[o.ID] = true
		}
	}
	if err = reached.readAll(m.refs); err == nil && len(stored) != len(reached.seen) {
		c.violation("%d objects are stored after a collection, and %d reachable", len(stored), len(reached.seen))
	}
	return err
}

// checkIdle requires that an unused repository costs nothing.
func (w *world) checkIdle() {
	time.Sleep(recoveryTime + 2*w.idleAfter)
	for _, m := range w.machines {
		s := m.server.Load()
		files := must(filepath.Glob(filepath.Join(s.disk, "*", "*")))
		replicas, heap, disk := s.metric("kedge_replicas"), s.metric("kedge_replica_heap_bytes"), s.cache.Usage()
		if replicas != 0 || heap != 0 || disk != 0 || len(files) > 0 {
			w.violation("idle %s has %d replicas, %d bytes in memory and %d on disk: %v", s.Name, replicas, heap, disk, files)
		}
	}
	quiet := w.traced()
	time.Sleep(recoveryTime)
	if w.traced() != quiet {
		w.violation("an idle server has used the store")
	}
}

func (w *world) traced() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trace
}
