package maintain

import (
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
)

func TestForkWithAMarkedMembershipIsSound(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		member := s.fork(child).state().Descent.Pins[0].Key()
		must(bucket.Write(w.Context(), w.bucket, member, []byte("leaving"))) // As if it had been put back just then.
		w.checkFork(child, main)
		s.destroy()
		w.checkFork(child, main)
		must(0, w.bucket.Delete(w.Context(), member))
		if _, err := s.Verify(w.Context(), child, nil); err == nil {
			t.Error("verify passes a fork whose membership is gone")
		}
	})
}

func TestUndeletedForkThatHadLostItsPinOutlivesItsParent(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		fork, main := w.forkWithPin(true)
		fork.deleteRepository()
		must(0, fork.undelete(fork.state().Log.Deleted, child))
		s := w.start()
		w.outliveDeletion()
		s.on("acme/first").gc()
		s.destroy()
		s = w.start().on(child)
		if _, err := s.Verify(w.Context(), child, nil); err != nil {
			t.Error(err)
		}
		w.checkFork(child, s.push("main", main, adding(blob(3, 10), main)))
	})
}
