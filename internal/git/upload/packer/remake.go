package packer

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"errors"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/memo"
)

const (
	// maxRedeltaBytes bounds the objects that new deltas are made between.
	maxRedeltaBytes = 2 << 20
	// maxPooledBytes bounds the buffers that are kept for reuse.
	maxPooledBytes = 1 << 20
)

var buffers bufpool.Pool[[]byte]

func returnBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBytes {
		buffers.Put(buffer)
	}
}

// writeWhole writes an object so that it needs no base.
func (j *job) writeWhole(out *stream, object pack.Object, entry pack.Entry) (err error) {
	if entry.IsDelta() {
		_, err = j.writeNew(out, object, base{}, false)
	} else {
		err = j.Objects.WriteEntry(out, entry)
	}
	return err
}

// A made entry is remembered as the length of its data, in sizeBytes, and then their zlib stream. It is
// empty if no delta pays.
const sizeBytes = 8

// writeNew writes an object as a new delta on a base, or whole if that is zero. It reports false, and writes nothing,
// if no delta pays, or if the stored form will do and is no longer. Making an entry costs a hundred times
// as much as copying one, so it is remembered. All repositories share that memory, so it holds only
// what is made here from the two bodies, and never stored bytes, which a pusher chose.
func (j *job) writeNew(out *stream, object pack.Object, from base, storedWillDo bool) (written bool, err error) {
	pays := func(length int) bool {
		return length > 0 && (!storedWillDo || int64(length+git.IDBytes) < object.Length)
	}
	key := memo.Key(sha1.Sum(append(object.ID[:], from.id[:]...)))
	if made, known := j.Made.Get(key); known {
		if !pays(made.Len()) {
			return false, nil
		}
		var size bytes.Buffer
		head, rest := made.Cut(sizeBytes)
		if _, err = head.WriteTo(&size); err == nil {
			err = out.writeHeader(object.Type, from, int64(le.Uint64(size.Bytes())))
		}
		if err == nil {
			_, err = rest.WriteTo(out)
		}
		return true, err
	}
	data, ok, err := j.encode(object, from.id)
	if errors.Is(err, errNoBase) {
		return false, nil // Other repositories may have the base, so this is not remembered.
	}
	if err != nil {
		return false, err
	}
	size := int64(len(data))
	if size > maxPooledBytes {
		defer cost.Of(j.ctx).Release(pack.HeldBodies)
	}
	buffer := buffers.Get()
	defer returnBuffer(buffer)
	made := bytes.NewBuffer((*buffer)[:0])
	if ok {
		made.Write(le.AppendUint64(made.AvailableBuffer(), uint64(size)))
		if err := pack.Deflate(made, data); err != nil {
			return false, err
		}
	}
	*buffer = made.Bytes()
	j.Made.Put(key, *buffer)
	if written = pays(made.Len()); written {
		err = out.writeEntry(object.Type, from, size, (*buffer)[sizeBytes:])
	}
	return written, cmp.Or(err, cost.Check(j.ctx))
}

// errNoBase means that only the client still has a base.
var errNoBase = errors.New("the base has been collected")

// encode returns an object's body, or unless base is zero a delta on that. It reports false if no delta pays.
func (j *job) encode(object pack.Object, base git.ID) (data []byte, ok bool, err error) {
	if base.IsZero() {
		data, err = j.Objects.Body(object)
		return data, true, err
	}
	old, err := j.Objects.Get(base)
	if max(old.Size, object.Size) > maxRedeltaBytes {
		return nil, false, nil
	}
	var from []byte
	if err == nil {
		from, err = j.Objects.Body(old)
	}
	if errors.Is(err, pack.ErrMissing) {
		return nil, false, errNoBase
	}
	if err != nil {
		return nil, false, err
	}
	to, err := j.Objects.Body(object)
	if err != nil {
		return nil, false, err
	}
	data = pack.Delta(from, to)
	return data, len(data)+git.IDBytes < len(to)*3/4, nil
}
