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
}

type rebase struct {
	manifest *wal.Manifest
	tables   []*localTable
}

// startRebaseLocked is called for each new read state.
func (f *follower) startRebaseLocked() {
	checkpoint := f.current.head.Index.Checkpoint
	if f.loadingRebase || f.rebase != nil || checkpoint.Position <= f.current.state.Base {
		return
	}
	f.loadingRebase = true
	resets, old := f.resets, f.current.retain()
	begun := f.tasks.Go(func() {
		defer old.release()
		var (
			next rebase
			err  error
		)
		next.manifest, err = checkpoint.Manifest(f.tasks.Context(), f.ReadFile)
		if err == nil {
			next.tables, err = builder{f.Files, old.tables}.loadTables(f.tasks.Context(), next.manifest.Tables)
		}
		if err != nil {
			f.set.config.Log.Debug("cannot load checkpoint", "repo", f.repo, "error", err)
			f.failRebase(err, resets)
			clock.Sleep(f.tasks.Context(), retryPause)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.loadingRebase = false
		if err == nil && f.resets == resets {
			f.setRebaseLocked(&next)
			f.startAdvanceLocked()
			return
		}
		releaseTables(next.tables)
		if f.current != nil {
			f.index.Next() // A newer checkpoint may have replaced this one.
			f.startRebaseLocked()
		}
	})
	if !begun {
		old.release()
	}
}

// failRebase tells those who wait for a checkpoint, unless a newer one may do better.
func (f *follower) failRebase(err error, resets int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.resets == resets && !errors.Is(err, bucket.ErrNotFound) {
		f.rebaseFailure = fmt.Errorf("load the checkpoint of %s: %w", f.repo, err)
		f.notifyLocked()
	}
}

func (f *follower) setRebaseLocked(base *rebase) {
	if f.rebase != nil {
		releaseTables(f.rebase.tables)
	}
	f.rebase = base
}

func (f *follower) applyRebaseLocked() {
	if base := f.rebase; base.manifest.Position > f.current.state.Base {
		next := step{head: f.current.head, state: f.current.state.Clone()}
		next.state.Rebase(base.manifest, opened(base.tables))
		if base.manifest.Position >= next.state.Born { // Else the state keeps its own.
			next.tables, f.rebase = base.tables, nil
		}
		f.publishLocked(next)
	}
	f.setRebaseLocked(nil)
	f.startRebaseLocked()
}
