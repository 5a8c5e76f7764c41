package flow

import (
	"testing"
	"time"
)

// A narrows is a model of a link with a queue, and of the windows of the answers that cross it.
type narrows struct {
	capacity float64
	trip     time.Duration
	segment  int
}

// run returns the last period's wait in the queue, and the bytes a second that then got through.
// The answers begin so far apart, on connections that have seen the link without a queue.
func (n narrows) run(answers int, apart, period time.Duration) (wait time.Duration, total float64) {
	// A send buffer takes more once a third of it is free. The kernel would allow kernelsBytes.
	const inUse, kernelsBytes = 5.0 / 6, 4 << 20
	var windows []window
	var seen []progress
	for at := windowPeriod; at <= period; at += windowPeriod {
		if len(windows) < answers && at > time.Duration(len(windows))*apart {
			windows = append(windows, window{bytes: leastWindowBytes})
			seen = append(seen, progress{segmentBytes: n.segment, shortestTrip: n.trip})
		}
		flying, all := make([]float64, len(windows)), 0.0
		for i, w := range windows {
			if flying[i] = inUse * float64(min(w.bytes, 16*kernelsBytes)); w.bytes == 0 {
				flying[i] = min(kernelsBytes, 2*n.capacity*n.trip.Seconds())
			}
			all += flying[i]
		}
		trip := max(n.trip, time.Duration(all/n.capacity*float64(time.Second)))
		wait, total = trip-n.trip, all/trip.Seconds()
		for i := range windows {
			seen[i].acknowledged += int64(flying[i] / trip.Seconds() * windowPeriod.Seconds())
			seen[i].trip = trip
			windows[i] = windows[i].next(at, seen[i])
		}
	}
	return wait, total
}

func TestWindowsFillALinkAndKeepItsQueueShort(t *testing.T) {
	for _, n := range []narrows{{240e6, 2500 * time.Microsecond, 60000}, {125e6, 200 * time.Microsecond, 1448}, {3125e6, 100 * time.Microsecond, 8948}} {
		for _, answers := range []int{1, 4, 10} {
			if wait, total := n.run(answers, 100*time.Millisecond, 3*time.Second); wait > 10*time.Millisecond || total < 0.99*n.capacity {
				t.Errorf("%d answers on %+v: packets wait %v, and %g bytes a second get through", answers, n, wait, total)
			}
		}
	}
}

func TestWindowOfALoneAnswerOpensAtAnyDistance(t *testing.T) {
	for _, trip := range []time.Duration{50 * time.Microsecond, time.Millisecond, maxNearTrip} {
		n, w, p := narrows{capacity: 3125e6, trip: trip}, window{began: 1, bytes: leastWindowBytes, until: windowHold}, progress{segmentBytes: 1448, shortestTrip: trip}
		// It begins at the least, as after a stall.
		for range 15 {
			p.acknowledged += int64(min(float64(w.bytes)*5/6/trip.Seconds(), n.capacity) * windowPeriod.Seconds())
			w = w.next(w.began+windowPeriod, p)
		}
		if need := n.capacity * trip.Seconds(); float64(w.bytes)*5/6 < need {
			t.Errorf("with a round trip of %v the window is %d, and the link takes %g", trip, w.bytes, need)
		}
	}
}

func TestWindowIsForANearClientThatHasLatelyMetAQueue(t *testing.T) {
	calm := progress{trip: 2 * time.Millisecond, shortestTrip: time.Millisecond}
	queued := progress{trip: 20 * time.Millisecond, shortestTrip: time.Millisecond}
	far := progress{trip: time.Second, shortestTrip: 2 * maxNearTrip, segmentBytes: 1448}
	late := progress{trip: time.Second, shortestTrip: 2 * maxNearTrip, segmentBytes: 8948}
	w := window{began: 1}
	for i, step := range []struct {
		progress
		isBound bool
	}{{calm, false}, {queued, true}, {calm, true}, {calm, false}, {far, false}, {late, true}} {
		w = w.next(w.began+windowHold/2, step.progress)
		if (w.bytes != 0) != step.isBound {
			t.Errorf("after step %d the window is %d", i, w.bytes)
		}
	}
}
