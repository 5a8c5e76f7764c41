package replica

import (
	"context"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/submodule"
	"kedge.dev/kedge/internal/log/wal"
)

// ScanSubmodules reads the tip of every branch, for a repository whose [wal.Submodules] is not certain.
func (s *Snapshot) ScanSubmodules(ctx context.Context) (*wal.SubmoduleScan, error) {
	scan := &wal.SubmoduleScan{At: s.Position, Tips: map[string]git.ID{}}
	reader := submodule.Reader{Objects: s.Objects(ctx), Limit: wal.MaxBranchSubmodules}
	for ref, err := range cost.Each(ctx, s.Refs.Scan("refs/heads/", "")) {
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
