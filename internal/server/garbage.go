package server

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A collection marks the whole heap and scans every request's stack, and it delays everyone meanwhile. By default
// one comes whenever the heap has doubled, which under a flood is a hundred times a second. So beyond that a process
// keeps the garbage of garbageTime, at its recent rate. An idle one keeps no more than it would have.
const garbageTime = 4 * time.Second

// A heapSample is taken after a collection.
type heapSample struct {
	at                        time.Time
	allocatedBytes, liveBytes float64
}

func sampleHeap() heapSample {
	samples := [...]metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples[:])
	live := samples[1].Value.Uint64() + samples[2].Value.Uint64() + samples[3].Value.Uint64()
	return heapSample{at: time.Now(), allocatedBytes: float64(samples[0].Value.Uint64()), liveBytes: float64(live)}
}

// gcPercent returns the GOGC until the next collection.
func (s heapSample) gcPercent(last heapSample, maxExtraBytes int64) int {
	const leastHeapBytes = 4 << 20 // The runtime takes no heap to be smaller.
	extraBytes := (s.allocatedBytes - last.allocatedBytes) * float64(garbageTime) / float64(s.at.Sub(last.at)+1)
	return 100 + int(100*min(extraBytes, float64(maxExtraBytes))/max(s.liveBytes, leastHeapBytes))
}

// paceCollections sets GOGC after each collection from now on.
func paceCollections(last heapSample, maxExtraBytes int64) {
	runtime.AddCleanup(new(*int), func(struct{}) {
		sample := sampleHeap()
		debug.SetGCPercent(sample.gcPercent(last, maxExtraBytes))
		paceCollections(sample, maxExtraBytes)
	}, struct{}{})
}
