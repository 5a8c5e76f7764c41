package replica_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestColdReplicaReadsACheckpointsSmallPacksByTheRecord(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		blobs := make([]blob, 200)
		writer.when(func(buckettest.Call) bool { return true }, func(_ context.Context, apply func() error) error {
			time.Sleep(10 * time.Millisecond) // So that the pushes share records.
			return apply()
		})
		var pushes sync.WaitGroup
		for i := range blobs {
			pushes.Go(func() { blobs[i] = writer.push(newBlob(byte(i), 100)) })
		}
		pushes.Wait()

		base := writer.confirm()
		defer base.Release()
		write := func(kind wal.Kind, data []byte) (bucket.Link, error) {
			return bucket.Write(t.Context(), writer.store, testRepo.NewKey(0, kind), data)
		}
		must(writer.Install(t.Context(), base.State, must(base.NewCheckpoint(&wal.Manifest{Position: base.Position, Facts: base.Facts}, write))))

		reads := reader.count(func(call buckettest.Call) bool { return call.Op == buckettest.ReadAt })
		snap := reader.confirm()
		defer snap.Release()
		for _, b := range blobs {
			must(0, read(snap.Objects(t.Context()), b))
		}
		if snap.Base != base.Position || reads.Load() > 20 {
			t.Errorf("%d packs took %d reads, from the checkpoint at %d", len(blobs), reads.Load(), snap.Base)
		}
	})
}
