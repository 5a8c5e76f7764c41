package maintain

import (
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestForkThatOutlastsARestoreHasItsKey(t *testing.T) {
	for later := 1; later <= 3; later++ {
		for n, reached := 0, true; reached && !t.Failed(); n++ {
			inWorld(t, func(w *world) {
				s := w.start()
				s.push("main", git.ID{}, adding(blob(1, 100)))
				putBack := s.putBackAt(n, later)
				err := s.tryFork(s.Context(), child, s.state().Born)
				reached = putBack()
				if err == nil && must(ForkedThrough(s.Context(), s.client, s.repo)) == 0 {
					t.Errorf("%d writes from write %d were undone: the fork exists, and no key says how far it sees", later, n)
				}
			})
		}
	}
}
