package fork

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// folderPageKeys is listed at a time.
const folderPageKeys = 1000

// SweepStrays deletes the keys that failed forks have left where no collection looks: memberships
// in pins that are gone, and names among the forks of a deleted parent. It reads no fork of a pin or a parent that exists.
func (s *Service) SweepStrays(ctx context.Context) error {
	return errors.Join(s.strays().sweepFolders(ctx, wal.MemberPrefix, 3, s.strays().sweepMembers), s.strays().sweepFolders(ctx, ListPrefix, 2, s.strays().sweepListed))
}

// strays is the part of the service that deletes the keys which no fork or pin explains.
type strays struct{ *Service }

func (s *Service) strays() strays { return strays{s} }

// sweepFolders calls sweep once for each folder at some depth below prefix. It lists at most a page of each.
func (s strays) sweepFolders(ctx context.Context, prefix string, depth int, sweep func(_ context.Context, folder string) error) error {
	for after := ""; ; {
		page, err := s.Bucket.List(ctx, prefix, after, folderPageKeys)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(readsAtOnce)
		for _, o := range page {
			if o.Key < after {
				continue
			}
			after = o.Key
			if parts := strings.Split(strings.TrimPrefix(o.Key, prefix), "/"); len(parts) > depth {
				folder := strings.Join(parts[:depth], "/")
				after = prefix + folder + "/~" // No name sorts later.
				group.Go(func() error { return sweep(ctx, folder) })
			}
		}
		if err := group.Wait(); err != nil || len(page) < folderPageKeys {
			return err
		}
		after = max(after, page[len(page)-1].Key)
	}
}

// sweepMembers is for a pin that has had a member, so if it is missing it will not be written later. Nobody can rely on
// those memberships, which therefore need no mark. One that a fork names is left, in case the pin is put back from a backup.
func (s strays) sweepMembers(ctx context.Context, folder string) error {
	name := wal.PinName{Owner: wal.Repo(path.Dir(folder)), ID: path.Base(folder)}
	if !wal.IsDataKey(name.Key()) {
		return nil
	}
	if err := bucket.Look(ctx, s.Bucket, name.Key()); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return s.deleteWhere(ctx, name.MemberPrefix(), func(o bucket.Info) bool {
		m, ok := name.ParseMemberKey(o.Key)
		return ok && s.logShows(ctx, m.Fork.Repo, func(fork *wal.State) bool { return !slices.Contains(fork.KeptPins(), m) })
	})
}

// sweepListed goes by the rule of [Service.delist]. It closes the generation of a fork that was never made.
func (s strays) sweepListed(ctx context.Context, folder string) error {
	parent, err := wal.ParseRepo(folder)
	if isDeleted := err == nil && s.logShows(ctx, parent, func(state *wal.State) bool { return state.Life != wal.Alive }); !isDeleted {
		return nil
	}
	return s.deleteWhere(ctx, listPrefix(parent), func(o bucket.Info) bool {
		fork, ok := parseListKey(parent, o.Key)
		return ok && !s.ask(ctx, fork, !isYoung(o)).unknown && s.logShows(ctx, fork.Repo, func(now *wal.State) bool {
			return fork.Generation < now.Generation && !isListedUnder(now, parent) && s.forkList().hasNoForks(ctx, fork.Repo)
		})
	})
}

// logShows reports whether something is true of a repository now. It is false if the log cannot be read.
func (s strays) logShows(ctx context.Context, repo wal.Repo, test func(*wal.State) bool) (shown bool) {
	j := s.NewJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskRelease, func(_ context.Context, snap *replica.Snapshot) error {
		shown = test(snap.State)
		return nil
	})
	return err == nil && shown
}

func (s strays) deleteWhere(ctx context.Context, prefix string, isStray func(bucket.Info) bool) error {
	for page, err := range bucket.Pages(ctx, s.Bucket, prefix, "") {
		if err == nil {
			err = inParallel(ctx, page, func(o bucket.Info) error {
				if !isStray(o) {
					return nil
				}
				return s.Bucket.Delete(ctx, o.Key)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
