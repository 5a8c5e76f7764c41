package browse

import (
	"cmp"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/land"
)

// A Prospect says whether a comparison's source may land now, if its caller asks.
type Prospect struct {
	RequiredChecks []RequiredCheck `json:"required_checks"`
	MayLand        bool            `json:"may_land"`
	// Hindrance says why not.
	Hindrance string `json:"landing_obstacle,omitempty"`
	// IsReady says that nothing is in the way but the queue or the caller's rights, and IsForOthers that those rights are.
	IsReady     bool `json:"-"`
	IsForOthers bool `json:"-"`
	// LandedAs is the commit by which the target already has the source, if it has.
	LandedAs git.ID `json:"landed_as,omitzero"`
	// HasQueue says that the target takes changes only by its merge queue. Waiting is the source's landing, if one waits for the target.
	HasQueue bool  `json:"-"`
	Waiting  *Wait `json:"-"`
}

// A RequiredCheck is one that the target's protections ask for, with the word on the source that counts.
type RequiredCheck struct {
	Name      string   `json:"name"`
	State     string   `json:"state"`
	Reporters []string `json:"reporters,omitempty"`
}

// ProspectOf judges a comparison, given the revisions that named its sides and the result of [Repository.TryMerge].
func ProspectOf(r *Repository, caller *access.Caller, target, source string, c Comparison, obstacle Obstacle) (Prospect, error) {
	p := Prospect{RequiredChecks: []RequiredCheck{}}
	branch, err := branchAt(r, target, c.Target.ID)
	if err != nil || branch == "" {
		p.Hindrance = "the target is not a branch as it is now"
		return p, err
	}
	if p.RequiredChecks, err = r.RequiredChecks(branch, c.Source.ID); err != nil {
		return p, err
	}
	p.HasQueue = r.Now.Settings.HasQueue(branch)
	if p.Waiting, err = r.waitFor(branch, c.Source.ID); err != nil {
		return p, err
	}
	checks, name, errChecks := r.Now.Checks().Judge(branch, c.Source.ID)
	p.LandedAs, err = caller.LandedAs(r.ctx, r.Now, r.Objects(), branch, c.Source.ID)
	if err == nil && r.isJoined && p.LandedAs.IsZero() && obstacle.Reason == "" {
		err = caller.TryFrom(r.ctx, r.Now, r.Objects(), branch, c.Source.ID)
	}
	switch refused, isRefusal := errors.AsType[*land.Refusal](err); {
	case isRefusal:
		p.Hindrance = refused.Reason
	case err != nil || errChecks != nil:
		return p, cmp.Or(err, errChecks)
	case !p.LandedAs.IsZero():
		p.Hindrance = fmt.Sprint("it has already landed, as ", p.LandedAs)
	case r.Now.Settings.Permit(wal.Update{Name: branch}, "") == wal.Mirrored:
		p.Hindrance = wal.Mirrored.String()
	case obstacle.Reason != "":
		p.Hindrance = obstacle.Reason
	case checks != wal.Accepted:
		p.Hindrance = checks.String() + ": " + name
	default:
		if p.Hindrance, err = r.failureInQueue(branch, source, c.Source.ID, p.Waiting); err != nil || p.Hindrance != "" {
			return p, err
		}
		p.Hindrance = whyBarred(r, caller, branch, c.Source.ID)
		p.IsReady, p.IsForOthers = true, p.Hindrance != ""
		if p.HasQueue && !p.IsForOthers {
			p.Hindrance = "the change is ready, but the target takes it only by its merge queue; land it with wait_for_checks"
		}
		p.MayLand = p.Hindrance == ""
	}
	return p, nil
}

// whyBarred is empty if a caller may land on a branch. It is asked last, so that a reviewer who may not still learns what a change lacks.
func whyBarred(r *Repository, caller *access.Caller, branch string, source git.ID) string {
	const prefix = "the change is ready, but this caller may not land it: "
	if err := caller.MayLand(branch); err != nil {
		return prefix + err.Error()
	}
	if code := r.Now.Settings.Permit(wal.Update{Name: branch, New: source}, caller.Actor()); code != wal.Accepted {
		return prefix + code.String()
	}
	return ""
}

// RequiredChecks returns those that a commit needs to land on a branch.
func (r *Repository) RequiredChecks(branch string, commit git.ID) ([]RequiredCheck, error) {
	all := []RequiredCheck{}
	for required := range r.Now.Settings.ChecksOf(branch) {
		state, err := r.Now.Checks().StateOf(commit, required)
		if err != nil {
			return nil, err
		}
		all = append(all, RequiredCheck{required.Name, CheckStates[state], required.Reporters})
	}
	return all, nil
}

// branchAt returns the branch that a revision names, if that has a value now.
func branchAt(r *Repository, revision string, value git.ID) (string, error) {
	if _, isID := r.Hash().ParseID(revision); isID {
		return "", nil
	}
	named, err := r.Ref(revision)
	if errors.Is(err, ErrNotFound) || (err == nil && !land.IsBranch(named.Name)) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	now, _, err := r.Now.Refs.Get(named.Name)
	if now.ID != value {
		return "", err
	}
	return now.Name, err
}
