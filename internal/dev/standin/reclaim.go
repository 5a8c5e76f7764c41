package standin

import (
	"context"
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	reclaimInterval = time.Second
	// The database is compacted when 1/deadShare of it has been deleted, which
	// bounds both the wasted space and the write amplification.
	deadShare = 5
)

// fileName matches the names that fileDraft makes. Any other file in the folder is someone else's.
var fileName = regexp.MustCompile(`^[A-Z2-7]{10}-[1-9][0-9]*$`)

// reclaim gives back the space of deleted objects until ctx ends. Pebble by
// itself compacts only as new writes arrive.
func (d *disk) reclaim(ctx context.Context) {
	if err := d.removeOrphans(ctx); err != nil {
		slog.Warn("cannot remove unused files", "error", err)
	}
	for sleep(ctx, reclaimInterval) {
		if err := d.compactIfSparse(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot compact", "error", err)
		}
	}
}

func (d *disk) compactIfSparse(ctx context.Context) error {
	dead := d.deadBytes.Load()
	if dead == 0 {
		return nil
	}
	first, last := []byte{0}, []byte{0xff}
	size, err := d.db.EstimateDiskUsage(first, last)
	if err != nil || uint64(dead)*deadShare < size {
		return err
	}
	d.deadBytes.Add(-dead)
	return d.db.Compact(ctx, first, last, false)
}

// removeOrphans removes the files that earlier runs made and never stored, or
// dropped and never removed.
func (d *disk) removeOrphans(ctx context.Context) error {
	names, err := d.fs.List(d.filesDir)
	if err != nil {
		return err
	}
	var unused []piece
	for _, name := range names {
		if !fileName.MatchString(name) || strings.HasPrefix(name, d.run) || ctx.Err() != nil {
			continue
		}
		_, closer, err := d.db.Get([]byte(fileSpace + name))
		switch {
		case errors.Is(err, pebble.ErrNotFound):
			unused = append(unused, piece{File: name})
		case err != nil:
			return err
		default:
			_ = closer.Close() // only unpins memory
		}
	}
	// A file may look unused because of a write that is not yet durable.
	d.awaitClaims("")
	d.removeFiles(unused)
	return nil
}
