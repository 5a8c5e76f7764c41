package sim

import (
	"context"
	"errors"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// dropsPack has the store forget one push's pack once the faults have stopped, as a rollback between its upload and its swap would.
func (w *world) dropsPack() bool { return w.seed%4 == 2 && w.seed < firstOperatorSeed }

// dropLocked takes a file that has just been written. The referee goes on as if the bucket had it.
func (r *referee) dropLocked(key string) {
	if r.dropsNextPack && strings.HasPrefix(key, repo.DataPrefix()) && wal.KindOf(key) == wal.KindPack {
		r.dropsNextPack, r.dropped = false, key
		must(0, r.w.bucket.Delete(context.Background(), key))
	}
}

// checkDroppedPack fails unless such a push holds the repository, and leaves it whole for the operator who ends the hold.
func (c *client) checkDroppedPack() {
	time.Sleep(recoveryTime) // So upkeep writes no pack meanwhile.
	r, a := c.referee, c.ownPush()
	a.brings = newChange(a.name, randomFile(c.d, 140<<10), a.leansOn).sendingFile()
	a.updates[0].New = a.brings.id
	r.mu.Lock()
	r.dropsNextPack = true
	r.mu.Unlock()
	err := c.push(c.anyServer(c.d), a)
	r.mu.Lock()
	dropped := r.dropped
	r.dropped = ""
	r.mu.Unlock()
	switch {
	case err == nil:
		c.violation("push %s was acknowledged, and the store has dropped its pack", a.name)
	case !errors.Is(replica.CauseOf(err), wal.ErrHeld) || bucket.Look(context.Background(), c.bucket, dropped) != nil:
		c.violation("push %s did not hold the repository and write its pack again: %v", a.name, err)
	}
	c.count("dropped pack", 1)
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
