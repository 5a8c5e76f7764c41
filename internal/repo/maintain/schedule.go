package maintain

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// A round is an order to the primary, and a checkpoint. One is due when a cold start would replay dueEntries
	// or dueBytes, or after an import of duePackBytes, which is few entries but needs derived files.
	dueEntries   = 64
	dueBytes     = 1 << 20
	duePackBytes = 2 << 20
	// It waits for roundGap since the last. Every replica holds what is not folded in memory,
	// so with urgentEntries it waits only for urgentGap, and with urgentBytes not at all.
	roundGap      = 10 * time.Second
	urgentGap     = time.Second
	urgentEntries = 4096
	urgentBytes   = 32 << 20

	// A log is fast from fastEntries a second, or 8 MiB, which is about what one processor can search for deltas. Its merges only
	// copy, and its primary is another server than its committer.
	fastEntries = 1000
	// So it is in a fleet of over smallFleet, where every server waits for the committer's link and cache.
	smallFleet = 8

	// callTimeout bounds an order to another server, which answers within urgentGap.
	callTimeout = 3 * urgentGap

	// maxPacers bounds the repositories that have a goroutine. The others ask again with their next commit.
	maxPacers = 4096
)

// A backlog is what lies after a checkpoint, or after the start of a round.
type backlog struct {
	from, entries wal.Position
	// packBytes is of the packs that lie outside the records, as far as this server has seen.
	bytes, packBytes int64
}

// backlogOf counts only the bytes of the records that the index itself lists.
func backlogOf(ix *wal.Index) backlog {
	b := backlog{from: ix.Checkpoint.Position, entries: ix.Position - ix.Checkpoint.Position}
	at := ix.Position
	for _, record := range slices.Backward(ix.Tail) {
		if at <= b.from {
			break
		}
		at -= wal.Position(record.Entries)
		b.bytes += record.Size
	}
	return b
}

func (b backlog) position() wal.Position { return b.from + b.entries }

func (b backlog) due() bool {
	return b.entries >= dueEntries || b.bytes >= dueBytes || b.packBytes >= duePackBytes
}

func (b backlog) urgent() bool { return b.entries >= urgentEntries || b.bytes >= urgentBytes }

// isFast judges a log by a round that took some time. A fast one stays so while its rounds are hurried: under
// overload its rate dips, and dearer folds, which every replica reads whole, would keep it down.
func (b backlog) isFast(took time.Duration, wasFast bool) bool {
	entries := max(float64(b.entries), float64(b.bytes)*urgentEntries/urgentBytes)
	return entries >= max(urgentEntries/2, fastEntries*took.Seconds()) || (wasFast && took < roundGap/2)
}

// overdue means that no server has led for long enough to run a round, so any may.
func (b backlog) overdue() bool { return b.entries >= 4*urgentEntries || b.bytes >= 2*urgentBytes }

// A pacer is the committer's side of upkeep: it says when a repository's rounds are, chooses
// the primary, and writes the checkpoints. It never waits for any of that work.
type pacer struct {
	*Service
	repo wal.Repo
	// committed has a value after each commit.
	committed chan struct{}

	// The rest is guarded by Service.mu. Unstored follows the checkpoint, and unordered the last round, if there has been one.
	unstored, unordered backlog
	lastCommit          time.Time
	checkpointing       bool
	// crowded says that the replica, or its forks, have too much unfolded for the next round to wait, whatever the backlog shows.
	crowded bool
	// deputy is the primary, unless that is this server. Shunned has when others failed at it.
	deputy  cluster.Member
	shunned map[cluster.Member]time.Time
}

// OnCommit is called for each swap that this server wins. It does not block, and
// keeps no state unless the index shows that work is due.
func (s *Service) OnCommit(repo wal.Repo, head commit.Head, added commit.Added) {
	b := backlogOf(head.Index)
	b.packBytes = added.PackBytes
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.pacers[repo]
	if p == nil {
		if !b.due() || len(s.pacers) >= maxPacers || s.ctx.Err() != nil {
			return
		}
		p = &pacer{Service: s, repo: repo, committed: make(chan struct{}, 1), shunned: map[cluster.Member]time.Time{}}
		s.pacers[repo] = p
		s.work.Go(p.run)
	}
	if b.from == p.unstored.from {
		b.bytes = max(b.bytes, p.unstored.bytes+added.RecordBytes)
		b.packBytes += p.unstored.packBytes
	}
	p.unstored = b
	if u := &p.unordered; u.from > 0 {
		u.from = min(u.from, b.position()) // An older index may have been put back.
		u.entries = b.position() - u.from
		u.bytes += added.RecordBytes
		u.packBytes += added.PackBytes
	}
	p.lastCommit = time.Now()
	select {
	case p.committed <- struct{}{}:
	default:
	}
}

// Primary returns the server to which this one has given a repository's upkeep, if there is one.
func (s *Service) Primary(repo wal.Repo) (deputy cluster.Member, elsewhere bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.pacers[repo]; p != nil {
		deputy = p.deputy
	}
	return deputy, deputy != cluster.Member{}
}

func (p *pacer) run() {
	for !p.retire() {
		if wanted, urgent := p.wanted(urgentGap); urgent || (wanted && p.staysCommitter()) {
			p.runRounds()
		}
	}
}

// retire forgets the repository, unless a commit is waiting to be looked at.
func (p *pacer) retire() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unordered = backlog{}
	p.deputy = cluster.Member{}
	if len(p.committed) > 0 && p.ctx.Err() == nil {
		<-p.committed
		return false
	}
	delete(p.pacers, p.repo)
	return true
}

// latest returns what this server's last swap left.
func (p *pacer) latest() backlog {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unstored
}

// wanted says whether a round is due, and whether it cannot wait, so long after the last.
func (p *pacer) wanted(since time.Duration) (wanted, urgent bool) {
	p.mu.Lock()
	unordered, unstored, crowded := p.unordered, p.unstored, p.crowded
	if p.checkpointing {
		unstored = backlog{}
	}
	p.mu.Unlock()
	wanted = (unordered.due() || unstored.due()) && (unstored.overdue() || p.config.Replicas.Leading(p.repo))
	pressing := crowded || unordered.urgent() || unstored.urgent()
	urgent = unordered.bytes >= urgentBytes || (pressing && since >= urgentGap)
	return wanted, wanted && urgent
}

// staysCommitter waits a moment if far more is due than this server can have committed. It has
// then just taken over, perhaps for one swap, and its fold would only repeat the primary's.
func (p *pacer) staysCommitter() bool {
	if p.latest().entries < 2*dueEntries {
		return true
	}
	return clock.Sleep(p.ctx, urgentGap) && !p.isReplaced(p.position(p.ctx, p.repo))
}

// isReplaced reports whether another server has committed enough for a round since this one
// last did, given a position that the log has reached. A server is told only of its own commits.
func (p *pacer) isReplaced(at wal.Position) bool {
	isAhead := func() bool { return at >= p.latest().position()+dueEntries }
	if isAhead() {
		clock.Sleep(p.ctx, urgentGap) // That may be a swap of this server's that is not yet answered.
	}
	return isAhead()
}

// runRounds returns once the repository is quiet, or has another committer.
func (p *pacer) runRounds() {
	r := p.config.Replicas.Open(p.repo)
	defer r.Close()
	for wanted, fast := true, false; p.ctx.Err() == nil; {
		began, before := time.Now(), p.latest().position()
		if wanted {
			p.startRound(fast)
		}
		wanted = p.awaitRound(r)
		p.mu.Lock()
		after, isCommitting := p.unstored.position(), time.Since(p.lastCommit) < urgentGap
		round := backlog{entries: after - min(after, before), bytes: p.unordered.bytes}
		p.mu.Unlock()
		fast = round.isFast(time.Since(began), fast)
		if wanted && isCommitting {
			continue
		}
		switch after = p.position(p.ctx, p.repo); {
		case p.isReplaced(after):
			p.order(order{Stop: true}, 0)
		case wanted, after >= before+dueEntries:
			continue
		case after > 0: // A log that cannot be read is not known to be quiet.
			p.order(order{Quiet: true}, time.Millisecond)
		}
		return
	}
}

// awaitRound waits out the gap between rounds, and reports whether a commit during it asked for another.
// It returns early once it hears of another committer.
func (p *pacer) awaitRound(r *propose.Proposer) (wanted bool) {
	began, committed := time.Now(), false
	tick := time.NewTicker(urgentGap)
	defer tick.Stop()
	for {
		select {
		case <-p.committed:
			committed = true
		case <-tick.C:
		case <-p.ctx.Done():
			return false
		}
		p.mu.Lock()
		silent := time.Since(p.lastCommit) >= urgentGap
		p.mu.Unlock()
		if silent && heardOf(r) >= p.latest().position()+dueEntries {
			return false
		}
		since := time.Since(began)
		wanted, urgent := p.wanted(since)
		if since >= roundGap || (committed && urgent) {
			return wanted && committed
		}
	}
}

// startRound orders a fold, and has a checkpoint follow. That is smaller once the fold has landed, but does not wait long for it.
func (p *pacer) startRound(fast bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	patience := roundGap / 2
	if p.unordered.urgent() {
		patience = urgentGap
	}
	p.unordered = backlog{from: p.unstored.position()}
	p.crowded = false
	checkpoints := !p.checkpointing
	p.checkpointing = true
	p.work.Go(func() {
		p.order(order{Fast: fast}, patience)
		if checkpoints {
			_ = p.inBackground(p.ctx, p.repo, jobs.TaskCheckpoint, func(ctx context.Context, r routine) error { return r.Checkpoint(ctx) }) // It is due again.
			p.mu.Lock()
			defer p.mu.Unlock()
			p.checkpointing = false
		}
	})
}

// order tells the primary. If that is another server, and it fails, the next is tried.
func (p *pacer) order(o order, patience time.Duration) {
	o.Repo = p.repo
	peers, _ := p.config.Replicas.Peers()
	for {
		deputy, elsewhere := p.choosePrimary(peers.Self(), peers.Rank(string(p.repo)), o.Fast)
		if !elsewhere {
			_ = p.obey(p.ctx, peers.Self(), o, patience) // It has logged any failure, and others stand in for it.
			return
		}
		_, _ = p.begin(cluster.Member{}, order{Repo: p.repo, Stop: true})
		err := p.call(deputy, o)
		if err == nil || o.Stop || p.ctx.Err() != nil {
			return
		}
		p.config.Log.Warn("the primary is not folding, so another server is chosen", "repo", p.repo, "primary", deputy.Name, "error", err)
		p.mu.Lock()
		p.shunned[deputy] = time.Now()
		p.mu.Unlock()
		p.work.Go(func() { _ = p.call(deputy, order{Repo: p.repo, Stop: true}) }) // Otherwise it stops a little later.
	}
}

// choosePrimary keeps a deputy for as long as it does well, since a change abandons its merges.
func (p *pacer) choosePrimary(self cluster.Member, ranked []cluster.Member, fast bool) (deputy cluster.Member, elsewhere bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isFit := func(m cluster.Member) bool { return m != self && time.Since(p.shunned[m]) > time.Minute }
	hadDeputy := p.deputy != cluster.Member{}
	// A committer's successor is most often its deputy, whose collection could otherwise begin again with each failover.
	if !hadDeputy && !fast && p.queue.IsRunning(p.repo, jobs.TaskCollect) {
		return cluster.Member{}, false
	}
	if hadDeputy && isFit(p.deputy) {
		return p.deputy, true
	}
	p.deputy = cluster.Member{}
	if i := slices.IndexFunc(ranked, isFit); i >= 0 && (fast || len(ranked) > smallFleet) {
		p.deputy = ranked[i]
	}
	return p.deputy, p.deputy != cluster.Member{}
}

func (p *pacer) call(to cluster.Member, o order) error {
	ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
	defer cancel()
	body, _ := json.Marshal(o) // It has only a string and flags.
	peers, _ := p.config.Replicas.Peers()
	_, err := peers.Call(ctx, to, orderCall, body)
	return err
}
