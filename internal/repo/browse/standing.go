package browse

import (
	"cmp"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/land"
)

// maxStandingLevels bounds how far back in a branch's history a [Standing] is looked for. People open
// old commits all the time, and each would otherwise cost a read of all that came after it.
const maxStandingLevels = 10_000

// A Standing is the part of a [Prospect] that needs no comparison.
type Standing struct {
	// Branch is a full name.
	Branch   string
	Required []RequiredCheck
	// LandedAs is as in a Prospect, unless IsUnknown. A comparison then says more.
	LandedAs  git.ID
	IsUnknown bool
}

// StandingOf returns that of a commit towards a target. It is nil unless the target is a branch that requires checks.
// An empty target is the branch for which the commit is being tested, or else the default one.
func StandingOf(r *Repository, caller *access.Caller, target string, commit git.ID) (*Standing, error) {
	testedFor, err := r.testedFor(commit)
	if err != nil {
		return nil, err
	}
	branch, err := r.Ref(cmp.Or(target, testedFor))
	if errors.Is(err, ErrNotFound) || (err == nil && !land.IsBranch(branch.Name)) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	s := &Standing{Branch: branch.Name}
	if s.Required, err = r.RequiredChecks(branch.Name, commit); err != nil || len(s.Required) == 0 {
		return nil, err
	}
	graph := graphOf(r)
	tip, errTip := graph.Level(branch.ID)
	own, errOwn := graph.Level(commit)
	if s.IsUnknown = tip > own+maxStandingLevels; s.IsUnknown || errTip != nil || errOwn != nil {
		return s, cmp.Or(errTip, errOwn)
	}
	s.LandedAs, err = caller.LandedAs(r.ctx, r.Now, r.Objects(), branch.Name, commit)
	if _, s.IsUnknown = errors.AsType[*land.Refusal](err); s.IsUnknown {
		return s, nil
	}
	return s, err
}
