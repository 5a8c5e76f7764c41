package maintain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A deleted fork can have lost its hold as a living one can (borrowed.go). Whoever undeletes it copies those
// files first, and logs the fork last. So an undelete that is cut off leaves a whole repository, or none.

// unheldOf returns those of the keys that a deleted fork borrows with no hold, as when it was purged and then put back by hand.
func (f *forker) unheldOf(ctx context.Context, keys []string) (unheld []string, _ error) {
	for owner, keys := range byOwner(keys) {
		if owner == f.parent.Repo {
			continue
		}
		keys, err := borrower{f.parent}.unheldIn(ctx, owner, keys)
		if err != nil {
			return nil, fmt.Errorf("read the holds of %s: %w", owner, err)
		}
		unheld = append(unheld, keys...)
	}
	return unheld, nil
}

func keysOf(fork *wal.Fork) []string {
	return sharedKeys(fork.Packs, slices.Concat(fork.Tables, fork.Past.Links()), fork.Ancestors)
}

// copyUnheld gives an undelete's fork copies, under the child's keys, of what nothing holds. It
// returns the keys that the fork must still hold, and those of the copies that it links.
func (f *forker) copyUnheld(ctx context.Context, fork *wal.Fork, child *wal.State) (shared, copies []string, _ error) {
	original := keysOf(fork)
	if f.deleted == 0 {
		return original, nil, nil // A living parent makes its own copies.
	}
	unheld, err := f.unheldOf(ctx, original)
	if err != nil || len(unheld) == 0 {
		return original, nil, err
	}
	if err := f.checkpointWithout(ctx, unheld); err != nil {
		return nil, nil, definite(err)
	}
	c := unheldCopier{job: f.service.newJob(child.Repo, 1, nil), state: child, unheld: unheld}
	defer c.Close()
	c.Task = jobs.TaskFork
	if err := scratch.Guard(func() error { return c.copyAll(ctx, fork) }); err != nil {
		return nil, nil, err
	}
	for _, key := range keysOf(fork) {
		if _, isOriginal := slices.BinarySearch(original, key); !isOriginal {
			copies = append(copies, key)
		} else if !slices.Contains(unheld, key) { // A hold would pass for safety, though a sweep may be on its way.
			shared = append(shared, key)
		}
	}
	return shared, copies, nil
}

// checkpointWithout sees to it that the deleted fork's log can be read without some ref tables. A cold
// start loads those of the checkpoint before it replays the undelete, though they are the deleted fork's.
func (f *forker) checkpointWithout(ctx context.Context, unheld []string) error {
	j := f.service.newJob(f.parent.Repo, forkAttempts, nil)
	defer j.Close()
	return j.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		m, err := snap.Head.Index.Checkpoint.Manifest(ctx, j.Replica.ReadFile)
		if err != nil || len(within(sharedKeys(nil, m.Tables, nil), unheld)) == 0 {
			return err
		}
		return borrower{j}.replaceCheckpoint(ctx, snap.State, unheld)
	})
}

// An unheldCopier writes files that a fork, logged from state, may link.
type unheldCopier struct {
	*job
	state  *wal.State
	unheld []string
}

func (c unheldCopier) copyAll(ctx context.Context, fork *wal.Fork) (err error) {
	fork.Derived = nil
	fork.Packs = slices.Clone(fork.Packs)
	for i, p := range fork.Packs {
		copied := *p
		if copied.Link, err = c.copyIfUnheld(ctx, p.Link, wal.KindPack); err != nil {
			return err
		}
		if !p.Tail.IsZero() {
			copied.Tail.Key = copied.Link.Key
			copied.Tail.Offset += copied.Link.Offset - p.Link.Offset
		}
		fork.Packs[i] = &copied
	}
	fork.Tables = slices.Clone(fork.Tables)
	for i, table := range fork.Tables {
		if fork.Tables[i], err = c.copyIfUnheld(ctx, table, wal.KindTable); err != nil {
			return err
		}
	}
	return c.copyLFS(ctx, fork)
}

func (c unheldCopier) copyIfUnheld(ctx context.Context, link bucket.Link, kind wal.Kind) (bucket.Link, error) {
	if !slices.Contains(c.unheld, link.Key) {
		return link, nil
	}
	space := c.NewSpace()
	defer space.Close()
	content, err := space.Produce(func(w io.Writer, _ *scratch.Space) error {
		for i := range link.Sums {
			chunk, err := bucket.Read(ctx, c.config.Bucket, link.Slice(i, i+1))
			if err == nil {
				_, err = w.Write(chunk)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return link, fmt.Errorf("%w: the deleted fork had lost its hold on %s, which is gone or damaged; put that file back from a backup first",
			jobs.ErrDamaged, link.Key)
	} else if err != nil {
		return link, err
	}
	return c.Upload(ctx, c.Repo.NewKey(c.state.Generation, kind), content)
}

func (c unheldCopier) copyLFS(ctx context.Context, fork *wal.Fork) error {
	if len(within(sharedKeys(nil, nil, fork.Ancestors), c.unheld)) == 0 {
		return nil
	}
	keys, err := c.CopyUnheldLFS(ctx, fork.Ancestors, c.state, c.unheld)
	if err != nil {
		return err
	}
	e, err := catalog.Replace(ctx, c.config.Bucket, c.state, keys)
	if err != nil {
		return err
	}
	fork.CopiesLFS = e.RewriteLFS.Copies
	fork.Ancestors = slices.Clone(fork.Ancestors)
	fork.Ancestors[0].LFS = wal.Catalog{Tables: e.RewriteLFS.New, Folder: fork.Ancestors[0].LFS.Folder}
	for i, a := range fork.Ancestors {
		prefixes := a.LFSPrefixes()
		isUsed := slices.ContainsFunc(keys, func(key wal.LFSKey) bool { return slices.Contains(prefixes, key.LFSPrefix()) })
		if !isUsed && len(within(prefixes, c.unheld)) > 0 {
			fork.Ancestors[i].Copied = true
		}
	}
	return nil
}
