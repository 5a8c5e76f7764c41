package packer

import (
	"cmp"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// This file is for the upgrade from format 9, whose servers left other folders' trees out of a shallow, sparse clone.
// Git asks for such trees one at a time, and names its shallow commits. So the first request gets all the trees of those.

// maxShallowTrees bounds the shallow commits whose trees are sent for one that was left out.
const maxShallowTrees = 1024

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
	if len(roots.ids) == 0 || roots.has(j.Named[0].ID) { // The filter of folders left out no commit's own tree.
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
