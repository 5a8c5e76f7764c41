package push

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/pack"
)

// A pointer that is stored already needs its object once Git LFS begins to track it: by a new rule, by a move to a path that
// a rule covers, or by the end of a .lfsconfig. One that was tracked before is let be, so that a history whose
// objects are lost can still be merged and renamed. So each new commit is compared with the stored ones that the change is built on.

const (
	// maxTrackingSteps bounds the entries of trees that those comparisons read, since each of many small commits
	// can change the rules for millions of paths. A change that needs more is refused.
	maxTrackingSteps = 1 << 23
	// newTreeReads is how often a new tree may be read for nothing, so that no history is too long.
	newTreeReads = 4
)

// A tracking is the state of those comparisons.
type tracking struct {
	*Addition
	ctx   context.Context
	steps int
	// sides has those of the bases, and oids those of the pointers that have been met.
	sides map[git.ID]side
	oids  map[git.ID]string
	// newTrees has those that have been read.
	newTrees map[git.ID]bool
	// ownBases has, for some new commits, the stored one that their first parents lead to.
	ownBases map[git.ID]git.ID
}

// A side is one folder of a commit. Its tree is zero if there is none, or if the commit keeps its objects elsewhere.
type side struct {
	tree  git.ID
	rules *attributes.Tree
}

// addNewlyTracked adds such pointers to the new ones, and returns a path of each.
func (a *Addition) addNewlyTracked(ctx context.Context) (map[git.ID]string, error) {
	t := &tracking{Addition: a, ctx: ctx, sides: map[git.ID]side{}, oids: map[git.ID]string{}, newTrees: map[git.ID]bool{}, ownBases: map[git.ID]git.ID{}}
	bases, err := t.bases()
	mayTrack := a.HasRules || len(a.Pointers) > 0
	for i := 0; err == nil && !mayTrack && i < len(bases); i++ { // Nothing that is new shows the removal of a .lfsconfig.
		mayTrack, err = t.keepsElsewhere(bases[i])
	}
	if err != nil || !mayTrack {
		return nil, err
	}
	commits, err := t.commitsToCompare()
	all := map[git.ID]string{}
	for i := 0; err == nil && i < len(commits); i++ {
		var paths map[git.ID]string
		if err = t.putOwnFirst(commits[i], bases); err == nil {
			paths, err = t.trackedOnlyIn(commits[i], bases)
		}
		maps.Copy(all, paths)
	}
	for pointer := range all {
		a.Pointers[pointer] = t.oids[pointer]
	}
	return all, err
}

// putOwnFirst moves to the front the base that a commit's first parents lead to. The comparison with
// that one nearly always leaves nothing to look for in the others, whose rules may differ for every path.
func (t *tracking) putOwnFirst(id git.ID, bases []git.ID) error {
	var walked []git.ID
	for !id.IsZero() && len(bases) > 1 {
		if base, known := t.ownBases[id]; known {
			id = base
			break
		}
		if isNew, err := t.IsNew(id); err != nil {
			return err
		} else if !isNew {
			break
		}
		commit, err := t.commit(id)
		if err != nil {
			return err
		}
		walked, id = append(walked, id), git.ID{}
		if len(commit.Parents) > 0 {
			id = commit.Parents[0]
		}
	}
	for _, commit := range walked {
		t.ownBases[commit] = id
	}
	if i := slices.Index(bases, id); i > 0 {
		bases[0], bases[i] = bases[i], bases[0]
	}
	return nil
}

// commitsToCompare returns the new tips, and each other new commit that tracks a stored pointer which its first parent does not.
// A tip that has its objects elsewhere speaks for the history too.
func (t *tracking) commitsToCompare() (commits []git.ID, _ error) {
	commits = slices.DeleteFunc(slices.Clone(t.Commits), func(id git.ID) bool { return !t.Tips[id] })
	for _, tip := range commits {
		if elsewhere, err := t.keepsElsewhere(tip); elsewhere || err != nil {
			return commits, err
		}
	}
	for _, id := range t.Commits {
		if t.Tips[id] {
			continue
		}
		commit, err := t.commit(id)
		if err != nil {
			return nil, err
		}
		var parent git.ID
		if len(commit.Parents) > 0 {
			parent = commit.Parents[0]
		}
		if paths, err := t.trackedOnlyIn(id, []git.ID{parent}); err != nil {
			return nil, err
		} else if len(paths) > 0 {
			commits = append(commits, id)
		}
	}
	return commits, nil
}

// bases returns the stored commits that the new ones, and the origins, are or are built on. If there are none, it has the zero ID.
func (t *tracking) bases() (bases []git.ID, _ error) {
	seen := map[git.ID]bool{{}: true}
	for queue := slices.Concat(t.Commits, t.Origins); len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if seen[id] {
			continue
		}
		seen[id] = true
		isNew, err := t.IsNew(id)
		var commit git.Commit
		if err == nil && isNew {
			commit, err = t.commit(id)
		} else {
			bases = append(bases, id)
		}
		if err != nil {
			return nil, err
		}
		queue = append(queue, commit.Parents...)
	}
	if len(bases) == 0 {
		bases = []git.ID{{}}
	}
	return bases, nil
}

// commit returns the zero value for anything else, since an origin is only what a client has called a ref's old value.
func (t *tracking) commit(id git.ID) (none git.Commit, _ error) {
	if id.IsZero() {
		return none, nil
	}
	kind, body, err := t.Objects.Read(id)
	if (err == nil && kind != git.TypeCommit) || (errors.Is(err, pack.ErrMissing) && slices.Contains(t.Origins, id)) {
		return none, nil
	}
	if err := cmp.Or(err, t.step(0)); err != nil {
		return none, err
	}
	return git.ParseCommit(body)
}

func (t *tracking) step(steps int) error {
	t.steps += steps
	if t.steps > maxTrackingSteps {
		return refuse(AllUpdates, "the change applies new rules of Git LFS to too many files for their objects to be checked; "+
			"send fewer commits at a time, or give the option %s", AllowMissingLFSOption)
	}
	return t.spend(t.ctx, len(t.sides)+len(t.oids)+len(t.ownBases)+len(t.newTrees)/4)
}

func (t *tracking) keepsElsewhere(id git.ID) (bool, error) {
	commit, err := t.commit(id)
	if err != nil || commit.Tree.IsZero() {
		return false, err
	}
	return t.saysElsewhere(commit.Tree)
}

func (t *tracking) sideOf(id git.ID) (side, error) {
	if s, known := t.sides[id]; known {
		return s, nil
	}
	commit, err := t.commit(id)
	if err != nil || commit.Tree.IsZero() {
		return side{}, err
	}
	if elsewhere, err := t.saysElsewhere(commit.Tree); elsewhere || err != nil {
		return side{}, err
	}
	s := side{commit.Tree, attributes.New(t.ctx, t.Objects, commit.Tree, "filter")}
	isNew, err := t.IsNew(id)
	if !isNew {
		t.sides[id] = s
	}
	return s, err
}

// trackedOnlyIn returns a path of each stored pointer that a commit tracks, and none of some others does.
func (t *tracking) trackedOnlyIn(commit git.ID, others []git.ID) (paths map[git.ID]string, _ error) {
	ours, err := t.sideOf(commit)
	for i := 0; err == nil && i < len(others) && (i == 0 || len(paths) > 0); i++ {
		var theirs side
		gained, lost := map[git.ID]string{}, map[git.ID]string{}
		if theirs, err = t.sideOf(others[i]); err == nil {
			err = t.compare(ours, theirs, place{sameRules: true}, gained)
		}
		if err == nil && len(gained) > 0 {
			err = t.compare(theirs, ours, place{sameRules: true}, lost)
		}
		if i == 0 {
			paths = gained
		}
		maps.DeleteFunc(paths, func(pointer git.ID, _ string) bool { return gained[pointer] == "" || lost[pointer] != "" })
	}
	return paths, err
}

// A place is a folder's path, and what is known of the rules above it.
type place struct {
	path                string
	sameRules, mayTrack bool
}

// compare notes the stored pointers that one side tracks, and the other does not at the same path.
func (t *tracking) compare(ours, theirs side, at place, found map[git.ID]string) error {
	if ours.tree.IsZero() || (at.sameRules && ours.tree == theirs.tree) {
		return nil
	}
	own, err := t.read(ours.tree)
	other := own
	if err == nil && theirs.tree != ours.tree {
		other, err = t.read(theirs.tree)
	}
	if err != nil {
		return err
	}
	h := ours.tree.Hash()
	ownRules := fileNamed(h, own, attributes.FileName)
	at.sameRules = at.sameRules && ownRules == fileNamed(h, other, attributes.FileName)
	if !at.mayTrack && !ownRules.IsZero() {
		rules, err := t.readSmall(ownRules, maxLFSRulesBytes)
		if err != nil {
			return err
		}
		at.mayTrack = rules == nil || git.MayTrackLFS(rules) // One that is too long to read here may.
	}
	others := git.IterTree(h, other)
	hasOther := others.Next()
	for it := git.IterTree(h, own); it.Next(); {
		e, before := it.Entry, side{rules: theirs.rules}
		for hasOther && others.Entry.Compare(e) < 0 {
			hasOther = others.Next()
		}
		if hasOther && others.Entry.Compare(e) == 0 {
			before.tree = others.Entry.ID
		}
		unchanged := e.ID == before.tree
		switch {
		case unchanged && at.sameRules:
		case e.Mode.Type() == git.TypeTree:
			err = t.compare(side{e.ID, ours.rules}, before, place{at.path + string(e.Name) + "/", at.sameRules, at.mayTrack}, found)
		case at.mayTrack && e.Mode.Type() == git.TypeBlob && e.Mode.Canonical() != git.ModeSymlink:
			if !unchanged {
				before.rules = nil
			}
			err = t.compareFile(e.ID, at.path+string(e.Name), ours.rules, before.rules, found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareFile takes nil for the other side's rules unless that has the blob at the same path.
func (t *tracking) compareFile(id git.ID, path string, ours, theirs *attributes.Tree, found map[git.ID]string) error {
	if isNew, err := t.IsNew(id); isNew || err != nil {
		return err
	}
	if is, err := tracks(ours, path, true); !is || err != nil {
		return err
	}
	if was, err := tracks(theirs, path, false); was || err != nil {
		return err
	}
	body, err := t.readSmall(id, git.LFSPointerBytes)
	if oid, _, ok := git.ParseLFSPointer(body); ok {
		t.oids[id] = oid
		found[id] = path
	}
	return err
}

// tracks returns inDoubt for rules that take too much work.
func tracks(rules *attributes.Tree, path string, inDoubt bool) (bool, error) {
	if rules == nil {
		return false, nil
	}
	values, err := rules.Of(path)
	if errors.Is(err, attributes.ErrTooLarge) {
		return inDoubt, nil
	}
	return err == nil && values[0].Text() == "lfs", err
}

// read returns the body of a tree, or nothing for the zero ID.
func (t *tracking) read(id git.ID) ([]byte, error) {
	if id.IsZero() {
		return nil, nil
	}
	_, tree, err := t.Objects.Read(id)
	if err != nil {
		return nil, err
	}
	steps := 1
	for it := git.IterTree(id.Hash(), tree); it.Next(); {
		steps++
	}
	isNew, err := t.IsNew(id)
	if isNew && !t.newTrees[id] {
		t.newTrees[id] = true
		steps -= newTreeReads * steps
	}
	return tree, cmp.Or(err, t.step(steps))
}
