package wal

import (
	"fmt"
	"strings"
)

// IsStopKey reports whether a key is one of the empty ones that servers of format 8 left under stopped/, or a [Repo.TrialKey]. Nothing reads them, and sweeps delete them.
func (r Repo) IsStopKey(key string) bool {
	name, ours := strings.CutPrefix(key, r.DataPrefix()+"stopped/")
	return ours && (len(name) == 2*len(Nonce{}) || len(name) == 4*len(Nonce{})) && strings.Trim(name, "0123456789abcdef") == ""
}

// TrialRepo only gives prefixes to the trials that are of no repository.
const TrialRepo Repo = ReservedOwner + "/trial"

// TrialKey returns the nth key for a write that only shows whether the store takes a repository's data. The sweeps of every release delete it.
func (r Repo) TrialKey(n int) string {
	return fmt.Sprintf("%sstopped/%0*x", r.DataPrefix(), 2*len(Nonce{}), n)
}

// TrialIndexKey is beside the index, and is never written.
func (r Repo) TrialIndexKey() string { return r.IndexKey() + "..trial" }
