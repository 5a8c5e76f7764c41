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
	mu    sync.Mutex
	named []wal.Derived
	byKey map[string]localDerived
	// toldUnprepared is when OnUnprepared was last called.
	toldUnprepared time.Time
}

// A localDerived is the outcome of reading one. If it is read by blocks, it may have both a file and an error.
type localDerived struct {
	wholeFile
	err    error
	failed time.Time
}

// ReadDerived returns one of the snapshot's derived files, but for the [SnapshotPack]. A replica reads none until it
// is asked, and then keeps it for as long as the log does. On any error, do without the file.
func (s *Snapshot) ReadDerived(ctx context.Context, d wal.Derived) (DerivedFile, error) {
	file, err := s.openDerived(ctx, d, (*Files).load)
	if err != nil {
		return DerivedFile{}, err
	}
	return DerivedFile{
		Bytes: file.data, Used: s.replica.set.metrics.derivedUses.WithLabelValues(string(d.Kind)).Inc,
		Repair: func() bool { return file.repair != nil && file.repair() }, IsAsPut: file.isAsPut,
	}, nil
}

// An opener returns a file that the caller must release. All files of one kind have the same one.
type opener func(*Files, context.Context, bucket.Link) (wholeFile, error)

func (s *Snapshot) openDerived(ctx context.Context, d wal.Derived, open opener) (wholeFile, error) {
	file, err := s.replica.log.derived.load(ctx, s.replica.Files, d.Link, open)
	if err != nil {
		if s.FailedToRead(d) {
			s.tellUnprepared()
		}
		return wholeFile{}, fmt.Errorf("derived file %s: %w", d.Link.Key, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins = append(s.pins, file.holding)
	return file, nil
}

// FailedToRead reports whether a read of a file has found it missing or damaged.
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
func (d *derivedFiles) load(ctx context.Context, files *Files, link bucket.Link, open opener) (wholeFile, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch local := d.byKey[link.Key]; {
	case local.err != nil && time.Since(local.failed) < derivedRetryGap:
		return wholeFile{}, local.err
	case local.holding != nil:
		local.retain()
		return local.wholeFile, nil
	}
	d.mu.Unlock()
	file, err := open(files, ctx, link)
	d.mu.Lock()

	lasts := err == nil || isFaultOfFile(err) || errors.Is(err, ErrNoRoom)
	if d.byKey[link.Key].holding != nil || !lasts || !names(d.named, link.Key) {
		return file, err
	}
	if d.byKey == nil {
		d.byKey = map[string]localDerived{}
	}
	if err != nil {
		files.logUnreadable(err)
		d.byKey[link.Key] = localDerived{err: err, failed: time.Now()}
		return file, err
	}
	file.retain()
	d.byKey[link.Key] = localDerived{wholeFile: file}
	return file, nil
}

// isFaultOfFile tells that from a failure of storage, which says nothing of the file.
func isFaultOfFile(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch)
}

func (f *Files) logUnreadable(err error) {
	f.set.config.Log.Info("cannot read a derived file, so some reads cost more", "repo", f.repo, "error", err)
}

func names(files []wal.Derived, key string) bool {
	return slices.ContainsFunc(files, func(d wal.Derived) bool { return d.Link.Key == key })
}

// keepOnly lets go of the files that the state no longer names.
func (d *derivedFiles) keepOnly(named []wal.Derived) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.named = named
	for key, local := range d.byKey {
		if names(named, key) {
			continue
		}
		delete(d.byKey, key)
		if local.holding != nil {
			local.release()
		}
	}
}
