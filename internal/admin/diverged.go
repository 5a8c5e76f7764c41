package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// missing returns the refs that are to be pushed, and notes those that have diverged.
func (m *importer) missing(ctx context.Context, force bool) (refs []git.Ref, err error) {
	m.done.Diverged = nil
	m.done.clashes = false
	clashes := clashesWith(m.target)
	for _, ref := range m.wanted {
		present := m.target[ref.Name]
		if present == ref.ID {
			continue
		}
		if present.IsZero() && clashes(ref.Name) {
			m.done.Diverged = append(m.done.Diverged, ref.Name)
			m.done.clashes = true
			continue
		}
		if present.IsZero() || force || m.isBehind(ctx, ref) {
			refs = append(refs, ref)
			continue
		}
		switch ahead, err := m.isAhead(ctx, ref); {
		case err != nil:
			return nil, err
		case ahead:
			m.known[ref.ID] = true
		default:
			m.done.Diverged = append(m.done.Diverged, ref.Name)
		}
	}
	// With nothing in common, the name may well be another repository's.
	if len(m.done.Diverged) > 0 && len(m.known) == 0 && !force {
		return nil, m.done.Divergence()
	}
	return refs, nil
}

// clashesWith returns a function that reports whether a name is the folder of one of the refs, or has one for a folder.
func clashesWith(refs map[string]git.ID) func(name string) bool {
	folders := make(map[string]bool)
	for name := range refs {
		for name = path.Dir(name); !folders[name]; name = path.Dir(name) {
			folders[name] = true
		}
	}
	return func(name string) bool {
		for folder := path.Dir(name); strings.Contains(folder, "/"); folder = path.Dir(folder) {
			if !refs[folder].IsZero() {
				return true
			}
		}
		return folders[name]
	}
}

// Divergence returns an error that names the diverged refs, if there are any.
func (i Imported) Divergence() error {
	if len(i.Diverged) == 0 {
		return nil
	}
	advice := "or give --force to replace them"
	if i.clashes {
		advice += "; where a ref here is in another's way, as a is in that of a/b, delete it first"
	}
	return fmt.Errorf("%s has diverged from the source in %d of its refs, which were left alone: %.500s; merge them, "+
		"import under a new name, %s", i.Repo, len(i.Diverged), strings.Join(i.Diverged, " "), advice)
}

// isBehind reports whether the target's ref can move forward to the source's. As in Git, a tag never does.
func (m *importer) isBehind(ctx context.Context, ref git.Ref) bool {
	present := m.target[ref.Name]
	if !m.known[present] || strings.HasPrefix(ref.Name, "refs/tags/") {
		return false
	}
	_, err := m.source.output(ctx, nil, "merge-base", "--is-ancestor", present.String(), ref.ID.String())
	return err == nil
}

// isAhead reports whether the target's ref has the source's in its history. Only the server has the commits to tell.
func (m *importer) isAhead(ctx context.Context, ref git.Ref) (bool, error) {
	if strings.HasPrefix(ref.Name, "refs/tags/") {
		return false, nil
	}
	query := url.Values{"from": {m.target[ref.Name].String()}, "to": {ref.ID.String()}, "merge_base": {"true"}, "limit": {"1"}}
	diff, err := client.Call[api.Diff](ctx, &m.remote.Client, http.MethodGet, "repos/"+string(m.Repo)+"/diff", query, nil)
	if refusal, ok := errors.AsType[*api.Error](err); ok && (refusal.Code == "not_found" || refusal.Code == "too_large") {
		return false, nil
	}
	return diff.From == ref.ID.String(), err
}
