package replica

import (
	"context"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
)

// A spooledFile is a snapshot pack in a temporary file, since the cache had no room for it. Without one,
// a depth-1 clone gathers its files from all over the history, and on such a cache reads that many times.
type spooledFile struct {
	key string
	// done is closed once whole is set, under derivedFiles.mu. That stays zero after a failure.
	done    chan struct{}
	whole   wholeFile
	damaged atomic.Bool
}

// loadSpooled returns a file that the caller must release.
func (d *derivedFiles) loadSpooled(ctx context.Context, files *Files, link bucket.Link) (_ wholeFile, ok bool) {
	ctx, done := bucket.Wait(ctx, files.set.config.Bucket)
	defer done()
	d.mu.Lock()
	if s := d.spooled; s != nil && s.damaged.Load() {
		d.dropSpooledLocked()
	}
	isFirst := d.spooled == nil && names(d.named, link.Key)
	if isFirst {
		d.spooled = &spooledFile{key: link.Key, done: make(chan struct{})}
	}
	s := d.spooled
	d.mu.Unlock()
	if s == nil || s.key != link.Key {
		return wholeFile{}, false
	}
	if isFirst {
		d.fill(s, files, link)
	}
	select {
	case <-s.done:
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.spooled != s || s.whole.holding == nil {
		return wholeFile{}, false
	}
	s.whole.retain()
	return s.whole, true
}

// fill goes on if its request ends, since others may be waiting.
func (d *derivedFiles) fill(s *spooledFile, files *Files, link bucket.Link) {
	defer close(s.done)
	whole, err := files.spool(files.set.ctx, link, &s.damaged)
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.spooled == s && err == nil:
		s.whole = whole
	case d.spooled == s:
		d.spooled = nil
	case err == nil:
		whole.release()
	}
}

func (d *derivedFiles) dropSpooledLocked() {
	if d.spooled.whole.holding != nil {
		d.spooled.whole.release()
	}
	d.spooled = nil
}

// spool copies the bytes of a link to a temporary file, within [Config.SpoolBytes].
func (f *Files) spool(ctx context.Context, link bucket.Link, damaged *atomic.Bool) (whole wholeFile, err error) {
	space := scratch.NewSpaceFor(ctx, f.set.config.Cache.TempDir, 2*link.Size)
	room := newHolding(func() {
		space.Close()
		f.set.spooledBytes.Add(-link.Size)
	})
	defer room.release()
	if f.set.spooledBytes.Add(link.Size) > f.set.config.SpoolBytes {
		return wholeFile{}, ErrNoRoom
	}
	file, err := f.set.blocks.Open(link, nil, f.isShared)
	if err != nil {
		return wholeFile{}, err
	}
	defer file.Release()
	spool, buffer := space.Spool(), make([]byte, bucket.ChunkBytes)
	for err == nil && spool.Len() < link.Size {
		part := buffer[:min(bucket.ChunkBytes, link.Size-spool.Len())]
		if err = file.ReadChecked(ctx, part, spool.Len()); err == nil {
			_, err = spool.Write(part)
		}
	}
	if err == nil {
		whole.data, err = spool.Finish()
	}
	if err != nil {
		return wholeFile{}, err
	}
	check := spool.Checker()
	whole.isAsPut = func(part []byte, offset int64) bool { return check(part, int(offset)) }
	whole.repair = func() bool {
		err := f.mendSpool(ctx, spool, link)
		f.set.config.Log.Warn("local file is damaged", "repo", f.repo, "repaired", err == nil, "error", err)
		damaged.Store(err != nil) // The next request then makes another copy.
		return err == nil
	}
	room.retain()
	whole.holding = room
	return whole, nil
}

func (f *Files) mendSpool(ctx context.Context, spool *scratch.Spool, link bucket.Link) error {
	file, err := f.set.blocks.Open(link, nil, f.isShared)
	if err != nil {
		return err
	}
	defer file.Release()
	return spool.Mend(func(dst []byte, offset int64) error { return file.ReadChecked(ctx, dst, offset) })
}
