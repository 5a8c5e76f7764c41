package replica_test

import (
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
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
