package wal

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
)

// A checkpoint stores the receipts of keys in segments, so that it need write only the
// new ones. The other shelves are in its memory.

// A storedRow is one that has no details.
type storedRow struct {
	_       struct{} `cbor:",toarray"`
	Order   Position
	ID      RequestID
	Verdict Verdict
}

func (r *receipts) stored(name shelfName) (rows []storedRow) {
	for order, row := range r.from(name, 0) {
		rows = append(rows, storedRow{Order: order, ID: row.id, Verdict: row.verdict})
	}
	return rows
}

func (r *receipts) load(name shelfName, rows []storedRow) {
	for _, stored := range rows {
		r.add(name, stored.Order, row{id: stored.ID, verdict: stored.Verdict})
	}
}

func (r *receipts) detailsFrom(name shelfName, position Position) (found []*Receipt) {
	for _, row := range r.from(name, position) {
		found = append(found, row.details)
	}
	return found
}

// StoredReceipts returns the segments of the state's checkpoint, less whatever has
// been forgotten. A segment may hold receipts from before its First, which are void.
func (s *State) StoredReceipts() []Segment {
	oldest, ok := s.receipts.shelves[ofKeys].oldest()
	if !ok {
		return nil
	}
	segments := slices.DeleteFunc(slices.Clone(s.receiptSegments), func(g Segment) bool { return g.Last < oldest })
	if len(segments) > 0 {
		segments[0].First = oldest
	}
	return segments
}

// ReceiptsFrom returns the receipts of keys at and after a position, oldest first.
func (s *State) ReceiptsFrom(position Position) []*Receipt {
	return s.receipts.detailsFrom(ofKeys, position)
}

// EncodeReceipts returns the content of a segment.
func EncodeReceipts(receipts []*Receipt) []byte { return seal(magicReceipts, receipts) }

// LoadReceipts completes a state that [Load] has just returned.
func (s *State) LoadReceipts(ctx context.Context, fetch ReadFile) error {
	var group errgroup.Group
	loaded := make([][]*Receipt, len(s.receiptSegments))
	for i, segment := range s.receiptSegments {
		group.Go(guard.Func(func() error {
			data, err := fetch(ctx, segment.Link)
			if err != nil {
				return fmt.Errorf("read receipts: %w", err)
			}
			return unsealAny(magicReceipts, data, &loaded[i], (*receipts4).translate)
		}))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, receipt := range slices.Concat(loaded...) {
		if receipt == nil {
			return fmt.Errorf("%w: malformed receipt", ErrFormat)
		}
		if receipt.Verdict.Position >= s.receiptSegments[0].First {
			s.receipts.addReceipt(ofKeys, *receipt)
		}
	}
	return nil
}
