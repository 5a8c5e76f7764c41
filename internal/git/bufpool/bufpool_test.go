package bufpool

import (
	"runtime"
	"testing"
)

func TestOnlyAFewValuesOutlastCollections(t *testing.T) {
	var p Pool[int]
	for i := range 2 * keptValues {
		p.Put(new(i + 1))
	}
	runtime.GC()
	runtime.GC()
	for want := keptValues; want >= 0; want-- {
		if got := *p.Get(); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
}
