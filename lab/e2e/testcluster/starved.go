package testcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	starvationTick = time.Second
	// longestWait ends a wait whatever was lost. The queueing of a busy loop, or of another test, is lost too.
	longestWait = 10 * waitTimeout
)

// Starved returns a function that says how much time this process and those below it have lost since this
// call, because they had work and no processor, or stood still. Time in which they wait for anything
// else is not lost. Only Linux tells of processors.
func Starved() func() time.Duration {
	total := watchForStarvation()
	before := total.Load() + int64(stalled())
	return func() time.Duration { return time.Duration(total.Load()-before) + stalled() }
}

var watchForStarvation = sync.OnceValue(func() *atomic.Int64 {
	total := new(atomic.Int64)
	go func() {
		var last map[string]threadTimes
		ran := Stopwatch()
		for tick := time.Tick(starvationTick); ; <-tick {
			threads := map[string]threadTimes{}
			readThreads(strconv.Itoa(os.Getpid()), threads)
			if last != nil {
				total.Add(int64(lost(last, threads, ran())))
			}
			last, ran = threads, Stopwatch()
		}
	}()
	return total
})

// threadTimes is how long a thread has had a processor, and how long it has queued for one.
type threadTimes struct{ ran, queued time.Duration }

// readThreads adds those of a process and of all below it. What ends meanwhile is left out.
func readThreads(pid string, threads map[string]threadTimes) {
	dirs, _ := filepath.Glob("/proc/" + pid + "/task/*")
	for _, dir := range dirs {
		var times threadTimes
		text, _ := os.ReadFile(dir + "/schedstat")
		if _, err := fmt.Sscan(string(text), &times.ran, &times.queued); err == nil {
			threads[dir] = times
		}
		children, _ := os.ReadFile(dir + "/children")
		for child := range strings.FieldsSeq(string(children)) {
			readThreads(child, threads)
		}
	}
}

// lost returns the share of queueing in that part of the time passed in which there was work.
func lost(before, after map[string]threadTimes, passed time.Duration) time.Duration {
	var ran, queued time.Duration
	for thread, times := range after {
		ran += max(0, times.ran-before[thread].ran)
		queued += max(0, times.queued-before[thread].queued)
	}
	return time.Duration(float64(min(passed, ran+queued)) * float64(queued) / float64(max(1, ran+queued)))
}

// patience returns a function that says whether a wait that begins now has used up waitTimeout.
// Time that is [Starved] does not count, so a slow machine is allowed as much work as a fast one.
func patience() (over func() bool) {
	begun, starved := time.Now(), Starved()
	return func() bool { return isOver(time.Since(begun), starved()) }
}

func isOver(passed, lost time.Duration) bool {
	return passed-lost > waitTimeout || passed > longestWait
}

var errHangs = fmt.Errorf("gave up after %v, not counting what the machine withheld, or after %v in all", waitTimeout, longestWait)

// withPatience returns a context that ends when [patience] does.
func withPatience(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	over := patience()
	go func() {
		for tick := time.Tick(starvationTick); !over(); {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
		}
		cancel(errHangs)
	}()
	return ctx, func() { cancel(nil) }
}
