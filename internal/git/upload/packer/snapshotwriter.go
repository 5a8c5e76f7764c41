package packer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"math/rand/v2"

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

// Lacking returns how many of the objects under a tree a snapshot pack lacks, or over limit if it is
// more, or is damaged. It reads little more than those. For a blobless one it counts only trees.
func (s Snapshot) Lacking(ctx context.Context, objects *pack.Set, tree git.ID, limit int) (int, error) {
	j, layers := &job{Spec: Spec{Objects: objects}, ctx: ctx}, s.open()
	var lacking idList
	var unread []git.ID
	visit := func(id git.ID, t git.Type) error {
		if !layers.omits(t) && !lacking.has(id) && layers.number(id) < 0 && lacking.add(id) && t == git.TypeTree {
			unread = append(unread, id)
		}
		if len(lacking.ids) > limit || layers.isDamaged() {
			return errTooLarge
		}
		return nil
	}
	err := visit(tree, git.TypeTree)
	for i := 0; i < len(unread) && err == nil; i++ {
		err = j.eachEntry(unread[i], visit)
	}
	if errors.Is(err, errTooLarge) {
		return limit + 1, nil
	}
	return len(lacking.ids), err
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

// A LayerSpec says what a new layer of a snapshot pack is made of.
type LayerSpec struct {
	Objects *pack.Set
	Tree    git.ID
	// The layer goes on the first Keep of Previous, and copies what it can from the others.
	Previous Snapshot
	Keep     int
	// MaxBytes is before compression, large blobs aside. Each object takes up to [LayerHeapBytes] meanwhile.
	MaxBytes   int64
	MaxObjects int
	// MaxFileBytes, unless zero, bounds an estimate of what would be written.
	MaxFileBytes int64
	// Format8 makes the only layer of a snapshot pack that servers of that format can read.
	Format8 bool
	// Blobless makes the only layer of a blobless snapshot pack, which needs format 10.
	Blobless bool
	Parallel Parallel
}

const (
	// LayerHeapBytes is about the most heap that an object of a layer takes while that is written.
	LayerHeapBytes = 256
	// MaxLayerObjects keeps the numbers and children of a few layers within 31 bits.
	MaxLayerObjects = 1 << 28
	// entriesPerObject bounds the children of a layer's trees, as a multiple of its MaxObjects.
	entriesPerObject = 4
	// maxLatest bounds snapshotWriter.latest. Few parts have so many hashes.
	maxLatest = 1 << 22
)

// A snapshotWriter makes the entries of a layer.
type snapshotWriter struct {
	*outline
	objects *pack.Set
	// replaced is the layers whose entries are copied, and ahead reads those of the first.
	replaced snapshot
	ahead    lookahead
	// depths has an item for each object that is written, and sketches for each that is planned.
	depths   []uint8
	sketches []sketch
	// latest holds, at a place that each hash of a sketch picks, the last object that had it.
	latest []int32
}

// WriteLayer returns its number of objects. It writes nothing and returns 0 if there are none, or they pass a bound of spec.
func WriteLayer(ctx context.Context, out io.Writer, spec LayerSpec) (int, error) {
	previous := spec.Previous.open()
	if len(previous) < spec.Keep {
		return 0, checked.ErrDamaged
	}
	below := previous[:spec.Keep]
	o, err := newOutline(ctx, spec, below)
	if errors.Is(err, errTooLarge) {
		return 0, nil
	} else if err != nil || o.count() == 0 {
		return 0, err
	}
	w := snapshotWriter{
		outline: o, objects: spec.Objects, replaced: previous[spec.Keep:],
		sketches: make([]sketch, 0, o.count()), latest: make([]int32, min(sketchBytes*o.count()/2, maxLatest)),
	}
	if spec.Keep == 0 {
		w.replaced = previous[:min(len(previous), 1)] // The later layers' blobs have not met the bases that they may have here.
	}
	if len(w.replaced) > 0 {
		w.ahead = lookahead{layer: w.replaced[0], rest: []span{{to: w.replaced[0].Len(sectionEntries)}}}
	}
	file := checked.NewWriter(out)
	rows, err := w.writeEntries(ctx, file, spec.Parallel)
	if err != nil {
		return 0, err
	}
	head, slots := layerHead{Salt: salt, Trees: uint64(len(o.trees.ids))}, 1<<bits.Len(uint(2*o.count()-1))
	if !spec.Format8 {
		head.Stamp, head.Below, head.HashBits = rand.Uint64()|1, below.stamp(), uint64(bits.LeadingZeros32(uint32(o.count())))
		slots = o.count()*3/2 + 1
	}
	if spec.Blobless {
		head.Stamp, head.Blobless = 0, 1 // No layer follows one with no stamp.
	}
	w.writeTables(file, rows, head, slots)
	return o.count(), file.Close()
}

func (w *snapshotWriter) writeEntries(ctx context.Context, file *checked.Writer, parallel Parallel) (rows []byte, _ error) {
	rows = make([]byte, rowBytes, (w.count()+1)*rowBytes)
	for children := 0; len(w.depths) < w.count(); {
		batch, err := w.nextBatch(ctx, parallel)
		if err != nil {
			return nil, err
		}
		for _, e := range batch {
			if err := w.boundDepth(e); err != nil {
				return nil, err
			}
			if _, err := file.Write(e.data); err != nil {
				return nil, err
			}
			measure := int(e.object.Size)
			if e.number < len(w.children) {
				children += len(w.children[e.number])
				measure = children
			}
			rows = le.AppendUint32(le.AppendUint32(le.AppendUint64(rows, uint64(file.Len())), uint32(e.base)), uint32(measure))
		}
	}
	file.EndSection(nil)
	return rows, nil
}

// writeTables leaves any error for Close.
func (w *snapshotWriter) writeTables(file *checked.Writer, rows []byte, head layerHead, slotCount int) {
	var buffer []byte
	write := func(numbers any) {
		buffer, _ = binary.Append(buffer[:0], le, numbers)
		_, _ = file.Write(buffer)
	}
	file.EndSection(rows)
	for _, children := range w.children {
		write(children)
	}
	file.EndSection(nil)
	slots := make([]uint32, slotCount)
	for i := range w.count() {
		id := w.id(i)
		_, _ = file.Write(id.Bytes())
		at, high := head.slotOf(&id, len(slots))
		for slots[at] != 0 {
			at = (at + 1) % len(slots)
		}
		slots[at] = high | uint32(i+1)
	}
	file.EndSection(nil)
	write(slots)
	file.EndSection(nil)
	for i := range w.sketches {
		write(w.sketches[i][:])
	}
	file.EndSection(nil)
	write(head)
	file.EndSection(nil)
}
