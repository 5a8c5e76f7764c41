package fleet

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

// The caches of 300 servers with a large tree do not fit one machine. But servers with no peers meet only in the store, so a
// sample can stand for them all. Each of the sample gets one server's share of the load, and together they get their share
// of the store's limit. Server 0 takes the rest of the load, and has no limit and no bill.

func (s setting) running() int {
	if s.sample > 0 {
		return 1 + s.sample
	}
	return s.servers
}

func (s setting) isRest(i int) bool { return s.sample > 0 && (i == 0 || i > s.sample) }

// weight returns for how many servers each counts.
func (s setting) weight() float64 {
	if s.sample > 0 {
		return float64(s.servers) / float64(s.sample)
	}
	return 1
}

// announceForRest writes empty markers, so that the committer spaces its records for the whole crowd.
func (f *fleet) announceForRest() {
	writers := make([]wal.Nonce, f.servers-f.running())
	for i := range writers {
		writers[i] = wal.NewNonce()
	}
	const writersAtOnce, gap = 20, 250 * time.Millisecond
	for i := 0; f.nodes[0].alive.Err() == nil; i += writersAtOnce {
		var keys []string
		for j := range writersAtOnce {
			keys = append(keys, fmt.Sprintf("%s%020d-%s-%s", repo.MarkerPrefix(), math.MaxInt64, wal.NewNonce(), writers[(i+j)%len(writers)]))
			must(bucket.Write(f.Context(), f.bucket, keys[j], nil))
		}
		time.Sleep(gap)
		must(0, f.bucket.Delete(f.Context(), keys...))
	}
}

func (f *fleet) printSample(result *report.Result) {
	var all report.Histogram
	slowest := 0.0
	for i, pushes := range result.PushByServer {
		if !f.isRest(i) {
			all.Merge(pushes)
			slowest = max(slowest, pushes.Millis(0.99))
		}
	}
	fmt.Printf("the sample's pushes: p50 %.0f, p90 %.0f, p99 %.0f; the slowest server's p99 %.0f\n", all.Millis(0.5), all.Millis(0.9), all.Millis(0.99), slowest)
}

// history returns the model, and the files of a store that has it already. Those are read by the real clock.
func (s setting) history(t *testing.T) (*gen.Repository, map[string][]byte) {
	spec := gen.Spec{Seed: 1, Files: s.files, Commits: s.commits, BulkBytes: s.bulkMiB << 20, Refs: s.refs}
	if s.from == "" {
		return gen.New(spec), nil
	}
	spec.Seed, spec.Shape = s.seed, gen.Real
	store, files := buckettest.Open(t, s.from, "fleet"), map[string][]byte{}
	for _, o := range must(bucket.ListAll(t.Context(), store, "")) {
		if top, _, _ := strings.Cut(o.Key, "/"); top != "cluster" && top != "keys" {
			files[o.Key] = make([]byte, o.Size)
			must(0, store.ReadAt(t.Context(), o.Key, files[o.Key], 0))
		}
	}
	return must(gen.OpenKept(t.Context(), spec, t.TempDir(), s.histories)), files
}
