package packer

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// The filter of folders is blob:none, with two differences.
//
// A short span also gets the blobs of the folders, and of the trees above them.
//
// A shallow clone's first commit gets only the trees that a sparse index needs: those of the folders, those above them,
// and the rim, which is the top tree of each folder beside them. No other commit is cut so, and so every
// tree that a client lacks is under one of its shallow commits. Git asks for such trees one at a time,
// so the first request gets them all (leftOutPlan).
//
// A Git that may not fetch such a tree drops its folder from the index, and can then commit that as a deletion.
// So no tree is cut for a client that may push (AllTrees).

// maxShallowTrees bounds the shallow commits whose trees are sent for one that was left out.
const maxShallowTrees = 1024

var blobless = Filter{omitted: setOf(git.TypeBlob)}

// errUnsuited is why a request gets the plan of plain blob:none.
var errUnsuited = errors.New("the request does not suit the plan")

// sparsePlan returns the plan of a request that has the filter of folders, or that follows from one.
// Otherwise it returns nil, and leaves the job with a filter that has no folders.
func (j *job) sparsePlan() (p *listPlan, err error) {
	switch {
	case j.Filter.folders != nil:
		p, err = j.folderPlan()
	case j.mayWantLeftOut():
		p, err = j.leftOutPlan()
	}
	if errors.Is(err, errUnsuited) || errors.Is(err, errTooLarge) {
		return nil, nil
	}
	return p, err
}

// A folderPlanner fills a plan whose job has the filter blob:none.
type folderPlanner struct {
	*listPlan
	folders *cone.Cone
	// inside is the filter within the folders.
	inside Filter
}

func (j *job) folderPlan() (*listPlan, error) {
	f := folderPlanner{folders: j.Filter.folders, inside: j.Filter}
	f.inside.folders = nil
	// The client may have had other folders, or a long span, so nothing that it has is sure enough to be a delta's base.
	j.Filter, j.Thin = blobless, false
	if j.backfills() {
		j.forgetHaves()
	}
	if !j.suitsListPlan() || slices.ContainsFunc(j.Named, func(n Named) bool { return n.Type == git.TypeTree }) {
		return nil, errUnsuited
	}
	commits, err := j.spanCommits()
	if err != nil {
		return nil, err
	}
	return j.filledPlan(j.startsWithSnapshot(commits), f.inside, func(p *listPlan) error {
		f.listPlan = p
		return f.fill(commits)
	})
}

// forgetHaves makes a deepening into a clone. A commit that ceases to be shallow then gets
// each tree that is not also under the new shallow ones.
func (j *job) forgetHaves() {
	shallow := maps.Clone(j.Span.Shallow)
	for _, id := range j.Unshallow {
		delete(shallow, id)
	}
	j.Span = history.Span{Wants: slices.Concat(j.Span.Wants, j.Unshallow), Shallow: shallow, Cut: j.Span.Cut}
	j.Unshallow = nil
}

func (f *folderPlanner) fill(commits []*history.Commit) error {
	if f.startsWithSnapshot(commits) {
		if err := f.addFirst(commits[0]); err != nil {
			return err
		}
	}
	f.snapshotLen = len(f.ids)
	err := f.eachComparison(commits, func(commit *history.Commit, olds [2]git.ID) error {
		if err := f.addCommit(commit, olds); err != nil {
			return err
		}
		return f.walk(comparison{commit.Tree, olds}, f.folders, f.addChange)
	})
	if err != nil {
		return err
	}
	for _, object := range f.Named {
		f.append(object.ID, git.ID{})
	}
	return f.addTags()
}

// addFirst adds the folders and the rim of a commit that there is nothing to compare with.
func (f *folderPlanner) addFirst(commit *history.Commit) error {
	if !f.Span.Cut[commit.ID] && !f.Span.Shallow[commit.ID] {
		return errUnsuited
	}
	adder := treeAdder{job: f.job, idList: &f.idList, kept: f.kept, limit: maxPlanObjects}
	defer f.kept.followPaths(f.job, commit.Tree)()
	var alone idList
	err := f.walk(comparison{tree: commit.Tree}, f.folders, func(t git.Type, c comparison, part *cone.Cone) error {
		switch {
		case len(f.ids)+len(alone.ids) > maxPlanObjects:
			return errTooLarge
		case t == git.TypeTree && part.IsWhole():
			return adder.addTree(c.tree, f.inside)
		case t == git.TypeTree:
			alone.add(c.tree)
		case !f.kept.choose(c.tree):
			passes, err := f.passesBlob(c.tree, f.inside)
			if passes {
				f.add(c.tree)
			}
			return err
		}
		return nil
	})
	if err == nil && f.AllTrees {
		if f.kept != nil {
			f.kept.filter = blobless // All the blobs have been chosen.
		}
		return adder.addTree(commit.Tree, blobless)
	}
	// These come last, since the adder does not look into a tree that is there already, and one may also be inside a folder.
	for _, id := range alone.ids {
		if !f.kept.chooseAlone(id) {
			f.add(id)
		}
	}
	return err
}

// addChange adds what addCommit has not: blobs, and trees that have moved here from where the client lacks them.
func (f *folderPlanner) addChange(t git.Type, c comparison, part *cone.Cone) (err error) {
	changes := []change{{c.tree, cmp.Or(c.olds[0], c.olds[1]), t}}
	if t == git.TypeTree && part.IsWhole() {
		if changes, err = f.changesOf(c); err != nil {
			return err
		}
	}
	return f.addChanges(changes, f.inside)
}

// walk visits what has changed in a tree above the folders: that tree, and its entries. It goes only into the
// other trees above. A tree of the rim has a nil part, and that of a blob means nothing.
func (f *folderPlanner) walk(c comparison, part *cone.Cone, visit func(git.Type, comparison, *cone.Cone) error) error {
	if c.unchanged() {
		return nil
	}
	if f.pathBytes > maxPathBytes || f.rereads.Spent() {
		return errTooLarge
	}
	if err := visit(git.TypeTree, c, part); err != nil || part == nil || part.IsWhole() {
		return err
	}
	return f.compare(c, func(e git.TreeEntry, c comparison) error {
		if e.Mode.Type() == git.TypeBlob {
			return visit(git.TypeBlob, c, part)
		}
		return f.walk(c, part.Child(e.Name), visit)
	}, nil)
}

// mayWantLeftOut reports whether the request is one that Git makes when a shallow clone lacks a tree.
func (j *job) mayWantLeftOut() bool {
	isOther := func(n Named) bool { return n.Type != git.TypeTree }
	onlyTrees := len(j.Span.Wants) == 0 && len(j.Named) > 0 && !slices.ContainsFunc(j.Named, isOther)
	return onlyTrees && j.Filter == blobless && len(j.Span.Shallow) > 0
}

// leftOutPlan has all the trees of the client's shallow commits, if the wanted ones are among them.
// The client has named those commits, and so could have wanted them.
func (j *job) leftOutPlan() (*listPlan, error) {
	p, err := j.shallowTreesPlan()
	if errors.Is(err, pack.ErrMissing) { // One is being collected, and the wants may not be.
		return nil, errUnsuited
	}
	if err == nil && slices.ContainsFunc(j.Named, func(n Named) bool { return !p.contains(n.ID) }) {
		return nil, errUnsuited
	}
	return p, err
}

func (j *job) shallowTreesPlan() (*listPlan, error) {
	var commits []pack.Object
	for id := range j.Span.Shallow {
		object, found, err := j.Objects.Find(id)
		if err := cmp.Or(err, j.step(0)); err != nil {
			return nil, err
		}
		if found && object.Type == git.TypeCommit {
			commits = append(commits, object)
		}
	}
	slices.SortFunc(commits, func(a, b pack.Object) int { return cmp.Or(cmp.Compare(b.Level, a.Level), a.ID.Compare(b.ID)) })
	var roots idList
	for _, object := range commits[:min(len(commits), maxShallowTrees)] {
		commit, err := j.Graph.Commit(object.ID)
		if err != nil {
			return nil, err
		}
		roots.add(commit.Tree)
	}
	if len(roots.ids) == 0 || roots.has(j.Named[0].ID) { // The filter of folders leaves out no commit's own tree.
		return nil, errUnsuited
	}
	return j.filledPlan(true, blobless, func(p *listPlan) error {
		adder := treeAdder{job: j, idList: &p.idList, kept: p.kept, limit: maxPlanObjects}
		for _, root := range roots.ids {
			if err := adder.addTree(root, blobless); err != nil {
				return err
			}
		}
		p.snapshotLen = len(p.ids)
		return nil
	})
}
