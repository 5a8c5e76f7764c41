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

func (r *Result) printLateUploads(w io.Writer) {
	if sizes := slices.Sorted(slices.Values(r.LateUploads)); len(sizes) > 0 {
		fmt.Fprintf(w, "late       %d pushes from an old depth-1 clone uploaded %d KiB at the median, and %d KiB at most\n",
			len(sizes), sizes[len(sizes)/2]>>10, sizes[len(sizes)-1]>>10)
	}
}

func (r *Result) printClones(w io.Writer) {
	if alone := r.Latency[AloneClone]; alone != nil {
		p99 := r.Latency.Millis(Shallow, 0.99)
		fmt.Fprintf(w, "clones     the p99 at depth 1 was %s ms: %.2f times the slowest of %d alone, and %.2f times their median\n",
			number(p99), p99/alone.Millis(1), alone.Count(), p99/alone.Millis(0.5))
	}
}
