package land

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPanicOfAWaitingLandingLeavesItWaiting(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		wait := wal.Wait{Source: "refs/heads/topic", Branch: git.DefaultBranch, Order: must(cbor.Marshal(storedOrder{Strategy: Merge}))}
		wait.Commit = w.push(wait.Source, "topic")
		w.log(wal.Entry{Since: w.state().Position, BeginWait: &wal.BeginWait{Wait: wait, Marker: "marker"}})
		w.lander.Ended = func(context.Context, *auth.Grant, []auth.Signer, time.Time) (string, error) { panic("a bug") }
		if err := w.lander.LandReady(w.Context(), uploadedTo); !errors.Is(err, guard.ErrBug) || !w.state().HasReadyLandings() {
			t.Errorf("got %v; want an internal error, and the landing still waiting", err)
		}
	})
}
