package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// To the server, a filter that matches nothing is no error. So a command that has found nothing looks at the name that it was given.

// lookForRef says neither if it cannot tell, since the command's own answer stands.
func lookForRef(ctx context.Context, r *admin.Remote, repo repoName, full string) (lacks, has bool) {
	_, err := client.Call[api.RefAt](ctx, publicClient(r), http.MethodGet, "repos/"+string(repo)+"/refs/"+full, nil, nil)
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Status == http.StatusNotFound, err == nil
}

// explainNoEvents fails for a tag's short name. Any other ref may have been deleted, or be yet to come.
func explainNoEvents(ctx context.Context, r *admin.Remote, repo repoName, ref string) error {
	if ref == "" || strings.HasSuffix(ref, "*") {
		return nil
	}
	full := git.FullRefName(ref)
	if lacks, _ := lookForRef(ctx, r, repo, full); !lacks {
		return nil
	}
	if _, isTag := lookForRef(ctx, r, repo, "refs/tags/"+ref); isTag {
		return fmt.Errorf("%s is a tag, and a short name means a branch; give --ref %s", printable(ref), printable("refs/tags/"+ref))
	}
	progress(fmt.Sprintf("Warning: nothing was found, and %s has no %s; check the name", repo, printable(full)))
	return nil
}

// explainNoCandidates fails for a branch that does not exist, unless a queue is ready for it.
func explainNoCandidates(ctx context.Context, r *admin.Remote, repo repoName, branch string) error {
	described, err := r.Describe(ctx, string(repo))
	if err != nil {
		return err
	}
	full := "refs/heads/" + strings.TrimPrefix(branch, "refs/heads/")
	hasQueue := slices.ContainsFunc(described.Settings.Protections, func(p api.Protection) bool { return p.Queue && wal.Matches(p.Pattern, full) })
	switch lacks, _ := lookForRef(ctx, r, repo, full); {
	case lacks && !hasQueue:
		return fmt.Errorf("%s has no branch %s", repo, printable(branch))
	case lacks:
		progress(fmt.Sprintf("Warning: %s has no branch %s yet", repo, printable(branch)))
	case !hasQueue:
		progress(fmt.Sprintf("Warning: %s has no merge queue, so it has no candidates", printable(branch)))
	}
	return nil
}
