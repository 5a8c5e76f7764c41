package land

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

// A file is followed through up to maxTracedCommits since a source's last landing.
// One landing reads maxTracedBytes for that, and no object of over maxTracedObjectBytes.
const (
	maxTracedCommits     = 1 << 14
	maxTracedBytes       = 256 << 20
	maxTracedObjectBytes = 16 << 20
)

// A move is what one landing did to its branch. The zero value stands for no landing.
type move struct {
	old, new git.ID
	position wal.Position
}

// moves has the last landing of each source.
type moves map[git.ID]move

// note must be given the landings of one position in order.
func (all moves) note(source git.ID, m move) {
	if !source.IsZero() && m.old != m.new && all[source].position <= m.position {
		all[source] = m
	}
}

// noteEvent returns the value that the branch had before it, or zero.
func (all moves) noteEvent(e wal.Event, branch string) git.ID {
	i := slices.IndexFunc(e.Updates, func(u wal.Update) bool { return u.Name == branch })
	if i < 0 {
		return git.ID{}
	}
	old := e.Updates[i].Old
	for _, l := range e.Landed {
		all.note(l.Source, move{old, l.New, e.Position})
		old = l.New
	}
	return e.Updates[i].Old
}

// A ledger is the landings on a branch between two positions. A line keeps one, so that each event is read once, and
// none from before the oldest merge base that anyone has asked about.
type ledger struct {
	moves          moves
	after, through wal.Position
	// level is that of the branch's value at after.
	level uint32
}

// A chronicle reads the events of one branch, as of one state.
type chronicle struct {
	branch       string
	oldest, last wal.Position
	// between yields the newest first.
	between func(after, through wal.Position) iter.Seq2[wal.Event, error]
	levelOf func(git.ID) (uint32, error)
}

// beyond returns what a ledger lacks of the landings since the branch was at a level, with the bounds that it would then have.
func (c chronicle) beyond(ctx context.Context, known ledger, level uint32) (ledger, error) {
	more := known
	more.moves = moves{}
	pay := func(err error) error {
		return cmp.Or(err, cost.Of(ctx).Reserve(linePurpose, int64(len(more.moves)*moveWeight*commitBytes)), cost.Check(ctx))
	}
	if known.through < c.last {
		more.through = c.last
		for e, err := range c.between(max(known.through, c.oldest), c.last) {
			if err := pay(err); err != nil {
				return more, err
			}
			more.moves.noteEvent(e, c.branch)
		}
	}
	if known.level <= level || known.after <= c.oldest {
		return more, nil
	}
	for e, err := range c.between(c.oldest, known.after) {
		if err := pay(err); err != nil {
			return more, err
		}
		more.after = e.Position - 1
		if more.level, err = c.levelOf(more.moves.noteEvent(e, c.branch)); err != nil || more.level <= level {
			return more, err
		}
	}
	more.after = c.oldest
	return more, nil
}

// lastLanding returns that of a source since the branch was at a level.
func (l *line) lastLanding(ctx context.Context, c chronicle, source git.ID, level uint32) (move, error) {
	fresh := ledger{moves: moves{}, after: c.last, through: c.last, level: math.MaxUint32}
	l.lock(ctx)
	if l.landed.moves == nil {
		l.landed = fresh
	}
	known := l.landed
	isAhead := known.after > c.last || known.moves[source].position > c.last
	l.unlock()
	if isAhead {
		own, err := c.beyond(ctx, fresh, level)
		return own.moves[source], err
	}
	more, err := c.beyond(ctx, known, level)
	if err != nil {
		return move{}, err
	}
	l.lock(ctx)
	defer l.unlock()
	kept, before := &l.landed, len(l.landed.moves)
	for id, m := range more.moves {
		kept.moves.note(id, m)
	}
	l.commits.Add(int64(moveWeight * (len(kept.moves) - before)))
	kept.through = max(kept.through, more.through)
	if more.after < kept.after {
		kept.after, kept.level = more.after, more.level
	}
	return kept.moves[source], nil
}

// A sourcePast is the [merge.Past] of one source.
type sourcePast struct {
	*stack
	source git.ID
	// base is where it left the branch.
	base git.ID
	// retained is the result of [sourcePast.anyLanding], once there is one.
	retained *move
	// flat, unless nil, returns the source under which a large squash would have been logged.
	flat func() (git.ID, error)
	// expired returns the result of [sourcePast.expiredLanding].
	expired func() (move, error)

	readBytes int
}

// anyLanding returns the last that the stack or the retained events show.
func (p *sourcePast) anyLanding() (move, error) {
	if m, stacked := p.sources[p.source]; stacked {
		return m, nil
	}
	if p.retained != nil {
		return *p.retained, nil
	}
	found := moves{}
	for e, err := range history.Find(p.ctx, p.snapshot.State, p.snapshot.ReadFile, 0, []history.Departure{{Ref: p.branch, From: p.source}}) {
		if err != nil {
			return move{}, err
		}
		found.noteEvent(e, p.branch)
		// If it changed nothing, or was pushed, that is all that is known.
		found[p.source] = cmp.Or(found[p.source], move{position: e.Position})
	}
	last := found[p.source]
	p.retained = &last
	return last, nil
}

// recentLanding is anyLanding since the base, which takes little reading.
func (p *sourcePast) recentLanding(source git.ID) (move, error) {
	if m, stacked := p.sources[source]; stacked || p.merged[p.base] {
		return m, nil
	}
	line, err := p.line()
	if err != nil {
		return move{}, err
	}
	level, err := p.levelOf(p.base)
	if err != nil {
		return move{}, err
	}
	s := p.snapshot
	c := chronicle{branch: p.branch, oldest: history.Oldest(s.State), last: s.Position, levelOf: p.levelOf}
	c.between = func(after, through wal.Position) iter.Seq2[wal.Event, error] {
		q := history.Query{After: after, Through: through, Refs: history.NamesIn(history.Exactly(p.branch)), Backward: true}
		return history.Select(p.ctx, s.State, s.ReadFile, q)
	}
	return line.lastLanding(p.ctx, c, source, level)
}

// levelOf returns the highest for a commit that is not stored.
func (p *sourcePast) levelOf(id git.ID) (uint32, error) {
	o, stored, err := p.stored.Find(id)
	if !stored {
		return math.MaxUint32, err
	}
	return o.Level, nil
}

// Texts implements [merge.Past].
func (p *sourcePast) Texts(path string, thorough bool) (iter.Seq2[[]byte, error], error) {
	m, err := p.recentLanding(p.source)
	if err == nil && m == (move{}) && p.flat != nil {
		var flat git.ID
		if flat, err = p.flat(); err == nil {
			m, err = p.recentLanding(flat)
		}
	}
	if err == nil && m == (move{}) && thorough {
		m, err = p.anyLanding()
	}
	if err == nil && m == (move{}) {
		m, err = p.expired()
	}
	if err != nil || m == (move{}) {
		return nil, err
	}
	return func(yield func([]byte, error) bool) {
		blobs, err := p.versions(m, path)
		if err != nil {
			yield(nil, err)
		}
		for _, id := range blobs {
			if !yield(p.read(id)) {
				return
			}
		}
	}, nil
}

// versions returns the blobs at a path, from before a landing to the stack's tip.
func (p *sourcePast) versions(m move, path string) (blobs []git.ID, _ error) {
	if has, err := p.has(m.new); !has {
		return nil, cmp.Or(err, merge.ErrRewritten)
	}
	file := tracedFile{p, path, map[git.ID]git.ID{}}
	commits, err := p.pathTo(m.new, file)
	if err != nil {
		return nil, err
	}
	for _, id := range commits {
		blob, err := file.at(id)
		if err != nil {
			return nil, err
		}
		blobs = append(blobs, blob)
	}
	before, err := p.blobAt(m.old, path)
	if err != nil || blobs[0].IsZero() { // It had another name.
		return nil, cmp.Or(err, merge.ErrUntraced)
	}
	return slices.Insert(slices.Compact(blobs), 0, before), nil
}

// A tracedFile remembers which blob each commit has at a path.
type tracedFile struct {
	past  *sourcePast
	path  string
	blobs map[git.ID]git.ID
}

func (f tracedFile) at(commit git.ID) (blob git.ID, err error) {
	blob, known := f.blobs[commit]
	if !known {
		if blob, err = f.past.blobAt(commit, f.path); err == nil {
			f.blobs[commit] = blob
		}
	}
	return blob, err
}

// originFirst orders a commit's parents. As in git log, a merge has the file from the first that has the same version.
func (f tracedFile) originFirst(commit git.ID, parents []git.ID) ([]git.ID, error) {
	if len(parents) < 2 {
		return parents, nil
	}
	for i, parent := range parents {
		own, errOwn := f.at(commit)
		theirs, errTheirs := f.at(parent)
		if err := cmp.Or(errOwn, errTheirs); err != nil || own == theirs {
			return slices.Concat(parents[i:i+1], parents[:i], parents[i+1:]), err
		}
	}
	return parents, nil
}

// pathTo returns a chain of commits from one in the stack's history up to its tip. It keeps to those that the file came by where it can.
func (p *sourcePast) pathTo(target git.ID, file tracedFile) (chain []git.ID, _ error) {
	floor, err := p.levelOf(target)
	if err != nil {
		return nil, err
	}
	type edge struct{ id, child git.ID }
	children := map[git.ID]git.ID{}
	for next := []edge{{id: p.tip.id}}; len(next) > 0 && len(children) < maxTracedCommits; {
		e := next[len(next)-1]
		next = next[:len(next)-1]
		if _, seen := children[e.id]; seen {
			continue
		}
		children[e.id] = e.child
		if e.id == target {
			for id := target; !id.IsZero(); id = children[id] {
				chain = append(chain, id)
			}
			return chain, nil
		}
		level, err := p.levelOf(e.id)
		c, unread := p.commit(e.id)
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		if level > floor || p.merged[e.id] {
			parents, err := file.originFirst(e.id, c.Parents)
			if err != nil {
				return nil, err
			}
			for _, parent := range slices.Backward(parents) {
				next = append(next, edge{parent, e.id})
			}
		}
		if len(next) > maxTracedCommits {
			break
		}
	}
	return nil, merge.ErrUntraced
}

func (p *sourcePast) commit(id git.ID) (git.Commit, error) {
	body, err := p.read(id)
	if err != nil {
		return git.Commit{}, err
	}
	return git.ParseCommit(body)
}

// blobAt returns zero if the commit has no such file.
func (p *sourcePast) blobAt(commit git.ID, path string) (git.ID, error) {
	c, err := p.commit(commit)
	found := git.TreeEntry{Mode: git.ModeTree, ID: c.Tree}
	for name := range strings.SplitSeq(path, "/") {
		if err != nil || found.Mode.Type() != git.TypeTree {
			return git.ID{}, err
		}
		var body []byte
		body, err = p.read(found.ID)
		found = git.TreeEntry{Mode: git.ModeFile}
		for it := git.IterTree(body); found.ID.IsZero() && it.Next(); {
			if string(it.Entry.Name) == name {
				found = it.Entry
			}
		}
	}
	if found.Mode.Type() != git.TypeBlob {
		return git.ID{}, err
	}
	return found.ID, err
}

// read returns nothing for zero. Unlike a draft's, what it returns is soon dropped, so its memory does not add up.
func (p *sourcePast) read(id git.ID) ([]byte, error) {
	if o, stacked := p.added[id]; stacked || id.IsZero() {
		return o.body, nil
	}
	const heldAtOnce = 5 // Two texts of the change, the two latest, and a merge.
	o, err := p.stored.Get(id)
	if o.Size > maxTracedObjectBytes || p.readBytes > maxTracedBytes {
		return nil, merge.ErrUntraced
	}
	if err := cmp.Or(err, cost.Of(p.ctx).Reserve(linePurpose, heldAtOnce*o.Size), cost.Check(p.ctx)); err != nil {
		return nil, err
	}
	body, err := p.stored.Body(o)
	p.readBytes += len(body)
	return body, err
}
