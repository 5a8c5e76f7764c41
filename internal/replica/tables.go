package replica

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// A localTable is an open ref table.
type localTable struct {
	localFile
	table *refs.Table
}

// loadTables opens tables, and uses those that the replica has. The result is not
// nil, and the caller must release it.
func (r *Replica) loadTables(ctx context.Context, links []bucket.Link) ([]*localTable, error) {
	tables := make([]*localTable, len(links))
	group, ctx := errgroup.WithContext(ctx)
	for i, link := range links {
		tables[i] = r.shareTable(link)
		if tables[i] != nil {
			continue
		}
		group.Go(func() error {
			file, err := r.load(ctx, link)
			if err != nil {
				return err
			}
			tables[i] = &localTable{localFile: file}
			tables[i].table, err = refs.OpenTable(file.data)
			if err != nil {
				file.discard()
			} else if file.mapped != nil {
				tables[i].table.Repair = func() bool { return r.repairInPlace(file.mapped) }
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		releaseTables(tables)
		return nil, err
	}
	return tables, nil
}

// inheritTables gives a state that has just been forked its parent's refs.
func (r *Replica) inheritTables(ctx context.Context, next *step) (err error) {
	releaseTables(next.tables)
	next.tables, err = r.loadTables(ctx, next.state.Tables)
	if err == nil {
		next.state.OpenTables(opened(next.tables))
	}
	return err
}

func (r *Replica) shareTable(link bucket.Link) *localTable {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.tables, func(t *localTable) bool { return t.name == link.Name() })
	if i < 0 {
		return nil
	}
	r.tables[i].retain()
	return r.tables[i]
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

// setTablesLocked takes over the tables of the next read state.
func (r *Replica) setTablesLocked(tables []*localTable) {
	releaseTables(r.tables)
	r.tables, r.filesChanged = tables, true
}

// rebasing is the move to a newer checkpoint. It changes nothing that a client
// can see, so the checkpoint is downloaded off to the side.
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
func (r *Replica) startRebaseLocked() {
	checkpoint := r.current.head.Index.Checkpoint
	if r.loadingRebase || r.rebase != nil || checkpoint.Position <= r.current.state.Base {
		return
	}
	r.loadingRebase = true
	resets := r.resets
	r.spawnLocked(func() {
		var (
			next rebase
			err  error
		)
		next.manifest, err = checkpoint.Manifest(r.ctx, r.ReadFile)
		if err == nil {
			next.tables, err = r.loadTables(r.ctx, next.manifest.Tables)
		}
		if err != nil {
			r.set.config.Log.Debug("cannot load checkpoint", "repo", r.repo, "error", err)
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
			r.nextReadLocked() // A newer checkpoint may have replaced this one.
			r.startRebaseLocked()
		}
	})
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
