package browse

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
)

var (
	// Git takes four digits, but so few would let a reader find commits that no ref reaches.
	shortID = regexp.MustCompile(`^[0-9a-fA-F]{7,39}$`)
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
	id, err := r.idOf(name)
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
	for _, s := range step.FindAllString(suffix, -1) {
		n, _ := strconv.Atoi(cmp.Or(s[1:], "1"))
		generations, parent := n, 0
		if s[0] == '^' {
			generations = min(n, 1)
			parent = n - 1
		}
		for range generations {
			parents, err := stored{r}.Parents(id)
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

func (r *Repository) idOf(name string) (git.ID, error) {
	if id, err := git.ParseID(name); err == nil {
		return id, nil
	}
	ref, err := r.Ref(name)
	if errors.Is(err, ErrNotFound) && shortID.MatchString(name) {
		return r.complete(name)
	}
	return ref.ID, err
}

// complete returns the one commit or tag whose id starts with some digits. Indexes are hash tables, so it reads them all.
func (r *Repository) complete(digits string) (found git.ID, err error) {
	const idDigits = 2 * git.IDBytes
	low, _ := git.ParseID(digits + strings.Repeat("0", idDigits-len(digits)))
	high, _ := git.ParseID(digits + strings.Repeat("f", idDigits-len(digits)))
	objects, err := r.Objects().Complete()
	if err != nil {
		return found, err
	}
	for _, file := range objects.Files() {
		for o, err := range cost.Each(r.ctx, file.All()) {
			switch {
			case err != nil:
				return found, err
			case (o.Type != git.TypeCommit && o.Type != git.TypeTag) || o.ID == found || o.ID.Compare(low) < 0 || o.ID.Compare(high) > 0:
			case found.IsZero():
				found = o.ID
			default:
				return found, fmt.Errorf("commit %q %w: several ids start so; give more digits", digits, ErrNotFound)
			}
		}
	}
	if found.IsZero() {
		err = fmt.Errorf("ref or commit %q %w", digits, ErrNotFound)
	}
	return found, err
}
