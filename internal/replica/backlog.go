package replica

import (
	"context"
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
	// A stall does not count unless it leaves minLagEntries, since fewer are applied in a moment.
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
)

var errLagging = fmt.Errorf("this server is far behind the repository's log: %w", cost.ErrBusy)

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
	if len(b.stops) == 0 || p.head.Index.Position < p.current.state.Position+minLagEntries {
		return 0
	}
	return p.lastActivity.Sub(b.stops[0].since)
}

// judge follows each change of the head or the read state.
func (b *backlog) judge(p progress, memoryBytes int64) {
	var weight int64
	if p.current != nil {
		weight = p.current.packs.unfoldedBytes + packWeightBytes*p.current.packs.unfolded
	}
	allowed := max(2*overdueBytes, memoryBytes/unfoldedShare)
	least := min(credit.Of(b.lag(p), behindLag, stepTime/2), credit.Of(weight, allowed, allowed/foldSteps))
	b.shortfall.Store(math.Float64bits(float64(credit.Full - least)))
	b.hopeless.Store(b.lag(p) >= hopelessLag)
	b.tooSlow.Store(p.outlook() >= hopelessLag)
}

// outlook returns how long the replica will take to reach the head, by its last step. The lag does not tell that:
// a replica at a tenth of the log's pace takes ten times as long. Nor has a replica any lag just after its first step.
func (p progress) outlook() time.Duration {
	if p.current == nil || p.stepEntries == 0 || p.head.Index.Position < p.current.state.Position+minLagEntries {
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
// any case, and until it is sent it can still be refused.
func (r *Replica) AwaitPace(ctx context.Context, e *wal.Entry) error {
	if e.Push == nil || !r.log.backlog.tooSlow.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, maxHeldTime, errLagging)
	defer cancel()
	v, err := r.log.await(ctx, func(p progress) bool { return p.outlook() < hopelessLag })
	if err == nil {
		v.release()
	}
	return err
}
