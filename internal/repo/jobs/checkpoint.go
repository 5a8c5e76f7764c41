package jobs

import (
	"context"
	"errors"
	"io"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A new segment absorbs the last one if that is no larger, or is below
	// smallSegmentBytes, but grows to no more than maxSegmentBytes by doing so.
	smallSegmentBytes = 32 << 10
	maxSegmentBytes   = 4 << 20
	// One of events may grow to maxHistoryBytes, since a query by ref reads a little of each.
	maxHistoryBytes = 24 << 20
)

// Checkpoint returns once the index has a checkpoint, by whichever server, at or after the log's
// present position. If it writes one, that keeps no ref table with the keys in without.
func (j *Job) Checkpoint(ctx context.Context, without ...string) error {
	var goal wal.Position
	return j.Step(ctx, TaskCheckpoint, func(ctx context.Context, confirmed *replica.Snapshot) error {
		if goal == 0 {
			goal = confirmed.Position
		}
		last := confirmed.Head.Index.Checkpoint.Position
		if last >= goal {
			return nil
		}
		snap, err := j.Replica.AwaitBase(ctx, last)
		if err != nil {
			return err
		}
		defer snap.Release()
		if snap.Base < last {
			goal = 0 // It was of an abandoned log.
			return replica.ErrOvertaken
		}
		if snap.Base >= goal {
			return nil
		}
		c := &checkpointer{Job: j, ctx: ctx, state: snap.State, space: j.NewSpace(), read: j.Replica.ReadFile}
		defer c.space.Close()
		c.keyFor = func(kind wal.Kind, _ *scratch.Spool) string { return j.Repo.NewKey(snap.Generation, kind) }
		if base := snap.Head.Index.Checkpoint; base.Position == snap.Base && j.Replica.Format() >= wal.Format10 {
			c.before = base.Inline
		}
		return c.install(without)
	})
}

// A checkpointer stores one state.
type checkpointer struct {
	*Job
	ctx   context.Context
	state *wal.State
	space *scratch.Space
	read  wal.ReadFile
	// keyFor names a new file.
	keyFor func(wal.Kind, *scratch.Spool) string
	// before is for [wal.State.EncodeMemoryAfter].
	before []byte
	// own is the files that it has made so far, and unstored those that it has yet to store.
	own      []wal.OwnFile
	unstored []func() error
}

func (c *checkpointer) install(without []string) error {
	s := c.state
	// Without the manifest, nothing else is sure to tell a rescue that some tables are an earlier repository's.
	if s.Life == wal.Alive && s.Log.Deleted > 0 && s.Base < s.Born {
		if _, err := bucket.Write(c.ctx, c.Bucket, c.Repo.ErasedKey(), nil); err != nil {
			return err
		}
		c.own = append(c.own, wal.OwnFile{Link: bucket.Link{Key: c.Repo.ErasedKey()}, Content: scratch.SpoolOf(nil)})
	}
	m, err := c.flush(without)
	if err != nil {
		return err
	}
	if err := c.store(); err != nil { // A rescue trusts any manifest that it finds.
		return err
	}
	made, err := s.NewCheckpoint(m, c.write)
	if err == nil {
		err = c.store()
	}
	if err != nil {
		return err
	}
	installed, err := c.Replica.Install(c.ctx, s, made, c.own...)
	if err == nil && !installed {
		err = replica.ErrOvertaken
	}
	return err
}

// flush makes all the files but the manifest.
func (c *checkpointer) flush(without []string) (_ *wal.Manifest, err error) {
	s := c.state
	m := &wal.Manifest{Position: s.Position, Facts: s.Facts}
	if m.Tables, err = c.flushRefs(without); err != nil {
		return nil, err
	}
	if m.DeletedTables, err = c.flushDeletedRefs(); err != nil {
		return nil, err
	}
	if m.History, err = flushEvents(c.ctx, s, c.read, c.write); err != nil {
		return nil, err
	}
	if m.Receipts, err = flushReceipts(s, c.write); err != nil {
		return nil, err
	}
	if memory := s.EncodeMemoryAfter(c.before); memory != nil {
		if m.Memory, err = c.write(wal.KindMemory, memory); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// Restate makes the files of a state's checkpoint again, and stores none. Each has the bytes that it had, if the state has the same base.
func Restate(ctx context.Context, s *wal.State, before []byte, read wal.ReadFile, space *scratch.Space,
	keyFor func(wal.Kind, *scratch.Spool) string,
) ([]wal.OwnFile, error) {
	c := &checkpointer{ctx: ctx, state: s, space: space, read: read, keyFor: keyFor, before: before}
	m, err := c.flush(nil)
	if err == nil {
		_, err = s.NewCheckpoint(m, c.write)
	}
	return c.own, err
}

func (c *checkpointer) write(kind wal.Kind, data []byte) (bucket.Link, error) {
	return c.add(kind, scratch.SpoolOf(data))
}

func (c *checkpointer) add(kind wal.Kind, content *scratch.Spool) (bucket.Link, error) {
	link, err := wal.LinkOf(c.keyFor(kind, content), content, content.Len())
	c.own = append(c.own, wal.OwnFile{Link: link, Content: content})
	c.unstored = append(c.unstored, func() error { return c.Job.store(c.ctx, link, content) })
	return link, err
}

// store uploads, side by side, the files that have been added since it was last called.
func (c *checkpointer) store() error {
	const atOnce = 8
	var uploads errgroup.Group
	uploads.SetLimit(atOnce)
	cost.Of(c.ctx).Pause()
	for _, upload := range c.unstored {
		uploads.Go(guard.Func(upload))
	}
	c.unstored = nil
	return uploads.Wait()
}

func (c *checkpointer) writeTable(write func(io.Writer) error) (bucket.Link, error) {
	table, err := c.space.Produce(func(w io.Writer, _ *scratch.Space) error { return write(w) })
	if err != nil {
		return bucket.Link{}, err
	}
	return c.add(wal.KindTable, table)
}

// flushRefs returns tables that hold all the refs.
func (c *checkpointer) flushRefs(without []string) ([]bucket.Link, error) {
	s := c.state
	all := s.Refs.Dropping(s.HasForgotten)
	flush := all.Flush
	if slices.ContainsFunc(s.Tables, func(table bucket.Link) bool { return slices.Contains(without, table.Key) }) {
		flush = all.FlushAll
	} else if s.Refs.Changes() == 0 {
		return s.Tables, nil
	}
	var keep int
	link, err := c.writeTable(func(w io.Writer) (err error) {
		keep, err = flush(w)
		return err
	})
	return append(slices.Clip(s.Tables[:keep]), link), err
}

// flushDeletedRefs returns, for each recoverable repository, tables that hold all its refs.
func (c *checkpointer) flushDeletedRefs() (all [][]bucket.Link, err error) {
	for _, kept := range c.state.DeletedRefs {
		tables := kept.Tables
		if kept.Changes != nil && kept.Changes.Changes() > 0 {
			link, err := c.writeTable(kept.Changes.WriteChanges)
			if err != nil {
				return nil, err
			}
			tables = append(slices.Clip(tables), link)
		}
		all = append(all, tables)
	}
	return all, nil
}

// flushEvents returns segments that hold all the retained events of s.
func flushEvents(ctx context.Context, s *wal.State, fetch wal.ReadFile,
	write func(wal.Kind, []byte) (bucket.Link, error),
) ([]wal.Segment, error) {
	expired := func(e wal.Event) bool { return !s.Retains(e.Position, e.Position) }
	segments := slices.DeleteFunc(slices.Clone(s.History), func(g wal.Segment) bool { return !s.Retains(g.First, g.Last) })
	events := slices.DeleteFunc(slices.Clone(s.Events()), expired)
	if len(events) == 0 {
		return segments, nil
	}
	// An earlier repository's segments are not read, so that their loss does not stop this one.
	earlier := sort.Search(len(segments), func(i int) bool { return segments[i].Last >= s.Born })
	for {
		own, absorbed := absorb(segments[earlier:], history.Size(events), maxHistoryBytes)
		segment, err := history.Write(ctx, s, fetch, absorbed, events, write)
		lost, isLost := errors.AsType[*loss.Error](err)
		i := slices.IndexFunc(absorbed, func(g wal.Segment) bool { return isLost && g.Link.Key == lost.Link.Key })
		if i < 0 {
			return slices.Concat(segments[:earlier], own, []wal.Segment{segment}), err
		}
		earlier += len(own) + i + 1 // A lost one stays as it is, until it is put back or expires.
	}
}

// absorb divides segments into those that stay, and those that a new one of some size takes in.
func absorb(segments []wal.Segment, size, maxBytes int64) (kept, absorbed []wal.Segment) {
	keep := len(segments)
	for ; keep > 0; keep-- {
		last := segments[keep-1].Link.Size
		if last > max(size, smallSegmentBytes) || size+last > maxBytes {
			break
		}
		size += last
	}
	return slices.Clip(segments[:keep]), segments[keep:]
}

// flushReceipts returns segments that hold all the receipts of s.
func flushReceipts(s *wal.State, write func(wal.Kind, []byte) (bucket.Link, error)) ([]wal.Segment, error) {
	receipts := s.ReceiptsFrom(s.Base + 1)
	if len(receipts) == 0 {
		return s.StoredReceipts(), nil
	}
	segments, absorbed := absorb(s.StoredReceipts(), int64(len(wal.EncodeReceipts(receipts))), maxSegmentBytes)
	if len(absorbed) > 0 {
		receipts = s.ReceiptsFrom(absorbed[0].First)
	}
	link, err := write(wal.KindReceipts, wal.EncodeReceipts(receipts))
	first, last := receipts[0], receipts[len(receipts)-1]
	return append(segments, wal.Segment{Link: link, First: first.Verdict.Position, Last: last.Verdict.Position}), err
}
