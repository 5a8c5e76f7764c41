package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxReplayPositions is how far behind the checkpoint a replica may be and
	// still replay the log, rather than start again from the checkpoint.
	maxReplayPositions = 2 * wal.Window
	// maxAdvanceAttempts bounds the restarts when files vanish under a reader.
	maxAdvanceAttempts = 5
)

// advancing is the work of bringing the read state up to the head. One goroutine at a
// time does it, and only while there is some.
type advancing struct {
	// wanted says that someone has asked for a state, and not only for a head.
	wanted  bool
	running bool
	// resets counts the times that the read state was thrown away. Work that was
	// begun before one is thrown away too.
	resets int
	rebasing
}

// A step is a new state and what came with it.
type step struct {
	head  commit.Head
	state *wal.State
	// tables, unless nil, are the state's ref tables, which are new.
	tables []*localTable
	// inline holds the packs and partial packs that rode in the records, by name.
	inline map[string][]byte
}

func (s *step) keepInline(e *wal.Entry) {
	if s.inline == nil {
		s.inline = map[string][]byte{}
	}
	if len(e.Inline) > 0 {
		s.inline[e.Push.Pack.Link.Name()] = e.Inline
	}
	maps.Copy(s.inline, e.PartialPacks)
}

// Preload starts to build the replica, packs included, if its index is known to
// exist, and reports whether it is. It says nothing of the present.
func (c *Replica) Preload() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	gone := c.current != nil && c.current.state.Life != wal.Alive
	if c.head.Version == bucket.Absent || gone {
		return false
	}
	c.wanted = true
	c.startAdvanceLocked()
	c.startDownloadsLocked()
	return true
}

func (c *Replica) behindLocked() bool {
	return c.wanted && c.head.Known() && (c.current == nil || c.head.After(c.current.head) || c.rebase != nil)
}

// startAdvanceLocked is called whenever there may be work.
func (c *Replica) startAdvanceLocked() {
	if !c.running && c.behindLocked() {
		c.running = true
		c.spawnLocked(c.advance)
	}
}

func (c *Replica) advance() {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer func() { c.running = false }()
	for attempts := 0; c.behindLocked() && c.ctx.Err() == nil; {
		err := c.advanceOnceLocked()
		if err == nil {
			attempts = 0
			continue
		}
		c.mu.Unlock()
		attempts++
		again := attempts < maxAdvanceAttempts && c.worthRetrying(err)
		c.mu.Lock()
		if !again {
			c.failure = fmt.Errorf("follow the log of %s: %w", c.repo, err)
			c.failures++
			c.notifyLocked()
			return
		}
	}
}

// worthRetrying reports whether another attempt may fare better. A missing file has
// been collected, so a newer index will name what replaced it.
func (c *Replica) worthRetrying(err error) bool {
	if errors.Is(err, bucket.ErrNotFound) {
		_, err := c.ConfirmHead(c.ctx)
		return err == nil
	}
	return c.Repair(err)
}

// advanceOnceLocked takes one step towards the head. It releases the lock while it reads.
func (c *Replica) advanceOnceLocked() error {
	if c.rebase != nil {
		c.applyRebaseLocked()
		return nil
	}
	var from *wal.State
	if c.current != nil {
		snapshot := c.snapshotLocked()
		defer snapshot.Release()
		from = snapshot.State
		if c.head.Index.Contradicts(c.current.head.Index) {
			c.restartDivergedLocked()
			return nil
		}
	}
	head, resets := c.head, c.resets
	c.mu.Unlock()
	next, err := c.catchUp(from, head)
	c.mu.Lock()
	if from != nil && errors.Is(err, wal.ErrDiverged) {
		c.restartDivergedLocked()
		return nil
	}
	if err != nil {
		return err
	}
	if c.resets != resets {
		releaseTables(next.tables)
		return nil
	}
	c.publishLocked(next)
	c.startRebaseLocked()
	return nil
}

// restartDivergedLocked starts again from the checkpoint, because the head does not
// continue the log that the replica has applied.
func (c *Replica) restartDivergedLocked() {
	c.set.config.Log.Error("the index does not continue the log that this replica has applied, "+
		"as after a restore of the bucket; rebuilding the replica", "repo", c.repo)
	c.resetLocked()
}

// catchUp computes the state at head, from an earlier one if that will do.
func (c *Replica) catchUp(from *wal.State, head commit.Head) (step, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	checkpoint := head.Index.Checkpoint.Fingerprint()
	if from != nil && from.Position+maxReplayPositions >= checkpoint.Position {
		next := step{head: head, state: from.Clone()}
		err := c.replay(ctx, &next, from.Fingerprint(), nil)
		if err != nil {
			releaseTables(next.tables)
		}
		if !errors.Is(err, bucket.ErrNotFound) || from.Position >= checkpoint.Position {
			return next, err
		}
	}
	c.set.metrics.restores.Inc()
	next := step{head: head}
	err := c.replay(ctx, &next, checkpoint, func() error { return c.restore(ctx, &next) })
	if err != nil {
		releaseTables(next.tables)
	}
	return next, err
}

// restore gives next the state of its head's checkpoint.
func (c *Replica) restore(ctx context.Context, next *step) error {
	manifest, err := next.head.Index.Checkpoint.Manifest(ctx, c.Fetch)
	if err != nil {
		return err
	}
	var (
		group  errgroup.Group
		memory []byte
	)
	if !manifest.Memory.IsZero() {
		group.Go(func() (err error) {
			memory, err = c.Fetch(ctx, manifest.Memory)
			return err
		})
	}
	next.tables, err = c.loadTables(ctx, manifest.Tables)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	next.state, err = wal.Restore(c.repo, manifest, opened(next.tables), memory)
	if err != nil {
		return err
	}
	return next.state.LoadReceipts(ctx, c.Fetch)
}

// replay applies the records after a fingerprint to next.state. Prepare, if given,
// provides that state while the first records are being read.
func (c *Replica) replay(ctx context.Context, next *step, from wal.Fingerprint, prepare func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := int64(readAheadRecords)
	if prepare != nil {
		ahead = coldReadAheadRecords
	}
	records := c.readRecords(ctx, next.head.Index, from, ahead)
	if prepare != nil {
		if err := prepare(); err != nil {
			return err
		}
	}
	for read, err := range records {
		if err != nil {
			return err
		}
		for _, e := range read.entries {
			if _, err := next.state.Apply(e); err != nil {
				return err
			}
			if next.state.Forked == next.state.Position {
				if err := c.inheritTables(ctx, next); err != nil {
					return err
				}
			}
			next.keepInline(e)
		}
		next.state.EndRecord(read.record)
	}
	if s, index := next.state, next.head.Index; s.Position != index.Position || s.Generation != index.Generation {
		return fmt.Errorf("%w: the records end at position %d of generation %d, but the index says %d of %d",
			wal.ErrFormat, s.Position, s.Generation, index.Position, index.Generation)
	}
	return nil
}
