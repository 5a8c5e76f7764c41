package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"runtime/debug"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Layer is a stored part of the commit graph. It has a record for each commit whose place is
// in a run of packs, with its parents and its changes, so that a walk inflates nothing.
//
//	records  varints: time, tree, the number of parents, the parents, 1 if the changes are
//	         listed, the changes; then a CRC-32C that is seeded with the commit's place and id
//	deltas   a record for each whole object that has any, sealed alike: of each [Delta], its
//	         base, its size, the length of its stream, and the stream
//	table    for each record, in order: its key, and where it ends. A commit's key is its place,
//	         and that of deltas is their object's place plus the first place after the run
//	count    of the records
//
// Unless it is partial, every commit of the run has a record, so damage there shows as a record that is
// missing or fails its CRC. Such a commit is parsed from its pack, like one that no layer covers.
type Layer struct {
	// First and End bound the run of packs.
	First, End int
	// Partial says that it has only some of the run's commits.
	Partial bool
	Read    func() (LayerFile, error)
}

// A LayerFile is the content of a [Layer].
type LayerFile struct {
	Bytes []byte
	// Repair reports whether it has made damaged Bytes right again.
	Repair func() bool
	// IsAsPut, unless nil, tells a part of Bytes from what another layer has at the same place. That may have a commit's place too, and not its tree's.
	IsAsPut func(part []byte, offset int64) bool
	// Used, unless nil, is called when a request takes its first record.
	Used func()
	// Packs is the start of the list, up to the layer's End, to which its places refer.
	Packs []*pack.File
}

// Layers returns the layers of a snapshot.
type Layers func() []Layer

// A Change is a tree or blob of a commit that its parents may lack. Previous is what had
// its path in one of them, or [Nowhere].
type Change struct{ At, Previous Place }

// A Delta is another form of an object that is stored whole. Stream is zlib's, and inflates to Size bytes.
type Delta struct {
	Base   Place
	Size   int64
	Stream []byte
}

const (
	tableRowBytes = 8
	countBytes    = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func recordSum(id git.ID, at Place, record []byte) uint32 {
	return crc32.Update(le.Uint32(id[:])^uint32(at), castagnoli, record)
}

// A LayerWriter writes a [Layer].
type LayerWriter struct {
	w             io.Writer
	places        *Places
	table, record []byte
	written       int64
}

// NewLayerWriter returns a writer for commits that have these places.
func NewLayerWriter(w io.Writer, places *Places) *LayerWriter {
	return &LayerWriter{w: w, places: places}
}

// Add writes the record of the next commit in order of place. It sorts changes. Unless
// listed is set there are none, and readers have to go through the commit's tree.
func (l *LayerWriter) Add(at Place, commit *Commit, changes []Change, listed bool) error {
	r := binary.AppendVarint(l.record[:0], commit.Time)
	for i, id := range append([]git.ID{commit.Tree}, commit.Parents...) {
		named, err := l.places.Find(id)
		if err != nil {
			return err
		}
		r = binary.AppendVarint(r, int64(named)-int64(at))
		if i == 0 {
			r = binary.AppendVarint(r, int64(len(commit.Parents)))
		}
	}
	if listed {
		r = append(r, 1)
	}
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.At, b.At) })
	last := at
	for _, c := range changes {
		r = binary.AppendVarint(r, int64(c.At)-int64(last))
		last = c.At
		if c.Previous == Nowhere {
			c.Previous = c.At
		}
		r = binary.AppendVarint(r, int64(c.Previous)-int64(c.At))
	}
	return l.write(at, commit.ID, r)
}

// AddDeltas writes those of the next object in order of place, after all commits.
func (l *LayerWriter) AddDeltas(at Place, id git.ID, deltas []Delta) error {
	r := l.record[:0]
	for _, d := range deltas {
		for _, number := range []int64{int64(d.Base) - int64(at), d.Size, int64(len(d.Stream))} {
			r = binary.AppendVarint(r, number)
		}
		r = append(r, d.Stream...)
	}
	return l.write(Place(l.places.Len())+at, id, r)
}

func (l *LayerWriter) write(key Place, id git.ID, record []byte) error {
	l.record = le.AppendUint32(record, recordSum(id, key, record))
	l.written += int64(len(l.record))
	if l.written > math.MaxUint32 {
		return errors.New("the layer is too large")
	}
	l.table = le.AppendUint32(le.AppendUint32(l.table, uint32(key)), uint32(l.written))
	_, err := l.w.Write(l.record)
	return err
}

// Close ends the layer.
func (l *LayerWriter) Close() error {
	_, err := l.w.Write(le.AppendUint32(l.table, uint32(len(l.table)/tableRowBytes)))
	return err
}

// An openLayer is a Layer for the life of one request. It is read when it is first needed.
type openLayer struct {
	Layer
	file           LayerFile
	read, repaired bool
	// copied is the record that was found last.
	copied []byte
}

// load reports whether the layer can be used.
func (l *openLayer) load(places *Places) bool {
	if !l.read {
		l.read = true
		if file, err := l.Read(); err == nil && slices.Equal(file.Packs, places.files[:l.End]) {
			l.file = file
		}
	}
	return l.file.Bytes != nil
}

// record returns nil if the layer cannot supply the commit.
func (l *openLayer) record(id git.ID, at Place) varints {
	record, absent := l.find(id, at)
	if isDamage := record == nil && (!absent || !l.Partial); isDamage && l.file.Repair != nil && !l.repaired {
		l.repaired = true
		l.file.Repair()
		record, _ = l.find(id, at)
	}
	if record != nil && l.file.Used != nil {
		l.file.Used()
		l.file.Used = nil
	}
	return record
}

// commit decodes the record of an object.
func (r varints) commit(places *Places, object pack.Object, at Place) (*Commit, error) {
	idAt := func(distance int64) (git.ID, error) {
		named, err := places.At(at + Place(distance))
		return named.ID, err
	}
	commit := &Commit{ID: object.ID, Level: object.Level, Time: r.next(), at: at}
	var err error
	commit.Tree, err = idAt(r.next())
	commit.Parents = make([]git.ID, r.next())
	for i := 0; i < len(commit.Parents) && err == nil; i++ {
		commit.Parents[i], err = idAt(r.next())
	}
	commit.changes = slices.Clone(r)
	return commit, err
}

// find returns a record without its CRC, or nil. It is valid until the next call. Absent says that the table lacks the key.
func (l *openLayer) find(id git.ID, key Place) (_ varints, absent bool) {
	// Damage may lead out of the file's bounds, and a mapping may fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	data := slices.Clip(l.file.Bytes)
	if len(data) < countBytes {
		return nil, false
	}
	count := int(le.Uint32(data[len(data)-countBytes:]))
	table := data[len(data)-countBytes-count*tableRowBytes:]
	i := sort.Search(count, func(i int) bool { return Place(le.Uint32(table[i*tableRowBytes:])) >= key })
	if i == count || Place(le.Uint32(table[i*tableRowBytes:])) != key {
		return nil, true
	}
	var start uint32
	if i > 0 {
		start = le.Uint32(table[i*tableRowBytes-4:])
	}
	stored := data[start:le.Uint32(table[i*tableRowBytes+4:])]
	l.copied = append(l.copied[:0], stored...)
	record := l.copied[:len(stored)-crc32.Size]
	if le.Uint32(l.copied[len(record):]) != recordSum(id, key, record) {
		return nil, false
	}
	// Only the sum shows that the record ends here, so it is compared too.
	if l.file.IsAsPut != nil && !l.file.IsAsPut(l.copied, int64(start)) {
		return nil, false
	}
	return record, false
}

// parents appends the places of the parents in a record, and returns the rest of it.
func (r varints) parents(at Place, places []Place) (_ []Place, changes varints) {
	r.next() // the time
	r.next() // the tree
	for range r.next() {
		places = append(places, at+Place(r.next()))
	}
	return places, r
}

// varints is the rest of a record.
type varints []byte

func (r *varints) next() int64 {
	value, n := binary.Varint(*r)
	*r = (*r)[max(n, 1):]
	return value
}

// Stored reports whether the commit came from a [Layer], and if so its place.
func (c *Commit) Stored() (Place, bool) { return c.at, c.changes != nil }

// Changes returns at least every tree and blob of a stored commit that none of its
// parents has. It returns nil if they are not listed.
func (c *Commit) Changes() iter.Seq[Change] {
	if len(c.changes) == 0 {
		return nil
	}
	return func(yield func(Change) bool) {
		for r, at := c.changes[1:], c.at; len(r) > 0; {
			at += Place(r.next())
			change := Change{At: at, Previous: at + Place(r.next())}
			if change.Previous == at {
				change.Previous = Nowhere
			}
			if !yield(change) {
				return
			}
		}
	}
}
