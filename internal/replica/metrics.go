package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/log/wal"
)

type metrics struct {
	restores, outlasted prometheus.Counter
	derivedUses         *prometheus.CounterVec
	confirmSeconds      prometheus.Observer

	loans                               *prometheus.CounterVec
	loanHedges, badLoans, borrowedBytes prometheus.Counter
	servedLoans, refusedLoans           prometheus.Counter
	kept                                prometheus.Gauge
}

// The outcomes of a call to the keepers.
const loanMade, loanMissed, loanFailed = "lent", "missed", "failed"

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
	gauge("kedge_replicas", "Repositories of which this server has a replica.", func() int64 { return int64(len(s.residents.all())) })
	gauge("kedge_replica_heap_bytes", "Small files that replicas keep in memory.", s.memory.heapBytes.Load)
	gauge("kedge_lost_files", "Files that a log links, and that this server found missing or damaged in the bucket.", s.losses.Lost)
	gauge("kedge_cache_bytes", "Blocks that are kept on disk.", s.config.Cache.Usage)
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "kedge_storage_hedges_total", Help: "Overdue calls to object storage that were sent a second time.",
	}, func() float64 { return float64(s.storage.Twins()) })
	largest := func(measure func(*readState) int) func() int64 {
		return func() (most int64) {
			for _, r := range s.residents.all() {
				if v := r.log.observe().current; v != nil {
					most = max(most, int64(measure(v)))
				}
			}
			return most
		}
	}
	gauge("kedge_packs", "Packs of the replica that has most.", largest(func(v *readState) int { return len(v.packs.listed) }))
	gauge("kedge_index_bytes", "Size of the largest index.", largest(func(v *readState) int { return v.head.Size() }))
	uses := with.NewCounterVec(prometheus.CounterOpts{
		Name: "kedge_derived_uses_total", Help: "Times that a request took part of its answer from a derived file, by kind.",
	}, []string{"kind"})
	for _, kind := range []wal.Kind{wal.KindSnapshot, wal.KindPaths} {
		uses.WithLabelValues(string(kind))
	}
	loans := with.NewCounterVec(prometheus.CounterOpts{
		Name: "kedge_keeper_calls_total", Help: "Times that a request asked the keepers, by outcome.",
	}, []string{"outcome"})
	for _, outcome := range []string{loanMade, loanMissed, loanFailed} {
		loans.WithLabelValues(outcome)
	}
	gauge("kedge_keeper_held_bytes", "Blocks that this server holds as a keeper.", s.keptBytes.Load)
	return metrics{
		loans:          loans,
		loanHedges:     counter("kedge_keeper_hedges_total", "Overdue calls to a keeper that were sent to a second one."),
		badLoans:       counter("kedge_keeper_bad_answers_total", "Answers of keepers that failed a check."),
		borrowedBytes:  counter("kedge_keeper_borrowed_bytes_total", "Bytes of keepers' answers to this server."),
		servedLoans:    counter("kedge_keeper_served_total", "Calls that this server answered as a keeper."),
		refusedLoans:   counter("kedge_keeper_refused_total", "Calls that this server was too busy to answer as a keeper."),
		kept:           with.NewGauge(prometheus.GaugeOpts{Name: "kedge_keeper_repos", Help: "Repositories of which this server is a keeper."}),
		derivedUses:    uses,
		restores:       counter("kedge_replica_restores_total", "Replicas built from a checkpoint, or from the start of their log."),
		outlasted:      counter("kedge_replica_outlasted_sweeps_total", "Times that a request found a pack swept, and went on in the packs that replaced it."),
		confirmSeconds: seconds("kedge_confirm_seconds", "Time to confirm that a replica is fresh, catching up included."),
	}
}
