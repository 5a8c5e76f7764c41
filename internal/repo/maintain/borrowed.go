package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A hold is released once its fork no longer uses the files. If an older index of the fork
// is then put back, the fork uses files that nothing holds. A new hold would not make them
// safe, since a sweep may already be on its way to them. So the fork copies them.

// GuardFork is for [propose.Config.GuardFork].
func (s *Service) GuardFork(ctx context.Context, repo wal.Repo) error {
	j := s.newJob(repo, forkAttempts, nil)
	defer j.Close()
	return borrower{j}.ensureHeld(ctx)
}

// A borrower looks after a fork's use of other repositories' files.
type borrower struct{ *job }

func (b borrower) ensureHeld(ctx context.Context) error {
	return b.Step(ctx, jobs.TaskFork, b.copyUnheld)
}

// copyUnheld is a step that ends once a repository holds all that it borrows.
func (b borrower) copyUnheld(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Life != wal.Alive {
		return nil
	}
	unheld, err := b.unheldKeys(ctx, snap)
	if err != nil || len(unheld) == 0 {
		return err
	}
	b.config.Log.Warn("a fork has lost its hold on files of another repository, and is copying them", "repo", b.Repo, "keys", unheld)
	if snap.Collecting() {
		return cmp.Or(collector{job: b.job}.drop(ctx, snap), errOvertaken)
	}
	for _, p := range snap.Packs {
		if slices.Contains(unheld, p.Link.Key) {
			if err := merger(b).merge(ctx, snap, &repack{inputs: []*wal.Pack{p}}); err != nil {
				return err
			}
		}
	}
	if err := b.copyLFS(ctx, snap.State, unheld); err != nil {
		return err
	}
	return b.replaceCheckpoint(ctx, snap.State, unheld)
}

// replaceCheckpoint writes one that has no unheld ref table. Another server's may come first, so it returns errOvertaken.
func (b borrower) replaceCheckpoint(ctx context.Context, s *wal.State, unheld []string) error {
	// The entry makes room for a checkpoint, in case the last one is at the log's end.
	if err := b.Propose(ctx, s, wal.Entry{Revoke: &wal.Revoke{}}); err != nil {
		return err
	}
	return cmp.Or(b.Checkpoint(ctx, unheld...), errOvertaken)
}

// unheldKeys returns what a repository uses of others' files with no hold. It writes nothing.
func (b borrower) unheldKeys(ctx context.Context, snap *replica.Snapshot) (unheld []string, err error) {
	borrowed, err := b.borrowedKeys(ctx, snap)
	if err != nil {
		return nil, err
	}
	for owner, keys := range byOwner(borrowed) {
		keys, err := b.unheldIn(ctx, owner, keys)
		if err != nil {
			return nil, fmt.Errorf("read the holds of %s: %w", owner, err)
		}
		unheld = append(unheld, keys...)
	}
	if len(unheld) == 0 {
		return nil, nil
	}
	// Some may have been given up, and released, since the snapshot.
	err = b.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) (err error) {
		borrowed, err = b.borrowedKeys(ctx, now)
		return err
	})
	return within(unheld, borrowed), err
}

func (b borrower) borrowedKeys(ctx context.Context, snap *replica.Snapshot) ([]string, error) {
	if len(snap.Ancestors) == 0 {
		return nil, nil
	}
	// A cold start reads the checkpoint's tables, unless it replays the fork.
	tables := snap.Tables
	if checkpoint := snap.Head.Index.Checkpoint; checkpoint.Position >= snap.Forked {
		m, err := checkpoint.Manifest(ctx, b.Replica.ReadFile)
		if err != nil {
			return nil, err
		}
		tables = m.Tables
	}
	keys := sharedKeys(snap.Packs, tables, snap.Lineage())
	return slices.DeleteFunc(keys, func(key string) bool { return wal.OwnerOf(key) == b.Repo }), nil
}

// unheldIn returns those of an owner's keys that its sweep would not keep for this repository.
func (b borrower) unheldIn(ctx context.Context, owner wal.Repo, keys []string) ([]string, error) {
	strikeOff := func(holder wal.Holder, held []string) {
		if holder.Repo == b.Repo {
			keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(held, key) })
		}
	}
	theirs := b.newJob(owner, 1, nil)
	defer theirs.Close()
	err := theirs.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		for _, share := range snap.Holds {
			for _, holder := range share.Holders {
				strikeOff(holder, share.Keys)
			}
		}
		// A copy is never narrowed, though its hold may have been while the log had it. So it counts only for files that are still there.
		if len(keys) == 0 {
			return nil
		}
		gone, err := b.goneOf(ctx, keys)
		if err != nil {
			return err
		}
		copies, err := lender{theirs}.unloggedHolds(ctx, snap.State)
		for _, hold := range copies {
			strikeOff(hold.Holder, slices.DeleteFunc(hold.Keys, func(key string) bool { return slices.Contains(gone, key) }))
		}
		return err
	})
	return keys, err
}

// goneOf returns those of the keys that name a file which is not in the bucket.
func (b borrower) goneOf(ctx context.Context, keys []string) ([]string, error) {
	const atOnce = 32
	gone := make([]string, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i, key := range keys {
		if strings.HasSuffix(key, "/") {
			continue // A prefix of LFS objects.
		}
		group.Go(func() error {
			err := bucket.Look(ctx, b.config.Bucket, key)
			if errors.Is(err, bucket.ErrNotFound) {
				gone[i], err = key, nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(gone, func(key string) bool { return key == "" }), err
}

// copyLFS gives a fork its own copy of each LFS object under an unheld prefix, and tables of its own.
// Only then does it hold those prefixes again, which records that the copying is done.
func (b borrower) copyLFS(ctx context.Context, s *wal.State, unheld []string) error {
	if len(within(sharedKeys(nil, nil, s.Lineage()), unheld)) == 0 {
		return nil
	}
	keys, err := b.CopyUnheldLFS(ctx, s.Lineage(), s, unheld)
	if err == nil {
		err = b.ReplaceLFS(ctx, s, keys)
	}
	if err != nil {
		return err
	}
	holder := wal.Holder{Repo: b.Repo, Generation: s.Generation, Nonce: wal.NewNonce()}
	return hold(ctx, b.env, holder, within(sharedKeys(nil, nil, s.Ancestors), unheld), s.Ancestors)
}
