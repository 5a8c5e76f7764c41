package torture

import (
	"fmt"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const stallTick = 10 * time.Millisecond

// watchStalls measures how long this process goes without running, until the
// returned function is called. That excuses nothing, but tells a reader whether
// to look for a slow request's cause in Kedge or in an overloaded machine.
func watchStalls() (stop func() string) {
	done, result := make(chan struct{}), make(chan string)
	go func() {
		var longest time.Duration
		var from history.Time
		for last := history.Now(); ; {
			select {
			case <-done:
				result <- fmt.Sprintf("the checker itself was stalled for at most %v, from %v", longest.Round(time.Millisecond), from)
				return
			case <-time.After(stallTick):
			}
			now := history.Now()
			if stall := now.Sub(last) - stallTick; stall > longest {
				longest, from = stall, last
			}
			last = now
		}
	}()
	return func() string { close(done); return <-result }
}
