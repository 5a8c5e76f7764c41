package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxWaitingBytes bounds the proposals that one committer holds.
	maxWaitingBytes = 96 << 20
	// maxRecordBytes bounds a record, unless one proposal alone is larger.
	maxRecordBytes = 4 << 20
	// Receivers' records can come faster than pages are made. They leave reservedTailBytes, or no other entry would be linked.
	reservedTailBytes = 1 << 10
)

// A request is a proposal, a stored record or a checkpoint that someone is waiting for.
type request struct {
	proposal   wal.Proposal
	stored     *wal.StoredRecord
	checkpoint *wal.Checkpoint
	// recent is a recent fingerprint of the log from which the checkpoint was made.
	recent wal.Fingerprint
	// apart says that no index will carry the proposal, so its record is written before its swap.
	apart  bool
	origin origin
	// marker is the key under which the proposal is announced, if it is.
	marker *marker

	// An adopted request has a deadline. Any other has a caller, and room in done.
	deadline time.Time
	ctx      context.Context
	done     chan<- result
	result   result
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

func (r *request) wanted(now time.Time) bool {
	if r.origin == adopted {
		return now.Before(r.deadline)
	}
	return r.ctx.Err() == nil
}

// A batch is a record and the requests in it.
type batch struct {
	record   wal.RecordRef
	requests []*request
	// data is the record, unless its sender has stored it.
	data []byte
}

func (b *batch) stored() bool { return len(b.requests) == 1 && b.requests[0].stored != nil }

func (b *batch) entries() uint64 {
	if b.stored() {
		return b.record.Entries
	}
	return uint64(len(b.requests))
}

// A page is the old part of a long tail. It is written, and not yet linked.
type page struct {
	*wal.Page
	link       bucket.Link
	generation wal.Generation
}

// A batcher holds what waits to be linked, and chooses what goes into each swap.
// It does not have the requests of a write or swap in flight, but counts their bytes.
type batcher struct {
	// queue is the proposals that are in no record, oldest first.
	queue []*request
	// written is the records that no index carries, and those whose swap failed.
	written     []*batch
	checkpoints []*request
	page        *page
	bytes       int
	// finished have their results.
	finished []*request

	// writing counts the records on their way to written. The last was begun at lastWrite.
	writing     int
	lastWrite   time.Time
	writingPage bool
}

// add reports false, and finishes the request, if too much is waiting.
func (b *batcher) add(r *request) bool {
	b.bytes += len(r.proposal.Bytes)
	switch {
	case r.checkpoint != nil:
		b.checkpoints = append(b.checkpoints, r)
	case r.stored != nil:
		b.written = append(b.written, &batch{record: r.stored.Record, requests: []*request{r}})
	case b.bytes > maxWaitingBytes:
		b.finish(result{err: ErrBusy}, r)
		return false
	default:
		r.apart = r.proposal.Barrier || len(r.proposal.Bytes) > wal.MaxCarriedBytes
		b.queue = append(b.queue, r)
	}
	return true
}

func (b *batcher) any() bool { return len(b.queue)+len(b.written)+len(b.checkpoints) > 0 }

// proposals returns the requests that are no checkpoints, oldest first.
func (b *batcher) proposals() (all []*request) {
	for _, w := range b.written {
		all = append(all, w.requests...)
	}
	return append(all, b.queue...)
}

func (b *batcher) markers(now time.Time) (all []*marker) {
	for _, r := range b.proposals() {
		if r.marker != nil && r.wanted(now) {
			all = append(all, r.marker)
		}
	}
	return all
}

// finish gives a result to requests that the caller has taken out.
func (b *batcher) finish(res result, requests ...*request) {
	for _, r := range requests {
		b.bytes -= len(r.proposal.Bytes)
		r.result = res
	}
	b.finished = append(b.finished, requests...)
}

func (b *batcher) takeFinished() []*request {
	finished := b.finished
	b.finished = nil
	return finished
}

// extract removes the elements that match from a list, and returns them.
func extract[T any](list *[]T, match func(T) bool) (taken []T) {
	*list = slices.DeleteFunc(*list, func(v T) bool {
		if !match(v) {
			return false
		}
		taken = append(taken, v)
		return true
	})
	return taken
}

// dropAbandoned lets go of what nobody waits for any more.
func (b *batcher) dropAbandoned(now time.Time) {
	cancelled := result{err: context.Canceled}
	wanted := func(r *request) bool { return r.wanted(now) }
	abandoned := func(r *request) bool { return !r.wanted(now) }
	// The queue is in order of age, and can be long. Those further back are dropped as they go into a record.
	for len(b.queue) > 0 && abandoned(b.queue[0]) {
		b.finish(cancelled, b.queue[0])
		b.queue = b.queue[1:]
	}
	b.finish(cancelled, extract(&b.checkpoints, abandoned)...)
	for _, w := range extract(&b.written, func(w *batch) bool { return !slices.ContainsFunc(w.requests, wanted) }) {
		b.finish(cancelled, w.requests...)
	}
}

// cancel drops the proposals in the queue that match.
func (b *batcher) cancel(match func(*request) bool) {
	b.finish(result{err: context.Canceled}, extract(&b.queue, match)...)
}

// disown lets go of adopted proposals that are in no record yet. They are the next winner's.
func (b *batcher) disown() { b.cancel(func(r *request) bool { return r.origin == adopted }) }

func (b *batcher) failAll(err error) {
	b.finish(result{err: err}, append(b.proposals(), b.checkpoints...)...)
	b.queue, b.written, b.checkpoints, b.page = nil, nil, nil, nil
}

// requeue gives up the written records that match. Their proposals get new ones. A stored record is declined, with no head.
func (b *batcher) requeue(match func(*batch) bool) {
	for _, w := range slices.Backward(extract(&b.written, match)) {
		if w.stored() {
			b.finish(result{}, w.requests...)
		} else {
			b.queue = slices.Concat(w.requests, b.queue)
		}
	}
}

// takeLanded returns the written records that an index turns out to have.
func (b *batcher) takeLanded(index *wal.Index) []*batch {
	return extract(&b.written, func(w *batch) bool { return index.Has(w.record) })
}

// takeLogged returns the proposals that a rival has logged. Those of a written record go only together.
func (b *batcher) takeLogged(logged func(*request) bool) []*request {
	taken := extract(&b.queue, logged)
	waits := func(r *request) bool { return !logged(r) }
	for _, w := range extract(&b.written, func(w *batch) bool { return !slices.ContainsFunc(w.requests, waits) }) {
		taken = append(taken, w.requests...)
	}
	return taken
}

// An attempt is the index that one swap would write, and what is new in it.
type attempt struct {
	index       *wal.Index
	batches     []*batch
	checkpoints []*request
	page        *page
	// carried is written beside the swap. It joins batches once that has succeeded.
	carried *batch
}

func (a *attempt) empty() bool {
	return len(a.batches)+len(a.checkpoints) == 0 && a.carried == nil && a.page == nil
}

var errSkipsTooFar = errors.New("too many positions have been skipped")

// link moves into an attempt all that is written and may be linked. It returns the checkpoints that never can be.
func (b *batcher) link(a *attempt) (refused []*request) {
	index := a.index
	if p := b.page; p != nil {
		if index.Spill(p.Page, p.link, p.generation) {
			a.page = p
		}
		b.page = a.page
	}
	b.checkpoints = slices.DeleteFunc(b.checkpoints, func(r *request) bool {
		switch {
		case index.Install(*r.checkpoint, r.recent):
			a.checkpoints = append(a.checkpoints, r)
		case len(a.checkpoints) > 0:
			return false // A rival is in this swap, and its answer must be a head that has it.
		default:
			refused = append(refused, r)
		}
		return true
	})
	// A sweep may already have deleted a record of a closed generation.
	b.requeue(func(w *batch) bool { return w.record.Generation != index.Generation })
	for _, w := range extract(&b.written, func(w *batch) bool { return index.SkipsTooFar(w.record) }) {
		b.finish(result{err: errSkipsTooFar}, w.requests...)
	}
	a.batches = extract(&b.written, func(w *batch) bool {
		if !w.stored() {
			return index.Append(w.record)
		}
		// Its sender may have sent the link to another committer too.
		return index.Has(w.record) || (index.TailRoom() >= reservedTailBytes && index.Append(w.record))
	})
	return refused
}

// carry makes a record of the ready proposals that fit, for the attempt's index to carry. The others go apart.
func (b *batcher) carry(a *attempt) {
	ready := func(r *request) bool { return !r.apart }
	// The smallest go first, so that the fewest wait.
	bySize := func(a, b *request) int { return cmp.Compare(len(a.proposal.Bytes), len(b.proposal.Bytes)) }
	room := wal.MaxCarriedBytes
	for _, r := range slices.SortedStableFunc(slices.Values(b.queue), bySize) {
		if ready(r) {
			room -= len(r.proposal.Bytes)
			r.apart = room < 0
		}
	}
	taken := extract(&b.queue, ready)
	if len(taken) == 0 {
		return
	}
	record, data := wal.NewRecord(a.index.Generation, proposalsOf(taken))
	switch {
	case a.index.Carry(record, data):
		a.carried = &batch{record: record, requests: taken, data: data}
	case a.index.SkipsTooFar(record):
		b.finish(result{err: errSkipsTooFar}, taken...)
	default:
		b.queue = slices.Concat(taken, b.queue) // The tail is full until a page is linked.
	}
}

// takeApart returns the proposals for one record that no index will carry.
func (b *batcher) takeApart(all bool) []*request {
	size := 0
	return extract(&b.queue, func(r *request) bool {
		if !all && !r.apart {
			return false
		}
		first := size == 0
		size += len(r.proposal.Bytes)
		return first || size <= maxRecordBytes
	})
}

func proposalsOf(requests []*request) []wal.Proposal {
	proposals := make([]wal.Proposal, len(requests))
	for i, r := range requests {
		proposals[i] = r.proposal
	}
	return proposals
}
