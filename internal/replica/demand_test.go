package replica_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

// A crowded server has heard of 400 replicas.
type crowded struct{ replica.Peers }

func (crowded) WarmPeers(string) []cluster.Member { return make([]cluster.Member, 400) }

// inCrowd tells a story of a reader that has a request in each gap.
func inCrowd(t *testing.T, story func(t *testing.T, writer, reader *server, isBusy bool, gap time.Duration)) {
	for isBusy, gap := range map[bool]time.Duration{false: time.Second / 3, true: time.Second / 30} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			story(t, start(t, store), startAmong(t, store, 0, crowded{start(t, store).peers}), isBusy, gap)
		})
	}
}

func TestOnlyABusyServerOfManyBuildsACopy(t *testing.T) {
	inCrowd(t, func(t *testing.T, writer, reader *server, isBusy bool, gap time.Duration) {
		writer.push(newBlob(1, warmedBytes))
		reader.ask(300, gap)
		if read := reader.blockBytesRead(); (isBusy && read < warmedBytes) || (!isBusy && read > 0) {
			t.Errorf("with a request in each %v, %d bytes were read", gap, read)
		}
	})
}

func TestOneServerOfManyCopiesHashTables(t *testing.T) {
	inCrowd(t, func(t *testing.T, writer, reader *server, isBusy bool, gap time.Duration) {
		const objects = 50_000
		var out bytes.Buffer
		w, some := must(pack.NewWriter(&out, objects, nil)), blob{}
		for i := range objects {
			some.body = fmt.Append(nil, i)
			must(0, w.Add(some.object(), some.body))
		}
		must(0, w.Close())
		writer.pushPack(some, out.Bytes())
		reader.ask(300, gap)
		start, end := must(pack.Open(out.Bytes())).Buckets()
		if read := int64(reader.blockBytesRead()); read < end-start || (!isBusy && read > end-start+2*bucket.BlockBytes) {
			t.Errorf("with a request in each %v, %d bytes were read for a table of %d", gap, read, end-start)
		}
	})
}

func TestHashTablesOfOneServerOfManyOutlastAFullCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cacheBytes = 16 << 20
		store := buckettest.NewMemory()
		writer := start(t, store)
		reader := startAmong(t, store, cacheBytes, crowded{writer.peers})
		reader.serves(writer.push(newBlob(1, 2*cacheBytes)))
		blobs := make([]blob, 100_000)
		for i := range blobs {
			blobs[i].body = fmt.Append(nil, i)
		}
		writer.pushPack(blobs[0], packOf(blobs))
		reader.ask(100, time.Second/3)
		reader.serves(writer.push(newBlob(2, 2*cacheBytes)))
		snapshot := reader.confirm()
		defer snapshot.Release()
		file := snapshot.Objects(t.Context()).Files()[1]
		for at, end := file.Buckets(); at < end; at += bucket.BlockBytes {
			if !file.Source().(pack.Resident).Has(at) {
				t.Errorf("the block at %d is not here", at)
			}
		}
	})
}

func TestOnlyABusyServerOfManyReadsAllOfAFold(t *testing.T) {
	inCrowd(t, func(t *testing.T, writer, reader *server, isBusy bool, gap time.Duration) {
		const blobs, blobBytes = 64, bucket.BlockBytes / 2
		var last blob
		for i := range blobs {
			last = writer.push(newBlob(byte(i), blobBytes))
		}
		writer.gc()
		for range 300 {
			snap := reader.confirm()
			snap.NoteDemand()
			snap.Release()
			time.Sleep(gap)
		}
		reader.serves(last)
		synctest.Wait()
		if read := reader.blockBytesRead(); (isBusy && read < blobs*blobBytes) || (!isBusy && read > 4*bucket.BlockBytes) {
			t.Errorf("with a request in each %v, %d bytes were read", gap, read)
		}
	})
}

func TestServerOfACrowdHasANewPacksIndexBeforeItIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer := start(t, store)
		reader := startAmong(t, store, 0, crowded{writer.peers})
		var last blob
		for i := range 64 {
			last = writer.push(newBlob(byte(i), 16<<10))
			snapshot := reader.confirm()
			snapshot.NoteDemand()
			snapshot.Release()
			time.Sleep(time.Second / 4)
		}
		writer.gc()
		repacked := reader.confirm()
		defer repacked.Release()
		synctest.Wait()
		reads := reader.count(packReads)
		if _, ok, err := repacked.Objects(t.Context()).Files()[0].Find(last.id()); !ok || reads.Load() > 0 {
			t.Errorf("found: %v, %v, after %d reads; want none", ok, err, reads.Load())
		}
	})
}
