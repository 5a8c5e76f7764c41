package fork

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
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
	// gappedPrefix has an empty key for each name that then had a gapped line. It goes wherever RelistedKey does.
	gappedPrefix = RelistedKey + "-gapped/"
)

// Relist returns once every repository is listed under the names that it came from.
func (s *Service) Relist(ctx context.Context, progress func(string)) error {
	_, err := s.RelistSound(ctx, progress)
	return err
}

// IsRelisted reports whether [Service.Relist] has ended for good.
func (s *Service) IsRelisted(ctx context.Context) (bool, error) {
	after, _, err := s.Bucket.Get(ctx, RelistedKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return string(after) == relistedAll, err
}

// RelistSound is Relist, and returns the names that may be unlisted since their logs are damaged.
func (s *Service) RelistSound(ctx context.Context, progress func(string)) (damaged []wal.Repo, _ error) {
	after, _, err := s.Bucket.Get(ctx, RelistedKey, bucket.Absent)
	if (err != nil && !errors.Is(err, bucket.ErrNotFound)) || string(after) == relistedAll {
		return nil, err
	}
	save := func(through string, unread []wal.Repo) (err error) {
		damaged = append(damaged, unread...)
		if len(damaged) == 0 {
			_, err = bucket.Write(ctx, s.Bucket, RelistedKey, []byte(through))
		}
		return err
	}
	if err := s.eachLog(ctx, string(after), progress, s.forkList().relist, save); err != nil {
		return nil, err
	}
	return damaged, save(relistedAll, nil)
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
	if !slices.ContainsFunc(Lines(snap.State), wal.Line.Gapped) {
		return nil
	}
	_, err := bucket.Write(ctx, s.Bucket, gappedPrefix+string(snap.Repo), nil)
	return err
}

// eachLog visits, many at once, the logs whose index keys come after one. It calls done after each page of them.
// A log whose index is lost counts as damaged.
func (s *Service) eachLog(ctx context.Context, after string, progress func(string),
	visit func(context.Context, *replica.Snapshot) error, done func(through string, damaged []wal.Repo) error,
) error {
	read := 0
	for page, err := range bucket.Pages(ctx, s.Bucket, wal.IndexPrefix, after) {
		if err != nil {
			return err
		} else if len(page) == 0 {
			break
		}
		if read > 0 {
			progress(fmt.Sprintf("Looking for forks that an older build did not list: %d repositories read", read))
		}
		var names []wal.Repo
		for _, o := range page {
			if name, err := wal.ParseRepo(strings.TrimPrefix(o.Key, wal.IndexPrefix)); err == nil {
				names = append(names, name)
			}
		}
		damaged, err := s.visitLogs(ctx, names, visit)
		if err != nil {
			return err
		}
		last := page[len(page)-1].Key
		lost, err := s.lostLogs(ctx, after, last, names)
		if err == nil {
			err = done(last, append(damaged, lost...))
		}
		if err != nil {
			return err
		}
		read += len(page)
		after = last
	}
	lost, err := s.lostLogs(ctx, after, wal.IndexPrefix+relistedAll, nil)
	if err != nil || len(lost) == 0 {
		return err
	}
	return done(after, lost)
}

// lostLogs returns the names whose index is lost, of those whose files sort between two index keys. It passes over some that have one.
func (s *Service) lostLogs(ctx context.Context, after, through string, indexed []wal.Repo) (lost []wal.Repo, _ error) {
	inData := func(indexKey string) string { return wal.DataPrefix + strings.TrimPrefix(indexKey, wal.IndexPrefix) }
	var last wal.Repo
	for o, err := range bucket.Objects(ctx, s.Bucket, wal.DataPrefix, inData(after)) {
		if err != nil || o.Key > inData(through) {
			return lost, err
		}
		name := wal.OwnerOf(o.Key)
		if name == last || name == "" {
			continue
		}
		last = name
		if slices.Contains(indexed, name) || name.Reserved() {
			continue
		}
		if err := commit.CheckNoLostLog(ctx, s.Bucket, name); errors.Is(err, wal.ErrLostIndex) {
			lost = append(lost, name)
		} else if err != nil && !errors.Is(err, wal.ErrFormat) { // A damaged index is met in its own page.
			return nil, err
		}
	}
	return lost, nil
}

// visitLogs returns the damaged ones, which serve nothing until they have been repaired.
func (s *Service) visitLogs(ctx context.Context, names []wal.Repo, visit func(context.Context, *replica.Snapshot) error) (damaged []wal.Repo, _ error) {
	cost.Of(ctx).Pause()
	ctx = cost.With(ctx, cost.Free{}) // Many goroutines use it.
	var (
		group errgroup.Group
		mu    sync.Mutex
	)
	group.SetLimit(readsAtOnce)
	for _, repo := range names {
		group.Go(func() error {
			j := s.NewJob(repo, jobs.BackgroundAttempts, nil)
			defer s.Replicas.DropIfHeavy(repo)
			defer j.Close()
			err := j.Step(ctx, jobs.TaskFork, visit)
			if loss.Is(err) || errors.Is(err, wal.ErrFormat) {
				mu.Lock()
				defer mu.Unlock()
				damaged = append(damaged, repo)
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return damaged, err
}
