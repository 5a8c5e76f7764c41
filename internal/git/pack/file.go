package pack

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sort"

	"kedge.dev/kedge/internal/git"
)

// A File is an open stored pack. It is immutable and safe for concurrent use.
type File struct {
	// Repair, if set before the File is used, is called when damage is found. It
	// reports whether it has repaired the bytes in place, and if so the read is
	// retried.
	Repair func() bool

	data  []byte
	pack  []byte
	rows  []byte
	table table
	count int

	// In a partial pack, data and pack lack their first absentBytes, and readAbsent
	// fetches the entries that lay there.
	absentBytes int64
	readAbsent  func(Object) (Entry, error)
}

// Open reads only the footer of a stored pack. The File aliases data.
func Open(data []byte) (*File, error) { return open(data, 0) }

func open(data []byte, absentBytes int64) (*File, error) {
	if len(data) < footerBytes {
		return nil, &CorruptError{Part: "length"}
	}
	footer := data[len(data)-footerBytes:]
	if checksum(0, footer[:footerCRC]) != le.Uint32(footer[footerCRC:]) {
		return nil, &CorruptError{Part: "footer"}
	}
	if v := footer[footerVersion:footerCRC]; string(v) != version {
		return nil, fmt.Errorf("%w %q", ErrVersion, v)
	}
	packBytes, count := le.Uint64(footer[footerPackBytes:]), int(le.Uint32(footer[footerCount:]))
	l := layoutOf(int64(packBytes), count)
	if packBytes > MaxPackBytes || absentBytes < 0 || int64(packBytes) < max(HeaderBytes, absentBytes)+TrailerBytes ||
		l.footerStart+footerBytes != absentBytes+int64(len(data)) {
		return nil, &CorruptError{Part: "length"}
	}
	part := func(start, end int64) []byte { return data[start-absentBytes : end-absentBytes] }
	return &File{
		data:  data,
		pack:  part(absentBytes, int64(packBytes)),
		rows:  part(int64(packBytes), l.rowsEnd),
		table: newTable(part(l.bucketsStart, l.footerStart), le.Uint64(footer[footerSalt:]), count),
		count: count, absentBytes: absentBytes,
	}, nil
}

// Len returns the number of objects, all distinct.
func (f *File) Len() int { return f.count }

// Size returns the length of the whole stored pack.
func (f *File) Size() int64 { return f.absentBytes + int64(len(f.data)) }

// Bytes returns the stored pack, or the partial pack, unchecked.
func (f *File) Bytes() []byte { return f.data }

// GitPack returns Bytes without the index.
func (f *File) GitPack() []byte { return f.pack }

// An Object is one stored form of an object. It is valid while its File is.
type Object struct {
	File *File
	ID   git.ID
	// Row is the object's number in File, in pack order.
	Row uint32
	// Level is 1 for a root commit, one more than the highest parent's for
	// other commits, and 0 for other types.
	Level uint32
	// Extent is, for a tree, no less than that of the paths under it.
	Extent git.Extent
	Type   git.Type
	// Depth is 0 if this form is whole. See the depth rule.
	Depth int
	// Size is the length of the body. It is 0 for a commit, whose row holds
	// the level instead.
	Size int64
	// Offset and Length place the entry, header included, in the stored pack.
	Offset, Length int64

	crc uint32
}

// At returns the object in row n, which must be below Len.
func (f *File) At(n int) (o Object, err error) {
	err = f.load(n, &o)
	return o, err
}

// tryRepair reports whether a read failed with err and is worth retrying after a repair.
func (f *File) tryRepair(err error) bool { return err != nil && f.Repair != nil && f.Repair() }

func (f *File) load(n int, o *Object) error {
	err := f.loadOnce(n, o)
	if f.tryRepair(err) {
		return f.loadOnce(n, o)
	}
	return err
}

func (f *File) loadOnce(n int, o *Object) (err error) {
	defer f.recoverFault(debug.SetPanicOnFault(true), &err)
	if n < 0 || n >= f.count {
		return f.corrupt("row", n)
	}
	row := f.rows[n*rowBytes:][:rowBytes+offsetBytes]
	start, end := getOffset(row[rowOffset:]), getOffset(row[rowBytes:])
	if rowChecksum(n, row) != le.Uint32(row[rowCRC:]) || start >= end || end > f.absentBytes+int64(len(f.pack)) {
		return f.corrupt("row", n)
	}
	o.File, o.ID, o.Row = f, git.ID(row[rowID:]), uint32(n)
	o.Type, o.Depth = git.Type(row[rowForm]&3+1), int(row[rowForm]>>2)
	o.Offset, o.Length, o.crc = start, end-start, le.Uint32(row[rowEntryCRC:])
	o.Extent = git.Extent{Depth: le.Uint16(row[rowExtent:]), PathBytes: le.Uint16(row[rowExtent+2:])}
	if measure := le.Uint32(row[rowMeasure:]); o.Type == git.TypeCommit {
		o.Level, o.Size = measure, 0
	} else {
		o.Level, o.Size = 0, int64(measure)
	}
	return nil
}

// All yields every object in pack order, and stops after an error.
func (f *File) All() iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for n := range f.count {
			if o, err := f.At(n); !yield(o, err) || err != nil {
				return
			}
		}
	}
}

// Find looks id up in this pack alone.
func (f *File) Find(id git.ID) (Object, bool, error) {
	var o Object
	if ok, err := f.find(&id, &o); !ok {
		return Object{}, false, err
	}
	return o, true, nil
}

// find may overwrite o even if it fails.
func (f *File) find(id *git.ID, o *Object) (bool, error) {
	found, err := f.findOnce(id, o)
	if f.tryRepair(err) {
		return f.findOnce(id, o)
	}
	return found, err
}

func (f *File) findOnce(id *git.ID, o *Object) (found bool, err error) {
	defer f.recoverFault(debug.SetPanicOnFault(true), &err)
	t := &f.table
	if t.len() == 0 {
		return f.scan(id, o)
	}
	n, tag := t.home(id)
	for range t.len() {
		b := t.bucket(n)
		if checksum(uint32(n), b[:bucketCRC]) != le.Uint32(b[bucketCRC:]) {
			break
		}
		for i := 0; i < bucketCRC; i += 4 {
			if slot := le.Uint32(b[i:]); slot&^t.rowMask == tag && slot != 0 {
				if err := f.loadOnce(int(slot&t.rowMask)-1, o); err != nil || o.ID == *id {
					return err == nil, err
				}
			}
		}
		if le.Uint32(b[bucketCRC-4:]) == 0 {
			return false, nil
		}
		n = (n + 1) % t.len()
	}
	return false, f.corrupt("bucket", n)
}

func (f *File) scan(id *git.ID, o *Object) (bool, error) {
	for n := range f.count {
		if err := f.loadOnce(n, o); err != nil || o.ID == *id {
			return err == nil, err
		}
	}
	return false, nil
}

// before returns the object whose entry starts at offset, in a row below n.
// The search reads unchecked rows, but damage can only make it miss, and the
// offset is known to be there.
func (f *File) before(n int, offset int64) (Object, error) {
	offsetOf := func(row int) int64 { return getOffset(f.rows[row*rowBytes:]) }
	span := 1 // Bases are usually near.
	for span < n && offsetOf(n-span) > offset {
		span *= 2
	}
	low := max(n-span, 0)
	row := low + sort.Search(n-low, func(i int) bool { return offsetOf(low+i) >= offset })
	o, err := f.At(row)
	if err == nil && o.Offset != offset {
		err = f.corrupt("rows before", n)
	}
	return o, err
}

// An Entry is an object as its pack holds it. Its slices alias the File.
type Entry struct {
	// Header.BaseID is set for both kinds of delta.
	Header
	// BaseRow is the row of the base of an offset delta.
	BaseRow uint32
	// Raw is the whole entry, and Data is the zlib stream that ends it.
	Raw, Data []byte
}

// Entry checks the object's bytes and returns them, inflating nothing.
func (o Object) Entry() (Entry, error) {
	if o.IsAbsent() {
		return o.File.readAbsent(o)
	}
	e, err := o.entryOnce()
	if o.File.tryRepair(err) {
		return o.entryOnce()
	}
	return e, err
}

func (o Object) entryOnce() (e Entry, err error) {
	defer o.File.recoverFault(debug.SetPanicOnFault(true), &err)
	return o.Parse(o.File.pack[o.Offset-o.File.absentBytes:][:o.Length])
}

// Parse is Entry for bytes that came from elsewhere. The Entry aliases them.
func (o Object) Parse(raw []byte) (Entry, error) {
	h, n, err := ParseHeader(raw)
	if err != nil || checksum(0, raw) != o.crc || h.IsDelta() != (o.Depth > 0) {
		return Entry{}, o.corrupt()
	}
	e := Entry{Header: h, Raw: raw, Data: raw[n:]}
	if h.Kind == KindOffsetDelta {
		base, err := o.File.before(int(o.Row), o.Offset-h.BaseDistance)
		if err != nil {
			return Entry{}, err
		}
		e.BaseID, e.BaseRow = base.ID, base.Row
	}
	return e, nil
}

func (o Object) corrupt() error { return o.File.corrupt("entry", int(o.Row)) }
