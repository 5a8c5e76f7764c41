package replica

import (
	"context"
	"sync/atomic"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
)

// A partFile is the snapshot pack, for those who want a few of its objects. Its blocks are read on demand, and may be evicted.
type partFile struct {
	*holding
	key    string
	blocks *blocks.File
}

// WithShortcut is [pack.Set.WithShortcut] for one request, with the replica's snapshot pack. An id has one body, so it
// does not matter which snapshot pack that is by then.
func (s *Snapshot) WithShortcut(ctx context.Context, objects *pack.Set) *pack.Set {
	r := s.replica
	var failed atomic.Bool
	return objects.WithShortcut(func(id git.ID) []byte {
		if failed.Load() {
			return nil
		}
		file := r.log.derived.openPart(r.Files)
		if file == nil {
			return nil
		}
		defer file.release()
		return packer.SnapshotEntry(file.blocks.Size(), func(dst []byte, offset int64) bool {
			if file.blocks.ReadChecked(ctx, dst, offset) != nil {
				failed.Store(true)
			}
			return !failed.Load()
		}, id)
	})
}

// openPart returns a file that the caller must release, or nil.
func (d *derivedFiles) openPart(files *Files) *partFile {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, named := range d.named {
		if d.part != nil || named.Kind != wal.KindSnapshot || named.Link.Size <= smallFileBytes {
			continue
		}
		if file, err := files.set.blocks.Open(named.Link, nil, files.isShared); err == nil {
			d.part = &partFile{newHolding(file.Release), named.Link.Key, file}
		}
	}
	if d.part != nil {
		d.part.retain()
	}
	return d.part
}
