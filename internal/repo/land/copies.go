package land

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/log/wal"
)

// No row tells of a landing that came by an export or a mirror, or from below format 9. But its commits show it: each has a mark.
// One that an earlier release made has only a server's committer, and its source's author to the second. Such a commit is taken
// for a copy only if its tree has the source's changes.
// It must also follow the source's merge base, so nobody can forge one but by making the change.

const (
	// maxCopies bounds the commits that a line remembers under one likeness.
	maxCopies = 8
	// A copy is made after its source, by clocks that may differ by maxSkewSeconds.
	maxSkewSeconds = 60
	// maxSearchedRows bounds the search for the row of a copy that format 9's release made.
	maxSearchedRows = 1 << 16
)

// A likeness is a hash of a commit's author, and perhaps of its message. Or it is a mark: see marks.go.
type likeness uint64

var likenessSeed = maphash.MakeSeed()

func likenessOf(author git.Ident, message []byte) likeness {
	return likeness(maphash.Bytes(likenessSeed, author) + maphash.Bytes(likenessSeed, bytes.TrimSpace(message)))
}

// likenessesOf is for a commit without marks. It returns none unless a squash or a rebase may have made that with its default committer.
func likenessesOf(c git.Commit) []likeness {
	// The API's own commits have their committer as their author.
	if _, email, _ := c.Committer.Split(); len(email) > 0 || len(c.Parents) != 1 || bytes.Equal(c.Author, c.Committer) {
		return nil
	}
	return []likeness{likenessOf(c.Author, c.Message), likenessOf(c.Author, nil)}
}

// baseOnce finds a source's merge base when it is first needed.
func (k *stack) baseOnce(d *draft, p parting) func() (*commitAt, error) {
	return once(func() (*commitAt, error) {
		c, err := k.base(d, p.bases)
		if err != nil {
			return nil, err
		}
		return &c, nil
	})
}

// copyOf is [stack.landedAs] for the landings that no row tells of.
func (k *stack) copyOf(d *draft, p parting) (git.ID, error) {
	base := k.baseOnce(d, p)
	// Someone may have rebased the last commit alone, so its copy counts only beside those of the others.
	var (
		last     git.ID
		buildsOn error
	)
	for i, c := range p.own {
		found, err := k.findCopy(d, p, c, base)
		isWhole := !found.IsZero()
		if err == nil && !isWhole && len(c.Parents) == 1 && i < len(p.own)-1 {
			found, err = k.findCopy(d, p, c, func() (*commitAt, error) {
				parent, err := d.commit(c.Parents[0])
				return &parent, err
			})
		}
		switch {
		case err != nil:
			return git.ID{}, err
		case i == 0:
			last = found
		case found.IsZero():
			last, buildsOn = git.ID{}, nil
		case last.IsZero() && buildsOn == nil:
			buildsOn = cmp.Or(k.checkNoPartLanded(d, p, p.own[:i]), k.errBuildsOn(c.id, found))
		}
		if isWhole && buildsOn == nil {
			return last, k.checkMadeSince(d, p, last)
		} else if isWhole || (buildsOn != nil && k.isMarkedFor(found, c.id)) {
			return git.ID{}, buildsOn
		}
	}
	if err := k.checkNoneMergedIn(d, p); err != nil {
		return git.ID{}, err
	}
	return git.ID{}, k.checkNoPartLanded(d, p, p.own)
}

// checkMadeSince refuses a source whose copy lacks its merge base. Any commit from before a change seems to have that change's revert.
func (k *stack) checkMadeSince(d *draft, p parting, made git.ID) error {
	high, err := rank(d.all, made)
	if err != nil {
		return err
	}
	line, err := k.lineFrom(high)
	if err != nil {
		return err
	}
	for _, id := range p.bases {
		base, err := rank(d.all, id)
		if err != nil {
			return err
		}
		if has, err := line.has(k.ctx, d.all, high, base); err != nil {
			return err
		} else if !has {
			return unlandable("%s may be a copy of the source, but was made without %s; fetch %s, and merge that into the source",
				made, id, shortName(k.branch))
		}
	}
	return nil
}

// isMarkedFor is for a copy that has been found, so the line is at hand.
func (k *stack) isMarkedFor(made, source git.ID) bool {
	line, err := k.line()
	return err == nil && slices.Contains(line.alike(markOf(source)), made)
}

// checkNoneMergedIn refuses a source that builds on a landed commit whose merge base is older than the source's.
func (k *stack) checkNoneMergedIn(d *draft, p parting) error {
	if len(p.bases) == 1 {
		return nil
	}
	for _, c := range p.own[1:] {
		found, err := k.findCopy(d, p, c, once(func() (*commitAt, error) {
			alone, err := k.part(d, c.id)
			if err != nil {
				return nil, err
			}
			return k.baseOnce(d, alone)()
		}))
		if err != nil {
			return err
		} else if !found.IsZero() {
			return k.errBuildsOn(c.id, found)
		}
	}
	return nil
}

// findCopy returns the branch's commit that has made the changes from a base to one of a source's commits, or zero.
func (k *stack) findCopy(d *draft, p parting, c commitAt, base func() (*commitAt, error)) (git.ID, error) {
	marked, errMarked := k.unrecordedAlike(d, p, markOf(c.id))
	others, err := k.unrecordedAlike(d, p, likenessOf(c.Author, c.Message), likenessOf(c.Author, nil))
	if err := cmp.Or(errMarked, err); err != nil {
		return git.ID{}, err
	}
	for i, id := range slices.Concat(marked, others) {
		if is, err := k.isCopy(d, id, c, base, i < len(marked)); err != nil {
			return git.ID{}, err
		} else if is {
			return id, nil
		}
	}
	return git.ID{}, nil
}

// unrecordedAlike returns the commits with one of some likenesses that the branch has, and a source has not.
func (k *stack) unrecordedAlike(d *draft, p parting, likenesses ...likeness) (ids []git.ID, _ error) {
	line, err := k.line()
	if err != nil {
		return nil, err
	}
	for _, id := range line.alike(likenesses...) {
		// A row says whose copy it is. A source that was amended since is a new commit, and may land.
		if recorded, err := k.recordedAs(k.snapshot.State, id); err != nil {
			return nil, err
		} else if slices.Contains(recorded, id) {
			continue
		}
		if has, err := k.hasAlone(d, id, p); err != nil {
			return nil, err
		} else if has {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func (k *stack) isCopy(d *draft, id git.ID, c commitAt, base func() (*commitAt, error), isMarked bool) (bool, error) {
	made, err := d.commit(id)
	if err != nil || (!isMarked && !mayBeMadeFrom(made.Commit, c.Commit)) {
		return false, err
	}
	from, err := base()
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return false, nil
	} else if err != nil {
		return false, err
	}
	parent, err := d.commit(made.Parents[0])
	if err != nil {
		return false, err
	} else if isMarked {
		return k.hasMarked(d, made, parent, *from, c)
	}
	// An empty commit is the copy of an empty one alone.
	is := from.Tree == c.Tree && bytes.Equal(made.Message, c.Message)
	if made.Tree != parent.Tree {
		is, err = k.mergesTo(d, made.Tree, from.Tree, parent.Tree, c.Tree)
	}
	if !is || err != nil {
		return false, err
	}
	recorded, err := k.recordedCopies()
	return err == nil && !(*recorded)[id], err
}

// mayBeMadeFrom is false of a commit that was amended or picked since the copy was made, or from the copy. That is a new one, and may land.
func mayBeMadeFrom(made, c git.Commit) bool {
	// One server's commits of one second are more likely twins, which the API has made on two branches.
	if !bytes.Equal(made.Author, c.Author) || bytes.Equal(made.Committer, c.Committer) {
		return false
	}
	// One that has only its first date is an original, however far its clock is ahead.
	return c.Committer.Time()-maxSkewSeconds <= made.Committer.Time() || c.Committer.Time() == c.Author.Time()
}

// searchRows returns the copies of which some of the rows tell. Format 9's release wrote no row by which to look one up.
func (k *stack) searchRows() (*map[git.ID]bool, error) {
	copies, rows := map[git.ID]bool{}, 0
	for id, err := range k.snapshot.AllSuccessors() {
		rows++
		if err := cmp.Or(err, cost.Check(k.ctx)); err != nil {
			return nil, err
		} else if rows > maxSearchedRows {
			break
		}
		copies[id] = true
	}
	return &copies, cost.Of(k.ctx).Reserve(linePurpose, int64(len(copies)*commitBytes))
}

func (k *stack) mergesTo(d *draft, want, base, ours, theirs git.ID) (bool, error) {
	got, err := d.merge(base, ours, theirs)
	if _, conflicts := errors.AsType[*merge.Conflict](err); conflicts {
		return false, nil
	}
	return got == want && err == nil, err
}

// squashElsewhere is for one of a source's commits that was an earlier commit of a squash on another branch. It returns that
// squash if this branch has it, and it has all the commit's changes. If it may have some, the source is refused.
func (k *stack) squashElsewhere(d *draft, p parting, id git.ID) (git.ID, error) {
	squashes, err := k.recordedAs(k.snapshot.State, wal.OnBranch(id, anyBranch))
	for i := 0; i < len(squashes) && err == nil; i++ {
		var has bool
		if has, err = k.hasAlone(d, squashes[i], p); has && err == nil {
			has, err = k.hasChanges(d, p, squashes[i], id)
		}
		if has {
			return squashes[i], err
		}
	}
	return git.ID{}, err
}

func (k *stack) hasChanges(d *draft, p parting, squashID, id git.ID) (bool, error) {
	if _, isStored, err := d.all.Find(id); !isStored { // A flattened order lacks it, and its receiver has asked.
		return false, err
	}
	base, errBase := k.base(d, p.bases)
	squash, errSquash := d.commit(squashID)
	c, err := d.commit(id)
	if err := errors.Join(errBase, errSquash, err); err != nil || c.Tree == base.Tree {
		return false, err
	}
	if hasAll, err := k.mergesTo(d, squash.Tree, base.Tree, squash.Tree, c.Tree); hasAll || err != nil {
		return hasAll, err
	}
	parent, err := d.commit(squash.Parents[0])
	if err != nil {
		return false, err
	}
	if hasSome, err := d.shareAFile(treeChange{base.Tree, c.Tree}, treeChange{parent.Tree, squash.Tree}); !hasSome || err != nil {
		return false, err
	}
	return false, unlandable("a part of %s may have already landed as %s; fetch %s, and merge that into the source", id, squashID, shortName(k.branch))
}

// A treeChange is a folder before and after. One that is absent is zero.
type treeChange [2]git.ID

// shareAFile reports whether two changes of a folder touch the same file.
func (d *draft) shareAFile(one, other treeChange) (bool, error) {
	ones, errOne := d.changedIn(one)
	others, err := d.changedIn(other)
	if err := errors.Join(errOne, err); err != nil {
		return false, err
	}
	for name, folder := range ones {
		otherFolder, isShared := others[name]
		if isShared && folder != nil && otherFolder != nil {
			isShared, err = d.shareAFile(*folder, *otherFolder)
		}
		if isShared || err != nil {
			return isShared, err
		}
	}
	return false, nil
}

// changedIn returns the names whose entries differ. That of a file has nil.
func (d *draft) changedIn(folder treeChange) (_ map[string]*treeChange, err error) {
	var bodies [2][]byte
	for i, id := range folder {
		if !id.IsZero() && err == nil {
			_, bodies[i], err = d.Read(id)
		}
	}
	if err != nil {
		return nil, err
	}
	changed := map[string]*treeChange{}
	err = git.CompareTrees(d.hash, bodies[0], bodies[1], func(before, after git.TreeEntry) error {
		entry := after
		if entry.ID.IsZero() {
			entry = before
		}
		// A file that becomes a folder is seen twice.
		if _, seen := changed[string(entry.Name)]; seen || entry.Mode.Type() != git.TypeTree {
			changed[string(entry.Name)] = nil
		} else {
			changed[string(entry.Name)] = &treeChange{before.ID, after.ID}
		}
		return nil
	})
	return changed, err
}
