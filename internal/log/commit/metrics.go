package commit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	swaps, setbacks, records, entries, announced, adopted, carried, stored, failovers prometheus.Counter
}

func newMetrics(r prometheus.Registerer) metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(r).NewCounter(prometheus.CounterOpts{Name: "kedge_commit_" + name + "_total", Help: help})
	}
	return metrics{
		swaps:     counter("swaps", "Swaps of an index that this server won."),
		setbacks:  counter("setbacks", "Swaps that were lost or got no answer."),
		records:   counter("records", "Records written."),
		entries:   counter("entries", "Entries committed."),
		announced: counter("announced", "Entries left in the bucket for another server to commit."),
		adopted:   counter("adopted", "Entries taken over from the bucket."),
		carried:   counter("carried", "Entries whose record was written beside their swap, and not before it."),
		stored:    counter("stored", "Records that this server wrote as their receiver, and that a committer has linked."),
		failovers: counter("failovers", "Proposals that a committer did not answer."),
	}
}
