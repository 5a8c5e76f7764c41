package replica_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

const warmedBytes = 6 << 20

// ask makes requests that read no object, and waits for what they cause.
func (s *server) ask(requests int, gap time.Duration) {
	for range requests {
		snap := s.confirm()
		snap.NoteDemand()
		snap.Release()
		time.Sleep(gap)
	}
	time.Sleep(2 * time.Second)
}

func (s *server) blockBytesRead() int { return s.metric("kedge_replica_range_read_bytes_total") }

func TestReplicaInDemandBuildsItsCopyAsRequestsPayForIt(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		first, second := writer.push(newBlob(1, warmedBytes)), writer.push(newBlob(2, largeBytes))
		reader.ask(100, time.Minute)
		reader.ask(32, time.Second)
		if read := reader.blockBytesRead(); read > 0 {
			t.Fatalf("requests that are rare or few had %d bytes read", read)
		}
		reader.ask(1, 10*time.Second)
		if read := reader.blockBytesRead(); read != 2<<20 {
			t.Fatalf("one more had %d bytes read, want one step", read)
		}
		reader.ask(20, time.Second)
		reads := reader.count(packReads)
		reader.serves(first, second)
		reader.ask(20, time.Second)
		if read := reader.blockBytesRead(); reads.Load() > 0 || read > warmedBytes+2*largeBytes {
			t.Errorf("after %d bytes the copy needed %d more reads", read, reads.Load())
		}
	})
}

type cutOff struct{ replica.Peers }

func (cutOff) Isolated() bool { return true }

func TestServerWithoutPeersBuildsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer := start(t, store)
		reader := startAmong(t, store, 0, cutOff{start(t, store).peers})
		writer.push(newBlob(1, warmedBytes))
		reader.ask(100, time.Second)
		if read := reader.blockBytesRead(); read > 0 {
			t.Errorf("%d bytes were read", read)
		}
	})
}

func TestCopyThatDoesNotFitIsNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer, reader := start(t, store), startWithDisk(t, store, warmedBytes-1<<20)
		writer.push(newBlob(1, warmedBytes))
		reader.ask(100, time.Second)
		if read := reader.blockBytesRead(); read > 0 {
			t.Errorf("%d bytes were read", read)
		}
	})
}

func TestCopyOfABusyRepositoryTakesOnlyPacksThatLast(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		work := func(seconds int) {
			for range seconds / 2 {
				writer.tick()
				reader.ask(10, 0)
			}
		}
		work(20)
		b := writer.push(newBlob(1, warmedBytes))
		for range 5 {
			work(10)
			writer.rewrite(b)
		}
		if read := reader.blockBytesRead(); read > 0 {
			t.Fatalf("%d bytes were read of packs that were soon replaced", read)
		}
		work(40)
		if read := reader.blockBytesRead(); read < warmedBytes {
			t.Errorf("only %d bytes were read of a pack that lasted", read)
		}
	})
}

// The disk says that it has room, as one does that is broken or over a quota. Requests then have only the memory for their blocks.
func TestCopyThatTheDiskRefusesIsPutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer, reader := start(t, store), start(t, store)
		reader.cache.Share(warmedBytes/2, func() int64 { return 0 })
		folder := filepath.Join(reader.dir, "kedge-files")
		must(0, os.Remove(folder))
		must(0, os.WriteFile(folder, nil, 0o600))
		writer.push(newBlob(1, warmedBytes))
		wanted := writer.push(newBlob(2, largeBytes))
		reader.serves(wanted)
		before := reader.blockBytesRead()
		reader.ask(100, time.Second)
		reader.serves(wanted)
		if read := reader.blockBytesRead() - before; read > 2<<20 {
			t.Errorf("%d bytes were read, want no more than one step", read)
		}
		must(0, os.Remove(folder))
		reader.ask(100, 10*time.Second)
		if held := reader.cache.Usage(); held < warmedBytes/2 {
			t.Errorf("the mended disk has only %d bytes", held)
		}
	})
}

func TestCopyOfAPackThatTheBucketHasDamagedIsPutOff(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		data := writer.push(newBlob(1, warmedBytes)).pack()
		snap := writer.confirm()
		defer snap.Release()
		data[1000]++
		must(bucket.Write(t.Context(), writer.store, snap.Packs[0].Link.Key, data))
		reader.ask(100, time.Second)
		if read := reader.blockBytesRead(); read > 2<<20 {
			t.Errorf("%d bytes were read, want no more than one step", read)
		}
		data[1000]--
		must(bucket.Write(t.Context(), writer.store, snap.Packs[0].Link.Key, data))
		reader.ask(100, 10*time.Second)
		if held := reader.cache.Usage(); held < warmedBytes {
			t.Errorf("after a repair the disk has only %d bytes", held)
		}
	})
}

// A ranked server has some others ahead of it, which it does not reach.
type ranked struct {
	replica.Peers
	ahead []cluster.Member
}

func (r ranked) Rank(repo string) []cluster.Member { return slices.Concat(r.ahead, r.Peers.Rank(repo)) }

func TestOnlyTheFirstThreeServersCopyLargeBlobs(t *testing.T) {
	for _, setApart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			writer, others := start(t, store), []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
			const blobBytes = 17 << 20
			large := writer.push(newBlob(1, blobBytes))
			ordinary := writer.push(newBlob(2, pack.MinLargeBlobBytes-100))
			if setApart {
				writer.push(newBlob(3, pack.MinLargeBlobBytes-100))
				writer.gc()
			}
			third, fourth := startAmong(t, store, 0, ranked{writer.peers, others[:2]}), startAmong(t, store, 0, ranked{writer.peers, others})
			third.ask(100, time.Second)
			fourth.ask(100, time.Second)
			if third.blockBytesRead() < blobBytes || fourth.blockBytesRead() > 1<<20 {
				t.Errorf("set apart: %t; the third read %d bytes, and the fourth %d", setApart, third.blockBytesRead(), fourth.blockBytesRead())
			}
			reads := fourth.count(packReads)
			fourth.serves(ordinary)
			if reads.Load() > 0 {
				t.Errorf("set apart: %t; the fourth has not copied the rest", setApart)
			}
			fourth.serves(large)
		})
	}
}
