package packer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/memo"
)

const (
	// meanChunkObjects trades the cost of sending each chunk against that of
	// making again each one that a new object list changes. It divides 256.
	meanChunkObjects = 64
	maxChunkObjects  = 8 * meanChunkObjects
	// maxChunkBytes bounds the chunks that are remembered.
	maxChunkBytes = 4 << 20
)

var errChunkTooLarge = errors.New("too large for a chunk")

// A chunk is a run of an object list's objects.
//
// The list is cut after each id whose last byte is a multiple of meanChunkObjects,
// so two lists are cut at the same places and differ only in the chunks that hold a
// changed object. A chunk's entries have no base outside it and no offsets, so they
// can be cached under a hash of its ids and sent again with no lookup, however the
// stored packs have changed. A row for each entry follows them, which allows
// skipping the entries that a commit does not hold.
type chunk struct {
	start, end int
	key        memo.Key
	tooLarge   atomic.Bool
}

// A row describes an entry. It numbers objects from the start of their chunk.
type row struct {
	object uint16
	base   uint16 // the object itself, if the entry is whole
	length uint32
}

const rowBytes = 8

func (r row) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(r.object)<<48|uint64(r.base)<<32|uint64(r.length))
}

func parseRow(data []byte) row {
	n := binary.BigEndian.Uint64(data)
	return row{uint16(n >> 48), uint16(n >> 32), uint32(n)}
}

func cutChunks(ids []git.ID) (chunks []chunk) {
	flat := make([]byte, 0, maxChunkObjects*git.IDBytes)
	start := 0
	for i := range ids {
		flat = append(flat, ids[i][:]...)
		if end := i + 1; ids[i][git.IDBytes-1]%meanChunkObjects == 0 || end-start == maxChunkObjects || end == len(ids) {
			sum := sha256.Sum256(flat)
			chunks = append(chunks, chunk{start: start, end: end, key: memo.Key(sum[:])})
			start, flat = end, flat[:0]
		}
	}
	return chunks
}

// writeSelection writes the chosen objects, in a form that any client reads.
func (j *job) writeSelection(out *stream, s *selection) error {
	if s.len() == 0 {
		return nil
	}
	var rows bytes.Buffer
	for i := range s.objectList.chunks {
		c := &s.objectList.chunks[i]
		ids, chosen := s.objectList.ids[c.start:c.end], s.chosen[c.start:c.end]
		if !slices.Contains(chosen, true) {
			continue
		}
		value, known := j.disk.Get(c.key)
		// A tree that is cloned only once is not worth a write to the disk.
		if !known && s.reused && j.remember(c, ids) {
			value, known = j.disk.Get(c.key)
		}
		var err error
		if known {
			err = j.writeRemembered(out, value, ids, chosen, &rows)
		} else {
			_, err = j.writeStandalone(out, ids, chosen)
		}
		if err = cmp.Or(err, j.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// writeRemembered writes the chosen objects from the value of their chunk.
func (j *job) writeRemembered(out *stream, value memo.Value, ids []git.ID, chosen []bool, rows *bytes.Buffer) error {
	entries, table := value.Cut(value.Len() - len(ids)*rowBytes)
	if !slices.Contains(chosen, false) {
		return entries.Send(out)
	}
	rows.Reset()
	if _, err := table.WriteTo(rows); err != nil {
		return err
	}
	usableBytes := 0 // at the start of entries
	for data := range slices.Chunk(rows.Bytes(), rowBytes) {
		r := parseRow(data)
		if chosen[r.object] && chosen[r.base] {
			usableBytes += int(r.length)
			continue
		}
		usable, _ := entries.Cut(usableBytes)
		_, entries = entries.Cut(usableBytes + int(r.length))
		usableBytes = 0
		err := usable.Send(out)
		if err == nil && chosen[r.object] {
			_, err = j.writeStandalone(out, ids[r.object:][:1], nil)
		}
		if err != nil {
			return err
		}
	}
	return entries.Send(out)
}

// writeStandalone writes those of ids that are chosen, or all if that is nil, as a
// plan of their own. Its offsets count from 1.
func (j *job) writeStandalone(out io.Writer, ids []git.ID, chosen []bool) (*listWriter, error) {
	p := &listPlan{job: j, previous: make([]git.ID, 0, len(ids))}
	p.reserve(len(ids))
	for i, id := range ids {
		if chosen == nil || chosen[i] {
			p.append(id, git.ID{})
		}
	}
	w := &listWriter{listPlan: p, out: &stream{w: out, offset: 1}}
	return w, w.writeAll()
}

// remember reports whether it could make the value of a chunk. A failure is no
// error, since it may be due to an object that the client does not want.
func (j *job) remember(c *chunk, ids []git.ID) bool {
	isElsewhere := func(id git.ID) bool {
		o, found, _ := j.Objects.Find(id)
		return !found || o.IsAbsent()
	}
	if c.tooLarge.Load() || slices.ContainsFunc(ids, isElsewhere) {
		return false
	}
	buffer := buffers.Get()
	defer returnBuffer(buffer)
	made := chunkBuffer((*buffer)[:0])
	w, err := j.writeStandalone(&made, ids, nil)
	if err == nil {
		*buffer, err = appendRows(made, w)
	}
	if err != nil {
		c.tooLarge.Store(errors.Is(err, errChunkTooLarge))
		return false
	}
	j.disk.Put(c.key, *buffer)
	return true
}

// appendRows adds a row for each of the entries that w wrote, in their order.
func appendRows(entries []byte, w *listWriter) ([]byte, error) {
	order := make([]int, len(w.ids))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(w.offsets[a], w.offsets[b]) })
	value := entries
	for n, i := range order {
		entry := entries[w.offsets[i]-1:]
		if n+1 < len(order) {
			entry = entry[:w.offsets[order[n+1]]-w.offsets[i]]
		}
		header, _, err := pack.ParseHeader(entry)
		if err != nil {
			return nil, err
		}
		base := i
		if header.IsDelta() {
			base = w.index(header.BaseID)
		}
		value = row{uint16(i), uint16(base), uint32(len(entry))}.append(value)
	}
	return value, nil
}

// A chunkBuffer takes up to maxChunkBytes.
type chunkBuffer []byte

func (b *chunkBuffer) Write(data []byte) (int, error) {
	if len(*b)+len(data) > maxChunkBytes {
		return 0, errChunkTooLarge
	}
	*b = append(*b, data...)
	return len(data), nil
}
