package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// maxUndoneBytes bounds the refs that one reading of the events keeps. It is a variable for tests.
var maxUndoneBytes = 16 << 20

// A RefQuery selects a page of refs.
type RefQuery struct {
	Prefix string
	// Search, unless empty, is text that names must contain.
	Search string
	// Wants, unless nil, must accept them too.
	Wants func(name string) bool
	// After is the last name of the page before.
	After string
	Limit int
}

func (q RefQuery) matches(name string) bool {
	return name > q.After && strings.HasPrefix(name, q.Prefix) && strings.Contains(name, q.Search) && (q.Wants == nil || q.Wants(name))
}

// DefaultBranch returns the full name of the default branch at the position. It may not exist.
func (r *Repository) DefaultBranch() string {
	name, _ := r.Now.DefaultBranchAt(r.Position)
	return cmp.Or(name, r.Now.Facts.DefaultBranch, git.DefaultBranch)
}

// shows reports whether a ref is in the caller's view.
func (r *Repository) shows(name string) bool {
	return name == r.DefaultBranch() || r.view.Has(name)
}

// Refs returns a page of refs in order of name, and whether there are more. A
// ref that has changed since the position has no time of writing.
func (r *Repository) Refs(q RefQuery) (page []refs.Ref, more bool, err error) {
	since, err := r.since()
	if err != nil {
		return nil, false, err
	}
	for rest := q; len(page) <= q.Limit; {
		part, through, err := r.someRefs(since, rest)
		if err != nil {
			return nil, false, err
		}
		page = append(page, part...)
		if through == "" {
			break
		}
		rest.After = through
	}
	for _, ref := range page {
		if err := r.keep(len(ref.Name)); err != nil {
			return nil, false, err
		}
	}
	return page[:min(len(page), q.Limit)], len(page) > q.Limit, nil
}

// someRefs returns enough refs for a page, in order, or else all those through a name that it returns too.
func (r *Repository) someRefs(since *history.Since, q RefQuery) (page []refs.Ref, through string, err error) {
	names := history.NamesIn(history.Under(r.view.Prefix), history.Exactly(r.view.Name), history.Exactly(r.DefaultBranch()))
	names = names.Within(history.Under(q.Prefix)).Within(history.Range{First: q.After + "\x00"})
	if since != nil {
		through = since.Step(names)
	}
	past, through, err := r.undo(since, names, through, func(name string) bool { return q.matches(name) && r.shows(name) })
	if err != nil {
		return nil, "", err
	}
	if page, err = r.scan(q, through); err != nil {
		return nil, "", err
	}
	for _, name := range slices.Sorted(maps.Keys(past))[:min(len(past), q.Limit+1)] {
		ref, err := r.pastRef(name, past[name])
		if err != nil {
			return nil, "", err
		}
		page = append(page, ref)
	}
	slices.SortFunc(page, func(a, b refs.Ref) int { return cmp.Compare(a.Name, b.Name) })
	return page, through, nil
}

// unchanged reports whether one of the present refs had its value at the position too.
func (r *Repository) unchanged(ref refs.Ref) bool { return ref.Version <= r.Now.Version(r.Position) }

// scan returns enough of the refs that have not changed for a page, through a name unless that is empty.
func (r *Repository) scan(q RefQuery, through string) (page []refs.Ref, err error) {
	beyond := func(ref refs.Ref) bool { return through != "" && ref.Name > through }
	add := func(ref refs.Ref) {
		if r.unchanged(ref) && !beyond(ref) && q.matches(ref.Name) && r.shows(ref.Name) {
			page = append(page, ref)
		}
	}
	for _, name := range slices.Compact([]string{r.DefaultBranch(), r.view.Name}) {
		if name == "" || strings.HasPrefix(name, r.view.Prefix) {
			continue
		}
		branch, ok, err := r.Now.Refs.Get(name)
		if err != nil {
			return nil, err
		} else if ok {
			add(branch)
		}
	}
	if !strings.HasPrefix(q.Prefix, r.view.Prefix) && !strings.HasPrefix(r.view.Prefix, q.Prefix) {
		return page, nil
	}
	var pageBytes int64
	for ref, err := range cost.Each(r.ctx, r.Now.Refs.Scan(max(q.Prefix, r.view.Prefix), q.After)) {
		if err != nil {
			return nil, err
		}
		before := len(page)
		add(ref)
		if len(page) > before {
			pageBytes += int64(itemBytes + len(ref.Name))
			if err := cost.Of(r.ctx).Reserve(pagePurpose, pageBytes&^(pageStepBytes-1)); err != nil {
				return nil, err
			}
		}
		if len(page) > q.Limit+1 || beyond(ref) {
			break
		}
	}
	return page, nil
}

// since returns the changes after the position, or nil if there are none.
func (r *Repository) since() (*history.Since, error) {
	if r.Position >= r.Now.Changed {
		return nil, nil
	}
	return history.OpenSince(r.ctx, r.Now.State, r.fetch, r.Position)
}

// undo returns the wanted refs that existed at the position and have changed since, with the values that they
// had. They are among some names, and through one unless that is empty. If there are too many, it returns an earlier one.
//
// It goes back in time, so that a ref which was made since is forgotten at its creation. The
// refs that it keeps at any moment then all existed together, however long the history is.
func (r *Repository) undo(since *history.Since, names history.Names, through string, wanted func(string) bool) (map[string]git.ID, string, error) {
	if since == nil {
		return nil, "", nil
	}
	if through != "" {
		names = names.Within(history.Range{End: history.Exactly(through).End})
	}
	past := undone{values: make(map[string]git.ID), through: through}
	err := since.Undo(names, func(c history.Change) error {
		if !wanted(c.Name) {
			return nil
		}
		return past.undo(r.ctx, c)
	})
	return past.values, past.through, err
}

// undone is the earlier values of refs, through a name unless that is empty.
type undone struct {
	values                   map[string]git.ID
	through                  string
	keptBytes, reservedBytes int
}

func (d *undone) undo(ctx context.Context, c history.Change) error {
	if d.through != "" && c.Name > d.through {
		return nil
	}
	d.forget(c.Name)
	if c.From.IsZero() {
		return nil
	}
	d.values[c.Name] = c.From
	d.keptBytes += itemBytes + len(c.Name)
	if d.keptBytes > maxUndoneBytes {
		names := slices.Sorted(maps.Keys(d.values))
		d.through = names[len(names)/2]
		for _, name := range names[len(names)/2+1:] {
			d.forget(name)
		}
	}
	if d.keptBytes < d.reservedBytes+pageStepBytes {
		return nil
	}
	d.reservedBytes = d.keptBytes
	return cmp.Or(cost.Of(ctx).Reserve("undone", int64(d.keptBytes)), cost.Check(ctx))
}

func (d *undone) forget(name string) {
	if _, kept := d.values[name]; kept {
		delete(d.values, name)
		d.keptBytes -= itemBytes + len(name)
	}
}

func (r *Repository) pastRef(name string, id git.ID) (refs.Ref, error) {
	ref := refs.Ref{Ref: git.Ref{Name: name, ID: id}}
	if strings.HasPrefix(name, "refs/heads/") {
		return ref, nil
	}
	target, _, err := walk.Peel(r.Objects(), id)
	if errors.Is(err, pack.ErrMissing) && history.MayBePurged(r.Now.State, r.Position) {
		return ref, nil // It is listed as a branch is, and whoever reads it is told.
	}
	if target != id {
		ref.Peeled = target
	}
	return ref, err
}

// Ref finds a ref by its full name, or by the name of a branch or else a tag, unless only the tag is protected.
// The empty name and HEAD mean the default branch.
func (r *Repository) Ref(name string) (refs.Ref, error) {
	if name == "" || name == "HEAD" {
		if _, known := r.Now.DefaultBranchAt(r.Position); !known {
			return refs.Ref{}, fmt.Errorf("the default branch has changed too often since position %d, so name the ref: %w", r.Position, ErrNotFound)
		}
		name = r.DefaultBranch()
	}
	names := []string{name, "refs/heads/" + name, "refs/tags/" + name, "refs/" + name}
	if r.Now.Settings.Guards(names[2]) && !r.Now.Settings.Guards(names[1]) {
		names[1], names[2] = names[2], names[1]
	}
	// Otherwise any writer could take over a protected ref's longer names, with a branch such as heads/main.
	switch folder, _, _ := strings.Cut(name, "/"); {
	case folder == name:
	case folder == "refs":
		names = names[:1]
	case folder == "heads", folder == "tags":
		names = append(names[3:], names[:3]...)
	}
	since, err := r.since()
	if err != nil {
		return refs.Ref{}, err
	}
	var ranges []history.Range
	for _, full := range names {
		ranges = append(ranges, history.Exactly(full))
	}
	past, _, err := r.undo(since, history.NamesIn(ranges...), "", func(string) bool { return true })
	if err != nil {
		return refs.Ref{}, err
	}
	meansHidden := false
	for _, full := range names {
		var ref refs.Ref
		if id, changed := past[full]; changed {
			ref, err = r.pastRef(full, id)
		} else {
			ref, _, err = r.Now.Refs.Get(full)
		}
		switch {
		case err != nil:
			return ref, err
		case ref.ID.IsZero() || !r.unchanged(ref):
		case r.shows(full), r.view.Names(full) && !meansHidden:
			return ref, nil
		default:
			meansHidden = true // A tag must not stand in for the branch that others get by this name.
		}
	}
	return refs.Ref{}, fmt.Errorf("ref %.200q %w", name, ErrNotFound)
}

// Advice tells an owner what to do if Git's lists of refs have grown long. Otherwise it is empty.
func (r *Repository) Advice() string {
	if r.Now.RefStats.BranchesAndTags <= wal.MaxOrdinaryRefs || r.Now.Settings.ActiveByDefault || !r.view.IsZero() {
		return ""
	}
	return fmt.Sprintf("Lists of refs have grown long: Git reads up to %d branches and tags at each fetch, clone or push. "+
		"The active view lists those that were used last, and still answers any by name. "+
		"Add /active to the URL, or mint CI's token with --view active, or make it the default: "+
		"kedge repo set %s active_by_default=true. Then git ls-remote, --bare, --tags, --prune and describe see fewer refs.",
		r.Now.RefStats.BranchesAndTags, r.Now.Repo)
}
