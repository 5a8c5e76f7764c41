package maintain

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// routineHolders bounds the forks that a routine collection looks at, which it
	// picks at random. A requested one looks at all.
	routineHolders = 64
	holderChecks   = 8
	// Thousands of forks take minutes, so progress is told after every holdersPerLine.
	holdersPerLine = 256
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
		keys = slices.Concat(keys, a.LFSPrefixes(), a.LFS.TableKeys())
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// usedKeys returns those of a snapshot's keys that can be shared.
func usedKeys(ctx context.Context, snap *replica.Snapshot) ([]string, error) {
	m, err := snap.Head.Index.Checkpoint.Manifest(ctx, snap.ReadFile)
	if err != nil {
		return nil, err
	}
	return append(sharedKeys(snap.KeptPacks(), snap.Head.Index.Checkpoint.Links(m), jobs.KeptLineage(snap.State)), wal.DerivedKeys(snap.KeptDerived())...), nil
}

// within returns the keys that are also among others.
func within(keys, others []string) []string {
	slices.Sort(others)
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, found := slices.BinarySearch(others, key)
		return !found
	})
}

func byOwner(keys []string) map[wal.Repo][]string {
	owned := make(map[wal.Repo][]string)
	for _, key := range keys {
		owned[wal.OwnerOf(key)] = append(owned[wal.OwnerOf(key)], key)
	}
	return owned
}

// borrowed reports whether a pack is another repository's.
func borrowed(s *wal.State, p *wal.Pack) bool { return wal.OwnerOf(p.Link.Key) != s.Repo }

// A lender looks after the holds that forks have on a repository's files.
type lender struct{ *job }

// releaseHolds looks at up to limit forks, and releases what they no longer use.
// A fork that cannot be read keeps its hold, and does not stop the collection.
func (l lender) releaseHolds(ctx context.Context, limit int) error {
	return l.release(ctx, limit, func(wal.Holder) bool { return true })
}

// releaseOwnHolds follows a collection and its checkpoint. A repository that was undeleted under its own name holds its earlier files.
func (l lender) releaseOwnHolds(ctx context.Context) error {
	return l.release(ctx, math.MaxInt, func(h wal.Holder) bool { return h.Repo == l.Repo })
}

func (l lender) release(ctx context.Context, limit int, chosen func(wal.Holder) bool) error {
	return l.Step(ctx, jobs.TaskRelease, func(ctx context.Context, snap *replica.Snapshot) error {
		var holds []wal.Hold
		for _, share := range snap.Holds {
			for _, holder := range share.Holders {
				if chosen(holder) {
					holds = append(holds, wal.Hold{Holder: holder, Keys: share.Keys})
				}
			}
		}
		if len(holds) > limit {
			holds = slices.Concat(holds, holds)[random.Below(len(holds)):][:limit]
		}
		var group errgroup.Group
		group.SetLimit(holderChecks)
		for i, hold := range holds {
			if ctx.Err() != nil {
				return cmp.Or(group.Wait(), ctx.Err())
			}
			if i%holdersPerLine == 0 {
				l.Progressf("Asked %d of %d forks what they still use", i, len(holds))
			}
			group.Go(func() error {
				keep := l.stillNeeded(ctx, hold)
				if len(keep) == len(hold.Keys) {
					return ctx.Err()
				}
				return l.Propose(ctx, snap.State, wal.Entry{Release: &wal.Release{Holder: hold.Holder, Keep: keep}})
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
func (l lender) stillNeeded(ctx context.Context, hold wal.Hold) (keep []string) {
	j := l.newJob(hold.Holder.Repo, jobs.BackgroundAttempts+1, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskRelease, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive && snap.Generation <= hold.Holder.Generation {
			if err := j.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}}); err != nil {
				return err
			}
			return errOvertaken
		}
		if snap.Forked > snap.Head.Index.Checkpoint.Position {
			keep = hold.Keys // A cold start still replays the fork, and reads its tables.
			return nil
		}
		used, err := usedKeys(ctx, snap)
		keep = within(hold.Keys, used)
		return err
	})
	if err != nil {
		l.config.Log.Warn("cannot tell what a fork uses", "fork", hold.Holder.Repo, "error", err)
		return hold.Keys
	}
	return keep
}

// copyHold stores a hold, unless it is nil, under a key of its own, so that it
// survives a restore of the index.
func (l lender) copyHold(ctx context.Context, hold *wal.Hold) error {
	if hold == nil {
		return nil
	}
	_, err := bucket.Write(ctx, l.config.Bucket, l.Repo.HoldKey(hold.Holder), hold.Encode())
	return err
}

// unloggedHolds reads the copies of holds that a state does not have. Usually they have
// been released, but the log may have been restored to before a fork.
//
// Another sweep may delete a copy before it is read, or before its page is listed. That
// fork may have been forked first, so the copies are then listed again.
func (l lender) unloggedHolds(ctx context.Context, s *wal.State) (holds []wal.Hold, err error) {
	seen := make(map[string]bool)
	for _, share := range s.Holds {
		for _, holder := range share.Holders {
			seen[l.Repo.HoldKey(holder)] = true
		}
	}
	for first, again := true, true; again; first = false {
		again = false
		var keys []string
		for page, err := range bucket.Pages(ctx, l.config.Bucket, l.Repo.HoldPrefix(), "") {
			if err != nil {
				return nil, err
			}
			again = first && len(keys) > 0
			for _, o := range page {
				keys = append(keys, o.Key)
			}
		}
		for _, key := range keys {
			if seen[key] || !wal.IsDataKey(key) {
				continue
			}
			seen[key] = true
			data, _, err := l.config.Bucket.Get(ctx, key, bucket.Absent)
			if errors.Is(err, bucket.ErrNotFound) {
				again = true
				continue
			} else if err != nil {
				return nil, err
			}
			hold, err := wal.DecodeHold(data)
			if err != nil {
				return nil, err
			}
			holds = append(holds, hold)
		}
	}
	return holds, nil
}

// allShares returns a state's shares, and then those that only copies show, as a sweep would honour them.
func (l lender) allShares(ctx context.Context, s *wal.State) ([]wal.Share, error) {
	holds, err := l.unloggedHolds(ctx, s)
	if err != nil && !errors.Is(err, wal.ErrFormat) { // A damaged copy must not hide the log's holds.
		return nil, err
	}
	var copied []wal.Share
	for _, hold := range holds {
		i := slices.IndexFunc(copied, func(share wal.Share) bool { return slices.Equal(share.Keys, hold.Keys) })
		if i < 0 {
			i = len(copied)
			copied = append(copied, wal.Share{Keys: hold.Keys, Latest: math.MaxUint64})
		}
		copied[i].Holders = append(copied[i].Holders, hold.Holder)
	}
	return slices.Concat(s.Holds, copied), nil
}

// honourCopiedHolds spares the keys of holds that the plan's log does not have, and that forks still use.
func (l lender) honourCopiedHolds(ctx context.Context, plan *sweepPlan) error {
	holds, err := l.unloggedHolds(ctx, plan.state)
	if err != nil {
		return err
	}
	for i, hold := range holds {
		if i%holdersPerLine == 0 {
			l.Progressf("Checked %d of %d released holds", i, len(holds))
		}
		needed, err := l.neededOfCopiedHold(ctx, hold)
		if err != nil {
			return err
		}
		for _, key := range needed {
			plan.named[key], plan.heldAt[key] = true, math.MaxUint64
		}
	}
	if len(holds) == 0 {
		return nil
	}
	// A fork that has just let go of a key may have been forked first. If the index was then put back, only a copy shows that.
	return l.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		plan.spareHeld(snap.Holds...)
		var (
			known wal.State
			asked wal.Share
		)
		for _, hold := range holds {
			asked.Holders = append(asked.Holders, hold.Holder)
		}
		known.Holds = slices.Concat(plan.state.Holds, snap.Holds, []wal.Share{asked})
		later, err := l.unloggedHolds(ctx, &known)
		for _, hold := range later {
			plan.spareHeld(wal.Share{Keys: hold.Keys, Latest: math.MaxUint64})
		}
		return err
	})
}

// neededOfCopiedHold deletes the copy if its fork needs nothing. A fork that is restored
// meanwhile may see the copy and rely on it, so the fork is asked again afterwards.
//
// A copy that stays spares all its keys, even those that are out of use, since it vouches for them all.
func (l lender) neededOfCopiedHold(ctx context.Context, hold wal.Hold) ([]string, error) {
	if l.report.DryRun {
		return hold.Keys, nil // Asking the fork may write to its log.
	}
	if len(l.stillNeeded(ctx, hold)) > 0 {
		return hold.Keys, ctx.Err()
	}
	if err := l.config.Bucket.Delete(ctx, l.Repo.HoldKey(hold.Holder)); err != nil {
		return nil, err
	}
	if len(l.stillNeeded(ctx, hold)) > 0 {
		return hold.Keys, l.copyHold(ctx, &hold)
	}
	return nil, nil
}
