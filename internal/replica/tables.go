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
func (c *Replica) loadTables(ctx context.Context, links []bucket.Link) ([]*localTable, error) {
	tables := make([]*localTable, len(links))
	group, ctx := errgroup.WithContext(ctx)
	for i, link := range links {
		tables[i] = c.shareTable(link)
		if tables[i] != nil {
			continue
		}
		group.Go(func() error {
			file, err := c.load(ctx, link)
			if err != nil {
				return err
			}
			tables[i] = &localTable{localFile: file}
			tables[i].table, err = refs.OpenTable(file.data)
			if err != nil {
				file.discard()
			} else if file.mapped != nil {
				tables[i].table.Repair = func() bool { return c.repairInPlace(file.mapped) }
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
func (c *Replica) inheritTables(ctx context.Context, next *step) (err error) {
	releaseTables(next.tables)
	next.tables, err = c.loadTables(ctx, next.state.Tables)
	if err == nil {
		next.state.OpenTables(opened(next.tables))
	}
	return err
}

func (c *Replica) shareTable(link bucket.Link) *localTable {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.tables, func(t *localTable) bool { return t.name == link.Name() })
	if i < 0 {
		return nil
	}
	c.tables[i].retain()
	return c.tables[i]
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
func (c *Replica) setTablesLocked(tables []*localTable) {
	releaseTables(c.tables)
	c.tables, c.filesChanged = tables, true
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
func (c *Replica) startRebaseLocked() {
	checkpoint := c.current.head.Index.Checkpoint
	if c.loadingRebase || c.rebase != nil || checkpoint.Position <= c.current.state.Base {
		return
	}
	c.loadingRebase = true
	resets := c.resets
	c.spawnLocked(func() {
		var (
			r   rebase
			err error
		)
		r.manifest, err = checkpoint.Manifest(c.ctx, c.Fetch)
		if err == nil {
			r.tables, err = c.loadTables(c.ctx, r.manifest.Tables)
		}
		if err != nil {
			c.set.config.Log.Debug("cannot load checkpoint", "repo", c.repo, "error", err)
			clock.Sleep(c.ctx, retryPause)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.loadingRebase = false
		if err == nil && c.resets == resets {
			c.setRebaseLocked(&r)
			c.startAdvanceLocked()
			return
		}
		releaseTables(r.tables)
		if c.current != nil {
			c.nextReadLocked() // A newer checkpoint may have replaced this one.
			c.startRebaseLocked()
		}
	})
}

func (c *Replica) setRebaseLocked(r *rebase) {
	if c.rebase != nil {
		releaseTables(c.rebase.tables)
	}
	c.rebase = r
}

func (c *Replica) applyRebaseLocked() {
	if r := c.rebase; r.manifest.Position > c.current.state.Base {
		next := step{head: c.current.head, state: c.current.state.Clone()}
		next.state.Rebase(r.manifest, opened(r.tables))
		if r.manifest.Position >= next.state.Born { // Else the state keeps its own.
			next.tables, c.rebase = r.tables, nil
		}
		c.publishLocked(next)
	}
	c.setRebaseLocked(nil)
	c.startRebaseLocked()
}
