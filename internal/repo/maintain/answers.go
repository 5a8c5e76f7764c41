package maintain

import (
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// minMarkLife is how long a mark counts if the retention is shorter. A server renews its own several times as often.
const minMarkLife = 10 * time.Second

// heedingAnswers returns a collector that has read the marks of the answers that are being sent, and deleted those of servers that have died.
func (c collector) heedingAnswers(ctx context.Context) (collector, error) {
	c.answering = time.Time{}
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
		c.progressf("A clone has been running since %s, so all that was retained then is kept", c.answering.UTC().Format(time.RFC3339))
	}
	if len(lapsed) == 0 || c.report.DryRun {
		return c, nil
	}
	return c, c.config.Bucket.Delete(ctx, lapsed...)
}

// windowEnd returns the time from which the retention window is counted back.
func (c collector) windowEnd() time.Time {
	if c.answering.IsZero() {
		return c.now
	}
	return c.answering
}
