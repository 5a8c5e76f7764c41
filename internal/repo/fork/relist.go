package fork

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Format 4 listed no forks, and formats 5 and 6 no undelete under another name. So every log is read once, after the last such build has gone.

const (
	// RelistedKey has the last index key up to which that has been done.
	RelistedKey = "maintain/listed"
	// relistedAll sorts after every index key.
	relistedAll = "~"
)

// Relist returns once every repository is listed under the names that it came from. Below format level 7 it has to read every log each time.
func (s *Service) Relist(ctx context.Context, progress func(string)) error {
	after, _, err := s.Bucket.Get(ctx, RelistedKey, bucket.Absent)
	if (err != nil && !errors.Is(err, bucket.ErrNotFound)) || string(after) == relistedAll {
		return err
	}
	present, err := level.Open(ctx, s.Bucket)
	if err != nil {
		return err
	}
	lasts := present.Format() >= wal.Format7
	save := func(through string, allRead bool) (err error) {
		if lasts = lasts && allRead; lasts {
			_, err = bucket.Write(ctx, s.Bucket, RelistedKey, []byte(through))
		}
		return err
	}
	if err := s.eachLog(ctx, string(after), progress, s.forkList().relist, save); err != nil {
		return err
	}
	return save(relistedAll, true)
}

func (s forkList) relist(ctx context.Context, snap *replica.Snapshot) error {
	for _, e := range entriesOf(snap.State) {
		keys, err := s.Bucket.List(ctx, e.prefix(), "", 1)
		if err == nil && len(keys) == 0 {
			_, err = bucket.Write(ctx, s.Bucket, e.key(0), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachLog visits, many at once, the logs whose index keys come after one. It calls done after each page of them.
// It passes over a damaged one, which serves nothing until it has been repaired.
func (s *Service) eachLog(ctx context.Context, after string, progress func(string),
	visit func(context.Context, *replica.Snapshot) error, done func(through string, allRead bool) error,
) error {
	cost.Of(ctx).Pause()
	ctx = cost.With(ctx, cost.Free{}) // Many goroutines use it.
	read := 0
	for page, err := range bucket.Pages(ctx, s.Bucket, wal.IndexPrefix, after) {
		if err != nil || len(page) == 0 {
			return err
		}
		if read > 0 {
			progress(fmt.Sprintf("Looking for forks that an older build did not list: %d repositories read", read))
		}
		var (
			group   errgroup.Group
			damaged atomic.Bool
		)
		group.SetLimit(readsAtOnce)
		for _, o := range page {
			repo, err := wal.ParseRepo(strings.TrimPrefix(o.Key, wal.IndexPrefix))
			if err != nil {
				continue
			}
			group.Go(func() error {
				j := s.NewJob(repo, jobs.BackgroundAttempts, nil)
				defer s.Replicas.DropIfHeavy(repo)
				defer j.Close()
				err := j.Step(ctx, jobs.TaskFork, visit)
				if loss.Is(err) || errors.Is(err, wal.ErrFormat) {
					damaged.Store(true)
					return nil
				}
				return err
			})
		}
		if err = group.Wait(); err == nil {
			err = done(page[len(page)-1].Key, !damaged.Load())
		}
		if err != nil {
			return err
		}
		read += len(page)
	}
	return nil
}

// RelistOnce is [Service.Relist], unless the level is too low for that to last.
func (s *Service) RelistOnce(ctx context.Context) error {
	if present, err := level.Open(ctx, s.Bucket); err != nil || present.Format() < wal.Format7 {
		return err
	}
	return s.Relist(ctx, func(string) {})
}
