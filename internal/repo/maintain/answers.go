package maintain

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// minMarkLife is how long a mark counts if the retention is shorter. A server renews its own several times as often.
const minMarkLife = 10 * time.Second

// heedingAnswers returns a collector that has read the marks of the answers that are being sent, and deleted those of servers that have died.
func (c collector) heedingAnswers(ctx context.Context) (collector, error) {
	c.answering = time.Time{}
	if c.breaksClones {
		return c, nil
	}
	var lapsed []string
	for o, err := range bucket.Objects(ctx, c.config.Bucket, c.repo.AnswerPrefix(), "") {
		if err != nil {
			return c, fmt.Errorf("list the answers under way: %w", err)
		}
		age, isMark := c.repo.ParseAnswerMark(o.Key)
		switch began := o.Modified.Add(-age); {
		case !isMark:
		case c.now.Sub(o.Modified) > max(c.retain, minMarkLife):
			lapsed = append(lapsed, o.Key)
		case began.Before(c.windowEnd()):
			c.answering = began
		}
	}
	if !c.answering.IsZero() {
		c.progressf("A clone has been running since %s, so all that was retained then is kept; see kedge repo gc --break-clones", c.answering.UTC().Format(time.RFC3339))
	}
	if len(lapsed) == 0 || c.report.DryRun {
		return c, nil
	}
	return c, c.config.Bucket.Delete(ctx, lapsed...)
}

// awaitMarks returns once any answer has been marked that began within the window of something that may now be collected.
func (c collector) awaitMarks(ctx context.Context, snap *replica.Snapshot) error {
	start := c.now.Add(-c.retain)
	marked := start.Add(-replica.MarkedWithin(c.retain))
	last := c.lastDiscard(ctx, snap.State, snap.Timeline.Reached(marked), snap.Timeline.Reached(start))
	var wait time.Duration
	for snap.Timeline.Reached(marked.Add(wait)) < last {
		wait += time.Second
	}
	if wait > 0 {
		cost.Of(ctx).Pause()
		clock.Sleep(ctx, wait)
	}
	return ctx.Err()
}

// lastDiscard returns the last position after one and up to another that may have made something unreachable, or zero.
func (c collector) lastDiscard(ctx context.Context, s *wal.State, after, through wal.Position) (last wal.Position) {
	after = max(after, history.Oldest(s))
	if slices.ContainsFunc(s.Recoverable, func(d wal.DeletedRepo) bool { return d.Position <= through }) {
		return through
	}
	if after >= through {
		return 0
	}
	for e, err := range history.After(ctx, s, c.replica.ReadFile, after) {
		switch {
		case err != nil: // The collection will report it.
			return through
		case e.Position > through:
			return last
		case slices.ContainsFunc(e.Updates, mayDiscard):
			last = e.Position
		}
	}
	return last
}

// sparingUnmarked is awaitMarks for a collection that can leave such a window to the next.
func (c collector) sparingUnmarked() collector {
	if unmarked := c.now.Add(-replica.MarkedWithin(c.retain)); unmarked.Before(c.windowEnd()) {
		c.answering = unmarked
	}
	return c
}

// windowEnd returns the time from which the retention window is counted back.
func (c collector) windowEnd() time.Time {
	if c.answering.IsZero() {
		return c.now
	}
	return c.answering
}
