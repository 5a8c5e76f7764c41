package maintain

import (
	"testing"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
)

// forkWithPin makes a fork that has pushed. To lose its pin, the parent is put back to before it, with no pins.
func (w *world) forkWithPin(lost bool) (fork *server, main git.ID) {
	parent := w.start()
	main = parent.pushWithLFS(1)
	parent.gc()
	main = parent.push("main", main, adding(blob(4, 10), main)) // Its pack is inside a record.
	parent.round()
	parent.fork("acme/first")
	restore := parent.backUp()
	fork = parent.fork(child)
	fork.push("other", git.ID{}, adding(blob(2, 10), main))
	if lost {
		for _, o := range must(bucket.ListAll(w.Context(), w.bucket, testRepo.PinPrefix())) {
			must(0, w.bucket.Delete(w.Context(), o.Key))
		}
		restore()
		parent.push("main", main, adding(blob(5, 1<<20), main))
		parent.gc() // Only the first fork keeps what it has replaced, so no new pin can.
	}
	parent.on("acme/first").log(wal.Entry{Delete: &wal.Delete{}})
	return fork, main
}

// checkOutlivesParent purges the first ancestor, and then reads a repository, and a fork that outlives it in turn.
func (w *world) checkOutlivesParent(name wal.Repo, main git.ID) {
	w.Helper()
	s := w.start()
	w.outliveRetention()
	s.on("acme/first").gc()
	s.destroy()
	w.start().on(name).with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		if err := read(snap.Objects(w.Context()), main); err != nil {
			w.Fatal(err)
		}
	})
	s.on(name).fork("acme/last")
	s.on(name).destroy()
	w.checkForkWithLFS("acme/last", main, 1)
}

// The administrator repeats a request that got no answer, and may be told that the repository exists.
func TestUndeleteThatIsCutOffLosesNothing(t *testing.T) {
	longest.Test(t)
	long(t)
	for story, c := range map[string]struct {
		name           wal.Repo
		lost, thenPush bool
	}{
		"pinned":                {name: child},
		"pin lost":              {name: child, lost: true},
		"pin lost, new name":    {name: grandchild, lost: true},
		"pin lost, then a push": {name: child, lost: true, thenPush: true},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				fork, main := w.forkWithPin(c.lost)
				fork.log(wal.Entry{Delete: &wal.Delete{}})
				deleted, victim := fork.state().Log.Deleted, w.start()
				from, to := accesstest.Admin(victim.replicas, child, ""), accesstest.Admin(victim.replicas, c.name, "")
				_, killed := victim.Forks.Undelete(victim.killAt(n), from, to, deleted, nil)
				from.Close()
				to.Close()
				if err := w.start().on(child).undelete(deleted, c.name); err != nil && err.Error() != wal.Exists.String() {
					w.Fatal(err)
				}
				if c.thenPush {
					main = w.start().on(c.name).push("main", main, adding(blob(3, 10), main))
				}
				w.checkOutlivesParent(c.name, main)
				return killed != nil
			})
		})
	}
}

func TestForkOfAForkWithNoPinThatIsCutOffLosesNothing(t *testing.T) {
	longest.Test(t)
	long(t)
	atEveryStep(t, func(w *world, n int) bool {
		fork, main := w.forkWithPin(true)
		born, victim := fork.state().Born, w.start().on(child)
		killed := victim.tryFork(victim.killAt(n), grandchild, born)
		if err := w.start().on(child).tryFork(w.Context(), grandchild, born); err != nil && err.Error() != wal.Exists.String() {
			w.Fatal(err)
		}
		w.checkOutlivesParent(grandchild, main)
		return killed != nil
	})
}
