package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/tasks"
	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// smallFileBytes is the most that is read whole into memory, so a small repository never touches the disk.
const smallFileBytes = bucket.BlockBytes

// Files reads and writes the stored files of one repository, through package blocks. It knows
// who else may have them, and has every failure judged, since it may be a loss.
type Files struct {
	set  *Set
	repo wal.Repo
	// tasks is stopped when the replica is dropped.
	tasks *tasks.Group
	// busy says that other servers are reading the same files at about the same time.
	busy        atomic.Bool
	demand      demand
	hasSegments atomic.Bool
	// scans counts the snapshots that have had [Snapshot.NoteScan].
	scans atomic.Int32
	// readsWholeTables says that a table which was read on demand has failed.
	readsWholeTables atomic.Bool
	// heapBytes is the replica's part of [memoryUse.heapBytes], but for folded packs.
	heapBytes atomic.Int64
	// receiptBytes is the [wal.State.ReceiptBytes] of its read state, or of the one that is being built.
	receiptBytes atomic.Int64
	restoring    restoreClaim
	// previews has each localPack that may soon be listed, by its packID.
	previews sync.Map
	keepers  keeperTurns

	mu sync.Mutex
	// parent feeds the replica, and committer last committed for it. Either may be zero.
	parent, committer cluster.Member
	committerSeen     time.Time
}

// isShared spares a small or little used repository the owners, who would hold its blocks for nobody.
func (f *Files) isShared() bool {
	return f.busy.Load() || len(f.set.config.Peers.WarmPeers(string(f.repo))) > 2
}

func (f *Files) route(link bucket.Link) blocks.Route {
	via := blocks.Route{Shared: f.isShared()}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch kind := wal.KindOf(link.Key); {
	case (kind != wal.KindRecord && kind != wal.KindPage) || link.Offset > 0:
	case via.Shared && link.Size >= wal.MinStoredBytes: // A receiver may have written it, and then no feed has.
	case f.parent.Name != "":
		via.Holder = f.parent
	case kind == wal.KindRecord && !via.Shared && time.Since(f.committerSeen) < quietTime:
		via.Holder = f.committer
	}
	return via
}

func (f *Files) noteParent(parent cluster.Member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.parent = parent
}

func (f *Files) noteCommitter(committer cluster.Member) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changed = committer != f.committer
	f.committer = committer
	f.committerSeen = time.Now()
	return changed
}

// Judge is [loss.Watch.Judge]. Every failed read of a linked file passes through it.
func (f *Files) Judge(ctx context.Context, err error) error {
	return f.set.losses.Judge(ctx, f.repo, err)
}

// ReadFile returns the bytes of a link, checked. It is a [wal.ReadFile].
func (f *Files) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	data, err := f.set.blocks.Read(ctx, link, f.route(link))
	if err != nil {
		return nil, f.Judge(ctx, loss.Doubt(err, link, 0, link.Size))
	}
	return data, nil
}

// Store puts a link's content in the bucket, and keeps it here for long enough
// that an entry which names it will not cause it to be read again.
func (f *Files) Store(ctx context.Context, link bucket.Link, content *scratch.Spool, opts ...bucket.Option) error {
	return scratch.Guard(func() error { return f.store(ctx, link, content, opts...) })
}

func (f *Files) store(ctx context.Context, link bucket.Link, content *scratch.Spool, opts ...bucket.Option) error {
	var local errgroup.Group
	if link.Size <= smallFileBytes {
		f.set.blocks.Remember(link.Key, bytes.Clone(content.Bytes()))
	} else if file, err := f.openStored(link, content.Bytes()); err == nil { // Failing costs only a read.
		defer file.Release()
		defer file.Linger()
		local.Go(guard.Func(func() error { file.Fill(content); return nil }))
	}
	err := f.set.config.Bucket.Put(ctx, link.Key, content, link.Size, append(opts, bucket.HedgeIf(f.busy.Load()))...)
	if err := cmp.Or(err, local.Wait()); err != nil {
		return err
	}
	// The bucket and the cache were given checked bytes, but the caller has used the mapping.
	return content.Check()
}

// Lacks reports whether a file that was stored for an entry is known to have gone before it was linked.
// Whoever would use one again after a stale verdict asks first.
func (f *Files) Lacks(ctx context.Context, key string) bool {
	return errors.Is(bucket.Look(ctx, f.set.config.Bucket, key), bucket.ErrNotFound)
}

// openStored opens a large file as its readers will. Tail is the end of its content.
func (f *Files) openStored(link bucket.Link, tail []byte) (*blocks.File, error) {
	if wal.KindOf(link.Key) == wal.KindPack {
		return f.openPack(link, tail, 0, f.isShared)
	}
	return f.set.blocks.Open(link, nil, f.isShared)
}

// A holding is something local that is freed when its last user lets go.
type holding struct {
	users atomic.Int64
	free  func()
}

func newHolding(free func()) *holding { return (&holding{free: free}).retain() }

func (h *holding) retain() *holding {
	h.users.Add(1)
	return h
}

func (h *holding) release() {
	if h.users.Add(-1) == 0 {
		h.free()
	}
}

// inHeap counts bytes in memory until the result is released.
func (f *Files) inHeap(bytes int) *holding {
	f.countHeap(int64(bytes))
	return newHolding(func() { f.countHeap(-int64(bytes)) })
}

// A wholeFile is all the bytes of a link, in memory, mapped, or to be read by blocks.
type wholeFile struct {
	*holding
	data   []byte
	blocks *blocks.File
	// These are nil unless the bytes are mapped. Repair reports whether it has made them right again.
	repair  func() bool
	discard func()
	checker func() cache.Check
	isAsPut func(part []byte, offset int64) bool
}

// load brings the bytes of a link here. The caller must release them.
func (f *Files) load(ctx context.Context, link bucket.Link) (wholeFile, error) {
	if link.Size <= smallFileBytes {
		return f.loadIntoMemory(ctx, link)
	}
	file, err := f.set.blocks.Open(link, nil, f.isShared)
	if err != nil {
		return wholeFile{}, err
	}
	whole := wholeFile{discard: file.Discard, checker: file.Checker, isAsPut: file.IsAsPut}
	whole.repair = func() bool { return f.repair(f.set.ctx, file) }
	if whole.data, err = file.Map(ctx); err != nil {
		file.Release()
		return wholeFile{}, f.Judge(ctx, loss.Doubt(err, link, 0, link.Size))
	}
	checksums := f.inHeap(cache.CheckBytes(len(whole.data)))
	whole.holding = newHolding(func() {
		checksums.release()
		file.Release()
	})
	return whole, nil
}

// loadAnyhow is load for a file that is needed even if the disk does not take it.
func (f *Files) loadAnyhow(ctx context.Context, link bucket.Link) (wholeFile, error) {
	whole, err := f.load(ctx, link)
	if errors.Is(err, blocks.ErrNoDisk) && link.Size <= f.set.config.MemoryBytes/8 {
		return f.loadIntoMemory(ctx, link)
	}
	return whole, err
}

func (f *Files) loadIntoMemory(ctx context.Context, link bucket.Link) (wholeFile, error) {
	data, err := f.ReadFile(ctx, link)
	if err != nil {
		return wholeFile{}, err
	}
	return wholeFile{holding: f.inHeap(len(data)), data: data}, nil
}

// repair mends a file under a request that is reading it, and may have sent half its answer.
func (f *Files) repair(ctx context.Context, file *blocks.File) bool {
	err := file.Repair(ctx)
	f.set.config.Log.Warn("local file is damaged", "repo", f.repo, "repaired", err == nil, "error", err)
	return err == nil
}
