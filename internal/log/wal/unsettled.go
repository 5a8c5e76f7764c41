package wal

import (
	"hash/crc32"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

// maxUnsettled bounds the records whose bytes an index takes. It usually has three.
const maxUnsettled = 16

// An Unsettled is a record whose bytes an index has, since a rollback of the bucket may yet remove its file.
// The last record of the index may be carried: it was written beside this version, and may not have landed. Any other is kept.
type Unsettled struct {
	_      struct{} `cbor:",toarray"`
	Record Nonce
	// CRC is the CRC-32C of the bytes.
	CRC uint32
	// Write, if known, landed before this version was sent. Whoever has the version, and then reads that write back, has settled the record.
	Write *Write
}

// A Write identifies one attempt at one write of a file.
type Write struct {
	_     struct{} `cbor:",toarray"`
	Nonce WriteNonce
	Tag   bucket.Tag
}

// Matches reports whether a read has found this write. A store may leave out the tag.
func (w Write) Matches(found Write) bool {
	return found.Nonce == w.Nonce && (found.Tag == "" || found.Tag == w.Tag)
}

func unsettledOf(record RecordRef) Unsettled {
	return Unsettled{Record: record.Nonce, CRC: crc32.Checksum(record.Carried, castagnoli)}
}

func (ix *Index) find(record Nonce) int {
	return slices.IndexFunc(ix.Tail, func(r RecordRef) bool { return r.Nonce == record })
}

// Record returns one that is in the tail.
func (ix *Index) Record(record Nonce) RecordRef { return ix.Tail[ix.find(record)] }

// IsUnsettled reports whether the stored index has a record's bytes. An abridged copy can tell too.
func (ix *Index) IsUnsettled(record Nonce) bool {
	return slices.ContainsFunc(ix.Unsettled, func(u Unsettled) bool { return u.Record == record })
}

// Carried returns the last record, if the index carries it.
func (ix *Index) Carried() (RecordRef, bool) {
	if n := len(ix.Tail); n > 0 && ix.Tail[n-1].inIndex() && !ix.LastKept {
		return ix.Tail[n-1], true
	}
	return RecordRef{}, false
}

// Kept returns the other records whose bytes the index has. Each was written before this version was.
func (ix *Index) Kept() (kept []RecordRef) {
	_, carried := ix.Carried()
	for i, record := range ix.Tail {
		if record.inIndex() && (!carried || i < len(ix.Tail)-1) {
			kept = append(kept, record)
		}
	}
	return kept
}

// Carry is [Index.Append] for a record that may not have been written. Data is its bytes.
func (ix *Index) Carry(record RecordRef, data []byte) bool {
	record.Carried = data
	if len(data)-headerBytes > ix.RoomToCarry() || !ix.Append(record) {
		return false
	}
	ix.Unsettled = append(ix.Unsettled, unsettledOf(record))
	return true
}

// Keep is [Index.Carry] for a record that is durable.
func (ix *Index) Keep(record RecordRef, data []byte) bool {
	if !ix.Carry(record, data) {
		return false
	}
	ix.LastKept = true
	return true
}

// NameWrite sets [Unsettled.Write] in an index made by [Index.Next].
func (ix *Index) NameWrite(record Nonce, w Write) {
	ix.Unsettled = slices.Clone(ix.Unsettled)
	for i, u := range ix.Unsettled {
		if u.Record == record {
			ix.Unsettled[i].Write = &w
		}
	}
}

// LetGo drops the bytes of a settled record from an index made by [Index.Next].
func (ix *Index) LetGo(record Nonce) {
	if i := ix.find(record); i >= 0 {
		ix.Tail = slices.Clone(ix.Tail)
		ix.Tail[i].Carried = nil
		ix.LastKept = ix.LastKept && i < len(ix.Tail)-1
		ix.Unsettled = slices.DeleteFunc(slices.Clone(ix.Unsettled), func(u Unsettled) bool { return u.Record == record })
	}
}

// Settled returns the position up to which the log needs no bytes that only the index is sure to have.
func (ix *Index) Settled() Position {
	at := ix.Position
	if first := slices.IndexFunc(ix.Tail, RecordRef.inIndex); first >= 0 {
		for _, record := range ix.Tail[first:] {
			at -= Position(record.Entries)
		}
	}
	return at
}

// RoomToCarry returns how many bytes of proposals the index could carry in one more record.
func (ix *Index) RoomToCarry() int {
	if len(ix.Unsettled) >= maxUnsettled {
		return 0
	}
	return MaxCarriedBytes - ix.CarriedBytes()
}

// CarriedBytes returns how many bytes follow the header.
func (ix *Index) CarriedBytes() (n int) {
	for _, record := range ix.Tail {
		n += len(record.Carried)
	}
	return n
}

// Carries reports whether key is that of a carried or kept record, and so may not be in the bucket. An abridged copy can tell too.
func (ix *Index) Carries(repo Repo, key string) bool {
	return slices.ContainsFunc(ix.Unsettled, func(u Unsettled) bool { return ix.Record(u.Record).Link(repo).Key == key })
}

// Stored returns the position up to which the records are known to be durable.
func (ix *Index) Stored() Position {
	record, _ := ix.Carried()
	return ix.Position - Position(record.Entries)
}

// WithoutCarried abridges the index, for someone who knows that its carried record is durable.
func (ix *Index) WithoutCarried() *Index {
	if !slices.ContainsFunc(ix.Tail, RecordRef.inIndex) {
		return ix
	}
	stored := ix.header()
	stored.LastKept, stored.Abridged = false, true
	return stored
}

func (ix *Index) header() *Index {
	header := *ix
	header.Tail = slices.Clone(ix.Tail)
	for i := range header.Tail {
		header.Tail[i].Carried = nil
	}
	return &header
}
