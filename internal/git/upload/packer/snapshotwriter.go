package packer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/pack"
)

// A batch of entries is compressed side by side. It ends once it holds batchBytes, or has batchEntries.
const (
	batchBytes   = 4 << 20
	batchEntries = 512
)

// A Parallel calls work for each number below n, on as many processors as it may use.
type Parallel func(ctx context.Context, n int, work func(ctx context.Context, i int) error) error

// LacksMoreThan reports whether a snapshot pack lacks more than so many of the objects
// under a tree. It reads little more than those.
func (f SnapshotFile) LacksMoreThan(ctx context.Context, objects *pack.Set, tree git.ID, count int) (bool, error) {
	adder := treeAdder{job: &job{Spec: Spec{Objects: objects}, ctx: ctx}, idList: &idList{}, kept: newSelection(f, Filter{}), limit: count}
	err := adder.addTree(tree, Filter{})
	if errors.Is(err, errTooLarge) {
		return true, nil
	}
	return !adder.kept.isSound(), err
}

// An outline is the objects under a tree, in the order of a snapshot pack.
type outline struct {
	idList
	trees int
	// Tree i names the objects children[childEnds[i-1]:childEnds[i]].
	children  []int32
	childEnds []int
}

func newOutline(ctx context.Context, objects *pack.Set, root git.ID) (*outline, error) {
	if o, err := objects.Get(root); err != nil || o.Extent.Depth > maxPlanDepth {
		return nil, cmp.Or(err, errTooLarge)
	}
	j, o := &job{Spec: Spec{Objects: objects}, ctx: ctx}, &outline{}
	var blobs idList
	for o.add(root); o.trees < len(o.ids); o.trees++ {
		err := j.eachEntry(o.ids[o.trees], func(id git.ID, t git.Type) error {
			if t == git.TypeTree {
				o.add(id)
				o.children = append(o.children, int32(o.index(id)))
			} else {
				blobs.add(id)
				o.children = append(o.children, ^int32(blobs.index(id)))
			}
			if len(o.ids)+len(blobs.ids) > maxPlanObjects || len(o.children) > maxPlanEntries {
				return errTooLarge
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		o.childEnds = append(o.childEnds, len(o.children))
	}
	for i, child := range o.children {
		if child < 0 {
			o.children[i] = int32(o.trees) + ^child
		}
	}
	for _, id := range blobs.ids {
		o.add(id)
	}
	return o, nil
}

// A sketch is the least hash of a blob's lines in each of several classes. Two blobs agree
// in about as many as the share of lines that they have in common. Zero means no line.
type sketch [8]uint32

const sketchBytes = 4 * len(sketch{})

func sketchOf(body []byte) (s sketch) {
	const shortestLine = 8 // Shorter ones are in every file.
	for line := range bytes.Lines(body) {
		hash := crc32.ChecksumIEEE(line)
		if least := &s[hash%uint32(len(s))]; len(line) >= shortestLine && (*least == 0 || hash < *least) {
			*least = hash
		}
	}
	return s
}

func (s *sketch) likeness(other *sketch) (agreed int) {
	for i, hash := range s {
		if hash != 0 && hash == other[i] {
			agreed++
		}
	}
	return agreed
}

// A snapshotWriter makes the entries of a snapshot pack.
type snapshotWriter struct {
	*outline
	objects  *pack.Set
	previous *snapshot
	// depths has an item for each object that is written, and sketches for each that is planned.
	depths   []uint8
	sketches []sketch
	// latest holds, at a place that each hash of a sketch picks, the last object that had it.
	latest []int32
}

// WriteSnapshot writes the snapshot pack of a tree, and returns its number of objects. It
// copies what it can from the previous one. It writes nothing and returns 0 if the tree has
// too many objects, or over limitBytes of them before compression, large blobs aside.
func WriteSnapshot(ctx context.Context, out io.Writer, objects *pack.Set, tree git.ID, previous SnapshotFile, limitBytes int64, parallel Parallel) (int, error) {
	o, err := newOutline(ctx, objects, tree)
	if err == nil {
		err = o.checkSize(objects, limitBytes)
	}
	if errors.Is(err, errTooLarge) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	w := snapshotWriter{outline: o, objects: objects, previous: openSnapshot(previous), latest: make([]int32, sketchBytes*len(o.ids)/2)}
	file, rows := checked.NewWriter(out), make([]byte, rowBytes)
	for len(w.depths) < len(o.ids) {
		batch, err := w.nextBatch(ctx, parallel)
		if err != nil {
			return 0, err
		}
		for _, e := range batch {
			if err := w.boundDepth(e); err != nil {
				return 0, err
			}
			if _, err := file.Write(e.data); err != nil {
				return 0, err
			}
			rows = le.AppendUint32(le.AppendUint32(le.AppendUint64(rows, uint64(file.Len())), uint32(e.base)), uint32(o.measure(e.number, e.object)))
		}
	}
	file.EndSection(nil)
	ids := make([]byte, 0, len(o.ids)*tree.Hash().Size())
	for _, id := range o.ids {
		ids = append(ids, id.Bytes()...)
	}
	for _, table := range []any{rows, o.children, ids, o.slots, w.sketches, []uint64{salt, uint64(o.trees)}} {
		if err := binary.Write(file, le, table); err != nil {
			return 0, err
		}
		file.EndSection(nil)
	}
	return len(o.ids), file.Close()
}

// measure returns the last number of an object's row.
func (o *outline) measure(i int, object pack.Object) int {
	if i < o.trees {
		return o.childEnds[i]
	}
	return int(object.Size)
}

func (o *outline) checkSize(objects *pack.Set, limitBytes int64) error {
	for _, id := range o.ids {
		object, err := objects.Get(id)
		if !isLeftOut(object) {
			limitBytes -= object.Size
		}
		if err != nil || limitBytes < 0 {
			return cmp.Or(err, errTooLarge)
		}
	}
	return nil
}

// isLeftOut spares each new snapshot pack the bulk that is as cheap to copy from where it is.
func isLeftOut(o pack.Object) bool {
	return o.IsLargeBlob() && (o.Size > maxDerivedDeltaBytes || isIncompressible(o))
}

// CheckSnapshot returns a [checked.ErrDamaged] unless a file is a snapshot pack of the tree: its
// tables say what the stored trees do, and each entry gives the object that its id names.
func CheckSnapshot(ctx context.Context, objects *pack.Set, tree git.ID, file []byte) error {
	o, err := newOutline(ctx, objects, tree)
	if err != nil {
		return err
	}
	s := openSnapshot(SnapshotFile{Bytes: file})
	children, _ := binary.Append(nil, le, o.children) // Numbers can always be encoded.
	if !s.AllIntact() || s.count != len(o.ids) || s.trees != o.trees || !bytes.Equal(s.Bytes(sectionChildren, 0, s.Len(sectionChildren)), children) {
		return fmt.Errorf("its tables are %w", checked.ErrDamaged)
	}
	for i := range o.ids {
		if err := cmp.Or(o.checkObject(objects, s, i), cost.Check(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (o *outline) checkObject(objects *pack.Set, s *snapshot, i int) error {
	object, err := objects.Get(o.ids[i])
	if err != nil {
		return err
	}
	r := s.row(i)
	right := s.index(object.ID) == i && r.base <= i && r.size == o.measure(i, object)
	if right && r.end != r.start {
		var base []byte
		if r.base < i {
			if _, base, err = objects.Read(o.ids[r.base]); err != nil {
				return err
			}
		}
		right = entryGives(s.Bytes(sectionEntries, r.start, r.end), object, o.ids[r.base], base)
	}
	if !right {
		return fmt.Errorf("its object %s is %w", object.ID, checked.ErrDamaged)
	}
	return nil
}

// entryGives reports whether an entry builds an object, either whole or from the given base.
func entryGives(entry []byte, object pack.Object, baseID git.ID, base []byte) bool {
	h, n, err := pack.ParseHeader(object.ID.Hash(), entry)
	if err != nil || h.Size > object.Size {
		return false
	}
	body := make([]byte, h.Size)
	if used, err := pack.Inflate(body, entry[n:]); err != nil || n+used != len(entry) {
		return false
	}
	if baseID == object.ID {
		return h.Kind == pack.Kind(object.Type) && object.ID.Hash().Sum(object.Type, body) == object.ID
	}
	delta, body := body, make([]byte, object.Size)
	return h.BaseID == baseID && pack.ApplyDelta(body, base, delta) == nil && object.ID.Hash().Sum(object.Type, body) == object.ID
}
