package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/trail"
)

func badTrailFiles(ctx context.Context, j *jobs.Job, s *wal.State) ([]string, error) {
	read := cost.Tally(ctx, "files of the audit trail read", 0)
	return trail.Check(ctx, j.Bucket, s, func() {
		read.Add(1)
		j.Remind()
	})
}

func (v *verifier) verifyTrail(ctx context.Context) error {
	bad, err := badTrailFiles(ctx, v.Job, v.snap.State)
	if err != nil || len(bad) == 0 {
		return err
	}
	return fmt.Errorf("%w: %d files of the audit trail are missing or wrong, such as %s; all else is sound; "+
		"run: kedge repair %s --bucket BUCKET --from COPY", jobs.ErrDamaged, len(bad), bad[0], v.Repo)
}

// trailFiles puts back those that are damaged, or whose notes show them to be lost.
func (r *repair) trailFiles(ctx context.Context) error {
	j := r.NewJob(r.done.Repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	var bad []string
	err := j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		bad, err = badTrailFiles(ctx, j, snap.State)
		return err
	})
	for i := 0; i < len(bad) && err == nil; i++ {
		err = r.trailFile(ctx, bad[i])
	}
	return err
}

// copiedTrailFiles puts back all that the bucket's own copy has and the bucket should, with or without a note or a log.
func (r *repair) copiedTrailFiles(ctx context.Context) error {
	if !r.FromOwnCopy {
		return nil
	}
	prefix := trail.PrefixOf(r.done.Repo)
	keys, errCopy := r.from.Keys(ctx, prefix)
	present, errBucket := bucket.ListAll(ctx, r.Bucket, prefix)
	term, errTerm := trail.ReadTerm(ctx, r.Bucket)
	if err := errors.Join(errCopy, errBucket, errTerm); err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, o := range present {
		isPresent[o.Key] = true
	}
	for _, key := range slices.DeleteFunc(keys, func(key string) bool { return isPresent[key] || !term.IsRunning(key) }) {
		if err := r.trailFile(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

func (r *repair) trailFile(ctx context.Context, key string) error {
	_, err := r.putBack(ctx, key, nil, nil, func(content *scratch.Spool) bool {
		data := make([]byte, content.Len())
		n, _ := content.ReadAt(data, 0) // What is cut short fails its checksum.
		return trail.IsSound(ctx, key, data[:n])
	})
	return err
}
