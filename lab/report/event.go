package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// An Event is something that happened to the cluster during the run.
type Event struct {
	Name      string  `json:"name"`
	AtSeconds float64 `json:"at_seconds"`
	Outcome   string  `json:"outcome"`
	// Phases follow each other, and last PhaseSeconds each. An event that takes as
	// long as it takes has none.
	Phases       []string `json:"phases,omitempty"`
	PhaseSeconds float64  `json:"phase_seconds,omitempty"`
	// SlowClones is how many were being read from the average server when the event
	// ended. Those that were refused cost no memory, and must not lower the share of each.
	SlowClones float64 `json:"slow_clones,omitempty"`
	// Overload says that the phases are multiples of the load.
	Overload bool `json:"overload,omitempty"`
}

// merged returns the event with another shard's clients. Either may be nil.
func (e *Event) merged(other *Event) *Event {
	if e == nil || other == nil {
		return cmp.Or(e, other)
	}
	both := *e
	both.SlowClones += other.SlowClones
	both.Outcome = strings.Trim(e.Outcome+"; "+other.Outcome, "; ")
	return &both
}

func (e *Event) endSeconds() float64 { return e.AtSeconds + float64(len(e.Phases))*e.PhaseSeconds }

// A phase is a part of the timeline, merged.
type phase struct {
	Interval
	name    string
	seconds float64
}

func (p phase) goodput() float64 { return float64(p.Loops) / p.seconds }

// between merges the intervals that begin from one time and before another.
func (r *Result) between(name string, from, to float64) phase {
	p := phase{name: name}
	for i, interval := range r.Timeline {
		if at := float64(i) * r.IntervalSeconds; at >= from && at < to {
			p.merge(interval)
			p.seconds += r.IntervalSeconds
		}
	}
	return p
}

// phases returns the time before the event, its phases, and the time after. The
// interval just before it is left to what follows, as some of its loops were under way.
func (r *Result) phases() []phase {
	e := r.Event
	all, from := []phase{r.between("before", 0, e.AtSeconds-r.IntervalSeconds)}, e.AtSeconds-r.IntervalSeconds
	for i, name := range e.Phases {
		from = e.AtSeconds + float64(i+1)*e.PhaseSeconds
		all = append(all, r.between(name, from-e.PhaseSeconds, from))
	}
	return append(all, r.between("after", from, math.Inf(1)))
}

// SmallLoops leaves out those that went through the victim of a fault.
func (i *Interval) SmallLoops() *Histogram {
	return cmp.Or(i.Latency[OthersSmall], i.Latency.Of(SmallLoop))
}

// printEvent judges by the small loops. Large ones are too few for a p99 of each interval.
func (r *Result) printEvent(w io.Writer) {
	if r.Event == nil {
		return
	}
	e, phases := r.Event, r.phases()
	before, last, after := phases[0], phases[len(phases)-2], phases[len(phases)-1]
	fmt.Fprintf(w, "event      %s at %.0f s; %s\n", e.Name, e.AtSeconds, e.Outcome)
	r.printPhases(w, phases)
	if len(e.Phases) > 0 {
		fmt.Fprintf(w, "           the loop's p99 while %s was %.2f times that before\n", last.name, last.Latency.Millis(Loop, 0.99)/before.Latency.Millis(Loop, 0.99))
	}
	if rise := last.memoryRise(before); e.SlowClones > 0 && len(last.AnonBytes) > 0 {
		fmt.Fprintf(w, "           the worst server's memory rose by %d MiB, which is %.0f KiB for each of its %.0f slow clones\n", rise/mebibyte, float64(rise>>10)/e.SlowClones, e.SlowClones)
	}
	if e.Overload {
		r.printGoodput(w, phases)
	}
	usual, lastBad := before.Latency.Millis(SmallLoop, 0.99), e.endSeconds()
	var spans [][2]float64
	for i, interval := range r.Timeline {
		if loops := interval.SmallLoops(); loops.Failed > 0 || loops.Millis(0.99) > 2*usual {
			from, to := float64(i)*r.IntervalSeconds, float64(i+1)*r.IntervalSeconds
			if len(spans) == 0 || spans[len(spans)-1][1] != from {
				spans = append(spans, [2]float64{from})
			}
			spans[len(spans)-1][1] = to
			lastBad = max(lastBad, to)
		}
	}
	if spans != nil {
		fmt.Fprintf(w, "           small loops failed, or their p99 was over twice the earlier, in these spans of seconds: %v\n", spans)
	}
	fmt.Fprintf(w, "           the small loops' p99 was %s ms before it and %s ms after; ", number(usual), number(after.SmallLoops().Millis(0.99)))
	if lastBad >= r.Seconds {
		fmt.Fprintln(w, "it was not normal again when the run ended")
	} else {
		fmt.Fprintf(w, "from %.0f s after it, none failed and each interval's p99 was within twice the earlier\n", lastBad-e.endSeconds())
	}
}

func (r *Result) printPhases(w io.Writer, phases []phase) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tseconds\tloops done/s\tloop p99\tsmall p99\tclone p99\tits first byte p50\tp99\tfailed\tpeak RssAnon MiB\t")
	for _, p := range phases {
		if p.seconds > 0 {
			l := p.Latency
			fmt.Fprintf(table, "%s\t%.0f\t%.1f\t%s\t%s\t%s\t%s\t%s\t%d\t%s\t\n", p.name, p.seconds, p.goodput(),
				number(l.Millis(Loop, 0.99)), number(p.SmallLoops().Millis(0.99)), number(l.Millis(Shallow, 0.99)),
				number(l.Millis(FirstByte, 0.5)), number(l.Millis(FirstByte, 0.99)), failedRequests(l), number(p.peakMiB()))
		}
	}
	_ = table.Flush()
}

func (r *Result) printGoodput(w io.Writer, phases []phase) {
	last, peak := phases[len(phases)-2], 0.0
	for _, p := range phases[:len(phases)-1] {
		if p.seconds > 0 {
			peak = max(peak, p.goodput())
		}
	}
	fmt.Fprintf(w, "goodput    %.1f loops a second while %s, which is %.0f%% of the best phase's; in each interval:", last.goodput(), last.name, 100*last.goodput()/peak)
	for _, interval := range r.Timeline {
		fmt.Fprintf(w, " %.0f", float64(interval.Loops)/r.IntervalSeconds)
	}
	fmt.Fprintln(w)
}

// peakMiB returns the most memory that any server had, or NaN if that is not known.
func (i Interval) peakMiB() float64 {
	if len(i.AnonBytes) == 0 {
		return math.NaN()
	}
	return float64(slices.Max(i.AnonBytes)) / mebibyte
}

// memoryRise returns the most by which a server's peak exceeds its earlier one.
func (p phase) memoryRise(earlier phase) (rise int64) {
	for server := range min(len(p.AnonBytes), len(earlier.AnonBytes)) {
		rise = max(rise, p.AnonBytes[server]-earlier.AnonBytes[server])
	}
	return rise
}
