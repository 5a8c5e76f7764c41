package rewrite

import (
	"bytes"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A copy may leave out the base of a delta, which is then an orphan. Git rests all versions of a growing file on the newest,
// so to make each orphan whole could multiply a repository. Instead it becomes a delta on the nearest object that the copy can
// use: one further down its own chain, or an earlier orphan of that chain. Only the first orphan takes in the bytes that were left out, as their heir.

const (
	// maxLineages bounds a copy's memory, at about 200 bytes each.
	maxLineages = 1 << 17
	// maxLostLinks bounds the walk down one chain, each step of which counts as linkWorkBytes.
	maxLostLinks  = 20 * pack.MaxDepth
	linkWorkBytes = 4 << 10
	// Orphans rest on each other up to maxOrphanDepth, which leaves room for the deltas that rest on them.
	maxOrphanDepth = pack.MaxDepth / 4
	// A lost link is heavy if it has a part in heavyShare of the bytes of them all.
	heavyShare = 8
)

// A lineage is the objects on which the orphans of a lost link may rest. Any may be zero.
type lineage struct {
	// anchor is where the chain goes on, or else its first orphan. Heir is the last orphan that grew.
	anchor, heir, latest git.ID
}

// A copier writes the entries of a Verbatim job.
type copier struct {
	*plan
	to       *pack.Writer
	scanner  *pack.Scanner
	lineages map[git.ID]lineage
	encoder  pack.Encoder
	stream   bytes.Buffer
}

// usable returns an object with its depth, if the next entry may rest on it.
func (c *copier) usable(id git.ID) (_ pack.Object, ok bool, _ error) {
	if depth, written := c.to.Depth(id); written {
		return pack.Object{ID: id, Depth: depth}, true, nil
	}
	o, ok, err := c.Before.First(id)
	if ok || err != nil || c.Coming == nil {
		return o, ok, err
	}
	if ok, err = c.Coming(id); !ok || err != nil {
		return o, false, err
	}
	return c.Source.First(id)
}

// trace follows a chain from a base that is not usable. It returns the links that no earlier orphan has met, and what may be used in their place.
func (c *copier) trace(id git.ID) (lost []pack.Object, _ lineage, _ error) {
	for len(lost) < maxLostLinks {
		if known, ok := c.lineages[id]; ok {
			return lost, known, nil
		}
		for _, other := range []git.ID{id, c.Heirs[id]} {
			if other.IsZero() {
				continue
			}
			if _, ok, err := c.usable(other); ok || err != nil {
				return lost, lineage{anchor: other}, err
			}
		}
		link, err := c.Source.Oldest(id)
		if err == nil {
			err = c.Budget.Work(linkWorkBytes)
		}
		if lost = append(lost, link); err != nil || link.Depth == 0 {
			return lost, lineage{}, err
		}
		e, err := c.Source.Entry(link)
		if err != nil || !e.IsDelta() {
			return lost, lineage{}, err
		}
		id = e.BaseID
	}
	return lost, lineage{}, nil
}

// copyOrphan writes an object whose entry, e, is a delta on a base that is not usable.
func (c *copier) copyOrphan(o pack.Object, e pack.Entry) error {
	lost, kin, err := c.trace(e.BaseID)
	if err != nil {
		return err
	}
	var lostBytes int64
	for _, link := range lost {
		lostBytes += link.Length
	}
	heavy := slices.DeleteFunc(slices.Clone(lost), func(link pack.Object) bool { return link.Length*heavyShare < lostBytes })
	hasRoom := len(c.lineages) < maxLineages
	if hasRoom { // Otherwise the next orphan would be allowed the same bytes again.
		for _, link := range heavy {
			c.allow(link.Length)
		}
	}
	body, err := c.Source.Body(o)
	if err != nil {
		return err
	}
	usualBytes := int(2*e.Size) + smallDeltaBytes
	base, delta, err := c.bestDelta(o, body, usualBytes, kin.anchor, kin.heir, kin.latest)
	if err != nil {
		return err
	}
	if delta == nil {
		err = c.to.Add(o, body)
	} else {
		err = c.to.AddDelta(o, base, int64(len(delta)), c.stream.Bytes())
	}
	if delta == nil || len(delta) > usualBytes {
		kin.heir = o.ID
		for i := 0; i < len(heavy) && c.OnHeir != nil; i++ {
			c.OnHeir(heavy[i], o.ID)
		}
	}
	if kin.anchor.IsZero() {
		kin.anchor = o.ID
	}
	if delta == nil || base.Depth+1 < maxOrphanDepth {
		kin.latest = o.ID
	}
	if _, known := c.lineages[e.BaseID]; hasRoom || known {
		c.lineages[e.BaseID] = kin
	}
	if hasRoom && len(lost) > 0 {
		for _, link := range append(heavy, lost[len(lost)-1]) {
			c.lineages[link.ID] = kin
		}
	}
	return err
}

// restOnHeir writes an object as a delta on its heir, if that is shorter than its entry.
func (c *copier) restOnHeir(o pack.Object, heir git.ID) (done bool, _ error) {
	c.allow(o.Length)
	if _, ok, err := c.usable(heir); !ok || o.Size > pack.MaxDeltaBytes {
		return false, err
	}
	body, err := c.Source.Body(o)
	if err != nil {
		return false, err
	}
	base, delta, err := c.bestDelta(o, body, 0, heir)
	if delta == nil || int64(c.stream.Len()+o.ID.Hash().Size()) >= o.Length {
		return false, err
	}
	return true, c.to.AddDelta(o, base, int64(len(delta)), c.stream.Bytes())
}

// bestDelta returns the shortest delta on some objects, or the first of up to enoughBytes, and leaves its zlib stream in c.stream. It is nil if none is worth having.
func (c *copier) bestDelta(o pack.Object, body []byte, enoughBytes int, candidates ...git.ID) (base pack.Object, best []byte, _ error) {
	limit := len(body)*3/4 - o.ID.Hash().Size()
	for i, id := range candidates {
		if id.IsZero() || slices.Contains(candidates[:i], id) || o.Type == git.TypeCommit || limit <= 0 || (best != nil && len(best) <= enoughBytes) {
			continue
		}
		on, ok, err := c.usable(id)
		var other []byte
		if ok {
			_, other, err = c.Source.Read(id)
		}
		if err != nil {
			return base, nil, err
		}
		if !ok || on.Depth >= pack.MaxDepth || len(other) > pack.MaxDeltaBytes || len(body) < len(other)/pack.MaxShrinkage {
			continue
		}
		if delta := c.encoder.Delta(other, body, limit); delta != nil {
			base, best, limit = on, bytes.Clone(delta), len(delta)
		}
	}
	if best == nil {
		return base, nil, nil
	}
	c.stream.Reset()
	if err := pack.Deflate(&c.stream, best); err != nil {
		return base, nil, err
	}
	return base, best, nil
}
