// Package phases sums up servers' access logs, to show where each kind of request spends its time,
// and what the slowest ones have in common.
package phases

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// largeBytes parts the requests that carry megabytes from the rest, whose tail they would hide.
const largeBytes = 256 << 10

// A Selection says which requests count. A zero field selects all.
type Selection struct {
	PathPrefix  string
	From, Until time.Time
}

type request struct {
	Time     time.Time `json:"time"`
	Path     string    `json:"path"`
	Kind     string    `json:"kind"`
	Command  string    `json:"command"`
	Status   int       `json:"status"`
	Seconds  float64   `json:"seconds"`
	BytesIn  int64     `json:"bytes_in"`
	BytesOut int64     `json:"bytes_out"`
	Phases   cut       `json:"phases"`
	Waits    cut       `json:"waits"`
	Commit   cut       `json:"commit"`
	source   string
}

// A cut divides a time into parts, in seconds.
type cut map[string]float64

func (r request) group() string {
	name := strings.TrimSpace(cmp.Or(r.Kind, "other") + " " + r.Command)
	if r.BytesIn+r.BytesOut > largeBytes {
		name += ", large"
	}
	return fmt.Sprintf("%s (%d)", name, r.Status)
}

// A Summary collects the selected requests.
type Summary struct {
	Selection
	groups map[string][]request
}

// Read adds an access log. The source names its server or machine. The last line may be cut short, as in a log that is still being written.
func (s *Summary) Read(source string, log io.Reader) error {
	if s.groups == nil {
		s.groups = map[string][]request{}
	}
	for lines := json.NewDecoder(log); ; {
		r := request{source: source}
		switch err := lines.Decode(&r); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s: %w", source, err)
		}
		isLate := !s.Until.IsZero() && r.Time.After(s.Until)
		if strings.HasPrefix(r.Path, s.PathPrefix) && !r.Time.Before(s.From) && !isLate {
			s.groups[r.group()] = append(s.groups[r.group()], r)
		}
	}
}

// Print writes a table for each kind of request, in milliseconds.
func (s *Summary) Print(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(s.groups)) {
		requests := s.groups[name]
		slices.SortFunc(requests, func(a, b request) int { return cmp.Compare(a.Seconds, b.Seconds) })
		fmt.Fprintf(w, "\n%s: %d requests\n", name, len(requests))
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintln(table, "\tp50\tp90\tp99\tlast\tmean of fastest 90%\tof slowest 1%\t")
		printCut(table, "", requests, func(r request) cut { return cut{"all": r.Seconds} })
		printCut(table, "phase ", requests, func(r request) cut { return r.Phases })
		printCut(table, "wait ", requests, func(r request) cut { return r.Waits })
		printCut(table, "commit ", requests, func(r request) cut { return r.Commit })
		_ = table.Flush()
		printSources(w, requests)
	}
}

// rank returns the place in a sorted list of n that has so many percent at or before it.
func rank(n, percent int) int { return (n*percent+99)/100 - 1 }

// slowestFrom returns where the slowest 1% of a sorted list begin. There is always one.
func slowestFrom(n int) int { return n * 99 / 100 }

// printCut takes the requests fastest first.
func printCut(w io.Writer, label string, requests []request, of func(request) cut) {
	parts := map[string][]float64{}
	for i, r := range requests {
		for part, seconds := range of(r) {
			if parts[part] == nil {
				parts[part] = make([]float64, len(requests))
			}
			parts[part][i] = seconds * 1000
		}
	}
	for _, part := range slices.Sorted(maps.Keys(parts)) {
		millis, n := parts[part], len(requests)
		fastest, slowest := mean(millis[:rank(n, 90)+1]), mean(millis[slowestFrom(n):])
		slices.Sort(millis)
		fmt.Fprintf(w, "%s%s\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t\n",
			label, part, millis[rank(n, 50)], millis[rank(n, 90)], millis[rank(n, 99)], millis[n-1], fastest, slowest)
	}
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

// printSources tells a slow machine from a slow moment. It takes the requests fastest first.
func printSources(w io.Writer, requests []request) {
	bySource := map[string][]float64{}
	for _, r := range requests {
		bySource[r.source] = append(bySource[r.source], r.Seconds*1000)
	}
	for _, percent := range []int{50, 99} {
		var each []float64
		for _, millis := range bySource {
			each = append(each, millis[rank(len(millis), percent)])
		}
		slices.Sort(each)
		n := len(each)
		fmt.Fprintf(w, "p%d of each of %d logs: half are within %.0f, 90%% within %.0f, the last is %.0f\n", percent, n, each[rank(n, 50)], each[rank(n, 90)], each[n-1])
	}
	sources, seconds := map[string]int{}, map[string]int{}
	slowest := requests[slowestFrom(len(requests)):]
	for _, r := range slowest {
		sources[r.source]++
		seconds[r.Time.UTC().Format(time.TimeOnly)]++
	}
	fmt.Fprintf(w, "of the slowest %d, most were in %s; and ended at %s\n", len(slowest), commonest(sources), commonest(seconds))
}

func commonest(counts map[string]int) string {
	const shown = 5
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
	names = names[:min(len(names), shown)]
	for i, name := range names {
		names[i] = fmt.Sprintf("%s (%d)", name, counts[name])
	}
	return strings.Join(names, ", ")
}
