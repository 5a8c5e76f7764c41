package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"text/tabwriter"
)

const mebibyte = 1 << 20

// Print writes the result for people, and then one line for scripts.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s: %d servers, %.0f s; %s\n", r.Label, r.Servers, r.Seconds, r.verdict())
	r.printLatencies(w)
	if r.FloorMillis > 0 && r.Latency[Loop] != nil {
		mode := "with"
		if r.Redirected {
			mode = "without"
		}
		fmt.Fprintf(w, "floor      %.0f ms at p50 and %.0f at p99, %s --own-connections; the loop takes %.2f and %.2f times those\n",
			r.MedianFloorMillis, r.FloorMillis, mode, r.Latency.Millis(Loop, 0.5)/r.MedianFloorMillis, r.Latency.Millis(Loop, 0.99)/r.FloorMillis)
	}
	r.printFairness(w)
	r.printUsage(w)
	r.printStalls(w)
	r.printLateUploads(w)
	r.printClones(w)
	r.printEvent(w)
	r.printGenerators(w)
	for _, note := range r.Notes {
		fmt.Fprintf(w, "note       %s\n", note)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(w, "FAILED     %d, %s; the first: %s\n", r.Failures[cause].Count, cause, r.Failures[cause].First)
	}
	r.printSummary(w)
}

func (r *Result) printLatencies(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\tper second\tp50 ms\tp99 ms\tp99/floor\tmax ms\tfailed\t")
	for _, kind := range kindOrder {
		if h := r.Latency[kind]; h != nil {
			fmt.Fprintf(table, "%s\t%d\t%.1f\t%s\t%s\t%s\t%s\t%d\t\n", kind, h.Count(), r.rate(kind),
				number(h.Millis(0.5)), number(h.Millis(0.99)), r.floors(h.Millis(0.99)), number(h.Millis(1)), h.Failed)
		}
	}
	_ = table.Flush()
}

// floors returns a latency as a multiple of the floor, if that is known.
func (r *Result) floors(millis float64) string {
	if r.FloorMillis == 0 {
		return "-"
	}
	return number(millis / r.FloorMillis)
}

// printFairness shows whether some server's pushes fare worse than others'.
func (r *Result) printFairness(w io.Writer) {
	if len(r.PushByServer) < 2 {
		return
	}
	p99 := func(server int) float64 { return r.PushByServer.Millis(server, 0.99) }
	var all []float64
	worst := -1
	for server := range r.PushByServer {
		if all = append(all, p99(server)); worst < 0 || p99(server) > p99(worst) {
			worst = server
		}
	}
	slices.Sort(all)
	fmt.Fprintf(w, "push p99   %s ms on the median server, %s ms on the worst (server %d, %d pushes)\n",
		number(all[len(all)/2]), number(p99(worst)), worst, r.PushByServer[worst].Count())
}

func (r *Result) printUsage(w io.Writer) {
	u := r.Usage
	fmt.Fprintf(w, "CPU        %.2f cores in the servers, %.2f in the generator\n", u.CPUSeconds/r.Seconds, r.GeneratorCores)
	if busy := len(r.CoresByServer) - r.Followers; busy > 0 && len(r.CoresByServer) > 1 {
		fmt.Fprintf(w, "           %.2f in the busiest server\n", slices.Max(r.CoresByServer))
		if r.Followers > 0 {
			cores := slices.Sorted(slices.Values(r.CoresByServer[busy:]))
			fmt.Fprintf(w, "           %.3f in the median of %d that only follow, %.3f at the 90th percentile, %.3f in the busiest\n",
				cores[len(cores)/2], len(cores), cores[len(cores)*9/10], cores[len(cores)-1])
		}
	}
	if u.HeapBytes > 0 {
		fmt.Fprintf(w, "peaks      %.0f MiB of heap, %.0f goroutines, an index of %.0f bytes, %.0f packs\n",
			u.HeapBytes/mebibyte, u.Goroutines, u.IndexBytes, u.Packs)
		fmt.Fprintf(w, "storage    %.0f requests/s, %.1f MiB/s, $%.2f an hour for requests at S3's prices\n",
			u.StorageRequests/r.Seconds, u.StorageBytes/mebibyte/r.Seconds, u.StorageDollars/r.Seconds*3600)
	}
	if peak := r.between("", 0, r.Seconds).peakMiB(); peak > 0 {
		fmt.Fprintf(w, "memory     %.0f MiB of RssAnon at most in any server\n", peak)
	}
	if r.SlowDowns > 0 {
		fmt.Fprintf(w, "           %d requests got 503 SlowDown\n", r.SlowDowns)
	}
	if u.WrittenBytes > 0 && r.PushedBytes > 0 {
		fmt.Fprintf(w, "written    %.0f MiB to storage, %.2f times the packs pushed\n", u.WrittenBytes/mebibyte, u.WrittenBytes/float64(r.PushedBytes))
	}
	for _, interval := range slices.Backward(r.Timeline) {
		if s := interval.Stored; s != nil {
			fmt.Fprintf(w, "bucket     %d objects, %d MiB\n", s.Objects, s.Bytes/mebibyte)
			break
		}
	}
}

func (r *Result) printSummary(w io.Writer) {
	fmt.Fprintf(w, "target=%s failed=%d wrong=%d", r.Label, r.Failed(), r.Failures[WrongAnswer].Count)
	for _, field := range []struct {
		name string
		kind Kind
	}{
		{"loop", Loop}, {"small", SmallLoop}, {"large", LargeLoop}, {"others", OthersLoop}, {"push", Push}, {"fetch", Fetch},
		{"clone", Shallow}, {"create", Create}, {"cold_clone", ColdClone},
	} {
		if h := r.Latency[field.kind]; h != nil {
			fmt.Fprintf(w, " %[1]s_p50_ms=%[2]s %[1]s_p99_ms=%[3]s %[1]s_per_s=%.1[4]f",
				field.name, number(h.Millis(0.5)), number(h.Millis(0.99)), r.rate(field.kind))
		}
	}
	fmt.Fprintf(w, " server_cores=%.2f heap_mib=%.0f storage_per_s=%.0f limit=%s\n", r.Usage.CPUSeconds/r.Seconds,
		r.Usage.HeapBytes/mebibyte, r.Usage.StorageRequests/r.Seconds, r.limits())
}

func (r *Result) rate(kind Kind) float64 { return float64(r.Finished[kind]) / r.Seconds }

func number(x float64) string {
	if math.IsInf(x, 1) {
		return "inf"
	}
	if math.IsNaN(x) {
		return "-"
	}
	return strconv.FormatFloat(x, 'f', 1, 64)
}

// A Cost is what one kind of request costs a target, each.
type Cost struct {
	Label           string     `json:"label"`
	Kind            Kind       `json:"kind"`
	Latency         *Histogram `json:"latency"`
	CPUMillis       float64    `json:"server_cpu_ms"`
	SentBytes       int64      `json:"sent_bytes"`
	ReceivedBytes   int64      `json:"received_bytes"`
	StorageRequests float64    `json:"storage_requests"`
}

// PrintCosts writes costs with each kind's targets side by side.
func PrintCosts(w io.Writer, costs []Cost) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\ttarget\tcount\tserver CPU ms\tp50 ms\tbytes sent\tbytes received\tstorage requests\t")
	for _, kind := range kindOrder {
		for _, c := range costs {
			if c.Kind == kind {
				fmt.Fprintf(table, "%s\t%s\t%d\t%.2f\t%s\t%d\t%d\t%.1f\t\n", kind, c.Label, c.Latency.Count(),
					c.CPUMillis, number(c.Latency.Millis(0.5)), c.SentBytes, c.ReceivedBytes, c.StorageRequests)
			}
		}
	}
	_ = table.Flush()
}
