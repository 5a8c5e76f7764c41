package wal

import (
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// MaxIndexBytes bounds an encoded index. Every read of a busy repository
	// downloads it.
	MaxIndexBytes = 16 << 10

	// A tail is spilled when it reaches spillRecords, or half the index's
	// bytes. It keeps keptRecords, so that a replica a moment behind needs no page.
	spillRecords = 96
	keptRecords  = 32
)

// An Index is a log's one mutable object. A value is never changed in place once it is
// stored: [Index.Next] returns the next version.
type Index struct {
	Position   Position   `cbor:"1,keyasint"`
	Generation Generation `cbor:"2,keyasint"`
	// Swaps counts the index's versions, and so orders any two of them.
	Swaps uint64 `cbor:"3,keyasint"`
	// Nonce keeps equal bytes, and so equal ETags, from recurring.
	Nonce      Nonce      `cbor:"4,keyasint"`
	Checkpoint Checkpoint `cbor:"5,keyasint"`
	// Older is the page that ends where Tail begins.
	Older bucket.Link `cbor:"6,keyasint,omitzero"`
	// Tail is the newest records. The last one ends at Position.
	Tail []RecordRef `cbor:"7,keyasint"`
	// MaybePublic says that some entry has proposed public reading. While it is
	// false, a caller with no token is refused from the index alone.
	MaybePublic bool `cbor:"8,keyasint,omitempty"`
	// MaybeHooksOrExpiry says the same of webhooks and the expiry of branches. While it is
	// false, neither costs the repository anything.
	MaybeHooksOrExpiry bool `cbor:"12,keyasint,omitempty"`
	// Sum completes the log's [Fingerprint].
	Sum uint64 `cbor:"16,keyasint,omitempty"`
}

// A Page is a stretch of records that has been spilled out of the index.
type Page struct {
	Older   bucket.Link `cbor:"1,keyasint,omitzero"`
	Records []RecordRef `cbor:"2,keyasint"`
}

// Encode returns the index as it is stored.
func (ix *Index) Encode() []byte { return seal(magicIndex, ix) }

// DecodeIndex is the inverse of [Index.Encode].
func DecodeIndex(data []byte) (*Index, error) {
	ix := new(Index)
	return ix, unseal(magicIndex, data, ix)
}

// Encode returns the page as it is stored.
func (p *Page) Encode() []byte { return seal(magicPage, p) }

// Next returns the index that follows ix, with nothing yet added.
func (ix *Index) Next() *Index {
	next := *ix
	next.Swaps++
	next.Nonce = NewNonce()
	next.Tail = slices.Clip(ix.Tail)
	return &next
}

// Append links a record into an index made by [Index.Next]. It reports false
// if the record is of another generation, or if the index is full.
func (ix *Index) Append(record RecordRef) bool {
	if record.Generation != ix.Generation || tailBytes(ix.Tail)+record.maxBytes() > maxTailBytes {
		return false
	}
	ix.Tail = append(ix.Tail, record)
	end := ix.Fingerprint().with(record)
	ix.Position, ix.Sum = end.Position, end.Sum
	ix.Generation += Generation(record.Closes)
	ix.MaybePublic = ix.MaybePublic || record.Publishes
	ix.MaybeHooksOrExpiry = ix.MaybeHooksOrExpiry || record.HooksOrExpiry
	return true
}

// maxTailBytes leaves room for an inline manifest, two links and the rest.
const maxTailBytes = MaxIndexBytes - maxInlineManifestBytes - 1536

func tailBytes(tail []RecordRef) (n int) {
	for _, record := range tail {
		n += record.maxBytes()
	}
	return n
}

// Has reports whether the record is in the tail.
func (ix *Index) Has(record RecordRef) bool {
	return slices.ContainsFunc(ix.Tail, func(r RecordRef) bool { return r.Nonce == record.Nonce })
}

// Install makes c the checkpoint of an index made by [Index.Next]. It reports false if c
// is of a closed generation or was built on a checkpoint that has since been replaced:
// either way, files that it names may be gone.
//
// The checkpoint may be older than the tail, which then cannot show that it is of this
// log. So its writer gives a recent fingerprint of the same log, which the tail must
// include.
func (ix *Index) Install(c Checkpoint, recent Fingerprint) bool {
	if ix.rewind(recent.Position) != recent {
		return false
	}
	if c.Generation != ix.Generation || c.Follows != ix.Checkpoint.Position ||
		c.Position <= c.Follows || c.Position > ix.Position {
		return false
	}
	ix.Checkpoint = c
	return true
}

// Overflow returns the page that should be spilled, or nil if there is no need.
func (ix *Index) Overflow() *Page {
	switch {
	case len(ix.Tail) >= spillRecords:
		return &Page{Older: ix.Older, Records: ix.Tail[:len(ix.Tail)-keptRecords]}
	case tailBytes(ix.Tail) > maxTailBytes*3/4:
		return &Page{Older: ix.Older, Records: ix.Tail[:len(ix.Tail)/2]}
	}
	return nil
}

// Spill replaces the start of the tail, in an index made by [Index.Next], with
// a link to the page that was stored for it in generation g. It reports false
// if the page no longer fits.
func (ix *Index) Spill(page *Page, link bucket.Link, g Generation) bool {
	n := len(page.Records)
	if g != ix.Generation || page.Older.Key != ix.Older.Key || n > len(ix.Tail) {
		return false
	}
	same := func(a, b RecordRef) bool { return a.Nonce == b.Nonce && a.Entries == b.Entries }
	if !slices.EqualFunc(page.Records, ix.Tail[:n], same) {
		return false
	}
	ix.Older, ix.Tail = link, ix.Tail[n:]
	return true
}

// A ReadFile returns the bytes that a link names, checked.
type ReadFile func(context.Context, bucket.Link) ([]byte, error)

// RecordsAfter returns the records that lead from a fingerprint to the index's,
// oldest first, and the pages that it had to read to find them. It fails with
// [ErrDiverged] if none do.
func (ix *Index) RecordsAfter(ctx context.Context, from Fingerprint, fetch ReadFile) ([]RecordRef, []bucket.Link, error) {
	var (
		records []RecordRef
		pages   []bucket.Link
	)
	page, at := Page{Older: ix.Older, Records: ix.Tail}, ix.Fingerprint()
	for at.Position > from.Position {
		if n := len(page.Records); n > 0 {
			records = append(records, page.Records[n-1])
			at = at.without(page.Records[n-1])
			page.Records = page.Records[:n-1]
			continue
		}
		if !page.Older.Valid() {
			break
		}
		pages = append(pages, page.Older)
		data, err := fetch(ctx, page.Older)
		if err != nil {
			return nil, nil, fmt.Errorf("read page: %w", err)
		}
		page = Page{}
		if err := unseal(magicPage, data, &page); err != nil {
			return nil, nil, err
		}
	}
	if at != from {
		return nil, nil, fmt.Errorf("%w: position %d does not lead to %d", ErrDiverged, from.Position, ix.Position)
	}
	slices.Reverse(records)
	return records, pages, nil
}
