package replica_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

// withFollower is inWorld with a reader that has a replica before the story begins.
func withFollower(t *testing.T, story func(t *testing.T, writer, reader *server)) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(0, 10))
		reader.serves()
		story(t, writer, reader)
	})
}

func (s *server) rangeReadBytes() int {
	return s.metric("kedge_replica_range_read_bytes_total") / largeBytes
}

// hold returns the objects of a snapshot that a slow request is using.
func (s *server) hold() (*pack.Set, func()) {
	snap := s.confirm()
	return snap.Objects(s.t.Context()), snap.Release
}

func TestLargeBlobIsReadOnlyWhenItIsAskedFor(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, reader *server) {
		reads := reader.count(packReads)
		wanted, unwanted := writer.push(newBlob(1, largeBytes)), writer.push(newBlob(2, largeBytes))
		objects, release := reader.hold()
		defer release()
		if _, found, _ := objects.Find(unwanted.id()); !found || reads.Load() > 0 {
			t.Fatalf("found: %v, after %d reads of packs", found, reads.Load())
		}
		reader.serves(wanted, wanted, writer.push(wanted.edited()))
		synctest.Wait()
		if reads.Load() != 1 || len(reader.files()) != 1 {
			t.Errorf("%d reads of packs have left the files %v", reads.Load(), reader.files())
		}
	})
}

func TestColdReplicaReadsOnlyTheLargeBlobThatIsAskedFor(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, _ *server) {
		var blobs []blob
		for seed := range byte(3) {
			blobs = append(blobs, writer.push(newBlob(seed, 20*largeBytes)))
		}
		writer.gc()
		cold := start(t, writer.store)
		cold.serves(blobs[1])
		if cold.rangeReadBytes() != 20 {
			t.Errorf("it has read %d times %d bytes, want 20", cold.rangeReadBytes(), largeBytes)
		}
		cold.checkEviction()
	})
}

func TestLargeBlobIsReadOnceHoweverOftenItIsAskedFor(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		before, release := reader.hold()
		defer release()
		for range 6 {
			reader.serves(b)
			must(0, read(before, b))
			time.Sleep(time.Minute)
		}
		copies := slices.DeleteFunc(reader.files(), func(path string) bool { return filepath.Base(path) == "checksums" })
		if reader.rangeReadBytes() != 1 || len(copies) != 1 {
			t.Errorf("it has read the blob %d times, and has the files %v", reader.rangeReadBytes(), reader.files())
		}
	})
}

func TestSlowRequestFindsALargeBlobAfterItsPackIsSwept(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, reader *server) {
		kept, garbage := writer.push(newBlob(1, 60*largeBytes/2)), writer.push(newBlob(2, 60*largeBytes/2))
		objects, release := reader.hold()
		defer release()
		writer.expire(garbage)
		writer.gc()
		if err := read(objects, kept); err != nil {
			t.Error(err)
		}
		if err := read(objects, garbage); !errors.Is(err, pack.ErrCollected) {
			t.Errorf("what was collected: %v", err)
		}
	})
}

func TestRangeReadOutlastsABriefOutageAndReportsALongOne(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, reader *server) {
		for outage, want := range map[time.Duration]error{3 * time.Second: nil, time.Hour: replica.ErrUnconfirmed} {
			reader.store.Intercept(nil)
			b := writer.push(newBlob(byte(outage.Seconds()), largeBytes))
			objects, release := reader.hold()
			begun := time.Now()
			reader.when(func(buckettest.Call) bool { return time.Since(begun) < outage },
				func(context.Context, func() error) error { return errStore })
			if err := read(objects, b); !errors.Is(err, want) || time.Since(begun) > 12*time.Second {
				t.Errorf("an outage of %v: %v, after %v", outage, err, time.Since(begun))
			}
			release()
		}
	})
}

func TestLargeBlobThatTheBucketHasDamagedOrLostIsAnError(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		objects, release := reader.hold()
		defer release()
		reader.when(packReads, func(context.Context, func() error) error { return nil })
		if err := read(objects, b); !errors.Is(err, bucket.ErrMismatch) {
			t.Errorf("damaged: %v", err)
		}
		reader.when(packReads, func(context.Context, func() error) error { return bucket.ErrNotFound })
		if err := read(objects, b); err == nil || errors.Is(err, pack.ErrMissing) {
			t.Errorf("lost: %v", err)
		}
	})
}

func TestSlowRequestReadsADeltaWhoseBaseHasBeenCollected(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, reader *server) {
		base := writer.push(newBlob(1, largeBytes))
		delta := writer.push(base.edited())
		objects, release := reader.hold()
		defer release()
		writer.expire(base)
		writer.gc()
		if err := read(objects, base); !errors.Is(err, pack.ErrCollected) {
			t.Fatalf("the base: %v", err)
		}
		if err := read(objects, delta); err != nil {
			t.Error(err)
		}
	})
}

func TestLargeBlobIsServedThroughADiskThatIsDamagedOrTooSmall(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, _ *server) {
		for _, diskBytes := range []int64{1, bucket.BlockBytes, 1 << 30} {
			reader, wanted := startWithDisk(t, writer.store, diskBytes), writer.push(newBlob(1, 3*largeBytes))
			objects, release := reader.hold()
			must(0, read(objects, wanted))
			synctest.Wait()
			reader.corrupt()
			must(0, read(objects, wanted))
			release()
			reader.serves(wanted)
			writer.expire(wanted)
			writer.gc()
			reader.serves()
			time.Sleep(time.Minute)
			if len(reader.files()) > 0 {
				t.Errorf("the disk still holds %v", reader.files())
			}
			reader.checkEviction()
		}
	})
}

func TestSweptBlobIsServedThoughTheDiskCannotHoldIt(t *testing.T) {
	withFollower(t, func(t *testing.T, writer, _ *server) {
		reader := startWithDisk(t, writer.store, bucket.BlockBytes)
		kept, garbage := writer.push(newBlob(1, 60*largeBytes/2)), writer.push(newBlob(2, 60*largeBytes/2))
		objects, release := reader.hold()
		writer.expire(garbage)
		writer.gc()
		if err := read(objects, kept); err != nil {
			t.Error(err)
		}
		release()
		writer.expire(kept)
		writer.gc()
		reader.serves()
		time.Sleep(time.Minute)
		if len(reader.files()) > 0 {
			t.Errorf("the disk still holds %v", reader.files())
		}
		reader.checkEviction()
	})
}
