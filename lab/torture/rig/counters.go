package rig

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

// counterSample is the time between looks at a server. What it counts after the last one dies with it.
const counterSample = 2 * time.Second

var (
	rangeReadMetric  = regexp.MustCompile(`(?m)^kedge_replica_range_read_bytes_total\S* (\S+)$`)
	sharedReadMetric = regexp.MustCompile(`(?m)^kedge_index_reads_total{source="peer"} (\S+)$`)
)

// WatchRangeReads says, when the context ends, how much the servers have read of
// blobs that their copies had left in the bucket. No client can tell, so this is
// the only evidence that a run took that path.
func WatchRangeReads(ctx context.Context, urls []string) string {
	total, servers := watchCounters(ctx, urls, rangeReadMetric)
	return fmt.Sprintf("%d of %d servers read large blobs from the bucket on demand, at least %.0f MB", servers, len(urls), total/1e6)
}

// WatchSharedReads does the same for the reads of an index that peers have made for each other.
func WatchSharedReads(ctx context.Context, urls []string) (report string, happened bool) {
	total, servers := watchCounters(ctx, urls, sharedReadMetric)
	return fmt.Sprintf("%d of %d servers had a peer read an index for them, at least %.0f times", servers, len(urls), total), total > 0
}

// watchCounters adds up a counter over all servers, and says how many have counted anything.
func watchCounters(ctx context.Context, urls []string, series *regexp.Regexp) (total float64, servers int) {
	counts := make([]float64, len(urls))
	var all sync.WaitGroup
	for i, url := range urls {
		all.Go(func() { counts[i] = watchCounter(ctx, url, series) })
	}
	all.Wait()
	for _, count := range counts {
		total += count
		if count > 0 {
			servers++
		}
	}
	return total, servers
}

// awaitCount reports whether any server has counted anything before the context ends.
// It looks often, since a count is lost when its server is killed.
func awaitCount(ctx context.Context, urls []string, series *regexp.Regexp) bool {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var counted atomic.Bool
	var all sync.WaitGroup
	for _, url := range urls {
		all.Go(func() {
			for ; ctx.Err() == nil; sleep(ctx, counterSample/10) {
				if count, err := readCounter(url, series); err == nil && count > 0 {
					counted.Store(true)
					stop()
				}
			}
		})
	}
	all.Wait()
	return counted.Load()
}

// watchCounter adds up a counter over a server's lives.
func watchCounter(ctx context.Context, url string, series *regexp.Regexp) (total float64) {
	for last := 0.0; ctx.Err() == nil; sleep(ctx, counterSample) {
		now, err := readCounter(url, series)
		if err != nil {
			continue
		}
		if now < last {
			last = 0
		}
		total, last = total+now-last, now
	}
	return total
}
