package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// maxTickWait bounds how long a collection waits for a window that has ended by the store's clock to end in ticks too.
const maxTickWait = 30 * time.Second

// A deleted repository can be undeleted for deletedWindows times the retention window. Its loss may go unnoticed for days.
const deletedWindows = 7

// A server's sweep waits only for the lag of the ticks, or for minSweepTickWait.
const minSweepTickWait = 3 * time.Second

// heldByTicks is one of [Report.HeldBack].
const heldByTicks = "by the store's clock their window has passed, but the servers have not counted that long: none was running, " +
	"one died or was upgraded before it had dated the change, or that clock is wrong; collect again once a server has run for --retain"

// newCollector returns a collector for which every position so far has a date.
func newCollector(ctx context.Context, j *job) (c collector, err error) {
	c.job = j
	if err := j.readRetention(ctx); err != nil {
		return c, err
	}
	err = j.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		dates, err := j.dateAll(ctx, snap.State)
		if err != nil {
			return err
		}
		if err := j.logDates(ctx, snap.State, dates); err != nil {
			return err
		}
		head, err := commit.ReadHead(ctx, j.config.Bucket, j.Repo, commit.Head{})
		if err != nil {
			return err
		}
		c = collector{job: j, storeTime: head.Modified}
		if err := j.Confirmed(ctx, c.awaitWindow); err != nil {
			return err
		}
		c, err = c.heedingAnswers(ctx)
		return err
	})
	return c, err
}

// notedDates returns the dates that the bucket has notes of, and a state lacks.
func (j *job) notedDates(ctx context.Context, s *wal.State) (dates wal.Dates, _ error) {
	for o, err := range bucket.Objects(ctx, j.config.Bucket, j.Repo.DatePrefix(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the dates: %w", err)
		}
		note, isNote := j.Repo.ParseDateKey(o.Key)
		if date, ofLog := note.In(s); isNote && ofLog && !s.Dates.Implies(date) {
			dates = dates.With(date)
		}
	}
	return dates, nil
}

// dateAll is notedDates, with a date for the state's own position.
func (j *job) dateAll(ctx context.Context, s *wal.State) (wal.Dates, error) {
	now, err := j.clock.Read(ctx)
	if err != nil {
		return nil, err
	}
	dates, err := j.notedDates(ctx, s)
	return dates.With(wal.Date{Position: s.Position, Tick: now.Tick()}), err
}

func (j *job) logDates(ctx context.Context, s *wal.State, dates wal.Dates) error {
	return j.Propose(ctx, s, wal.Entry{Revoke: &wal.Revoke{}, Dates: dates})
}

// awaitWindow sets the collector's time.
func (c *collector) awaitWindow(ctx context.Context, snap *replica.Snapshot) error {
	var late time.Duration
	if !c.askedAt.IsZero() {
		late = time.Since(c.askedAt).Truncate(time.Second)
	}
	c.expected = snap.Timeline.Reached(c.storeTime.Add(-c.retain - late))
	if c.expected < snap.FirstDatable() {
		c.expected = 0
	}
	c.expectedDeletions = snap.Timeline.Reached(c.storeTime.Add(-c.deletedFor() - late))
	if err := c.awaitTicks(ctx, snap.State); err != nil {
		return err
	}
	if err := c.awaitDeletions(ctx, snap.State); err != nil {
		return err
	}
	c.now = c.clock.Now()
	return c.awaitMarks(ctx, snap.State, late > 0)
}

// awaitTicks serves whoever has waited out the window by a watch. Ticks lag a little behind that.
func (c *collector) awaitTicks(ctx context.Context, s *wal.State) error {
	dueIn := func(d time.Duration) wal.Position {
		return c.clock.Now().Add(d - c.retain).Reached(s.DatesOfAge(s.Dates))
	}
	goal := min(c.expected, s.Changed)
	patience := c.patience()
	isBrief := c.retain+2*c.clock.Lag() <= patience // Then even what has only just been dated is due in time.
	if !isBrief {
		goal = min(goal, dueIn(patience))
	}
	if !isBrief || !c.thorough {
		goal = c.lastDiscard(ctx, s, dueIn(0), goal)
	}
	if dueIn(0) >= goal {
		return nil
	}
	return c.aside(ctx, func() error { return c.tickUntil(ctx, func() bool { return dueIn(0) >= goal }) })
}

// awaitDeletions is awaitTicks for the time of a deleted repository.
func (c *collector) awaitDeletions(ctx context.Context, s *wal.State) error {
	dueIn := func(d time.Duration) wal.Position {
		return c.clock.Now().Add(d - c.deletedFor()).Reached(s.DatesOfAge(s.Dates))
	}
	goal := c.expectedDeletions
	if c.deletedFor()+2*c.clock.Lag() > c.patience() {
		goal = min(goal, dueIn(c.patience()))
	}
	isDue := func() bool { return !hasDeletionIn(s, dueIn(0), goal) }
	if isDue() {
		return nil
	}
	return c.aside(ctx, func() error { return c.tickUntil(ctx, isDue) })
}

// hasDeletionIn reports whether a repository that can be undeleted was deleted after one position, and up to another.
func hasDeletionIn(s *wal.State, after, through wal.Position) bool {
	return slices.ContainsFunc(s.Log.Recoverable, func(d wal.DeletedRepo) bool { return after < d.Position && d.Position <= through })
}

// patience is how long the collector waits for ticks.
func (c collector) patience() time.Duration {
	if !c.thorough && !c.config.OwnMachine { // A sweep leaves the rest to the next.
		return min(maxTickWait, max(minSweepTickWait, 2*c.clock.Lag()))
	}
	return maxTickWait
}

// aside lets other repositories be collected during a wait.
func (c collector) aside(ctx context.Context, wait func() error) error {
	cost.Of(ctx).Pause()
	if !c.hasSlot {
		return wait()
	}
	return c.queue.Aside(ctx, c.Repo, jobs.TaskCollect, wait)
}

// tickUntil raises the counter too, since no server may be running. A later raise makes up for one that has failed.
func (c collector) tickUntil(ctx context.Context, isDue func() bool) error {
	var failure error
	for begun := time.Now(); !isDue() && time.Since(begun) < maxTickWait && clock.Sleep(ctx, min(c.clock.Interval(), time.Second)); {
		if _, err := c.clock.Read(ctx); err != nil {
			return err
		}
		if failure = c.clock.RaiseIfDue(ctx); errors.Is(failure, bucket.ErrUnavailable) && !errors.Is(failure, bucket.ErrUnanswered) {
			return failure
		}
	}
	if failure != nil && !isDue() {
		return failure
	}
	return ctx.Err()
}

// olderThan returns a position that is at least so old.
func (c collector) olderThan(s *wal.State, age time.Duration) wal.Position {
	return c.now.Add(-age).Reached(s.DatesOfAge(s.Dates))
}

// due returns the position up to which the window has passed.
func (c collector) due(s *wal.State) wal.Position { return c.olderThan(s, c.retain) }

// unread is due for the time when the oldest answer began that is still being sent.
func (c collector) unread(s *wal.State) wal.Position { return c.olderThan(s, c.retain+c.answering) }

// deletedFor returns how long a deleted repository is kept. Seven times a window of a century would overflow.
func (c collector) deletedFor() time.Duration {
	const longestMultiplied = 20 * 365 * 24 * time.Hour
	return max(c.retain, deletedWindows*min(c.retain, longestMultiplied))
}

// dueDeletions is due for deleted repositories.
func (c collector) dueDeletions(s *wal.State) wal.Position {
	return c.olderThan(s, c.deletedFor())
}

// unreadDeletions is unread for deleted repositories.
func (c collector) unreadDeletions(s *wal.State) wal.Position {
	return c.olderThan(s, c.deletedFor()+c.answering)
}
