package sim

import (
	"bytes"
	"context"
	"maps"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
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
	for _, prefix := range []string{repo.DataPrefix(), repo.IndexKey(), repo.NameKey()} {
		for _, o := range must(r.w.bucket.List(ctx, prefix, "", 1<<20)) {
			b.objects[o.Key], _, _ = r.w.bucket.Get(ctx, o.Key, bucket.Absent)
		}
	}
	return b
}

// restore puts a backup back under the servers, exactly, and goes back with it.
func (r *referee) restore(b *backup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx := context.Background()
	r.w.logf("the bucket is restored from position %d to %d", r.index.Position, b.index.Position)
	r.w.count("restored bucket", 1)
	r.putBackAt = r.w.now()
	r.removed = map[string][]byte{}
	r.wasEmptied = b.index.Position == 0
	for _, prefix := range []string{repo.DataPrefix(), repo.IndexKey(), repo.NameKey()} {
		for _, o := range must(r.w.bucket.List(ctx, prefix, "", 1<<20)) {
			if _, isKept := b.objects[o.Key]; !isKept {
				r.removed[o.Key], _, _ = r.w.bucket.Get(ctx, o.Key, bucket.Absent)
			}
			must(0, r.w.bucket.Delete(ctx, o.Key))
			delete(r.stored, o.Key)
		}
	}
	for key, data := range b.objects {
		must(0, r.w.bucket.Put(ctx, key, bytes.NewReader(data), int64(len(data))))
		r.stored[key] = true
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

// heldLocked checks a hold, and calls the operator.
func (r *referee) heldLocked(hold wal.HeldIndex) {
	r.w.count("hold", 1)
	if r.drop == nil && (r.putBackAt == 0 || r.wasResumed) {
		r.w.violation("the repository is held, and has not gone back")
	}
	if len(hold.Index) > 0 && must(wal.DecodeIndex(hold.Index)).Nonce != r.index.Nonce {
		r.w.violation("a hold has lost index %d", r.index.Swaps)
	}
	r.isHeld = true
	r.w.later(r.w.dice("operator").upTo(time.Second), func() { r.endHold(hold) })
}

// endHold resumes the repository. If the backup is older than that, the operator finishes the restore with new servers.
func (r *referee) endHold(hold wal.HeldIndex) {
	ctx, store := context.Background(), r.w.bucket.Client()
	if len(hold.Index) > 0 {
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			return r.watch(call, r.w.now(), apply)
		})
		must(0, bucketcopy.ResumeRepo(ctx, store, repo))
		must(0, store.Delete(ctx, "copy/resumed/"+string(repo))) // It is no leftover of the servers'.
		return
	}
	for _, m := range r.w.machines {
		m.server.Load().restart(func() {})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isHeld = false
	must(0, store.Delete(ctx, repo.IndexKey()))
}

// checkFenced has each server read, so that none has yet to notice the restore.
func (c *client) checkFenced() {
	for _, m := range c.machines {
		_ = c.confirmed(m.server.Load(), func(context.Context, *propose.Proposer, *replica.Snapshot, *moment) error { return nil })
	}
	time.Sleep(recoveryTime)
}

// finishRestore is the operator's answer to [wal.ErrLostIndex]. If the backup is older than the repository, a write
// that was on its way leaves a file of the lost log, and servers rightly begin no other beside that.
func (r *referee) finishRestore() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.wasEmptied {
		r.w.violation("a server says that the index is lost, and it never was")
	}
	ctx := context.Background()
	if r.index.Position == 0 {
		must(0, r.w.bucket.Delete(ctx, repo.NameKey()))
		must(0, r.w.bucket.Delete(ctx, repo.ErasedKey())) // The lost log's, if that was erased. No backup here has it.
	}
	for _, o := range must(r.w.bucket.List(ctx, repo.DataPrefix(), "", 1<<20)) {
		// A young record of the first generation may be about to begin the new log.
		data, _, _ := r.w.bucket.Get(ctx, o.Key, bucket.Absent)
		_, followsLostLog := repo.PlaceOfRecord(data)
		isOldRecord := wal.KindOf(o.Key) == wal.KindRecord && followsLostLog && time.Since(o.Modified) > recoveryTime
		if r.index.Position == 0 && (repo.ShowsIndex(o.Key) || isOldRecord) {
			must(0, r.w.bucket.Delete(ctx, o.Key))
			delete(r.stored, o.Key)
		}
	}
}

// crossesRestoreLocked reports whether a deletion was on its way when the bucket was restored. No server can
// call one back, so the operator must see to it that none lands. docs/recovery.md lists that limit.
func (r *referee) crossesRestoreLocked(sent time.Duration) bool {
	return r.putBackAt > 0 && sent <= r.putBackAt
}

// backUpDuringStorm returns a backup from some time in the next storm, when asked.
func (w *world) backUpDuringStorm() <-chan *backup {
	taken := make(chan *backup, 1)
	d := w.dice("backup")
	w.later(w.storm-d.upTo(w.storm)-time.Millisecond, func() { taken <- w.referee.backUp() })
	return taken
}
