package derive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/paths"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// This file derives the changed-path filters, and has what they share with the snapshot pack. Both follow the default branch.

const (
	// MinFilteredCommits is the shortest history that gets filters. A file of them is added when they
	// lack leastLacking commits. It takes in the files that are under filterRatio times as large.
	MinFilteredCommits = 256
	filterRatio        = 4
	// maxFilteredCommits bounds one file, and so the heap that making it takes.
	maxFilteredCommits = 1 << 20

	leastLacking = 128
)

// A tipNote is the Note of both kinds of file.
type tipNote struct {
	// Root reaches all that the file describes.
	Root  git.ID
	Count uint32
	// Blobless is of a snapshot pack. It is stored as the high bit of Count.
	Blobless bool
}

const bloblessBit = 1 << 31

func (n tipNote) encode() []byte {
	if n.Blobless {
		n.Count |= bloblessBit
	}
	return binary.LittleEndian.AppendUint32(n.Root.Bytes(), n.Count)
}

func noteOf(d wal.Derived) (n tipNote) {
	h, ok := git.HashOfSize(len(d.Note) - 4)
	if !ok {
		return tipNote{} // A zero root counts as collected.
	}
	count := binary.LittleEndian.Uint32(d.Note[h.Size():])
	return tipNote{h.ID(d.Note), count &^ bloblessBit, count&bloblessBit != 0}
}

// Count returns how many objects a layer of the snapshot pack has, or commits a file of filters.
func Count(d wal.Derived) uint32 { return noteOf(d).Count }

// isCollected reports whether a file may hold what the repository no longer does.
func isCollected(objects *pack.Set, d wal.Derived) bool {
	_, err := objects.Get(noteOf(d).Root)
	return errors.Is(err, pack.ErrMissing)
}

func forScan(objects *pack.Set) *pack.Set { return objects.Through(pack.NewCache(scanCacheBytes)) }

// patience returns how much a file may lack, given how much it may while pushes go on.
func patience(busy int, quiet bool) int {
	if quiet {
		return busy / 2
	}
	return busy
}

// defaultTip returns the commit of the default branch, whose ID is zero if there is none.
func defaultTip(snap *replica.Snapshot, objects *pack.Set) (pack.Object, error) {
	ref, found, err := snap.Refs.Get(snap.DefaultBranch)
	if !found {
		return pack.Object{}, err
	}
	tip, err := objects.Get(ref.ID)
	if tip.Type != git.TypeCommit {
		return pack.Object{}, err
	}
	return tip, nil
}

func defaultTree(snap *replica.Snapshot, objects *pack.Set) (git.ID, error) {
	tip, err := defaultTip(snap, objects)
	if tip.ID.IsZero() {
		return git.ID{}, err
	}
	body, err := objects.Body(tip)
	if err != nil {
		return git.ID{}, err
	}
	commit, err := git.ParseCommit(body)
	return commit.Tree, err
}

// readOrNothing returns the content of a derived file, or none if the bucket has lost it or the disk is full.
func readOrNothing(ctx context.Context, snap *replica.Snapshot, d wal.Derived) (replica.DerivedFile, error) {
	file, err := snap.ReadDerived(ctx, d)
	if IsBadFile(err) || errors.Is(err, replica.ErrNoRoom) {
		return replica.DerivedFile{}, nil
	}
	return file, err
}

func (r deriver) updatePathFilters(ctx context.Context) error {
	snap := r.snap
	objects, old := snap.Objects(ctx), snap.DerivedOf(wal.KindPaths)
	// The files from keep on are replaced.
	keep := slices.IndexFunc(old, func(d wal.Derived) bool { return isCollected(objects, d) })
	if keep < 0 {
		keep = len(old)
	}
	tip, err := defaultTip(snap, objects)
	if err != nil || tip.Level < MinFilteredCommits {
		return cmp.Or(err, r.drop(ctx, old[keep:]))
	}
	files := make(paths.Filters, len(old))
	for i, d := range old {
		file, err := readOrNothing(ctx, snap, d)
		if err != nil {
			return err
		}
		files[i] = paths.Open(file.Bytes, file.Repair, file.IsAsPut)
		if file.Bytes == nil {
			keep = min(keep, i)
		}
	}
	objects = forScan(objects)
	commits, err := files[:keep].Lacking(ctx, objects, tip.ID, maxFilteredCommits)
	if err != nil || len(commits) < patience(leastLacking, r.quiet) {
		return cmp.Or(err, r.drop(ctx, old[keep:]))
	}
	before := keep
	for count := len(commits); keep > 0; keep-- {
		older := int(Count(old[keep-1]))
		if older >= filterRatio*count || count+older > maxFilteredCommits {
			break
		}
		count += older
	}
	if keep < before {
		if commits, err = files[:keep].Lacking(ctx, objects, tip.ID, maxFilteredCommits); err != nil {
			return err
		}
	}
	return r.replace(ctx, old[keep:], func(w io.Writer) (wal.Derived, error) {
		err := paths.Write(ctx, w, objects, commits, files[keep:], paths.Lanes{Count: r.Width(), InParallel: r.InParallel})
		return wal.Derived{Kind: wal.KindPaths, Note: tipNote{Root: tip.ID, Count: uint32(len(commits))}.encode()}, err
	})
}

func checkPathFilters(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
	return withContent(ctx, j, snap, d, func(data []byte) error {
		return checkAgainst(snap.Objects(ctx), d, func(objects *pack.Set) error { return paths.Check(ctx, objects, data) })
	})
}

// checkAgainst passes a file whose objects have been collected, which the next update replaces.
func checkAgainst(objects *pack.Set, d wal.Derived, check func(*pack.Set) error) error {
	if isCollected(objects, d) {
		return nil
	}
	err := check(forScan(objects))
	if errors.Is(err, checked.ErrDamaged) {
		return fmt.Errorf("%w: %w", jobs.ErrDamaged, err)
	}
	return err
}
