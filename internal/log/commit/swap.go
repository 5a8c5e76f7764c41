package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A swap that takes swapTimeoutWrites times the usual write, within these bounds, is
// given up and tried again. Either attempt may land; they hold the same records.
const (
	swapTimeoutWrites = 8
	minSwapTimeout    = 400 * time.Millisecond
)

// minWriteTime is the floor of a committer's estimate of a write. Its pauses are multiples
// of that estimate, so without a floor it would spin on a very fast store.
const minWriteTime = time.Millisecond

// An attempt is the index that one swap would write, and the requests in it.
type attempt struct {
	index       *wal.Index
	batches     []*batch
	checkpoints []*request
	page        *spill
}

// swapLocked links everything that is ready.
func (c *committer) swapLocked() {
	pacing := c.pacingLocked()
	idle := len(c.ready)+len(c.checkpoints) == 0 && !pacing
	// A quiet repository's next swap may be days away, so this one waits for its page.
	awaitingPage := c.spilling && !c.busyLocked()
	if c.swapping || idle || awaitingPage {
		return
	}
	a, old := c.prepareLocked(), c.head
	empty := len(a.batches)+len(a.checkpoints) == 0
	if empty && (!pacing || !c.dueLocked(c.lastSwap.Add(minWriteTime))) {
		c.writeRecordLocked()
		c.writePageLocked()
		return
	}
	c.lastSwap = time.Now()
	c.swapping = true
	timeout := max(minSwapTimeout, swapTimeoutWrites*c.writeTime) << min(c.unanswered, 4)
	c.startLocked(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		begun, encoded := time.Now(), a.index.Encode()
		version, err := c.config.Bucket.Swap(ctx, c.repo.IndexKey(), old.Version, encoded)
		took := time.Since(begun)
		return func() {
			c.swapping = false
			if err != nil {
				c.retrySwapLocked(a, err)
				return
			}
			c.writeTime = max(minWriteTime, c.writeTime+(min(took, 2*c.writeTime)-c.writeTime)/8)
			c.committedLocked(a, Head{Index: a.index, Version: version, encoded: encoded})
		}
	})
}

// prepareLocked builds the next index from the head and what is ready.
func (c *committer) prepareLocked() attempt {
	a := attempt{index: c.head.Index.Next()}
	if p := c.page; p != nil && a.index.Spill(p.page, p.link, p.generation) {
		a.page = p
	}
	c.page = a.page
	for _, r := range c.checkpoints {
		if a.index.Install(*r.checkpoint, r.recent) {
			a.checkpoints = append(a.checkpoints, r)
		} else {
			c.answerLocked([]*request{r}, result{head: c.head})
		}
	}
	c.checkpoints = nil
	c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
		switch {
		case b.record.Generation != c.head.Index.Generation:
			// A sweep may already have deleted this record, so its proposals
			// need a new one.
			c.queue = slices.Concat(b.requests, c.queue)
		case a.index.Append(b.record):
			a.batches = append(a.batches, b)
		default:
			return false
		}
		return true
	})
	return a
}

// committedLocked answers the requests of a swap that has succeeded.
func (c *committer) committedLocked(a attempt, head Head) {
	if head.After(c.head) {
		c.head = head
	}
	if c.page == a.page {
		c.page = nil
	}
	c.wonLocked()
	c.metrics.swaps.Inc()
	var recordBytes int64
	for _, b := range a.batches {
		recordBytes += b.record.Size
	}
	c.config.OnCommit(c.repo, head, recordBytes)
	for _, b := range a.batches {
		c.metrics.entries.Add(float64(len(b.requests)))
		c.answerLocked(b.requests, result{head: head})
	}
	c.answerLocked(a.checkpoints, result{head: head})
}

// retrySwapLocked puts back the work of a swap that was lost or got no answer. The two
// are handled alike, and neither is ever reported as a failure to commit: the
// index is read again, and what is not in it is tried again.
func (c *committer) retrySwapLocked(a attempt, err error) {
	c.metrics.setbacks.Inc()
	c.ready = slices.Concat(a.batches, c.ready)
	c.checkpoints = slices.Concat(a.checkpoints, c.checkpoints)
	c.stale = true
	if errors.Is(err, bucket.ErrConflict) {
		c.lostLocked()
		return
	}
	c.config.Log.Warn("swap got no answer", "repo", c.repo, "error", err)
	c.noAnswerLocked()
}

// readLocked reads the index, and answers the requests that turn out to be in it.
func (c *committer) readLocked() {
	if c.reading || c.swapping {
		return
	}
	c.reading = true
	known := c.head
	c.startLocked(func(ctx context.Context) func() {
		head, err := ReadHead(ctx, c.config.Bucket, c.repo, known)
		return func() {
			c.reading = false
			if err != nil {
				c.failAllLocked(err)
				return
			}
			c.head, c.stale = head, false
			c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
				landed := head.Index.Has(b.record)
				if landed {
					c.answerLocked(b.requests, result{head: head})
				}
				return landed
			})
			if known.Known() && head.Index.Contradicts(known.Index) {
				c.rewriteRecordsLocked()
			}
			c.awaitAdoptionLocked(known, head)
		}
	})
}

// rewriteRecordsLocked gives up the records and the page that are waiting for a swap. The
// bucket has been restored, and they may have gone with all else that was newer.
func (c *committer) rewriteRecordsLocked() {
	for _, b := range slices.Backward(c.ready) {
		c.queue = slices.Concat(b.requests, c.queue)
	}
	c.ready, c.page = nil, nil
}
