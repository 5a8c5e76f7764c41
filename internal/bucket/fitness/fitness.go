// Package fitness finds out whether a store is fit for Kedge, and how fast it is. The
// command `kedge bucket check` and the tests' conformance suite are both this package, and
// one of its checks is the [bucket.Probe] that every server runs when it starts.
//
// It writes only under a prefix of its own, which it empties afterwards.
package fitness

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// cleanupTimeout is how long a clean-up goes on once the caller has given up.
	cleanupTimeout = 10 * time.Second
	// Each kind of request is timed for this long, or this often.
	sampleTime = 2 * time.Second
	maxSamples = 200
	// sampleBytes is about the size of a record, and of an index.
	sampleBytes = 8 << 10
)

// A Result is the outcome of one check.
type Result struct {
	// Promise says, in plain words, what Kedge relies on.
	Promise string
	Err     error
}

// Check runs all the checks at once, and returns their results in a fixed order.
func Check(ctx context.Context, b bucket.Bucket) []Result {
	results := make([]Result, len(checks))
	var running sync.WaitGroup
	for i, c := range checks {
		running.Go(func() { results[i] = Result{c.promise, try(ctx, b, c.run)} })
	}
	running.Wait()
	return results
}

// try runs a check under a new prefix, and then removes all that is there.
func try(ctx context.Context, b bucket.Bucket, check func(*trial)) error {
	t := &trial{ctx: ctx, bucket: b, prefix: "cluster/probe/" + rand.Text() + "/"}
	check(t)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(t.ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	uploads, errUploads := b.Uploads(ctx, t.prefix)
	for _, upload := range uploads {
		errUploads = errors.Join(errUploads, b.Abort(ctx, upload))
	}
	objects, errList := bucket.ListAll(ctx, b, t.prefix)
	var keys []string
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	if err := errors.Join(errUploads, errList, b.Delete(ctx, keys...)); err != nil && t.err == nil {
		return fmt.Errorf("clean up %s: %w", t.prefix, err)
	}
	return t.err
}

// Latencies are those of one kind of request, sent one at a time, in rising order.
type Latencies []time.Duration

// Percentile returns the latency that so many hundredths of the requests kept within.
func (l Latencies) Percentile(p int) time.Duration { return l[(len(l)-1)*p/100] }

// PerSecond returns how many such requests fit in a second.
func (l Latencies) PerSecond() float64 {
	var total time.Duration
	for _, d := range l {
		total += d
	}
	return float64(len(l)) / total.Seconds()
}

// Speed has the requests that a push and a fetch wait for: a read that finds an object
// unchanged, a write of a new one, and swaps of one key.
type Speed struct{ Read, Write, Swap Latencies }

// Floor is the time by which an agent's loop is judged: a read for the listing,
// a write and a swap for the push, and two reads for the fetch.
func (s Speed) Floor() time.Duration {
	return 3*s.Read.Percentile(50) + s.Write.Percentile(50) + s.Swap.Percentile(50)
}

// Measure times a store that is otherwise left alone.
func Measure(ctx context.Context, b bucket.Bucket) (s Speed, err error) {
	err = try(ctx, b, func(t *trial) {
		version := t.swap("k", bucket.Absent, randomBytes(sampleBytes), nil)
		s.Read = t.sample(func() { t.get("k", version, bucket.ErrUnchanged) })
		s.Write = t.sample(func() { t.put(rand.Text(), randomBytes(sampleBytes)) })
		s.Swap = t.sample(func() { version = t.swap("k", version, randomBytes(sampleBytes), nil) })
	})
	return s, err
}

func (t *trial) sample(request func()) (l Latencies) {
	for start := time.Now(); len(l) < maxSamples && time.Since(start) < sampleTime; {
		sent := time.Now()
		request()
		l = append(l, time.Since(sent))
	}
	slices.Sort(l)
	return l
}
