package packer

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// Only the changes of a pack's newest forwardLevels get forward deltas. From further behind, they save little.
	forwardLevels = 1 << 14
	// maxForwardSteps is how many versions back the oldest base may be.
	maxForwardSteps = 16
	// They are made from no more than forwardReadShare times the pack's stored bytes, and minForwardReadBytes.
	forwardReadShare    = 32
	minForwardReadBytes = 16 << 20
)

// A forwarder makes the forward deltas of a graph. A pack holds some versions of a file whole, often the newest, and a client
// that is behind has an older one. So each whole version gets a delta on the one before it, on the second
// before it, the fourth, and so on. Whoever has one version nearly always has the older ones too.
type forwarder struct {
	*job
	file    *pack.File
	earlier *earlierGraphs
	makes   bool
	// recent is changes in which one of the pack's objects replaced another, and topLevel that of the highest commit.
	recent   []leveledChange
	topLevel uint32
}

type leveledChange struct {
	at, previous, level uint32
}

func (f *forwarder) note(level uint32, changes []graph.Change) {
	f.topLevel = max(f.topLevel, level)
	for _, c := range changes {
		if max(c.At, c.Previous) < graph.Ref(f.file.Len()) && f.topLevel-level < forwardLevels && len(f.recent) < maxVersions {
			f.recent = append(f.recent, leveledChange{uint32(c.At), uint32(c.Previous), level})
		}
	}
}

func (f *forwarder) write(out *graph.Writer) error {
	f.recent = slices.DeleteFunc(f.recent, func(c leveledChange) bool { return f.topLevel-c.level >= forwardLevels })
	slices.SortStableFunc(f.recent, func(a, b leveledChange) int { return cmp.Compare(a.at, b.at) })
	f.recent = slices.CompactFunc(f.recent, func(a, b leveledChange) bool { return a.at == b.at })
	var readBytes int64
	allowedBytes := minForwardReadBytes + forwardReadShare*(f.file.Size()-f.file.IndexBytes())
	f.Objects = f.Objects.Counting(&readBytes)
	for _, c := range f.recent {
		object, err := f.file.Row(f.ctx, int(c.at))
		if err != nil {
			return err
		}
		if object.Depth > 0 || !mayShrink(object) {
			continue
		}
		deltas, err := f.earlier.deltas(object.ID, f.file)
		if err == nil && len(deltas) == 0 && f.makes && readBytes <= allowedBytes {
			deltas, err = f.deltasOf(object, c.previous)
		}
		if err == nil && len(deltas) > 0 {
			err = out.AddDeltas(c.at, deltas)
		}
		if err := cmp.Or(err, cost.Check(f.ctx)); err != nil {
			return err
		}
	}
	return nil
}

// deltasOf makes as many as take less room, together, than half of the whole object.
func (f *forwarder) deltasOf(whole pack.Object, previous uint32) (deltas []graph.Delta, err error) {
	room := int(whole.Length / 2)
	for steps, more := 1, true; steps <= maxForwardSteps && more; steps++ {
		base := previous
		var i int
		if i, more = slices.BinarySearchFunc(f.recent, base, func(c leveledChange, at uint32) int { return cmp.Compare(c.at, at) }); more {
			previous = f.recent[i].previous
		}
		if base == whole.Row {
			break // The change was undone.
		}
		if steps&(steps-1) != 0 && more {
			continue
		}
		old, err := f.file.Row(f.ctx, int(base))
		if err != nil || max(old.Size, whole.Size) > maxDerivedDeltaBytes {
			return deltas, err
		}
		data, ok, err := f.encode(f.Objects, whole, old.ID)
		if errors.Is(err, errNoBase) {
			break
		}
		if !ok {
			return deltas, err
		}
		var stream bytes.Buffer
		if err := pack.Deflate(&stream, data); err != nil {
			return nil, err
		}
		room -= f.file.Hash().Size() + stream.Len()
		if room < 0 {
			break
		}
		deltas = append(deltas, graph.Delta{Base: base, Size: int64(len(data)), Stream: stream.Bytes()})
	}
	return deltas, nil
}
