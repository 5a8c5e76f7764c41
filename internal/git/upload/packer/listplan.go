package packer

import (
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// The bounds on a listPlan, which keep it to a few tens of megabytes.
const (
	maxPlanCommits = 10_000
	maxPlanChanges = 100_000
	maxPlanObjects = 1 << 20
)

// maxStoredCommits is how many commits of the stored graph make a bitmapPlan the cheaper one.
const maxStoredCommits = 64

// MinCheckoutBlobs is how many blobs must be wanted by id for the snapshot pack to be worth reading.
const MinCheckoutBlobs = 16

var errTooLarge = errors.New("too large for a plan")

// A listPlan lists the objects of a pack: first the snapshot, if there is one, and
// then each commit, oldest first, followed by what it changed.
type listPlan struct {
	*job
	// kept is the part of the snapshot that the snapshot pack has, and idList is the rest.
	kept *selection
	idList
	snapshotLen int // of the list
	// previous holds, for each later id of the list, the object that it replaced or
	// zero. Each is under a commit that the client has or is sent.
	previous []git.ID
	// edges is the trees of the client's commits that are next to the span.
	edges idList
}

func (j *job) listPlan() (*listPlan, error) {
	commits, err := j.spanCommits()
	if err != nil {
		return nil, err
	}
	fill := func(p *listPlan) error { return p.fill(commits) }
	if j.isCheckout() {
		return j.filledPlan(true, Filter{}, fill) // No filter applies to what is wanted by id.
	}
	return j.filledPlan(j.startsWithSnapshot(commits), j.Filter, fill)
}

// filledPlan has a plan filled, and again without the snapshot pack if that is damaged. The filter is that of the selection.
func (j *job) filledPlan(usesSnapshot bool, filter Filter, fill func(*listPlan) error) (_ *listPlan, err error) {
	j.rereads = pack.NewRereads(j.Objects)
	p := &listPlan{job: j}
	var file Snapshot
	if usesSnapshot && j.Snapshot != nil {
		file = j.Snapshot()
		p.kept = newSelection(file, filter)
	}
	if err = fill(p); !p.kept.isSound() {
		p = &listPlan{job: j}
		err = fill(p)
	}
	if err == nil && file.Used != nil && p.kept.len() > 0 {
		file.Used()
	}
	return p, err
}

func (j *job) startsWithSnapshot(commits []*history.Commit) bool {
	return len(commits) > 0 && len(j.Span.Haves) == 0 && j.Filter.needsTrees()
}

// isCheckout reports whether a partial clone is asking for the files of a working tree. In a long
// history they lie a few to each block of the stored packs, and side by side in the snapshot pack.
func (j *job) isCheckout() bool {
	isOther := func(n Named) bool { return n.Type != git.TypeBlob }
	return len(j.Span.Wants) == 0 && len(j.Named) >= MinCheckoutBlobs && !slices.ContainsFunc(j.Named, isOther)
}

func (p *listPlan) fill(commits []*history.Commit) error {
	if err := p.addSnapshot(commits); err != nil {
		return err
	}
	if err := p.eachComparison(commits, p.addCommit); err != nil {
		return err
	}
	if err := p.dropCopies(); err != nil {
		return err
	}
	named := p.Named
	if p.isCheckout() {
		named = p.kept.chooseBlobs(named)
	}
	for _, object := range named {
		p.append(object.ID, git.ID{})
	}
	return p.addTags()
}

// eachComparison has each commit added in turn, given the trees to compare it with.
func (p *listPlan) eachComparison(commits []*history.Commit, add func(*history.Commit, [2]git.ID) error) error {
	var lastRoot git.ID // the tree of the last commit that had no parent to go by
	for _, commit := range commits {
		olds, err := p.oldTrees(commit, lastRoot)
		if err == nil {
			err = add(commit, olds)
		}
		if err != nil {
			return err
		}
		if p.Span.IsRoot(commit) {
			lastRoot = commit.Tree
		}
	}
	return nil
}

// heapBytes estimates what the plan holds while it is written.
func (p *listPlan) heapBytes() int64 {
	const listedBytes = 2*git.MaxIDBytes + 24 // two ids, an offset and slots of a table
	return int64(len(p.ids)*listedBytes + p.kept.heapBytes())
}

// spanCommits returns the commits to send, parents first.
func (j *job) spanCommits() (commits []*history.Commit, err error) {
	parents, stored := 0, 0
	err = j.Graph.Walk(j.Span, func(s history.Step) error {
		parents += len(s.Parents)
		if s.Stored() {
			stored++
		}
		if len(commits) == maxPlanCommits || stored > maxStoredCommits || parents > maxPlanChanges {
			return errTooLarge
		}
		if !s.ClientHas {
			commits = append(commits, s.Commit)
		}
		return nil
	})
	slices.Reverse(commits)
	return commits, err
}

// addSnapshot adds the trees that there is nothing to compare with.
func (p *listPlan) addSnapshot(commits []*history.Commit) error {
	s := treeAdder{job: p.job, idList: &p.idList, kept: p.kept, limit: maxPlanObjects}
	if p.startsWithSnapshot(commits) {
		if err := s.addTree(commits[0].Tree, p.Filter); err != nil {
			return err
		}
	}
	for _, object := range p.Named {
		if object.Type != git.TypeTree {
			continue
		}
		if err := s.addTree(object.ID, p.Filter); err != nil {
			return err
		}
	}
	p.snapshotLen = len(p.ids)
	return nil
}

// oldTrees returns trees much like that of commit, which the client has or which
// are in the plan already.
func (p *listPlan) oldTrees(commit *history.Commit, lastRoot git.ID) (olds [2]git.ID, err error) {
	if !p.Span.IsRoot(commit) {
		if err := p.noteEdges(commit.Parents); err != nil {
			return olds, err
		}
		return p.parentTrees(commit)
	}
	if len(p.Span.Haves) == 0 && lastRoot.IsZero() {
		return [2]git.ID{commit.Tree}, nil // It is the snapshot.
	}
	olds, err = p.nearestHaves(commit)
	if !olds[0].IsZero() {
		p.edges.add(olds[0])
	}
	if !lastRoot.IsZero() {
		olds[1] = lastRoot
	}
	return olds, err
}

// parentTrees returns the trees of a commit's first two parents.
func (j *job) parentTrees(commit *history.Commit) (trees [2]git.ID, err error) {
	for i, id := range commit.Parents[:min(len(trees), len(commit.Parents))] {
		parent, err := j.Graph.Commit(id)
		if err != nil {
			return trees, err
		}
		j.rereads.Note(id, parent.ParsedBytes)
		trees[i] = parent.Tree
	}
	return trees, nil
}

// nearestHaves returns the trees of the client's two commits that are nearest to
// commit: one of its parents if there is one, and otherwise by level.
func (p *listPlan) nearestHaves(commit *history.Commit) (trees [2]git.ID, err error) {
	var distances [2]uint32
	for _, id := range p.Span.Haves {
		have, err := p.Graph.Commit(id)
		if err != nil {
			return trees, err
		}
		distance := 1 + max(have.Level, commit.Level) - min(have.Level, commit.Level)
		if slices.Contains(commit.Parents, id) {
			return [2]git.ID{have.Tree}, nil
		}
		if trees[0].IsZero() || distance < distances[0] {
			trees, distances = [2]git.ID{have.Tree, trees[0]}, [2]uint32{distance, distances[0]}
		} else if trees[1].IsZero() || distance < distances[1] {
			trees[1], distances[1] = have.Tree, distance
		}
	}
	return trees, nil
}

func (p *listPlan) addCommit(commit *history.Commit, olds [2]git.ID) error {
	p.append(commit.ID, git.ID{})
	if !p.Filter.needsTrees() {
		return nil
	}
	changes, err := p.changesOf(comparison{commit.Tree, olds})
	if err == nil && p.Span.IsRoot(commit) {
		changes, err = p.compareWithHaves(commit, olds[0], changes)
	}
	if err != nil {
		return err
	}
	return p.addChanges(changes, p.Filter)
}

func (p *listPlan) addChanges(changes []change, filter Filter) (err error) {
	if len(p.ids)-p.snapshotLen+len(changes) > maxPlanChanges {
		return errTooLarge
	}
	for _, c := range changes {
		passes := true
		if c.kind == git.TypeBlob {
			if passes, err = p.passesBlob(c.id, filter); err != nil {
				return err
			}
		}
		if passes {
			p.append(c.id, c.previous)
		}
	}
	return nil
}

func (p *listPlan) append(id, previous git.ID) {
	if !p.kept.has(id) && !p.isSealed(id) && p.add(id) {
		p.previous = append(p.previous, previous)
	}
}

func (p *listPlan) contains(id git.ID) bool { return p.has(id) || p.kept.has(id) }

// candidateTags returns at least the tags that point into the plan, going through
// the list or the tags, whichever is quicker.
func (p *listPlan) candidateTags() (found []Tag) {
	const searchCost = 16 // of one binary search, in lookups in the list
	tags := p.Tags
	if p.kept != nil || len(p.ids)*searchCost >= len(tags) {
		return tags
	}
	for _, id := range p.ids {
		i, _ := slices.BinarySearchFunc(tags, id, func(t Tag, id git.ID) int { return t.Target.Compare(id) })
		for ; i < len(tags) && tags[i].Target == id; i++ {
			found = append(found, tags[i])
		}
	}
	return found
}

// addTags adds the tags that point into the plan.
func (p *listPlan) addTags() error {
	for _, tag := range p.candidateTags() {
		if !p.contains(tag.Target) || p.contains(tag.ID) {
			continue
		}
		if err := p.followTag(tag.ID, func(id git.ID) error { p.append(id, git.ID{}); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// write sends the commits and trees of a clone before its blobs, so that a client can check out each blob as it arrives.
func (p *listPlan) write(out *stream) error {
	w := listWriter{listPlan: p, out: out, offsets: make([]int64, len(p.ids))}
	if p.kept == nil {
		return w.writeAll(true)
	}
	err := p.writeSelection(out, p.kept, p.kept.treeSpans)
	if err == nil {
		err = w.writeAll(false)
	}
	if err == nil {
		err = p.writeSelection(out, p.kept, p.kept.blobSpans)
	}
	if err == nil {
		err = w.writeAll(true)
	}
	return err
}
