package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zlib"
)

const (
	// maxObjectBytes is keeps a damaged header from using up the memory.
	maxObjectBytes = 1 << 30
	// minEntryBytes is a header and an empty zlib stream.
	minEntryBytes = 9
)

var errBadEntry = errors.New("malformed entry")

// Held returns an object that the receiver of a thin pack already has.
type Held func(ID) (t Type, body []byte, ok bool)

// entry is one entry of a pack.
type entry struct {
	offset, start, end int // the header, and the zlib stream
	size               int
	kind               Type // refDelta for either kind of delta
	resolved           bool
	// remembered says that base and id come from the Memo. For a delta they
	// are believed only once the real base turns out to be the same.
	remembered bool
	base, id   ID
}

type packIndexer struct {
	data []byte // without the trailer
	memo *Memo
	// The deltas that wait for each base, by its place in entries or its id.
	byPlace map[int][]int
	byID    map[ID][]int
	*workspace
}

// IndexPack does what git index-pack does: it checks the trailer, resolves
// every delta, and returns the ids of the pack's objects in pack order. Held
// is nil unless the pack may be thin. Memo may be nil.
func IndexPack(pack []byte, held Held, memo *Memo) ([]ID, error) {
	if len(pack) < packHeaderBytes+idBytes || !bytes.HasPrefix(pack, []byte(packSignature)) {
		return nil, errors.New("not a pack")
	}
	data, trailer := pack[:len(pack)-idBytes], pack[len(pack)-idBytes:]
	if checksum(data) != ID(trailer) {
		return nil, errors.New("wrong pack checksum")
	}
	p := &packIndexer{data: data, memo: cmp.Or(memo, &Memo{}), byPlace: map[int][]int{}, byID: map[ID][]int{}}
	p.workspace = workspaces.Get().(*workspace)
	defer workspaces.Put(p.workspace)
	if err := p.scan(); err != nil {
		return nil, err
	}
	if err := p.resolve(held); err != nil {
		return nil, err
	}
	ids := make([]ID, len(p.entries))
	for i := range p.entries {
		if !p.entries[i].resolved {
			return nil, fmt.Errorf("the delta at offset %d has no base", p.entries[i].offset)
		}
		ids[i] = p.entries[i].id
	}
	if memo != nil {
		memo.learn(p)
	}
	return ids, nil
}

// checksum hashes in pieces: the scheduler cannot interrupt one call, and a
// garbage collection that waited for it would stall every timed request.
func checksum(data []byte) ID {
	h := newSum()
	for piece := range slices.Chunk(data, spillBytes) {
		h.Write(piece)
	}
	return ID(h.Sum(nil))
}

// scan finds every entry, and the ids of those that are whole.
func (p *packIndexer) scan() error {
	count := int(binary.BigEndian.Uint32(p.data[len(packSignature):]))
	if count > len(p.data)/minEntryBytes {
		return fmt.Errorf("%d entries cannot fit in %d bytes", count, len(p.data))
	}
	p.memo.mu.RLock()
	defer p.memo.mu.RUnlock()
	p.entries = slices.Grow(p.entries[:0], count)
	offset := packHeaderBytes
	for range count {
		e, err := p.readHeader(offset)
		if err == nil {
			err = p.measure(&e)
		}
		if err != nil {
			return fmt.Errorf("entry at offset %d: %w", offset, err)
		}
		p.entries, offset = append(p.entries, e), e.end
	}
	if offset != len(p.data) {
		return errors.New("bytes after the last entry")
	}
	return nil
}

// readHeader decodes the header of the next entry, and queues a delta behind
// its base.
func (p *packIndexer) readHeader(offset int) (entry, error) {
	rest := p.data[offset:]
	kind, size, n := readTypeAndSize(rest)
	if n <= 0 {
		return entry{}, errBadEntry
	}
	e := entry{offset: offset, start: offset + n, size: size, kind: kind}
	switch rest = rest[n:]; {
	case e.kind == refDelta && len(rest) >= len(ID{}):
		p.byID[ID(rest)] = append(p.byID[ID(rest)], len(p.entries))
		e.start += len(ID{})
	case e.kind == ofsDelta:
		distance, n := readDistance(rest)
		place, ok := slices.BinarySearchFunc(p.entries, offset-distance, func(e entry, at int) int { return e.offset - at })
		if !ok {
			return entry{}, errBadEntry
		}
		p.byPlace[place] = append(p.byPlace[place], len(p.entries))
		e.kind, e.start = refDelta, e.start+n
	case typeNames[e.kind] == "":
		return entry{}, errBadEntry
	}
	return e, nil
}

// readTypeAndSize decodes the first n bytes of an entry; n is zero if they are
// malformed.
func readTypeAndSize(data []byte) (t Type, size, n int) {
	raw, n := binary.Uvarint(data) // the type sits in bits 4 to 6 of the size
	if n <= 0 || raw>>7<<4 > maxObjectBytes {
		return 0, 0, 0
	}
	return Type(raw >> 4 & 7), int(raw&0xf | raw>>7<<4), n
}

// readDistance decodes how far back a base is; zero if that is malformed.
func readDistance(data []byte) (distance, n int) {
	for i, c := range data[:min(len(data), 8)] {
		distance |= int(c & 0x7f)
		if c&0x80 == 0 {
			return distance, i + 1
		}
		distance = (distance + 1) << 7
	}
	return 0, 0
}

// measure finds where an entry ends, which only the Memo or inflating can tell.
func (p *packIndexer) measure(e *entry) error {
	e.resolved = e.kind != refDelta
	if known, ok := p.memo.find(p.data[e.start:], e.kind, e.size); ok {
		e.end, e.remembered, e.base, e.id = e.start+int(known.length), true, known.base, known.id
		return nil
	}
	p.scratch = slices.Grow(p.scratch[:0], e.size)[:e.size]
	length, err := p.inflate(p.scratch, p.data[e.start:])
	e.end = e.start + length
	if e.resolved {
		e.id = Hash(e.kind, p.scratch)
	}
	return err
}

// A link is one object of the delta chain being resolved. Its body is built
// only if a delta below it is new to the Memo.
type link struct {
	t     Type
	id    ID
	place int // in entries; -1 for an object outside the pack
	base  *link
	body  []byte
	built bool
}

func (p *packIndexer) resolve(held Held) error {
	for i := range p.entries {
		e := &p.entries[i]
		if e.kind == refDelta || len(p.byPlace[i])+len(p.byID[e.id]) == 0 {
			continue
		}
		if err := p.descend(&link{t: e.kind, id: e.id, place: i}); err != nil {
			return err
		}
	}
	if held == nil {
		return nil
	}
	for id := range p.byID {
		if t, body, ok := held(id); ok {
			if err := p.descend(&link{t: t, id: id, place: -1, body: body, built: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// descend resolves the deltas that wait for base, and theirs.
func (p *packIndexer) descend(base *link) error {
	waiting := slices.Concat(p.byPlace[base.place], p.byID[base.id])
	delete(p.byID, base.id)
	for _, place := range waiting {
		e := &p.entries[place]
		next := &link{t: base.t, place: place, base: base}
		if !e.remembered || e.base != base.id {
			if err := p.build(next); err != nil {
				return fmt.Errorf("entry at offset %d: %w", e.offset, err)
			}
			e.remembered, e.base, e.id = false, base.id, Hash(next.t, next.body)
		}
		e.resolved, next.id = true, e.id
		if err := p.descend(next); err != nil {
			return err
		}
	}
	return nil
}

func (p *packIndexer) build(l *link) error {
	if l.built {
		return nil
	}
	e := &p.entries[l.place]
	l.body, l.built = make([]byte, e.size), true
	if _, err := p.inflate(l.body, p.data[e.start:]); err != nil || l.base == nil {
		return err
	}
	err := p.build(l.base)
	if err == nil {
		l.body, err = ApplyDelta(l.base.body, l.body)
	}
	return err
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// A workspace is the memory that one pack's indexing leaves to the next.
type workspace struct {
	entries []entry
	source  bytes.Reader
	zlib    io.ReadCloser
	scratch []byte
}

// inflate fills dst from the zlib stream at the start of data, which must hold
// exactly that much, and returns the stream's length.
func (f *workspace) inflate(dst, data []byte) (length int, err error) {
	f.source.Reset(data)
	defer f.source.Reset(nil)
	err = f.inflateFrom(dst, &f.source)
	return len(data) - f.source.Len(), err
}

// inflateFrom reads no further than the stream's end, if source is an io.ByteReader.
func (f *workspace) inflateFrom(dst []byte, source io.Reader) (err error) {
	if f.zlib == nil {
		f.zlib, err = zlib.NewReader(source)
	} else {
		err = f.zlib.(zlib.Resetter).Reset(source, nil)
	}
	if err == nil {
		_, err = io.ReadFull(f.zlib, dst)
	}
	if err != nil {
		f.zlib = nil
		return fmt.Errorf("inflate: %w", err)
	}
	if n, err := f.zlib.Read(make([]byte, 1)); n != 0 || !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("inflate: wrong size or checksum"), err)
	}
	return nil
}
