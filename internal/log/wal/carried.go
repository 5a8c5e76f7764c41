package wal

import (
	"hash/crc32"
	"slices"
)

// An Unsettled is a record whose bytes an index has. The last record may be carried: it was written beside this
// version, and may not have landed. Servers of formats 4 to 8 also kept the bytes of a few that were durable.
type Unsettled struct {
	_      struct{} `cbor:",toarray"`
	Record Nonce
	// CRC is the CRC-32C of the bytes.
	CRC   uint32
	Write *write8
}

// A write8 is how servers of format 8 tell the writes of a record apart. It is only decoded, and passed on.
type write8 struct {
	_          struct{} `cbor:",toarray"`
	Nonce, Tag string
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

// MayCarry is [Index.Carried] for a copy that may be abridged, and so cannot tell a carried record from a kept one.
func (ix *Index) MayCarry() (RecordRef, bool) {
	if n := len(ix.Tail); n > 0 && ix.IsUnsettled(ix.Tail[n-1].Nonce) && !ix.LastKept {
		return ix.Tail[n-1], true
	}
	return RecordRef{}, false
}

// Carry is [Index.Append] for a last record that may not have been written. Data is its bytes.
func (ix *Index) Carry(record RecordRef, data []byte) bool {
	record.Carried = data
	if len(data)-headerBytes > MaxCarriedBytes || !ix.Append(record) {
		return false
	}
	ix.Unsettled = append(ix.Unsettled, unsettledOf(record))
	return true
}

// LetGo drops the bytes of a record from a copy of an index.
func (ix *Index) LetGo(record Nonce) {
	if i := ix.find(record); i >= 0 {
		ix.Tail = slices.Clone(ix.Tail)
		ix.Tail[i].Carried = nil
		ix.LastKept = ix.LastKept && i < len(ix.Tail)-1
		ix.Unsettled = slices.DeleteFunc(slices.Clone(ix.Unsettled), func(u Unsettled) bool { return u.Record == record })
	}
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
