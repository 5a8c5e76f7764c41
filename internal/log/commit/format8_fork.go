package commit

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// screenForks does what a server of format 8 leaves to its committer. Its fork may share a record that only the parent's index has,
// whose write has failed. Such a fork is replaced with a stale verdict, on which that server has the record written and tries again.
func (s store) screenForks(ctx context.Context, proposals []wal.Proposal) error {
	for i, p := range proposals {
		for _, key := range p.RecordsToFind {
			if err := bucket.Look(ctx, s.config.Bucket, key, s.hedge); errors.Is(err, bucket.ErrNotFound) {
				proposals[i] = p.AsStale()
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
