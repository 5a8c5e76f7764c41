package maintain

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// routineHolders bounds the forks that a routine collection looks at, which it
	// picks at random. A requested one looks at all.
	routineHolders = 64
	holderChecks   = 8
)

// sharedKeys returns, sorted, what a fork with these parts needs to hold.
func sharedKeys(packs []*wal.Pack, tables []bucket.Link, ancestors []wal.Ancestor) (keys []string) {
	for _, p := range packs {
		keys = append(keys, p.Link.Key)
	}
	for _, table := range tables {
		keys = append(keys, table.Key)
	}
	for _, a := range ancestors {
		keys = append(keys, a.LFSPrefix())
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// usedKeys returns those of a snapshot's keys that can be shared.
func (j *job) usedKeys(ctx context.Context, snap *replica.Snapshot) ([]string, error) {
	m, err := snap.Head.Index.Checkpoint.Manifest(ctx, j.replica.ReadFile)
	if err != nil {
		return nil, err
	}
	return sharedKeys(snap.Packs, m.Tables, snap.Ancestors), nil
}

// within returns the keys that are also among others.
func within(keys, others []string) []string {
	slices.Sort(others)
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, found := slices.BinarySearch(others, key)
		return !found
	})
}

// borrowed reports whether a pack is another repository's.
func borrowed(s *wal.State, p *wal.Pack) bool { return ownerOf(p.Link.Key) != s.Repo }

// releaseHolds looks at up to limit forks, and releases what they no longer use.
// A fork that cannot be read keeps its hold, and does not stop the collection.
func (j *job) releaseHolds(ctx context.Context, limit int) error {
	return j.step(ctx, taskRelease, func(ctx context.Context, snap *replica.Snapshot) error {
		var holds []wal.Hold
		for _, share := range snap.Holds {
			for _, holder := range share.Holders {
				holds = append(holds, wal.Hold{Holder: holder, Keys: share.Keys})
			}
		}
		if len(holds) > limit {
			holds = slices.Concat(holds, holds)[random.Below(len(holds)):][:limit]
		}
		var group errgroup.Group
		group.SetLimit(holderChecks)
		for _, hold := range holds {
			group.Go(func() error {
				keep := j.stillNeeded(ctx, hold)
				if len(keep) == len(hold.Keys) {
					return ctx.Err()
				}
				return j.propose(ctx, snap.State, wal.Entry{Release: &wal.Release{Holder: hold.Holder, Keep: keep}})
			})
		}
		return group.Wait()
	})
}

// stillNeeded returns the keys of a hold that its fork may ever read again. If the
// fork cannot be read, that is all of them.
//
// A fork that does not exist may still be in the making. So its generation is closed
// first, which forces any such attempt to start again, with new holds.
func (s *Service) stillNeeded(ctx context.Context, hold wal.Hold) (keep []string) {
	j := s.newJob(hold.Holder.Repo, backgroundAttempts+1, func(string) {})
	defer j.close()
	err := j.step(ctx, taskRelease, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive && snap.Generation <= hold.Holder.Generation {
			if err := j.propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}}); err != nil {
				return err
			}
			return errOvertaken
		}
		if snap.Forked > snap.Head.Index.Checkpoint.Position {
			keep = hold.Keys // A cold start still replays the fork, and reads its tables.
			return nil
		}
		used, err := j.usedKeys(ctx, snap)
		keep = within(hold.Keys, used)
		return err
	})
	if err != nil {
		s.config.Log.Warn("cannot tell what a fork uses", "fork", hold.Holder.Repo, "error", err)
		return hold.Keys
	}
	return keep
}

// copyHold stores a hold, unless it is nil, under a key of its own, so that it
// survives a restore of the index.
func (j *job) copyHold(ctx context.Context, hold *wal.Hold) error {
	if hold == nil {
		return nil
	}
	_, err := bucket.Write(ctx, j.config.Bucket, j.repo.HoldKey(hold.Holder), hold.Encode())
	return err
}

// honourCopiedHolds goes through the copies of holds that the plan's log does not
// have. Usually they have been released, and the sweep may delete them. If the log
// has been restored to before a fork, the sweep must keep what that fork still uses.
func (j *job) honourCopiedHolds(ctx context.Context, plan *sweepPlan) error {
	logged := make(map[string]bool)
	for _, share := range plan.state.Holds {
		for _, holder := range share.Holders {
			logged[j.repo.HoldKey(holder)] = true
		}
	}
	for page, err := range pages(ctx, j.config.Bucket, j.repo.HoldPrefix(), "") {
		if err != nil {
			return err
		}
		for _, o := range slices.DeleteFunc(page, func(o bucket.Info) bool { return logged[o.Key] }) {
			needed, err := j.neededOfCopiedHold(ctx, o.Key)
			if err != nil {
				return err
			}
			plan.released[o.Key] = len(needed) == 0
			for _, key := range needed {
				plan.named[key], plan.heldAt[key] = true, math.MaxUint64
			}
		}
	}
	if len(plan.released) == 0 {
		return nil
	}
	// A fork that has just let go of a key may have been forked first.
	return j.confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
		plan.spareHeld(snap)
		return nil
	})
}

func (j *job) neededOfCopiedHold(ctx context.Context, key string) ([]string, error) {
	data, _, err := j.config.Bucket.Get(ctx, key, bucket.Absent)
	if err != nil {
		return nil, err
	}
	hold, err := wal.DecodeHold(data)
	if err != nil || j.report.DryRun {
		return hold.Keys, err // Asking the fork may write to its log.
	}
	return j.stillNeeded(ctx, hold), ctx.Err()
}
