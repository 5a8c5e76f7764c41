package flow

import (
	"fmt"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
)

// The heap is a replica's that has fallen behind, so no cut frees it.
func TestFullHeapCutsOffNoPushThatAwaitsItsVerdict(t *testing.T) {
	var cut int
	onRig(t, func(r *rig) {
		var pushes []*Ticket
		for range 4 {
			push, err := r.push("acme/agents", ContinuesPush)
			r.expectResult("a push", err, nil)
			r.expectResult("its work", compute(push, 2*slice, new(atomic.Int64)), nil)
			push.Pause()
			if !push.mayAwaitVerdict() {
				t.Error("the push is not taken to await its verdict")
			}
			pushes = append(pushes, push)
		}
		r.collect(6)
		cut = countCut(pushes...)
	})
	knownbug.ShowsIf(t, "overload-cuts-off-logged-pushes", cut > 0, fmt.Sprint(cut, " of 4 were cut off"))
}
