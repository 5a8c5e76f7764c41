package packer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/upload/history"
)

// The sections of a snapshot pack. Objects are numbered in the order of their entries:
// the trees, which begin with the root, and then the blobs.
const (
	// Entries are as a client reads them. A delta names its base by id, so that any
	// entries can be left out. A large blob has none, and is copied from its own pack.
	sectionEntries = iota
	sectionRows
	sectionChildren // the numbers of what each tree names
	sectionIDs
	sectionSlots // those of an idList
	// Sketches serve only the making of the next snapshot pack.
	sectionSketches
	sectionHead // the salt of the slots, and the number of trees
	snapshotSections
)

var le = binary.LittleEndian

// A row describes an object of a snapshot pack.
type row struct {
	start, end int // of its entry
	base       int // an earlier object, or its own number if the entry is whole
	// A blob has a size, and a tree a range of children.
	size, firstChild, endChild int
}

// A stored row is the end of its entry, its base, and its size or the end of its children.
// A row of zeros comes first, so that every range starts where the one before ended.
const rowBytes = 16

// A SnapshotFile is the content of a snapshot pack. The zero value is none.
type SnapshotFile struct {
	Bytes []byte
	// Repair and IsAsPut are as for [checked.Open].
	Repair  func() bool
	IsAsPut checked.Check
	// Used, unless nil, is called for a pack that takes objects from the file.
	Used func()
}

// A snapshot reads a snapshot pack: all the objects under one tree, that of a recent commit,
// ready to be sent. Other commits' trees are nearly the same, so each is a selection
// from it plus a few young objects. Objects are reached only from ids that the
// repository has, so any snapshot pack gives the right answer, however old.
type snapshot struct {
	*checked.Reader
	hash         git.Hash
	salt         uint64
	count, trees int
}

func openSnapshot(f SnapshotFile) *snapshot {
	return snapshotOf(checked.Open(f.Bytes, snapshotSections, f.Repair, f.IsAsPut))
}

// SnapshotEntry is [pack.Entries] for a snapshot pack that is read in parts, as by [checked.OpenAt].
func SnapshotEntry(fileBytes int64, readAt func(dst []byte, offset int64) bool, id git.ID) []byte {
	return snapshotOf(checked.OpenAt(fileBytes, snapshotSections, readAt)).entry(id)
}

func snapshotOf(r *checked.Reader) *snapshot {
	head := r.Item(sectionHead, 0, 16)
	count := max(r.Len(sectionRows)/rowBytes-1, 0)
	hash, _ := git.HashOfSize(r.Len(sectionIDs) / max(count, 1))
	return &snapshot{Reader: r, hash: hash, salt: le.Uint64(head), trees: int(le.Uint64(head[8:])), count: count}
}

func (s *snapshot) id(i int) git.ID { return s.hash.ID(s.Item(sectionIDs, i, s.hash.Size())) }

func (s *snapshot) row(i int) row {
	pair := s.Bytes(sectionRows, i*rowBytes, (i+2)*rowBytes)
	if pair == nil {
		return row{}
	}
	return parseRow(pair)
}

// parseRow takes the row before, and then the row.
func parseRow(pair []byte) row {
	before, own := pair[:rowBytes], pair[rowBytes:2*rowBytes]
	measure := int(le.Uint32(own[12:]))
	return row{
		start: int(le.Uint64(before)), end: int(le.Uint64(own)), base: int(le.Uint32(own[8:])),
		size: measure, firstChild: int(le.Uint32(before[12:])), endChild: measure,
	}
}

// index returns the number of an object, or -1.
func (s *snapshot) index(id git.ID) int {
	slots := s.Len(sectionSlots) / 4
	for at := firstSlot(&id, s.salt, slots); slots > 0; at = (at + 1) & (slots - 1) {
		if i := s.Number(sectionSlots, at) - 1; i < 0 || s.id(i) == id {
			return i
		}
	}
	return -1
}

// entry is [pack.Entries].
func (s *snapshot) entry(id git.ID) []byte {
	i := s.index(id)
	if i < 0 {
		return nil
	}
	r := s.row(i)
	if entry, ok := s.Try(sectionEntries, r.start, r.end); ok && s.Err == nil {
		return bytes.Clone(entry)
	}
	return nil
}

// A selection is some objects of a snapshot pack, and all under them that passes a filter.
// A nil selection has no snapshot pack, and stays empty.
type selection struct {
	*snapshot
	filter Filter
	chosen history.Bitmap // by number
	// unread is the trees that are chosen, and whose children are not yet.
	unread []int
}

// newSelection returns nil if there is no snapshot pack that can be read.
func newSelection(f SnapshotFile, filter Filter) *selection {
	s := openSnapshot(f)
	if s.Err != nil {
		return nil
	}
	return &selection{snapshot: s, filter: filter, chosen: history.NewBitmap(s.count + 1)}
}

func (s *selection) len() (count int) {
	if s == nil {
		return 0
	}
	for _, word := range s.chosen {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s *selection) isChosen(i int) bool { return s.chosen.Has(place(i)) }

func (s *selection) has(id git.ID) bool {
	if s == nil {
		return false
	}
	i := s.index(id)
	return i >= 0 && s.isChosen(i)
}

// choose adds id, and reports whether the snapshot pack has it. What is under it is added by expand.
func (s *selection) choose(id git.ID) bool {
	if s == nil {
		return false
	}
	i := s.index(id)
	if i >= 0 {
		s.chooseAt(i)
	}
	return i >= 0
}

// chooseAlone is choose for a tree without what is under it. No later choose may reach that tree.
func (s *selection) chooseAlone(id git.ID) bool {
	if s == nil {
		return false
	}
	i := s.index(id)
	if i >= 0 {
		s.chosen.Set(place(i))
	}
	return i >= 0
}

func (s *selection) chooseAt(i int) {
	if i >= s.trees {
		if s.passesBlob(i) {
			s.chosen.Set(place(i))
		}
	} else if s.chosen.Mark(place(i)) {
		s.unread = append(s.unread, i)
	}
}

// expand adds all that is under the chosen trees. It goes a level at a time, which reads the tables in order.
func (s *selection) expand() {
	for s != nil && len(s.unread) > 0 {
		level := s.unread
		s.unread = nil
		slices.Sort(level)
		for _, tree := range level {
			r := s.row(tree)
			for children := s.Bytes(sectionChildren, 4*r.firstChild, 4*r.endChild); len(children) > 0; children = children[4:] {
				s.chooseAt(int(le.Uint32(children)))
			}
		}
	}
}

func (s *selection) passesBlob(i int) bool {
	return !s.filter.omits(git.TypeBlob) && (s.filter.blobBytes == 0 || int64(s.row(i).size) < s.filter.blobBytes)
}

// end is past the last object that may be chosen.
func (s *selection) end() int {
	if s.filter.omits(git.TypeBlob) {
		return s.trees
	}
	return s.count
}

// isSound reports whether the selection is right, and has the tables that writing it needs.
func (s *selection) isSound() bool {
	if s == nil {
		return true
	}
	return s.Err == nil && s.Intact(sectionRows, 0, (s.end()+1)*rowBytes) && s.Intact(sectionIDs, 0, s.end()*s.hash.Size())
}

// runRows bounds the entries of a run, whose rows are read at once.
const runRows = 64

// runFrom returns the objects from first up to stop that are chosen, and whose entries the client can use, and the range of those.
// That is at most [checked.RangeBytes] long, unless it is one entry.
func (s *selection) runFrom(first, stop int) (end, from, to int) {
	rows := s.Bytes(sectionRows, first*rowBytes, (min(stop, first+runRows)+1)*rowBytes)
	for end = first; len(rows) >= 2*rowBytes; end, rows = end+1, rows[rowBytes:] {
		r := parseRow(rows)
		if end == first {
			from = r.start
		} else if r.end-from > checked.RangeBytes {
			break
		}
		if !s.isChosen(end) || r.end <= r.start || !s.isChosen(r.base) {
			break
		}
		to = r.end
	}
	return end, from, to
}

// copyRun writes a range of entries, or nothing if it is damaged. Part of an entry cannot be taken
// back, so one that is too long to hold is checked before it is copied, too.
func (s *selection) copyRun(out *stream, from, to int) (copied bool, err error) {
	if to-from > checked.RangeBytes {
		if !s.Intact(sectionEntries, from, to) {
			return false, nil
		}
		return true, s.Copy(out, sectionEntries, from, to)
	}
	entries, ok := s.Try(sectionEntries, from, to)
	if ok {
		_, err = out.Write(entries)
	}
	return ok, err
}

// writeSelection writes the chosen objects from first up to stop. It copies runs of entries, and writes
// whole what it cannot copy.
func (j *job) writeSelection(out *stream, s *selection, first, stop int) error {
	s.Shrink()
	for i := first; i < stop; {
		if !s.isChosen(i) {
			i++
			continue
		}
		end, from, to := s.runFrom(i, stop)
		before, copied := out.offset, false
		var err error
		if end > i {
			copied, err = s.copyRun(out, from, to)
		}
		for end = max(end, i+1); !copied && i < end && err == nil; i++ {
			err = j.writeWholeOf(out, s.snapshot, i)
		}
		if err = cmp.Or(s.Err, err, j.step(out.offset-before)); err != nil {
			return fmt.Errorf("send from the snapshot pack: %w", err)
		}
		i = end
	}
	return nil
}

// writeWholeOf makes the i'th object from the snapshot pack, or failing that takes it from the stored packs.
func (j *job) writeWholeOf(out *stream, s *snapshot, i int) error {
	id, t := s.id(i), git.TypeBlob
	if i < s.trees {
		t = git.TypeTree
	}
	written, err := j.writeMade(out, recipe{id: id, kind: t, limitBytes: math.MaxInt64, encode: func() ([]byte, bool, error) {
		body, ok, err := j.Objects.BodyFrom(s.entry, id)
		if !ok && err == nil {
			err = errNoBase
		}
		return body, ok, err
	}})
	if written || err != nil {
		return err
	}
	object, err := j.Objects.Get(id)
	if err != nil {
		return err
	}
	entry, err := j.Objects.Entry(object)
	if err != nil {
		return err
	}
	return j.writeWhole(out, object, entry)
}
