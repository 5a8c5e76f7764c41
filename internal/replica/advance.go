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
func (r *Replica) Preload() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	gone := r.current != nil && r.current.state.Life != wal.Alive
	if r.head.Version == bucket.Absent || gone {
		return false
	}
	r.wanted = true
	r.startAdvanceLocked()
	r.startDownloadsLocked()
	return true
}

func (r *Replica) behindLocked() bool {
	return r.wanted && r.head.Known() && (r.current == nil || r.head.After(r.current.head) || r.rebase != nil)
}

// startAdvanceLocked is called whenever there may be work.
func (r *Replica) startAdvanceLocked() {
	if !r.running && r.behindLocked() {
		r.running = true
		r.spawnLocked(r.advance)
	}
}

func (r *Replica) advance() {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func() { r.running = false }()
	for attempts := 0; r.behindLocked() && r.ctx.Err() == nil; {
		err := r.advanceOnceLocked()
		if err == nil {
			attempts = 0
			continue
		}
		r.mu.Unlock()
		attempts++
		again := attempts < maxAdvanceAttempts && r.worthRetrying(err)
		r.mu.Lock()
		if !again {
			r.failure = fmt.Errorf("follow the log of %s: %w", r.repo, err)
			r.failures++
			r.notifyLocked()
			return
		}
	}
}

// worthRetrying reports whether another attempt may fare better. A missing file has
// been collected, so a newer index will name what replaced it.
func (r *Replica) worthRetrying(err error) bool {
	if errors.Is(err, bucket.ErrNotFound) {
		_, err := r.ConfirmHead(r.ctx)
		return err == nil
	}
	return r.Repair(err)
}

// advanceOnceLocked takes one step towards the head. It releases the lock while it reads.
func (r *Replica) advanceOnceLocked() error {
	if r.rebase != nil {
		r.applyRebaseLocked()
		return nil
	}
	var from *wal.State
	if r.current != nil {
		snapshot := r.snapshotLocked()
		defer snapshot.Release()
		from = snapshot.State
		if r.head.Index.Contradicts(r.current.head.Index) {
			r.restartDivergedLocked()
			return nil
		}
	}
	head, resets := r.head, r.resets
	r.mu.Unlock()
	next, err := r.catchUp(from, head)
	r.mu.Lock()
	if from != nil && errors.Is(err, wal.ErrDiverged) {
		r.restartDivergedLocked()
		return nil
	}
	if err != nil {
		return err
	}
	if r.resets != resets {
		releaseTables(next.tables)
		return nil
	}
	r.publishLocked(next)
	r.startRebaseLocked()
	return nil
}

// restartDivergedLocked starts again from the checkpoint, because the head does not
// continue the log that the replica has applied.
func (r *Replica) restartDivergedLocked() {
	r.set.config.Log.Error("the index does not continue the log that this replica has applied, "+
		"as after a restore of the bucket; rebuilding the replica", "repo", r.repo)
	r.resetLocked()
}

// catchUp computes the state at head, from an earlier one if that will do.
func (r *Replica) catchUp(from *wal.State, head commit.Head) (step, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	checkpoint := head.Index.Checkpoint.Fingerprint()
	if from != nil && from.Position+maxReplayPositions >= checkpoint.Position {
		next := step{head: head, state: from.Clone()}
		err := r.replay(ctx, &next, from.Fingerprint(), nil)
		if err != nil {
			releaseTables(next.tables)
		}
		if !errors.Is(err, bucket.ErrNotFound) || from.Position >= checkpoint.Position {
			return next, err
		}
	}
	r.set.metrics.restores.Inc()
	next := step{head: head}
	err := r.replay(ctx, &next, checkpoint, func() error { return r.restore(ctx, &next) })
	if err != nil {
		releaseTables(next.tables)
	}
	return next, err
}

// restore gives next the state of its head's checkpoint.
func (r *Replica) restore(ctx context.Context, next *step) error {
	manifest, err := next.head.Index.Checkpoint.Manifest(ctx, r.ReadFile)
	if err != nil {
		return err
	}
	var (
		group  errgroup.Group
		memory []byte
	)
	if !manifest.Memory.IsZero() {
		group.Go(func() (err error) {
			memory, err = r.ReadFile(ctx, manifest.Memory)
			return err
		})
	}
	next.tables, err = r.loadTables(ctx, manifest.Tables)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	next.state, err = wal.Restore(r.repo, manifest, opened(next.tables), memory)
	if err != nil {
		return err
	}
	return next.state.LoadReceipts(ctx, r.ReadFile)
}

// replay applies the records after a fingerprint to next.state. Prepare, if given,
// provides that state while the first records are being read.
func (r *Replica) replay(ctx context.Context, next *step, from wal.Fingerprint, prepare func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := int64(readAheadRecords)
	if prepare != nil {
		ahead = coldReadAheadRecords
	}
	records := r.readRecords(ctx, next.head.Index, from, ahead)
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
				if err := r.inheritTables(ctx, next); err != nil {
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
