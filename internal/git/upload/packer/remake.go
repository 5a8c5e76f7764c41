package packer

import (
	"bytes"
	"errors"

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

// writeWhole writes an object so that it needs no base. Compressing costs a
// hundred times as much as copying, so the result is remembered.
func (j *job) writeWhole(out *stream, object pack.Object, entry pack.Entry) error {
	if !entry.IsDelta() {
		_, err := out.Write(entry.Raw)
		return err
	}
	if whole, known := j.disk.Get(memo.Key(object.ID)); known {
		return whole.Send(out)
	}
	body, err := j.Objects.Body(object)
	if err != nil {
		return err
	}
	if len(body) > maxPooledBytes {
		j.Account.Charge(2 * int64(len(body)))
	}
	buffer := buffers.Get()
	defer returnBuffer(buffer)
	header := pack.Header{Kind: pack.Kind(object.Type), Size: int64(len(body))}
	whole := bytes.NewBuffer(header.Append((*buffer)[:0]))
	if err := pack.Deflate(whole, body); err != nil {
		return err
	}
	*buffer = whole.Bytes()
	j.disk.Put(memo.Key(object.ID), *buffer)
	if _, err := out.Write(*buffer); err != nil {
		return err
	}
	return j.ctx.Err()
}

// A madeDelta is a compressed delta. Its stream is nil if no delta saves enough.
type madeDelta struct {
	size   int64
	stream []byte
}

// makeDelta returns a delta that builds object from previous.
func (j *job) makeDelta(object pack.Object, previous git.ID) (madeDelta, error) {
	key := change{object.ID, previous, object.Type}
	made, known := j.deltas.Get(key)
	if known || object.Size > maxRedeltaBytes {
		return made, nil
	}
	old, err := j.Objects.Get(previous)
	if err != nil || old.Size > maxRedeltaBytes {
		return made, err
	}
	from, err := j.Objects.Body(old)
	if errors.Is(err, pack.ErrCollected) {
		return made, nil // Only the client still has it.
	}
	if err != nil {
		return made, err
	}
	to, err := j.Objects.Body(object)
	if err != nil {
		return made, err
	}
	if delta := pack.Delta(from, to); len(delta)+git.IDBytes < len(to)*3/4 {
		var stream bytes.Buffer
		if err := pack.Deflate(&stream, delta); err != nil {
			return made, err
		}
		if object.Depth > 0 || int64(stream.Len()) < object.Length {
			made = madeDelta{int64(len(delta)), stream.Bytes()}
		}
	}
	j.deltas.Put(key, made)
	return made, j.ctx.Err()
}
