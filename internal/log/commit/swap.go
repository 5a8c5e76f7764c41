package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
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

// Added is what one swap has linked: records, and clients' packs that are stored apart from them.
type Added struct{ RecordBytes, PackBytes int64 }

// An attempt is the index that one swap would write, and the requests in it.
type attempt struct {
	index       *wal.Index
	batches     []*batch
	checkpoints []*request
	page        *spill
	// carried is the last of batches, if the index carries it.
	carried *batch
}

// swapLocked links everything that is ready, and reports whether it has begun a swap.
func (c *committer) swapLocked() bool {
	pacing := c.pacingLocked()
	idle := len(c.ready)+len(c.checkpoints) == 0 && !pacing && !c.mayCarryLocked()
	// A quiet repository's next swap may be days away, so this one waits for its page.
	awaitingPage := c.spilling && !c.busyLocked()
	if c.swapping || idle || awaitingPage || c.awaitingRecordLocked() {
		return false
	}
	a, old := c.prepareLocked(), c.head
	empty := len(a.batches)+len(a.checkpoints) == 0
	if empty && (!pacing || !c.dueLocked(c.lastSwap.Add(minWriteTime))) {
		c.writePageLocked()
		return false
	}
	c.lastSwap = time.Now()
	c.swapping = true
	timeout := max(minSwapTimeout, min(swapTimeoutWrites*c.writeTime, c.stretchLocked(maxYield))) << min(c.unanswered, 4)
	c.startLocked(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var (
			beside    sync.WaitGroup
			errRecord error
		)
		if record, carried := a.index.Carried(); carried {
			c.config.OnRecord(c.repo, record.Link(c.repo).Key, record.Carried)
			beside.Go(func() { errRecord = c.putRecord(ctx, record, record.Carried) })
		}
		begun, encoded := time.Now(), a.index.Encode()
		version, err := c.config.Bucket.Swap(ctx, c.repo.IndexKey(), old.Version, encoded)
		took := time.Since(begun)
		beside.Wait()
		return func() {
			c.swapping = false
			if errRecord != nil {
				// The index may have it even so. Its pushes are then logged twice, and apply once.
				a.batches = a.batches[:len(a.batches)-1]
				c.queue = slices.Concat(a.carried.requests, c.queue)
			}
			if err := cmp.Or(err, errRecord); err != nil {
				c.retrySwapLocked(a, err)
				return
			}
			c.noteWriteLocked(took, len(encoded))
			c.writeTime = max(minWriteTime, c.writeTime+(min(took, 2*c.writeTime)-c.writeTime)/8)
			c.committedLocked(a, Head{Index: a.index, Version: version, encoded: encoded}.stored())
		}
	})
	return true
}

// awaitingRecordLocked holds a swap back for a record that is about to be durable. One that was
// begun with the last swap ends after it as often as not, and would otherwise wait for a whole swap more.
func (c *committer) awaitingRecordLocked() bool {
	age := time.Since(c.lastRecord)
	return c.writing > 0 && age > c.writeTime*7/8 && !c.dueLocked(c.lastRecord.Add(c.writeTime*9/8+minWriteTime))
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
	c.carryLocked(&a)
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
	if a.carried != nil {
		c.metrics.carried.Add(float64(len(a.carried.requests)))
	}
	var added Added
	for _, b := range a.batches {
		added.RecordBytes += b.record.Size
		for _, r := range b.requests {
			added.PackBytes += r.proposal.PackBytes
		}
	}
	c.config.OnCommit(c.repo, head, added)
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
	c.failed = !errors.Is(err, context.DeadlineExceeded)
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
			c.noteStoredLocked()
			c.noteUntoldLossLocked(known, head)
			c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
				landed := head.Index.Has(b.record)
				if landed {
					c.answerLocked(b.requests, result{head: c.head})
				}
				return landed
			})
			if known.Known() && head.Index.Contradicts(known.Index) {
				c.rewriteRecordsLocked()
			}
			c.awaitAdoptionLocked()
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
