package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/submodule"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// SubmoduleURLs returns those of the default branch.
func SubmoduleURLs(r *Repository) ([]string, error) {
	var (
		file    Entry
		content []byte
	)
	tip, err := r.Resolve(r.DefaultBranch())
	if err == nil {
		file, err = r.Entry(tip.Tree, git.Gitmodules.String())
	}
	if err == nil {
		content, err = r.Content(file, submodule.MaxFileBytes)
	}
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return git.SubmoduleURLs(content), err
}

// maxUnrecordedRefs is the most branches and tags with which a request makes the scan that upkeep has yet to make.
const maxUnrecordedRefs = 1024

// CheckView refuses the view in a URL if Git could have made that URL for a submodule. In a clone of
// app.git/only/agent/42 it looks for ../lib at app.git/only/agent/lib, and would get the parent.
//
// Any writer can give a branch a submodule that is named like another's view. So only the default branch's
// can refuse a request that is part of a push, a view that has refs, or one that the token was made for. A view that has refs
// is also refused for a submodule on one of the token's own branches, if no other agent can have put it there.
func CheckView(ctx context.Context, caller *access.Caller, s *replica.Snapshot, view string, pushing bool) error {
	view = "/" + strings.TrimSuffix(view, ".git") // Git LFS adds that.
	if s.Life != wal.Alive || s.Submodules.Never || strings.HasSuffix(view, "/") || strings.HasSuffix(view, "*") {
		return nil
	}
	r := open(ctx, caller, s)
	var names []string
	tip, exists, err := s.Refs.Get(r.DefaultBranch())
	if exists {
		names, err = (&submodule.Reader{Objects: r.Objects()}).Names(tip.ID)
	}
	if err := cmp.Or(err, checkEnd(view, names)); err != nil {
		return err
	}
	shown := auth.ParseView(view[1:])
	if pushing || caller.Grant.IsMeantFor(shown) {
		return nil
	}
	if name, _ := recordedEnd(s.Submodules, view); name != "" {
		if err := checkOwnBranches(ctx, r, s, caller.Grant, view); err != nil {
			return err
		}
	}
	return checkOtherBranches(ctx, s, view, shown)
}

// maxOwnRefs bounds the refs that checkOwnBranches looks at.
const maxOwnRefs = 256

func checkOwnBranches(ctx context.Context, r *Repository, s *replica.Snapshot, g *auth.Grant, view string) error {
	reader := submodule.Reader{Objects: r.Objects(), Limit: wal.MaxBranchSubmodules}
	own, err := branchesIn(s, g.OwnViews(auth.ParseView(view[1:])))
	if err != nil {
		return err
	}
	// Agents may share a prefix. So a branch whose submodule another has brought counts only if this one pushed it last.
	doubtful := map[string]string{}
	var ranges []history.Range
	for _, ref := range own {
		names, err := reader.Names(ref.ID)
		if err != nil {
			return err
		}
		for _, name := range names {
			switch {
			case !strings.HasSuffix(view, name):
			case s.Submodules.IsFrom(name, g.Subject, g.Agent):
				return couldBeSubmodule(name)
			default:
				doubtful[ref.Name] = name
				ranges = append(ranges, history.Exactly(ref.Name))
			}
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	q := history.Query{After: history.Oldest(s.State), Through: s.Position, Refs: history.NamesIn(ranges...), Backward: true}
	for e, err := range history.Select(ctx, s.State, s.ReadFile, q) {
		if err != nil {
			return err
		}
		for _, u := range e.Updates {
			if name, is := doubtful[u.Name]; is && len(e.Landed) == 0 && e.Actor == g.Subject && e.Agent == g.Agent {
				return couldBeSubmodule(name)
			}
			delete(doubtful, u.Name)
		}
		if len(doubtful) == 0 {
			break
		}
	}
	return nil
}

// branchesIn returns those among the first refs of some views.
func branchesIn(s *replica.Snapshot, views []auth.View) (found []git.Ref, _ error) {
	for _, v := range views {
		if ref, exists, err := s.Refs.Get(v.Name); err != nil {
			return nil, err
		} else if exists {
			found = append(found, git.Ref{Name: ref.Name, ID: ref.ID})
		}
		for ref, err := range s.Refs.Scan(v.Prefix, "") {
			if err != nil {
				return nil, err
			} else if len(found) >= maxOwnRefs {
				break
			}
			found = append(found, git.Ref{Name: ref.Name, ID: ref.ID})
		}
	}
	return slices.DeleteFunc(found, func(ref git.Ref) bool { return !strings.HasPrefix(ref.Name, "refs/heads/") }), nil
}

// checkEnd refuses a view that ends in one of some names.
func checkEnd(view string, names []string) error {
	if i := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(view, name) }); i >= 0 {
		return couldBeSubmodule(names[i])
	}
	return nil
}

func checkOtherBranches(ctx context.Context, s *replica.Snapshot, view string, shown auth.View) error {
	name, certain := recordedEnd(s.Submodules, view)
	mayScan := !certain && s.RefStats.BranchesAndTags <= maxUnrecordedRefs
	if name == "" && !mayScan {
		return nil
	}
	for _, err := range s.Refs.Scan(shown.Prefix, "") {
		return err
	}
	if _, exists, err := s.Refs.Get(shown.Name); exists || err != nil {
		return err
	}
	if mayScan {
		scan, err := s.ScanSubmodules(ctx)
		if err != nil {
			return err
		}
		if name, _ = recordedEnd(wal.Submodules{Names: scan.Names}, view); name == "" {
			return nil
		}
	}
	return couldBeSubmodule(name)
}

// recordedEnd returns an end of a view that is a recorded name, if there is one.
func recordedEnd(record wal.Submodules, view string) (name string, certain bool) {
	for i := range len(view) {
		if view[i] != '/' {
			continue
		}
		if has, certain := record.Has(view[i:]); has {
			return view[i:], certain
		}
	}
	return "", record.Complete
}

func couldBeSubmodule(name string) error {
	return &access.Denial{Cause: access.NotFound, Reason: fmt.Sprintf("this URL could be a view, or the submodule %.100q: "+
		"set submodule.NAME.url to the full URL; or, if you meant a view, end it with * or %%2F", name[1:])}
}
