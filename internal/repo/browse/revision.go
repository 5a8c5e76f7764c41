package browse

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	// Git takes four digits, but so few would let a reader find commits that no ref reaches.
	shortID = regexp.MustCompile(`^[0-9a-fA-F]{7,63}$`)
	// Neither sign can be in a ref's name.
	steps = regexp.MustCompile(`^([~^][0-9]{0,9}|\^\{(commit)?\})+$`)
	peel  = strings.NewReplacer("^{}", "^0", "^{commit}", "^0")
	step  = regexp.MustCompile(`[~^][0-9]*`)
)

// Resolve returns the commit that a revision names. A revision is a full object id, a name as for
// [Repository.Ref], or else the start of a commit's id. Any ~N, ^N, ^{} and ^{commit} that follow mean what they do in Git.
func (r *Repository) Resolve(revision string) (Commit, error) {
	name, suffix := revision, ""
	if i := strings.IndexAny(revision, "~^"); i > 0 && steps.MatchString(revision[i:]) {
		name = revision[:i]
		suffix = peel.Replace(revision[i:])
	}
	id, err := idOf(r, name)
	if err != nil {
		return Commit{}, err
	}
	id, kind, err := walk.Peel(r.Objects(), id)
	notACommit := err == nil && kind != git.TypeCommit
	if notACommit || errors.Is(err, pack.ErrMissing) || errors.Is(err, walk.ErrTagChain) {
		return Commit{}, fmt.Errorf("commit %.200q %w", revision, ErrNotFound)
	} else if err != nil {
		return Commit{}, err
	}
	graph := graphOf(r)
	for _, s := range step.FindAllString(suffix, -1) {
		n, _ := strconv.Atoi(cmp.Or(s[1:], "1"))
		generations, parent, parentsOf := n, 0, graph.Parents
		if s[0] == '^' {
			generations = min(n, 1)
			parent = n - 1
			parentsOf = func(id git.ID) ([]git.ID, error) { return listedParents(r, id) }
		}
		for range generations {
			parents, err := parentsOf(id)
			if err := cmp.Or(err, cost.Check(r.ctx)); err != nil {
				return Commit{}, err
			}
			if parent >= len(parents) {
				return Commit{}, fmt.Errorf("commit %.200q %w: %v has no such parent", revision, ErrNotFound, id)
			}
			id = parents[parent]
		}
	}
	return r.commit(id)
}

// ResolveEarlier is Resolve at a retained position.
func (r *Repository) ResolveEarlier(revision string, at wal.Position) (Commit, error) {
	earlier := &Repository{Now: r.Now, ctx: r.ctx, fetch: r.fetch, view: r.view}
	if err := rewind(earlier, at); err != nil {
		return Commit{}, err
	}
	return earlier.Resolve(revision)
}

func refIn(revision string) string {
	if i := strings.IndexAny(revision, "~^"); i > 0 {
		return revision[:i]
	}
	return revision
}

// FormerValues returns those that the refs which a revision could name have left after a position, as far as that is retained. Tags are peeled.
func FormerValues(r *Repository, revision string, after wal.Position) (map[git.ID]bool, error) {
	name := refIn(revision)
	if name == "HEAD" {
		name = r.DefaultBranch()
	}
	names := []string{name, "refs/" + name, "refs/heads/" + name, "refs/tags/" + name}
	var ranges []history.Range
	for _, full := range names {
		ranges = append(ranges, history.Exactly(full))
	}
	after = min(max(after, history.Oldest(r.Now.State), r.Now.Born-1), r.Now.Position)
	q := history.Query{After: after, Through: r.Now.Position, Refs: history.NamesIn(ranges...)}
	left := map[git.ID]bool{}
	for event, err := range history.Select(r.ctx, r.Now.State, r.fetch, q) {
		if err != nil {
			return nil, err
		}
		for _, u := range event.Updates {
			if slices.Contains(names, u.Name) && (r.shows(u.Name) || r.view.Names(u.Name)) && !u.Old.IsZero() && u.Old != u.New {
				peeled, err := peelOld(r, u)
				if err != nil {
					return nil, err
				}
				left[peeled] = true
			}
		}
	}
	return left, nil
}

// peelOld returns what an update's old value led to, or that value if it is no longer stored.
func peelOld(r *Repository, u wal.Update) (git.ID, error) {
	if strings.HasPrefix(u.Name, "refs/heads/") {
		return u.Old, nil
	}
	id, _, err := walk.Peel(r.Objects(), u.Old)
	if errors.Is(err, pack.ErrMissing) || errors.Is(err, walk.ErrTagChain) {
		return u.Old, nil
	}
	return id, err
}

// MayHaveMoved reports whether a revision may have named something else after a position. To be made is not to move,
// unless the name stood for something before.
func MayHaveMoved(r *Repository, revision string, after wal.Position) (bool, error) {
	name := refIn(revision)
	if then, _ := r.Now.DefaultBranchAt(after); name == "HEAD" && then != r.Now.DefaultBranch {
		return true, nil
	}
	if ref, err := r.Ref(name); err == nil && r.Now.Born <= after && r.Now.ChangedAt(ref) > after {
		if after < history.Oldest(r.Now.State) {
			return true, nil
		}
		if _, err := r.ResolveEarlier(name, after); !errors.Is(err, ErrNotFound) {
			return true, nil
		}
	}
	left, err := FormerValues(r, revision, after)
	return len(left) > 0, err
}

// listedParents has a parent as often as the commit names it, which the graph does not.
func listedParents(r *Repository, id git.ID) ([]git.ID, error) {
	c, err := r.commit(id)
	return c.Parents, err
}

func idOf(r *Repository, name string) (git.ID, error) {
	if id, ok := r.Hash().ParseID(name); ok {
		return id, nil
	}
	ref, err := r.Ref(name)
	if errors.Is(err, ErrNotFound) && shortID.MatchString(name) && len(name) < 2*r.Hash().Size() {
		return completeID(r, name)
	}
	if err == nil && history.MayBePurged(r.Now.State, r.Position) {
		if _, stored, err := r.Objects().Find(ref.ID); err != nil || !stored {
			return git.ID{}, cmp.Or(err, fmt.Errorf("the value of %s at position %d %w", ref.Name, r.Position, history.ErrPurged))
		}
	}
	return ref.ID, err
}

// completeID returns the one commit or tag whose id starts with some digits.
func completeID(r *Repository, digits string) (git.ID, error) {
	padded := func(digit string) git.ID {
		raw, _ := hex.DecodeString(digits + strings.Repeat(digit, 2*git.MaxIDBytes-len(digits)))
		return r.Hash().ID(raw)
	}
	found, err := r.Objects().CommitsBetween(padded("0"), padded("f"), 2)
	switch {
	case err != nil:
		return git.ID{}, err
	case len(found) == 0:
		return git.ID{}, fmt.Errorf("ref or commit %q %w", digits, ErrNotFound)
	case len(found) > 1:
		return git.ID{}, fmt.Errorf("commit %q %w: several ids start so; give more digits", digits, ErrNotFound)
	}
	return found[0], nil
}
