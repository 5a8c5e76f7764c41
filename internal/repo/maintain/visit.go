package maintain

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// visitCall has a peer make a visit. The answer is a visitOutcome.
	visitCall = "visit"
	// maxTurnTime is how long one of a sweep's collections keeps the next out of the queue.
	maxTurnTime = 10 * time.Second
)

// A visit is the work of the sweep of all repositories on one of them.
type visit struct {
	Inventory inventory
	// Now is a time that the store's clock has reached, and Elapsed is how long ago the sweep began.
	Now     time.Time
	Elapsed time.Duration
	// Asked says that a client is waiting for the sweep.
	Asked bool
}

type visitOutcome struct {
	Collected *Report
	Failure   string
}

// visitAnywhere has the repository's first-ranked server make a visit, which shares a sweep among all servers.
// If that one is silent or has no storage, the visit is made here. One that is made twice only wastes work.
func (s *Service) visitAnywhere(ctx context.Context, v visit) (*Report, error) {
	peers, watchdog := s.config.Replicas.Peers()
	primary := peers.Rank(string(v.Inventory.Repo))[0]
	if primary == peers.Self() {
		return s.visitHere(ctx, v)
	}
	began := time.Now()
	calling, cancel := context.WithCancel(ctx)
	defer cancel()
	body, _ := json.Marshal(v) // It has only numbers, times and a name.
	stop := watchdog.Watch(primary, cancel)
	answer, err := peers.Call(calling, primary, visitCall, body)
	stop()
	var outcome visitOutcome
	if err != nil || json.Unmarshal(answer, &outcome) != nil {
		v.Elapsed += time.Since(began)
		return s.visitHere(ctx, v)
	}
	watchdog.Heard(primary)
	if outcome.Failure != "" {
		return nil, errors.New(outcome.Failure)
	}
	return outcome.Collected, nil
}

func (s *Service) visitForPeer(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	var v visit
	if err := json.Unmarshal(body, &v); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	ctx, done := bucket.Wait(ctx, s.config.Bucket)
	defer done()
	collected, err := s.visitHere(ctx, v)
	switch {
	case err == nil:
		return json.Marshal(visitOutcome{Collected: collected})
	case ctx.Err() != nil, errors.Is(err, bucket.ErrUnavailable), errors.Is(err, replica.ErrUnknown):
		return nil, err // The fault is this server's.
	}
	return json.Marshal(visitOutcome{Failure: err.Error()})
}

// visitHere returns nil if it did not collect.
func (s *Service) visitHere(ctx context.Context, v visit) (*Report, error) {
	inv, now, askedAt := v.Inventory, v.Now, time.Now().Add(-v.Elapsed)
	if s.config.TakeTurns != nil { // Many run at once, and a meter has one turn.
		ctx = s.config.TakeTurns(ctx, false)
		defer cost.Of(ctx).Pause()
	}
	head, err := commit.ReadHead(ctx, s.config.Bucket, inv.Repo, commit.Head{})
	if err == nil && head.Index.Unused() {
		err = commit.CheckNoLostLog(ctx, s.config.Bucket, inv.Repo)
	} else if err == nil {
		// A store that is too full for this still needs its sweep, and the next one tries again.
		_ = commit.EnsureName(ctx, s.config.Bucket, inv.Repo)
	}
	if err != nil {
		return nil, err
	}
	// Pushes that are few but steady keep a repository from being idle, and bring it no routine work either.
	idle := now.Sub(inv.Newest) > s.config.Retain+time.Second
	untended := now.Sub(cmp.Or(inv.Checkpointed, inv.Oldest)) > max(s.config.Retain, maxClosingGap)+time.Second
	if !idle && !untended {
		return nil, s.expireBranchesOf(ctx, inv.Repo, head.Index)
	}
	if clean, err := s.nothingToCollect(ctx, head.Index, inv); clean || err != nil {
		return nil, err
	}
	j := s.newJob(inv.Repo, jobs.RequestedAttempts, nil)
	defer j.Close()
	j.askedAt = askedAt
	var plan *sweepPlan
	err = s.askFor(ctx, inv.Repo, jobVisit, func(ctx context.Context, _ func()) (err error) {
		if plan, err = s.planVisit(ctx, j, v); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		return nil
	})
	if errors.Is(err, context.Canceled) && cmp.Or(ctx.Err(), s.ctx.Err()) == nil {
		return nil, nil // Someone's gc does all that it would.
	}
	if err == nil {
		err = cmp.Or(j.onBudget(ctx, inv.Keys, plan.sweep), j.untidy)
	}
	if err != nil {
		return nil, err
	}
	j.report.WrittenBytes = j.WrittenBytes.Load()
	return &j.report, nil
}

// planVisit collects in the pool of small repositories, or failing that in the ordinary one.
func (s *Service) planVisit(ctx context.Context, j *job, v visit) (plan *sweepPlan, err error) {
	planIn := func(pool func(context.Context, inventory, func(context.Context) error) error) error {
		return s.visitors.await(ctx, v.Asked, func(ctx context.Context, begin func()) error {
			return pool(ctx, v.Inventory, func(ctx context.Context) (err error) {
				begin()
				j.hasSlot = true
				plan, err = planGC(ctx, j)
				return err
			})
		})
	}
	if err = planIn(j.runSmall); errors.Is(err, errNotSmall) {
		err = s.visitors.inTurn(ctx, func() error { return planIn(j.runOnBudget) })
	}
	return plan, err
}

// expireBranchesOf does not wait for a collection, since a branch may last for less than the retention window.
func (s *Service) expireBranchesOf(ctx context.Context, repo wal.Repo, ix *wal.Index) error {
	if !ix.MaybeHooksOrExpiry {
		return nil
	}
	j := s.newJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	return j.expireNow(ctx)
}

// expireNow deletes the branches, or the fork, that have had their time.
func (j *job) expireNow(ctx context.Context) error {
	err := j.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive || (len(snap.Settings.Expiries) == 0 && snap.Descent.LifetimeSeconds == 0) {
			return nil
		}
		dates, err := j.dateAll(ctx, snap.State)
		if err != nil || (len(dates) == 1 && snap.Dates.Implies(wal.Date{Position: snap.Changed, Tick: dates[0].Tick})) {
			return err
		}
		return j.logDates(ctx, snap.State, dates)
	})
	if err != nil {
		return err
	}
	c := collector{job: j, now: j.clock.Now()}
	return errors.Join(c.Step(ctx, jobs.TaskExpire, c.endLifetime), c.expireBranches(ctx))
}

// onlyGrew reports whether each entry of a log that has no checkpoint was a change that discarded nothing, and it has inherited nothing to withhold.
func (s *Service) onlyGrew(ctx context.Context, repo wal.Repo) (grew bool, err error) {
	j := s.newJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	err = j.Step(ctx, jobs.TaskSweep, func(_ context.Context, snap *replica.Snapshot) error {
		harmless := map[wal.Position]bool{}
		for _, e := range snap.Events() {
			if !slices.ContainsFunc(e.Updates, wal.Update.MayDiscard) {
				harmless[e.Position] = true
			}
		}
		grew = wal.Position(len(harmless)) == snap.Position && (len(toAsk(&snap.Facts)) == 0 || j.Replica.Format() < wal.Format10)
		return nil
	})
	return grew, err
}

// nothingToCollect guesses, from the index, that collecting would gain nothing.
func (s *Service) nothingToCollect(ctx context.Context, ix *wal.Index, inv inventory) (bool, error) {
	read := func(ctx context.Context, link bucket.Link) ([]byte, error) {
		return bucket.Read(ctx, s.config.Bucket, link)
	}
	if ix.Generation == 0 && ix.Checkpoint.Position == 0 && !ix.MaybeHooksOrExpiry {
		// A few small records are cheaper to keep, and to read, than a checkpoint.
		if few := inv.Keys == len(ix.Tail) && !backlogOf(ix).due(); !few || ix.Position == 0 {
			return few, nil
		}
		if ix.Position == 1 && inv.LFSBorn == 0 {
			entries, err := ix.Tail[0].Read(ctx, inv.Repo, read) // The index carries all but a large one.
			if err != nil || !slices.ContainsFunc(entries, inheritsLFS) {
				return err == nil, err
			}
		}
		return s.onlyGrew(ctx, inv.Repo)
	}
	if ix.Checkpoint.Position < ix.Position {
		return false, nil
	}
	m, err := ix.Checkpoint.Manifest(ctx, read)
	if err != nil {
		return false, err
	}
	if inv.LFSBorn != 0 && inv.LFSBorn < m.Facts.OldestLFSFolder() {
		return false, nil
	}
	if len(m.Facts.Log.Holds) > 0 || len(m.Facts.Log.Recoverable) > 0 || len(m.Facts.Log.Intents) > 0 || len(m.Facts.Settings.Expiries) > 0 {
		return false, nil
	}
	if len(m.Facts.Log.Parting) > 0 || m.Facts.KeptForHooks > 0 || m.Facts.Descent.LifetimeSeconds > 0 {
		return false, nil
	}
	// A collection below format 10 has withheld nothing.
	wasRaised := ix.Format < wal.Format10 && s.config.Replicas.Format() >= wal.Format10
	if dropped := m.Facts.Dropped; (dropped.From != 0 && dropped.Forgotten == 0) || (wasRaised && mayWithhold(&m.Facts)) {
		return false, nil
	}
	named := 0
	for _, key := range slices.Concat(wal.SharedKeys(m.Facts.PacksWithWithheld(), ix.Checkpoint.Links(m), nil), wal.DerivedKeys(m.Facts.Derived), m.Facts.KeptLFSTables()) {
		if wal.OwnerOf(key) == inv.Repo {
			named++
		}
	}
	return m.Facts.Life == wal.Alive && m.Facts.Expired >= m.Facts.Changed && inv.Keys == named, nil
}

func inheritsLFS(e *wal.Entry) bool { return e.Fork != nil && !e.Fork.Ancestors[0].Copied }

// visitors is the collections that sweeps make on this server.
type visitors struct {
	// heavyTurns has a value for each that lately went to the queue, and is still there.
	heavyTurns chan struct{}
	// begun and ended count those that have had a slot.
	begun, ended atomic.Int64
}

// inTurn keeps sweeps from filling the queue, in which requests and upkeep wait too. A turn ends with fn, or after maxTurnTime.
func (v *visitors) inTurn(ctx context.Context, fn func() error) error {
	cost.Of(ctx).Pause()
	select {
	case v.heavyTurns <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	end := sync.OnceFunc(func() { <-v.heavyTurns })
	defer end()
	defer time.AfterFunc(maxTurnTime, end).Stop()
	return fn()
}

// await calls work, which calls begin once it has a slot. If a client is waiting, it gives up once no visitor has had a slot for maxQueueWait.
func (v *visitors) await(ctx context.Context, asked bool, work func(_ context.Context, begin func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if asked {
		go func() {
			for ctx.Err() == nil {
				ended := v.ended.Load()
				select {
				case <-ctx.Done():
				case <-time.After(maxQueueWait):
					if v.begun.Load() == ended {
						cancel(ErrQueued)
					}
				}
			}
		}()
	}
	var begun int64
	err := work(ctx, func() {
		v.begun.Add(1 - begun) // One that outgrows its slots begins again.
		begun = 1
	})
	v.ended.Add(begun)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrQueued) {
		return fmt.Errorf("%w; to wait for its turn, run kedge repo gc on it", cause)
	}
	return err
}
