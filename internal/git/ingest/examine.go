package ingest

import (
	"encoding/binary"
	"math"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// examine hashes and checks an object, and records its links. checkedBase is the
// body of its delta base, if all that the base names is known to exist or will be
// checked.
func (w *worker) examine(e *entry, body buffer, checkedBase []byte) error {
	w.hasher.Start(e.typ, int64(e.size))
	if err := body.copyAll(cost.Writer(w.ctx, w.hasher)); err != nil {
		return err
	}
	if err := w.identify(e); err != nil || e.live {
		return err
	}
	if e.typ == git.TypeBlob {
		if _, _, ok := git.ParseLFSPointer(body.data); ok {
			w.hasLFSPointers.Store(true)
		}
		return nil
	}
	specials, err := git.Check(w.Hash, e.typ, body.data, w.Admitted.For(e.id))
	if err != nil {
		return refuseObject(e.typ, e.id, err)
	}
	if w.isSmall() && body.unmap == nil {
		w.stored.Cache().Put(e.id, body.data)
	}
	// A base that is much larger would have more entries to take away than the tree has.
	if e.inherits = checkedBase != nil && len(checkedBase) <= 2*len(body.data); !e.inherits {
		checkedBase = nil
	}
	e.links.start = w.spool.Len()
	err = eachLink(w.Hash, e.typ, body.data, checkedBase, w.recordLink)
	// Special files are checked even if the base has them, since the base's checks may
	// have been waived.
	for i := 0; err == nil && i < len(specials); i++ {
		err = w.recordLink(link{id: specials[i].ID, typ: git.TypeBlob, special: specials[i].Special()})
	}
	e.links.end = w.spool.Len()
	return err
}

func (w *worker) recordLink(l link) error {
	_, err := w.spool.Write(l.append(w.Hash, w.buf[:0]))
	return err
}

// examineStream is examine for a blob that is still compressed.
func (w *worker) examineStream(e *entry, stream []byte) error {
	w.hasher.Start(e.typ, int64(e.size))
	if _, err := pack.InflateTo(cost.Writer(w.ctx, w.hasher), int64(e.size), stream); err != nil {
		return err
	}
	return w.identify(e)
}

// identify finishes the hash. An equal id among the live objects means equal content.
func (w *worker) identify(e *entry) error {
	id, collides := w.hasher.Finish()
	if collides {
		return refuse("the object at byte %d of the pack is part of a SHA-1 collision attack", e.start)
	}
	e.id, e.worker = id, w.number
	o, live, err := w.Live.First(e.id)
	if err != nil {
		return err
	}
	if live {
		e.live, e.depth = true, uint8(o.Depth)
		w.needs.add(e.id)
	}
	return w.step("Resolving objects", int(w.resolved.Add(1)), len(w.entries))
}

// A link is a claim by one object that another exists and has a type.
type link struct {
	id git.ID
	// typ is zero if any type will do.
	typ     git.Type
	special git.SpecialFile
	// nameBytes is the length of a tree entry's name.
	nameBytes uint16
	// removed marks an entry that only the base of a tree has. It is no claim, and serves to weigh the tree.
	removed bool
}

const (
	afterLinkIDBytes = 4
	removedBit       = 0x80
)

func (j *job) linkBytes() int { return j.Hash.Size() + afterLinkIDBytes }

func (l link) append(h git.Hash, dst []byte) []byte {
	if l.removed {
		l.typ |= removedBit
	}
	dst = append(h.Append(dst, l.id), byte(l.typ), byte(l.special))
	return binary.LittleEndian.AppendUint16(dst, l.nameBytes)
}

// linkAt decodes link number n of an entry. A commit's first is its tree.
func (p *sentPack) linkAt(e *entry, n int) link {
	b := p.spools[e.worker].Bytes()[e.links.start+int64(n*p.linkBytes()):]
	id, b := p.Hash.ID(b), b[p.Hash.Size():]
	typ := git.Type(b[0])
	return link{id, typ &^ removedBit, git.SpecialFile(b[1]), binary.LittleEndian.Uint16(b[2:]), typ&removedBit != 0}
}

func (p *sentPack) linkCount(e *entry) int { return int(e.links.end-e.links.start) / p.linkBytes() }

// eachLink calls fn for what an object names. For a tree it
// skips the entries shared with checkedBase, so that a change to one file of a
// thousand costs few lookups.
func eachLink(h git.Hash, t git.Type, body, checkedBase []byte, fn func(link) error) error {
	switch t {
	case git.TypeTree:
		return git.CompareTrees(h, checkedBase, body, func(old, e git.TreeEntry) (err error) {
			if old.Name != nil {
				err = fn(link{id: old.ID, typ: old.Mode.Type(), removed: true})
			}
			if err != nil || e.Name == nil {
				return err
			}
			return fn(link{id: e.ID, typ: e.Mode.Type(), nameBytes: uint16(min(len(e.Name), math.MaxUint16))})
		})
	case git.TypeCommit:
		commit, err := git.ParseCommit(body)
		if err == nil {
			err = fn(link{id: commit.Tree, typ: git.TypeTree})
		}
		for i := 0; err == nil && i < len(commit.Parents); i++ {
			err = fn(link{id: commit.Parents[i], typ: git.TypeCommit})
		}
		return err
	case git.TypeTag:
		tag, err := git.ParseTag(body)
		if err != nil {
			return err
		}
		return fn(link{id: tag.Object, typ: tag.Type})
	}
	return nil
}
