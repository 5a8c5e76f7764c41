package flow

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

func TestSilentBodyGivesItsDiskToAPush(t *testing.T) {
	onRig(t, func(r *rig) {
		r.diskBytes.Store(12 * mib)
		body, silentPush := r.request("a"), r.request("a")
		r.expectResult("a body that waits", body.Reserve(cost.WaitingBody, 1), nil)
		for _, ticket := range []*Ticket{body, silentPush} {
			r.expectResult("half of the disk", ticket.AddDisk(6*mib), nil)
			ticket.traffic.reading.note(0, 6*mib)
			stall(ticket)
		}
		r.expectResult("a push while the body may still be coming", r.request("a").AddDisk(mib), cost.ErrDiskFull)
		r.pass(2 * time.Second)
		r.expectResult("a push once it is silent", r.request("a").AddDisk(6*mib), nil)
		r.expectResult("one that needs a silent push's room", r.request("a").AddDisk(mib), cost.ErrDiskFull)
	})
}
