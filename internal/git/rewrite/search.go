package rewrite

import (
	"bytes"
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// window is how many of the objects before it, in the order of the search, an object is
	// compared with. A path's first version is also compared with that many other paths' first.
	window = 8
	// An object over wideSearchBytes is compared only with its previous and next versions, and its base's heir.
	wideSearchBytes = 1 << 20
	// A smaller object is left to the wide search, since each heir takes memory.
	minHeirBytes = 8 << 10
	// Below minMediaBytes, even text may not compress.
	minMediaBytes = 512
	// A delta of smallDeltaBytes is about the least that a change takes, and ends a search.
	smallDeltaBytes = 48
)

// keepDeltas keeps each stored delta that suits. It goes in the order of the list, so the
// chains that it keeps lead backwards, and have no cycle.
func (p *plan) keepDeltas() error {
	for i := range p.nodes {
		if err := p.keep(number(i+1), false); err != nil {
			return err
		}
	}
	return nil
}

// keep keeps the stored delta of n, which has no base yet, if it can and if it suits or is to be kept anyway.
func (p *plan) keep(n number, anyway bool) error {
	o, err := p.form(n)
	if err != nil || o.Depth == 0 || o.IsEmptyDelta() {
		return err
	}
	e, err := o.Entry()
	if err != nil {
		return err
	}
	at := p.node(n)
	room := pack.MaxDepth - int(at.height)
	if base := p.find(e.BaseID); base != 0 && base < n {
		at.onLargeBlob = p.node(base).onLargeBlob
		if depth, through := p.depth(base, n); !through && depth < room && (anyway || at.onLargeBlob || p.suits(n, base)) {
			at.kept = true
			p.attach(n, base)
		}
		return nil
	}
	base, ok, err := p.Before.First(e.BaseID)
	// Merges go round large blobs, so a whole copy of the newest version would stay beside that one.
	at.onLargeBlob = ok && base.IsLargeBlob()
	if ok && base.Depth < room && (anyway || at.onLargeBlob || at.class != inNewestTree) {
		at.kept, at.thinDepth = true, uint8(base.Depth+1)
	}
	return err
}

// suits reports whether n should stay a delta on base.
func (p *plan) suits(n, base number) bool {
	at, on := p.node(n), p.node(base)
	if !p.Reverse || at.class != onDefaultBranch || on.class != onDefaultBranch || at.typ == git.TypeCommit {
		return on.class <= at.class
	}
	// Where history forks, a version has several successors, and only one of them can be its base.
	isOtherSuccessor := at.previous == p.id(base) && on.next != n && at.next == 0
	return on.path != at.path || on.born > at.born || isOtherSuccessor
}

// depth returns the length of n's chain so far, and whether the chain passes through other.
func (p *plan) depth(n, other number) (depth int, through bool) {
	for ; n != other && depth <= pack.MaxDepth; depth++ {
		at := p.node(n)
		if at.base == 0 {
			return depth + int(at.thinDepth), false
		}
		n = at.base
	}
	return depth, true
}

func (p *plan) attach(n, base number) {
	p.node(n).base = base
	for at := p.node(n); at.base != 0 && at.height < pack.MaxDepth && p.node(at.base).height <= at.height; at = p.node(at.base) {
		p.node(at.base).height = at.height + 1
	}
}

// A searcher goes through the objects path by path, and in each path from the version that is
// to be whole to those that are to be deepest.
type searcher struct {
	*plan
	encoder pack.Encoder
	// heads is the first versions of the latest paths.
	heads []number
	// anchor is the last shallow object that rests on none in its window. When a chain has grown
	// too long, the next begins with a delta on the anchor, where it would otherwise begin whole.
	anchor number
	// heirs has, for a stored base, a large delta on it that is now whole. The base and its other deltas may rest on that.
	heirs  map[git.ID]number
	best   []byte
	stream bytes.Buffer
}

func (p *plan) search() error {
	p.sortByPath()
	s := searcher{plan: p, heirs: map[git.ID]number{}}
	var candidates []number
	done := cost.Tally(p.ctx, "objects searched", len(p.order))
	for i, n := range p.order {
		done.Add(1)
		at, recent := p.node(n), p.order[max(0, i-window):i]
		isHead := i == 0 || p.node(p.order[i-1]).path != at.path
		if !at.kept && p.isSpent() {
			if err := p.keep(n, true); err != nil {
				return err
			}
		}
		if !at.kept {
			candidates = append(candidates[:0], recent...)
			if isHead {
				candidates = append(candidates, s.heads...)
			} else {
				candidates = slices.Insert(candidates, 0, s.heads[len(s.heads)-1], s.anchor)
			}
			slices.Reverse(candidates)
			if err := s.improve(n, candidates); err != nil {
				return err
			}
		}
		if isHead {
			s.heads = append(s.heads[max(0, len(s.heads)+1-window):], n)
		}
		if depth, _ := p.depth(n, 0); depth < pack.MaxDepth/2 && !slices.Contains(recent, at.base) {
			s.anchor = n
		}
	}
	return nil
}

// sortByPath puts the paths of one name in the order of their first versions, so that a file
// that was moved continues its history.
func (p *plan) sortByPath() {
	version := func(n *node) uint64 {
		if p.Reverse && n.class != elsewhere {
			return uint64(n.class)<<32 | uint64(^n.born)
		}
		return uint64(n.class)<<32 | uint64(n.born)
	}
	p.sort(func(n *node) [2]uint64 { return [2]uint64{uint64(n.typ)<<32 | uint64(n.path), version(n)} })
	// From here on, path is a number that sorts as the path's first version does.
	var last, head node
	for _, n := range p.order {
		at := p.node(n)
		if at.typ != last.typ || at.path != last.path {
			head = *at
		}
		last = *at
		at.suffix, at.path = head.suffix, uint32(head.class)<<30|uint32(version(&head))&(1<<30-1)
	}
	p.sort(func(n *node) [2]uint64 {
		return [2]uint64{uint64(n.typ)<<32 | uint64(n.suffix), uint64(n.path)<<32 | uint64(n.class)<<30 | version(n)&(1<<30-1)}
	})
}

// A choice is the best base so far for one object. Its delta is searcher.best.
type choice struct {
	pack.Object
	number number
	body   []byte
	// A delta must be shorter than limit, on a base of this depth.
	limit, depth int
	found        bool
	base         number
}

// improve gives n, which has no base, the best among its neighbouring versions and others.
func (s *searcher) improve(n number, others []number) error {
	o, err := s.form(n)
	if err != nil || (o.IsLargeBlob() && o.File.Settled) {
		return err
	}
	at, c := s.node(n), choice{Object: o, number: n}
	isSettled := o.Depth == 0 && s.Searched[o.File]
	candidates := []number{at.next}
	if previous := s.find(at.previous); previous != 0 && s.node(previous).next != n {
		candidates = append(candidates, previous)
	}
	// Media and archives, which do not compress, are seldom like any other file.
	isMedia := o.Depth == 0 && o.Type == git.TypeBlob && o.Length > max(o.Size-o.Size/16, minMediaBytes)
	// Deltas would save a twentieth of the commits' bytes, and slow every walk.
	if o.Size <= wideSearchBytes && !isMedia && o.Type != git.TypeCommit {
		candidates = append(candidates, others...)
	}
	lost, err := largeDeltaBase(o)
	if err != nil {
		return err
	}
	candidates = append(candidates, s.heirs[lost])
	if err := cmp.Or(s.tryEach(&c, candidates, isSettled), s.tryEach(&c, []number{s.heirs[o.ID]}, false)); err != nil {
		return err
	}
	if !isSettled && at.class != inNewestTree && !at.previous.IsZero() && s.find(at.previous) == 0 {
		form, ok, err := s.Before.First(at.previous)
		if ok {
			err = s.try(&c, form, 0, form.Depth)
		}
		if err != nil {
			return err
		}
	}
	if !c.found && !lost.IsZero() {
		s.heirs[lost] = n
	}
	return s.adopt(&c)
}

// tryEach tries those candidates on which the object may rest.
func (s *searcher) tryEach(c *choice, candidates []number, isSettled bool) error {
	at := s.node(c.number)
	for i, base := range candidates {
		if base == 0 || slices.Contains(candidates[:i], base) {
			continue
		}
		on := s.node(base)
		if on.typ != at.typ || on.class > at.class || (isSettled && on.file == at.file && at.next == 0) {
			continue
		}
		depth, through := s.depth(base, c.number)
		if through {
			continue
		}
		form, err := s.form(base)
		if err == nil {
			err = s.try(c, form, base, depth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// largeDeltaBase returns the stored base of an object that is worth having an heir, or zero.
func largeDeltaBase(o pack.Object) (git.ID, error) {
	if o.Size < minHeirBytes || o.Depth == 0 {
		return git.ID{}, nil
	}
	e, err := o.Entry()
	return e.BaseID, err
}

// try compares the object with a base at some depth, which is number n or else is in an earlier pack.
func (s *searcher) try(c *choice, base pack.Object, n number, depth int) (err error) {
	room := pack.MaxDepth - int(s.node(c.number).height)
	if s.hasReadEnough() || depth >= room || max(c.Size, base.Size) > pack.MaxDeltaBytes || (c.found && c.limit <= smallDeltaBytes) {
		return nil
	}
	if c.body == nil {
		if c.body, err = s.Source.Body(c.Object); err != nil {
			return err
		}
		c.limit = len(c.body)*3/4 - c.ID.Hash().Size()
	}
	// A deeper base leaves less room for later versions, so its delta has to be shorter.
	limit := c.limit * (room + window - depth) / (room + window - c.depth)
	if limit <= 0 || c.Size-base.Size >= int64(limit) || c.Size < base.Size/pack.MaxShrinkage {
		return nil
	}
	body, err := s.Source.Body(base)
	if err != nil {
		return err
	}
	if delta := s.encoder.Delta(body, c.body, limit); delta != nil {
		s.best = append(s.best[:0], delta...)
		c.found, c.base, c.depth, c.limit = true, n, depth, len(delta)
	}
	return nil
}

// adopt makes the object's new entry, unless the stored one is whole and no longer.
func (s *searcher) adopt(c *choice) (err error) {
	data := s.best
	switch {
	case !c.found && c.Depth == 0:
		return nil
	case !c.found:
		if data, err = s.Source.Body(c.Object); err != nil {
			return err
		}
	}
	s.stream.Reset()
	if err := pack.Deflate(&s.stream, data); err != nil || (c.Depth == 0 && int64(s.stream.Len()+c.ID.Hash().Size()) >= c.Length) {
		return err
	}
	at := s.node(c.number)
	at.start, at.length, at.size = s.spool.Len(), uint32(s.stream.Len()), uint32(len(data))
	if c.found && c.base == 0 {
		at.thinDepth = uint8(c.depth + 1)
	}
	s.attach(c.number, c.base)
	_, err = s.entries.Write(s.stream.Bytes())
	return err
}
