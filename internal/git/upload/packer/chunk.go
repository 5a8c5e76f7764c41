package packer

import (
	"crypto/sha256"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload/memo"
)

const (
	// meanChunkObjects trades the cost of reading each chunk against that of
	// making again each one that a commit touches. It divides 256.
	meanChunkObjects = 64
	maxChunkObjects  = 8 * meanChunkObjects
	// maxChunkBytes bounds the chunks that are remembered.
	maxChunkBytes = 4 << 20
)

// writeChunks writes the objects of a snapshot.
//
// The list is cut after each id of a certain form, so the snapshots of two
// commits are cut at the same places and differ only in the few chunks that hold
// a changed object. A chunk's entries need nothing outside it and say nothing of
// where they are, so its bytes can be remembered under a hash of its ids and
// sent again with no lookup, however the stored packs have changed.
func (j *job) writeChunks(out *stream, ids []git.ID) error {
	if len(ids) == 0 {
		return nil
	}
	buffer := takeBuffer()
	defer returnBuffer(buffer)
	flat := make([]byte, 0, maxChunkObjects*git.IDBytes)
	start := 0
	for i := range ids {
		flat = append(flat, ids[i][:]...)
		if end := i + 1; ids[i][git.IDBytes-1]%meanChunkObjects == 0 || end-start == maxChunkObjects || end == len(ids) {
			sum := sha256.Sum256(flat)
			if err := j.writeChunk(out, memo.Key(sum[:]), ids[start:end], buffer); err != nil {
				return err
			}
			start, flat = end, flat[:0]
		}
	}
	return nil
}

func (j *job) writeChunk(out *stream, key memo.Key, ids []git.ID, buffer *[]byte) error {
	if err := j.ctx.Err(); err != nil {
		return err
	}
	var known bool
	if *buffer, known = j.disk.Get(key, *buffer); known {
		_, err := out.Write(*buffer)
		return err
	}
	// A chunk that is asked for once is likely to belong to one short-lived
	// branch, and is not worth a write to the disk.
	if _, again := j.sightings.Get(key); !again {
		j.sightings.Put(key, struct{}{})
		return j.makeChunk(out, ids)
	}
	copied := &recorder{w: out, bytes: (*buffer)[:0]}
	if err := j.makeChunk(copied, ids); err != nil {
		return err
	}
	if *buffer = copied.bytes; !copied.overflowed {
		j.disk.Put(key, copied.bytes)
	}
	return nil
}

// makeChunk writes ids as a plan of their own, in a form that any client reads.
func (j *job) makeChunk(out io.Writer, ids []git.ID) error {
	p := &plan{job: j, previous: make([]git.ID, len(ids))}
	p.reserve(len(ids))
	for _, id := range ids {
		p.add(id)
	}
	w := listWriter{plan: p, out: &stream{w: out, offset: unwritten + 1}}
	return w.writeAll()
}

// A recorder keeps a copy of what passes through it, up to maxChunkBytes.
type recorder struct {
	w          io.Writer
	bytes      []byte
	overflowed bool
}

func (r *recorder) Write(data []byte) (int, error) {
	if r.overflowed = r.overflowed || len(r.bytes)+len(data) > maxChunkBytes; !r.overflowed {
		r.bytes = append(r.bytes, data...)
	}
	return r.w.Write(data)
}
