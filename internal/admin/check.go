package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
)

// An import asks the server what it has before it says that it has succeeded.

// checkRefs requires that another run would have nothing to push. What others have pushed meanwhile is theirs.
func (m *importer) checkRefs(ctx context.Context) error {
	absent, err := m.survey(ctx, false)
	if err != nil || len(absent) == 0 {
		return err
	}
	grant, err := m.remote.grant(ctx)
	if err != nil {
		return err
	}
	// For what a view hides, the server's acknowledgement is all that there is.
	shown := grant.Shown()
	absent = slices.DeleteFunc(absent, func(ref git.Ref) bool { return !shown.Has(ref.Name) })
	if len(absent) == 0 {
		return nil
	}
	return fmt.Errorf("%d refs were sent, but the server does not list them so now: %s; run the same command again", len(absent), nameSome(absent))
}

// checkUndamaged is for a run that had nothing to push. That the refs are there does not show that their objects are.
func (m *importer) checkUndamaged(ctx context.Context) error {
	described, err := m.remote.Describe(ctx, string(m.Repo))
	if err != nil || described.Damage == "" {
		return err
	}
	return fmt.Errorf("%s has the refs already, but is damaged, and an import cannot mend it: %s; or import under a new name", m.Repo, described.Damage)
}

// checkReplaced requires that the repository had exactly the source's refs at a position.
func (m *importer) checkReplaced(ctx context.Context, at wal.Position) error {
	found, err := m.remote.listAll(ctx, m.Repo)
	if err != nil {
		return err
	}
	for _, ref := range m.wanted {
		if found[ref.Name] == ref.ID {
			delete(found, ref.Name)
		} else {
			found[ref.Name] = ref.ID
		}
	}
	maps.DeleteFunc(found, func(name string, _ git.ID) bool { return wal.IsServersRef(name) })
	if len(found) == 0 {
		return nil
	}
	// A later change explains a difference.
	differing := make(map[string]git.Ref)
	for name, id := range found {
		differing[api.Shown(name)] = git.Ref{Name: name, ID: id}
	}
	err = m.remote.Log(ctx, LogOptions{Repo: m.Repo, Since: &at}, func(e browse.Event) error {
		for _, u := range e.Updates {
			delete(differing, u.Ref)
		}
		if e.Omitted > 0 || !slices.Contains([]string{"push", "configure", "restore", "check", "wait"}, e.Kind) {
			clear(differing)
		}
		return nil
	})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == http.StatusGone {
		m.Progress(fmt.Sprintf("Warning: %d refs differ from the source now, and the log no longer says whether later pushes changed them", len(differing)))
		return nil
	}
	if err != nil || len(differing) == 0 {
		return err
	}
	return fmt.Errorf("the repository differs from the source in %d refs: %s", len(differing), nameSome(slices.Collect(maps.Values(differing))))
}

// maxNamed bounds the things that one message names.
const maxNamed = 20

func nameSome(refs []git.Ref) string {
	var names []string
	for _, ref := range refs[:min(len(refs), maxNamed)] {
		names = append(names, ref.Name)
	}
	return joinSome(names)
}

func joinSome(names []string) string { return strings.Join(names[:min(len(names), maxNamed)], " ") }

// checkLFS notes the LFS objects that the source's refs need and the server lacks.
func (m *importer) checkLFS(ctx context.Context) error {
	needed, err := m.pointers(ctx)
	if err != nil {
		return err
	}
	absent, err := m.remote.absentLFSObjects(ctx, m.Repo, needed)
	if err != nil {
		return err
	}
	if len(absent) > 0 {
		// The source may have pointers that no ref reaches.
		if needed, err = m.source.reachablePointers(ctx, revisions(idsOf(m.wanted), nil)); err != nil {
			return err
		}
		elsewhere, err := m.source.keptElsewhere(ctx, idsOf(m.wanted), "/"+string(m.Repo))
		if err != nil {
			return err
		}
		absent = slices.DeleteFunc(absent, func(oid string) bool { return needed[oid] == 0 || elsewhere[oid] != 0 })
	}
	m.done.LFSMissing = absent
	return nil
}

// pointers returns at least those that the refs reach. The result is not kept, since a partial clone gains blobs as it is pushed.
func (m *importer) pointers(ctx context.Context) (pointers, error) {
	found, err := m.source.allPointers(ctx)
	if err != nil { // The damage may be where no ref reaches.
		return m.source.reachablePointers(ctx, revisions(idsOf(m.wanted), nil))
	}
	return found, nil
}

// idsOf leaves out deletions.
func idsOf(refs []git.Ref) (ids []git.ID) {
	for _, ref := range refs {
		if !ref.ID.IsZero() {
			ids = append(ids, ref.ID)
		}
	}
	return ids
}
