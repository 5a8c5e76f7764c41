package fork

import (
	"context"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A usage is files of several repositories, by owner.
type usage map[wal.Repo]wal.FileSet

// usageOf divides keys by owner. Ancestors are those whose LFS objects are meant.
func usageOf(keys []string, ancestors []wal.Ancestor) usage {
	u := usage{}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	for len(keys) > 0 {
		owner := wal.OwnerOf(keys[0])
		prefix, n := owner.DataPrefix(), 1
		for n < len(keys) && strings.HasPrefix(keys[n], prefix) {
			n++
		}
		u[owner], keys = wal.FileSet{Keys: keys[:n:n]}.AsForkedFrom(ancestors), keys[n:]
	}
	return u
}

// strike removes what a set of an owner's files has.
func (u usage) strike(owner wal.Repo, kept wal.FileSet) {
	u[owner] = u[owner].Without(kept)
	if len(u[owner].Keys) == 0 {
		delete(u, owner)
	}
}

// keys is sorted.
func (u usage) keys() (keys []string) {
	for _, files := range u {
		keys = append(keys, files.Keys...)
	}
	slices.Sort(keys)
	return keys
}

// replaysFork reports whether a cold start replays the last fork, and so reads its tables.
func replaysFork(snap *replica.Snapshot) bool {
	return snap.Log.Forked > snap.Head.Index.Checkpoint.Position
}

// used returns the files that a log may ever read again, of those that can be shared. Retained positions need no
// others, and its deleted repositories count. That is not all if a cold start replays a fork that has been deleted.
func used(ctx context.Context, snap *replica.Snapshot) (usage, error) {
	needs, err := snap.ShareableNeeds(ctx, snap.Head.Index.Checkpoint, snap.ReadFile)
	if err != nil {
		return nil, err
	}
	lineage := jobs.KeptLineage(snap.State)
	return usageOf(wal.SharedKeys(nil, slices.Concat(needs.Shareable, needs.Optional), lineage), lineage), nil
}

// borrowed returns the files of other names that a living repository needs.
func borrowed(ctx context.Context, snap *replica.Snapshot) (usage, error) {
	if snap.Life != wal.Alive || len(snap.Descent.Ancestors) == 0 {
		return nil, nil
	}
	return borrowedBy(ctx, snap, wal.Living)
}

// borrowedBy returns the files of other names in one of [wal.Needs.Parts].
func borrowedBy(ctx context.Context, snap *replica.Snapshot, which wal.Position) (usage, error) {
	needs, err := snap.ShareableNeeds(ctx, snap.Head.Index.Checkpoint, snap.ReadFile)
	if err != nil {
		return nil, err
	}
	part := needs.Parts[which]
	u := usageOf(part.Keys(), part.Lineage)
	delete(u, snap.Repo)
	return u, nil
}
