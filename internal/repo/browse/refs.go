package browse

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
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
	for ref, err := range r.Now.Refs.Scan(max(q.Prefix, r.view), q.After) {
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

// Resolve returns the commit that a revision names. A revision is a full object
// id, or a name as for [Repository.Ref].
func (r *Repository) Resolve(revision string) (Commit, error) {
	id, err := git.ParseID(revision)
	if err != nil {
		ref, err := r.Ref(revision)
		if err != nil {
			return Commit{}, err
		}
		id = ref.ID
	}
	id, kind, err := walk.Peel(r.Objects(), id)
	notACommit := err == nil && kind != git.TypeCommit
	if notACommit || errors.Is(err, pack.ErrMissing) || errors.Is(err, walk.ErrTagChain) {
		return Commit{}, fmt.Errorf("commit %.200q %w", revision, ErrNotFound)
	} else if err != nil {
		return Commit{}, err
	}
	return r.commit(id)
}
