package push

import (
	"context"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/submodule"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// maxSubmoduleReadBytes bounds what one push reads for the names of its branches' submodules.
const maxSubmoduleReadBytes = 64 << 20

// describeSubmodules gives an entry the names for [wal.Submodules]. It reads only the pushed tips, and
// none in a repository that has never had such a name. It refuses no push: what it cannot read is left to upkeep.
func (p *pusher) describeSubmodules(ctx context.Context, entry *wal.Push) {
	if p.replica.Format() < wal.Format9 {
		return
	}
	// The uploads of a stack were checked by their senders, who do not say what they have.
	entry.BringsSubmodules = p.result.HasSubmodules || (p.Stack != nil && len(p.Stack.Uploads) > 0)
	hasNone := p.snapshot.Life != wal.Alive || p.snapshot.Submodules.Never
	if hasNone && !entry.BringsSubmodules {
		return
	}
	reader := submodule.Reader{Limit: wal.MaxBranchSubmodules}
	for _, u := range p.Updates {
		if u.New.IsZero() || !strings.HasPrefix(u.Name, "refs/heads/") {
			continue
		}
		if reader.Objects == nil {
			reader.Objects = withPack(p.snapshot.Objects(ctx).Or(p.Uploaded), p.result)
		}
		names, err := reader.Names(u.New)
		if err != nil || cost.Check(ctx) != nil || reader.ReadBytes > maxSubmoduleReadBytes {
			entry.Submodules = nil
			entry.LacksSubmodules = true
			return
		}
		entry.Submodules.Add(u.Name, names)
	}
}

// describeSubmodules does the same for a restore, which replaces the whole record.
func (r *restorer) describeSubmodules(ctx context.Context, s *replica.Snapshot) {
	switch {
	case r.target.Format() < wal.Format9:
	case s.Submodules.Never && !r.result.HasSubmodules:
		r.submodules = &wal.Submodules{Never: true}
	default:
		if scan, err := s.ScanSubmodulesOf(ctx, r.wanted, withPack(s.Objects(ctx), r.result)); err == nil {
			r.submodules = &wal.Submodules{Names: scan.Names}
		}
	}
}
