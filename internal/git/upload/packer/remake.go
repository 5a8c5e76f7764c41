package packer

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"errors"
	"math"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/memo"
)

const (
	// maxDerivedDeltaBytes bounds the objects between which a derived file has deltas. Those of larger ones are made on demand.
	maxDerivedDeltaBytes = 2 << 20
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
// if no delta pays, or if the stored form will do and is no longer.
func (j *job) writeNew(out *stream, object pack.Object, from base, storedWillDo bool) (written bool, err error) {
	r := recipe{id: object.ID, kind: object.Type, from: from, limitBytes: math.MaxInt64, isLarge: object.Size > maxPooledBytes}
	r.encode = func() ([]byte, bool, error) { return j.encode(j.Objects, object, from.id) }
	if !storedWillDo {
		return j.writeMade(out, r)
	}
	if !j.thrift.isWorthTrying(object.Length, out.offset) {
		return false, nil
	}
	r.limitBytes = object.Length
	r.encode = func() ([]byte, bool, error) {
		if j.thrift.isSpent() {
			return nil, false, errNoBase
		}
		return j.encode(j.Objects.Counting(&j.thrift.readBytes), object, from.id)
	}
	written, err = j.writeMade(out, r)
	j.thrift.note(written)
	return written, err
}

// A recipe says how to make an entry, and that it is of use only if it is shorter than limitBytes.
type recipe struct {
	id         git.ID
	kind       git.Type
	from       base
	limitBytes int64
	// isLarge means that requests for the same entry take turns, so that only the first needs the memory.
	isLarge bool
	encode  func() (data []byte, ok bool, err error)
}

// writeMade writes the entry of a recipe, if it is of use. Making an entry costs a hundred times
// as much as copying one, so it is remembered. All repositories share that memory, so it holds only
// what is made here from the two bodies, and never stored bytes, which a pusher chose.
func (j *job) writeMade(out *stream, r recipe) (written bool, err error) {
	pays := func(length int) bool { return length > 0 && int64(length+r.id.Hash().Size()) < r.limitBytes }
	key := memo.Key(sha1.Sum(append(r.id.Bytes(), r.from.id.Bytes()...)))
	known, isKnown := j.Made.Get(key)
	endTurn := func() {}
	if !isKnown && r.isLarge {
		if endTurn, err = j.Made.Turn(j.ctx, key); err != nil {
			return false, err
		}
		defer endTurn()
		known, isKnown = j.Made.Get(key)
	}
	if isKnown {
		endTurn()
		if !pays(known.Len()) {
			return false, nil
		}
		return true, out.writeRemembered(r, known)
	}
	data, ok, err := r.encode()
	if j.isRehearsal && err == nil {
		return true, nil
	}
	size := int64(len(data))
	if r.isLarge || size > maxPooledBytes {
		defer cost.Of(j.ctx).Release(pack.HeldBodies)
	}
	if errors.Is(err, errNoBase) {
		return false, nil // Other requests may have the base, so this is not remembered.
	}
	if err != nil {
		return false, err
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
	endTurn()
	if written = pays(made.Len()); written {
		err = out.writeEntry(r.kind, r.from, size, (*buffer)[sizeBytes:])
	}
	return written, cmp.Or(err, cost.Check(j.ctx))
}

func (s *stream) writeRemembered(r recipe, made memo.Value) error {
	var size bytes.Buffer
	head, rest := made.Cut(sizeBytes)
	_, err := head.WriteTo(&size)
	if err == nil {
		err = s.writeHeader(r.kind, r.from, int64(le.Uint64(size.Bytes())))
	}
	if err == nil {
		_, err = rest.WriteTo(s)
	}
	return err
}

// errNoBase means that what an entry would be made from is not to be had, as when only the client still has its base, or it is not worth a wait.
var errNoBase = errors.New("the base cannot be read")

// encode returns an object's body, or unless base is zero a delta on that. It reports false if no delta pays.
func (j *job) encode(objects *pack.Set, object pack.Object, base git.ID) (data []byte, ok bool, err error) {
	if base.IsZero() {
		data, err = j.bodyOf(objects, object)
		return data, true, err
	}
	old, err := objects.Get(base)
	larger := max(old.Size, object.Size)
	if larger > pack.MaxDeltaBytes || old.Size > max(maxPooledBytes, pack.MaxShrinkage*object.Size) {
		return nil, false, nil
	}
	if err == nil && object.Size > maxPooledBytes {
		// Beside what rebuilding takes, it holds the other body and the index of one.
		err = cost.Of(j.ctx).Reserve(pack.HeldBodies, 5*larger)
	}
	var from []byte
	if err == nil {
		from, err = j.baseOf(objects, old, object)
	}
	if errors.Is(err, pack.ErrMissing) {
		return nil, false, errNoBase
	}
	if err != nil {
		return nil, false, err
	}
	to, err := j.bodyOf(objects, object)
	if err != nil || j.isRehearsal || !mayResemble(from, to) {
		return nil, false, err
	}
	data = new(pack.Encoder).Delta(from, to, len(to)*3/4-object.ID.Hash().Size())
	return data, data != nil, nil
}

// mayResemble reports false if a large target has nothing of a base at any of some places. Two archives or
// images seldom do, and the search for a delta would take ten times as long as sending one.
func mayResemble(base, target []byte) bool {
	const minBytes, places, stride, wordBytes, slotBits = 32 << 10, 64, 16, 8, 12
	if len(target) < minBytes {
		return true
	}
	var words [1 << slotBits]uint64
	slot := func(word uint64) *uint64 { return &words[word*0x9e3779b97f4a7c15>>(64-slotBits)] }
	for i := range places * stride {
		word := le.Uint64(target[i/stride*(len(target)/places)+i%stride:])
		*slot(word) = word
	}
	for at := 0; at+wordBytes <= len(base); at += stride {
		if word := le.Uint64(base[at:]); *slot(word) == word {
			return true
		}
	}
	return false
}
