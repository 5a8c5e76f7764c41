package record

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/wire"
)

// object holds a body, or for a large blob the seed of one.
type object struct {
	id        wire.ID
	kind      wire.Type
	small     []byte
	seed      [32]byte
	seedBytes int
	// edit replaces the first bytes of a large blob.
	edit []byte
}

func newObject(kind wire.Type, body []byte) object {
	return object{id: wire.Hash(kind, body), kind: kind, small: body}
}

func (o object) body() []byte {
	if o.seedBytes == 0 {
		return o.small
	}
	body := make([]byte, o.seedBytes)
	_, _ = rand.NewChaCha8(o.seed).Read(body) // It never fails.
	copy(body, o.edit)
	return body
}

// commit is a commit that shares no object with any other, so that every
// object that a server holds or lacks can be traced to one push. Wide commits
// are the exception.
type commit struct {
	id     wire.ID
	parent *commit
	depth  int
	// text is the blob that a later commit's text may be a delta against.
	text object
	// large is its large blob, if it has one.
	large   object
	objects []object
	// files are a wide commit's, and shared is what its ancestors brought of its snapshot.
	files, shared []object
	// seen is a time at or after which some ref reached the commit, or zero.
	seen atomic.Int64
}

// newCommit makes a commit whose text extends that of like. Parent and like may be nil.
func (a *actor) newCommit(parent, like *commit, largeBytes int) *commit {
	return a.newCommitWith(parent, like, func(text wire.ID) object {
		large := object{kind: wire.Blob, seedBytes: largeBytes}
		copy(large.seed[:], text[:])
		return large
	})
}

// newEdit makes a commit whose large blob differs from like's in a few bytes.
func (a *actor) newEdit(parent, like *commit) *commit {
	return a.newCommitWith(parent, like, func(text wire.ID) object {
		large := like.large
		large.edit = text[:]
		return large
	})
}

// newCommitWith leaves out the large blob if it has no bytes.
func (a *actor) newCommitWith(parent, like *commit, largeFor func(text wire.ID) object) *commit {
	unique := fmt.Sprintf("%s %016x\n", a.name, a.random.Uint64())
	text := strings.Repeat(unique, 4)
	if like != nil {
		text = string(like.text.small[max(0, len(like.text.small)-1000):]) + unique
	}
	c := &commit{parent: parent, text: newObject(wire.Blob, []byte(text))}
	c.objects = []object{c.text}
	var tree []byte
	if large := largeFor(c.text.id); large.seedBytes > 0 {
		large.id = wire.Hash(wire.Blob, large.body())
		c.large, c.objects = large, append(c.objects, large)
		tree = append([]byte("100644 large\x00"), large.id[:]...)
	}
	root := newObject(wire.Tree, slices.Concat(tree, []byte("100644 text\x00"), c.text.id[:]))
	if parent != nil {
		c.depth = parent.depth + 1
	}
	c.objects = append(c.objects, root, c.seal(root, unique))
	return c
}

// seal gives c its id, and returns the commit object.
func (c *commit) seal(root object, message string) object {
	header := fmt.Sprintf("tree %v\n", root.id)
	if c.parent != nil {
		header += fmt.Sprintf("parent %v\n", c.parent.id)
	}
	who := fmt.Sprintf("Torture <torture@example.com> %d +0000", c.date())
	self := newObject(wire.Commit, fmt.Appendf(nil, "%sauthor %s\ncommitter %s\n\n%s", header, who, who, message))
	c.id = self.id
	return self
}

func (c *commit) date() int64 { return 1700000000 + int64(c.depth) }

// since returns the objects that c reaches and its ancestor does not. The ancestor may be nil.
func (c *commit) since(ancestor *commit) []object {
	var objects []object
	for ; c != ancestor; c = c.parent {
		objects = append(objects, c.objects...)
	}
	return objects
}

// snapshot returns what a clone of depth 1 needs.
func (c *commit) snapshot() []object { return slices.Concat(c.objects, c.shared) }

// recordParent adds c, which may be nil, to a push's event.
func (c *commit) recordParent(e *history.Event) {
	switch {
	case c == nil:
	case c.parent == nil:
		e.Parents[c.id.String()] = ""
	default:
		e.Parents[c.id.String()] = c.parent.id.String()
	}
}

// markSeen notes that a ref reached c at or after t.
func (c *commit) markSeen(t history.Time) {
	for ; c != nil; c = c.parent {
		// A race can only leave an earlier time, which claims less.
		c.seen.Store(max(c.seen.Load(), int64(t)))
	}
}

func (c *commit) lastSeen() history.Time { return history.Time(c.seen.Load()) }

// pack writes objects whole, but for those that bases gives a delta base.
func pack(objects []object, bases map[wire.ID]object) []byte {
	var out bytes.Buffer
	w := wire.NewPackWriter(&out, len(objects))
	for _, o := range objects {
		if base, thin := bases[o.id]; thin {
			w.RefDelta(base.id, wire.AppendDelta(nil, base.body(), o.body()))
		} else {
			w.Whole(o.kind, o.body())
		}
	}
	_ = w.Close() // A bytes.Buffer does not fail.
	return out.Bytes()
}

// checkPack verifies a pack for a client that holds some objects and needs others.
func checkPack(pack []byte, holds, needs []object) error {
	ids, err := wire.IndexPack(pack, func(id wire.ID) (wire.Type, []byte, bool) {
		i := slices.IndexFunc(holds, func(o object) bool { return o.id == id })
		if i < 0 {
			return 0, nil, false
		}
		return holds[i].kind, holds[i].body(), true
	}, nil)
	if err != nil {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	sent := map[wire.ID]bool{}
	for _, id := range ids {
		if sent[id] {
			return fmt.Errorf("%w: the pack has %v twice", errWrong, id)
		}
		sent[id] = true
	}
	for _, o := range needs {
		if !sent[o.id] {
			return fmt.Errorf("%w: the pack lacks %v", errWrong, o.id)
		}
	}
	return nil
}
