package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// More than fewDeletions need consent, if they are over half of the refs.
	fewDeletions = 4
	// sampleRefs of the target's are enough to look for a history that the two sides share.
	sampleRefs = 16
)

// A plan is all the changes of refs that a pass is to make, in order of name. A zero value deletes.
// Nothing is written until the whole plan has been judged. So a plan that is held back leaves both sides
// as they were, and the next pass, in any process, comes to the same verdict.
type plan []git.Ref

// A hold says why a plan looks like an accident. Only --force carries it out.
type hold struct {
	reason string
	refs   []git.Ref
	// stranger says that the source is another repository than the one that was copied.
	stranger bool
}

func (h *hold) Error() string {
	if len(h.refs) == 0 {
		return "nothing was changed, since " + h.reason
	}
	return fmt.Sprintf("nothing was changed, and %d refs were left alone (%s), since %s", len(h.refs), nameSome(h.refs), h.reason)
}

// Reasons to leave a ref alone.
const (
	changedAtTarget = "they have values that did not come from the source; give --force to replace or delete them, or --except to keep them"
	tooManyDeleted  = "the source lists far fewer refs than the target has; give --force to delete them"
)

func (m *Mirror) owns(name string) bool {
	return m.owned.Covers(name) && !wal.IsServersRef(name) && sliceRefOf(name) != m.sender.sliceRef
}

// planFor returns the source's values of those refs that it owns and that differ.
func (m *Mirror) planFor(names []string) (p plan) {
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if id := m.from.refs[name]; id != m.sender.target[name] && m.owns(name) {
			p = append(p, git.Ref{Name: name, ID: id})
		}
	}
	return p
}

func (m *Mirror) planAll() plan { return m.planFor(difference(m.from.refs, m.sender.target)) }

// ownedOf returns those refs of one side that the source owns.
func (m *Mirror) ownedOf(side map[string]git.ID) (refs []git.Ref) {
	for _, name := range slices.Sorted(maps.Keys(side)) {
		if m.owns(name) {
			refs = append(refs, git.Ref{Name: name, ID: side[name]})
		}
	}
	return refs
}

func difference(a, b map[string]git.ID) (names []string) {
	for name, id := range a {
		if b[name] != id {
			names = append(names, name)
		}
	}
	for name := range b {
		if a[name].IsZero() {
			names = append(names, name)
		}
	}
	return names
}

func (p plan) without(drop func(git.Ref) bool) plan { return slices.DeleteFunc(slices.Clone(p), drop) }

func (p plan) deletions() plan { return p.without(func(ref git.Ref) bool { return !ref.ID.IsZero() }) }

// inTheWay returns a function that reports whether a ref clashes with one that is to be written.
func (p plan) inTheWay() func(git.Ref) bool {
	written := make(map[string]git.ID)
	for _, ref := range p {
		if !ref.ID.IsZero() {
			written[ref.Name] = ref.ID
		}
	}
	clashes := clashesWith(written)
	return func(ref git.Ref) bool { return clashes(ref.Name) }
}

// judge returns a [*hold] unless there is evidence that the source is the repository that was copied, and is neither damaged nor emptied.
// A ref that it only hides, or has lost, looks deleted. That does no harm, since Kedge keeps the value: see [wal.DroppedValue].
// The plan's objects must be in the cache.
func (m *Mirror) judge(ctx context.Context, p plan) error {
	if m.from.isNot(m.source) {
		return m.stranger(p, "the source has been deleted, and another repository has its name")
	}
	if explained, err := m.isExplained(ctx, p); err != nil {
		return err
	} else if !explained {
		return m.stranger(p, "the source's retained log does not show that it ever had the values here, so it may be another repository")
	}
	deletions := p.deletions()
	if len(idsOf(p)) > 0 {
		if related, err := m.isRelated(ctx, p); err != nil {
			return err
		} else if !related && m.source.ID != "" && m.source.ID == m.from.described.ID && m.Other != nil {
			return &hold{refs: p, reason: "the source's new history has no commit in common with the one here; give --force to overwrite that"}
		} else if !related {
			return m.stranger(p, "the two sides have no commit in common")
		}
	}
	if damaged := plan(m.from.damaged).without(func(ref git.Ref) bool { return !m.owns(ref.Name) }); len(damaged) > 0 {
		return &hold{refs: damaged, reason: "the source lists them with no value, so it is damaged; mend or delete them there, or give --force to make one pass without them"}
	}
	switch {
	case m.from.complaint != "" && (len(deletions) > 0 || m.finishing):
		return &hold{refs: deletions, reason: "the source is damaged (" + m.from.complaint + "); mend it, or give --force to go on without those refs"}
	case len(deletions) == 0:
		return nil
	case m.deletesTooMany(deletions):
		return &hold{refs: deletions, reason: tooManyDeleted}
	case m.from.kedge == nil && slices.Contains(deletions, git.Ref{Name: m.from.head}):
		return &hold{refs: deletions, reason: "the source hides the branch that its HEAD names; give --except to keep it, or --force to delete them"}
	case m.from.kedge == nil && m.from.head == "" && slices.Contains(deletions, git.Ref{Name: m.to.defaultBranch()}):
		return &hold{refs: deletions, reason: "the source has lost its default branch, and names no other; give --force to delete them"}
	}
	return nil
}

func (m *Mirror) stranger(p plan, evidence string) error {
	advice := "give --force to overwrite the target"
	if m.Other != nil {
		advice = "give --force to delete the repository here, and copy that one"
	}
	return &hold{refs: p, stranger: true, reason: evidence + "; " + advice}
}

func isStranger(err error) bool {
	held, ok := errors.AsType[*hold](err)
	return ok && held.stranger
}

// isExplained stands in for the id of another Kedge's repository, if none is known. A plan that would drop a commit
// needs that Kedge's log to show one of the values that it replaces.
func (m *Mirror) isExplained(ctx context.Context, p plan) (bool, error) {
	if m.Other == nil || m.source.ID != "" {
		return true, nil
	}
	replacing := p.without(func(ref git.Ref) bool { return m.sender.target[ref.Name].IsZero() })
	dropsNothing := true
	for _, ref := range replacing[:min(len(replacing), sampleRefs)] {
		if had, err := m.from.kedge.once(ctx, m.Repo, git.Ref{Name: ref.Name, ID: m.sender.target[ref.Name]}, 0, git.ID{}); had || err != nil {
			return had, err
		}
		dropsNothing = dropsNothing && !ref.ID.IsZero() && m.sender.isBehind(ctx, ref)
	}
	return dropsNothing || !m.claimed, nil // Before a mirror is active, any such plan is held back anyway.
}

// deletesTooMany reports whether the source looks emptied or replaced.
func (m *Mirror) deletesTooMany(deletions plan) bool {
	if len(m.from.refs) == 0 || len(deletions) <= fewDeletions {
		return len(m.from.refs) == 0
	}
	all := 0
	for name := range m.sender.target {
		if m.owns(name) {
			all++
		}
		if all >= 2*len(deletions) {
			return false
		}
	}
	return true
}

// isRelated reports whether the target's refs came from the source's history, or it has none.
// It tries the cheapest evidence first.
func (m *Mirror) isRelated(ctx context.Context, p plan) (bool, error) {
	for name, id := range m.sender.target {
		if m.from.refs[name] == id || m.pushed.Written[name] == id {
			return true, nil
		}
	}
	sample := m.ownedOf(m.sender.target)
	sample = sample[:min(len(sample), sampleRefs)]
	for _, name := range []string{m.from.head, m.to.defaultBranch()} {
		if id := m.sender.target[name]; !id.IsZero() {
			sample = slices.Insert(sample, 0, git.Ref{Name: name, ID: id})
		}
	}
	if len(sample) == 0 {
		for _, name := range slices.Sorted(maps.Keys(m.sender.target)) {
			if len(sample) < sampleRefs && sliceRefOf(name) != m.sender.sliceRef {
				sample = append(sample, git.Ref{Name: name, ID: m.sender.target[name]})
			}
		}
	}
	if len(sample) == 0 {
		return true, nil
	}
	for _, ref := range distinct(sample) {
		if next := m.from.refs[ref.Name]; !next.IsZero() && m.sender.isBehind(ctx, git.Ref{Name: ref.Name, ID: next}) {
			return true, nil
		}
		if m.from.kedge != nil {
			if had, err := m.from.kedge.once(ctx, m.Repo, ref, 0, git.ID{}); had || err != nil {
				return had, err
			}
		}
	}
	if err := m.to.fetch(ctx, idsOf(sample), git.ID{}); err != nil {
		return false, err
	}
	return m.cache.shareARoot(ctx, idsOf(sample), append(idsOf(p), idsOf([]git.Ref{{ID: m.from.refs[m.from.head]}})...))
}

func (d gitDir) shareARoot(ctx context.Context, a, b []git.ID) (shared bool, err error) {
	roots := make(map[string]bool)
	args := []string{"rev-list", "--max-parents=0", "--stdin"}
	err = d.lines(ctx, revisions(a, nil), func(id string) error {
		roots[id] = true
		return nil
	}, args...)
	if err != nil {
		return false, err
	}
	err = d.lines(ctx, revisions(b, nil), func(id string) error {
		shared = shared || roots[id]
		return nil
	}, args...)
	return shared, err
}
