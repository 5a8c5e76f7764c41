package pack

import (
	"bytes"
	"iter"
	"runtime/debug"

	"kedge.dev/kedge/internal/git"
)

const (
	// MinLargeBlobBytes is the least that the entry of a whole blob takes if it is freight.
	MinLargeBlobBytes = 256 << 10
	// maxAbsentBytes bounds an entry that a skeleton lacks, since it is read into memory.
	maxAbsentBytes = 16 << 20
)

// IsLargeBlob reports whether o is a large whole blob. Those are most of the bytes
// that are pushed and next to none of the objects, and no walk reads them.
func (o Object) IsLargeBlob() bool {
	return o.Type == git.TypeBlob && o.Depth == 0 && o.Length >= MinLargeBlobBytes
}

// Skeleton returns a copy of what follows the freight with which a stored pack
// begins: its other entries and its index. It returns nil if the pack begins with
// none, or if that would be over maxBytes.
func (f *File) Skeleton(maxBytes int64) (skeleton []byte, err error) {
	defer f.survive(debug.SetPanicOnFault(true), &err)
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

// OpenSkeleton opens a stored pack of sizeBytes from its skeleton alone. The File
// finds all that the whole pack would, and calls haul for each entry that is absent.
// Haul may return any whole form of the object.
func OpenSkeleton(skeleton []byte, sizeBytes int64, haul func(Object) (Entry, error)) (*File, error) {
	f, err := open(skeleton, sizeBytes-int64(len(skeleton)))
	if err == nil {
		f.haul = haul
	}
	return f, err
}

// IsAbsent reports whether o's File is a skeleton that lacks its entry.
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
		if err != nil || o.IsAbsent() {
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
