package bucketcopy

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// unusedVersion is that of the index which stands for none.
const unusedVersion bucket.Version = "unused"

// A Served is a bucket as servers use it. Unless that began as a copy, it changes nothing.
//
// A copy lacks the repositories that were created after it, and their followers still hold positions.
// So where a copy has no index, Served shows that of an empty log which has skipped those.
type Served struct {
	bucket.Bucket
	// unused is that index, or nil.
	unused  atomic.Pointer[[]byte]
	claimed atomic.Bool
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
		s.claimed.Store(m.Claimed)
	}
	return err
}

// Claim is Open for a server. It ends all copying to the bucket, for good. With isReal it ends a rehearsal too.
func (s *Served) Claim(ctx context.Context, log *slog.Logger, isReal bool) error {
	if err := s.Open(ctx); err != nil {
		return err
	}
	if wasUnclaimed := s.isUnclaimed(); wasUnclaimed || (isReal && s.IsRehearsal()) {
		m, err := s.claim(ctx, isReal)
		switch {
		case err != nil:
			return err
		case !wasUnclaimed:
		case m.AsOf.IsZero():
			log.Warn("starting on a copy that has had no complete pass, so it may lack any repository")
		default:
			log.Warn("starting on a copy; later changes to its source may be missing", "as_of", m.AsOf)
		}
		if err := s.Open(ctx); err != nil { // The floor may have risen, and all servers need the same.
			return err
		}
	}
	if s.IsRehearsal() {
		log.Warn("this is a copy of a copy, so it is taken for a rehearsal and posts to no webhook; " +
			"if it replaces the real cluster, restart its servers with --not-a-rehearsal")
	}
	return nil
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

func (s *Served) isUnclaimed() bool { return s.unused.Load() != nil && !s.claimed.Load() }

func (s *Served) claim(ctx context.Context, isReal bool) (marker, error) {
	m, err := updateMarker(ctx, s.Bucket, func(m *marker) error {
		m.Claimed = true
		m.Rehearsal = m.Rehearsal && !isReal
		return nil
	})
	s.claimed.CompareAndSwap(false, err == nil)
	return m, err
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

// Swap implements Bucket. A change claims the copy, or the next pass would undo it.
// The mark of a long answer is no change: an export writes some.
func (s *Served) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if s.isUnclaimed() && !bucket.IsProbeKey(key) && !wal.OwnerOf(key).IsMark(key) {
		if _, err := s.claim(ctx, false); err != nil {
			return bucket.Absent, err
		}
	}
	return s.Bucket.Swap(ctx, key, stored(old), body, opts...)
}

func stored(v bucket.Version) bucket.Version {
	if v == unusedVersion {
		return bucket.Absent
	}
	return v
}
