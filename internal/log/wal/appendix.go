package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
)

// A record that a receiver writes has no packs among its entries. They follow it in the same file, as its appendix:
//
//	header    with format 9
//	preface   a field
//	entries   two fields for each: the entry, and a summary of its pack, which is empty if it has none
//	appendix  the packs, in the same order
//
// The record's link ends before the appendix, so following the log does not mean reading the packs. A summary has
// the pack's size, its sum and the prefixes of its ids, from which a replica can tell when it needs the pack.
// Each is listed by itself, if its push is accepted, just as if it had ridden in the record. Nothing lists the others.

// An Appendix is all the packs that follow a record in its file.
type Appendix struct {
	Link bucket.Link
	// Writer names the server that wrote the file, and may still have it in memory.
	Writer string
}

type preface struct {
	EntriesBytes  int64        `cbor:"1,keyasint"`
	AppendixBytes int64        `cbor:"2,keyasint"`
	AppendixSums  []bucket.Sum `cbor:"3,keyasint"`
	Writer        string       `cbor:"4,keyasint,omitempty"`
}

// hasAppendix is for a record, or its whole file.
func hasAppendix(data []byte) bool { return len(data) >= headerBytes && formatOf(data) >= Format9 }

// A StoredRecord is a record of pushes that their receiver has written.
type StoredRecord struct {
	_      struct{} `cbor:",toarray"`
	Record RecordRef
	// Entries is the record's bytes, for the committer to pass on. It is nil for a large one of format 8, which has its packs among them.
	Entries []byte
	// AppendixBytes counts towards the next fold, as the record's own size does.
	AppendixBytes int64
}

// NewStoredRecord joins proposals into a record of generation g, for a server to write. It returns the whole file.
func NewStoredRecord(g Generation, proposals []Proposal, writer string) (*StoredRecord, []byte) {
	if slices.ContainsFunc(proposals, func(p Proposal) bool { return p.format < Format9 }) {
		record, file := NewRecord(g, proposals)
		if record.Size >= MinStoredBytes {
			return &StoredRecord{Record: record}, file
		}
		return &StoredRecord{Record: record, Entries: file}, file
	}
	var (
		entries, summary []byte
		packs            [][]byte
		first            = preface{Writer: writer}
	)
	for _, p := range proposals {
		entry, rest, _ := CutField(p.Bytes) // It has been parsed before.
		inline, _, _ := CutField(rest)
		summary = appendSummary(summary[:0], inline)
		entries = AppendField(AppendField(entries, entry), summary)
		packs = append(packs, inline)
		first.AppendixBytes += int64(len(inline))
	}
	first.EntriesBytes = int64(len(entries))
	// The sums come before what they cover, and have a fixed length.
	first.AppendixSums = make([]bucket.Sum, (first.AppendixBytes+bucket.ChunkBytes-1)/bucket.ChunkBytes)
	begin := func(dst []byte) []byte {
		return AppendField(append(append(dst, magicRecord...), byte(Format9)), must(encoding.Marshal(first)))
	}
	file := slices.Concat(append([][]byte{begin(nil), entries}, packs...)...)
	end := len(file) - int(first.AppendixBytes)
	copy(first.AppendixSums, bucket.NewLink("", file[end:]).Sums)
	begin(file[:0])
	return &StoredRecord{Record: refOf(g, proposals, file[:end]), Entries: file[:end:end], AppendixBytes: first.AppendixBytes}, file
}

// appendSummary gives no prefixes for a pack that it cannot read. A replica then has to open that for any lookup, and meets the error.
func appendSummary(dst, inline []byte) []byte {
	if len(inline) == 0 {
		return dst
	}
	sum := sha256.Sum256(inline)
	dst = append(binary.AppendUvarint(dst, uint64(len(inline))), sum[:]...)
	if file, err := pack.Open(inline); err == nil {
		return file.AppendPrefixes(dst)
	}
	return dst
}

// Encode returns it as it is sent to a committer.
func (s *StoredRecord) Encode() []byte { return must(encoding.Marshal(s)) }

// DecodeStoredRecord is the inverse of [StoredRecord.Encode].
func DecodeStoredRecord(repo Repo, data []byte) (*StoredRecord, error) {
	s := new(StoredRecord)
	if err := decoding.Unmarshal(data, s); err != nil {
		return nil, err
	}
	if r := s.Record; !r.Link(repo).Valid() || r.Entries == 0 || r.Closes > 0 || r.Carried != nil {
		return nil, fmt.Errorf("%w: a stored record is malformed", ErrFormat)
	}
	return s, nil
}

// decodeWithAppendix is [RecordRef.Decode] for such a record. The entries get their inline packs only if data goes on into the appendix.
func decodeWithAppendix(key string, data []byte) ([]*Entry, error) {
	field, rest, err := CutField(data[headerBytes:])
	if err != nil {
		return nil, err
	}
	var first preface
	if err := decoding.Unmarshal(field, &first); err != nil {
		return nil, undecodable("preface", err)
	}
	offset := int64(len(data)-len(rest)) + first.EntriesBytes
	appendix := &Appendix{Link: bucket.Link{Key: key, Offset: offset, Size: first.AppendixBytes, Sums: first.AppendixSums}, Writer: first.Writer}
	if first.EntriesBytes < 0 || first.EntriesBytes > int64(len(rest)) || (first.AppendixBytes != 0 && !appendix.Link.Valid()) {
		return nil, fmt.Errorf("%w: the preface does not fit the record", ErrFormat)
	}
	var entries []*Entry
	for rest = rest[:first.EntriesBytes]; len(rest) > 0; {
		var body, summary []byte
		if body, summary, rest, err = cutFields(rest); err != nil {
			return nil, err
		}
		e, err := parseEntry(body, nil)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
		if len(summary) == 0 {
			continue
		}
		if err := e.linkAppended(appendix, offset, summary); err != nil {
			return nil, err
		}
		end := offset + e.Push.Pack.Link.Size
		if end <= int64(len(data)) {
			e.Inline = data[offset:end:end]
		}
		offset = end
	}
	if offset != appendix.Link.Offset+appendix.Link.Size {
		return nil, fmt.Errorf("%w: the packs do not add up to the appendix", ErrFormat)
	}
	return entries, nil
}

func (e *Entry) linkAppended(appendix *Appendix, offset int64, summary []byte) error {
	size, n := binary.Uvarint(summary)
	isWhole := n > 0 && len(summary) >= n+sha256.Size && (len(summary)-n-sha256.Size)%pack.PrefixBytes == 0
	if !isWhole || size == 0 || size > MaxInlinePackBytes || e.Push == nil || e.Push.Pack != nil {
		return fmt.Errorf("%w: the summary of a pack is malformed", ErrFormat)
	}
	e.Push.Pack = &Pack{Link: bucket.Link{Key: appendix.Link.Key, Offset: offset, Size: int64(size), Sums: []bucket.Sum{bucket.Sum(summary[n:])}}}
	e.Appendix, e.Prefixes = appendix, summary[n+sha256.Size:]
	return nil
}
