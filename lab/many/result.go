package many

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/report"
)

// A Kind is a kind of request.
type Kind string

// A Push is the first half of a Loop, and a Fork of a ForkAndClone. Their failures count only for the whole.
const (
	Loop         Kind = "loop"
	Push         Kind = "push"
	Creation     Kind = "creation"
	Fork         Kind = "fork"
	ForkAndClone Kind = "fork and clone"
	Clone        Kind = "clone"
)

const (
	// dollarsPerGiBMonth is the list price of S3 Standard in us-east-1.
	dollarsPerGiBMonth = 0.023
	// pollEvery sees each of the store's seconds at least once.
	pollEvery   = 500 * time.Millisecond
	maxExamples = 5
)

// A Result is what one phase measured.
type Result struct {
	Name    string                  `json:"name"`
	Seconds float64                 `json:"seconds"`
	Latency report.Histograms[Kind] `json:"latency"`
	// Finished counts the successes, and Failed the failures. Unknown and Wrong are among the failures.
	Finished int      `json:"finished"`
	Failed   int      `json:"failed"`
	Unknown  int      `json:"unknown"`
	Wrong    int      `json:"wrong"`
	Examples []string `json:"examples,omitempty"`
	// EachSecond has the requests by the second in which they ended.
	EachSecond []report.Histogram `json:"each_second"`
	Usage      report.Usage       `json:"usage"`
	// The rest is known only of a stand-in store.
	Requests  map[control.Op]int64 `json:"storage_requests"`
	SlowDowns int64                `json:"slow_downs"`
	Busiest   control.KeyReads     `json:"busiest_key"`

	mu    sync.Mutex
	start time.Time
}

func (r *Result) record(kind Kind, due time.Time, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Latency.Of(kind).Record(time.Since(due), err)
	if kind == Push || kind == Fork {
		return
	}
	second := int(time.Since(r.start).Seconds())
	for len(r.EachSecond) <= second {
		r.EachSecond = append(r.EachSecond, report.Histogram{})
	}
	r.EachSecond[second].Record(time.Since(due), err)
	switch {
	case err == nil:
		r.Finished++
		return
	case errors.Is(err, errWrong):
		r.Wrong++
	case errors.Is(err, errUnknown):
		r.Unknown++
	}
	r.Failed++
	firstWrong := r.Wrong == 1 && errors.Is(err, errWrong)
	if len(r.Examples) < maxExamples || firstWrong {
		r.Examples = append(r.Examples, fmt.Sprintf("%s: %v", kind, err))
	}
}

func (l *Load) measure(ctx context.Context, name string, run func(*Result)) *Result {
	store := control.New(l.cluster.Store.URL)
	before, _ := store.Stats(ctx) // Any other store has no statistics.
	meter := l.cluster.NewPatientMeter(ctx)
	r := &Result{Name: name, Requests: map[control.Op]int64{}, start: time.Now()}
	done := make(chan struct{})
	go func() {
		defer close(done)
		run(r)
	}()
	var after control.Stats
	for running := true; running; {
		select {
		case <-done:
			running = false
			r.Seconds = time.Since(r.start).Seconds()
		case <-time.After(pollEvery):
		}
		after, _ = store.Stats(ctx)
		if time.Since(r.start) > time.Second && after.Busiest.Reads > r.Busiest.Reads {
			r.Busiest = after.Busiest
		}
	}
	r.Usage = meter.Read(ctx)
	for op, counts := range after.ByOp {
		r.Requests[op] = counts.Requests - before.ByOp[op].Requests
	}
	r.SlowDowns = after.Total.SlowDowns - before.Total.SlowDowns
	return r
}

// Print writes the result for people to read.
func (r *Result) Print(w io.Writer) {
	each := 1 / float64(max(1, r.Finished))
	fmt.Fprintf(w, "%s: %d finished in %.1f s, %.0f a second; %d failed, %d of them unknown and %d wrong\n",
		r.Name, r.Finished, r.Seconds, float64(r.Finished)/r.Seconds, r.Failed, r.Unknown, r.Wrong)
	fmt.Fprintf(w, "  servers   %.0f a second for each core; %.2f cores; at most %.0f MiB of heap and %.0f goroutines\n",
		float64(r.Finished)/r.Usage.CPUSeconds, r.Usage.CPUSeconds/r.Seconds, r.Usage.HeapBytes/(1<<20), r.Usage.Goroutines)
	fmt.Fprintf(w, "  storage   %.2f requests each:", r.Usage.StorageRequests*each)
	for _, op := range slices.Sorted(maps.Keys(r.Requests)) {
		if r.Requests[op] > 0 {
			fmt.Fprintf(w, " %s %.2f", op, float64(r.Requests[op])*each)
		}
	}
	fmt.Fprintf(w, "; %d over S3's limits\n  busiest   %d reads in a second: %s\n", r.SlowDowns, r.Busiest.Reads, r.Busiest.Key)
	if r.Finished > 0 {
		fmt.Fprintf(w, "  a million $%.2f in requests, and at most $%.2f a month to store, at S3's prices\n",
			r.Usage.StorageDollars*each*1e6, r.Usage.WrittenBytes*each*1e6/(1<<30)*dollarsPerGiBMonth)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Latency)) {
		h := r.Latency[kind]
		fmt.Fprintf(w, "  %-14s p50 %.0f ms, p90 %.0f, p99 %.0f, of %d\n", kind, h.Millis(0.5), h.Millis(0.9), h.Millis(0.99), h.Count())
	}
	for _, example := range r.Examples {
		fmt.Fprintf(w, "  failed    %s\n", example)
	}
}

// PrintSeconds writes how many requests succeeded in each second, and their p99.
func (r *Result) PrintSeconds(w io.Writer) {
	fmt.Fprint(w, "  by second")
	for _, h := range r.EachSecond {
		fmt.Fprintf(w, " %d/%.0fms", h.Count()-h.Failed, h.Millis(0.99))
	}
	fmt.Fprintln(w)
}
