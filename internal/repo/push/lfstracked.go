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
// objects are lost can still be merged and renamed. So each tip is compared with the stored commits that the change is built on.

// maxTrackingSteps bounds the entries of trees that those comparisons read. What lies beyond is let in, or a huge tree could get no new rule.
const maxTrackingSteps = 1 << 18

// ErrSearchTooLarge ends those comparisons, and refuses nothing. [Addition.Objects] may return it.
var ErrSearchTooLarge = errors.New("too many trees to search for LFS pointers")

// A tracking is the state of those comparisons.
type tracking struct {
	*Addition
	ctx   context.Context
	steps int
	// sides has those of commits, and oids those of the pointers that have been met.
	sides map[git.ID]side
	oids  map[git.ID]string
}

// A side is one folder of a commit. Its tree is zero if there is none, or if the commit keeps its objects elsewhere.
type side struct {
	tree  git.ID
	rules *attributes.Tree
}

// addNewlyTracked adds such pointers to the new ones, and returns a path of each.
func (a *Addition) addNewlyTracked(ctx context.Context) (map[git.ID]string, error) {
	t := &tracking{Addition: a, ctx: ctx, sides: map[git.ID]side{}, oids: map[git.ID]string{}}
	all := map[git.ID]string{}
	bases, err := t.bases()
	mayTrack := a.HasRules || len(a.Pointers) > 0
	for i := 0; err == nil && !mayTrack && i < len(bases); i++ { // Nothing that is new shows the removal of a .lfsconfig.
		mayTrack, err = t.keepsElsewhere(bases[i])
	}
	for i := 0; err == nil && mayTrack && i < len(a.Commits); i++ {
		if !a.Tips[a.Commits[i]] {
			continue
		}
		var paths map[git.ID]string
		if paths, err = t.trackedOnlyIn(a.Commits[i], bases); err == nil {
			maps.Copy(all, paths)
		}
	}
	for pointer := range all {
		a.Pointers[pointer] = t.oids[pointer]
	}
	if errors.Is(err, ErrSearchTooLarge) || errors.Is(err, attributes.ErrTooLarge) {
		err = nil
	}
	return all, err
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
	if err := cmp.Or(err, t.step(1)); err != nil {
		return none, err
	}
	return git.ParseCommit(body)
}

func (t *tracking) step(steps int) error {
	t.steps += steps
	if t.steps > maxTrackingSteps {
		return ErrSearchTooLarge
	}
	return t.spend(t.ctx, len(t.sides)+len(t.oids))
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
	t.sides[id] = side{commit.Tree, attributes.New(t.ctx, t.Objects, commit.Tree, "filter")}
	return t.sides[id], nil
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
	own, err := t.entries(ours.tree)
	if err != nil {
		return err
	}
	other, err := t.entries(theirs.tree)
	if err != nil {
		return err
	}
	ownRules := own[attributes.FileName]
	at.sameRules = at.sameRules && ownRules.ID == other[attributes.FileName].ID
	if !at.mayTrack && ownRules.Mode.Type() == git.TypeBlob {
		rules, err := t.readSmall(ownRules.ID, maxLFSRulesBytes)
		if err != nil {
			return err
		}
		at.mayTrack = git.MayTrackLFS(rules)
	}
	for _, name := range slices.Sorted(maps.Keys(own)) {
		e, before := own[name], side{rules: theirs.rules}
		unchanged := e.ID == other[name].ID
		switch {
		case e.Mode.Type() == git.TypeTree:
			if other[name].Mode.Type() == git.TypeTree {
				before.tree = other[name].ID
			}
			err = t.compare(side{e.ID, ours.rules}, before, place{at.path + name + "/", at.sameRules, at.mayTrack}, found)
		case !at.mayTrack || (unchanged && at.sameRules):
		case e.Mode.Type() == git.TypeBlob && e.Mode.Canonical() != git.ModeSymlink:
			if !unchanged {
				before.rules = nil
			}
			err = t.compareFile(e.ID, at.path+name, ours.rules, before.rules, found)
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
	if is, err := tracks(ours, path); !is || err != nil {
		return err
	}
	if was, err := tracks(theirs, path); was || err != nil {
		return err
	}
	body, err := t.readSmall(id, git.LFSPointerBytes)
	if oid, _, ok := git.ParseLFSPointer(body); ok {
		t.oids[id] = oid
		found[id] = path
	}
	return err
}

func tracks(rules *attributes.Tree, path string) (bool, error) {
	if rules == nil {
		return false, nil
	}
	values, err := rules.Of(path)
	return err == nil && values[0].Text() == "lfs", err
}

func (t *tracking) entries(id git.ID) (map[string]git.TreeEntry, error) {
	entries := map[string]git.TreeEntry{}
	if id.IsZero() {
		return entries, nil
	}
	_, tree, err := t.Objects.Read(id)
	for it := git.IterTree(id.Hash(), tree); err == nil && len(entries) <= maxTrackingSteps && it.Next(); {
		entries[string(it.Entry.Name)] = it.Entry
	}
	return entries, cmp.Or(err, t.step(1+len(entries)))
}
