package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"
)

// bucketRatio is how much each bucket's upper edge exceeds the one before.
const bucketRatio = 1.01

// A Histogram counts latencies to within 1%, rounding up. A failure is a
// latency of infinity. Histograms merge exactly, also through JSON.
type Histogram struct {
	// Buckets counts, under k, the latencies up to 1.01^k microseconds.
	Buckets map[int]int64 `json:"buckets,omitempty"`
	Failed  int64         `json:"failed"`
	// Longest is the longest success.
	Longest time.Duration `json:"longest_ns"`
}

// Record counts a request: a failure if err is not nil.
func (h *Histogram) Record(latency time.Duration, err error) {
	if err != nil {
		h.Failed++
		return
	}
	micros := max(1, float64(latency)/float64(time.Microsecond))
	h.add(int(math.Ceil(math.Log(micros)/math.Log(bucketRatio))), 1)
	h.Longest = max(h.Longest, latency)
}

func (h *Histogram) add(bucket int, count int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[bucket] += count
}

// Merge adds the requests of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.Buckets {
		h.add(bucket, count)
	}
	h.Failed += other.Failed
	h.Longest = max(h.Longest, other.Longest)
}

// Count returns the number of requests, failed ones included.
func (h *Histogram) Count() int64 {
	count := h.Failed
	for _, n := range h.Buckets {
		count += n
	}
	return count
}

// Millis returns the latency that the fraction q of requests stayed within. It
// is +Inf if too many failed, and NaN if there were none.
func (h *Histogram) Millis(q float64) float64 {
	if h.Count() == 0 {
		return math.NaN()
	}
	rank := int64(math.Ceil(q * float64(h.Count())))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		rank -= h.Buckets[bucket]
		if rank <= 0 {
			return min(math.Pow(bucketRatio, float64(bucket))/1000, h.Longest.Seconds()*1000)
		}
	}
	return math.Inf(1)
}

// MarshalJSON adds a summary for readers that do not merge. An infinite
// latency is null.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	type fields Histogram
	quantile := func(q float64) *float64 {
		if ms := h.Millis(q); finite(ms) {
			return new(math.Round(ms*100) / 100)
		}
		return nil
	}
	return json.Marshal(struct {
		Count int64    `json:"count"`
		P50   *float64 `json:"p50_ms"`
		P99   *float64 `json:"p99_ms"`
		Max   *float64 `json:"max_ms"`
		*fields
	}{h.Count(), quantile(0.5), quantile(0.99), quantile(1), (*fields)(h)})
}

func finite(x float64) bool { return !math.IsInf(x, 0) && !math.IsNaN(x) }

// Histograms holds one histogram for each name.
type Histograms[K comparable] map[K]*Histogram

// Of returns the named histogram, which it creates if need be.
func (hs *Histograms[K]) Of(name K) *Histogram {
	if *hs == nil {
		*hs = Histograms[K]{}
	}
	if (*hs)[name] == nil {
		(*hs)[name] = new(Histogram)
	}
	return (*hs)[name]
}

// Millis is Histogram.Millis of the named histogram, which may be absent.
func (hs Histograms[K]) Millis(name K, q float64) float64 {
	if hs[name] == nil {
		return math.NaN()
	}
	return hs[name].Millis(q)
}

func (hs *Histograms[K]) merge(other Histograms[K]) {
	for name, h := range other {
		hs.Of(name).Merge(h)
	}
}
