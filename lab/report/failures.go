package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// shownWrites of the store's slowest are printed.
const shownWrites = 5

// partsOfOthers are the kinds that count some of another kind's requests again.
var partsOfOthers = []Kind{Loop, SmallLoop, LargeLoop, LateLoop, OthersLoop, OthersSmall, OthersPush, GitLoop, FirstByte, FullFirstByte}

func failedRequests(latency Histograms[Kind]) (failed int64) {
	for kind, h := range latency {
		if !slices.Contains(partsOfOthers, kind) {
			failed += h.Failed
		}
	}
	return failed
}

// Failed counts the failures of every cause.
func (r *Result) Failed() (failed int64) {
	for _, f := range r.Failures {
		failed += f.Count
	}
	return failed
}

// verdict says what failed. The loop's p99 does not: it can be normal while every
// clone is refused.
func (r *Result) verdict() string {
	if r.Failed() == 0 {
		return "nothing failed"
	}
	var kinds []string
	for _, kind := range kindOrder {
		if h := r.Latency[kind]; h != nil && h.Failed > 0 && !slices.Contains(partsOfOthers, kind) {
			kinds = append(kinds, fmt.Sprintf("%s %d of %d", kind, h.Failed, h.Count()))
		}
	}
	if others := r.Failed() - failedRequests(r.Latency); others > 0 {
		kinds = append(kinds, fmt.Sprintf("%d while warming up, in the event or in the final check", others))
	}
	if excused := r.Failures[ThroughVictim].Count; excused > 0 {
		kinds = append(kinds, fmt.Sprintf("and all but %d went through a victim", r.Failed()-excused))
	}
	return fmt.Sprintf("%d FAILED, %d of them with wrong answers: %s", r.Failed(), r.Failures[WrongAnswer].Count, strings.Join(kinds, ", "))
}

// A StoreWrite is the slowest write that the stand-in store made in some second.
type StoreWrite struct {
	// AtSeconds is when it began, from the start of measuring.
	AtSeconds float64 `json:"at_seconds"`
	Op        string  `json:"op"`
	Key       string  `json:"key"`
	Bytes     int64   `json:"bytes"`
	// Took leaves out the upload. Disk is a part of it.
	Took time.Duration `json:"took_ns"`
	Disk time.Duration `json:"disk_ns"`
}

// printStalls sets the slowest push beside the store's slowest writes.
func (r *Result) printStalls(w io.Writer) {
	if len(r.StoreWrites) == 0 {
		return
	}
	at, longest := 0.0, time.Duration(0)
	for i, interval := range r.Timeline {
		if h := interval.Latency[Push]; h != nil && h.Longest > longest {
			at, longest = float64(i)*r.IntervalSeconds, h.Longest
		}
	}
	fmt.Fprintf(w, "stalls     the slowest push took %d ms, and was due at %.0f s. The store's slowest writes, one a second at most:\n", longest.Milliseconds(), at)
	slowest := slices.SortedFunc(slices.Values(r.StoreWrites), func(a, b StoreWrite) int { return cmp.Compare(b.Took, a.Took) })
	for _, s := range slowest[:min(len(slowest), shownWrites)] {
		fmt.Fprintf(w, "           %d ms at %.1f s, %d ms of it the disk's: %s of %d bytes to %s\n", s.Took.Milliseconds(), s.AtSeconds, s.Disk.Milliseconds(), s.Op, s.Bytes, s.Key)
	}
}

// PrintVersusQuiet compares the small loops' p99 under a load with that under the same
// load without clones and unusual reads, by the medians of their runs.
func PrintVersusQuiet(w io.Writer, loaded, quiet []*Result) {
	var failed int64
	median := func(results []*Result) float64 {
		var all []float64
		for _, r := range results {
			all = append(all, r.Latency.Millis(SmallLoop, 0.99))
			failed += r.Failed()
		}
		slices.Sort(all)
		return (all[(len(all)-1)/2] + all[len(all)/2]) / 2
	}
	with, without := median(loaded), median(quiet)
	fmt.Fprintf(w, "\ntarget=%s failed=%d runs=%d small_p99_ms=%s quiet_small_p99_ms=%s ratio=%.2f\n",
		loaded[0].Label, failed, len(loaded), number(with), number(without), with/without)
}
