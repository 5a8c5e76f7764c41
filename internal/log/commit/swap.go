package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A swap that takes swapPatience times the usual write, within these bounds, is
// given up and tried again. Either attempt may land; they hold the same records.
const (
	swapPatience   = 8
	minSwapTimeout = 400 * time.Millisecond
)

// minWriteTime keeps every pause that is measured in writes from vanishing on a
// store that answers at once, and a committer from spinning there.
const minWriteTime = time.Millisecond

// An attempt is the index that one swap would write, and whom it would serve.
type attempt struct {
	index       *wal.Index
	batches     []*batch
	checkpoints []*request
	page        *spill
}

// swap links everything that is ready.
func (c *committer) swap() {
	// A quiet repository's next swap may be days away, so it waits for its page.
	holding := c.holding()
	if c.swapping || len(c.ready)+len(c.checkpoints) == 0 && !holding || c.spilling && !c.busy() {
		return
	}
	a, old := c.prepare(), c.head
	if len(a.batches)+len(a.checkpoints) == 0 && (!holding || !c.due(c.lastSwap.Add(minWriteTime))) {
		c.writeRecord()
		c.writePage()
		return
	}
	c.lastSwap = time.Now()
	c.swapping = true
	timeout := max(minSwapTimeout, swapPatience*c.writeTime) << min(c.unanswered, 4)
	c.start(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		begun, encoded := time.Now(), a.index.Encode()
		version, err := c.config.Bucket.Swap(ctx, c.repo.IndexKey(), old.Version, encoded)
		took := time.Since(begun)
		return func() {
			c.swapping = false
			if err != nil {
				c.setback(a, err)
				return
			}
			c.writeTime = max(minWriteTime, c.writeTime+(min(took, 2*c.writeTime)-c.writeTime)/8)
			c.committed(a, Head{Index: a.index, Version: version, encoded: encoded})
		}
	})
}

// prepare builds the next index from the head and what is ready.
func (c *committer) prepare() attempt {
	a := attempt{index: c.head.Index.Next()}
	if p := c.page; p != nil && a.index.Spill(p.page, p.link, p.generation) {
		a.page = p
	}
	c.page = a.page
	for _, r := range c.checkpoints {
		if a.index.Install(*r.checkpoint, r.recent) {
			a.checkpoints = append(a.checkpoints, r)
		} else {
			c.answer([]*request{r}, result{head: c.head})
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

// committed answers those whom a swap has served.
func (c *committer) committed(a attempt, head Head) {
	if head.After(c.head) {
		c.head = head
	}
	if c.page == a.page {
		c.page = nil
	}
	c.won()
	c.metrics.swaps.Inc()
	var recordBytes int64
	for _, b := range a.batches {
		recordBytes += b.record.Size
	}
	c.config.OnCommit(c.repo, head, recordBytes)
	for _, b := range a.batches {
		c.metrics.entries.Add(float64(len(b.requests)))
		c.answer(b.requests, result{head: head})
	}
	c.answer(a.checkpoints, result{head: head})
}

// setback puts back the work of a swap that was lost or got no answer. The two
// are handled alike, and neither is ever reported as a failure to commit: the
// index is read again, and what is not in it is tried again.
func (c *committer) setback(a attempt, err error) {
	c.metrics.setbacks.Inc()
	c.ready = slices.Concat(a.batches, c.ready)
	c.checkpoints = slices.Concat(a.checkpoints, c.checkpoints)
	c.stale = true
	if errors.Is(err, bucket.ErrConflict) {
		c.lost()
		return
	}
	c.config.Log.Warn("swap got no answer", "repo", c.repo, "error", err)
	c.noAnswer()
}

// read learns the present head.
func (c *committer) read() {
	if c.reading || c.swapping {
		return
	}
	c.reading = true
	known := c.head
	c.start(func(ctx context.Context) func() {
		head, err := ReadHead(ctx, c.config.Bucket, c.repo, known)
		return func() {
			c.reading = false
			if err != nil {
				c.failAll(err)
				return
			}
			c.head, c.stale = head, false
			c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
				landed := head.Index.Has(b.record)
				if landed {
					c.answer(b.requests, result{head: head})
				}
				return landed
			})
			if known.Known() && head.Index.Contradicts(known.Index) {
				c.rewriteRecords()
			}
			c.awaitAdoption(known, head)
		}
	})
}

// rewriteRecords gives up the records and the page that are waiting for a swap. The
// bucket has been restored, and they may have gone with all else that was newer.
func (c *committer) rewriteRecords() {
	for _, b := range slices.Backward(c.ready) {
		c.queue = slices.Concat(b.requests, c.queue)
	}
	c.ready, c.page = nil, nil
}
