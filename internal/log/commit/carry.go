package commit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/log/wal"
)

// A busy committer writes a record of small pushes beside the swap that links it, and not
// before. That index carries the record's bytes, so it is whole whichever write lands first.
// Two rules make that safe, and lab/model checks them:
//
//   - Nobody swaps on a head that carries a record until that record is durable. So only the
//     last record can be missing, and no checkpoint, page, hold or later generation passes it.
//   - Whoever knows the record to be durable drops the bytes from its own head, and only such a
//     head gives the verdicts of that record.

// mayCarryLocked is true of a committer whose swaps are succeeding, unless records are being spaced out.
func (c *committer) mayCarryLocked() bool {
	return c.busyLocked() && c.losses+c.unanswered == 0 && !c.pacingLocked()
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
	for _, r := range slices.SortedStableFunc(slices.Values(c.queue), bySize) {
		if size := len(r.proposal.Bytes); r.proposal.MayBeCarried && size <= room {
			fits[r] = true
			room -= size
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
		a.carried = &batch{record: record, requests: taken}
		a.batches = append(a.batches, a.carried)
	}
}

// storeCarriedLocked makes the head's carried record durable, which its own committer may
// have died before doing. Its key and bytes are final, so anyone may.
func (c *committer) storeCarriedLocked() {
	if c.storing || c.swapping {
		return
	}
	c.storing = true
	head := c.head
	c.startLocked(func(ctx context.Context) func() {
		record, _ := head.Index.Carried()
		err := c.putRecord(ctx, record, record.Carried)
		return func() {
			c.storing = false
			switch {
			case err != nil:
				c.failAllLocked(fmt.Errorf("write the carried record: %w", err))
			case c.head.Version == head.Version:
				c.head = head.stored()
			case c.head.carries() && !c.swapping:
				c.lostLocked() // Another server has swapped meanwhile, and might do so every time.
			}
		}
	})
}

// noteStoredLocked spares that write if the carried record is one that this committer has stored.
func (c *committer) noteStoredLocked() {
	record, carried := c.head.Index.Carried()
	if carried && slices.ContainsFunc(c.ready, func(b *batch) bool { return b.record.Nonce == record.Nonce }) {
		c.head = c.head.stored()
	}
}
