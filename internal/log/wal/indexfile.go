package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
)

// A stored index is a header, which ends in its own checksum, and then the bytes of each unsettled record.
// Format 4 had those bytes inside the header.

// Encode returns the index as it is stored.
func (ix *Index) Encode() []byte {
	data := sealAs(cmp.Or(ix.Format, Format8), magicIndex, ix.header())
	data = slices.Grow(data, ix.CarriedBytes())
	for _, record := range ix.Tail {
		data = append(data, record.Carried...)
	}
	return data
}

// DecodeIndex is the inverse of [Index.Encode]. The records' bytes alias data.
func DecodeIndex(data []byte) (*Index, error) {
	ix, rest, err := cutIndexHeader(data)
	if err != nil {
		return ix, err
	}
	return ix, ix.attach(rest)
}

// attach gives a header the bytes that follow it.
func (ix *Index) attach(rest []byte) error {
	for _, u := range ix.Unsettled {
		if ix.Abridged {
			break
		}
		record := &ix.Tail[ix.find(u.Record)]
		if record.Size > int64(len(rest)) || crc32.Checksum(rest[:record.Size], castagnoli) != u.CRC {
			return fmt.Errorf("%w: a record in %s fails its checksum", ErrFormat, magicIndex)
		}
		record.Carried, rest = rest[:record.Size:record.Size], rest[record.Size:]
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %s has %d bytes after its end", ErrFormat, magicIndex, len(rest))
	}
	if ix.Unsettled == nil {
		for _, record := range ix.Tail {
			if record.inIndex() { // It is of format 4.
				ix.Unsettled = append(ix.Unsettled, unsettledOf(record))
			}
		}
	}
	return nil
}

// DecodeIndexHeader decodes the start of a stored index. The result lacks its records' bytes, so it cannot
// tell which are durable, and must not be built on.
func DecodeIndexHeader(start []byte) (*Index, error) {
	ix, _, err := cutIndexHeader(start)
	return ix, err
}

// CompleteIndex returns the index that begins with start, and its stored form, if that has its whole header and
// recall has its unsettled records.
func CompleteIndex(start []byte, recall func(RecordRef) ([]byte, bool)) (*Index, []byte, bool) {
	ix, rest, err := cutIndexHeader(start)
	if err != nil {
		return nil, nil, false
	}
	parts := [][]byte{start[:len(start)-len(rest)]}
	for _, u := range ix.Unsettled {
		data, ok := recall(ix.Record(u.Record))
		if !ok {
			return nil, nil, false
		}
		parts = append(parts, data)
	}
	stored := slices.Concat(parts...)
	return ix, stored, ix.attach(stored[len(parts[0]):]) == nil
}

// A knownHeader is an index's header, and what it decodes to.
type knownHeader struct {
	stored []byte
	index  *Index
}

// knownHeaders has the last few. A server is sent each version of a busy index many
// times, whole or in part: by its parent, in the answer to each push, and by the bucket.
var (
	knownHeaders    [16]atomic.Pointer[knownHeader]
	nextKnownHeader atomic.Uint32
)

// cutIndexHeader returns an index of which the caller may change the fields, and those of Tail.
func cutIndexHeader(data []byte) (_ *Index, rest []byte, _ error) {
	var known *knownHeader
	for i := range knownHeaders {
		if h := knownHeaders[i].Load(); h != nil && bytes.HasPrefix(data, h.stored) {
			known = h
		}
	}
	if known == nil {
		ix, rest, err := decodeIndexHeader(data)
		if err != nil {
			return ix, nil, err
		}
		known = &knownHeader{stored: bytes.Clone(data[:len(data)-len(rest)]), index: ix}
		knownHeaders[nextKnownHeader.Add(1)%uint32(len(knownHeaders))].Store(known)
	}
	ix := *known.index
	ix.Tail = slices.Clone(ix.Tail)
	return &ix, data[len(known.stored):], nil
}

func decodeIndexHeader(data []byte) (ix *Index, rest []byte, err error) {
	// Only its CBOR tells where the header ends. If that is damaged, the checksum fails.
	if after, err := decoding.UnmarshalFirst(data[min(headerBytes, len(data)):], new(cbor.RawMessage)); err == nil {
		rest = after[min(crc32.Size, len(after)):]
	}
	ix = new(Index)
	if err := unsealAny(magicIndex, data[:len(data)-len(rest)], ix, (*index4).translate); err != nil {
		return ix, nil, err
	}
	if ix.Reserved != 0 {
		return ix, nil, fmt.Errorf("%w: its reserved field is %d", ErrVersion, ix.Reserved)
	}
	for _, u := range ix.Unsettled {
		if i := ix.find(u.Record); i < 0 || ix.Tail[i].Size <= 0 {
			return ix, nil, fmt.Errorf("%w: %s lists a record that its tail lacks", ErrFormat, magicIndex)
		}
	}
	ix.Format = formatOf(data)
	return ix, rest, nil
}
