package packer

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A selection is some objects of a snapshot pack, and all under them that passes a filter.
// A nil selection has no snapshot pack, and stays empty.
type selection struct {
	snapshot
	filter Filter
	// chosen has the indexes of each layer.
	chosen []history.Bitmap
	// unread is the numbers of the trees that are chosen, and whose children are not yet.
	unread []int
	// nearby is nil unless followPaths has been called.
	nearby *nearby
	// treeSpans and blobSpans say where each layer's chosen objects are, once isSound has been called.
	treeSpans, blobSpans [][]span
}

// newSelection returns nil if there is no snapshot pack that can be read, or it omits what the filter passes.
func newSelection(from Snapshot, filter Filter) *selection {
	s := &selection{snapshot: from.open(), filter: filter}
	if len(s.snapshot) == 0 || s.omitsChosen() {
		return nil
	}
	for _, l := range s.snapshot {
		s.chosen = append(s.chosen, history.NewBitmap(l.count+1))
	}
	return s
}

// omitsChosen reports whether the filter passes blobs, and the snapshot pack is blobless.
func (s *selection) omitsChosen() bool { return s.omits(git.TypeBlob) && !s.filter.omits(git.TypeBlob) }

// setFilter applies to the trees that are chosen from now on.
func (s *selection) setFilter(filter Filter) {
	if s != nil {
		s.filter = filter
	}
}

// takeUnlisted returns the chosen trees whose blobs expand would miss. The caller must then add their entries.
func (s *selection) takeUnlisted() (trees []git.ID) {
	if s == nil || !s.omitsChosen() {
		return nil
	}
	for _, number := range s.unread {
		trees = append(trees, s.snapshot[0].id(number))
	}
	s.unread = s.unread[:0]
	return trees
}

func (s *selection) len() (count int) {
	if s == nil {
		return 0
	}
	for _, chosen := range s.chosen {
		for _, word := range chosen {
			count += bits.OnesCount64(word)
		}
	}
	return count
}

// heapBytes estimates what it holds while it is written.
func (s *selection) heapBytes() int {
	if s == nil {
		return 0
	}
	total := s.count()/8 + checked.CopyBytes + s.nearby.heapBytes()
	for _, l := range s.snapshot {
		for _, c := range l.copiedIDs {
			total += len(c.ids)
		}
	}
	return total
}

// find returns the number of an object, or -1.
func (s *selection) find(id git.ID) int {
	if s == nil {
		return -1
	}
	if number := s.nearby.number(id); number >= 0 {
		return number
	}
	return s.number(id)
}

func (s *selection) has(id git.ID) bool {
	number := s.find(id)
	if number < 0 {
		return false
	}
	k, i := s.locate(number)
	return s.chosen[k].Has(place(i))
}

// choose adds id, and reports whether the snapshot pack has it. What is under it is added by expand.
func (s *selection) choose(id git.ID, t git.Type) bool {
	if s == nil || s.omits(t) {
		return false
	}
	number := s.find(id)
	if number >= 0 {
		s.chooseNumber(number)
	}
	return number >= 0
}

// chooseBlobs is choose for many. It returns those that the snapshot pack lacks.
func (s *selection) chooseBlobs(blobs []Named) (lacking []Named) {
	if s == nil {
		return blobs
	}
	var ids idList
	ids.reserve(len(blobs))
	for _, blob := range blobs {
		ids.add(blob.ID)
	}
	isChosen := make([]bool, len(ids.ids))
	for _, l := range s.snapshot {
		l.eachBlob(&ids, func(i, listed int) {
			s.chooseNumber(l.first + i)
			isChosen[listed] = true
		})
	}
	for i, id := range ids.ids {
		if !isChosen[i] {
			lacking = append(lacking, Named{id, git.TypeBlob})
		}
	}
	return lacking
}

func (s *selection) chooseNumber(number int) {
	k, i := s.locate(number)
	if l := s.snapshot[k]; i >= l.trees {
		if s.passesBlob(l, i) {
			s.chosen[k].Set(place(i))
		}
	} else if s.chosen[k].Mark(place(i)) {
		s.unread = append(s.unread, number)
	}
}

func (s *selection) passesBlob(l *layer, i int) bool {
	return !s.filter.omits(git.TypeBlob) && (s.filter.blobBytes == 0 || int64(l.row(i).size) < s.filter.blobBytes)
}

// expand adds all that is under the chosen trees. It goes depth first, as the writer did, which reads the tables nearly in order.
func (s *selection) expand() {
	for s != nil && len(s.unread) > 0 {
		last := len(s.unread) - 1
		k, i := s.locate(s.unread[last])
		s.unread = s.unread[:last]
		l := s.snapshot[k]
		for children := l.children(l.row(i)); len(children) > 0; children = children[4:] {
			s.chooseNumber(int(le.Uint32(children)))
		}
		slices.Reverse(s.unread[last:])
	}
}

// A span is the objects of a layer from first up to stop, most of which are chosen, and the range of their entries.
type span struct{ first, stop, from, to int }

// spansOf returns spans, without their ranges, that cover what is chosen from first up to stop, and have no gap of gapObjects.
func spansOf(chosen history.Bitmap, first, stop, gapObjects int) (spans []span) {
	for at := first; at < stop; at = at&^63 + 64 {
		word := chosen[at/64] >> (at % 64) & (1<<min(stop-at, 64) - 1)
		if word == 0 {
			continue
		}
		next := span{first: at + bits.TrailingZeros64(word), stop: at + bits.Len64(word)}
		if last := len(spans) - 1; last >= 0 && next.first-spans[last].stop < gapObjects {
			spans[last].stop = next.stop
		} else {
			spans = append(spans, next)
		}
	}
	return spans
}

// isSound reports whether the selection is right, and has the tables that writing it needs. With
// those, the stored packs can make up for any entry. It reads only the part of them that is chosen.
func (s *selection) isSound() bool {
	const gapObjects = 64
	if s == nil {
		return true
	}
	for k, l := range s.snapshot {
		isHeld := l.holdTables(s.chosen[k])
		trees, blobs := spansOf(s.chosen[k], 0, l.trees, gapObjects), spansOf(s.chosen[k], l.trees, l.count, gapObjects)
		if !l.measure(trees) || !l.measure(blobs) {
			return false
		}
		if !isHeld && !l.copyIDs(slices.Concat(trees, blobs)) {
			return false
		}
		s.treeSpans, s.blobSpans = append(s.treeSpans, trees), append(s.blobSpans, blobs)
	}
	return !s.isDamaged()
}

// holdTables asks for all the parts before it waits for any.
func (l *layer) holdTables(chosen history.Bitmap) (isHeld bool) {
	const gapObjects = 4096 // whose rows and ids are much shorter than a block
	if l.blocks == nil {
		return true
	}
	spans, idBytes := spansOf(chosen, 0, l.count, gapObjects), l.hash.Size()
	isHeld = true
	hold := func(start, end int64) { isHeld = l.blocks.Hold(start, end) && isHeld }
	for _, ask := range []func(start, end int64){l.blocks.Prefetch, hold} {
		for _, s := range spans {
			ask(l.Offset(sectionRows, s.first*rowBytes), l.Offset(sectionRows, (s.stop+1)*rowBytes))
			ask(l.Offset(sectionIDs, s.first*idBytes), l.Offset(sectionIDs, s.stop*idBytes))
		}
	}
	return isHeld
}

// A copiedIDs is those of a layer's objects from first on.
type copiedIDs struct {
	first int
	ids   []byte
}

// copyIDs keeps the ids of some spans in memory. With those alone, the stored packs can make up for a file that is lost.
func (l *layer) copyIDs(spans []span) bool {
	for _, s := range spans {
		ids := bytes.NewBuffer(make([]byte, 0, (s.stop-s.first)*l.hash.Size()))
		if l.Copy(ids, sectionIDs, s.first*l.hash.Size(), s.stop*l.hash.Size()) != nil {
			return false
		}
		l.copiedIDs = append(l.copiedIDs, copiedIDs{s.first, ids.Bytes()})
	}
	return true
}

// chosenID returns the stored id of an object that an answer has chosen.
func (l *layer) chosenID(i int) (_ []byte, ok bool) {
	size := l.hash.Size()
	if n := sort.Search(len(l.copiedIDs), func(n int) bool { return l.copiedIDs[n].first > i }); n > 0 {
		c := l.copiedIDs[n-1]
		return c.ids[(i-c.first)*size:][:size], true
	}
	return l.Try(sectionIDs, i*size, (i+1)*size)
}

// measure gives spans their ranges, and reports whether their rows and ids are intact.
func (l *layer) measure(spans []span) bool {
	for i, s := range spans {
		if !l.Intact(sectionRows, s.first*rowBytes, (s.stop+1)*rowBytes) || !l.Intact(sectionIDs, s.first*l.hash.Size(), s.stop*l.hash.Size()) {
			return false
		}
		spans[i].from, spans[i].to = l.row(s.first).start, l.row(s.stop-1).end
	}
	return true
}
