package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

// Mirrored says what one pass did.
type Mirrored struct {
	Repo       wal.Repo `json:"repo"`
	Updated    int      `json:"updated"`
	Deleted    int      `json:"deleted"`
	SentBytes  int64    `json:"sent_bytes"`
	LFSObjects int      `json:"lfs_objects"`
	// LagSeconds is the longest that a change which this pass copied can have waited, since the mirror started.
	LagSeconds float64 `json:"lag_seconds"`
	// Held, unless empty, is why the pass changed nothing.
	Held string `json:"held,omitempty"`
	// LeftAlone gives the reason for each ref that still differs.
	LeftAlone map[string]string `json:"left_alone,omitempty"`
	// Unequal says what else still differs.
	Unequal []string `json:"unequal,omitempty"`
	// LFSMissing has the LFS objects that the refs need, and that the source lacks or the target has no place for.
	LFSMissing []string `json:"lfs_missing,omitempty"`
	// DefaultBranchToSet, unless empty, is the branch that has yet to be made the other host's default one. No push can do that.
	DefaultBranchToSet string `json:"default_branch_to_set,omitempty"`
	// Dropped is all that mirrors have taken from the refs here, and Kedge keeps. Only a cut-over lists it.
	Dropped []api.DroppedValue `json:"dropped,omitempty"`
}

// Difference returns an error that names what the target still lacks of the source, if anything.
func (m Mirrored) Difference() error {
	if m.Held != "" {
		return fmt.Errorf("%s: %s", m.Repo, m.Held)
	}
	byReason := make(map[string][]git.Ref)
	for _, name := range slices.Sorted(maps.Keys(m.LeftAlone)) {
		byReason[m.LeftAlone[name]] = append(byReason[m.LeftAlone[name]], git.Ref{Name: name})
	}
	var all []error
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		all = append(all, fmt.Errorf("%s: %d refs were left alone (%s): %s", m.Repo, len(byReason[reason]), nameSome(byReason[reason]), reason))
	}
	for _, what := range m.Unequal {
		all = append(all, fmt.Errorf("%s: %s", m.Repo, what))
	}
	return errors.Join(all...)
}
