package gen

import (
	"io"

	"kedge.dev/kedge/lab/wire"
)

const (
	// maxDeltaDepth is Git's default limit on a chain of deltas.
	maxDeltaDepth = 50
	// maxMadeDepth bounds the deltas that are applied to read what an agent made.
	maxMadeDepth = 16
)

// worthwhile reports whether Git would store a body as this delta.
func worthwhile(delta, body []byte) bool { return len(delta) < len(body)/2-len(wire.ID{}) }

// An object was made by Edit. A run keeps tens of thousands, so most keep only
// the delta that their push sends. It is immutable.
type object struct {
	id   wire.ID
	kind wire.Type
	// Delta, unless nil, turns the object base into this one. MadeBase is that
	// object, unless it was loaded.
	delta    []byte
	base     wire.ID
	madeBase *object
	// Depth counts the deltas that lie between it and a body. At zero it has the
	// body whole, or else is noiseBytes of noise.
	depth      int
	whole      []byte
	noise      hunk
	noiseBytes int
	// kids are those of a tree's entries that were not loaded.
	kids []*object
}

// body needs the index only for a delta.
func (o *object) body(x *index) []byte {
	switch {
	case o.noiseBytes > 0:
		return o.noise.appendNoise(nil, o.noiseBytes)
	case o.depth == 0:
		return o.whole
	}
	var base []byte
	if o.madeBase != nil {
		base = o.madeBase.body(x)
	} else {
		base = x.body(o.base)
	}
	body, _ := wire.ApplyDelta(base, o.delta) // It was made from that base.
	return body
}

// A reader reads the objects of some commits, whether loaded or made. It learns
// of the made ones from their trees, so it must read from the root down.
type reader struct {
	*index
	made map[wire.ID]*object
}

func (x *index) newReader(commits ...*Commit) reader {
	in := reader{x, map[wire.ID]*object{}}
	for _, c := range commits {
		if c.made != nil {
			in.made[c.tree] = c.made[len(c.made)-2]
		}
	}
	return in
}

func (in reader) body(id wire.ID) []byte {
	o := in.made[id]
	if o == nil {
		return in.index.body(id)
	}
	for _, kid := range o.kids {
		in.made[kid.id] = kid
	}
	return o.body(in.index)
}

// WriteThinPack writes what git push sends for commits that Edit made, to a
// server that has their parents: each new object as a delta against the version
// that it replaces.
func WriteThinPack(out io.Writer, commits ...*Commit) error {
	var objects []*object
	for _, c := range commits {
		for i := range c.made {
			objects = append(objects, c.made[len(c.made)-1-i])
		}
	}
	return writeObjects(out, objects)
}

// writeObjects leaves out repeats: two commits that delete one file make the
// same tree.
func writeObjects(out io.Writer, objects []*object) error {
	unwritten := make(map[wire.ID]bool, len(objects))
	for _, o := range objects {
		unwritten[o.id] = true
	}
	w := wire.NewPackWriter(out, len(unwritten))
	for _, o := range objects {
		switch {
		case !unwritten[o.id]:
		case o.delta != nil:
			w.RefDelta(o.base, o.delta)
		default:
			w.Whole(o.kind, o.body(nil))
		}
		delete(unwritten, o.id)
	}
	return w.Close()
}
