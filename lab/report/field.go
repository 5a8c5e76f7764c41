package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// A generator that adds over limitMillis to one request in a hundred has
	// moved the p99 by more than a tenth of the reference floor.
	limitMillis = 10
	// A machine is full in a second in which its processors are so busy.
	fullShare = 0.95
)

// A Generator is how one load machine fared.
type Generator struct {
	Shard int `json:"shard"`
	Cores int `json:"cores"`
	// These are of the whole machine, second by second.
	PeakBusy     float64 `json:"peak_busy"`
	FullSeconds  int     `json:"full_seconds"`
	PeakReceived float64 `json:"peak_received_bytes"`
	// Waits counts the answers that waited for the generator's memory.
	Waits int64 `json:"waits"`
	// LagMillis and ProbeMillis are the p99 of its Lag and its Probe.
	LagMillis   float64 `json:"lag_p99_ms"`
	ProbeMillis float64 `json:"probe_p99_ms"`
}

// Observe counts a second in which the processors were so busy, and so many
// bytes came in.
func (g *Generator) Observe(busy, received float64) {
	g.PeakBusy, g.PeakReceived = max(g.PeakBusy, busy), max(g.PeakReceived, received)
	if busy >= fullShare {
		g.FullSeconds++
	}
}

// Limit returns what kept this machine from measuring only the servers:
// "generator", "link" or nothing.
func (g Generator) Limit() (what, why string) {
	switch {
	case g.FullSeconds > 0:
		return "generator", fmt.Sprintf("its machine had no processor to spare for %d s", g.FullSeconds)
	case g.LagMillis > limitMillis:
		return "generator", fmt.Sprintf("it began requests %.0f ms late at p99", g.LagMillis)
	case g.Waits > 0:
		return "generator", fmt.Sprintf("%d clones waited for its memory", g.Waits)
	case g.ProbeMillis > limitMillis:
		return "link", fmt.Sprintf("even the quickest server took %.0f ms at p99 to answer a probe", g.ProbeMillis)
	}
	return "", ""
}

// limits returns the limits of all load machines as one word.
func (r *Result) limits() string {
	var all []string
	for _, g := range r.Generators {
		if what, _ := g.Limit(); what != "" && !slices.Contains(all, what) {
			all = append(all, what)
		}
	}
	slices.Sort(all)
	if all == nil {
		return "none"
	}
	return strings.Join(all, ",")
}

func (r *Result) printGenerators(w io.Writer) {
	for _, g := range r.Generators {
		fmt.Fprintf(w, "machine %-2d %.0f%% of %d cores in its busiest second, and %.0f MB received\n", g.Shard, 100*g.PeakBusy, g.Cores, g.PeakReceived/1e6)
		if what, why := g.Limit(); what != "" {
			fmt.Fprintf(w, "LIMIT      the %s of shard %d, so the servers may be better than shown: %s\n", what, g.Shard, why)
		}
	}
}

// An Event is something that happened to the cluster during the run.
type Event struct {
	Name      string  `json:"name"`
	AtSeconds float64 `json:"at_seconds"`
	Outcome   string  `json:"outcome"`
}

// printEvent compares the small loops that fell due before the event with those
// after, which include the interval before it, as some of those were under way.
// Large loops are too few for a p99 of each interval.
func (r *Result) printEvent(w io.Writer) {
	if r.Event == nil {
		return
	}
	var before, after Histogram
	lastBad := r.Event.AtSeconds
	for i, interval := range r.Timeline {
		loops, end := interval.Latency.Of(SmallLoop), float64(i+1)*r.IntervalSeconds
		if end+r.IntervalSeconds <= r.Event.AtSeconds {
			before.Merge(loops)
			continue
		}
		after.Merge(loops)
		if loops.Failed > 0 || loops.Millis(0.99) > 2*before.Millis(0.99) {
			lastBad = end
		}
	}
	fmt.Fprintf(w, "event      %s at %.0f s; %s\n", r.Event.Name, r.Event.AtSeconds, r.Event.Outcome)
	fmt.Fprintf(w, "           the small loops' p99 was %s ms before it and %s ms after; ", number(before.Millis(0.99)), number(after.Millis(0.99)))
	if lastBad >= r.Seconds {
		fmt.Fprintln(w, "it was not normal again when the run ended")
	} else {
		fmt.Fprintf(w, "from %.0f s after it, none failed and each interval's p99 was within twice the earlier\n", lastBad-r.Event.AtSeconds)
	}
}

func (r *Result) printLateUploads(w io.Writer) {
	if sizes := slices.Sorted(slices.Values(r.LateUploads)); len(sizes) > 0 {
		fmt.Fprintf(w, "late       %d pushes from an old depth-1 clone uploaded %d KiB at the median, and %d KiB at most\n",
			len(sizes), sizes[len(sizes)/2]>>10, sizes[len(sizes)-1]>>10)
	}
}
