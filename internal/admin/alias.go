package admin

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// The log does not keep who made a ref. So a command that brings a ref beside its alias says that the pair is
// intended only if it is copying that pair.

// aliasOptions vouches for the aliases of a push's new refs, if they are all copied from the source.
func (m *importer) aliasOptions(updates []wal.Update, isCopied func(name string) bool) (options []string) {
	for _, u := range updates {
		for _, alias := range wal.NamesTakenFor(u.Name) {
			if !u.Old.IsZero() || m.target[alias].IsZero() {
				continue
			}
			if !isCopied(alias) {
				return nil
			}
			options = []string{wal.KeepNamesakesOption}
		}
	}
	return options
}

// byNamesakes sets apart the new refs with a namesake that the source lacks. The option is for a whole push, so they would keep it from the others.
func (m *importer) byNamesakes(refs []git.Ref) (groups [2][]git.Ref) {
	isTargetsOwn := func(name string) bool { return !m.target[name].IsZero() && !m.wants(name) }
	for _, ref := range refs {
		if m.vouches && m.target[ref.Name].IsZero() && slices.ContainsFunc(wal.NamesTakenFor(ref.Name), isTargetsOwn) {
			groups[1] = append(groups[1], ref)
		} else {
			groups[0] = append(groups[0], ref)
		}
	}
	return groups
}

func (m *importer) wants(name string) bool {
	if m.wantedNames == nil {
		m.wantedNames = make(map[string]bool, len(m.wanted))
		for _, ref := range m.wanted {
			m.wantedNames[ref.Name] = true
		}
	}
	return m.wantedNames[name]
}

// isCopied reports whether a ref of the host has the source's value, or is about to be given it.
func (h *otherHost) isCopied(name string) bool {
	id := h.from.refs[name]
	return id == h.sender.target[name] || (!id.IsZero() && h.owns(name) && h.leftAlone[name] == "")
}

// aliasOptions vouches for the aliases of a deleted ref, if it had them all at the position that it is restored from.
func (r *Remote) aliasOptions(ctx context.Context, repo wal.Repo, restored Restored) (options []string, _ error) {
	if !restored.Old.IsZero() {
		return nil, nil
	}
	for _, alias := range wal.NamesTakenFor(restored.Ref) {
		if now, err := r.valueAt(ctx, repo, alias, 0); err != nil {
			return nil, err
		} else if now.IsZero() {
			continue
		}
		if then, err := r.valueAt(ctx, repo, alias, restored.From); err != nil || then.IsZero() {
			return nil, err
		}
		options = []string{wal.KeepNamesakesOption}
	}
	return options, nil
}
