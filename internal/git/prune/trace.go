package prune

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Tracer tells which objects reach any of some targets. It remembers each finding, so all questions together cost one walk.
type Tracer struct {
	source *pack.Set
	// found has a finding for each row of the packs from the first with a target on. No earlier one's object can reach a target.
	found map[*pack.File][]finding
}

type finding uint8

const (
	unknown finding = iota
	clean
	reaches
)

// errReaches ends a walk over a tree.
var errReaches = errors.New("reaches a target")

// FirstWith returns the number of the first pack that has any of some objects, or len(files) if none has.
func FirstWith(files []*pack.File, ids []git.ID) (int, error) {
	for i, f := range files {
		for _, id := range ids {
			if _, found, err := f.Find(id); found || err != nil {
				return i, err
			}
		}
	}
	return len(files), nil
}

// NewTracer returns a Tracer for all of a repository's packs, or nil if they have no target.
func NewTracer(source *pack.Set, targets []git.ID) (*Tracer, error) {
	files := source.Files()
	first, err := FirstWith(files, targets)
	if err != nil || first == len(files) {
		return nil, err
	}
	t := &Tracer{source: source, found: map[*pack.File][]finding{}}
	for _, f := range files[first:] {
		t.found[f] = make([]finding, f.Len())
	}
	for _, id := range targets {
		_, found, err := t.locate(id)
		if err != nil {
			return nil, err
		}
		*found = reaches
	}
	return t, nil
}

// locate returns an object's oldest form, and where its finding is kept. One that is not stored reaches nothing.
func (t *Tracer) locate(id git.ID) (pack.Object, *finding, error) {
	o, stored, err := t.source.First(id)
	if rows := t.found[o.File]; stored && rows != nil {
		return o, &rows[o.Row], nil
	}
	return o, new(clean), err
}

// Reaches reports whether an object is a target, or leads to one.
func (t *Tracer) Reaches(ctx context.Context, id git.ID) (bool, error) {
	// History can be millions of commits deep, so only trees are walked by recursion.
	for stack := []git.ID{id}; ; {
		o, found, err := t.locate(stack[len(stack)-1])
		var first []git.ID
		if err == nil && *found == unknown {
			*found, first, err = t.examine(ctx, o)
		}
		switch {
		case err != nil:
			return false, fmt.Errorf("trace %v: %w", stack[len(stack)-1], err)
		case *found == unknown:
			stack = append(stack, first...)
		case len(stack) == 1:
			return *found == reaches, nil
		default:
			stack = stack[:len(stack)-1]
		}
	}
}

// examine returns the finding for an object, or else the objects that have to be examined first.
func (t *Tracer) examine(ctx context.Context, o pack.Object) (found finding, first []git.ID, err error) {
	if o.Type == git.TypeTree || o.Type == git.TypeBlob {
		found, err = t.under(ctx, o.ID, git.ID{})
		return found, first, err
	}
	body, err := t.source.Body(o)
	if err := errors.Join(err, cost.Check(ctx)); err != nil {
		return unknown, first, err
	}
	if o.Type == git.TypeTag {
		tag, err := git.ParseTag(body)
		if err != nil {
			return unknown, first, err
		}
		return t.anyOf(tag.Object)
	}
	commit, err := git.ParseCommit(body)
	if err != nil {
		return unknown, first, err
	}
	if found, first, err = t.anyOf(commit.Parents...); found != clean {
		return found, first, err
	}
	var earlier git.ID
	if len(commit.Parents) > 0 {
		if earlier, err = t.treeOf(commit.Parents[0]); err != nil {
			return unknown, first, err
		}
	}
	found, err = t.under(ctx, commit.Tree, earlier)
	return found, first, err
}

// anyOf returns the finding for some objects together, or else those that have none yet.
func (t *Tracer) anyOf(ids ...git.ID) (_ finding, open []git.ID, _ error) {
	for _, id := range ids {
		switch _, found, err := t.locate(id); {
		case err != nil:
			return unknown, nil, err
		case *found == reaches:
			return reaches, nil, nil
		case *found == unknown:
			open = append(open, id)
		}
	}
	if len(open) > 0 {
		return unknown, open, nil
	}
	return clean, nil, nil
}

func (t *Tracer) treeOf(id git.ID) (git.ID, error) {
	_, body, err := t.source.Read(id)
	if err != nil {
		return git.ID{}, err
	}
	commit, err := git.ParseCommit(body)
	return commit.Tree, err
}

// under returns the finding for a tree or a blob. Earlier, unless zero, is a clean tree, whose entries need no look.
func (t *Tracer) under(ctx context.Context, id, earlier git.ID) (finding, error) {
	o, found, err := t.locate(id)
	switch {
	case err != nil:
		return unknown, err
	case *found != unknown:
		return *found, nil
	case o.Type != git.TypeTree:
		return clean, nil
	}
	body, err := t.source.Body(o)
	var shared []byte
	if err == nil && !earlier.IsZero() {
		_, shared, err = t.source.Read(earlier)
	}
	if err := errors.Join(err, cost.Check(ctx)); err != nil {
		return unknown, err
	}
	err = git.CompareTrees(id.Hash(), shared, body, func(old, e git.TreeEntry) error {
		if e.Name == nil || e.Mode.Type() == git.TypeCommit {
			return nil
		}
		below, err := t.under(ctx, e.ID, old.ID)
		if below == reaches {
			return errReaches
		}
		return err
	})
	switch {
	case err == nil:
		*found = clean
	case errors.Is(err, errReaches):
		*found = reaches
	default:
		return unknown, err
	}
	return *found, nil
}
