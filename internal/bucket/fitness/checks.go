package fitness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

var checks = []struct {
	promise string
	run     func(*trial)
}{
	{"A read sees the write or deletion before it, and can ask whether an object has changed.", checkReads},
	{"A swap is refused if its version is stale, or its object is gone.", checkSwaps},
	{"Of swaps that race, one wins, no lifecycle rule is known to lose data, and all else holds that a server checks when it starts.", checkProbe},
	{"Writers that keep racing lose no update, and read nothing stale.", checkRacingCounter},
	{"Objects of any size come back whole.", checkSizes},
	{"An object can be uploaded in parts, and read in ranges.", checkRanges},
	{"A listing is in order, and shows the writes and deletions before it.", checkListing},
	{"Over a thousand keys can be listed and deleted.", checkPages},
	{"A key may have any characters.", checkNames},
	{"Objects are dated by one clock, which is within an hour of this machine's.", checkClock},
	{"An object's metadata comes with every read.", checkMetadata},
	{"A write that is damaged on its way is refused, by its checksum.", checkChecksum},
	{"A write that lands late does not bring back what a purge has erased.", checkLateWrites},
}

func checkReads(t *trial) {
	t.get("k", bucket.Absent, bucket.ErrNotFound)
	t.put("k", []byte("one"))
	first := t.wantContent("k", []byte("one"))
	t.get("k", first.Version, bucket.ErrUnchanged)

	t.put("k", []byte("two"))
	data, second := t.get("k", first.Version, nil)
	t.require(string(data) == "two" && second.Version != first.Version, "after a change, read %q with version %s", data, second.Version)

	t.delete("k")
	t.delete("k")
	t.delete()
	t.get("k", second.Version, bucket.ErrNotFound)
}

func checkSwaps(t *trial) {
	first := t.swap("k", bucket.Absent, []byte("one"), nil)
	t.swap("k", bucket.Absent, []byte("created twice"), bucket.ErrConflict)
	second := t.swap("k", first, []byte("two"), nil)
	t.swap("k", first, []byte("stale"), bucket.ErrConflict)
	read := t.wantContent("k", []byte("two"))
	t.require(read.Version == second, "a swap returned version %s, and a read %s", second, read.Version)
	t.delete("k")
	t.swap("k", second, []byte("deleted"), bucket.ErrConflict)
	t.wantKeys("", "", 1)
}

func checkProbe(t *trial) {
	t.together(4, func(t *trial, _ int) { t.call("the probe", nil, func() error { return bucket.Probe(t.ctx, t.bucket) }) })
}

// checkRacingCounter has each writer count up its own byte of one object. If two ever won the
// same race, or a read were stale, some byte would go back. A swap that fails may have landed:
// Ceph answers the loser of a close race with a 500.
func checkRacingCounter(t *trial) {
	const writers, increments = 8, 15
	t.swap("k", bucket.Absent, make([]byte, writers), nil)
	t.together(writers, func(t *trial, i int) {
		for seen := make([]byte, writers); seen[i] < increments && t.err == nil; {
			counts, info := t.get("k", bucket.Absent, nil)
			t.require(len(counts) == writers, "read %d bytes after writing %d", len(counts), writers)
			if t.err != nil {
				return
			}
			for w := range counts {
				t.require(counts[w] >= seen[w], "%w: counts went back from %v to %v", bucket.ErrUnsafe, seen, counts)
			}
			copy(seen, counts)
			if counts[i] == increments {
				return
			}
			counts[i]++
			if _, err := t.bucket.Swap(t.ctx, t.prefix+"k", info.Version, counts); err == nil {
				seen = counts
			}
		}
	})
	t.wantContent("k", bytes.Repeat([]byte{increments}, writers))
}

func checkSizes(t *trial) {
	for _, size := range []int{0, 1, 32 << 10, 32<<10 + 1, bucket.PartBytes, 0} {
		data := randomBytes(size)
		t.put("k", data)
		t.wantContent("k", data)
	}
}

func checkRanges(t *trial) {
	t.readAt("k", 0, 1, bucket.ErrNotFound)
	for _, size := range []int{100, 100_000, bucket.PartBytes + 100} {
		data := randomBytes(size)
		t.put("k", data)
		for _, r := range [][2]int{{0, 1}, {0, size}, {size - 1, size}, {size * 2 / 3, size - 7}} {
			t.require(bytes.Equal(t.readAt("k", r[0], r[1], nil), data[r[0]:r[1]]), "bytes %v of %d are wrong", r, size)
		}
		t.readAt("k", size-1, size+1, bucket.ErrMismatch)
		t.readAt("k", size, size+2, bucket.ErrMismatch)
	}
	t.call("a listing of uploads", nil, func() error {
		uploads, err := t.bucket.Uploads(t.ctx, t.prefix)
		if len(uploads) > 0 {
			return errors.New("a finished upload is listed as unfinished")
		}
		return err
	})
}

func checkListing(t *trial) {
	for _, key := range []string{"b/2", "a/1", "b/1", "b/3/x", "bb", "b-1", "c"} {
		t.put(key, []byte(key))
	}
	t.wantKeys("", "", 9, "a/1", "b-1", "b/1", "b/2", "b/3/x", "bb", "c")
	t.wantKeys("b/", "", 9, "b/1", "b/2", "b/3/x")
	t.wantKeys("b/", "a", 2, "b/1", "b/2")
	t.wantKeys("b", "b/2", 9, "b/3/x", "bb")
	t.wantKeys("b/", "b/11", 1, "b/2")
	t.wantKeys("b/", "c", 9)
	t.wantKeys("d/", "", 9)
	t.delete("b/1", "missing", "b/3/x")
	read := t.wantContent("b/2", []byte("b/2"))
	for _, listed := range t.wantKeys("b/", "", 9, "b/2") {
		same := listed.Version == read.Version && listed.Size == read.Size && listed.Modified.Equal(read.Modified)
		t.require(same, "listed as %+v, and read as %+v", listed, read)
	}
}

func checkPages(t *trial) {
	const writers = 32
	keys := make([]string, 1010)
	t.together(writers, func(t *trial, first int) {
		for i := first; i < len(keys); i += writers {
			keys[i] = fmt.Sprintf("%04d", i)
			t.put(keys[i], []byte("x"))
		}
	})
	t.wantKeys("", "", 2000, keys...)
	t.wantKeys("", keys[1], 1005, keys[2:1007]...)
	t.delete(keys[1:]...)
	t.wantKeys("", "", 2000, keys[0])
}

func checkNames(t *trial) {
	keys := []string{"a b+c", "a%20", "a&<b>", "a?b#c=d", "a@b:c,~_.git/x", "é/日本"}
	for _, key := range keys {
		t.put(key, []byte(key))
		t.wantContent(key, []byte(key))
	}
	t.wantKeys("", "", 9, keys...)
	t.delete(keys...)
	t.wantKeys("", "", 9)
}

// checkClock writes over many connections at once, since each of a store's gateways may have a clock of its own.
func checkClock(t *trial) {
	dates, start := make([]time.Time, 16), time.Now()
	t.together(len(dates), func(t *trial, i int) {
		t.put(fmt.Sprint(i), nil)
		dates[i] = t.wantContent(fmt.Sprint(i), nil).Modified
	})
	slices.SortFunc(dates, time.Time.Compare)
	spread, took := dates[len(dates)-1].Sub(dates[0]), time.Since(start)
	t.require(spread <= took+2*time.Second, "writes within %v are dated %v apart", took, spread)
	t.require(start.Sub(dates[0]).Abs() < time.Hour && dates[0].Nanosecond() == 0, "a write at %v is dated %v", start.UTC(), dates[0])
}

// checkMetadata reads over many connections at once, since only some of a store's gateways may pass metadata on.
func checkMetadata(t *trial) {
	t.put("k", []byte("x"))
	tags := make([]bucket.Tag, 32)
	t.together(len(tags), func(t *trial, i int) {
		t.call("a read", nil, func() error { return bucket.Look(t.ctx, t.bucket, t.prefix+"k", bucket.TagInto(&tags[i])) })
	})
	t.require(slices.Min(tags) != "", "some reads lack x-amz-meta-write as it was written, so they cannot guard against late writes")
}

// checkChecksum passes a store whose bytes cross no network.
func checkChecksum(t *trial) {
	type remote interface {
		RefusesDamage(ctx context.Context, key string) (bool, error)
	}
	if driver, ok := bucket.As[remote](t.bucket); ok {
		refused, err := driver.RefusesDamage(t.ctx, t.prefix+"k")
		t.require(err == nil, "%w", err)
		t.require(refused, "it took bytes that do not match their x-amz-content-sha256, so a flipped bit could lose a push")
	}
}

// checkLateWrites passes a store whose writes cross no network.
func checkLateWrites(t *trial) {
	type remote interface {
		CheckLateWrites(ctx context.Context, key string) error
	}
	if store, ok := bucket.As[remote](t.bucket); ok {
		const key = "data/a/b/0/000000000000000000000000.pack"
		defer t.bucket.Delete(t.ctx, t.prefix+key) //nolint:errcheck // No listing shows it, and it is empty.
		t.call("the late writes", nil, func() error { return store.CheckLateWrites(t.ctx, t.prefix+key) })
	}
}
