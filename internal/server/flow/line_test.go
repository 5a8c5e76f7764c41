package flow

import (
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

func TestLineForMemoryRefusesNobodyWhileItMoves(t *testing.T) {
	for _, account := range []func(int) string{
		func(int) string { return "a" },
		func(n int) string { return fmt.Sprint("a/", n) },
	} {
		onRig(t, func(r *rig) {
			p := r.pools[largeMemory]
			p.capacity, p.maxWait = 20*mib, 2*time.Second
			line := append(r.hold(account(0), 1, 10*mib), r.hold(account(1), 1, 10*mib)...)
			var results []func() error
			for n := range 10 {
				ticket, result := r.claim(account(2+n), 10*mib)
				line, results = append(line, ticket), append(results, result)
			}
			for n := range 9 {
				r.pass(p.maxWait * 9 / 10)
				r.expectResult("the next in line, before its turn", results[n](), errWaiting)
				end(line[n])
				r.pass(tickGap)
				r.expectResult("the next in line", results[n](), nil)
			}
			r.pass(p.maxWait)
			r.expectResult("the last, once the line has stopped", results[9](), cost.ErrBusy)
		})
	}
}

func TestLaterClaimsDoNotProlongAWaitForMemory(t *testing.T) {
	onRig(t, func(r *rig) {
		p := r.pools[largeMemory]
		p.capacity, p.maxWait = 100*mib, 2*time.Second
		r.hold("a", 1, 35*mib)
		r.hold("b", 1, 35*mib)
		small := r.hold("c", 1, 30*mib)[0]
		_, result := r.claim("a", 35*mib)
		for range 4 {
			next, passed := r.claim("c", 30*mib)
			end(small)
			r.pass(p.maxWait / 4)
			r.expectResult("a later claim", passed(), nil)
			small = next
		}
		r.expectResult("the claim that they passed", result(), cost.ErrBusy)
	})
}
