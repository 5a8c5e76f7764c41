package sim

import (
	"bytes"
	"context"
	"maps"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A backup is the bucket at one instant, and what the referee knew then.
type backup struct {
	objects    map[string][]byte
	index      *wal.Index
	manifest   *wal.Manifest
	now        *moment
	heldUntil  heldUntil
	recoveries recoveries
}

func (r *referee) backUp() *backup {
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx := context.Background()
	b := &backup{objects: map[string][]byte{}, index: r.index, manifest: r.manifest, now: r.now, heldUntil: maps.Clone(r.heldUntil)}
	b.recoveries = r.clone()
	for _, prefix := range []string{repo.DataPrefix(), repo.IndexKey()} {
		for _, o := range must(r.w.bucket.List(ctx, prefix, "", 1<<20)) {
			b.objects[o.Key], _, _ = r.w.bucket.Get(ctx, o.Key, bucket.Absent)
		}
	}
	return b
}

// restore puts a backup's objects back under the servers, and goes back with it.
func (r *referee) restore(b *backup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx := context.Background()
	r.w.logf("the bucket is restored from position %d to %d", r.index.Position, b.index.Position)
	r.w.count("restored bucket", 1)
	r.undeletable, r.undeletableUntil = map[string]bool{}, r.w.now()+recoveryTime
	if err := r.w.bucket.Delete(ctx, repo.IndexKey()); err != nil {
		panic(err)
	}
	maps.Copy(b.objects, r.deleted)
	for key, data := range b.objects {
		must(0, r.w.bucket.Put(ctx, key, bytes.NewReader(data), int64(len(data))))
		r.stored[key] = true
	}
	for key := range r.stored {
		r.undeletable[key] = !r.named[key]
	}
	r.index, r.manifest, r.now, r.heldUntil, r.rejected = b.index, b.manifest, b.now, b.heldUntil, nil
	maps.DeleteFunc(r.moments, func(p wal.Position, _ *moment) bool { return p > b.index.Position })
	for _, a := range r.attempts {
		// Its entry may be in a marker, and may have another verdict in this log.
		a.acceptedAt, a.refusedAt, a.denied, a.beforeRestore = 0, 0, false, true
	}
	r.recoveries = b.recoveries
	clear(r.drafted)
	r.checkNamesLocked(ctx)
}

// An undeleter plays the operator's part in a restore that overlaps a collection. No
// server can call back a deletion that is on its way, or tell that a file which it
// has just written was swept by a log that is now abandoned. So the operator puts
// back what the abandoned log deletes. docs/backup.md lists that limit.
type undeleter struct {
	deleted map[string][]byte
	// undeletable is what was garbage at the restore. Its deletion is undone for a while.
	undeletable      map[string]bool
	undeletableUntil time.Duration
}

func (r *referee) mayDeleteLocked(key string) bool {
	if r.undeletable != nil {
		return !r.undeletable[key] || r.w.now() > r.undeletableUntil
	}
	if data, _, err := r.w.bucket.Get(context.Background(), key, bucket.Absent); err == nil && strings.HasPrefix(key, wal.DataPrefix) {
		r.deleted[key] = data
	}
	return true
}

// backUpDuringStorm returns a backup from some time in the next storm, when asked.
func (w *world) backUpDuringStorm() <-chan *backup {
	taken := make(chan *backup, 1)
	d := w.dice("backup")
	w.later(w.storm-d.upTo(w.storm)-time.Millisecond, func() { taken <- w.referee.backUp() })
	return taken
}
