package blocks

import (
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/log/wal"
)

// A source is where bytes that were not here came from.
type source string

const (
	fromPeer   source = "peer"
	fromBucket source = "bucket"
)

// causes names the lanes, for operators.
var causes = [...]string{
	forLog: "whole", forRequest: "request", forBulk: "bulk", forLater: "ahead", forCopy: "copy",
	forOverdue: "overdue", forPassing: "passing", forGroup: "peer", forZone: "peer",
}

type metrics struct {
	bySource, byCause *prometheus.CounterVec
	inBlocks, repairs prometheus.Counter
	fetchedBytes      *atomic.Int64
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	m := metrics{
		fetchedBytes: new(atomic.Int64),
		bySource: with.NewCounterVec(prometheus.CounterOpts{
			Name: "kedge_replica_fetched_bytes_total", Help: "Stored bytes that this server had to ask for, by source.",
		}, []string{"source"}),
		byCause: with.NewCounterVec(prometheus.CounterOpts{
			Name: "kedge_replica_fetched_by_cause_bytes_total", Help: "The same bytes, by what wanted them and the kind of file too.",
		}, []string{"cause", "kind", "source"}),
		inBlocks: with.NewCounter(prometheus.CounterOpts{Name: "kedge_replica_range_read_bytes_total", Help: "Those of them that were blocks of large files."}),
		repairs:  with.NewCounter(prometheus.CounterOpts{Name: "kedge_replica_repairs_total", Help: "Local files found to be damaged."}),
	}
	m.bySource.WithLabelValues(string(fromPeer))
	m.bySource.WithLabelValues(string(fromBucket))
	return m
}

func (m *metrics) countFetched(key string, l lane, from source, bytes int) {
	kind := wal.KindOf(key)
	if !slices.Contains(wal.Kinds, kind) {
		kind = "other"
	}
	m.fetchedBytes.Add(int64(bytes))
	m.bySource.WithLabelValues(string(from)).Add(float64(bytes))
	m.byCause.WithLabelValues(causes[l], string(kind), string(from)).Add(float64(bytes))
}

// FetchedBytes returns how many stored bytes this server has had to ask for, and has got.
func (s *Store) FetchedBytes() int64 { return s.fetchedBytes.Load() }
