package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// minMarkLife is how long a mark counts if the retention is shorter. A server renews its own several times as often.
const minMarkLife = 10 * time.Second

// markReads bounds the marks that a sweep reads at once.
const markReads = 16

// heedingAnswers returns a collector that has read the marks of the answers that are being sent, and deleted those of servers that have died.
func (c collector) heedingAnswers(ctx context.Context) (collector, error) {
	c.answering = 0
	if c.breaksClones {
		return c, nil
	}
	var lapsed []string
	for o, err := range bucket.Objects(ctx, c.config.Bucket, c.Repo.AnswerPrefix(), "") {
		if err != nil {
			return c, fmt.Errorf("list the answers under way: %w", err)
		}
		if !c.Repo.IsMark(o.Key) {
			continue
		}
		began, written, ofAnswer := c.Repo.ParseAnswerMark(o.Key)
		if isDeletions, isSpent := c.judgeDeletionMark(o.Key, began); isDeletions {
			if isSpent {
				lapsed = append(lapsed, o.Key)
			}
			continue
		}
		if !ofAnswer {
			list, _, err := c.config.Bucket.Get(ctx, o.Key, bucket.Absent)
			if errors.Is(err, bucket.ErrNotFound) {
				continue
			} else if err != nil {
				return c, fmt.Errorf("read which files are being sent: %w", err)
			}
			written = wal.FileListTick(list)
		}
		if c.now.Add(-max(c.retain, minMarkLife)).After(written) {
			lapsed = append(lapsed, o.Key)
		} else if ofAnswer {
			c.answering = max(c.answering, c.now.Since(began))
		}
	}
	if c.answering > 0 {
		c.Progressf("A clone is still running, so all that was retained when it began is kept; see kedge repo gc --break-clones")
	}
	if len(lapsed) == 0 || c.report.DryRun {
		return c, nil
	}
	return c, c.config.Bucket.Delete(ctx, lapsed...)
}

// awaitMarks returns once any answer has been marked that began within the window of something that may now be collected.
// A collection that is late waits only for what had expired when it was asked for, and leaves the rest.
func (c *collector) awaitMarks(ctx context.Context, s *wal.State, isLate bool) error {
	within, through := replica.MarkedWithin(c.retain), c.due(s)
	markedIn := func(wait time.Duration) wal.Position { return c.olderThan(s, c.retain+within-wait) }
	last := c.lastDiscard(ctx, s, markedIn(0), through)
	leavesSome := isLate && last > max(markedIn(0), c.expected)
	if leavesSome {
		last = c.lastDiscard(ctx, s, markedIn(0), c.expected)
	}
	var wait time.Duration
	for markedIn(wait) < last || hasDeletionIn(s, c.olderThan(s, c.deletedFor()+within-wait), c.dueDeletions(s)) {
		wait += time.Second
	}
	if leavesSome {
		c.now = c.now.Add(min(0, wait-within))
	}
	if wait == 0 {
		return nil
	}
	return c.aside(ctx, func() error {
		clock.Sleep(ctx, wait)
		return ctx.Err()
	})
}

// lastDiscard returns the last position after one and up to another that may have made something unreachable, or zero.
func (c collector) lastDiscard(ctx context.Context, s *wal.State, after, through wal.Position) (last wal.Position) {
	after = max(after, history.Oldest(s))
	if after >= through {
		return 0
	}
	for e, err := range history.After(ctx, s, c.Replica.ReadFile, after) {
		switch {
		case err != nil: // The collection will report it.
			return through
		case e.Position > through:
			return last
		case slices.ContainsFunc(e.Updates, wal.Update.MayDiscard):
			last = e.Position
		}
	}
	return last
}

// sparingUnmarked is awaitMarks for a collection that can leave such a window to the next.
func (c collector) sparingUnmarked() collector {
	c.answering = max(c.answering, replica.MarkedWithin(c.retain))
	return c
}

// heedAnswers learns which files answers are reading, before the first page with one that an answer may need again.
// Only an answer that began before the plan can read what the plan deletes, so once is enough, if those are all marked.
func (p *sweepPlan) heedAnswers(ctx context.Context, page []bucket.Info) error {
	mayBeInUse := func(o bucket.Info) bool {
		_, inLog := p.Repo.GenerationOf(o.Key)
		return inLog && replica.IsReadFromDisk(o.Size) && p.mayDelete(o.Key)
	}
	if p.inUse != nil || p.breaksClones || !slices.ContainsFunc(page, mayBeInUse) {
		return nil
	}
	if wait := p.markedWithin(p.retain) - time.Since(p.made); wait > 0 && !p.report.DryRun {
		p.Progressf("Waiting %v to hear of clones that have just begun", wait.Round(time.Second))
		cost.Of(ctx).Pause()
		if !clock.Sleep(ctx, wait) {
			return ctx.Err()
		}
	}
	var (
		mu    sync.Mutex
		reads errgroup.Group
	)
	p.inUse = map[string]bool{}
	reads.SetLimit(markReads)
	for o, err := range bucket.Objects(ctx, p.config.Bucket, p.Repo.AnswerPrefix(), "") {
		if err != nil {
			return errors.Join(fmt.Errorf("list the answers under way: %w", err), reads.Wait())
		}
		if !p.Repo.IsFileMark(o.Key) {
			continue
		}
		reads.Go(func() error {
			list, _, err := p.config.Bucket.Get(ctx, o.Key, bucket.Absent)
			if err != nil && !errors.Is(err, bucket.ErrNotFound) {
				return fmt.Errorf("read which files are being sent: %w", err)
			}
			mu.Lock()
			defer mu.Unlock()
			for key := range strings.FieldsSeq(string(list)) {
				p.inUse[key] = true
			}
			return nil
		})
	}
	return reads.Wait()
}

// noteSpared tells whoever asked for the collection that replaced files are still in the bucket. Nothing
// records whether they have expired objects, so it is silent only if nothing can have expired.
func (p *sweepPlan) noteSpared() {
	s := p.state
	isNew := s.Life == wal.Alive && s.Log.Deleted == 0 && s.Log.Purged == 0 && len(s.Descent.Ancestors) == 0 && p.clock.Now().Add(-p.retain).Reached(s.Dates) == 0
	if p.thorough && !p.report.DryRun && !isNew && !slices.Contains(p.report.HeldBack, heldByClone) {
		p.report.HeldBack = append(p.report.HeldBack, heldByClone)
	}
}
