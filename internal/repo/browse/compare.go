package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/repo/access"
)

// A Comparison is what landing a source on a target would bring.
type Comparison struct {
	Source, Target Commit
	// Bases are the merge bases, and Base is the first of them, or zero.
	Bases []git.ID
	Base  Commit
	// Ahead counts the commits that only the source has, and Behind those that only the target has.
	Ahead, Behind int
	// Commits are the newest of those ahead, each before its parents.
	Commits []Commit
}

// ResolveIn is Resolve in another repository, such as a fork. It calls fn, perhaps more than once,
// and during that call r can read the other's objects too.
func (r *Repository) ResolveIn(ctx context.Context, other *access.Caller, revision string, fn func(Commit) error) error {
	if other == nil {
		c, err := r.Resolve(revision)
		if err != nil {
			return err
		}
		return fn(c)
	}
	own := r.Objects()
	defer func() { r.objects = own }()
	r.isJoined = true
	return Read(ctx, other, 0, func(theirs *Repository) error {
		c, err := theirs.Resolve(revision)
		if err != nil {
			return err
		}
		if err := r.Hash().Admit(c.ID); err != nil {
			return fmt.Errorf("%w: %w", ErrOtherHash, err)
		}
		r.objects = own.Or(theirs.Objects())
		return fn(c)
	})
}

// Compare relates two commits, and lists up to limit of those ahead, after the first skip.
func (r *Repository) Compare(target, source Commit, skip, limit int) (c Comparison, err error) {
	c = Comparison{Source: source, Target: target}
	relate := func() (merge.Relation, error) {
		return merge.Relate(r.ctx, graphOf(r), target.ID, source.ID, func(id git.ID) error {
			skip--
			if skip >= 0 || r.pageIsFull(len(c.Commits), limit) {
				return nil
			}
			commit, err := r.commit(id)
			c.Commits = append(c.Commits, commit)
			return cmp.Or(err, r.keep(commit.textBytes()))
		})
	}
	var relation merge.Relation
	if limit > 0 {
		relation, err = relate()
	} else {
		relation, err = remember(r, fmt.Sprint("relation ", target.ID, source.ID), relate)
	}
	if errors.Is(err, merge.ErrTooFar) {
		err = fmt.Errorf("the histories since they parted are %w", ErrTooLarge)
	}
	c.Bases = relation.Bases
	c.Ahead = relation.Theirs
	c.Behind = relation.Ours
	if err == nil && len(c.Bases) > 0 {
		c.Base, err = r.commit(c.Bases[0])
	}
	return c, err
}

// An Obstacle is why the server would not merge two commits. It is zero if it would.
type Obstacle struct {
	Reason string
	// Paths are the first of those in conflict.
	Paths []string
	// Cut says that there may be others.
	Cut bool
}

// TryMerge merges, and throws the result away.
func (r *Repository) TryMerge(c Comparison) (Obstacle, error) {
	switch {
	case len(c.Bases) == 0:
		return Obstacle{Reason: "the histories have no commit in common"}, nil
	case len(c.Bases) > 1:
		return Obstacle{Reason: "there are several merge bases"}, nil
	}
	return remember(r, fmt.Sprint("obstacle ", c.Base.Tree, c.Target.Tree, c.Source.Tree), func() (Obstacle, error) { return findObstacle(r, c) })
}

func findObstacle(r *Repository, c Comparison) (Obstacle, error) {
	_, err := merge.Trees(r.ctx, stored{r}, c.Base.Tree, c.Target.Tree, c.Source.Tree)
	if conflict, ok := errors.AsType[*merge.Conflict](err); ok {
		return Obstacle{Reason: "both sides changed the same paths", Paths: conflict.Paths, Cut: conflict.Cut()}, nil
	}
	if errors.Is(err, merge.ErrTooLarge) {
		return Obstacle{Reason: err.Error()}, nil
	}
	return Obstacle{}, err
}

// stored shows a repository to package merge. What is added is not kept.
type stored struct{ r *Repository }

func (s stored) Read(id git.ID) (git.Type, []byte, error)    { return s.r.Objects().Read(id) }
func (s stored) Add(t git.Type, body []byte) (git.ID, error) { return s.r.Hash().Sum(t, body), nil }

func (s stored) Size(id git.ID) (int64, error) {
	o, err := s.r.Objects().Get(id)
	return o.Size, err
}
