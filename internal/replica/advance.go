package replica

import (
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// maxAdvanceAttempts bounds the restarts when files vanish under a reader.
const maxAdvanceAttempts = 5

// advancing is the work of bringing the read state up to the head. One goroutine at a
// time does it, and only while there is some.
type advancing struct {
	// wanted says that someone has asked for a state, and not only for a head.
	wanted  bool
	running bool
	// resting says that the read state is where [Replica.rest] left it.
	resting bool
	// resets counts the times that the read state was thrown away. Work that was
	// begun before one is thrown away too.
	resets int
	// advanced is when the read state last moved towards the head.
	advanced time.Time
	rebasing
}

// Preload starts to build the replica, or else to open its packs, if its index is known to
// exist, and reports whether it is. It says nothing of the present.
func (r *Replica) Preload() bool {
	if s, ok := r.present(); ok {
		defer s.Release()
		r.startOpening(s.current.packs)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	gone := r.current != nil && r.current.state.Life != wal.Alive
	if r.head.Version == bucket.Absent || gone {
		return false
	}
	r.wanted = true
	r.startAdvanceLocked()
	return true
}

func (r *Replica) behindLocked() bool {
	return r.wanted && r.head.Known() && (r.current == nil || r.head.After(r.current.head) || r.rebase != nil)
}

// startAdvanceLocked is called whenever there may be work.
func (r *Replica) startAdvanceLocked() {
	if !r.running && r.behindLocked() {
		r.running = r.spawnLocked(r.advance)
	}
}

func (r *Replica) advance() {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func() {
		r.running = false
		r.settleRestoresLocked() // It may have been dropped between two steps.
	}()
	for attempts := 0; r.behindLocked() && r.ctx.Err() == nil; {
		err := r.advanceOnceLocked()
		r.settleRestoresLocked()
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
	b := builder{Files: r.Files}
	if r.current != nil {
		snapshot := r.snapshotLocked()
		defer snapshot.Release()
		from = snapshot.State
		b.tables = r.current.tables
		if r.head.Index.Contradicts(r.current.head.Index) {
			r.restartDivergedLocked()
			return nil
		}
	}
	if r.resting && from != nil && from.Position+sharedReplayPositions < r.head.Index.Checkpoint.Position {
		// No request is building on that state, so the shortest way will do.
		from = nil
		r.resets++
	}
	head, resets := r.head, r.resets
	r.mu.Unlock()
	next, err := b.catchUp(r.ctx, from, head)
	if err == nil {
		if err = b.claimReceipts(next.state.ReceiptBytes()); err != nil {
			releaseTables(next.tables)
		}
	}
	if from == nil && err == nil {
		r.suspectInherited(next.state)
	}
	r.mu.Lock()
	defer r.recountReceiptsLocked()
	if errors.Is(err, errReceipts) {
		r.wanted = false // It is tried again for a request, and not for each new head.
	}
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
	r.advanced = time.Now()
	if r.resting && r.wanted {
		r.resting = false
		r.updateFeedLocked()
	}
	r.startRebaseLocked()
	return nil
}

// restartDivergedLocked starts again from the checkpoint, because the head does not
// continue the log that the replica has applied.
func (r *Replica) restartDivergedLocked() {
	r.set.config.Log.Error("the index does not continue the log that this replica has applied, "+
		"as when an older index is put back by hand; rebuilding the replica", "repo", r.repo)
	r.resetLocked()
}
