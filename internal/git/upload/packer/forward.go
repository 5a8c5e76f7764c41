package packer

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

const (
	// Only the changes of a layer's newest forwardLevels get forward deltas. From further behind, they save little.
	forwardLevels = 1 << 14
	// maxForwardSteps is how many versions back the oldest base may be.
	maxForwardSteps = 16
	// They are made from no more than forwardReadShare times the packs' stored bytes, and minForwardReadBytes.
	forwardReadShare    = 32
	minForwardReadBytes = 16 << 20
)

// A forwarder makes the forward deltas of a layer. Packs hold the newest version of a file whole, and a client
// that is behind has an older one. So each whole version gets a delta on the one before it, on the second
// before it, the fourth, and so on. Whoever has one version nearly always has the older ones too.
type forwarder struct {
	*job
	places  *history.Places
	earlier *earlierGraph
	// oldest is the first place that may be a base.
	oldest place
	// recent is changes that replaced something.
	recent []history.Change
}

// keepNear takes bases only from the run that begins with the first'th pack, and from the last ordinary pack before it.
func (f *forwarder) keepNear(files []*pack.File, first int) {
	for first > 0 && files[first-1].Settled {
		first--
	}
	f.oldest = f.places.Start(max(first-1, 0))
}

func (f *forwarder) note(changes []history.Change) {
	for _, c := range changes {
		if c.Previous != history.Nowhere && len(f.recent) < maxVersions {
			f.recent = append(f.recent, c)
		}
	}
}

// write adds the deltas of the objects from the place first on, whose packs have storedBytes.
func (f *forwarder) write(layer *history.LayerWriter, first place, storedBytes int64) error {
	slices.SortStableFunc(f.recent, func(a, b history.Change) int { return cmp.Compare(a.At, b.At) })
	f.recent = slices.CompactFunc(f.recent, func(a, b history.Change) bool { return a.At == b.At })
	var readBytes int64
	f.Objects = f.Objects.Counting(&readBytes)
	for _, c := range f.recent {
		object, err := f.places.At(c.At)
		if err != nil || readBytes > minForwardReadBytes+forwardReadShare*storedBytes {
			return err
		}
		if c.At < first || object.Depth > 0 || !mayShrink(object) {
			continue
		}
		deltas, known, err := f.earlier.deltas(object.ID)
		if err == nil && !known {
			deltas, err = f.deltasOf(object, c)
		}
		if err == nil && len(deltas) > 0 {
			err = layer.AddDeltas(c.At, object.ID, deltas)
		}
		if err := cmp.Or(err, cost.Check(f.ctx)); err != nil {
			return err
		}
	}
	return nil
}

// deltasOf makes as many as take less room, together, than half of the whole object.
func (f *forwarder) deltasOf(whole pack.Object, c history.Change) (deltas []history.Delta, err error) {
	room := int(whole.Length / 2)
	for steps := 1; steps <= maxForwardSteps && c.Previous != history.Nowhere; steps++ {
		base := c.Previous
		c.Previous = history.Nowhere
		if i, ok := slices.BinarySearchFunc(f.recent, base, func(c history.Change, at place) int { return cmp.Compare(c.At, at) }); ok {
			c.Previous = f.recent[i].Previous
		}
		if base == c.At {
			break // The change was undone.
		}
		if base < f.oldest {
			break
		}
		if steps&(steps-1) != 0 && c.Previous != history.Nowhere {
			continue
		}
		old, err := f.places.At(base)
		if err != nil {
			return nil, err
		}
		data, ok, err := f.encode(whole, old.ID)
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
		room -= git.IDBytes + stream.Len()
		if room < 0 {
			break
		}
		deltas = append(deltas, history.Delta{Base: base, Size: int64(len(data)), Stream: stream.Bytes()})
	}
	return deltas, nil
}
