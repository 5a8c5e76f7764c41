package testcluster

import (
	"sync"
	"time"
)

const (
	// The stopwatch looks at the clock every stopwatchTick. A gap of over stallAfter between two looks is a
	// stall of the whole machine or a jump of its clock, which no server can help.
	stopwatchTick = 20 * time.Millisecond
	stallAfter    = time.Second
)

// stalled returns how long this process has stood still since the first call.
func stalled() time.Duration { return watchForStalls()() }

var watchForStalls = sync.OnceValue(func() func() time.Duration {
	var (
		mu    sync.Mutex
		total time.Duration
		last  = time.Now()
	)
	look := func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		if gap := now.Sub(last); gap > stallAfter {
			total += gap
		}
		last = now
		return total
	}
	go func() {
		for range time.Tick(stopwatchTick) {
			look()
		}
	}()
	return look
})

// Stopwatch returns a function that says for how long the machine has run since this call.
func Stopwatch() func() time.Duration {
	before, begun := stalled(), time.Now()
	return func() time.Duration {
		passed := time.Since(begun)
		return passed - (stalled() - before)
	}
}
