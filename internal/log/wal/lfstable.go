package wal

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

const (
	magicLFSPage  = "KLFP"
	magicLFSIndex = "KLFI"
	// lfsPageKeys makes a page of about 14 KiB.
	lfsPageKeys = 256
)

// An LFSTable is a stored list of keys, in order of oid. It is pages and then an index of those, so a lookup is two small reads.
type LFSTable struct {
	Link  bucket.Link `cbor:"1,keyasint"`
	Index bucket.Link `cbor:"2,keyasint"`
	Len   int         `cbor:"3,keyasint"`
	// Unconfirmed has hashes that cover its unconfirmed keys, which only format 10 has. A listing could not tell them if the table were lost.
	Unconfirmed []uint64 `cbor:"4,keyasint,omitempty"`
	// Confirmed, from format 10 on, is a Bloom filter of its other private keys. A listing could not tell those from uploads that were never logged.
	Confirmed []byte `cbor:"5,keyasint,omitempty"`
}

// That filter has filterBytesPerKey for each key, up to maxFilterBytes. It then takes about one other key in 170,000 for one of its own.
const (
	filterBytesPerKey = 4
	maxFilterBytes    = 32 << 10
)

// bitsIn returns the key's places in a filter.
func (k LFSKey) bitsIn(filter []byte) (bits [sha256.Size / 4]uint32) {
	sum := sha256.Sum256([]byte(k.String()))
	for i := range bits {
		bits[i] = binary.BigEndian.Uint32(sum[4*i:]) % uint32(8*len(filter))
	}
	return bits
}

// FilterConfirmed returns the [LFSTable.Confirmed] of some keys.
func FilterConfirmed(keys []LFSKey) []byte {
	keys = slices.DeleteFunc(slices.Clone(keys), func(k LFSKey) bool { return !k.IsPrivate() || k.Private.Unconfirmed })
	filter := make([]byte, min(filterBytesPerKey*(len(keys)+1), maxFilterBytes))
	for _, key := range keys {
		for _, bit := range key.bitsIn(filter) {
			filter[bit/8] |= 1 << (bit % 8)
		}
	}
	return filter
}

// MayHaveConfirmed reports whether the table may name a private key as confirmed. It is never false for one that it does.
func (t LFSTable) MayHaveConfirmed(key LFSKey) bool {
	if len(t.Confirmed) == 0 {
		return true
	}
	bits := key.bitsIn(t.Confirmed)
	return !slices.ContainsFunc(bits[:], func(bit uint32) bool { return t.Confirmed[bit/8]&(1<<(bit%8)) == 0 })
}

// maxUnconfirmed bounds [LFSTable.Unconfirmed].
const maxUnconfirmed = 128

// covers returns a hash of the key, one of its uploader, and one that all keys have.
func (k LFSKey) covers() [3]uint64 {
	return [3]uint64{shortHash(k.String()), shortHash(string(k.Private.Uploader[:])), 0}
}

// coverUnconfirmed names each key by itself. If they are too many, the uploaders who have most stand for all of theirs.
func coverUnconfirmed(keys []LFSKey) (hashes []uint64) {
	byUploader, count := map[uint64][]uint64{}, 0
	for _, key := range keys {
		if key.Private.Unconfirmed {
			covers := key.covers()
			byUploader[covers[1]] = append(byUploader[covers[1]], covers[0])
			count++
		}
	}
	if len(byUploader) > maxUnconfirmed {
		return []uint64{0}
	}
	mostFirst := func(a, b uint64) int { return cmp.Or(len(byUploader[b])-len(byUploader[a]), cmp.Compare(a, b)) }
	for _, uploader := range slices.SortedFunc(maps.Keys(byUploader), mostFirst) {
		own := byUploader[uploader]
		if count > maxUnconfirmed {
			count -= len(own) - 1
			own = []uint64{uploader}
		}
		hashes = append(hashes, own...)
	}
	return hashes
}

// MayHaveUnconfirmed reports whether the table may name a key as unconfirmed.
func (t LFSTable) MayHaveUnconfirmed(key LFSKey) bool {
	covers := key.covers()
	return key.IsPrivate() && slices.ContainsFunc(t.Unconfirmed, func(hash uint64) bool { return slices.Contains(covers[:], hash) })
}

// An LFSPage is what a table's index says of one page.
type LFSPage struct {
	_ struct{} `cbor:",toarray"`
	// LastOID is the greatest in it.
	LastOID      string
	Offset, Size int64
	Sum          bucket.Sum
}

// NewLFSTable returns the table of some sorted keys, and the bytes to store for it under key.
func NewLFSTable(key string, keys []LFSKey) (table LFSTable, data []byte) {
	var pages []LFSPage
	for part := range slices.Chunk(keys, lfsPageKeys) {
		page := seal(magicLFSPage, part)
		link := bucket.NewLink(key, page)
		pages = append(pages, LFSPage{LastOID: part[len(part)-1].OID, Offset: int64(len(data)), Size: link.Size, Sum: link.Sums[0]})
		data = append(data, page...)
	}
	index := seal(magicLFSIndex, pages)
	table = LFSTable{Index: bucket.NewLink(key, index), Len: len(keys), Unconfirmed: coverUnconfirmed(keys)}
	table.Index.Offset = int64(len(data))
	data = append(data, index...)
	table.Link = bucket.NewLink(key, data)
	return table, data
}

// LinkTo returns where one of the table's pages is.
func (t LFSTable) LinkTo(p LFSPage) bucket.Link {
	return bucket.Link{Key: t.Link.Key, Offset: p.Offset, Size: p.Size, Sums: []bucket.Sum{p.Sum}}
}

// DecodeLFSIndex reads the index of a table.
func DecodeLFSIndex(data []byte) (pages []LFSPage, err error) {
	err = unseal(magicLFSIndex, data, &pages)
	return pages, err
}

// DecodeLFSPage reads one of its pages.
func DecodeLFSPage(data []byte) (keys []LFSKey, err error) {
	err = unseal(magicLFSPage, data, &keys)
	return keys, err
}
