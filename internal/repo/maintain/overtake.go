package maintain

import (
	"context"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// overtakeFiles closes generations until none of the name's files is of a later one than its log. After a recovery or a
// rollback, those of the log that was lost can be. Nothing names them, but a sweep takes only files of closed generations.
func (j *job) overtakeFiles(ctx context.Context) error {
	last, err := commit.LastGeneration(ctx, j.Bucket, j.Repo)
	for isBehind := last > 0; isBehind && err == nil; {
		err = j.LogEntry(ctx, jobs.TaskExpire, func(s *wal.State) *wal.Entry {
			isBehind = s.Generation < last
			if !isBehind {
				return nil
			}
			return &wal.Entry{Condemn: &wal.Condemn{}}
		})
	}
	return err
}
