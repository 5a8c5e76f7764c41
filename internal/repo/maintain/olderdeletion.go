package maintain

import (
	"context"
	"fmt"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A server of format 8 erases a deleted repository after one window. But it keeps all that was retained when a running answer
// began. So at level 8 a deletion is preceded by the mark of an answer, dated so that it counts for as long as the repository is to be kept.

// deletionMarkSuffix takes the place of such a mark's nonce.
const deletionMarkSuffix = "-de1e7ed0de1e7ed0de1e7ed0"

// BeforeDeletion must precede the entry that deletes a repository.
func (s *Service) BeforeDeletion(ctx context.Context, repo wal.Repo) error {
	if s.config.Replicas.Format() >= wal.Format9 {
		return nil
	}
	j := s.newJob(repo, 1, nil)
	defer j.Close()
	return j.beforeDeletion(ctx)
}

func (j *job) beforeDeletion(ctx context.Context) error {
	if j.config.Replicas.Format() >= wal.Format9 {
		return nil
	}
	err := j.readRetention(ctx)
	if err == nil {
		err = j.markDeletion(ctx)
	}
	if err != nil { // Whether or not the mark was stored, nothing has been deleted.
		return fmt.Errorf("%w: mark the deletion for older servers: %s", replica.ErrUnconfirmed, err.Error())
	}
	return nil
}

func (j *job) markDeletion(ctx context.Context) error {
	now, err := j.clock.Read(ctx)
	if err != nil {
		return err
	}
	until := now.Tick() + wal.Tick(collector{job: j}.deletedFor().Milliseconds())
	_, err = bucket.Write(ctx, j.config.Bucket, fmt.Sprintf("%s%d-%d%s", j.Repo.AnswerPrefix(), now.Tick(), until, deletionMarkSuffix), nil)
	return err
}

// sparingDeletion keeps a horizon short of a deletion that is still kept. A server of format 8 erases one that has expired, whatever is marked.
func (c collector) sparingDeletion(s *wal.State, horizon wal.Position) wal.Position {
	if c.config.Replicas.Format() >= wal.Format9 || s.Life == wal.Alive || !hasDeletionIn(s, c.unreadDeletions(s), s.Position) {
		return horizon
	}
	return min(horizon, s.Log.Deleted-1)
}

// judgeDeletionMark reports whether a mark is a deletion's, and whether that has served its purpose.
func (c collector) judgeDeletionMark(key string, began wal.Tick) (isDeletions, isSpent bool) {
	return strings.HasSuffix(key, deletionMarkSuffix), c.config.Replicas.Format() >= wal.Format9 || c.now.Add(-c.deletedFor()).After(began)
}
