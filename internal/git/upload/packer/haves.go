package packer

import (
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload/history"
)

// maxComparedHaves is how many of a shallow client's newest commits are searched for bases, as in Git.
const maxComparedHaves = 10

// compareWithHaves improves the changes of a commit at which history is cut, which were found against the tree nearest.
// That may be of another branch. It drops what other haves hold, and gives the rest the version that is most like it.
func (p *listPlan) compareWithHaves(commit *history.Commit, nearest git.ID, changes []change) ([]change, error) {
	haves := p.Span.Haves
	if slices.ContainsFunc(commit.Parents, func(id git.ID) bool { return slices.Contains(haves, id) }) {
		return changes, nil
	}
	for i := 0; i < min(len(haves), maxComparedHaves) && len(changes) > 0; i++ {
		have, err := p.Graph.Commit(haves[i])
		if err != nil {
			return nil, err
		}
		p.rereads.Note(have.ID, have.ParsedBytes)
		if have.Tree == nearest {
			continue
		}
		others, err := p.changesOf(comparison{commit.Tree, [2]git.ID{have.Tree}})
		if errors.Is(err, errTooLarge) {
			break
		}
		if err == nil {
			changes, err = p.intersect(changes, others)
		}
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// intersect keeps the changes that are among others too, each with the likelier of its two previous versions.
func (j *job) intersect(changes, others []change) (_ []change, err error) {
	var ids idList
	for _, c := range others {
		ids.add(c.id)
	}
	kept := changes[:0]
	for _, c := range changes {
		at := ids.index(c.id)
		if at < 0 {
			continue
		}
		if c.previous, err = j.nearerInSize(c, others[at].previous); err != nil {
			return nil, err
		}
		kept = append(kept, c)
	}
	return kept, nil
}

// nearerInSize returns other if it is clearly nearer in size to a change's object than the previous version is, and otherwise that.
func (j *job) nearerInSize(c change, other git.ID) (git.ID, error) {
	if c.previous.IsZero() {
		return other, nil
	}
	if other.IsZero() || other == c.previous || j.Filter.omits(c.kind) {
		return c.previous, nil
	}
	var sizes [3]int64
	for i, id := range [...]git.ID{c.id, c.previous, other} {
		object, err := j.Objects.Get(id)
		if err != nil {
			return git.ID{}, err
		}
		sizes[i] = object.Size
	}
	gap := func(i int) int64 { return max(sizes[0]-sizes[i], sizes[i]-sizes[0]) }
	if 2*gap(2)+minRedeltaBytes < gap(1) {
		return other, nil
	}
	return c.previous, nil
}
