package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// derivedRetryGap is how long requests do without a derived file that could not be read.
	derivedRetryGap = 10 * time.Second
	// A long read of packs of which unpreparedBytes have no graph is reported, once in unpreparedGap.
	unpreparedBytes = 2 << 20
	unpreparedGap   = 10 * time.Minute
)

// ErrNoRoom reports a derived file that this server's disk cannot take.
var ErrNoRoom = blocks.ErrNoDisk

// A DerivedFile is the content of a [wal.Derived], valid until its snapshot is released.
type DerivedFile struct {
	// Bytes matched the link when they arrived, but the disk may have changed them since,
	// or may fail when they are read. So the format must have checksums of its own.
	Bytes []byte
	// Repair is for a reader who has found damage. It reports whether Bytes are right again.
	Repair func() bool
	// IsAsPut tells a copy of a part of Bytes from what another file has at the same place. It is nil if they are in memory.
	IsAsPut func(part []byte, offset int64) bool
	// Used counts a request that has taken part of its answer from the file.
	Used func()
}

// derivedFiles is those of a state's derived files that have been asked for.
type derivedFiles struct {
	mu      sync.Mutex
	named   []wal.Derived
	byKey   map[string]localDerived
	spooled *spooledFile
	part    *partFile
	// toldUnprepared is when OnUnprepared was last called.
	toldUnprepared time.Time
}

// A localDerived is the outcome of reading one.
type localDerived struct {
	wholeFile
	err    error
	failed time.Time
}

// ReadDerived returns one of the snapshot's derived files. A replica reads none until it
// is asked, and then keeps it for as long as the log does. On any error, do without the file.
func (s *Snapshot) ReadDerived(ctx context.Context, d wal.Derived) (DerivedFile, error) {
	r := s.replica
	file, err := r.log.derived.load(ctx, r.Files, d.Link)
	if errors.Is(err, ErrNoRoom) && d.Kind == wal.KindSnapshot {
		if spooled, ok := r.log.derived.loadSpooled(ctx, r.Files, d.Link); ok {
			file, err = spooled, nil
		}
	}
	if err != nil {
		if s.FailedToRead(d) {
			s.tellUnprepared()
		}
		return DerivedFile{}, fmt.Errorf("derived file %s: %w", d.Link.Key, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins = append(s.pins, file.holding)
	return DerivedFile{
		Bytes: file.data, Used: r.set.metrics.derivedUses.WithLabelValues(string(d.Kind)).Inc,
		Repair: func() bool { return file.repair != nil && file.repair() }, IsAsPut: file.isAsPut,
	}, nil
}

// FailedToRead reports whether the last [Snapshot.ReadDerived] of a file found it missing or damaged.
func (s *Snapshot) FailedToRead(d wal.Derived) bool {
	files := &s.replica.log.derived
	files.mu.Lock()
	defer files.mu.Unlock()
	err := files.byKey[d.Link.Key].err
	return err != nil && !errors.Is(err, ErrNoRoom)
}

// NoteLongRead says that a request is going through many commits, or a whole tree with no snapshot pack. If upkeep is unfinished, it is told.
func (s *Snapshot) NoteLongRead() {
	var bytes int64
	for i, p := range s.current.packs.listed {
		// Nothing is known of a repack's output until it is opened, and that nearly always has a graph.
		if listed := s.Packs[i]; !listed.LargeBlobs && !p.file.HasGraph() && (p.file.IsOpen() || !listed.Repacked) {
			bytes += listed.Link.Size
		}
	}
	if bytes >= unpreparedBytes || s.lacksSegments() {
		s.tellUnprepared()
	}
}

// tellUnprepared makes up for a primary that died before it had derived the files, and for a
// file that has gone missing. With no more pushes, nothing else would notice for a long time.
func (s *Snapshot) tellUnprepared() {
	files, config := &s.replica.log.derived, s.replica.set.config
	files.mu.Lock()
	due := config.OnUnprepared != nil && time.Since(files.toldUnprepared) >= unpreparedGap
	if due {
		files.toldUnprepared = time.Now()
	}
	files.mu.Unlock()
	if due {
		config.OnUnprepared(s.Repo)
	}
}

// load returns a file that the caller must release.
func (d *derivedFiles) load(ctx context.Context, files *Files, link bucket.Link) (wholeFile, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch local, known := d.byKey[link.Key]; {
	case known && local.err == nil:
		local.retain()
		return local.wholeFile, nil
	case known && time.Since(local.failed) < derivedRetryGap:
		return wholeFile{}, local.err
	}
	d.mu.Unlock()
	file, err := files.load(ctx, link)
	d.mu.Lock()

	// A failure of storage says nothing of the file.
	lasts := err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) || errors.Is(err, ErrNoRoom)
	if local, known := d.byKey[link.Key]; (known && local.err == nil) || !lasts || !names(d.named, link.Key) {
		return file, err
	}
	if d.byKey == nil {
		d.byKey = map[string]localDerived{}
	}
	if err != nil {
		files.set.config.Log.Info("cannot read a derived file, so some reads cost more", "repo", files.repo, "error", err)
		d.byKey[link.Key] = localDerived{err: err, failed: time.Now()}
		return file, err
	}
	file.retain()
	d.byKey[link.Key] = localDerived{wholeFile: file}
	return file, nil
}

func names(files []wal.Derived, key string) bool {
	return slices.ContainsFunc(files, func(d wal.Derived) bool { return d.Link.Key == key })
}

// keepOnly lets go of the files that the state no longer names.
func (d *derivedFiles) keepOnly(named []wal.Derived) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.named = named
	if d.spooled != nil && !names(named, d.spooled.key) {
		d.dropSpooledLocked()
	}
	if d.part != nil && !names(named, d.part.key) {
		d.part.release()
		d.part = nil
	}
	for key, local := range d.byKey {
		if names(named, key) {
			continue
		}
		delete(d.byKey, key)
		if local.err == nil {
			local.release()
		}
	}
}
