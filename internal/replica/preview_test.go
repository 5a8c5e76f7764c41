package replica_test

import (
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
)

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
