package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/rollup"
	"kedge.dev/kedge/internal/log/wal"
)

// maxReplayPositions is how far behind the checkpoint a replica may be and
// still replay the log, rather than start again from the checkpoint. On a fast log it may be as far
// behind as it has pushed packs, since a new start would read as many, and end as far behind.
const maxReplayPositions = 2 * wal.Window

// A builder computes states from the log. It takes no lock and changes no replica: advance.go publishes what it returns.
type builder struct {
	*Files
	// tables need not be read again. The caller keeps them open.
	tables []*localTable
	// isCold says that the replica has no state, so a request is waiting for one.
	isCold bool
}

// A step is a new state and what came with it.
type step struct {
	head  commit.Head
	state *wal.State
	// tables, unless nil, are the state's ref tables, which are new.
	tables []*localTable
	inline logged
}

// catchUp computes the state at head, from an earlier one if that will do. Every server replays the same
// entries, so one that causes a panic must fail only its repository.
func (b builder) catchUp(ctx context.Context, from *wal.State, head commit.Head) (step, error) {
	ctx, cancel := context.WithCancel(bucket.WithBudget(ctx))
	defer cancel()
	checkpoint := head.Index.Checkpoint.Fingerprint()
	if from != nil && from.Position+max(maxReplayPositions, wal.Position(len(from.Packs))) >= checkpoint.Position {
		next := step{head: head, state: from.Clone()}
		err := guard.Run(func() error { return b.replay(ctx, &next, from.Fingerprint(), nil) })
		if err != nil {
			releaseTables(next.tables)
		}
		canBeSkipped := errors.Is(err, bucket.ErrNotFound) || errors.Is(err, errRestoreTooLarge)
		if !canBeSkipped || from.Position >= checkpoint.Position {
			return next, err
		}
	}
	b.set.metrics.restores.Inc()
	if b.set.config.Rollups && !b.busy.Load() {
		for name, data := range rollup.Read(ctx, b.set.config.Bucket, b.repo, head.Index) {
			b.set.blocks.Remember(name, data)
		}
	}
	next := step{head: head}
	restore := func() error { return b.restore(ctx, &next) }
	err := guard.Run(func() error { return b.replay(ctx, &next, checkpoint, restore) })
	if err != nil {
		releaseTables(next.tables)
	}
	return next, err
}

// restore gives next the state of its head's checkpoint.
func (b builder) restore(ctx context.Context, next *step) error {
	manifest, err := next.head.Index.Checkpoint.Manifest(ctx, b.ReadFile)
	if err != nil {
		return err
	}
	var (
		group  errgroup.Group
		memory []byte
	)
	if !manifest.Memory.IsZero() {
		group.Go(guard.Func(func() (err error) {
			memory, err = b.ReadFile(ctx, manifest.Memory)
			return err
		}))
	}
	if len(manifest.Facts.Packs) > pack.MaxOpenings {
		group.Go(guard.Func(func() error {
			b.readYoungPacks(ctx, next, manifest.Facts.Packs)
			return nil
		}))
	}
	next.tables, err = b.loadTables(ctx, manifest.Tables)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	next.state, err = wal.Load(b.repo, manifest, opened(next.tables), memory)
	if err != nil {
		return err
	}
	var storedBytes int64
	for _, segment := range manifest.Receipts {
		storedBytes += segment.Link.Size
	}
	if err := b.claimReceipts(receiptGrowth * storedBytes); err != nil {
		return err
	}
	return next.state.LoadReceipts(ctx, b.ReadFile)
}

// readYoungPacks gets the hundreds of small packs that were pushed during the repack before a checkpoint, by
// reading the few records in which they rode. Any that it misses are read one by one, by someone who can be told why not.
func (b builder) readYoungPacks(ctx context.Context, next *step, packs []*wal.Pack) {
	fetch := func(ctx context.Context, link bucket.Link) ([]byte, error) {
		return b.set.blocks.Read(ctx, link, b.route(link))
	}
	var (
		group errgroup.Group
		mu    sync.Mutex
	)
	group.SetLimit(coldReadAheadRecords)
	for _, record := range next.head.Index.RecordsHolding(ctx, b.repo, packs, fetch) {
		group.Go(guard.Func(func() error {
			entries, _ := record.Read(ctx, b.repo, fetch)
			mu.Lock()
			defer mu.Unlock()
			for _, e := range entries {
				next.inline.add(e)
			}
			return nil
		}))
	}
	_ = group.Wait()
}

// replay applies the records after a fingerprint to next.state. Prepare, if given,
// provides that state while the first records are being read.
func (b builder) replay(ctx context.Context, next *step, from wal.Fingerprint, prepare func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := int64(readAheadRecords)
	if prepare != nil || next.state.IsFast() { // Such a log has hundreds of records a second.
		ahead = coldReadAheadRecords
	}
	records := b.readRecords(ctx, next.head.Index, from, ahead)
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
			if err := b.apply(ctx, next.state, e); err != nil {
				return err
			}
			if next.state.Log.Forked == next.state.Position {
				if err := b.inheritTables(ctx, next); err != nil {
					return err
				}
			}
			next.inline.add(e)
		}
		next.state.EndRecord(read.record)
	}
	if s, index := next.state, next.head.Index; s.Position != index.Position || s.Generation != index.Generation {
		return fmt.Errorf("%w: the records end at position %d of generation %d, but the index says %d of %d",
			wal.ErrFormat, s.Position, s.Generation, index.Position, index.Generation)
	}
	return nil
}

// loadTables opens tables, and uses those that the builder has. The result is not
// nil, and the caller must release it.
func (b builder) loadTables(ctx context.Context, links []bucket.Link) ([]*localTable, error) {
	tables := make([]*localTable, len(links))
	group, ctx := errgroup.WithContext(ctx)
	for i, link := range links {
		if n := slices.IndexFunc(b.tables, func(t *localTable) bool { return t.name == link.Name() }); n >= 0 {
			tables[i] = b.tables[n]
			tables[i].retain()
			continue
		}
		group.Go(guard.Func(func() (err error) {
			tables[i], err = b.openTable(ctx, link, b.isCold)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		releaseTables(tables)
		return nil, err
	}
	return tables, nil
}

// inheritTables gives a state that has just been forked its parent's refs.
func (b builder) inheritTables(ctx context.Context, next *step) (err error) {
	releaseTables(next.tables)
	next.tables, err = b.loadTables(ctx, next.state.Tables)
	if err == nil {
		next.state.OpenTables(opened(next.tables))
	}
	return err
}

// apply applies an entry, and lends a restore the tables that it asks for.
func (b builder) apply(ctx context.Context, s *wal.State, e *wal.Entry) error {
	if e.Restore != nil {
		var lent []*localTable
		defer func() { releaseTables(lent) }()
		e.Restore.Room = func(bytes int64) error { return b.claimForRestore(ctx, s.Position, bytes) }
		e.Restore.Open = func(link bucket.Link) (*refs.Map, error) {
			tables, err := b.loadTables(ctx, []bucket.Link{link})
			lent = append(lent, tables...)
			return refs.NewMap(opened(tables)...), err
		}
	}
	_, err := s.Apply(e)
	return err
}
