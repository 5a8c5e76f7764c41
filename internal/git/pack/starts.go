package pack

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
)

const (
	// StartBytes is how much of each blob [BlobStarts] finds.
	StartBytes = 8
	// firstReadBytes holds an entry's header, and nearly always the codes and first bytes of its stream.
	firstReadBytes = 256
	// maxPlainDepth is the longest chain of deltas that Git writes.
	maxPlainDepth = 4095
)

var errPlain = errors.New("the pack does not agree with its index")

// An Indexed object is a row of Git's own index of a pack.
type Indexed struct {
	ID     git.ID
	Offset int64

	// These are set once the object has been looked at. Only a blob has a start.
	kind       Kind
	startBytes uint8
	start      [StartBytes]byte
}

// BlobStarts calls fn with the first bytes of each blob in a plain Git pack, whose index is in order of id. It rebuilds
// no blob: nearly every delta begins with new bytes or with the start of its base. It relies on Git to have checked the pack.
func BlobStarts(pack io.ReaderAt, index []Indexed, fn func(id git.ID, start []byte) error) error {
	p := &plain{pack: pack, byID: index, byOffset: make([]*Indexed, len(index)), inflater: new(inflater)}
	for i := range index {
		p.byOffset[i] = &index[i]
	}
	slices.SortFunc(p.byOffset, func(a, b *Indexed) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, o := range p.byOffset {
		err := p.look(o, 0)
		if err == nil && o.kind == Kind(git.TypeBlob) {
			err = fn(o.ID, o.start[:o.startBytes])
		}
		if err != nil {
			return fmt.Errorf("object %v: %w", o.ID, err)
		}
	}
	return nil
}

type plain struct {
	pack     io.ReaderAt
	byID     []Indexed
	byOffset []*Indexed
	inflater *inflater
	buffer   []byte
}

// A plainEntry has a base if it is a delta.
type plainEntry struct {
	Header
	base   *Indexed
	stream int64
}

// look finds an object's kind, and its start.
func (p *plain) look(o *Indexed, depth int) error {
	if o.kind != 0 {
		return nil
	}
	e, err := p.entry(o)
	if err != nil || depth > maxPlainDepth {
		return cmp.Or(err, errPlain)
	}
	kind := e.Kind
	if e.base != nil {
		err = p.look(e.base, depth+1)
		kind = e.base.kind
	}
	if err == nil && kind == Kind(git.TypeBlob) {
		var start []byte
		start, err = p.appendRange(o.start[:0], e, 0, StartBytes)
		o.startBytes = uint8(len(start))
	}
	o.kind = kind
	return err
}

// read returns fewer bytes at the end of the pack. They are valid until the next call.
func (p *plain) read(offset int64, size int) ([]byte, error) {
	p.buffer = slices.Grow(p.buffer[:0], size)[:size]
	n, err := p.pack.ReadAt(p.buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return p.buffer[:n], err
}

func (p *plain) entry(o *Indexed) (e plainEntry, _ error) {
	raw, err := p.read(o.Offset, firstReadBytes)
	if err != nil {
		return e, err
	}
	header, n, err := ParseHeader(o.ID.Hash(), raw)
	e = plainEntry{Header: header, stream: o.Offset + int64(n)}
	if e.Kind == KindOffsetDelta {
		if i, found := slices.BinarySearchFunc(p.byOffset, o.Offset-e.BaseDistance, func(o *Indexed, at int64) int { return cmp.Compare(o.Offset, at) }); found {
			e.base = p.byOffset[i]
		}
	} else if e.Kind == KindRefDelta {
		if i, found := slices.BinarySearchFunc(p.byID, e.BaseID, func(o Indexed, id git.ID) int { return o.ID.Compare(id) }); found {
			e.base = &p.byID[i]
		}
	}
	if e.IsDelta() && e.base == nil {
		return e, errPlain
	}
	return e, err
}

// inflate returns the start of a stream. An inflater fills its window before it returns any, so it is given little at first.
func (p *plain) inflate(e plainEntry, size int64) ([]byte, error) {
	data := make([]byte, min(size, e.Size))
	for given := firstReadBytes + len(data)/2; ; given *= 4 {
		stream, err := p.read(e.stream, given)
		if err := cmp.Or(err, p.inflater.start(stream)); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(p.inflater.zlib, data); err == nil || len(stream) < given {
			return data, err
		}
	}
}

// appendRange appends what a blob has between two offsets.
func (p *plain) appendRange(dst []byte, e plainEntry, from, to int64) ([]byte, error) {
	if e.base == nil {
		data, err := p.inflate(e, to)
		return append(dst, data[min(from, int64(len(data))):]...), err
	}
	delta, err := p.inflate(e, e.Size)
	if err != nil {
		return nil, err
	}
	_, _, ops, err := splitDelta(delta)
	for at := int64(0); err == nil && len(ops) > 0 && at < to; {
		var op instruction
		op, ops = nextInstruction(ops)
		first, end := max(from-at, 0), min(to-at, op.length)
		at += op.length
		switch {
		case first >= end:
		case op.inserted != nil:
			dst = append(dst, op.inserted[first:end]...)
		case op.offset+end <= int64(e.base.startBytes):
			dst = append(dst, e.base.start[op.offset+first:op.offset+end]...)
		default:
			var base plainEntry
			if base, err = p.entry(e.base); err == nil {
				dst, err = p.appendRange(dst, base, op.offset+first, op.offset+end)
			}
		}
	}
	return dst, err
}
