package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	restores, repairs      prometheus.Counter
	fromPeers, fromBucket  prometheus.Counter
	rangeReadBytes         prometheus.Counter
	confirmSeconds, commit prometheus.Observer
}

func newMetrics(s *Set) metrics {
	with := promauto.With(s.config.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	seconds := func(name, help string) prometheus.Observer {
		return with.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.002, 2, 14)})
	}
	gauge("kedge_replicas", "Repositories of which this server has a replica.", func() int64 { return int64(len(s.all())) })
	gauge("kedge_replica_heap_bytes", "Small files that replicas keep in memory.", s.heapBytes.Load)
	gauge("kedge_cache_bytes", "Files that replicas keep on disk.", s.config.Cache.Usage)
	largest := func(measure func(*readState) int) func() int64 {
		return func() (most int64) {
			for _, r := range s.all() {
				r.mu.Lock()
				if r.current != nil {
					most = max(most, int64(measure(r.current)))
				}
				r.mu.Unlock()
			}
			return most
		}
	}
	gauge("kedge_packs", "Packs of the replica that has most.", largest(func(v *readState) int { return len(v.listed) }))
	gauge("kedge_replica_missing_bytes", "Packs that have yet to arrive, in the replica that lacks most.", largest((*readState).missingBytes))
	gauge("kedge_index_bytes", "Size of the largest index.", largest(func(v *readState) int { return v.head.Size() }))
	fetched := with.NewCounterVec(prometheus.CounterOpts{
		Name: "kedge_replica_fetched_bytes_total", Help: "Bytes that replicas had to ask for, by source.",
	}, []string{"source"})
	return metrics{
		restores:       counter("kedge_replica_restores_total", "Replicas built from a checkpoint, or from the start of their log."),
		repairs:        counter("kedge_replica_repairs_total", "Local files found to be damaged."),
		rangeReadBytes: counter("kedge_replica_range_read_bytes_total", "Large blobs read from the bucket because a request wanted them."),
		fromPeers:      fetched.WithLabelValues("peer"),
		fromBucket:     fetched.WithLabelValues("bucket"),
		confirmSeconds: seconds("kedge_confirm_seconds", "Time to confirm that a replica is fresh, catching up included."),
		commit:         seconds("kedge_commit_seconds", "Time from proposing an entry to seeing its verdict."),
	}
}
