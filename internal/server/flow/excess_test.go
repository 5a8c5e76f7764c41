package flow

import (
	"context"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
)

func TestRequestsThatOutgrowThePoolStayWithinTheMemoryInSum(t *testing.T) {
	onRig(t, func(r *rig) {
		first := r.hold("a", 1, r.config.MemoryBytes*2/3)[0]
		_, result := r.claim("b", r.config.MemoryBytes/3)
		r.pass(2 * r.pools[excessMemory].patience)
		r.expectResult("a request that does not fit beside the first", result(), errWaiting)
		r.expectResult("the first, which computes", context.Cause(first.ctx), nil)
		first.Release("test")
		r.pass(tickGap)
		r.expectResult("the second, after the first", result(), nil)
	})
}

func TestSlowClientDoesNotKeepTheExcessFromAnotherTenant(t *testing.T) {
	onRig(t, func(r *rig) {
		stall(r.hold("a", 1, r.config.MemoryBytes*2/3)[0])
		r.hold("b", 1, mib)[0].Release("test")
		_, result := r.claim("b", r.config.MemoryBytes/4)
		r.expectResult("a large request, at first", result(), errWaiting)
		r.pass(r.pools[excessMemory].patience + 2*tickGap)
		r.expectResult("a large request, after a wait", result(), nil)
	})
}

func TestRequestsThatGrowInTheExcessDoNotWaitForEachOther(t *testing.T) {
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		onRig(t, func(r *rig) {
			var tickets [2]*Ticket
			var results [2]func() error
			for i := range tickets {
				tickets[i] = r.hold("a", 1, r.config.MemoryBytes/6)[0]
				r.pass(tickGap)
			}
			for _, i := range order {
				results[i] = r.start(func() error { return tickets[i].Reserve("test", r.config.MemoryBytes/2) })
			}
			r.pass(2 * tickGap)
			r.expectResult("the earlier request", results[0](), nil)
			r.expectResult("the later request", results[1](), cost.ErrBusy)
		})
	}
}
