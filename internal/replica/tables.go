package replica

import (
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// A localTable is an open ref table.
type localTable struct {
	wholeFile
	name  string
	table *refs.Table
}

// forget has a table that is damaged beyond repair read anew by the next who loads it.
func (t *localTable) forget() {
	if t.discard != nil {
		t.discard()
	}
}

func opened(tables []*localTable) []*refs.Table {
	result := make([]*refs.Table, len(tables))
	for i, t := range tables {
		result[i] = t.table
	}
	return result
}

func releaseTables(tables []*localTable) {
	for _, t := range tables {
		if t != nil {
			t.release()
		}
	}
}

// rebasing is the move to a newer checkpoint. It changes nothing that a client
// can see, so the checkpoint is read off to the side.
type rebasing struct {
	loadingRebase bool
	// rebase is loaded, and waits for the goroutine that advances the replica.
	rebase *rebase
	// rebaseFailure is why a checkpoint last could not be loaded, unless it had been replaced. Each is a new value.
	rebaseFailure error
}

type rebase struct {
	manifest *wal.Manifest
	tables   []*localTable
}

// startRebaseLocked is called for each new read state.
func (r *Replica) startRebaseLocked() {
	checkpoint := r.current.head.Index.Checkpoint
	if r.loadingRebase || r.rebase != nil || checkpoint.Position <= r.current.state.Base {
		return
	}
	r.loadingRebase = true
	resets, old := r.resets, r.snapshotLocked()
	begun := r.spawnLocked(func() {
		defer old.Release()
		var (
			next rebase
			err  error
		)
		next.manifest, err = checkpoint.Manifest(r.ctx, r.ReadFile)
		if err == nil {
			next.tables, err = builder{r.Files, old.current.tables}.loadTables(r.ctx, next.manifest.Tables)
		}
		if err != nil {
			r.set.config.Log.Debug("cannot load checkpoint", "repo", r.repo, "error", err)
			r.failRebase(err, resets)
			clock.Sleep(r.ctx, retryPause)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.loadingRebase = false
		if err == nil && r.resets == resets {
			r.setRebaseLocked(&next)
			r.startAdvanceLocked()
			return
		}
		releaseTables(next.tables)
		if r.current != nil {
			r.index.Next() // A newer checkpoint may have replaced this one.
			r.startRebaseLocked()
		}
	})
	if !begun {
		old.Release()
	}
}

// failRebase tells those who wait for a checkpoint, unless a newer one may do better.
func (r *Replica) failRebase(err error, resets int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.resets == resets && !errors.Is(err, bucket.ErrNotFound) {
		r.rebaseFailure = fmt.Errorf("load the checkpoint of %s: %w", r.repo, err)
		r.notifyLocked()
	}
}

func (r *Replica) setRebaseLocked(base *rebase) {
	if r.rebase != nil {
		releaseTables(r.rebase.tables)
	}
	r.rebase = base
}

func (r *Replica) applyRebaseLocked() {
	if base := r.rebase; base.manifest.Position > r.current.state.Base {
		next := step{head: r.current.head, state: r.current.state.Clone()}
		next.state.Rebase(base.manifest, opened(base.tables))
		if base.manifest.Position >= next.state.Born { // Else the state keeps its own.
			next.tables, r.rebase = base.tables, nil
		}
		r.publishLocked(next)
	}
	r.setRebaseLocked(nil)
	r.startRebaseLocked()
}
