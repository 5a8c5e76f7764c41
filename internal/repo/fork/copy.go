package fork

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A fork that has been put back by hand may use files that no pin has, and that their owner has replaced.
// A new pin would not make those safe, since a sweep may be on its way to them. So the fork copies them.

// A copier writes files that an entry, prepared from state, may link.
type copier struct {
	*jobs.Job
	state    *wal.State
	unpinned []string
}

func (c copier) lacks(key string) bool { return slices.Contains(c.unpinned, key) }

func (c copier) lacksLFS(lineage []wal.Ancestor) bool {
	return slices.ContainsFunc(wal.SharedKeys(nil, nil, lineage), c.lacks)
}

// replacePacks gives a living repository its own copy of each unpinned pack.
func (c copier) replacePacks(ctx context.Context, snap *replica.Snapshot) error {
	packs := c.state.Packs
	var end int
	for start := 0; start < len(packs); start = end + 1 {
		for end = start; end < len(packs) && !packs[end].Condemned && c.lacks(packs[end].Link.Key); {
			end++
		}
		if end > start {
			if err := c.replace(ctx, snap, packs[start:end]); err != nil {
				return err
			}
		}
	}
	if condemned := c.state.Condemned(); c.lacksPack(condemned) {
		if err := c.replace(ctx, snap, condemned); err != nil { // They can only be replaced all at once.
			return err
		}
	}
	return c.replaceWithheld(ctx)
}

// replaceWithheld is for the withheld pack that an undelete has brought.
func (c copier) replaceWithheld(ctx context.Context) error {
	p := c.state.Withheld
	if p == nil || !c.lacks(p.Link.Key) {
		return nil
	}
	copied, err := c.copyPack(ctx, p, c.stored(ctx, p.Link))
	if err != nil {
		return err
	}
	return c.Propose(ctx, c.state, wal.Entry{Withhold: &wal.Withhold{Pack: copied, Forgotten: c.state.Dropped.Forgotten}})
}

// replace puts a copy in the place of each of some packs.
func (c copier) replace(ctx context.Context, snap *replica.Snapshot, packs []*wal.Pack) error {
	repack := &wal.Repack{Inputs: wal.PackNames(packs), Outputs: make([]*wal.Pack, len(packs)), Forked: c.state.Log.Forked}
	files, err := snap.Files(ctx, packs)
	for n := 0; n < len(packs) && err == nil; n++ {
		repack.Outputs[n], err = c.copyPack(ctx, packs[n], func(w io.Writer) error { return writePack(ctx, w, files[n]) })
		if !c.state.HasRun(packs) {
			repack.Places = append(repack.Places, n)
		}
	}
	if err != nil {
		return err
	}
	return c.Propose(ctx, c.state, wal.Entry{Repack: repack})
}

func (c copier) lacksPack(packs []*wal.Pack) bool {
	return slices.ContainsFunc(packs, func(p *wal.Pack) bool { return c.lacks(p.Link.Key) })
}

// replaceTables sees to it that a cold start reads no unpinned ref table. Another server's checkpoint may come first, so the caller must look again.
func (c copier) replaceTables(ctx context.Context) error {
	// The entry makes room for a checkpoint, in case the last one is at the log's end.
	if err := c.Propose(ctx, c.state, wal.Entry{Revoke: &wal.Revoke{}}); err != nil {
		return err
	}
	return c.Checkpoint(ctx, c.unpinned...)
}

// copyForUndelete gives a fork that has yet to be logged copies of what is unpinned. So an
// undelete that is cut off leaves a whole repository, or none. It returns the keys of the copies.
func (f *forker) copyForUndelete(ctx context.Context, fork *wal.Fork, child *wal.State, unpinned []string) (copies []string, err error) {
	// A cold start loads the checkpoint's tables before it replays the undelete, though they are the deleted fork's.
	own := f.NewJob(f.parent.Repo, attempts, nil)
	defer own.Close()
	err = own.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		c := copier{Job: own, state: snap.State, unpinned: unpinned}
		m, err := snap.Head.Index.Checkpoint.Manifest(ctx, snap.ReadFile)
		if err != nil || !slices.ContainsFunc(wal.SharedKeys(nil, m.Tables, nil), c.lacks) {
			return err
		}
		return cmp.Or(c.replaceTables(ctx), errOvertaken)
	})
	if err != nil {
		return nil, jobs.Definite(err)
	}
	c := copier{Job: f.NewJob(child.Repo, 1, nil), state: child, unpinned: unpinned}
	defer c.Close()
	c.Task = jobs.TaskFork
	original := wal.FileSet{Keys: fork.Part().Keys()}
	err = scratch.Guard(func() (err error) {
		if err = c.copyAll(ctx, fork); err == nil {
			copies, err = c.copyLFS(ctx, fork)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return append(copies, slices.DeleteFunc(fork.Part().Keys(), original.Has)...), nil
}

func (c copier) copyAll(ctx context.Context, fork *wal.Fork) (err error) {
	fork.Derived = nil
	fork.Packs = slices.Clone(fork.Packs)
	for i, p := range fork.Packs {
		if c.lacks(p.Link.Key) && err == nil {
			fork.Packs[i], err = c.copyPack(ctx, p, c.stored(ctx, p.Link))
		}
	}
	fork.Tables = slices.Clone(fork.Tables)
	for i, table := range fork.Tables {
		if c.lacks(table.Key) && err == nil {
			fork.Tables[i], err = c.copyFile(ctx, table, wal.KindTable, c.stored(ctx, table))
		}
	}
	if err != nil {
		return err
	}
	copies, err := c.copyPast(ctx, fork.Past)
	if err != nil {
		return err
	}
	fork.Past = fork.Past.Using(copies)
	return nil
}

func (c copier) copyPast(ctx context.Context, past wal.Past) (copies []wal.FileCopy, _ error) {
	for _, link := range past.Links() {
		if !c.lacks(link.Key) || slices.ContainsFunc(copies, func(done wal.FileCopy) bool { return done.From == link.Key }) {
			continue
		}
		copied, err := c.copyFile(ctx, link, wal.KindHistory, c.stored(ctx, link))
		if err != nil {
			return nil, err
		}
		copies = append(copies, wal.FileCopy{From: link.Key, To: copied.Key})
	}
	return copies, nil
}

func (c copier) copyPack(ctx context.Context, p *wal.Pack, content func(io.Writer) error) (_ *wal.Pack, err error) {
	copied := *p
	copied.Condemned = false
	copied.Link, err = c.copyFile(ctx, p.Link, wal.KindPack, content)
	if !p.Tail.IsZero() {
		copied.Tail.Key = copied.Link.Key
		copied.Tail.Offset += copied.Link.Offset - p.Link.Offset
	}
	return &copied, err
}

func (c copier) copyFile(ctx context.Context, link bucket.Link, kind wal.Kind, content func(io.Writer) error) (bucket.Link, error) {
	space := c.NewSpace()
	defer space.Close()
	spool, err := space.Produce(func(w io.Writer, _ *scratch.Space) error { return content(w) })
	if loss.Is(err) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return link, fmt.Errorf("%w: the fork had lost its pin on %s, which is gone or damaged; put that file back from a backup first",
			jobs.ErrDamaged, link.Key)
	} else if err != nil {
		return link, err
	}
	copied, err := c.Upload(ctx, c.Repo.NewKey(c.state.Generation, kind), spool)
	if err == nil && kind == wal.KindPack && !slices.Equal(copied.Sums, link.Sums) {
		err = fmt.Errorf("copy %s: %w", link.Key, scratch.ErrDamaged)
	}
	return copied, err
}

// stored returns what writes a file as the bucket has it.
func (c copier) stored(ctx context.Context, link bucket.Link) func(io.Writer) error {
	return func(w io.Writer) error {
		for i := range link.Sums {
			chunk, err := bucket.Read(ctx, bucket.Paced(c.Bucket), link.Slice(i, i+1))
			if err == nil {
				_, err = w.Write(chunk)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// writePack writes a pack as the replica has it, which may be the only copy that is left.
func writePack(ctx context.Context, w io.Writer, file *pack.File) error {
	source := file.Source()
	if source == nil {
		_, err := w.Write(file.Bytes())
		return err
	}
	tail, err := source.Tail(ctx)
	size := file.Size() - int64(len(tail))
	chunk := make([]byte, min(size, bucket.ChunkBytes))
	for at := int64(0); at < size && err == nil; at += int64(len(chunk)) {
		chunk = chunk[:min(size-at, int64(len(chunk)))]
		if err = source.ReadAt(ctx, chunk, at); err == nil {
			_, err = w.Write(chunk)
		}
	}
	if err == nil {
		_, err = w.Write(tail)
	}
	return err
}

// copyLFS returns the keys of the objects that it has copied.
func (c copier) copyLFS(ctx context.Context, fork *wal.Fork) ([]string, error) {
	if !c.lacksLFS(fork.Ancestors) {
		return nil, nil
	}
	keys, copies, err := c.CopyUnpinnedLFS(ctx, fork.Ancestors, c.state, c.unpinned)
	if err != nil {
		return nil, err
	}
	was := fork.Ancestors[0].LFS
	e, err := catalog.Replace(ctx, c.Bucket, c.Replica.Format(), c.state, was, keys)
	if err != nil {
		return nil, err
	}
	fork.CopiesLFS = e.RewriteLFS.Copies
	fork.Ancestors = slices.Clone(fork.Ancestors)
	fork.Ancestors[0].LFS = wal.Catalog{
		Tables: e.RewriteLFS.New, Folder: was.Folder, Unclaimed: was.Unclaimed, HasPrivate: was.HasPrivate || e.RewriteLFS.HasPrivate, Purged: was.Purged,
	}
	for i, a := range fork.Ancestors {
		prefixes := a.LFSPrefixes()
		isUsed := slices.ContainsFunc(keys, func(key wal.LFSKey) bool { return slices.Contains(prefixes, key.LFSPrefix()) })
		if !isUsed && slices.ContainsFunc(prefixes, c.lacks) {
			fork.Ancestors[i].Copied = true
		}
	}
	return copies, nil
}
