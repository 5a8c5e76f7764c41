package maintain

import (
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// Left alone, the parent would fold once in ten seconds. The forks come after the third.
func TestForksOfABusyParentHaveItFoldedSooner(t *testing.T) {
	const pushes = 300
	for forks, wantFolded := range map[int]bool{1: false, 24: true} {
		inWorld(t, func(w *world) {
			s := w.startTending()
			for i := range pushes {
				s.push(fmt.Sprint("branch", i), git.ID{}, adding(blob(i, 10)))
				time.Sleep(10 * time.Millisecond)
			}
			for i := range forks {
				s.fork(nthFork(i))
			}
			main := s.push("main", git.ID{}, adding(blob(pushes, 10)))
			time.Sleep(2 * urgentGap)
			fork := s.fork(child).state()
			if folded := len(fork.Packs)+fork.Refs.Changes() < 10; folded != wantFolded {
				t.Errorf("after %d forks, the next has %d packs and %d changed refs", forks, len(fork.Packs), fork.Refs.Changes())
			}
			w.checkFork(child, main)
		})
	}
}

func TestForkThatNeedsACheckpointDoesNotWaitOutTheRound(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		main := s.pushMany(git.ID{}, 0, dueEntries+1)
		time.Sleep(urgentGap)
		var updates []wal.Update
		for i := range 4 * urgentEntries {
			updates = append(updates, wal.Update{Name: fmt.Sprint("refs/tags/", i), New: main})
		}
		s.with(func(c *propose.Proposer, _ *replica.Snapshot) {
			must(push.Do(w.Context(), c, push.Request{Updates: updates}))
		})
		forked := make(chan error, 1)
		go func() { forked <- s.tryFork(w.Context(), child, s.state().Born) }()
		pushes := 0
		for ; len(forked) == 0; pushes++ {
			s.push(fmt.Sprint("branch", pushes), git.ID{}, change{id: main})
			time.Sleep(roundGap / 500)
		}
		if err := <-forked; err != nil || pushes > 200 {
			t.Errorf("the fork gave %v after %d of a round's 500 pushes", err, pushes)
		}
	})
}

func TestReplicaOfAForkIsDroppedOnlyIfItHasInheritedMuch(t *testing.T) {
	for packs, wantDropped := range map[int]bool{1: false, 40: true} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.pushMany(git.ID{}, 0, packs)
			s.fork(child)
			r := s.replicas.Open(child)
			s.replicas.DropIfHeavy(child)
			if r.Context().Err() != nil {
				t.Error("a replica was dropped while it was open")
			}
			r.Close()
			time.Sleep(time.Minute)
			s.replicas.DropIfHeavy(child)
			if dropped := r.Context().Err() != nil; dropped != wantDropped {
				t.Errorf("with %d packs, dropped is %v", packs, dropped)
			}
		})
	}
}
