// Package level keeps a bucket's format level: the newest format that its servers may write.
//
// A new build can read a newer format than it finds, but goes on writing the bucket's. So servers
// are upgraded one at a time, and can go back, until an operator raises the level.
package level

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// key holds the level in decimal. A bucket without it is at [wal.Format5].
	key = "format/level"
	// watchGap is how often a server that could write a newer format looks whether it may.
	watchGap = 2 * time.Second
)

// A Level is a server's knowledge of the bucket's. It may lag, which only puts the new format off.
type Level struct {
	bucket bucket.Bucket
	format atomic.Uint32
}

// Open reads a bucket's level, and fails if this build cannot work at it. It writes nothing.
func Open(ctx context.Context, b bucket.Bucket) (*Level, error) {
	l := &Level{bucket: b}
	_, err := l.read(ctx)
	return l, err
}

// Format returns the newest that may be written. A nil Level is that of a bucket which has never been raised.
func (l *Level) Format() wal.Format {
	if l == nil {
		return wal.Format5
	}
	return wal.Format(l.format.Load())
}

func (l *Level) read(ctx context.Context) (bucket.Version, error) {
	data, info, err := l.bucket.Get(ctx, key, bucket.Absent)
	format := uint64(wal.Format5)
	if err == nil {
		format, err = strconv.ParseUint(strings.TrimSpace(string(data)), 10, 8)
	}
	switch {
	case err != nil && !errors.Is(err, bucket.ErrNotFound):
		return "", fmt.Errorf("read %s: %w", key, err)
	case format > uint64(wal.NewestFormat):
		return "", fmt.Errorf("%w: the bucket's format level is %d, and this build knows only %d; upgrade it", wal.ErrVersion, format, wal.NewestFormat)
	}
	l.format.Store(uint32(format))
	return info.Version, nil
}

// Raise sets the bucket's level. Every server must be able to read that format.
func (l *Level) Raise(ctx context.Context, to wal.Format) error {
	for {
		version, err := l.read(ctx)
		switch {
		case err != nil || to == l.Format():
			return err
		case to < l.Format():
			return fmt.Errorf("the format level is %d, and cannot be lowered", l.Format())
		case to > wal.NewestFormat:
			return fmt.Errorf("this build knows formats only up to %d", wal.NewestFormat)
		}
		if _, err := l.bucket.Swap(ctx, key, version, fmt.Appendln(nil, to)); err != nil && !errors.Is(err, bucket.ErrConflict) {
			return fmt.Errorf("write %s: %w", key, err)
		}
	}
}

// Watch follows the bucket's level until ctx ends, or this build has no newer format of index to write.
// A purge reads the level for itself.
func (l *Level) Watch(ctx context.Context) {
	for l.Format().OfIndex() < wal.NewestFormat.OfIndex() && clock.Sleep(ctx, watchGap) {
		_, _ = l.read(ctx) // The next look will do.
	}
}
