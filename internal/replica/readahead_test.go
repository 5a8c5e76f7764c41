package replica_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestRecordIsReadAheadOnlyByAServerThatIsServing(t *testing.T) {
	for _, serving := range []bool{true, false} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			writer.tick()
			link := must(bucket.Write(t.Context(), writer.store, testRepo.NewKey(0, wal.KindRecord), []byte("a receiver's record")))
			reads := reader.count(func(call buckettest.Call) bool { return call.Key == link.Key })
			if serving {
				reader.confirm().Release()
			}
			reader.set.SpreadLink(testRepo, link)
			synctest.Wait()
			ahead := reads.Load()
			must(reader.ReadFile(t.Context(), link))
			if serving != (ahead == 1) || reads.Load() != 1 {
				t.Errorf("serving: %t; the record was read %d times ahead, and %d in all", serving, ahead, reads.Load())
			}
		})
	}
}

func TestReplicaReadsAheadOnlyWhatItCanKeepUntilItsTurn(t *testing.T) {
	t.Run("behind by little", func(t *testing.T) { testReadingAhead(t, 10, 1) })
	t.Run("behind by much", func(t *testing.T) { testReadingAhead(t, 100<<10, 0) })
}

func testReadingAhead(t *testing.T, pushBytes int, wantReads int64) {
	inWorld(t, func(t *testing.T, writer, _ *server) {
		reader, set := startWithMemory(t, writer.store, 64<<20)
		reader.Proposer = set.Open(testRepo)
		defer reader.Close()
		writer.tick()
		reader.confirm().Release()
		for i := range 20 {
			writer.push(newBlob(byte(i), pushBytes))
		}
		link := must(bucket.Write(t.Context(), writer.store, testRepo.NewKey(0, wal.KindRecord), []byte("a receiver's record")))
		var reads atomic.Int64
		caughtUp := make(chan struct{})
		defer close(caughtUp)
		reader.when(func(call buckettest.Call) bool {
			if call.Key == link.Key {
				reads.Add(1)
			}
			return wal.KindOf(call.Key) == wal.KindRecord
		}, func(_ context.Context, apply func() error) error {
			<-caughtUp
			return apply()
		})
		must(reader.ConfirmHead(t.Context()))
		set.SpreadLink(testRepo, link)
		synctest.Wait()
		if reads.Load() != wantReads {
			t.Errorf("the record was read ahead %d times, want %d", reads.Load(), wantReads)
		}
	})
}

func TestPreviewOfAPacksEndLeavesTheRestInTheBucket(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		var last blob
		for i := range 32 {
			last = writer.push(newBlob(byte(i), bucket.BlockBytes/2))
		}
		reader.serves(last)
		writer.gc()
		repacked := writer.confirm()
		defer repacked.Release()
		const metric = "kedge_replica_range_read_bytes_total"
		before, whole := reader.metric(metric), repacked.Packs[0]
		reader.Preview(t.Context(), *whole, 1)
		reader.serves(last)
		synctest.Wait()
		if read := reader.metric(metric) - before; int64(read) > whole.Link.Size/2 {
			t.Errorf("%d bytes of %d were read, want only the end and one blob", read, whole.Link.Size)
		}
	})
}
