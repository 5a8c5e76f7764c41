package replica_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// Git's first request has no token, and has read the index. Its second needs the hash.
func TestColdReplicaTellsItsHashWithNoOtherRead(t *testing.T) {
	for _, collected := range []bool{false, true} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			b := writer.push(newBlob(1, 100))
			if collected {
				writer.gc()
			}
			must(reader.ConfirmHead(t.Context()))
			reader.when(func(buckettest.Call) bool { return true }, func(_ context.Context, apply func() error) error {
				time.Sleep(10 * time.Millisecond)
				return apply()
			})
			begun := time.Now()
			if h, known := reader.KnownHash(t.Context()); !known || h != hashtest.Hash || time.Since(begun) > 0 {
				t.Errorf("collected: %v: got %v, %v after %v; want %v at once", collected, h, known, time.Since(begun), hashtest.Hash)
			}
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
			reads := reader.count(packReads)
			reader.serves(b)
			if reads.Load() > 0 {
				t.Errorf("collected: %v: the packs were not opened meanwhile", collected)
			}
		})
	}
}

func TestColdReplicaTakesNoHashFromAnOutdatedCheckpoint(t *testing.T) {
	other := git.SHA256
	if hashtest.Hash == other {
		other = git.SHA1
	}
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(1, 100))
		writer.gc()
		writer.log(wal.Entry{Delete: &wal.Delete{}})
		writer.log(wal.Entry{Create: &wal.Create{Hash: &other}})
		must(reader.ConfirmHead(t.Context()))
		if h, known := reader.KnownHash(t.Context()); !known || h != other {
			t.Errorf("got %v, %v; want %v", h, known, other)
		}
	})
}

func TestOpenHashIsNotKnown(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.log(wal.Entry{Create: &wal.Create{}})
		writer.gc()
		must(reader.ConfirmHead(t.Context()))
		if h, known := reader.KnownHash(t.Context()); known {
			t.Errorf("got %v, though the next push may choose", h)
		}
	})
}
