package graph

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Reader reads a page at a time. It is for one goroutine. Damage yields an error, never a wrong or a missing record.
type Reader struct {
	ctx    context.Context
	file   *pack.File
	size   int64
	readAt func(dst []byte, offset int64) error
	trailer
	directory []byte

	// records and ids are the pages that were read last.
	records, ids page
	// record is the one that was decoded last, if isDecoded.
	record    Record
	isDecoded bool
}

type page struct {
	number int
	// data is nil unless it has been read.
	data []byte
}

// Open returns the graph of an open pack, or [ErrNone].
func Open(ctx context.Context, f *pack.File) (*Reader, error) {
	if !f.HasGraph() {
		return nil, ErrNone
	}
	return open(ctx, f, f.GraphBytes(), func(dst []byte, offset int64) error { return f.ReadGraph(ctx, dst, offset) })
}

// Of is Open for a graph that is not in its pack.
func Of(f *pack.File, data []byte) (*Reader, error) {
	return open(context.Background(), f, int64(len(data)), func(dst []byte, offset int64) error {
		_, err := bytes.NewReader(data).ReadAt(dst, offset)
		return err
	})
}

func open(ctx context.Context, f *pack.File, size int64, readAt func([]byte, int64) error) (*Reader, error) {
	r := &Reader{ctx: ctx, file: f, size: size, readAt: readAt}
	end, err := r.read(nil, size-trailerBytes, trailerBytes)
	if err == nil {
		_, err = binary.Decode(end, le, &r.trailer)
	}
	if err == nil {
		r.directory, err = r.read(nil, r.straysStart()+int64(r.StrayBytes), int64(r.Pages)*directoryRowBytes+crc32.Size)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// read returns a part without its CRC. It may use the room of buffer.
func (r *Reader) read(buffer []byte, offset, length int64) ([]byte, error) {
	if offset < 0 || length < crc32.Size || offset+length > r.size {
		return nil, r.corrupt("length")
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	if err := r.readAt(buffer, offset); err != nil {
		return nil, err
	}
	part := buffer[:length-crc32.Size]
	if checksum(offset, part) != le.Uint32(buffer[len(part):]) {
		return nil, r.corrupt(fmt.Sprint("offset ", offset))
	}
	return part, nil
}

func (r *Reader) corrupt(where string) error {
	return &pack.CorruptError{File: r.file, Part: "graph, at its " + where}
}

func (r *Reader) idBytes() int { return 1 + r.file.Hash().Size() }

// idsStart returns where the page of the n'th outside id starts.
func (r *Reader) idsStart(n int) int64 {
	return int64(r.RecordBytes) + int64(n/idsPerPage)*int64(idsPerPage*r.idBytes()+crc32.Size)
}

func (r *Reader) straysStart() int64 {
	count := int64(r.Outside)
	return int64(r.RecordBytes) + count*int64(r.idBytes()) + (count+idsPerPage-1)/idsPerPage*crc32.Size
}

// Refs returns a number that is above every ref but [None].
func (r *Reader) Refs() int { return r.file.Len() + int(r.Outside) }

// Row returns the row of the pack that a ref names, if it is one.
func (r *Reader) Row(ref Ref) (row uint32, own bool) {
	return uint32(ref), int64(ref) < int64(r.file.Len())
}

// ID returns that of a ref, which is zero for [None].
func (r *Reader) ID(ref Ref) (git.ID, error) {
	if ref == None {
		return git.ID{}, nil
	}
	if row, own := r.Row(ref); own {
		o, err := r.file.Row(r.ctx, int(row))
		return o.ID, err
	}
	need, err := r.need(ref)
	return need.ID, err
}

func (r *Reader) need(ref Ref) (_ Need, err error) {
	n := int(ref) - r.file.Len()
	if n >= int(r.Outside) {
		return Need{}, r.corrupt("outside ids")
	}
	if number := n / idsPerPage; r.ids.data == nil || r.ids.number != number {
		count := min(idsPerPage, int(r.Outside)-number*idsPerPage)
		r.ids.number = number
		if r.ids.data, err = r.read(r.ids.data, r.idsStart(n), int64(count*r.idBytes()+crc32.Size)); err != nil {
			return Need{}, err
		}
	}
	item := r.ids.data[n%idsPerPage*r.idBytes():]
	return Need{Ref: ref, ID: r.file.Hash().ID(item[1:]), Named: item[0]&isNamed != 0, Base: item[0]&isBase != 0}, nil
}

// Needs yields what the pack needs from others, and stops after an error. All that its objects reach is in the pack, or is
// reached by a named need, by one of the [Reader.Strays], or by the tree of a commit whose changes are not listed.
func (r *Reader) Needs() iter.Seq2[Need, error] {
	return func(yield func(Need, error) bool) {
		for ref := r.file.Len(); ref < r.Refs(); ref++ {
			need, err := r.need(Ref(ref))
			if isNeeded := err != nil || need.Named || need.Base; isNeeded && (!yield(need, err) || err != nil) {
				return
			}
		}
	}
}

// Strays returns, in order, the rows of the trees that are no change of any commit of the pack.
func (r *Reader) Strays() (rows []uint32, _ error) {
	part, err := r.read(nil, r.straysStart(), int64(r.StrayBytes))
	for rest, row := varints(part), uint32(0); len(rest) > 0; {
		row += uint32(rest.next())
		rows = append(rows, row)
	}
	return rows, err
}

func (r *Reader) firstKey(page int) uint32 { return le.Uint32(r.directory[page*directoryRowBytes:]) }

func (r *Reader) pageEnd(page int) int64 {
	if page < 0 {
		return 0
	}
	return int64(le.Uint32(r.directory[page*directoryRowBytes+4:]))
}

// page returns one of records, which is valid until the next call.
func (r *Reader) page(number int) (_ varints, err error) {
	if r.records.data == nil || r.records.number != number {
		start := r.pageEnd(number - 1)
		r.records.number = number
		r.records.data, err = r.read(r.records.data, start, r.pageEnd(number)-start)
	}
	return r.records.data, err
}

// find returns the record that has a key, or nil.
func (r *Reader) find(key uint32) (varints, error) {
	number := sort.Search(int(r.Pages), func(i int) bool { return r.firstKey(i) > key }) - 1
	if number < 0 {
		return nil, nil
	}
	rest, err := r.page(number)
	for at := r.firstKey(number); len(rest) > 0 && at <= key; {
		at += uint32(rest.next())
		if record := rest.cut(); at == key {
			return record, nil
		}
	}
	return nil, err
}

// Record returns that of a commit or a tag. It is valid until the next one is read.
func (r *Reader) Record(row uint32) (*Record, error) {
	if r.isDecoded && r.record.Row == row {
		return &r.record, nil
	}
	stored, err := r.find(row)
	if err != nil {
		return nil, err
	}
	if len(stored) == 0 {
		return nil, r.corrupt(fmt.Sprint("row ", row))
	}
	return r.decode(row, stored), nil
}

func (r *Reader) decode(row uint32, stored varints) *Record {
	kind, refs, d := stored.next(), newRefCoder(r.file.Len(), row), &r.record
	*d = Record{Row: row, Tag: kind == kindTag, Listed: kind == kindListed, Parents: d.Parents[:0], Changes: d.Changes[:0]}
	d.Time = int64(stored.next())
	d.Target = refs.next(&stored)
	for n := stored.next(); n > 0 && len(stored) > 0; n-- {
		d.Parents = append(d.Parents, refs.next(&stored))
	}
	for len(stored) > 0 {
		at := refs.next(&stored)
		d.Changes = append(d.Changes, Change{At: at, Previous: refs.next(&stored)})
	}
	r.isDecoded = true
	return d
}

// Records yields all of them by row, and stops after an error. Each is valid until the next is read.
func (r *Reader) Records() iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		var copied varints // Its user may read other records.
		for number := range int(r.Pages) {
			stored, err := r.page(number)
			if err != nil {
				yield(nil, err)
				return
			}
			copied = append(copied[:0], stored...)
			for rest, key := copied, r.firstKey(number); len(rest) > 0; {
				key += uint32(rest.next())
				if int(key) >= r.file.Len() || !yield(r.decode(key, rest.cut()), nil) {
					return
				}
			}
		}
	}
}

// Entry fills e with a record's ids. It uses the room of e's lists.
func (r *Reader) Entry(d *Record, e *Entry) (err error) {
	idOf := func(ref Ref) (id git.ID) {
		if err == nil {
			id, err = r.ID(ref)
		}
		return id
	}
	*e = Entry{Row: d.Row, Tag: d.Tag, Target: idOf(d.Target), Time: d.Time, Listed: d.Listed, Parents: e.Parents[:0], Changes: e.Changes[:0]}
	for _, parent := range d.Parents {
		e.Parents = append(e.Parents, idOf(parent))
	}
	for _, c := range d.Changes {
		e.Changes = append(e.Changes, Replacement[git.ID]{idOf(c.At), idOf(c.Previous)})
	}
	return err
}

// Deltas returns those that have been prepared for a row. Their streams are valid until the next record is read.
func (r *Reader) Deltas(row uint32) (deltas []Delta, _ error) {
	stored, err := r.find(uint32(r.file.Len()) + row)
	for stored.next(); len(stored) > 0; {
		d := Delta{Base: uint32(stored.next())}
		d.Size = int64(stored.next())
		d.Stream = stored.cut()
		deltas = append(deltas, d)
	}
	return deltas, err
}
