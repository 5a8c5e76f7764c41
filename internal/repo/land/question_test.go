package land

import (
	"context"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// At level 9 the wait goes on.
func TestQuestionTellsOfACommitThatHasLandedBeneathAnother(t *testing.T) {
	t.Parallel()
	inWorldAt(t, wal.Format9, func(w *world) {
		w.lander.Mark = func(context.Context, *wal.State) (string, error) { return "marker", nil }
		lower := w.keep(files{"lower": "1"}, w.root)
		upper := w.keep(files{"lower": "1", "upper": "1"}, lower)
		w.requireChecks(false)
		ask := func() Result {
			must(w.target.ConfirmHead(w.Context()))
			_, data := w.commit(w.root, "unused", nil)
			return must(w.lander.Do(w.Context(), w.target, Request{
				Change: Change{Branch: git.DefaultBranch, Strategy: Merge, Source: lower}, Pack: data,
				Waits: true, PushedTo: RefPrefix + "main", Grant: &auth.Grant{}, Arrived: time.Now(),
			}))
		}
		if begun, again := ask(), ask(); again.Position != begun.Position || again.NoChange != nil {
			t.Errorf("got %+v, want the wait of %+v", again, begun)
		}
		w.pass(upper)
		w.moveTo(upper)
		if got := ask(); got.NoChange == nil || got.NoChange.LandedAs != lower {
			t.Errorf("got %+v, want that it has landed", got)
		}
	})
}
