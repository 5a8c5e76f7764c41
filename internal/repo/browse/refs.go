package browse

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// maxUndoneRefs bounds the refs that one listing rolls back.
const maxUndoneRefs = 250_000

// A RefQuery selects a page of refs.
type RefQuery struct {
	Prefix string
	// Search, unless empty, is text that names must contain.
	Search string
	// After is the last name of the page before.
	After string
	Limit int
}

func (q RefQuery) matches(name string) bool {
	return name > q.After && strings.HasPrefix(name, q.Prefix) && strings.Contains(name, q.Search)
}

// DefaultBranch returns the full name of the present default branch. It may not exist.
func (r *Repository) DefaultBranch() string {
	return cmp.Or(r.Now.Facts.DefaultBranch, git.DefaultBranch)
}

// shows reports whether a ref is in the caller's view.
func (r *Repository) shows(name string) bool {
	return name == r.DefaultBranch() || strings.HasPrefix(name, r.view)
}

// Refs returns a page of refs in order of name, and whether there are more. A
// ref that has changed since the position has no time of writing.
func (r *Repository) Refs(q RefQuery) (page []refs.Ref, more bool, err error) {
	past, err := r.undo(func(name string) bool { return q.matches(name) && r.shows(name) })
	if err != nil {
		return nil, false, err
	}
	if page, err = r.scan(q, past); err != nil {
		return nil, false, err
	}
	maps.DeleteFunc(past, func(_ string, id git.ID) bool { return id.IsZero() })
	for _, name := range slices.Sorted(maps.Keys(past))[:min(len(past), q.Limit+1)] {
		ref, err := r.pastRef(name, past[name])
		if err != nil {
			return nil, false, err
		}
		page = append(page, ref)
	}
	slices.SortFunc(page, func(a, b refs.Ref) int { return cmp.Compare(a.Name, b.Name) })
	for _, ref := range page {
		if err := r.keep(len(ref.Name)); err != nil {
			return nil, false, err
		}
	}
	return page[:min(len(page), q.Limit)], len(page) > q.Limit, nil
}

// scan returns enough of the present refs for a page, leaving out those in past.
func (r *Repository) scan(q RefQuery, past map[string]git.ID) (page []refs.Ref, err error) {
	add := func(ref refs.Ref) {
		if q.matches(ref.Name) && r.shows(ref.Name) {
			if _, changed := past[ref.Name]; !changed {
				page = append(page, ref)
			}
		}
	}
	if !strings.HasPrefix(r.DefaultBranch(), r.view) {
		branch, ok, err := r.Now.Refs.Get(r.DefaultBranch())
		if err != nil {
			return nil, err
		} else if ok {
			add(branch)
		}
	}
	if !strings.HasPrefix(q.Prefix, r.view) && !strings.HasPrefix(r.view, q.Prefix) {
		return page, nil
	}
	for ref, err := range cost.Each(r.ctx, r.Now.Refs.Scan(max(q.Prefix, r.view), q.After)) {
		if err != nil {
			return nil, err
		}
		add(ref)
		if len(page) > q.Limit+1 {
			break
		}
	}
	return page, nil
}

// undo returns the values, at the position, of the wanted refs that have changed
// since. Unlike [history.Undo] it keeps no others.
func (r *Repository) undo(wanted func(name string) bool) (map[string]git.ID, error) {
	if r.Position >= r.Now.Changed {
		return nil, nil
	}
	values := make(map[string]git.ID)
	for event, err := range history.After(r.ctx, r.Now.State, r.fetch, r.Position) {
		if err != nil {
			return nil, err
		}
		for _, u := range event.Updates {
			if _, earlier := values[u.Name]; !earlier && wanted(u.Name) {
				values[u.Name] = u.Old
				if err := r.keep(len(u.Name)); err != nil {
					return nil, err
				}
			}
		}
		if len(values) > maxUndoneRefs {
			return nil, fmt.Errorf("the changes since position %d are %w: give a longer prefix", r.Position, ErrTooLarge)
		}
	}
	return values, nil
}

func (r *Repository) pastRef(name string, id git.ID) (refs.Ref, error) {
	ref := refs.Ref{Ref: git.Ref{Name: name, ID: id}}
	if id.IsZero() || strings.HasPrefix(name, "refs/heads/") {
		return ref, nil
	}
	target, _, err := walk.Peel(r.Objects(), id)
	if target != id {
		ref.Peeled = target
	}
	return ref, err
}

// Ref finds a ref by its full name, or by the name of a branch or else a tag.
// The empty name and HEAD mean the default branch.
func (r *Repository) Ref(name string) (refs.Ref, error) {
	if name == "" || name == "HEAD" {
		name = r.DefaultBranch()
	}
	names := []string{name, "refs/heads/" + name, "refs/tags/" + name, "refs/" + name}
	names = slices.DeleteFunc(names, func(full string) bool { return !r.shows(full) })
	past, err := r.undo(func(full string) bool { return slices.Contains(names, full) })
	if err != nil {
		return refs.Ref{}, err
	}
	for _, full := range names {
		var ref refs.Ref
		if id, changed := past[full]; changed {
			ref, err = r.pastRef(full, id)
		} else {
			ref, _, err = r.Now.Refs.Get(full)
		}
		if err != nil || !ref.ID.IsZero() {
			return ref, err
		}
	}
	return refs.Ref{}, fmt.Errorf("ref %.200q %w", name, ErrNotFound)
}

// Advice tells an owner what to do if Git's lists of refs have grown long. Otherwise it is empty.
func (r *Repository) Advice() string {
	if r.Now.BranchesAndTags <= wal.MaxOrdinaryRefs || r.Now.Settings.ActiveByDefault || r.view != "" {
		return ""
	}
	return fmt.Sprintf("Lists of refs have grown long: Git reads up to %d branches and tags at each fetch or clone. "+
		"The active view lists those that were used last, and still answers any by name. "+
		"Add /active to the URL, or mint CI's token with --view active, or make it the default: "+
		"kedge repo set %s active_by_default=true. Then git ls-remote, --bare, --tags, --prune and describe see fewer refs.",
		r.Now.BranchesAndTags, r.Now.Repo)
}
