package browse

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// maxGitmodulesBytes bounds the .gitmodules that is read.
const maxGitmodulesBytes = 1 << 20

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
	urls, err := SubmoduleURLs(open(ctx, caller, s))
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
