package refs

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"iter"

	"kedge.dev/kedge/internal/git"
)

const writeBufferBytes = 32 << 10

// A tableWriter builds a table from entries in order of name. It holds one
// unfinished block for each level of the tree.
type tableWriter struct {
	w       *bufio.Writer
	offset  int
	entries int
	levels  []*blockBuilder // the leaf first
}

// WriteTable writes a table of refs, which must come in order of name. It stops at an error.
func WriteTable(w io.Writer, sorted iter.Seq2[git.Ref, error]) error {
	out := newTableWriter(w)
	var value []byte
	for ref, err := range sorted {
		if err != nil {
			return err
		}
		value = appendValue(value[:0], &Ref{Ref: ref})
		if err := out.add([]byte(ref.Name), value); err != nil {
			return err
		}
	}
	return out.finish()
}

type blockBuilder struct {
	body     []byte
	lastName []byte
	entries  int
}

func newTableWriter(w io.Writer) *tableWriter {
	return &tableWriter{w: bufio.NewWriterSize(w, writeBufferBytes), levels: []*blockBuilder{{}}}
}

func (t *tableWriter) add(name, value []byte) error {
	if len(name) > maxNameBytes {
		return fmt.Errorf("ref name %.64q is over %d bytes", name, maxNameBytes)
	}
	t.entries++
	return t.addAt(0, name, value)
}

// addAt ends a full block only when another entry comes, so no level is ever
// left empty and the top one is always the root.
func (t *tableWriter) addAt(level int, name, value []byte) error {
	if level == len(t.levels) {
		t.levels = append(t.levels, &blockBuilder{})
	}
	b := t.levels[level]
	if len(b.body) >= targetBlockBytes && b.entries >= 2 {
		if err := t.endBlock(level); err != nil {
			return err
		}
	}
	shared := sharedBytes(name, b.lastName)
	b.body = binary.AppendUvarint(b.body, uint64(shared))
	b.body = binary.AppendUvarint(b.body, uint64(len(name)-shared))
	b.body = binary.AppendUvarint(b.body, uint64(len(value)))
	b.body = append(append(b.body, name[shared:]...), value...)
	b.lastName = append(b.lastName[:shared], name[shared:]...)
	b.entries++
	return nil
}

// endBlock writes a level's block and enters it in the level above.
func (t *tableWriter) endBlock(level int) error {
	b := t.levels[level]
	at, err := t.write(b.body)
	if err != nil {
		return err
	}
	value := binary.AppendUvarint(b.body[:0], uint64(at.offset))
	value = binary.AppendUvarint(value, uint64(at.size))
	err = t.addAt(level+1, b.lastName, value)
	*b = blockBuilder{body: b.body[:0], lastName: b.lastName[:0]}
	return err
}

func (t *tableWriter) write(body []byte) (extent, error) {
	body = binary.LittleEndian.AppendUint32(body, checksum(body, t.offset))
	at := extent{t.offset, len(body)}
	t.offset = at.end()
	_, err := t.w.Write(body)
	return at, err
}

func (t *tableWriter) finish() error {
	for level := 0; level < len(t.levels)-1; level++ { // Ending a block may add a level.
		if err := t.endBlock(level); err != nil {
			return err
		}
	}
	root, err := t.write(t.levels[len(t.levels)-1].body)
	if err != nil {
		return err
	}
	footer := binary.LittleEndian.AppendUint32(nil, uint32(root.size))
	footer = binary.LittleEndian.AppendUint64(footer, uint64(t.entries))
	footer = append(append(footer, byte(len(t.levels)), version), magic...)
	if _, err := t.write(footer); err != nil {
		return err
	}
	return t.w.Flush()
}
