package flow

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

func TestHeapWatchRemembersWhomItHasCutOff(t *testing.T) {
	onRig(t, func(r *rig) {
		innocent := r.worked("innocent", 1, 10*time.Millisecond)
		r.worked("greedy", 1, 50*time.Millisecond)
		for range 3 {
			r.collect(6) // The greedy request is slow to let go.
		}
		if countCut(innocent...) > 0 {
			t.Error("the innocent paid for a request that had been cut off")
		}
	})
}

func TestHeapWatchFindsAFloodThatHasNotComputedAndHoldsItBack(t *testing.T) {
	onRig(t, func(r *rig) {
		innocent := r.worked("innocent", 1, 20*time.Millisecond)
		greedy := r.hold("greedy", 2*manyCuts, suspectBytes)
		r.collect(6)
		if countCut(innocent...) > 0 || countCut(greedy...) != manyCuts {
			t.Errorf("it cut off %d of the innocent's and %d of the flood", countCut(innocent...), countCut(greedy...))
		}
		start := func(account string) error { return r.request(account).begin(Starts, 0) }
		r.expectResult("a new request of the flood", start("greedy"), cost.ErrBusy)
		r.expectResult("one of another account", start("other"), nil)
		r.collect(1)
		r.expectResult("the flood's, once the heap is small", start("greedy"), nil)
	})
}

func TestHeapWatchSparesSlowClientsAndFindsASecondCulprit(t *testing.T) {
	onRig(t, func(r *rig) {
		var slow []*Ticket
		for n := range 40 {
			slow = append(slow, r.request("clones"))
			stall(slow[n])
		}
		r.pass(2 * time.Second)
		first, second := r.worked("first", 1, 80*time.Millisecond), r.worked("second", 1, 30*time.Millisecond)
		_, before := readHeap()
		for range 3 {
			r.collect(6)
		}
		if countCut(first[0], second[0]) != 2 || countCut(slow...) > 0 {
			t.Errorf("it cut off %d of the two culprits, and %d slow clients", countCut(first[0], second[0]), countCut(slow...))
		}
		if _, after := readHeap(); after == before {
			t.Error("it did not collect, so the heap would look full until something else did")
		}
	})
}
