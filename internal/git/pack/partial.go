package pack

import (
	"bytes"
	"iter"
	"runtime/debug"

	"kedge.dev/kedge/internal/git"
)

const (
	// MinLargeBlobBytes is the entry length from which a whole blob counts as large.
	MinLargeBlobBytes = 256 << 10
	// maxAbsentBytes bounds an entry that a partial pack lacks, since it is read into memory.
	maxAbsentBytes = 16 << 20
)

// IsLargeBlob reports whether o is a large whole blob. Those are most of the bytes
// that are pushed but very few of the objects, and no walk reads them.
func (o Object) IsLargeBlob() bool {
	return o.Type == git.TypeBlob && o.Depth == 0 && o.Length >= MinLargeBlobBytes
}

// Partial returns the partial pack: a copy of all that follows the large blobs at
// the start of f, which is the other entries and the index. It returns nil if f
// starts with no large blob, or if the result would be over maxBytes.
func (f *File) Partial(maxBytes int64) (partial []byte, err error) {
	defer f.recoverFault(debug.SetPanicOnFault(true), &err)
	var start int64
	for o, err := range f.All() {
		if err != nil {
			return nil, err
		}
		if !o.IsLargeBlob() || o.Length > maxAbsentBytes {
			break
		}
		start = o.Offset + o.Length
	}
	if start == 0 || f.Size()-start > maxBytes {
		return nil, nil
	}
	return bytes.Clone(f.data[start-f.absentBytes:]), nil
}

// OpenPartial opens a stored pack of sizeBytes from its partial pack alone. The File
// finds every object that the whole pack would. For an entry that is absent it calls
// readAbsent, which may return any whole form of the object.
func OpenPartial(partial []byte, sizeBytes int64, readAbsent func(Object) (Entry, error)) (*File, error) {
	f, err := open(partial, sizeBytes-int64(len(partial)))
	if err == nil {
		f.readAbsent = readAbsent
	}
	return f, err
}

// IsAbsent reports whether o's File is a partial pack that lacks its entry.
func (o Object) IsAbsent() bool { return o.Offset < o.File.absentBytes }

// Absent yields the objects whose entries f lacks, as far as it can read their rows.
func (f *File) Absent() iter.Seq[Object] {
	return func(yield func(Object) bool) {
		for o, err := range f.All() {
			if err != nil || !o.IsAbsent() || !yield(o) {
				return
			}
		}
	}
}

// Whole returns an entry of o, which was found in s, that needs no base and
// outlives its pack.
func (s *Set) Whole(o Object) (Entry, error) {
	if o.Depth == 0 {
		e, err := o.Entry()
		if err != nil {
			return e, err
		}
		return o.Parse(bytes.Clone(e.Raw))
	}
	body, err := s.Body(o)
	if err != nil {
		return Entry{}, err
	}
	h := Header{Kind: Kind(o.Type), Size: int64(len(body))}
	raw := bytes.NewBuffer(h.Append(nil))
	headerBytes := raw.Len()
	err = Deflate(raw, body)
	return Entry{Header: h, Raw: raw.Bytes(), Data: raw.Bytes()[headerBytes:]}, err
}
