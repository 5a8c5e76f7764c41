package report

import (
	"bytes"
	"encoding/xml"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// shard has one loop of each whole number of milliseconds from first to last.
func shard(first, last, failures int) *Result {
	r := &Result{Label: "a<b", Seconds: 1, IntervalSeconds: 1, FloorMillis: 90, Timeline: make([]Interval, 1)}
	for _, h := range []*Histogram{r.Latency.Of(Loop), r.Timeline[0].Latency.Of(Loop)} {
		for ms := first; ms <= last; ms++ {
			h.Record(time.Duration(ms)*time.Millisecond, nil)
		}
		for range failures {
			h.Record(0, errors.New("failed"))
		}
	}
	return r
}

func TestQuantilesRoundUpByAtMostOnePercent(t *testing.T) {
	loops := shard(1, 1000, 0).Latency[Loop]
	for q, want := range map[float64]float64{0.5: 500, 0.99: 990, 1: 1000} {
		if got := loops.Millis(q); got < want || got > want*bucketRatio {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
}

func TestAFailureIsInfinite(t *testing.T) {
	if loops := shard(1, 99, 1).Latency[Loop]; !finite(loops.Millis(0.99)) || !math.IsInf(loops.Millis(1), 1) {
		t.Error("one failure in a hundred should spoil the maximum only")
	}
	var out strings.Builder
	shard(1, 98, 2).Print(&out)
	if !strings.Contains(out.String(), " loop_p99_ms=inf ") {
		t.Errorf("two failures in a hundred gave:\n%s", &out)
	}
}

func TestShardsMergeThroughJSON(t *testing.T) {
	file := filepath.Join(t.TempDir(), "shards.json")
	if err := WriteFile(file, []*Result{shard(1, 300, 1), shard(301, 1000, 2)}); err != nil {
		t.Fatal(err)
	}
	shards, err := ReadFiles([]string{file})
	if err != nil {
		t.Fatal(err)
	}
	if err := shards[0].Merge(shards[1]); err != nil {
		t.Fatal(err)
	}
	var got, want strings.Builder
	shards[0].Print(&got)
	shard(1, 1000, 3).Print(&want)
	if got.String() != want.String() || shards[0].Timeline[0].Latency[Loop].Count() != 1003 {
		t.Errorf("got%s\nwant%s", &got, &want)
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	results := []*Result{shard(1, 100, 0), shard(1, 10, 5), shard(1, 0, 0)}
	svg := SVG(slices.Concat(AgainstLoad(results), AgainstServers(results), LatencyOverTime(results[1]), GrowthOverTime(results[2])))
	if err := xml.Unmarshal(svg, new(struct{})); err != nil || bytes.Contains(svg, []byte("NaN")) || bytes.Contains(svg, []byte("Inf")) {
		t.Fatalf("%v in:\n%s", err, svg)
	}
}
