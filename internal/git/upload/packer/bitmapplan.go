package packer

import (
	"cmp"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

type place = history.Place

// A bitmapPlanner chooses the objects of a bitmapPlan. Each commit of the span adds
// its changes. That leaves out only what its parents have, and they are sent too or are on the
// client. Only a commit whose parents are left out needs its whole tree.
type bitmapPlanner struct {
	*lister
	places *history.Places
	// changes is room for those of one commit.
	changes         []history.Change
	send, clientHas history.Bitmap
	// replaced is what the changes replace. The client has it, unless it is sent.
	replaced history.Bitmap
	// known is the changes of the client's commits. A marker would take its trees for marked in full.
	known    history.Bitmap
	versions versions
	// commits counts those that are sent, and effort those of the client's that have been marked.
	commits, effort int
	// flood has the commits that are not yet marked: those of the span, and then the client's.
	flood *history.Flood
	// unstored is the commits of the span that no graph has. The first few are in parsed too, and so are read only once.
	unstored roaring.Bitmap
	parsed   map[place]*history.Commit
	// wholeTrees is those that must be marked in full, and edges the trees of the client's
	// commits that are next to the span.
	wholeTrees, edges []git.ID
	// held is all that is under the client's nearest trees, if the snapshot pack could tell. Those are then not marked.
	held idList
	// nearTop is what a filter of depth passes of those trees. It is nil unless that can give a base.
	nearTop history.Bitmap
}

func (j *job) bitmapPlan() (*bitmapPlan, error) {
	defer cost.Of(j.ctx).Release(planning)
	p, err := j.markPlaces()
	if err != nil {
		return nil, err
	}
	plan := &bitmapPlan{job: j, places: p.places, scanner: j.Objects.Scan(), send: roaring.FromDense(p.send, true)}
	plan.send.RunOptimize()
	// If a pack is swept under the answer, its index says which objects to take from the packs that have replaced it.
	if err := p.places.LoadIndexes(func(start, end place) bool { return plan.send.IntersectsWithInterval(uint64(start), uint64(end)) }); err != nil {
		return nil, err
	}
	return plan, p.chooseBases(plan)
}

// markPlaces works out what is to be sent. The caller must release the memory for planning.
func (j *job) markPlaces() (*bitmapPlanner, error) {
	places, err := j.Graph.Places()
	if err != nil {
		return nil, err
	}
	var sealed []*pack.File
	for _, s := range j.Segments {
		sealed = append(sealed, s.Files...)
	}
	places.NoteDistinct(sealed)
	n := places.Len()
	p := &bitmapPlanner{lister: j.newLister(n), places: places, parsed: make(map[place]*history.Commit)}
	if err := p.reserve(); err != nil {
		return nil, err
	}
	for _, m := range []*history.Bitmap{&p.send, &p.clientHas, &p.replaced, &p.known} {
		*m = history.NewBitmap(n)
	}
	for _, stage := range []func() error{p.markSpan, p.markWholeTrees, p.markClientHistory, p.applyFilter, p.dropCopies, p.addNamed, p.dropSealed} {
		if err := stage(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// unstoredEffort is how many times dearer a commit is to read if no graph has it.
const unstoredEffort = 64

// A planner keeps up to maxParsedCommits, of about parsedCommitBytes each.
const maxParsedCommits, parsedCommitBytes = 2048, 256

// planning is the purpose of the memory that is given back before the pack is written.
const planning = "planning"

// reserve covers the planner's bitmaps and lists, with room for those to double.
func (p *bitmapPlanner) reserve() error {
	const step = 64 << 10
	bytes := p.places.Len()*6/8 + 2*git.MaxIDBytes*(len(p.wholeTrees)+len(p.edges)) + 3*p.versions.heapBytes() + parsedCommitBytes*len(p.parsed)
	bytes += listedIDBytes * cap(p.held.ids)
	if p.Filter.depth > 0 {
		bytes += p.places.Len() / 8
	}
	return cost.Of(p.ctx).Reserve(planning, int64(bytes/step+1)*step)
}

// eachChange is [history.Graph.Changes] for any commit. It reports false if that has too many changes to list.
func (p *bitmapPlanner) eachChange(commit *history.Commit, withPrevious bool, visit func(history.Change)) (listed bool, err error) {
	if commit.Stored() {
		p.changes, listed, err = p.Graph.Changes(commit, withPrevious, p.changes)
		for _, c := range p.changes {
			visit(c)
		}
		return listed, err
	}
	found, listed, err := p.list(commit)
	for _, c := range found {
		placed := history.Change{Previous: history.Nowhere}
		if placed.At, err = p.places.Find(c.id); err == nil && withPrevious && !c.previous.IsZero() {
			placed.Previous, err = p.places.Find(c.previous)
		}
		if err != nil {
			return false, err
		}
		visit(placed)
	}
	return listed, err
}

func (p *bitmapPlanner) markSpan() (err error) {
	p.flood, err = p.Graph.Flood(p.Span, p.send, p.clientHas)
	for err == nil && p.flood.InSpan() {
		err = p.markNext()
	}
	if err != nil {
		return err
	}
	return p.addUnstored()
}

// addUnstored takes the commits that no graph has in the order of storage. Each delta then comes soon after its base, and each
// pack is read once. In the flood's order, every tree would be rebuilt from a chain of deltas that leads through the older packs.
func (p *bitmapPlanner) addUnstored() error {
	for at := range roaring.Values(&p.unstored) {
		commit, err := p.commitAt(place(at))
		if err == nil {
			err = p.addCommit(commit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *bitmapPlanner) commitAt(at place) (*history.Commit, error) {
	if commit := p.parsed[at]; commit != nil {
		return commit, nil
	}
	object, err := p.places.At(at)
	if err != nil {
		return nil, err
	}
	return p.Graph.Commit(object.ID)
}

// markNext marks the changes of the next commit, in send or in clientHas.
func (p *bitmapPlanner) markNext() error {
	s, isEdge, err := p.flood.Next()
	if err = cmp.Or(err, p.step(0)); err != nil {
		return err
	}
	stored := s.Stored()
	if !s.ClientHas && !stored && p.Filter.needsTrees() {
		at, err := p.places.Find(s.ID)
		p.unstored.Add(uint32(at))
		if len(p.parsed) < maxParsedCommits && len(s.Parents) <= 2 {
			p.parsed[at] = new(*s.Commit)
		}
		return err
	}
	if !s.ClientHas {
		return p.addCommit(s.Commit)
	}
	if isEdge {
		p.edges = append(p.edges, s.Tree)
	}
	p.effort++
	switch {
	case !p.Filter.needsTrees():
	case p.backfills() && p.Span.Shallow[s.ID]:
		_, err = p.eachChange(s.Commit, true, p.versions.add)
	case stored:
		_, err = p.eachChange(s.Commit, false, func(c history.Change) { p.known.Set(c.At) })
	default:
		p.effort += unstoredEffort
	}
	return err
}

func (p *bitmapPlanner) addCommit(commit *history.Commit) (err error) {
	p.commits++
	if !p.Filter.needsTrees() {
		return nil
	}
	listed := false
	if cut := len(commit.Parents) > 0 && p.Span.IsRoot(commit); !cut && p.Filter.depth == 0 {
		listed, err = p.eachChange(commit, !p.isFullClone(), p.addChange)
	}
	if !listed && err == nil && commit.Tree.IsZero() {
		commit, err = p.Graph.Commit(commit.ID)
	}
	if !listed && err == nil {
		p.wholeTrees = append(p.wholeTrees, commit.Tree)
	}
	if err == nil && p.commits%256 == 0 {
		err = p.reserve()
	}
	return err
}

func (p *bitmapPlanner) addChange(c history.Change) {
	p.send.Set(c.At)
	if c.Previous != history.Nowhere {
		p.replaced.Set(c.Previous)
		p.versions.add(c)
	}
}

// markWholeTrees marks those that the span needs, and those that are wanted by id. It first marks
// the nearest trees of the client, which are likely to have most of the same.
func (p *bitmapPlanner) markWholeTrees() error {
	if !p.Filter.needsTrees() {
		return nil
	}
	m := &marker{job: p.job, places: p.places, bitmap: p.clientHas, held: &p.held}
	trees, err := p.clientTrees()
	if err == nil {
		err = p.listHeld(trees)
	}
	for i := 0; i < len(trees) && err == nil; i++ {
		err = m.markTree(trees[i])
	}
	if err == nil && len(p.held.ids) > 0 {
		err = p.gatherTrees(m.last, p.wholeTrees)
	}
	m.bitmap = slices.Clone(p.clientHas)
	if p.Filter.depth > 0 {
		m.depthLimit, m.depths = int(min(p.Filter.depth, math.MaxInt32)), map[git.ID]int{}
		if err == nil && p.Thin && len(trees) > 0 {
			err = p.markNearTop(trees, m.depthLimit)
		}
	}
	if !p.isFullClone() {
		m.marked = p.addVersion
	}
	for i := 0; i < len(p.wholeTrees) && err == nil; i++ {
		err = m.markTree(p.wholeTrees[i])
	}
	for _, object := range p.Named {
		if object.Type == git.TypeTree && err == nil {
			err = m.descend(comparison{tree: object.ID}, -1) // As in Git, depth is counted from its entries.
		}
	}
	p.send.Add(m.bitmap)
	return cmp.Or(err, p.markHeld())
}

func (p *bitmapPlanner) markNearTop(trees []git.ID, depth int) (err error) {
	p.nearTop = history.NewBitmap(p.places.Len())
	m := &marker{job: p.job, places: p.places, bitmap: p.nearTop, held: &idList{}, depthLimit: depth, depths: map[git.ID]int{}}
	for i := 0; i < len(trees) && err == nil; i++ {
		err = m.markTree(trees[i])
	}
	return err
}

func (p *bitmapPlanner) addVersion(at place, like git.ID) error {
	if like.IsZero() {
		return nil
	}
	other, err := p.places.Find(like)
	p.versions.add(history.Change{At: other, Previous: at})
	return err
}

// clientTrees returns those that are worth marking. Where the span is cut off from the
// client's commits it has no edges, so the haves' trees are used too.
func (p *bitmapPlanner) clientTrees() ([]git.ID, error) {
	if len(p.wholeTrees) == 0 && !p.backfills() {
		return nil, nil
	}
	trees, err := p.treesBeyondCut()
	return slices.Concat(p.edges, trees), err
}

// treesBeyondCut returns those of all the haves, if history is cut. The edges then do not show which of them lie behind the span.
func (j *job) treesBeyondCut() (trees []git.ID, _ error) {
	if len(j.Span.Shallow)+len(j.Span.Cut) > 0 {
		for _, id := range j.Span.Haves {
			commit, err := j.Graph.Commit(id)
			if err != nil {
				return nil, err
			}
			trees = append(trees, commit.Tree)
		}
	}
	return trees, nil
}

// markClientHistory adds to clientHas, and takes it out of send. It goes through at least as many of the client's
// commits as it is sent. What lies further back may be sent again.
func (p *bitmapPlanner) markClientHistory() (err error) {
	for err == nil && p.effort < p.commits && !p.flood.Done() {
		err = p.markNext()
	}
	p.clientHas.Add(p.known)
	p.known = p.clientHas
	p.send.Subtract(p.clientHas)
	p.replaced.Subtract(p.send)
	p.clientHas.Add(p.replaced)
	return err
}

// seek goes further back for a base that the client may have, for about as long as it would take to make its delta anew.
func (p *bitmapPlanner) seek(base place, delta pack.Object) (err error) {
	limit := p.effort + commitsPerRebuild + int(delta.Size*int64(delta.Depth)/rebuiltBytesPerCommit)
	for err == nil && p.effort < limit && !p.flood.Done() && !p.clientHas.Has(base) {
		err = p.markNext()
	}
	return err
}

// applyFilter unmarks what the filter leaves out, wanted commits aside.
func (p *bitmapPlanner) applyFilter() error {
	if p.Filter.omitted == 0 && p.Filter.blobBytes == 0 {
		return nil
	}
	var wants idList
	for _, id := range p.Span.Wants {
		wants.add(id)
	}
	for at := range p.send.All() {
		object, err := p.places.At(at)
		if err == nil {
			err = p.step(0)
		}
		if err != nil {
			return err
		}
		if !p.Filter.passes(object.Type, object.Size) && (object.Type != git.TypeCommit || !wants.has(object.ID)) {
			p.send.Clear(at)
		}
	}
	return nil
}

// addNamed adds what is sent whatever the filter says: the objects wanted by id,
// and the tags that point into the pack.
func (p *bitmapPlanner) addNamed() error {
	add := func(id git.ID) error {
		at, err := p.places.Find(id)
		if err == nil {
			p.send.Set(at)
			p.clientHas.Clear(at)
		}
		return err
	}
	for _, object := range p.Named {
		if err := add(object.ID); err != nil {
			return err
		}
	}
	for _, tag := range p.Tags {
		at, err := p.places.Find(tag.Target)
		if err == nil && p.send.Has(at) {
			err = p.followTag(tag.ID, add)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
