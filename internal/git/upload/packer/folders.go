package packer

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/upload/history"
)

// The filter of folders is blob:none, except that a short span also gets the blobs of the folders, and of the trees above them.
//
// It leaves out no tree. A Git that lacks one, and may not fetch it, drops that folder from its index and commits it as deleted.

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
	return j.filledPlan(j.startsWithSnapshot(commits), blobless, func(p *listPlan) error {
		f.listPlan = p
		return f.fill(commits)
	})
}

// forgetHaves makes a deepening into a clone, since only a listPlan knows paths.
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

// addFirst adds all trees, and the folders' blobs, of a commit that there is nothing to compare with.
func (f *folderPlanner) addFirst(commit *history.Commit) error {
	if !f.Span.Cut[commit.ID] && !f.Span.Shallow[commit.ID] {
		return errUnsuited
	}
	adder := treeAdder{job: f.job, idList: &f.idList, kept: f.kept, limit: maxPlanObjects}
	defer f.kept.followPaths(f.job, commit.Tree)()
	f.kept.setFilter(f.inside)
	err := f.walk(comparison{tree: commit.Tree}, f.folders, func(t git.Type, c comparison, part *cone.Cone) error {
		switch {
		case len(f.ids) > maxPlanObjects:
			return errTooLarge
		case t == git.TypeTree && part.IsWhole():
			return adder.addTree(c.tree, f.inside)
		case t == git.TypeBlob && !f.kept.choose(c.tree, t):
			passes, err := f.passesBlob(c.tree, f.inside)
			if passes {
				f.add(c.tree)
			}
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The other trees come last, since the adder does not look into a tree that is there already.
	f.kept.setFilter(blobless)
	return adder.addTree(commit.Tree, blobless)
}

// addChange adds the blobs that addCommit has not, those that have moved here from another folder included.
func (f *folderPlanner) addChange(t git.Type, c comparison, part *cone.Cone) (err error) {
	changes := []change{{c.tree, cmp.Or(c.olds[0], c.olds[1]), t}}
	if t == git.TypeTree && part.IsWhole() {
		if changes, err = f.changesOf(c); err != nil {
			return err
		}
	}
	return f.addChanges(slices.DeleteFunc(changes, func(c change) bool { return c.kind != git.TypeBlob }), f.inside)
}

// walk visits what has changed in a tree above the folders: that tree, and its entries. It goes only into the
// other trees above. A blob's part means nothing.
func (f *folderPlanner) walk(c comparison, part *cone.Cone, visit func(git.Type, comparison, *cone.Cone) error) error {
	if part == nil || c.unchanged() {
		return nil
	}
	if f.pathBytes > maxPathBytes || f.rereads.Spent() {
		return errTooLarge
	}
	if err := visit(git.TypeTree, c, part); err != nil || part.IsWhole() {
		return err
	}
	return f.compare(c, func(e git.TreeEntry, c comparison) error {
		if e.Mode.Type() == git.TypeBlob {
			return visit(git.TypeBlob, c, part)
		}
		return f.walk(c, part.Child(e.Name), visit)
	}, nil)
}
