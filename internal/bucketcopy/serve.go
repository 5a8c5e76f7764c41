package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// unusedVersion is that of the index which stands for none.
const unusedVersion bucket.Version = "unused"

// A Served is a bucket as servers use it. Unless that began as a copy, or was resumed after a rollback, it changes nothing.
//
// A copy lacks the repositories that were created after it, and their followers still hold positions.
// So where a copy has no index, Served shows that of an empty log which has skipped those.
type Served struct {
	bucket.Bucket
	// unused is that index, or nil.
	unused atomic.Pointer[[]byte]
	// opened is the marker as Open has read it.
	opened atomic.Pointer[storedMarker]
}

type storedMarker struct {
	marker
	// modified is by the store's clock.
	modified time.Time
}

// Unwrap is for [bucket.As].
func (s *Served) Unwrap() any { return s.Bucket }

// Open must be called before a log is read. It writes nothing, so a command can read a copy that is still being kept.
func (s *Served) Open(ctx context.Context) error {
	data, info, err := s.Bucket.Get(ctx, markerKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	m, err := decodeMarker(data)
	if err == nil && m.Floor > 0 {
		s.opened.Store(&storedMarker{m, info.Modified})
		s.unused.Store(new(wal.SkippedTo(m.Floor, 0).Encode()))
	}
	return err
}

// OpenToServe is Open for a server, which must not start on a copy until that has been promoted.
func (s *Served) OpenToServe(ctx context.Context) error {
	if err := s.Open(ctx); err != nil {
		return err
	} else if s.IsUnpromoted() {
		return ErrNotPromoted
	}
	return nil
}

// EndRehearsal lets the bucket's servers post to webhooks.
func (s *Served) EndRehearsal(ctx context.Context) error {
	if !s.IsRehearsal() {
		return nil
	}
	_, err := updateMarker(ctx, s.Bucket, func(m *marker) error {
		m.Rehearsal = false
		return nil
	})
	return cmp.Or(err, s.Open(ctx))
}

// IsRehearsal reports whether the bucket's webhooks are those of another cluster, which may be running.
func (s *Served) IsRehearsal() bool {
	m := s.opened.Load()
	return m != nil && m.Rehearsal
}

// MayPrecedeIndex reports whether a file can be from a pass that never ended. The name that it is under has then lost nothing.
func (s *Served) MayPrecedeIndex(file bucket.Info) bool {
	const slack = time.Minute // AsOf is by the copier's clock.
	m := s.opened.Load()
	return m != nil && !m.Whole && file.Modified.After(m.AsOf.Add(-slack)) && (!m.Claimed || file.Modified.Before(m.modified.Add(slack)))
}

// IsUnpromoted reports whether the bucket is a copy that only a copier may change.
func (s *Served) IsUnpromoted() bool {
	m := s.opened.Load()
	return m != nil && m.isUnusedCopy()
}

// checkWritable allows a copy only the probe, and the mark of a long answer, which an export writes.
func (s *Served) checkWritable(keys ...string) error {
	isData := func(key string) bool { return !bucket.IsProbeKey(key) && !wal.OwnerOf(key).IsMark(key) }
	if s.IsUnpromoted() && slices.ContainsFunc(keys, isData) {
		return ErrNotPromoted
	}
	return nil
}

// Get implements Bucket.
func (s *Served) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := s.Bucket.Get(ctx, key, stored(known), opts...)
	unused := s.unused.Load()
	// A read that is cut off fails with its context's cause, which may be that something else was not found.
	switch {
	case unused == nil, !errors.Is(err, bucket.ErrNotFound), !strings.HasPrefix(key, wal.IndexPrefix):
		return data, info, err
	case ctx.Err() != nil:
		return nil, bucket.Info{}, ctx.Err()
	case known == unusedVersion:
		return nil, bucket.Info{}, bucket.ErrUnchanged
	}
	return *unused, bucket.Info{Key: key, Size: int64(len(*unused)), Version: unusedVersion}, nil
}

// Put implements Bucket.
func (s *Served) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	if err := s.checkWritable(key); err != nil {
		return err
	}
	return s.Bucket.Put(ctx, key, body, size, opts...)
}

// Delete implements Bucket.
func (s *Served) Delete(ctx context.Context, keys ...string) error {
	if err := s.checkWritable(keys...); err != nil {
		return err
	}
	return s.Bucket.Delete(ctx, keys...)
}

// Swap implements Bucket.
func (s *Served) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if err := s.checkWritable(key); err != nil {
		return bucket.Absent, err
	}
	return s.Bucket.Swap(ctx, key, stored(old), body, opts...)
}

func stored(v bucket.Version) bucket.Version {
	if v == unusedVersion {
		return bucket.Absent
	}
	return v
}
