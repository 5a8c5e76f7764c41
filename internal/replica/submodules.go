package replica

import (
	"context"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/submodule"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// ScanSubmodules reads the tip of every branch, for a repository whose [wal.Submodules] is not certain.
func (s *Snapshot) ScanSubmodules(ctx context.Context) (*wal.SubmoduleScan, error) {
	return s.ScanSubmodulesOf(ctx, s.Refs, s.Objects(ctx))
}

// ScanSubmodulesOf is ScanSubmodules for the refs that are to take the snapshot's place.
func (s *Snapshot) ScanSubmodulesOf(ctx context.Context, all *refs.Map, objects *pack.Set) (*wal.SubmoduleScan, error) {
	scan := &wal.SubmoduleScan{At: s.Position, Tips: map[string]git.ID{}}
	reader := submodule.Reader{Objects: objects, Limit: wal.MaxBranchSubmodules}
	for ref, err := range cost.Each(ctx, all.Scan("refs/heads/", "")) {
		if err != nil {
			return nil, err
		}
		names, err := reader.Names(ref.ID)
		if err != nil {
			return nil, err
		}
		if scan.Names.Add(ref.Name, names) {
			scan.Tips[ref.Name] = ref.ID
		}
	}
	return scan, nil
}
