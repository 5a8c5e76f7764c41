package bucket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// benchmark calls op from many goroutines, with an object of the given size in
// the bucket. Set KEDGE_TEST_BUCKET to the URL of a bucket in another process
// to keep the store's CPU out of the figures.
func benchmark(b *testing.B, size int, op func(s bucket.Bucket, info bucket.Info) error) {
	url := buckettest.Given(b)
	if url == "" {
		url, _ = buckettest.StartStandin(b)
	}
	s := buckettest.Open(b, url+"/"+b.Name(), "bench")
	put(b, s, "k", randomBytes(size))
	infos, err := s.List(b.Context(), "k", "", 1)
	must(b, err)
	b.ReportAllocs()
	b.SetParallelism(16)
	b.ResetTimer()
	start := cpuTime(b)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := op(s, infos[0]); err != nil && !errors.Is(err, bucket.ErrUnchanged) {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64((cpuTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkGetUnchanged(b *testing.B) {
	benchmark(b, 8<<10, func(s bucket.Bucket, info bucket.Info) error {
		_, _, err := s.Get(b.Context(), info.Key, info.Version)
		return err
	})
}

func BenchmarkGetChanged(b *testing.B) {
	benchmark(b, 8<<10, func(s bucket.Bucket, info bucket.Info) error {
		_, _, err := s.Get(b.Context(), info.Key, `"old"`)
		return err
	})
}

func BenchmarkPutSmall(b *testing.B) {
	benchmark(b, 1, func(s bucket.Bucket, _ bucket.Info) error {
		return s.Put(b.Context(), rand.Text(), bytes.NewReader(randomBytes(1<<10)), 1<<10)
	})
}

func BenchmarkReadChunk(b *testing.B) {
	b.SetBytes(bucket.ChunkBytes)
	benchmark(b, 4*bucket.ChunkBytes, func(s bucket.Bucket, info bucket.Info) error {
		return s.ReadAt(b.Context(), info.Key, make([]byte, bucket.ChunkBytes), bucket.ChunkBytes)
	})
}
