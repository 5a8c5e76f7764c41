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
	// It doubles with each swap that gets no answer, but must leave a push time for another.
	maxSwapTimeout = 16 * minSwapTimeout
)

// minWriteTime is the floor of a committer's estimate of a write. Its pauses are multiples
// of that estimate, so without a floor it would spin on a very fast store.
const minWriteTime = time.Millisecond

// Added is what one swap has linked: records, and clients' packs that are stored apart from them.
type Added struct {
	RecordBytes, PackBytes int64
	// Hold says that one of the entries is a [wal.Hold].
	Hold bool
}

// An attempt is the index that one swap would write, and the requests in it.
type attempt struct {
	index       *wal.Index
	batches     []*batch
	checkpoints []*request
	page        *spill
	// carried is the last of batches, if the index carries it.
	carried *batch
}

func (a attempt) empty() bool { return len(a.batches)+len(a.checkpoints) == 0 }

// swapLocked links everything that has been seen, and reports whether it has begun a swap.
func (c *committer) swapLocked() bool {
	steady := c.keepsSwappingLocked()
	idle := len(c.ready)+len(c.checkpoints) == 0 && !steady && !c.mayCarryLocked()
	// A quiet repository's next swap may be days away, so this one waits for its page.
	awaitingPage := c.spilling && !c.busyLocked()
	if c.swapping || idle || awaitingPage || c.lookLocked() || c.awaitingRecordLocked() {
		return false
	}
	a, old, waiting := c.prepareLocked(), c.head, c.sightingsLocked()
	if a.empty() && !c.needsSwapLocked(a) && (!steady || !c.dueLocked(c.lastSwap.Add(minWriteTime))) {
		c.writePageLocked()
		return false
	}
	c.lastSwap = time.Now()
	c.swapping = true
	for _, s := range c.searches {
		s.passed = true
	}
	timeout, searching, written := c.swapTimeoutLocked(), len(c.searches) > 0, c.withKeptLocked(waiting)
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var (
			beside    sync.WaitGroup
			errRecord error
		)
		if record, carried := a.index.Carried(); carried {
			c.config.OnRecord(c.repo, record.Link(c.repo).Key, record.Carried)
			beside.Go(func() { errRecord = c.putRecord(ctx, record, record.Carried, &a.carried.files, hedge) })
		}
		begun, encoded, other := time.Now(), a.index.Encode(), *a.index
		other.Nonce = wal.NewNonce()
		twin := &bucket.Twin{Body: other.Encode}
		version, err := c.config.Bucket.Swap(ctx, c.repo.IndexKey(), old.Version, encoded, hedge, bucket.WithTwin(twin))
		took := time.Since(begun)
		if twin.Won {
			a.index, encoded = &other, other.Encode()
		}
		var early *earlyLook
		if _, carried := a.index.Carried(); carried && err == nil && !searching {
			early = c.lookEarly(version, targetsOf(c.repo, waiting, a.index.Kept()))
		}
		beside.Wait()
		return func() {
			c.swapping, c.early = false, early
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
			c.followLocked(old, version)
			date(written, old)
			c.committedLocked(a, Head{Index: a.index, Version: version, encoded: encoded})
			c.noteLinkedLocked(a, old)
		}
	})
	return true
}

func (c *committer) swapTimeoutLocked() time.Duration {
	first := max(minSwapTimeout, min(swapTimeoutWrites*c.writeTime, c.stretchLocked(maxYield)))
	return min(first<<min(c.unanswered, 4), max(first, maxSwapTimeout))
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
	a.index.Format = max(a.index.Format, c.config.Level.Format())
	for _, record := range a.index.Kept() {
		if s := c.kept[record.Link(c.repo).Key]; s != nil && s.seen(c.head) {
			a.index.LetGo(record)
		}
	}
	if p := c.page; p != nil && p.files.seen(c.head) {
		if a.index.Spill(p.page, p.link, p.generation) {
			a.page = p
		}
		c.page = a.page
	}
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(r *request) bool {
		with := *a.index
		switch {
		case !with.Install(*r.checkpoint, r.recent):
			if len(a.checkpoints) > 0 {
				return false // A rival is in this swap, and its answer must be a head that has it.
			}
			c.answerLocked([]*request{r}, result{head: c.answerHeadLocked()})
		case r.files.seen(c.head) && r.checkpoint.Position <= with.Seen() && with.RoomToCarry() >= 0:
			*a.index, a.checkpoints = with, append(a.checkpoints, r)
		default:
			r.recent = with.Fingerprint() // The tail may have moved on by its turn.
			return false
		}
		return true
	})
	c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
		switch {
		case b.record.Generation != c.head.Index.Generation:
			// A sweep may already have deleted this record, so its proposals
			// need a new one.
			c.queue = slices.Concat(b.requests, c.queue)
		case a.index.SkipsTooFar(b.record):
			c.answerLocked(b.requests, result{err: errors.New("too many positions have been skipped")})
		case c.linkLocked(a.index, b):
			a.batches = append(a.batches, b)
		default:
			return false
		}
		return true
	})
	c.carryLocked(&a)
	return a
}

func (c *committer) linkLocked(index *wal.Index, b *batch) bool {
	if b.files.seen(c.head) {
		return index.RoomToCarry() >= 0 && index.Append(b.record)
	}
	return c.mayKeepLocked(b) && index.Keep(b.record, b.data)
}

// committedLocked answers the requests of a swap that has succeeded.
func (c *committer) committedLocked(a attempt, head Head) {
	if !c.head.After(head) || c.head.Version == head.Version {
		c.head, c.durable, c.hinted = head, head.Version, bucket.Absent
	}
	head = head.stored()
	if c.page == a.page {
		c.page = nil
	}
	c.wonLocked(a.empty())
	c.metrics.swaps.Inc()
	if a.carried != nil {
		c.metrics.carried.Add(float64(len(a.carried.requests)))
	}
	var added Added
	for _, b := range a.batches {
		added.RecordBytes += b.record.Size
		for _, r := range b.requests {
			added.PackBytes += r.proposal.PackBytes
			added.Hold = added.Hold || r.proposal.IsHold
		}
	}
	if !a.empty() || c.busyLocked() || c.pacingLocked() { // Else the swap that has the news comes next.
		c.config.OnCommit(c.repo, head, added)
	}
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
	c.failed, c.tried = !errors.Is(err, context.DeadlineExceeded), a.index.Nonce
	c.noAnswerLocked()
}

// readLocked reads the index, and answers the requests that turn out to be in it.
func (c *committer) readLocked() {
	if c.reading || c.swapping {
		return
	}
	c.reading = true
	known, whole, waiting := c.head, c.head, c.withKeptLocked(c.sightingsLocked())
	if known.Known() && known.Index.Abridged {
		whole = Head{}
	}
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		head, err := ReadHead(ctx, c.config.Bucket, c.repo, whole, hedge)
		return func() {
			c.reading = false
			if err != nil {
				c.failAllLocked(err)
				return
			}
			c.head, c.stale, c.hinted = head, false, bucket.Absent
			date(waiting, head)
			c.noteStoredLocked()
			c.noteUntoldLossLocked(known, head)
			c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
				landed := head.Index.Has(b.record)
				if landed {
					c.answerLocked(b.requests, result{head: c.answerHeadLocked()})
				}
				return landed
			})
			c.awaitAdoptionLocked()
		}
	})
}
