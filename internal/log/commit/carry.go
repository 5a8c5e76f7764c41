package commit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A busy committer writes a record of small pushes beside the swap that links it, and not
// before. That index carries the record's bytes, so it is whole whichever write lands first.
// Three rules make that safe, and lab/model checks the first two:
//
//   - Nobody swaps on a head that carries a record until that record is durable. So only the
//     last record can be missing, and no checkpoint, page, hold or later generation passes it.
//   - Whoever knows the record to be durable drops the bytes from the heads that it passes on, and only such a
//     head gives the verdicts of that record.
//   - Later versions of the index keep the bytes until the record has been seen (seen.go). So
//     a backup of any version has the record, in one place or the other.

// What is carried is in two versions of the index, and every reader downloads both. So of several
// waiting pushes the largest go record first, and at most carriedPercent of the bytes are carried.
const carriedPercent = 80

// mayCarryLocked is true of a committer whose swaps are succeeding, unless records are being spaced out.
func (c *committer) mayCarryLocked() bool {
	return c.busyLocked() && c.losses+c.unanswered == 0 && !c.pacingLocked()
}

// mayKeepLocked reports whether a durable record may be linked unseen, with its bytes in the index. That saves
// its pushes a swap. A quiet repository's index would have them for days, and each of a crowd would download them.
func (c *committer) mayKeepLocked(b *batch) bool {
	if b.data == nil || c.pacingLocked() {
		return false
	}
	pushes, carriable := 0, true
	for _, r := range b.requests {
		if r.proposal.IsPush {
			pushes, carriable = pushes+1, carriable && r.proposal.MayBeCarried
		}
	}
	switch {
	case c.slowLocked():
		return true
	case c.mayCarryLocked():
		return !carriable // The others were left out to keep the index small.
	}
	return pushes > 1 || (pushes > 0 && c.busyLocked()) // Pushes that come together are no quiet repository's.
}

// carryLocked moves into an attempt the waiting pushes that fit. Every reader of the index will
// download them, which is not worth it if most must go record first anyway, as under overload.
func (c *committer) carryLocked(a *attempt) {
	if !c.mayCarryLocked() || len(c.queue) == 0 {
		return
	}
	var (
		taken, left []*request
		proposals   []wal.Proposal
		room        = a.index.RoomToCarry()
	)
	// The smallest go first, so that the fewest wait for a second write.
	bySize := func(a, b *request) int { return cmp.Compare(len(a.proposal.Bytes), len(b.proposal.Bytes)) }
	fits := map[*request]bool{}
	share := 0
	for _, r := range c.queue {
		share += len(r.proposal.Bytes) * carriedPercent / 100
	}
	for _, r := range slices.SortedStableFunc(slices.Values(c.queue), bySize) {
		if size := len(r.proposal.Bytes); r.proposal.MayBeCarried && size <= room && (size <= share || len(fits) == 0) {
			fits[r] = true
			room, share = room-size, share-size
		}
	}
	for _, r := range c.queue {
		if fits[r] {
			taken = append(taken, r)
			proposals = append(proposals, r.proposal)
		} else {
			left = append(left, r)
		}
	}
	if len(taken) == 0 || len(left) > 2*len(taken) {
		return
	}
	record, data := wal.NewRecord(c.head.Index.Generation, proposals)
	carried := record
	carried.Carried = data
	if a.index.Append(carried) {
		c.queue = left
		a.carried = &batch{record: record, requests: taken, data: data, files: recordSighting(c.repo, record, wal.NewWriteNonce())}
		a.batches = append(a.batches, a.carried)
	}
}

func (c *committer) mustStoreLocked() bool { return c.head.carries() && c.head.Version != c.durable }

// answerHeadLocked returns the head as others are to have it.
func (c *committer) answerHeadLocked() Head {
	if c.mustStoreLocked() {
		return c.head
	}
	return c.head.stored()
}

// storeCarriedLocked makes the head's carried record durable, which its own committer may
// have died before doing. Its key and bytes are final, so anyone may, with a mark of their own.
func (c *committer) storeCarriedLocked() {
	if c.storing || c.swapping {
		return
	}
	c.storing = true
	head := c.head
	c.startLocked(func(ctx context.Context, hedge bucket.Option) func() {
		record, _ := head.Index.Carried()
		write := recordSighting(c.repo, record, wal.NewWriteNonce())
		err := c.putRecord(ctx, record, record.Carried, &write, hedge)
		return func() {
			c.storing = false
			if err == nil {
				c.noteKeptLocked(write)
			}
			switch {
			case err != nil:
				c.failAllLocked(fmt.Errorf("write the carried record: %w", err))
			case c.head.Version == head.Version:
				c.durable = head.Version
			case (c.head.carries() || c.head.Index.Abridged) && !c.swapping:
				c.lostLocked() // Another server has swapped meanwhile, and might do so every time.
			}
		}
	})
}

// noteStoredLocked spares that write if the carried record is one that this committer has stored.
func (c *committer) noteStoredLocked() {
	record, carried := c.head.Index.Carried()
	if carried && slices.ContainsFunc(c.ready, func(b *batch) bool { return b.record.Nonce == record.Nonce }) {
		c.durable = c.head.Version
	}
}
