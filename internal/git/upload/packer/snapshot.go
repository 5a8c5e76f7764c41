package packer

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/pack"
)

// A Snapshot is a snapshot pack: all the objects under the tree of a recent commit, ready to be sent. Other
// commits' trees are nearly the same, so each is a selection from it plus a few young objects. Objects are
// reached only from ids that the repository has, so any snapshot pack gives the right answer, however old.
//
// It is a stack of layers. The first has a whole tree, and each later one what those before it lack of a later
// tree. So no object is in two, and any first few of them are a snapshot pack too. The zero value is none.
//
// A blobless one is a single layer with only the trees. It stands in for that of a large tree, which takes minutes to make.
type Snapshot struct {
	Layers []LayerFile
	// Used, unless nil, is called for a pack that takes objects from it.
	Used func()
}

// A LayerFile has either its bytes or its blocks.
type LayerFile struct {
	Bytes  []byte
	Blocks Blocks
}

// Blocks is a file whose parts come when they are asked for, and no sooner.
type Blocks interface {
	Size() int64
	// ReadAt gives only right bytes, or reports false.
	ReadAt(dst []byte, offset int64) bool
	// Prefetch starts to read a range. A reader should keep within AheadBytes of what it has asked for.
	Prefetch(start, end int64)
	AheadBytes() int64
	// Hold keeps a range readable until the request ends, even if the stored file goes. It reports whether there was room.
	Hold(start, end int64) bool
}

// The sections of a layer. Its objects are in the order of their entries: the trees, which begin
// with the root, and then the blobs. An object's index is its place there, and its number counts on from the layer before.
const (
	// Entries are as a client reads them. A delta names its base by id, so that any
	// entries can be left out. A large blob has none, and is copied from its own pack.
	sectionEntries = iota
	sectionRows
	sectionChildren // the numbers of what each tree names, in this layer or an earlier one
	sectionIDs
	// Slots are an open-addressed table. Each is zero, or has 1 + an index in its low bits, and a part of the id's hash in the others.
	sectionSlots
	// Sketches serve only the making of the next snapshot pack.
	sectionSketches
	sectionHead // a layerHead
	snapshotSections
)

var le = binary.LittleEndian

// A layerHead of format 8 ends after Trees, and one of format 9 after HashBits. The rest is then zero.
type layerHead struct {
	Salt, Trees uint64
	// Stamp is random, and Below is that of the layer whose numbers this one continues.
	Stamp, Below uint64
	// HashBits is how many bits of a slot are of the hash.
	HashBits uint64
	// Blobless is 1 if the layer has no blobs, and its children name none.
	Blobless uint64
}

// lists reports whether the children of a tree include its entries of a type.
func (h *layerHead) lists(t git.Type) bool {
	return t == git.TypeTree || (t == git.TypeBlob && h.Blobless == 0)
}

// slotOf returns where the search for an id begins, and the high bits of its slot.
func (h *layerHead) slotOf(id *git.ID, slots int) (first int, high uint32) {
	hash := le.Uint64(id.Head()[:]) * h.Salt
	at, _ := bits.Mul64(hash, uint64(slots))
	return int(at), uint32(hash) &^ h.indexMask()
}

func (h *layerHead) indexMask() uint32 { return ^uint32(0) >> h.HashBits }

// A row describes an object of a layer.
type row struct {
	start, end int // of its entry
	base       int // the index of an earlier object, or its own if the entry is whole
	// A blob has a size, and a tree a range of children.
	size, firstChild, endChild int
}

// A stored row is the end of its entry, its base, and its size or the end of its children.
// A row of zeros comes first, so that every range starts where the one before ended.
const rowBytes = 16

// parseRow takes the row before, and then the row.
func parseRow(pair []byte) row {
	before, own := pair[:rowBytes], pair[rowBytes:2*rowBytes]
	measure := int(le.Uint32(own[12:]))
	return row{
		start: int(le.Uint64(before)), end: int(le.Uint64(own)), base: int(le.Uint32(own[8:])),
		size: measure, firstChild: int(le.Uint32(before[12:])), endChild: measure,
	}
}

// A layer is one goroutine's reader of a LayerFile.
type layer struct {
	*checked.Reader
	layerHead
	blocks Blocks // may be nil
	hash   git.Hash
	// first is the number of its first object.
	first, count, trees int
	// copiedIDs has the ids that an answer needs, by the first index of each span, if their blocks could not be held.
	copiedIDs []copiedIDs
}

func openLayer(f LayerFile) *layer {
	l := &layer{blocks: f.Blocks}
	if f.Blocks != nil {
		l.Reader = checked.OpenAt(f.Blocks.Size(), snapshotSections, f.Blocks.ReadAt)
	} else {
		l.Reader = checked.Open(f.Bytes, snapshotSections, nil, nil)
	}
	var head [6 * 8]byte
	copy(head[:], l.Bytes(sectionHead, 0, l.Len(sectionHead)))
	word := func(i int) uint64 { return le.Uint64(head[8*i:]) }
	l.layerHead = layerHead{word(0), word(1), word(2), word(3), word(4), word(5)}
	l.count, l.trees = max(l.Len(sectionRows)/rowBytes-1, 0), int(l.Trees)
	l.hash, _ = git.HashOfSize(l.Len(sectionIDs) / max(l.count, 1))
	return l
}

func (l *layer) id(i int) git.ID { return l.hash.ID(l.Item(sectionIDs, i, l.hash.Size())) }

func (l *layer) row(i int) row {
	pair := l.Bytes(sectionRows, i*rowBytes, (i+2)*rowBytes)
	if pair == nil {
		return row{}
	}
	return parseRow(pair)
}

// children is valid until the next call.
func (l *layer) children(r row) []byte { return l.Bytes(sectionChildren, 4*r.firstChild, 4*r.endChild) }

// entry returns nothing for a large blob, or if it is damaged.
func (l *layer) entry(r row) []byte {
	entry, _ := l.Try(sectionEntries, r.start, r.end)
	return bytes.Clone(entry)
}

// index returns that of an object, or -1.
func (l *layer) index(id git.ID) int {
	slots, mask := l.Len(sectionSlots)/4, l.indexMask()
	for at, high := l.slotOf(&id, slots); ; at = (at + 1) % slots {
		slot := uint32(l.Number(sectionSlots, at))
		if i := int(slot&mask) - 1; i < 0 || (slot&^mask == high && l.id(i) == id) {
			return i
		}
	}
}

// A snapshot is one goroutine's reader of a Snapshot.
type snapshot []*layer

// open stops before the first layer that cannot be read, or was not made on the one before.
func (s Snapshot) open() (layers snapshot) {
	for _, f := range s.Layers {
		l := openLayer(f)
		follows := l.Below == layers.stamp() && (len(layers) == 0 || l.Below != 0)
		if l.Err != nil || l.count == 0 || !follows {
			break
		}
		l.first = layers.count()
		layers = append(layers, l)
	}
	return layers
}

// Usable returns the layers that a reader takes, and whether another may be put on those.
func (s Snapshot) Usable() (_ Snapshot, stacks bool) {
	layers := s.open()
	return s.First(len(layers)), layers.stamp() != 0
}

// HasBlobs reports whether there is a snapshot pack that is not blobless.
func (s Snapshot) HasBlobs() bool {
	return len(s.Layers) > 0 && openLayer(s.Layers[0]).lists(git.TypeBlob)
}

// First returns the snapshot pack that has only the first n layers.
func (s Snapshot) First(n int) Snapshot { return Snapshot{s.Layers[:n], s.Used} }

// Entry is [pack.Entries].
func (s Snapshot) Entry(id git.ID) []byte {
	layers := s.open()
	return layers.entry(layers.number(id))
}

func (s snapshot) count() int {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].first + s[len(s)-1].count
}

// omits reports whether it has no object of a type, whatever its tree has.
func (s snapshot) omits(t git.Type) bool { return len(s) > 0 && !s[0].lists(t) }

func (s snapshot) stamp() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Stamp
}

// isDamaged reports whether a table could not be read. Whatever was worked out from them may then be wrong.
func (s snapshot) isDamaged() bool {
	for _, l := range s {
		if l.Err != nil {
			return true
		}
	}
	return false
}

// number returns that of an object, or -1. The later layers are small, and so likelier to be here.
func (s snapshot) number(id git.ID) int {
	for k := len(s) - 1; k >= 0; k-- {
		if i := s[k].index(id); i >= 0 {
			return s[k].first + i
		}
	}
	return -1
}

// prefetch starts to read whole sections of each layer.
func (s snapshot) prefetch(sections ...int) {
	for _, l := range s {
		for _, section := range sections {
			if l.blocks != nil {
				l.blocks.Prefetch(l.Offset(section, 0), l.Offset(section, l.Len(section)))
			}
		}
	}
}

// eachBlob calls found for those of some ids that are blobs of the layer, with the index of each there and in the list.
func (l *layer) eachBlob(ids *idList, found func(index, listed int)) {
	// A lookup copies two pages, which take as long as scannedIDs. It also waits for up to two blocks in turn, which take as long as askedIDs at once.
	const scannedIDs, askedIDs = 128, 32 << 10
	isScan := len(ids.ids)*scannedIDs >= l.count
	if !isScan && len(ids.ids)*askedIDs >= l.count {
		snapshot{l}.prefetch(sectionSlots)
	}
	if len(ids.ids)*askedIDs >= l.count {
		snapshot{l}.prefetch(sectionIDs)
	}
	if !isScan {
		for listed, id := range ids.ids {
			if i := l.index(id); i >= l.trees {
				found(i, listed)
			}
		}
		return
	}
	for i := l.trees; i < l.count; i++ {
		if listed := ids.index(l.id(i)); listed >= 0 {
			found(i, listed)
		}
	}
}

// Blobs reports which of some distinct ids it knows to be blobs of objects, or returns nil. It looks up only each layer's root there, since objects has all that is under that.
func (s Snapshot) Blobs(objects *pack.Set, ids []git.ID) []bool {
	layers, list, isBlob := s.open(), &idList{}, make([]bool, len(ids))
	if layers.omits(git.TypeBlob) {
		return nil
	}
	list.reserve(len(ids))
	for _, id := range ids {
		if !list.add(id) {
			return nil
		}
	}
	var roots []git.ID
	for _, l := range layers {
		roots = append(roots, l.id(0))
		l.eachBlob(list, func(_, listed int) { isBlob[listed] = true })
	}
	if layers.isDamaged() || objects.GatherRows(roots) != nil {
		return nil
	}
	for _, root := range roots {
		if _, found, _ := objects.Find(root); !found { // After an error, the ids are looked up themselves.
			return nil
		}
	}
	return isBlob
}

// locate returns which layer has a number, and its index there.
func (s snapshot) locate(number int) (k, index int) {
	for k+1 < len(s) && number >= s[k+1].first {
		k++
	}
	return k, number - s[k].first
}

// entry takes -1 too.
func (s snapshot) entry(number int) []byte {
	if number < 0 {
		return nil
	}
	k, i := s.locate(number)
	return s[k].entry(s[k].row(i))
}
