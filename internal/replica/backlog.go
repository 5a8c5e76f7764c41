package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A push's work does not end with its answer: every replica must apply it, and the primary must fold it. A log
// commits faster than either, and both slow down as they fall behind. So that backlog holds back new pushes.
const (
	// One step applies the heads of stepTime, so a replica that is catching up still gives verdicts.
	stepTime = 500 * time.Millisecond
	// After maxSteps those are too late, and the shortest way to the latest head is best.
	maxSteps = 24

	// A replica is behind with a lag of behindLag, and from hopelessLag it might give no verdict in time.
	// A stall does not count unless it leaves minLagEntries, or the updates of refs that so many pushes of few would make, since less is applied in a moment.
	behindLag     = 2 * stepTime
	hopelessLag   = 6 * stepTime
	minLagEntries = 2048
	// A push that is held back outlasts a brief outage of storage.
	maxHeldTime = 6 * time.Second

	// Folds are behind once the packs that await them weigh one part in unfoldedShare of the memory. Each weighs
	// its size and packWeightBytes, since every step and checkpoint goes through their list.
	unfoldedShare   = 16
	packWeightBytes = 8 << 10
	// Their credit halves foldSteps times before they weigh twice that.
	foldSteps = 8

	// A replica keeps the updates of refs until its next checkpoint. It asks for one once they take a part in askingShare of
	// the memory. Their credit falls from unfoldedShare on, and from heldShare on, pushes of many refs are held back, and then refused.
	askingShare  = 32
	heldShare    = 8
	refusedShare = 4
	// None is held back for less than fewPushedBytes of them.
	fewPushedBytes = 4 << 20
)

var (
	errLagging  = fmt.Errorf("this server is far behind the repository's log: %w", cost.ErrBusy)
	errUnstored = fmt.Errorf("too many changes of refs are waiting for a checkpoint: %w", cost.ErrBusy)
)

// A backlog is the heads that a replica has yet to apply.
type backlog struct {
	// stops are the ends of the next steps, oldest first. If there are any, the last is the latest head.
	stops []stop
	// stepping says that the step to the first has begun.
	stepping bool
	// These need no lock, so that no refusal waits for a step.
	hopeless, tooSlow atomic.Bool
	// shortfall has the bits of what the credit lacks.
	shortfall atomic.Uint64
}

type stop struct {
	head commit.Head
	// since is when the step's first head came.
	since time.Time
}

func (b *backlog) add(head commit.Head, now time.Time) {
	last := len(b.stops) - 1
	mayGrow := last > 0 || (last == 0 && !b.stepping)
	if mayGrow && (now.Sub(b.stops[last].since) < stepTime || last >= maxSteps) {
		b.stops[last].head = head
	} else {
		b.stops = append(b.stops, stop{head, now})
	}
}

// join leaves one step, to the latest head.
func (b *backlog) join() {
	if n := len(b.stops); n > 1 {
		b.stops = []stop{{b.stops[n-1].head, b.stops[0].since}}
	}
	b.stepping = false
}

// begin returns the head for the next step.
func (b *backlog) begin(latest commit.Head) commit.Head {
	if len(b.stops) == 0 {
		return latest
	}
	if len(b.stops) > maxSteps {
		b.join()
	}
	b.stepping = true
	return b.stops[0].head
}

// reach drops the stops that a read state has passed. Without a state there is no backlog.
func (b *backlog) reach(v *readState) {
	for len(b.stops) > 0 && (v == nil || !b.stops[0].head.After(v.head)) {
		b.stops = slices.Delete(b.stops, 0, 1)
		b.stepping = false
	}
}

// lag returns for how long the log has moved on without the replica. It does not grow while storage is out.
func (b *backlog) lag(p progress) time.Duration {
	if len(b.stops) == 0 || !p.hasMuchToApply() {
		return 0
	}
	return p.lastActivity.Sub(b.stops[0].since)
}

// hasMuchToApply takes the entries ahead to have as many updates as the last step's had.
func (p progress) hasMuchToApply() bool {
	entries := p.head.Index.Position - min(p.head.Index.Position, p.current.state.Position)
	return entries >= minLagEntries || int64(entries)*p.updatesPerEntry >= minLagEntries*wal.FewUpdates
}

// judge follows each change of the head or the read state.
func (b *backlog) judge(p progress, memoryBytes int64) {
	var weight, smallBytes, pushedBytes int64
	if p.current != nil {
		smallBytes = p.current.packs.unfoldedBytes + (listedBytes+entryBytes)*p.current.packs.unfolded
		pushedBytes = p.current.pacedBytes()
		weight = p.current.packs.unfoldedBytes + packWeightBytes*p.current.packs.unfolded
	}
	allowed := max(2*overdueBytes, memoryBytes/unfoldedShare)
	least := min(credit.Of(b.lag(p), behindLag, stepTime/2), credit.Of(weight, allowed, allowed/foldSteps))
	// On a small server, that would be full until [Replica.CheckRoom] refuses every account's pushes.
	least = min(least, credit.Of(smallBytes, memoryBytes*5/32, memoryBytes/128))
	allowed = memoryBytes / unfoldedShare
	least = min(least, credit.Of(pushedBytes, allowed, allowed/foldSteps))
	b.shortfall.Store(math.Float64bits(float64(credit.Full - least)))
	b.hopeless.Store(b.lag(p) >= hopelessLag)
	b.tooSlow.Store(p.outlook() >= hopelessLag)
}

// outlook returns how long the replica will take to reach the head, by its last step. The lag does not tell that:
// a replica at a tenth of the log's pace takes ten times as long. Nor has a replica any lag just after its first step.
func (p progress) outlook() time.Duration {
	if p.current == nil || p.stepEntries == 0 || !p.hasMuchToApply() {
		return 0
	}
	steps := float64(p.head.Index.Position-p.current.state.Position) / float64(p.stepEntries)
	return time.Duration(float64(p.stepTook) * min(max(1, steps), minLagEntries))
}

func (b *backlog) credit() credit.Credit {
	return credit.Full - credit.Credit(math.Float64frombits(b.shortfall.Load()))
}

// Credit falls if a repository is taking pushes faster than this server applies them, or its primary folds them.
func (s *Set) Credit(repo wal.Repo) credit.Credit {
	if r := s.peek(repo); r != nil {
		return r.log.backlog.credit()
	}
	return credit.Full
}

// AwaitPace holds back a push whose verdict the replica might not reach in time. That would need it to catch up in
// any case, and until it is sent it can still be refused. It also waits for a round that would free memory for it.
func (r *Replica) AwaitPace(ctx context.Context, e *wal.Entry) error {
	if e.Push == nil {
		return nil
	}
	if v := r.log.observe().current; r.set.needsRoundFor(e, v) {
		r.set.report(Crowded{Repo: r.repo, Position: v.state.Position})
	} else if !r.log.backlog.tooSlow.Load() {
		return nil
	}
	held, cancel := context.WithTimeoutCause(ctx, maxHeldTime, errLagging)
	defer cancel()
	v, err := r.log.await(held, func(p progress) bool { return p.outlook() < hopelessLag && !r.set.needsRoundFor(e, p.current) })
	if err == nil {
		v.release()
	}
	if !errors.Is(err, errLagging) || r.log.backlog.tooSlow.Load() {
		return err
	}
	// A round may be slow beside an import, which should not fail for that.
	if e.HasManyUpdates() && r.log.observe().current.pushedBytes() >= max(r.set.config.MemoryBytes/refusedShare, fewPushedBytes) {
		return errUnstored
	}
	return r.CheckRoom(e)
}

// needsRoundFor is true of a push of many refs if the replica has many. Of any push it is
// true if the replica has its part in the sum of what is unfolded, and that is halfway to refusing pushes.
func (s *Set) needsRoundFor(e *wal.Entry, v *readState) bool {
	memoryBytes := s.config.MemoryBytes
	if e.HasManyUpdates() && v.pushedBytes() >= max(memoryBytes/heldShare, fewPushedBytes) {
		return true
	}
	sum := s.memory.unfoldedBytes.Load() + s.memory.pushedBytes.Load() + s.memory.headBytes.Load()
	own := v.unfoldedBytes() + v.pushedBytes()
	return sum >= memoryBytes/4 && own >= fewUnfoldedBytes && own < sum/2
}
