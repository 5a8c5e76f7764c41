package replica

import (
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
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
	// preloading says that the first read state is to have its packs opened.
	preloading bool
	// resting says that the read state is where [follower.rest] left it.
	resting bool
	// resets counts the times that the read state was thrown away. Work that was
	// begun before one is thrown away too.
	resets  int
	backlog backlog
	rebasing
}

// Preload starts to build the replica and to open its packs, if its index is known to
// exist, and reports whether it is. It says nothing of the present.
func (r *Replica) Preload() bool { return r.log.preload() }

func (f *follower) preload() bool {
	if v := f.present(); v != nil {
		defer v.release()
		f.startOpening(v.packs.young(pack.YoungBytes))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	gone := f.current != nil && f.current.state.Life != wal.Alive
	if f.head.Version == bucket.Absent || gone {
		return false
	}
	f.wanted = true
	f.preloading = f.current == nil
	f.startAdvanceLocked()
	return true
}

func (f *follower) behindLocked() bool {
	return f.wanted && f.head.Known() && (f.current == nil || f.head.After(f.current.head) || f.rebase != nil)
}

// startAdvanceLocked is called whenever there may be work.
func (f *follower) startAdvanceLocked() {
	if !f.running && f.behindLocked() {
		f.running = f.tasks.Go(f.advance)
	}
}

func (f *follower) advance() {
	guard.GrowStack()
	f.mu.Lock()
	defer f.mu.Unlock()
	defer func() {
		f.running = false
		f.settleRestoresLocked() // It may have been dropped between two steps.
	}()
	for attempts := 0; f.behindLocked() && f.tasks.Context().Err() == nil; {
		var err error
		if failure := guard.Run(func() error { err = f.advanceOnceLocked(); return nil }); failure != nil {
			err = failure
			f.resetLocked() // It may be half published.
		}
		f.settleRestoresLocked()
		if err == nil {
			attempts = 0
			continue
		}
		f.backlog.reach(nil) // An earlier head's files may be gone.
		f.mu.Unlock()
		attempts++
		again := attempts < maxAdvanceAttempts && f.worthRetrying(err)
		f.mu.Lock()
		if !again {
			f.failure = fmt.Errorf("follow the log of %s: %w", f.repo, err)
			f.waiters.notify()
			return
		}
	}
}

// worthRetrying reports whether another attempt may fare better. A missing file has
// been collected, so a newer index will name what replaced it.
func (f *follower) worthRetrying(err error) bool {
	if errors.Is(err, bucket.ErrNotFound) {
		_, err := f.index.Next().Head(f.tasks.Context())
		return err == nil
	}
	return f.forgetDamaged(err)
}

// advanceOnceLocked takes one step towards the head. It releases the lock while it reads.
func (f *follower) advanceOnceLocked() error {
	if f.rebase != nil {
		f.applyRebaseLocked()
		return nil
	}
	var from *wal.State
	b := builder{Files: f.Files, isCold: f.current == nil}
	if f.current != nil {
		defer f.current.retain().release()
		from = f.current.state
		b.tables = f.current.tables
		if f.head.Index.Contradicts(f.current.head.Index) {
			return f.examineDivergedLocked()
		}
	}
	if f.resting && from != nil && from.Position+sharedReplayPositions < f.head.Index.Checkpoint.Position {
		// No request is building on that state, so the shortest way will do.
		from = nil
		f.resets++
	}
	head, resets, begun := f.backlog.begin(f.head), f.resets, time.Now()
	f.mu.Unlock()
	var next step
	err := guard.Run(func() (err error) {
		next, err = b.catchUp(f.tasks.Context(), from, head)
		if err == nil {
			if err = b.claimReceipts(next.state.ReceiptBytes()); err != nil {
				releaseTables(next.tables)
			}
		}
		if from == nil && err == nil {
			f.suspectInherited(next.state)
		}
		return err
	})
	f.mu.Lock()
	defer f.recountReceiptsLocked()
	if errors.Is(err, errReceipts) || errors.Is(err, errRestoreTooLarge) {
		f.wanted = false // It is tried again for a request, and not for each new head.
	}
	if from != nil && errors.Is(err, wal.ErrDiverged) {
		return f.examineDivergedLocked()
	}
	if err != nil {
		return err
	}
	if f.resets != resets {
		releaseTables(next.tables)
		return nil
	}
	f.timeStepLocked(next.state, time.Since(begun))
	f.publishLocked(next)
	f.advanced = time.Now()
	if f.preloading {
		f.preloading = false
		f.startOpening(f.packs.young(pack.YoungBytes))
	}
	if f.resting && f.wanted {
		f.resting = false
		f.updateFeedLocked()
	}
	f.startRebaseLocked()
	return nil
}

func (f *follower) timeStepLocked(to *wal.State, took time.Duration) {
	entries, updates := to.Position, to.Pushed().Updates
	if f.current != nil {
		entries -= min(entries, f.current.state.Position)
		updates -= min(updates, f.current.state.Pushed().Updates)
	}
	if entries > 0 {
		f.stepTook, f.stepEntries, f.updatesPerEntry = took, entries, updates/int64(entries)
	}
}

// examineDivergedLocked is for a head that does not continue the log that the replica has applied. It releases the lock while the
// fence looks for a rollback. If there is none, the bucket has the log that counts, and the replica starts again from its checkpoint.
func (f *follower) examineDivergedLocked() error {
	f.mu.Unlock()
	err := guard.Run(func() error { return f.set.fence.Examine(f.tasks.Context(), f.repo) })
	f.mu.Lock()
	if err == nil {
		f.restartDivergedLocked()
	}
	return err
}

func (f *follower) restartDivergedLocked() {
	f.set.config.Log.Warn("the index does not continue the log that this replica has applied, so an administrator "+
		"has recovered it, or a peer has told of another store's; rebuilding the replica", "repo", f.repo)
	f.resetLocked()
}
