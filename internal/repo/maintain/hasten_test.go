package maintain

import (
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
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
