package target

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestMeterFollowsCountersThroughARestart(t *testing.T) {
	var counters [2]atomic.Int64
	cluster := new(Cluster)
	for i := range counters {
		counters[i].Store(100)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for _, series := range []string{cpuMetric, swapsMetric + `{outcome="won"}`, "go_memstats_heap_inuse_bytes"} {
				fmt.Fprintf(w, "# HELP %[1]s 1\n%[1]s %[2]d\n", series, counters[i].Load())
			}
		}))
		defer server.Close()
		cluster.Servers = append(cluster.Servers, Process{URL: server.URL})
	}
	meter := cluster.NewMeter(t.Context())

	counters[0].Store(3) // restarted
	counters[1].Store(110)
	if usage := meter.Read(t.Context()); usage.CPUSeconds != 13 || usage.HeapBytes != 110 {
		t.Errorf("got %+v", usage)
	}
	counters[1].Add(1)
	if committer, err := meter.Committer(t.Context()); committer != 1 || err != nil {
		t.Errorf("the committer is %d, %v", committer, err)
	}
	if _, err := meter.Committer(t.Context()); err == nil {
		t.Error("found a committer where nobody swaps")
	}
}

func FuzzParseMetrics(f *testing.F) {
	f.Add("# TYPE a counter\na{b=\"c d\"} 1e3\n")
	f.Fuzz(func(_ *testing.T, text string) {
		m, _ := parseMetrics(strings.NewReader(text))
		usageBetween(nil, m)
	})
}
