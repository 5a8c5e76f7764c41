package wal

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// MaxIndexBytes bounds an index's header, which is all of it but the bytes of its unsettled records.
	MaxIndexBytes = 16 << 10
	// MaxCarryingBytes bounds it with those.
	MaxCarryingBytes = 512 << 10
	// MaxCarriedBytes bounds the proposals in those records.
	MaxCarriedBytes = MaxCarryingBytes - MaxIndexBytes - headerBytes

	// A tail is spilled when it reaches spillRecords, or half the index's
	// bytes. It keeps keptRecords, so that a replica a moment behind needs no page.
	spillRecords = 84
	keptRecords  = 16
	fastRecords  = 3
)

// An Index is a log's one mutable object. A value is never changed in place once it is
// stored: [Index.Next] returns the next version.
type Index struct {
	// Format is in the header. A server that cannot read it must leave the whole log alone.
	// An idle log keeps its own, however the bucket's level rises.
	Format Format `cbor:"-"`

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
	// Reserved is zero. It cannot hold the hash, which may differ between the name's repositories.
	Reserved uint8 `cbor:"9,keyasint"`
	// Sum completes the log's [Fingerprint].
	Sum uint64 `cbor:"16,keyasint,omitempty"`
	// LastKept says that the last record, whose bytes the index has, is durable. Only formats 4 to 8 set it.
	LastKept bool `cbor:"17,keyasint,omitempty"`
	// ForCrowd says that its writer was committing for many servers that reach no peer. It only spares them a race.
	ForCrowd bool `cbor:"21,keyasint,omitempty"`
	// Abridged marks a copy from which records' bytes were left out. No such index is stored, or built on.
	Abridged bool `cbor:"18,keyasint,omitempty"`
	// Unsettled is the records of Tail whose bytes follow the header, in order. An abridged copy still lists them.
	Unsettled []Unsettled `cbor:"20,keyasint,omitempty"`
}

// A Page is a stretch of records that has been spilled out of the index.
type Page struct {
	Older   bucket.Link `cbor:"1,keyasint,omitzero"`
	Records []RecordRef `cbor:"2,keyasint"`
}

// Encode returns the page as it is stored.
func (p *Page) Encode() []byte { return seal(magicPage, p) }

// Next returns the index that follows ix, with nothing yet added. The carried record, if any,
// must be durable, since the next has no record's bytes.
func (ix *Index) Next() *Index {
	next := *ix
	if len(ix.Unsettled) > 0 {
		next = *ix.header()
	}
	next.Unsettled, next.LastKept = nil, false
	next.Format = max(ix.Format, Format8)
	next.Swaps++
	next.Nonce = NewNonce()
	next.Tail = slices.Clip(next.Tail)
	return &next
}

// Append links a record into an index made by [Index.Next]. It reports false
// if the record is of another generation or skips too far, or if the index is full.
func (ix *Index) Append(record RecordRef) bool {
	if record.Generation != ix.Generation || ix.SkipsTooFar(record) || tailBytes(ix.Tail)+record.maxBytes() > maxTailBytes {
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

// maxTailBytes leaves room for an inline manifest, format 8's list of unsettled records, two links and the rest.
const maxTailBytes = MaxIndexBytes - maxInlineManifestBytes - 16*72 - 1536

// TailRoom returns how many bytes of links the tail can still take. A small record's has under 80.
func (ix *Index) TailRoom() int { return maxTailBytes - tailBytes(ix.Tail) }

func tailBytes(tail []RecordRef) (n int) {
	for _, record := range tail {
		n += record.maxBytes()
	}
	return n
}

// Has reports whether the record is in the tail.
func (ix *Index) Has(record RecordRef) bool { return ix.find(record.Nonce) >= 0 }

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
	var records []RecordRef
	switch {
	case len(ix.Tail) >= spillRecords, ix.fillsFast():
		records = ix.Tail[:len(ix.Tail)-keptRecords]
	case tailBytes(ix.Tail) > maxTailBytes*3/4:
		records = ix.Tail[:len(ix.Tail)/2]
	}
	if first := slices.IndexFunc(records, RecordRef.inIndex); first >= 0 {
		records = records[:first]
	}
	if len(records) == 0 {
		return nil
	}
	return &Page{Older: ix.Older, Records: records}
}

// fillsFast reports whether the last records are large, as those are that receivers write. A tail that
// waited for spillRecords of them would be full before its page was linked.
func (ix *Index) fillsFast() bool {
	small := func(r RecordRef) bool { return !r.mayBeStored() }
	return len(ix.Tail) >= 2*keptRecords && !slices.ContainsFunc(ix.Tail[len(ix.Tail)-fastRecords:], small)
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

// backward yields the records, newest first, and reads each page when it comes to it.
func (ix *Index) backward(ctx context.Context, fetch ReadFile) iter.Seq2[RecordRef, error] {
	return func(yield func(RecordRef, error) bool) {
		for page := (Page{Older: ix.Older, Records: ix.Tail}); ; {
			for _, record := range slices.Backward(page.Records) {
				if !yield(record, nil) {
					return
				}
			}
			if !page.Older.Valid() {
				return
			}
			data, err := fetch(ctx, page.Older)
			if err != nil {
				yield(RecordRef{}, fmt.Errorf("read page: %w", err))
				return
			}
			page = Page{}
			if err := unseal(magicPage, data, &page); err != nil {
				yield(RecordRef{}, err)
				return
			}
		}
	}
}

// RecordsAfter returns the records that lead from a fingerprint to the index's,
// oldest first, and the pages that it had to read to find them. It fails with
// [ErrDiverged] if none do.
func (ix *Index) RecordsAfter(ctx context.Context, from Fingerprint, fetch ReadFile) (records []RecordRef, pages []bucket.Link, _ error) {
	at := ix.Fingerprint()
	if at.Position > from.Position {
		noting := func(ctx context.Context, page bucket.Link) ([]byte, error) {
			pages = append(pages, page)
			return fetch(ctx, page)
		}
		for record, err := range ix.backward(ctx, noting) {
			if err != nil {
				return nil, nil, err
			}
			records = append(records, record)
			at = at.without(record)
			if at.Position <= from.Position {
				break
			}
		}
	}
	if at != from {
		return nil, nil, fmt.Errorf("%w: position %d does not lead to %d", ErrDiverged, from.Position, ix.Position)
	}
	slices.Reverse(records)
	return records, pages, nil
}

// RecordsHolding returns the records in which some of a checkpoint's packs rode, as far as they can be
// found. Those are the last before the checkpoint, and the pages that list them may have been swept.
func (ix *Index) RecordsHolding(ctx context.Context, repo Repo, packs []*Pack, fetch ReadFile) (records []RecordRef) {
	wanted := map[string]bool{}
	for _, p := range packs {
		if KindOf(p.Link.Key) == KindRecord {
			wanted[p.Link.Key] = true
		}
	}
	// Most entries bring a pack, so a pack that lies further back is not worth the search.
	at, oldest := ix.Position, ix.Checkpoint.Position-min(ix.Checkpoint.Position, 2*Position(len(packs)))
	for record, err := range ix.backward(ctx, fetch) {
		if wanted[record.Link(repo).Key] {
			records = append(records, record)
		}
		at -= min(at, Position(record.Entries))
		if err != nil || len(records) == len(wanted) || at <= oldest {
			break
		}
	}
	return records
}
