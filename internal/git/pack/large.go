package pack

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/zlib"
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// A largeReader reads the entry of a large blob, which may be larger than memory or the cache. It
// fails at the end if the bytes were wrong, but each block is checked first, so they seldom are.
type largeReader struct {
	set  *Set
	from Object
	// So many bytes have been read, and have this checksum.
	done int64
	crc  uint32
	// err is the failure that ended the reading.
	err error
}

func (r *largeReader) Read(p []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.done == r.from.Length {
		if r.crc != r.from.crc {
			return 0, r.from.corrupt()
		}
		return 0, io.EOF
	}
	at := r.from.Offset + r.done
	p = p[:min(int64(len(p)), r.from.Length-r.done, BlockBytes-at%BlockBytes)]
	err := r.readAt(p, at)
	if errors.Is(err, ErrGone) {
		if err = r.moveOn(); err == nil {
			return r.Read(p)
		}
	}
	if err != nil {
		r.err = err
		return 0, err
	}
	r.done += int64(len(p))
	r.crc = checksum(r.crc, p)
	return len(p), nil
}

func (r *largeReader) readAt(p []byte, at int64) error {
	if at%BlockBytes == 0 {
		if err := r.from.prepare(r.set.context(), at); err != nil {
			return err
		}
	}
	return r.from.File.readAt(r.set.context(), p, at)
}

// moveOn finds the same entry in a later pack, which may have been swept in its turn. A repack
// usually copies a large blob as it is.
func (r *largeReader) moveOn() error {
	later, err := r.set.Later()
	if err != nil {
		return err
	}
	same, found, err := later.FindIf(r.from.ID, func(o Object) bool { return o.crc == r.from.crc && o.Length == r.from.Length })
	if !found {
		_, _, errOther := r.set.successor(r.from)
		return cmp.Or(err, errOther, ErrGone)
	}
	r.set = later
	r.from = same
	if err := same.prepare(later.context(), same.Offset+r.done); !errors.Is(err, ErrGone) {
		return err
	}
	return r.moveOn()
}

// WriteEntry writes a whole entry, even that of a large blob.
//
// Half a zlib stream can only be finished from the same bytes, and after a sweep no pack may have them. So
// the stored stream is sent only once all of it is here to stay. Otherwise a new one is made from the
// blob's body, which any form of the blob supplies.
func (s *Set) WriteEntry(w io.Writer, e Entry) error {
	if e.Raw != nil {
		_, err := w.Write(e.Raw)
		return err
	}
	if o := e.large; s.present != nil && o.Offset < o.File.tailStart() {
		release, err := o.File.source.Hold(s.context(), o.Offset, o.Offset+o.Length)
		if err != nil && !s.movesOn(err) {
			return err
		}
		if release == nil {
			return largeEntry{s, e}.recompress(w)
		}
		defer release()
		if o.Length <= maxLoadedBytes {
			return largeEntry{s, e}.writeLoaded(w)
		}
	}
	return largeEntry{s, e}.writeStreamed(w)
}

// A largeEntry is that of a large blob, whose bytes are yet to be read from a Set.
type largeEntry struct {
	set *Set
	Entry
}

func (e largeEntry) writeStreamed(w io.Writer) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{w}, &largeReader{set: e.set, from: e.large}, make([]byte, chunkBytes))
	return err
}

// An entry of up to maxLoadedBytes is sent from memory, since what is held on a disk can still be damaged there.
// All such entries of the process together take at most maxAllLoadedBytes.
const (
	maxLoadedBytes    = 2 << 20
	maxAllLoadedBytes = 16 << 20
)

// loadedRoom is apart from the requests' memory. It is only a precaution, so nobody waits for it or is cut off for it.
var loadedRoom = semaphore.NewWeighted(maxAllLoadedBytes)

// writeLoaded writes nothing of a large blob's stored entry until it has read all of it, if there is room for that.
func (e largeEntry) writeLoaded(w io.Writer) error {
	if !loadedRoom.TryAcquire(e.large.Length) {
		return e.writeStreamed(w)
	}
	defer loadedRoom.Release(e.large.Length)
	loaded, err := e.set.Load(e.Entry)
	if e.set.movesOn(err) {
		return e.recompress(w)
	}
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(loaded.Raw, chunkBytes) {
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// recompress writes the entry of a large blob from its body.
func (e largeEntry) recompress(w io.Writer) error {
	const purpose, windowAndBuffers = "recompression", 6 * chunkBytes
	meter := cost.Of(e.set.context())
	defer meter.Release(purpose)
	defer meter.Release(HeldBodies)
	if err := meter.Reserve(purpose, windowAndBuffers); err != nil {
		return err
	}
	z := newStreamDeflater(w, e.Append(nil))
	if err := e.set.Stream(cost.Writer(e.set.context(), z), e.large); err != nil {
		return err
	}
	return z.Close()
}

// A skipper leaves out the first bytes that are written to it.
type skipper struct {
	w     io.Writer
	bytes int64
}

func (s *skipper) Write(p []byte) (int, error) {
	skipped := int(min(s.bytes, int64(len(p))))
	s.bytes -= int64(skipped)
	n, err := s.w.Write(p[skipped:])
	return skipped + n, err
}

// Load returns an entry that has Raw and Data, even for a large blob.
func (s *Set) Load(e Entry) (Entry, error) {
	if e.Raw != nil {
		return e, nil
	}
	raw := bytes.NewBuffer(make([]byte, 0, e.large.Length+bytes.MinRead))
	if _, err := raw.ReadFrom(&largeReader{set: s, from: e.large}); err != nil {
		return Entry{}, err
	}
	return e.large.parse(s.context(), raw.Bytes())
}

// data returns a reader of the zlib stream of a large blob.
func (e largeEntry) data() (*bufio.Reader, error) {
	r := bufio.NewReaderSize(&largeReader{set: e.set, from: e.large}, chunkBytes)
	_, err := r.Discard(len(e.Append(nil)))
	return r, err
}

// inflate writes the body of a large blob.
func (e largeEntry) inflate(w io.Writer) error {
	data, err := e.data()
	if err != nil {
		return err
	}
	out := sink{w: w}
	z, err := zlib.NewReader(data)
	if err == nil {
		_, err = io.Copy(&out, io.LimitReader(z, e.Size+1))
	}
	if out.err != nil {
		return out.err
	}
	// The rest of the entry is nothing, but reaching its end checks it, and tells why a read failed.
	if _, errEnd := data.WriteTo(io.Discard); errEnd != nil {
		return errEnd
	}
	if err != nil || out.size != e.Size {
		return e.large.corrupt()
	}
	return nil
}

// Head returns about the first n bytes of an object that is stored whole, and reads no more than that takes. They are not checked against the entry's checksum.
func (s *Set) Head(o Object, n int64) ([]byte, error) {
	raw := make([]byte, min(o.Length, n))
	if err := o.File.readAt(s.context(), raw, o.Offset); err != nil {
		return nil, err
	}
	_, headerBytes, err := ParseHeader(o.ID.Hash(), raw)
	if err != nil {
		return nil, o.corrupt()
	}
	z, err := zlib.NewReader(bytes.NewReader(raw[headerBytes:]))
	if err != nil {
		return nil, o.corrupt()
	}
	head, _ := io.ReadAll(io.LimitReader(z, n)) // The stream is cut short.
	return head, nil
}

// Whole returns an entry of o, which was found in s, that needs no base and
// outlives its pack.
func (s *Set) Whole(o Object) (Entry, error) {
	e, err := s.Entry(o)
	if err == nil && e.IsDelta() {
		return s.deflated(o)
	}
	if err == nil {
		e, err = s.Load(e)
	}
	if err != nil {
		return Entry{}, err
	}
	e.Raw = bytes.Clone(e.Raw)
	e.Data = e.Raw[len(e.Raw)-len(e.Data):]
	return e, o.recheck(e)
}

func (s *Set) deflated(o Object) (Entry, error) {
	body, err := s.Body(o)
	if err != nil {
		return Entry{}, err
	}
	return wholeEntry(o.Type, body)
}

func wholeEntry(t git.Type, body []byte) (Entry, error) {
	h := Header{Kind: Kind(t), Size: int64(len(body))}
	raw := bytes.NewBuffer(h.Append(nil))
	headerBytes := raw.Len()
	err := Deflate(raw, body)
	return Entry{Header: h, Raw: raw.Bytes(), Data: raw.Bytes()[headerBytes:], crc: checksum(0, raw.Bytes())}, err
}
