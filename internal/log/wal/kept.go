package wal

import "slices"

// MaxKeptBytes bounds the records in an index that keeps some. Every read of a new version moves them all, through one key.
var MaxKeptBytes = int64(32 << 10)

// Keep gives an index that was made by [Index.Next] the bytes of its last records, as far back as they fit, so that one
// read brings a server up to date. Durable returns those of a record that has been written, or nil if they are not at hand.
// Nothing of a closed generation is kept, since a purge may have banned it.
func (ix *Index) Keep(durable func(RecordRef) []byte) {
	ix.Tail = slices.Clone(ix.Tail)
	room := MaxKeptBytes
	for i := len(ix.Tail) - 1; i >= max(0, len(ix.Tail)-keptRecords); i-- {
		record := &ix.Tail[i]
		room -= record.Size
		if record.inIndex() {
			continue
		}
		data := durable(*record)
		if room < 0 || record.Generation != ix.Generation || int64(len(data)) != record.Size {
			return
		}
		record.Carried = data
		ix.Unsettled = slices.Insert(ix.Unsettled, 0, unsettledOf(*record))
		ix.LastKept = ix.LastKept || i == len(ix.Tail)-1
	}
}
