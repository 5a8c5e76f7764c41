package survey

import (
	"context"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/replica"
)

const (
	// maxStatuses bounds the replicas that one server reports, and maxAbsences the servers that it tells a peer it misses.
	maxStatuses = 32
	maxAbsences = 16
	// readyWait leaves a server whose storage hangs the time to say so.
	readyWait = callTimeout * 2 / 3
)

// Vitals are some of one server's metrics, under the names in [sources].
type Vitals struct {
	// UnixMillis is by that server's clock.
	UnixMillis int64 `json:"at"`
	// Values has counters, gauges and the counts of histograms.
	Values     map[string]float64  `json:"values"`
	Histograms map[string][]Bucket `json:"histograms"`
}

// A Bucket is a histogram's upper bound in seconds, and its cumulative count.
type Bucket [2]float64

// An answer is what a server says of itself.
type answer struct {
	Vitals   Vitals
	Statuses []replica.Status
	// MoreStatuses says that it has more replicas than it describes.
	MoreStatuses bool
	Absent       []cluster.Absence
	Unready      string
}

// A source adds up the series of a metric: all, or those with one of some labels.
type source struct {
	name   string
	labels []string
}

var sources = map[string][]source{
	"kedge_request_seconds": {
		{"push", []string{"push"}},
		{"fetch", []string{"fetch"}},
		{"other", []string{"push-listing", "fetch-listing", "api", "lfs"}},
	},
	"kedge_push_seconds": {
		{"acceptedPushes", []string{"accepted"}},
		{"refusedPushes", []string{"refused"}},
		{"failedPushes", []string{"failed"}},
	},
	// 401, 404 and 501 are ordinary steps of Git and LFS.
	"kedge_requests_total": {
		{"refused", []string{"400", "403", "409", "412", "413", "422", "429"}},
		{"failed", []string{"500", "502", "503", "504", "507", "aborted"}},
	},
	"kedge_shed_requests_total":     {{name: "shed"}},
	"kedge_lost_files":              {{name: "lostFiles"}},
	"kedge_panics_total":            {{name: "panics"}},
	"kedge_maintain_failures_total": {{name: "failedUpkeep"}},
	"kedge_replica_repairs_total":   {{name: "diskRepairs"}},
	"kedge_storage_request_seconds": {{name: "storage"}},
	"kedge_storage_errors_total":    {{name: "storageErrors"}},
	"kedge_commit_entries_total":    {{name: "entries"}},
	"kedge_commit_swaps_total":      {{name: "swaps"}},
	"kedge_replicas":                {{name: "copies"}},
	"kedge_cache_bytes":             {{name: "cacheBytes"}},
	"go_memstats_heap_inuse_bytes":  {{name: "heapBytes"}},
	"process_cpu_seconds_total":     {{name: "cpuSeconds"}},
	"process_start_time_seconds":    {{name: "started"}},
}

func (s source) wants(series *dto.Metric) bool {
	return s.labels == nil || slices.ContainsFunc(series.GetLabel(), func(l *dto.LabelPair) bool {
		return slices.Contains(s.labels, l.GetValue())
	})
}

func (s *Surveyor) measure() *answer {
	v := Vitals{UnixMillis: time.Now().UnixMilli(), Values: map[string]float64{}, Histograms: map[string][]Bucket{}}
	families, _ := s.Metrics.Gather() // What could be gathered is returned even so.
	for _, family := range families {
		for _, source := range sources[family.GetName()] {
			for _, series := range family.GetMetric() {
				if source.wants(series) {
					v.add(source.name, series)
				}
			}
		}
	}
	// A deadline would count as a failure of storage, where a cancellation changes nothing.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(readyWait, cancel).Stop()
	statuses := s.Statuses(maxStatuses + 1)
	return &answer{
		Vitals: v, Statuses: statuses[:min(len(statuses), maxStatuses)], MoreStatuses: len(statuses) > maxStatuses,
		Absent: s.Peers.Absent(), Unready: s.Unready(ctx),
	}
}

// add relies on a series being of one type, and reading as zero for the others.
func (v Vitals) add(name string, series *dto.Metric) {
	histogram := series.GetHistogram()
	v.Values[name] += series.GetCounter().GetValue() + series.GetGauge().GetValue() + float64(histogram.GetSampleCount())
	for i, b := range histogram.GetBucket() {
		if i == len(v.Histograms[name]) {
			v.Histograms[name] = append(v.Histograms[name], Bucket{b.GetUpperBound()})
		}
		v.Histograms[name][i][1] += float64(b.GetCumulativeCount())
	}
}
