package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// maxTimelinePoints keeps a long run's plot legible: steps are merged to fit.
const maxTimelinePoints = 180

// AgainstLoad charts runs at different rates of pushes.
func AgainstLoad(results []*Result) []Chart {
	const x = "pushes offered a second"
	offered := func(r *Result) float64 { return r.OfferedPushes }
	return []Chart{
		loopAgainst(results, x, offered),
		{Title: "Pushes acknowledged a second", X: x, Lines: byLabel(results, "", offered, func(r *Result) float64 { return r.rate(Push) })},
	}
}

// AgainstServers charts runs on clusters of different sizes.
func AgainstServers(results []*Result) []Chart {
	servers := func(r *Result) float64 { return float64(r.Servers) }
	reads := func(r *Result) float64 {
		return r.rate(Fetch) + r.rate(FetchByID) + r.rate(Shallow) + r.rate(Blobless) + r.rate(FullClone)
	}
	return []Chart{
		loopAgainst(results, "servers", servers),
		{Title: "Reads answered a second", X: "servers", Lines: byLabel(results, "", servers, reads)},
	}
}

func loopAgainst(results []*Result, name string, x func(*Result) float64) Chart {
	quantile := func(q float64) func(*Result) float64 {
		return func(r *Result) float64 { return r.Latency.Millis(Loop, q) }
	}
	return Chart{
		Title: "Loop latency, ms", X: name, Log: true, Floor: results[0].FloorMillis,
		Lines: slices.Concat(byLabel(results, " p99", x, quantile(0.99)), byLabel(results, " p50", x, quantile(0.5))),
	}
}

// byLabel makes a line of the results that share a label.
func byLabel(results []*Result, suffix string, x, y func(*Result) float64) []Line {
	var lines []Line
	for _, r := range results {
		i := slices.IndexFunc(lines, func(l Line) bool { return l.Name == r.Label+suffix })
		if i < 0 {
			i, lines = len(lines), append(lines, Line{Name: r.Label + suffix})
		}
		lines[i].Points = append(lines[i].Points, Point{x(r), y(r)})
	}
	for _, line := range lines {
		slices.SortStableFunc(line.Points, func(a, b Point) int { return cmp.Compare(a.X, b.X) })
	}
	return lines
}

// LatencyOverTime charts one run, by when its loops fell due.
func LatencyOverTime(r *Result) []Chart {
	quantile := func(name string, kind Kind, q float64) Line {
		return r.overTime(name, func(i Interval, _ float64) float64 { return i.Latency.Millis(kind, q) })
	}
	lines := []Line{quantile("p99", Loop, 0.99), quantile("p50", Loop, 0.5)}
	if r.Latency[OthersLoop] != nil {
		lines = append(lines, quantile("p99, other servers", OthersLoop, 0.99))
	}
	succeeded := r.overTime("succeeded", func(i Interval, seconds float64) float64 {
		loops := i.Latency.Of(Loop)
		return float64(loops.Count()-loops.Failed) / seconds
	})
	failed := r.overTime("failed", func(i Interval, seconds float64) float64 { return float64(i.Latency.Of(Loop).Failed) / seconds })
	cpu := r.overTime("all servers", func(i Interval, seconds float64) float64 { return i.Usage.CPUSeconds / seconds })
	return []Chart{
		{Title: fmt.Sprintf("Loop latency of %s, ms", r.Label), X: "seconds", Log: true, Floor: r.FloorMillis, Lines: lines},
		{Title: "Loops a second", X: "seconds", Lines: []Line{succeeded, failed}},
		{Title: "CPU, cores", X: "seconds", Lines: []Line{cpu}},
	}
}

// GrowthOverTime charts what must level off in a long run.
func GrowthOverTime(r *Result) []Chart {
	chart := func(title string, y func(Interval) float64) Chart {
		line := r.overTime(r.Label, func(i Interval, _ float64) float64 { return y(i) })
		return Chart{Title: title, X: "seconds", Lines: []Line{line}}
	}
	stored := func(title string, y func(*Stored) float64) Chart {
		return chart(title, func(i Interval) float64 {
			if i.Stored == nil {
				return math.NaN()
			}
			return y(i.Stored)
		})
	}
	return []Chart{
		chart("Size of the index, bytes", func(i Interval) float64 { return i.Usage.IndexBytes }),
		chart("Packs", func(i Interval) float64 { return i.Usage.Packs }),
		stored("Objects in the bucket", func(s *Stored) float64 { return float64(s.Objects) }),
		stored("Size of the bucket, MiB", func(s *Stored) float64 { return float64(s.Bytes) / mebibyte }),
		chart("Largest heap, MiB", func(i Interval) float64 { return i.Usage.HeapBytes / mebibyte }),
	}
}

// overTime makes a line of y, which is given a stretch of the run and its length.
func (r *Result) overTime(name string, y func(i Interval, seconds float64) float64) Line {
	line, at := Line{Name: name}, 0.0
	for steps := range slices.Chunk(r.Timeline, len(r.Timeline)/maxTimelinePoints+1) {
		var merged Interval
		for _, step := range steps {
			merged.merge(step)
		}
		seconds := float64(len(steps)) * r.IntervalSeconds
		line.Points = append(line.Points, Point{at, y(merged, seconds)})
		at += seconds
	}
	return line
}
