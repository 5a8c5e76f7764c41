package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// A drop is a file that the store forgets once the faults have stopped, as a rollback between its write and its swap would.
type drop struct {
	kind wal.Kind
	// written has the files of that kind. A swap that loses may leave one unlinked, so key is the first that the log names.
	// It goes as the swap that links it lands, or at its write if that has landed already.
	written []string
	key     string
	isGone  bool
	data    []byte
}

// dropsFile reports the kind of file, if the schedule has a drop.
func (w *world) dropsFile() (wal.Kind, bool) {
	if w.seed%4 == 2 {
		return wal.KindPack, w.seed < firstOperatorSeed
	}
	return wal.KindRecord, w.seed%4 == 3 && w.seed < firstOperatorSeed
}

// dropLocked follows each write and swap. The referee goes on as if the bucket had the file.
func (r *referee) dropLocked(written string) {
	d := r.drop
	if d == nil || d.isGone {
		return
	}
	if strings.HasPrefix(written, repo.DataPrefix()) && wal.KindOf(written) == d.kind {
		d.written = append(d.written, written)
	}
	if i := slices.IndexFunc(d.written, func(key string) bool { return r.named[key] }); i >= 0 {
		d.key, d.isGone = d.written[i], true
		d.data, _, _ = r.w.bucket.Get(context.Background(), d.key, bucket.Absent)
		must(0, r.w.bucket.Delete(context.Background(), d.key))
	}
}

// checkDropped fails unless such a push holds the repository, and leaves it whole for the operator who ends the hold.
// One whose record is dropped may be acknowledged, since the index has the same bytes.
func (c *client) checkDropped(kind wal.Kind) {
	time.Sleep(recoveryTime) // So upkeep writes no such file meanwhile.
	r, a, d := c.referee, c.ownPush(), &drop{kind: kind}
	if kind == wal.KindPack {
		a.brings = newChange(a.name, randomFile(c.d, 140<<10), a.leansOn).sendingFile()
		a.updates[0].New = a.brings.id
	}
	r.mu.Lock()
	r.drop = d
	r.mu.Unlock()
	err := c.push(c.anyServer(c.d), a)
	r.mu.Lock()
	// The operator can end the hold before the receiver has read it. A resumed log has no earlier verdicts.
	missedHold := r.wasResumed && errors.Is(err, propose.ErrForgotten)
	r.mu.Unlock()
	if kind == wal.KindRecord {
		time.Sleep(calmTime)
	}
	r.mu.Lock()
	wasHeld := r.isHeld || r.wasResumed
	r.drop = nil
	r.mu.Unlock()
	switch isBack := bucket.Look(context.Background(), c.bucket, d.key) == nil; {
	case kind == wal.KindPack && err == nil:
		c.violation("push %s was acknowledged, and the store has dropped its pack", a.name)
	case !wasHeld || !isBack || (err != nil && !missedHold && !errors.Is(replica.CauseOf(err), wal.ErrHeld)):
		c.violation("the store has dropped the %s of push %s; held: %v, written again: %v, answer: %v", kind, a.name, wasHeld, isBack, err)
	}
	c.count("dropped "+string(kind), 1)
	time.Sleep(recoveryTime)
}

// repairLocked puts back a file that the restore removed, and that a commit which was under way has linked even so. It reports
// whether the file is such a one. No server can prevent that, and docs/guarantees.md says so.
func (r *referee) repairLocked(key string) bool {
	data, wasRemoved := r.removed[key]
	if wasRemoved {
		delete(r.removed, key)
		must(bucket.Write(context.Background(), r.w.bucket, key, data))
		r.stored[key] = true
		r.w.count("commit across a restore", 1)
	}
	return wasRemoved
}
