package commit

import (
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// Someone may roll the bucket back between a file's write and the swap that links it. If the backup
// has the same version of the index, that swap succeeds, and the log rests on a file that is gone.
// To check after the swap is too late, since the server may die first. So the log rests only on files that are settled:
//
//	A file is settled once a write of it has been read back after a version of the index that was written after that write.
//
// Any backup that has that version has the file. After a rollback, either the swap fails or the file is there.
//
// Finding the key is not enough, since it may have been written again. Anyone may write a record whose bytes an index has,
// so each such write ends in a nonce. And any write may be retried while an earlier attempt is on its way,
// so each attempt has a tag. Both must be unchanged: see [wal.Write].

// A lineage numbers a run of versions of the index, each of which this committer has built on the last. What is settled
// on one version is so on those that follow from it, but a committer knows that only of its own swaps. Zero is none.
type lineage uint64

// A settler keeps that rule.
type settler struct {
	// lineage is the head's, and last the highest so far.
	lineage, last lineage
	// records is what is known of those whose bytes the index has.
	records map[wal.Nonce]*recordState
	// begun has the start of each read-back in flight, oldest first.
	begun []time.Time
	// fileReads counts those of them that are of files.
	fileReads int
}

type recordState struct {
	// write is the latest that is known to have landed, if any.
	write *wal.Write
	// readIn is the lineage in which it was read back, and settled says that the index had already named it.
	readIn  lineage
	settled bool
	// tried is the last version after which a read-back was begun.
	tried   bucket.Version
	reading bool
}

func newSettler() *settler {
	return &settler{lineage: 1, last: 1, records: map[wal.Nonce]*recordState{}}
}

func (s *settler) breakLineage() {
	s.last++
	s.lineage = s.last
}

func (s *settler) state(record wal.Nonce) *recordState {
	if s.records[record] == nil {
		s.records[record] = new(recordState)
	}
	return s.records[record]
}

// wrote takes this committer's own write of a record.
func (s *settler) wrote(record wal.RecordRef, w wal.Write) {
	if r := s.state(record.Nonce); r.write == nil {
		r.write = &w
	}
}

// prune forgets the records whose bytes an index does not have.
func (s *settler) prune(index *wal.Index) {
	maps.DeleteFunc(s.records, func(record wal.Nonce, _ *recordState) bool { return !index.IsUnsettled(record) })
}

// durable reports whether the record that a head carries, if any, is known to have been written.
func (s *settler) durable(h Head) bool {
	record, carried := h.Index.Carried()
	return !carried || s.state(record.Nonce).write != nil
}

// dueRecords returns those of a head's records of which a read-back could tell something new, and notes that one is begun.
func (s *settler) dueRecords(h Head) (due []recordCheck) {
	carried, _ := h.Index.Carried()
	for _, u := range h.Index.Unsettled {
		r := s.state(u.Record)
		required := u.Record == carried.Nonce && r.write == nil
		// The next version will let it go, or will be the first to name its write.
		known := r.write != nil && (u.Write == nil || (r.readIn == s.lineage && (r.settled || *r.write != *u.Write)))
		if r.reading || known || (r.tried == h.Version && !required) {
			continue
		}
		r.reading = true
		r.tried = h.Version
		due = append(due, recordCheck{record: h.Index.Record(u.Record), named: u.Write, required: required})
	}
	return due
}

// checked takes the read-back of a record, which was begun in a lineage.
func (s *settler) checked(c recordCheck, in lineage) {
	r := s.state(c.record.Nonce)
	r.reading = false
	if c.err != nil {
		if c.record.Carried == nil {
			r.tried = bucket.Absent // The head was abridged. The whole one has the bytes to write it again.
		}
		return
	}
	r.readIn = in
	r.settled = c.named != nil && c.named.Matches(c.write)
	r.write = &c.write
}

// settling reports whether a read-back in flight may settle one of a head's records.
func (s *settler) settling(h Head) bool {
	return slices.ContainsFunc(h.Index.Unsettled, func(u wal.Unsettled) bool { return u.Write != nil && s.state(u.Record).reading })
}

// update has the index that follows the head let go of the settled records, and name the writes of the others.
func (s *settler) update(next *wal.Index) {
	for _, u := range next.Unsettled {
		r := s.state(u.Record)
		switch current := r.readIn == s.lineage; {
		case current && r.settled:
			next.LetGo(u.Record)
		case r.write != nil && (current || u.Write == nil):
			next.NameWrite(u.Record, *r.write)
		}
	}
}

// settled reports whether some files, if there are any, may be linked on top of the head.
func (s *settler) settled(f *fileSet) bool { return f == nil || f.settledIn == s.lineage }

// dueFiles returns those that a read-back after a head would settle.
func (s *settler) dueFiles(all []*fileSet, h Head) []*fileSet {
	return slices.DeleteFunc(all, func(f *fileSet) bool { return f.reading || !f.precedes(h) || s.settled(f) })
}

func (s *settler) end(begun time.Time) {
	i := slices.Index(s.begun, begun)
	s.begun = slices.Delete(s.begun, i, i+1)
}

// stalledSince reports whether a read-back that was begun before a time has yet to end.
func (s *settler) stalledSince(t time.Time) bool { return len(s.begun) > 0 && s.begun[0].Before(t) }

// A fileSet is files that no index has the bytes of, and that are settled together.
type fileSet struct {
	keys []string
	// If nonceAt is not zero, the one file is a record of that size, which its write's nonce follows.
	nonceAt int64
	// writes has, by key, the write that is to be settled. It is nil until they are known.
	writes map[string]wal.Write
	// If dated, the version of the index with this many swaps was current at some time after those writes.
	dated     bool
	swaps     uint64
	settledIn lineage
	reading   bool
}

// uploaded returns the set of files that someone else has written, or nil if there are none. Tag is as in a [wal.Proposal].
func uploaded(keys []string, tag bucket.Tag) *fileSet {
	switch {
	case len(keys) == 0:
		return nil
	case tag != "":
		return written(bucket.Link{Key: keys[0]}, wal.Write{Tag: tag})
	}
	return &fileSet{keys: keys}
}

// written returns the set of one file whose write is known.
func written(link bucket.Link, w wal.Write) *fileSet {
	f := &fileSet{keys: []string{link.Key}, writes: map[string]wal.Write{link.Key: w}}
	if w.Nonce != "" {
		f.nonceAt = link.Size
	}
	return f
}

// precedes reports whether the files were written before a head was.
func (f *fileSet) precedes(h Head) bool { return f.dated && h.Index.Swaps > f.swaps }

// date takes a head that was current at some time after the files were written.
func date(sets []*fileSet, h Head) {
	for _, f := range sets {
		if !f.dated || h.Index.Swaps < f.swaps { // A rollback takes the count back.
			f.dated, f.swaps = true, h.Index.Swaps
		}
	}
}

func anyUndated(sets []*fileSet) bool {
	return slices.ContainsFunc(sets, func(f *fileSet) bool { return !f.dated })
}
