package replica

import (
	"context"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// KnownHash preloads the replica, and returns the repository's hash. It reports false if the hash is open, or the repository
// may not exist. It confirms nothing: a hash that is fixed changes only if the name is deleted and used again.
// A replica that has only its index waits for its state, unless that index tells.
func (r *Replica) KnownHash(ctx context.Context) (git.Hash, bool) {
	if !r.Preload() {
		return 0, false
	}
	if p := r.log.observe(); p.current != nil {
		return fixedHash(&p.current.state.Facts, p.head.Index)
	}
	head, err := r.RecentHead(ctx)
	if err != nil {
		return 0, false // The caller's own read will meet the error.
	}
	if checkpoint := head.Index.Checkpoint; checkpoint.Link.IsZero() {
		if manifest, err := checkpoint.Manifest(ctx, nil); err == nil {
			if h, known := fixedHash(&manifest.Facts, head.Index); known {
				return h, true
			}
		}
	}
	s, err := r.reach(ctx, head)
	if err != nil {
		return 0, false
	}
	defer s.Release()
	return fixedHash(&s.Facts, s.Head.Index)
}

// fixedHash returns the hash of a state, if a later index shows that it still holds. A deletion closes the generation.
func fixedHash(facts *wal.Facts, later *wal.Index) (git.Hash, bool) {
	return facts.ObjectHash, !facts.HashIsOpen() && later != nil && later.Generation == facts.Generation
}
