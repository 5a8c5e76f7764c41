package flow

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
)

// Buffers that have grown, or a proxy's, take megabytes at once and then nothing until much of that has been read.
func TestSteadyReaderBehindLargeBuffersIsNotCutOff(t *testing.T) {
	const bufferBytes, bytesPerSecond = 2 * mib, 5000
	onSite(t, func(s *site) {
		response, err := http.ReadResponse(s.begin("write=9000000").in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		for range 3 {
			if _, err := io.CopyN(io.Discard, response.Body, bufferBytes); err != nil {
				t.Fatal(err)
			}
			s.pass(bufferBytes * time.Second / bytesPerSecond)
			s.expectOpen(1)
		}
		s.pass(maxSavedTime + StallTime - bufferBytes*time.Second/bytesPerSecond)
		s.expectOpen(0)
	})
}

func TestReaderThatHasStoppedGivesWayToItsOwnersOtherTokens(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[largeMemory].capacity = 30 * mib
		stopped, slow, packing := r.hold("a/1", 1, 10*mib)[0], r.hold("a/2", 1, 10*mib)[0], r.hold("a/3", 1, 10*mib)[0]
		block := func(t *Ticket) func(int) {
			resume, _ := t.awaitClient(&t.traffic.sending, func(time.Time) error { return nil })
			return resume
		}
		stall(packing)
		resume := block(slow)
		r.pass(time.Second)
		block(stopped)
		r.pass(StallTime / 2)
		resume(1)
		block(slow)
		_, result := r.claim("a/4", 10*mib)
		r.pass(StallTime / 4)
		r.expectResult("the claim, at first", result(), errWaiting)
		r.pass(StallTime/4 + 2*tickGap)
		if result() != nil || !wasCut(stopped) || countCut(slow, packing) > 0 {
			t.Errorf("want only the reader that has taken nothing for a minute to be cut; the claim got %v", result())
		}
	})
}

func TestReaderThatHasStoppedIsSoonCutOff(t *testing.T) {
	var errRest error
	onSite(t, func(s *site) {
		response, err := http.ReadResponse(s.begin("write=9000000").in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if _, err := io.CopyN(io.Discard, response.Body, 2*mib); err != nil {
			t.Fatal(err)
		}
		s.pass(maxSavedTime)
		_, errRest = io.Copy(io.Discard, response.Body)
	})
	knownbug.ShowsIf(t, "stopped-reader-holds-a-drain", errRest == nil, "its answer is still running after ten minutes")
}

func TestTicksAreSeldomUntilSomeoneWaits(t *testing.T) {
	onRig(t, func(r *rig) {
		var ticks atomic.Int64
		r.heap.read = func() (int64, uint64) { ticks.Add(1); return 0, 0 }
		a := r.request("a")
		for range 300 {
			a.Work(0)
			a.Pause()
			r.pass(time.Millisecond)
		}
		if got := ticks.Load(); got > 10 {
			t.Errorf("%d ticks in 300 ms of short turns, want 10 at most", got)
		}
		r.pass(time.Second)
		a.Work(0)
		begun := time.Now()
		r.request("b").Work(0)
		if took, lease := time.Since(begun), r.queues[processors].lease; took > lease+tickGap {
			t.Errorf("it waited for %v behind a turn of %v", took, lease)
		}
	})
}
