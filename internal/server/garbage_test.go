package server

import (
	"testing"
	"time"
)

func TestRoomForGarbageFollowsTheRateOfAllocation(t *testing.T) {
	const liveBytes, maxExtraBytes = 100e6, 1e9
	for perSecond, want := range map[float64]int{0: 100, 10e3: 100, 50.1e6: 300, 5e9: 1100} {
		last := heapSample{at: time.Unix(0, 0), allocatedBytes: 7e9}
		sample := heapSample{at: time.Unix(2, 0), allocatedBytes: last.allocatedBytes + 2*perSecond, liveBytes: liveBytes}
		if got := sample.gcPercent(last, maxExtraBytes); got != want {
			t.Errorf("at %g bytes a second GOGC is %d, want %d", perSecond, got, want)
		}
	}
}
