package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// cursorKey holds the key after which SweepAll resumes, or nothing.
	cursorKey = "maintain/cursor"
	// pastGenerations sorts after all that follows a repository's prefix.
	pastGenerations = "z"
	// The cursor is saved after every cursorRepos repositories, at least. While it finds some to collect, it is saved every cursorGap.
	cursorRepos = 256
	cursorGap   = time.Second
)

// A SweepReport says what [Service.SweepAll] did.
type SweepReport struct {
	Visited      int   `json:"visited"`
	Collected    int   `json:"collected"`
	Failed       int   `json:"failed"`
	DeletedBytes int64 `json:"deleted_bytes"`
}

// An inventory is what one repository has in the bucket, by a listing.
type inventory struct {
	repo wal.Repo
	// keys and bytes do not count LFS objects. Of those, lfsBorn is the earliest
	// incarnation that has any, or zero.
	keys    int
	bytes   int64
	lfsBorn wal.Position
	// checkpointed is when the last checkpoint was written, or zero.
	oldest, newest, checkpointed time.Time
}

// mayBeSmall cannot tell what a fork borrows, or what the objects expand to.
func (inv *inventory) mayBeSmall() bool { return inv.bytes <= smallStoredBytes }

func (inv *inventory) add(o bucket.Info) {
	if _, isNote := inv.repo.ParseDateKey(o.Key); isNote {
		return
	}
	if k, isLFS := inv.repo.ParseLFSKey(o.Key); !isLFS {
		inv.keys++
		inv.bytes += o.Size
	} else if inv.lfsBorn == 0 || k.Born < inv.lfsBorn {
		inv.lfsBorn = k.Born
	}
	if o.Modified.After(inv.newest) {
		inv.newest = o.Modified
	}
	if inv.oldest.IsZero() || o.Modified.Before(inv.oldest) {
		inv.oldest = o.Modified
	}
	if wal.KindOf(o.Key) == wal.KindMemory && o.Modified.After(inv.checkpointed) {
		inv.checkpointed = o.Modified
	}
}

// SweepAll does for idle repositories what activity does for the others. It
// visits at most perSecond of them a second, in order, and keeps its place in
// the bucket, so the next call carries on where an interrupted one stopped.
//
// Small repositories are collected many at once, and the others two at a time.
//
// A repository with nothing to collect costs one read, and its records if it is too small for a
// checkpoint. A tombstone costs none.
//
// If it has only waited behind other work for maxQueueWait, it names the repositories that were waiting, and counts them as failed.
func (s *Service) SweepAll(ctx context.Context, perSecond float64, progress func(string)) (SweepReport, error) {
	// In a long outage it ends, or it would go on to fail at one repository after another.
	ctx, done := bucket.Wait(ctx, s.config.Bucket)
	defer done()
	report, err := s.sweepRepos(ctx, perSecond, true, progress)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, bucket.ErrUnavailable) {
		err = cause
	}
	return report, err
}

// sweepRepos waits for every turn unless it was asked for.
func (s *Service) sweepRepos(ctx context.Context, perSecond float64, asked bool, progress func(string)) (report SweepReport, err error) {
	after, _, err := s.config.Bucket.Get(ctx, cursorKey, bucket.Absent)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return report, fmt.Errorf("read cursor: %w", err)
	}
	now, err := s.saveCursor(ctx, string(after))
	if err != nil {
		return report, err
	}
	limiter := rate.NewLimiter(rate.Limit(perSecond), 1)
	limiter.Allow() // The first visit does not wait, but takes its token.
	v := newVisits(ctx, &report, asked, string(after), progress)
	defer v.abandon()
	var savedAt time.Time
	for inv, err := range s.inventories(ctx, string(after), now) {
		if err != nil {
			return report, err
		}
		began := now
		v.run(inv, func(ctx context.Context, collects func()) (*Report, error) {
			return s.visit(ctx, inv, began, v, collects)
		})
		report.Visited++
		if err := limiter.Wait(ctx); err != nil {
			return report, err
		}
		if report.Visited%cursorRepos == 0 || (time.Since(savedAt) >= cursorGap && v.collects.Swap(false)) {
			if now, err = s.saveCursor(ctx, v.cursor()); err != nil {
				return report, err
			}
			savedAt = time.Now()
			progress(fmt.Sprintf("Visited %d repositories, up to %s", report.Visited, inv.repo))
		}
		if err := ctx.Err(); err != nil {
			return report, err
		}
	}
	v.awaitAll()
	isAbandoned := func(u bucket.Upload) bool {
		if now.Sub(u.Begun) <= abandonedAfter {
			return false
		}
		// Ceph can go on listing an upload that has become an object. Aborting it would destroy that.
		return errors.Is(s.config.Bucket.ReadAt(ctx, u.Key, make([]byte, 1), 0), bucket.ErrNotFound)
	}
	if err := sweepUnlisted(ctx, s.env, wal.MarkerPrefix, wal.DataPrefix, now, isAbandoned, new(Report)); err != nil {
		return report, err
	}
	_, err = s.saveCursor(ctx, "")
	return report, err
}

// saveCursor also returns the bucket's time.
func (s *Service) saveCursor(ctx context.Context, after string) (time.Time, error) {
	if err := s.config.Bucket.Put(ctx, cursorKey, strings.NewReader(after), int64(len(after))); err != nil {
		return time.Time{}, fmt.Errorf("save cursor: %w", err)
	}
	_, info, err := s.config.Bucket.Get(ctx, cursorKey, bucket.Absent)
	return info.Modified, err
}

// inventories lists the data and not the indexes, which skips tombstones and
// finds what a first push left behind if its server died before the swap.
func (s *Service) inventories(ctx context.Context, after string, now time.Time) iter.Seq2[inventory, error] {
	return func(yield func(inventory, error) bool) {
		var inv inventory
		for page, err := range bucket.Pages(ctx, s.config.Bucket, wal.DataPrefix, after) {
			if err != nil {
				yield(inventory{}, err)
				return
			}
			s.deleteLapsedStops(ctx, page, now)
			for _, o := range page {
				if !wal.IsDataKey(o.Key) {
					continue
				}
				if repo := wal.OwnerOf(o.Key); repo != inv.repo {
					if inv.repo != "" && !yield(inv, nil) {
						return
					}
					inv = inventory{repo: repo}
				}
				inv.add(o)
			}
		}
		if inv.repo != "" {
			yield(inv, nil)
		}
	}
}

// deleteLapsedStops needs no plan. A stop comes with no entry, so its name may never be collected again.
func (s *Service) deleteLapsedStops(ctx context.Context, page []bucket.Info, now time.Time) {
	var keys []string
	for _, o := range page {
		if repo := wal.OwnerOf(o.Key); repo != "" && repo.IsStopKey(o.Key) && now.Sub(o.Modified) > wal.StopLife {
			keys = append(keys, o.Key)
		}
	}
	if len(keys) == 0 {
		return
	}
	if err := s.config.Bucket.Delete(ctx, keys...); err != nil {
		s.config.Log.Warn("cannot delete lapsed stops; the next sweep will try again", "error", err)
	}
}

// visit returns nil if it did not collect.
func (s *Service) visit(ctx context.Context, inv inventory, now time.Time, v *visits, collects func()) (*Report, error) {
	if s.config.TakeTurns != nil { // Many run at once, and a meter has one turn.
		ctx = s.config.TakeTurns(ctx, false)
		defer cost.Of(ctx).Pause()
	}
	head, err := commit.ReadHead(ctx, s.config.Bucket, inv.repo, commit.Head{})
	if err != nil {
		return nil, err
	}
	// Pushes that are few but steady keep a repository from being idle, and bring it no routine work either.
	idle := now.Sub(inv.newest) > s.config.Retain+time.Second
	untended := now.Sub(cmp.Or(inv.checkpointed, inv.oldest)) > max(s.config.Retain, maxClosingGap)+time.Second
	if !idle && !untended {
		return nil, s.expireBranchesOf(ctx, inv.repo, head.Index)
	}
	if clean, err := s.nothingToCollect(ctx, head.Index, inv); clean || err != nil {
		return nil, err
	}
	collects()
	j := s.newJob(inv.repo, jobs.RequestedAttempts, nil)
	defer j.Close()
	j.askedAt = v.askedAt
	var plan *sweepPlan
	planIn := func(lane func(context.Context, int, func(context.Context) error) error) error {
		return v.waits.run(ctx, func(ctx context.Context, begin func()) error {
			return lane(ctx, inv.keys, func(ctx context.Context) (err error) {
				begin()
				plan, err = planGC(ctx, j)
				return err
			})
		})
	}
	if inv.mayBeSmall() {
		err = planIn(j.runSmall)
	}
	if !inv.mayBeSmall() || errors.Is(err, errNotSmall) {
		err = v.inTurn(ctx, func() error { return planIn(j.runOnBudget) })
	}
	if err == nil {
		err = j.onBudget(ctx, inv.keys, plan.sweep)
	}
	if err != nil {
		return nil, err
	}
	j.report.WrittenBytes = j.WrittenBytes.Load()
	return &j.report, nil
}

// expireBranchesOf does not wait for a collection, since a branch may last for less than the retention window.
func (s *Service) expireBranchesOf(ctx context.Context, repo wal.Repo, ix *wal.Index) error {
	if !ix.MaybeHooksOrExpiry {
		return nil
	}
	j := s.newJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		if len(snap.Settings.Expiries) == 0 {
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
	return collector{job: j, now: s.clock.Now()}.expireBranches(ctx)
}

// onlyGrew reports whether each entry of a log that has no checkpoint was a change that discarded nothing.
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
		grew = wal.Position(len(harmless)) == snap.Position
		return nil
	})
	return grew, err
}

// nothingToCollect guesses, from the index, that collecting would gain nothing.
func (s *Service) nothingToCollect(ctx context.Context, ix *wal.Index, inv inventory) (bool, error) {
	if ix.Generation == 0 && ix.Checkpoint.Position == 0 && !ix.MaybeHooksOrExpiry {
		// A few small records are cheaper to keep, and to read, than a checkpoint.
		if few := inv.keys == len(ix.Tail) && !backlogOf(ix).due(); !few || (ix.Position <= 1 && inv.lfsBorn == 0) {
			return few, nil
		}
		return s.onlyGrew(ctx, inv.repo)
	}
	if ix.Checkpoint.Position < ix.Position {
		return false, nil
	}
	m, err := ix.Checkpoint.Manifest(ctx, func(ctx context.Context, link bucket.Link) ([]byte, error) {
		return bucket.Read(ctx, s.config.Bucket, link)
	})
	if err != nil {
		return false, err
	}
	if inv.lfsBorn != 0 && inv.lfsBorn < m.Facts.OldestLFSFolder() {
		return false, nil
	}
	if len(m.Facts.Holds) > 0 || len(m.Facts.Recoverable) > 0 || len(m.Facts.Intents) > 0 || len(m.Facts.Settings.Expiries) > 0 {
		return false, nil
	}
	if len(m.Facts.Parting) > 0 || m.Facts.KeptForHooks > 0 {
		return false, nil
	}
	named := 0
	for _, key := range slices.Concat(sharedKeys(m.Facts.Packs, ix.Checkpoint.Links(m), nil), wal.DerivedKeys(m.Facts.Derived), m.Facts.KeptLFSTables()) {
		if wal.OwnerOf(key) == inv.repo {
			named++
		}
	}
	return m.Facts.Life == wal.Alive && m.Facts.Expired >= m.Facts.Changed && inv.keys == named, nil
}
