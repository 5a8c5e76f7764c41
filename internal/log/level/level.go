// Package level keeps a bucket's format level: the newest format that its servers may write.
//
// This build writes formats 8 to 10. Below level 10 it shares a bucket with servers of earlier releases, which are upgraded
// one at a time, and can go back, until an operator raises the level. A bucket below level 8 is outdated: it can be read as
// it is, and is raised before the first write, once its older servers have stopped. A new bucket begins at the newest level.
package level

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// key holds the level in decimal. A bucket without it is at [legacy.Unraised].
	key = "format/level"
	// watchGap is how often a server that could write a newer format looks whether it may.
	watchGap = 2 * time.Second
)

// signsOfUse has the prefixes under which a server, a command or a copier of any build writes first.
var signsOfUse = []string{wal.IndexPrefix, "keys/", "copy/"}

var errOnlyRead = errors.New("start a server of this build on it")

// A Level is a server's knowledge of the bucket's. It may lag, which only puts the new format off.
type Level struct {
	// CheckNoneOlder fails while a server of an earlier release may be running. Without it, an outdated bucket is only read.
	CheckNoneOlder func(context.Context) error

	bucket bucket.Bucket
	format atomic.Uint32
	// unused says that the bucket was new when it was last read, so that format is not stored yet.
	unused atomic.Bool
}

// Open reads a bucket's level, and fails if this build cannot work at it. It writes nothing.
func Open(ctx context.Context, b bucket.Bucket) (*Level, error) {
	l := &Level{bucket: b}
	_, err := l.read(ctx)
	return l, err
}

// Format returns the newest that may be written, after [Level.BeforeWrite]. A nil Level is that of a new bucket.
func (l *Level) Format() wal.Format {
	if l == nil || l.Outdated() {
		return wal.NewestFormat
	}
	return l.Stored()
}

// Stored returns the bucket's level as it was last read.
func (l *Level) Stored() wal.Format { return wal.Format(l.format.Load()) }

// Outdated reports whether that is too low for this build to write at.
func (l *Level) Outdated() bool { return l.Stored() < wal.Format8 }

// Unused reports whether no server or command had written to the bucket when it was last read.
func (l *Level) Unused() bool { return l.unused.Load() }

// Begin stores the level of a new bucket. It must come before any other write that shows the bucket to be in use.
func (l *Level) Begin(ctx context.Context) error {
	for l != nil && l.unused.Load() {
		if _, err := l.read(ctx); err != nil || !l.unused.Load() {
			return err
		}
		if err := l.write(ctx, bucket.Absent, wal.NewestFormat); err != nil {
			return err
		}
	}
	return nil
}

// BeforeWrite is [Level.Begin], and also raises an outdated bucket to the newest level.
func (l *Level) BeforeWrite(ctx context.Context) error {
	if err := l.Begin(ctx); err != nil || l == nil || !l.Outdated() {
		return err
	}
	err := errOnlyRead
	if l.CheckNoneOlder != nil {
		err = l.CheckNoneOlder(ctx)
	}
	if err != nil {
		return fmt.Errorf("the bucket's format level is %d, and must be raised before this build writes there: %w", l.Stored(), err)
	}
	return l.Raise(ctx, wal.NewestFormat)
}

// Reread fails if the level has been raised beyond this build.
func (l *Level) Reread(ctx context.Context) error {
	_, _, err := l.stored(ctx)
	return err
}

func (l *Level) read(ctx context.Context) (bucket.Version, error) {
	format, version, err := l.stored(ctx)
	unused := false
	if err == nil && version == bucket.Absent {
		if unused, err = l.isUnused(ctx); err == nil && !unused {
			format, version, err = l.stored(ctx) // Its first user may have begun it meanwhile.
		}
	}
	if err != nil {
		return "", fmt.Errorf("read %s: %w", key, err)
	}
	if unused {
		format = wal.NewestFormat
	}
	l.format.Store(uint32(format))
	l.unused.Store(unused)
	return version, nil
}

func (l *Level) stored(ctx context.Context) (wal.Format, bucket.Version, error) {
	data, info, err := l.bucket.Get(ctx, key, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return legacy.Unraised, bucket.Absent, nil
	} else if err != nil {
		return 0, "", err
	}
	format, err := parse(data)
	return format, info.Version, err
}

func (l *Level) isUnused(ctx context.Context) (bool, error) {
	for _, prefix := range signsOfUse {
		if keys, err := l.bucket.List(ctx, prefix, "", 1); err != nil || len(keys) > 0 {
			return false, err
		}
	}
	return true, nil
}

// write does not say whether it won. The next read does.
func (l *Level) write(ctx context.Context, old bucket.Version, to wal.Format) error {
	if _, err := l.bucket.Swap(ctx, key, old, fmt.Appendln(nil, to)); err != nil && !errors.Is(err, bucket.ErrConflict) {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// Raise makes the bucket's level at least to. Every server must be able to read that format.
// A new bucket can be given level 8 or 9, so that an earlier release can share it.
func (l *Level) Raise(ctx context.Context, to wal.Format) error {
	for {
		version, err := l.read(ctx)
		switch used := !l.unused.Load(); {
		case err != nil:
			return err
		case to > wal.NewestFormat:
			return fmt.Errorf("this build knows formats only up to %d", wal.NewestFormat)
		case used && to <= legacy.Unraised && to < l.Stored(): // No bucket is ever raised to that.
			return fmt.Errorf("the format level is %d, and cannot be lowered", l.Stored())
		case used && to <= l.Stored():
			return nil
		case to < wal.Format8:
			return fmt.Errorf("this build writes no format below %d; give the level %d", wal.Format8, wal.NewestFormat)
		}
		if err := l.write(ctx, version, to); err != nil {
			return err
		}
	}
}

// CatchUp takes up a raise that [Level.Watch] has yet to see.
func (l *Level) CatchUp(ctx context.Context) error {
	if l == nil || l.Format() == wal.NewestFormat {
		return nil
	}
	format, _, err := l.stored(ctx)
	if err == nil && format > l.Format() {
		l.format.Store(uint32(format))
	}
	return err
}

// Watch follows the bucket's level until ctx ends, or it is this build's newest. It says that an older one should be raised.
func (l *Level) Watch(ctx context.Context, log *slog.Logger) {
	if l.Format() < wal.NewestFormat {
		log.Warn(fmt.Sprintf("the bucket's format level is %d, so the rules of format %d do not bind yet; once every server "+
			"runs this build, run: kedge bucket format BUCKET-URL %[2]d", l.Format(), wal.NewestFormat))
	}
	for said := false; l.Format() < wal.NewestFormat && clock.Sleep(ctx, watchGap); {
		format, _, err := l.stored(ctx)
		if err == nil && format > l.Format() {
			l.format.Store(uint32(format))
			log.Info("the bucket's format level has been raised", "to", format)
		} else if err != nil && !said && ctx.Err() == nil && !errors.Is(err, bucket.ErrUnavailable) {
			log.Error("the bucket's format level cannot be followed", "key", key, "error", err)
			said = true
		}
	}
}
