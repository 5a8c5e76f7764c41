package commit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxWaitingBytes bounds the proposals that one committer holds.
	maxWaitingBytes = 96 << 20
	// maxRecordBytes bounds a record, unless one proposal alone is larger.
	maxRecordBytes = 4 << 20
	// maxRecordWrites bounds the records on their way to the bucket.
	maxRecordWrites = 8
	// linger is how long a committer outlives its last request, so that the next request
	// finds the head and the recent wins and losses still known.
	linger = 5 * time.Second
)

// A committer commits to one repository. Requests move through three stages, which
// overlap:
//
//	queue     waiting for a record
//	writing   their record is on its way to the bucket
//	ready     their record is durable; after one more swap it is looked for, and then linked (seen.go)
//
// So an entry costs three writes, a read and the wait for the swap in flight. Each swap
// serves one set of records as the first of their two, and another as the second.
// A busy committer's small pushes cost only one write: they
// go from the queue straight into a swap, whose record is written beside it (carry.go).
//
// There is no goroutine that loops. Every event takes the lock, notes what happened and
// calls pumpLocked, which starts whatever can now start.
type committer struct {
	*Service
	repo    wal.Repo
	retired atomic.Bool

	mu sync.Mutex
	// head is the latest known. It is a guess: only a swap proves it current.
	head Head
	// stale says that the index must be read before anything else.
	stale, reading bool
	// storing says that the head's carried record is being written.
	storing bool
	// durable is a version of the index whose carried record is known to have been written.
	durable bucket.Version
	// hinted is the head's version, if only someone else's word says that it was ever current.
	hinted bucket.Version
	// kept has, by key, the last write that is known of each record whose bytes the index has.
	kept map[string]*sighting
	// keptSought is the last version whose kept records were looked for.
	keptSought bucket.Version
	// early is the look that was begun as the last swap was answered, if any.
	early *earlyLook
	// searches are under way. While one of them is awaited, swapping is set.
	searches []*search
	awaited  *search

	queue        []*request
	waitingBytes int
	writing      int
	lastRecord   time.Time
	ready        []*batch
	checkpoints  []*request
	swapping     bool
	lastSwap     time.Time
	page         *spill
	spilling     bool
	// writeTime is a running estimate of how long a small write takes.
	writeTime time.Duration

	race
	adoption

	tasks      int
	lastActive time.Time
	alarm      *time.Timer
	alarmAt    time.Time
}

// A request is a proposal or a checkpoint that someone is waiting for.
type request struct {
	ctx        context.Context
	proposal   wal.Proposal
	checkpoint *wal.Checkpoint
	// recent is a recent fingerprint of the log from which the checkpoint was made.
	recent wal.Fingerprint
	// files is the checkpoint's.
	files *sighting
	// tags is what looks have found of the proposal's files, if its record is being written again.
	tags   map[string]bucket.Tag
	origin origin
	// marker is the key under which the proposal is announced, if it is.
	marker *marker
	finish func(result)
}

type origin uint8

const (
	local     origin = iota // submitted on this server
	forwarded               // sent by a peer
	adopted                 // found in a marker
)

type result struct {
	head Head
	err  error
}

// A batch is a record and the requests in it.
type batch struct {
	record   wal.RecordRef
	requests []*request
	// files is the record, and the files of its proposals.
	files sighting
	// data is the record, if the index could keep it and it rests on no other file.
	data []byte
}

func newCommitter(s *Service, repo wal.Repo) *committer {
	return &committer{Service: s, repo: repo, kept: map[string]*sighting{}, writeTime: 30 * time.Millisecond, lastActive: time.Now()}
}

// add takes requests, unless the committer has retired.
func (c *committer) add(requests []*request, known Head) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired.Load() {
		return false
	}
	if known.Known() && known.Index.Abridged && !c.head.After(known) {
		c.durable = known.Version
	}
	if known.After(c.head) && (!c.head.Known() || known.Version != c.head.Version) {
		c.head, c.hinted = known, known.Version
	}
	for _, r := range requests {
		c.enqueueLocked(r)
	}
	c.pumpLocked()
	return true
}

func (c *committer) enqueueLocked(r *request) {
	c.lastActive = time.Now()
	switch {
	case r.checkpoint != nil:
		c.checkpoints = append(c.checkpoints, r)
	case c.waitingBytes+len(r.proposal.Bytes) > maxWaitingBytes:
		r.finish(result{err: ErrBusy})
	default:
		c.arriveLocked(r)
		c.waitingBytes += len(r.proposal.Bytes)
		c.queue = append(c.queue, r)
	}
}

// answerLocked gives requests their result, and forgets them.
func (c *committer) answerLocked(requests []*request, res result) {
	for _, r := range requests {
		c.waitingBytes -= len(r.proposal.Bytes)
		c.countLoggedLocked(r, res.err == nil)
		r.finish(res)
	}
}

func (c *committer) hasWorkLocked() bool { return len(c.queue)+len(c.ready)+len(c.checkpoints) > 0 }

// pumpLocked starts everything that can start.
func (c *committer) pumpLocked() {
	if c.retired.Load() {
		return
	}
	c.dropAbandonedLocked()
	c.passSearchLocked()
	c.adoptLocked()
	switch {
	case !c.hasWorkLocked() && !c.keepsSwappingLocked():
	case c.yieldingLocked():
		c.announceLocked()
		c.dateLocked()
	case c.stale || !c.head.Known() || c.head.Index.Abridged:
		c.readLocked()
	case c.mustStoreLocked() && !c.swapping:
		c.storeCarriedLocked()
		c.writeRecordLocked(false)
	default:
		c.writePageLocked()
		swapBegins := c.swapLocked()
		c.writeRecordLocked(swapBegins)
	}
	if !c.hasWorkLocked() {
		c.retireIfIdleLocked()
	}
}

// startLocked runs a storage operation in a goroutine, without the lock. The function that
// the operation returns then runs with the lock held.
func (c *committer) startLocked(operation func(ctx context.Context, hedge bucket.Option) (then func())) {
	c.tasks++
	hedge := bucket.HedgeIf(c.busyLocked() && c.unanswered == 0) // All of the repository's pushes wait for it.
	c.work.Go(func() {
		then := operation(c.ctx, hedge)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.tasks--
		then()
		c.pumpLocked()
	})
}

// dueLocked reports whether the time has come. If not, it sets the alarm, so
// that pumpLocked runs when it has.
func (c *committer) dueLocked(at time.Time) bool {
	wait := time.Until(at)
	if wait <= 0 {
		return true
	}
	switch {
	case c.alarm == nil:
		c.alarmAt, c.alarm = at, time.AfterFunc(wait, c.wake)
	case c.alarmAt.IsZero() || at.Before(c.alarmAt):
		c.alarmAt = at
		c.alarm.Reset(wait)
	}
	return false
}

func (c *committer) wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.alarmAt = time.Time{}
	c.pumpLocked()
}

// retireIfIdleLocked retires the committer once it has been idle for long enough.
func (c *committer) retireIfIdleLocked() {
	if c.tasks == 0 && c.dueLocked(c.lastActive.Add(linger)) {
		c.retireLocked()
		go c.forget(c)
	}
}

func (c *committer) retireLocked() {
	c.retired.Store(true)
	if c.alarm != nil {
		c.alarm.Stop()
	}
}

// dropAbandonedLocked lets go of what nobody waits for any more.
func (c *committer) dropAbandonedLocked() {
	wanted := func(r *request) bool { return r.ctx.Err() == nil }
	drop := func(r *request) bool {
		if wanted(r) {
			return false
		}
		c.answerLocked([]*request{r}, result{err: r.ctx.Err()})
		return true
	}
	// The queue is in order of age, so looking at its front is enough.
	for len(c.queue) > 0 && drop(c.queue[0]) {
		c.queue = c.queue[1:]
	}
	c.checkpoints = slices.DeleteFunc(c.checkpoints, drop)
	c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
		if slices.ContainsFunc(b.requests, wanted) {
			return false
		}
		c.answerLocked(b.requests, result{err: context.Canceled})
		return true
	})
}

// failAllLocked answers every request that is not part of a write or swap in flight.
func (c *committer) failAllLocked(err error) {
	for _, b := range c.ready {
		c.answerLocked(b.requests, result{err: err})
	}
	c.answerLocked(slices.Concat(c.queue, c.checkpoints), result{err: err})
	c.queue, c.ready, c.checkpoints = nil, nil, nil
	c.announcers = 0 // Or pacing would try the store again at once.
}

// recordDueLocked keeps records in step with swaps. A record that is begun with one
// swap is ready just in time for the next, and takes all that could possibly make
// that swap. Another is begun sooner only if a write is overdue.
func (c *committer) recordDueLocked(swapBegins bool) bool {
	if c.pacingLocked() {
		gap := c.recordGapLocked()
		if len(c.searches) > 0 && time.Now().After(c.searches[0].overdue) {
			gap = max(gap, stalledRecordGap)
		}
		return c.dueLocked(c.lastRecord.Add(gap))
	}
	if c.swapping && c.mayCarryLocked() {
		return swapBegins // The next swap will carry what it can.
	}
	idle := len(c.ready) == 0 && c.writing == 0
	return swapBegins || idle || c.dueLocked(c.lastRecord.Add(c.writeTime*5/4))
}

// writeRecordLocked sends the front of the queue to the bucket.
func (c *committer) writeRecordLocked(swapBegins bool) {
	if len(c.queue) == 0 || c.writing >= maxRecordWrites || !c.recordDueLocked(swapBegins) {
		return
	}
	var proposals []wal.Proposal
	size := 0
	for _, r := range c.queue {
		size += len(r.proposal.Bytes)
		if size > maxRecordBytes && len(proposals) > 0 {
			break
		}
		proposals = append(proposals, r.proposal)
	}
	b := &batch{requests: slices.Clone(c.queue[:len(proposals)])}
	c.queue = slices.Delete(c.queue, 0, len(proposals))
	c.writing++
	c.lastRecord = time.Now()
	generation := c.head.Index.Generation
	before := c.head

	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		var data []byte
		b.record, data = wal.NewRecord(generation, proposals)
		b.files.keys = filesOf(c.repo, b.record, proposals)
		if len(data) < wal.MaxCarryingBytes && len(b.files.keys) == 1 {
			b.data, b.files = data, recordSighting(c.repo, b.record, wal.NewWriteNonce())
		}
		c.config.OnRecord(c.repo, b.record.Link(c.repo).Key, data)
		var tags chan map[string]bucket.Tag
		if len(b.files.keys) > 1 {
			tags = make(chan map[string]bucket.Tag, 1)
			c.work.Go(func() { tags <- c.tagsOf(ctx, b.files.keys[1:], hedge) })
		}
		begun := time.Now()
		err := c.putRecord(ctx, b.record, data, &b.files, hedge)
		took := time.Since(begun)
		return func() {
			c.writing--
			if err != nil {
				c.answerLocked(b.requests, result{err: fmt.Errorf("write record: %w", err)})
				return
			}
			c.noteWriteLocked(took, len(data))
			c.giveWayLocked(before)
			c.readyLocked(b, tags)
		}
	})
}

// readyLocked takes a durable record, once the tags of its proposals' files have come. No other record waits for them.
func (c *committer) readyLocked(b *batch, tags <-chan map[string]bucket.Tag) {
	ready := func(found map[string]bucket.Tag) {
		for _, r := range b.requests {
			for _, key := range r.proposal.Files {
				b.files.tags[key] = cmp.Or(found[key], r.tags[key])
			}
		}
		c.ready = append(c.ready, b)
	}
	switch {
	case tags == nil:
		ready(nil)
	case len(tags) > 0:
		ready(<-tags)
	default:
		c.startLocked(func(context.Context, bucket.Option) func() {
			found := <-tags
			return func() { ready(found) }
		})
	}
}

// putRecord writes a record with the mark of its sighting, and gives that its tag.
func (c *committer) putRecord(ctx context.Context, record wal.RecordRef, data []byte, s *sighting, hedge bucket.Option) error {
	key, object := record.Link(c.repo).Key, s.mark.After(data)
	var tag bucket.Tag
	err := c.config.Bucket.Put(ctx, key, bytes.NewReader(object), int64(len(object)), hedge, bucket.TagInto(&tag))
	s.tags = map[string]bucket.Tag{key: tag}
	if err == nil {
		c.metrics.records.Inc()
	}
	return err
}

// A spill is a page that is durable and not yet linked.
type spill struct {
	page       *wal.Page
	link       bucket.Link
	generation wal.Generation
	files      sighting
}

// writePageLocked stores the old part of a long tail, for a later swap to link.
func (c *committer) writePageLocked() {
	page := c.head.Index.Overflow()
	if page == nil || c.page != nil || c.spilling || c.swapping {
		return
	}
	c.spilling = true
	generation := c.head.Index.Generation
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		var tag bucket.Tag
		link, err := bucket.Write(ctx, c.config.Bucket, c.repo.NewKey(generation, wal.KindPage), page.Encode(), hedge, bucket.TagInto(&tag))
		return func() {
			c.spilling = false
			if err != nil {
				c.failAllLocked(fmt.Errorf("write page: %w", err))
				return
			}
			c.page = &spill{page: page, link: link, generation: generation, files: sighting{keys: []string{link.Key}, tags: map[string]bucket.Tag{link.Key: tag}}}
		}
	})
}
