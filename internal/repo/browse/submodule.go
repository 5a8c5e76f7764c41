package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// maxGitmodulesBytes bounds the .gitmodules that is read.
const maxGitmodulesBytes = 1 << 20

// Beside the default branch, a submodule is looked for in the maxSubmoduleBranches that were used last.
const maxSubmoduleBranches = 64

// SubmoduleURLs returns those of the default branch.
func SubmoduleURLs(r *Repository) ([]string, error) { return submoduleURLsAt(r, r.DefaultBranch()) }

func submoduleURLsAt(r *Repository, revision string) ([]string, error) {
	var (
		file    Entry
		content []byte
	)
	tip, err := r.Resolve(revision)
	if err == nil {
		file, err = r.Entry(tip.Tree, git.Gitmodules.String())
	}
	if err == nil {
		content, err = r.Content(file, maxGitmodulesBytes)
	}
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return git.SubmoduleURLs(content), err
}

// CheckView refuses the view in a URL if Git could have made that URL for a submodule. In a clone of
// app.git/only/agent/42 it looks for ../lib at app.git/only/agent/lib, and would get the parent.
func CheckView(ctx context.Context, caller *access.Caller, s *replica.Snapshot, view string) error {
	view = "/" + strings.TrimSuffix(view, ".git") // Git LFS adds that.
	if s.Life != wal.Alive || strings.HasSuffix(view, "/") || strings.HasSuffix(view, "*") {
		return nil
	}
	r := open(ctx, caller, s)
	if err := checkViewAt(r, r.DefaultBranch(), view); err != nil {
		return err
	}
	if may, err := mayMeanSibling(r, caller, view); !may {
		return err
	}
	seen := map[git.ID]bool{}
	for ref := range s.Recent.Newest() {
		if seen[ref.ID] || !strings.HasPrefix(ref.Name, "refs/heads/") || !r.shows(ref.Name) {
			continue
		}
		seen[ref.ID] = true
		if err := cmp.Or(checkViewAt(r, ref.ID.String(), view), cost.Check(ctx)); err != nil || len(seen) == maxSubmoduleBranches {
			return err
		}
	}
	return nil
}

// mayMeanSibling reports whether a view has no ref, and is named like another repository of the owner that the caller may read.
// Only then are other branches asked, since any writer could otherwise stop another's view.
func mayMeanSibling(r *Repository, caller *access.Caller, view string) (bool, error) {
	sibling, invalid := wal.ParseRepo(path.Dir(string(caller.Repo())) + "/" + path.Base(view))
	mayRead := caller.Grant == nil || caller.Grant.Allows(string(sibling), auth.Read)
	if isOther := invalid == nil && sibling != caller.Repo(); !isOther || !mayRead {
		return false, nil
	}
	shown := auth.ParseView(view[1:])
	for _, err := range r.Now.Refs.Scan(shown.Prefix, "") {
		return false, err
	}
	if _, exists, err := r.Now.Refs.Get(shown.Name); exists || err != nil {
		return false, err
	}
	_, err := caller.PositionOfSource(r.ctx, sibling)
	_, denied := errors.AsType[*access.Denial](err)
	return !denied, nil // A sibling that is damaged exists.
}

func checkViewAt(r *Repository, revision, view string) error {
	urls, err := submoduleURLsAt(r, revision)
	if errors.Is(err, ErrTooLarge) {
		return nil
	}
	for _, url := range urls {
		isRelative := strings.HasPrefix(url, "../") || strings.HasPrefix(url, "./")
		if isRelative && strings.HasSuffix(view, strings.TrimSuffix(path.Join("/", url), ".git")) {
			return &access.Denial{Cause: access.NotFound, Reason: fmt.Sprintf("this URL could be a view, or the submodule %.100q: "+
				"set submodule.NAME.url to the full URL; or, if you meant a view, end it with * or %%2F", url)}
		}
	}
	return err
}
