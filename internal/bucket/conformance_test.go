package bucket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// conformance is what Kedge asks of any bucket. Each check starts with none
// of its keys in use.
var conformance = map[string]func(*testing.T, bucket.Bucket){
	"get": checkGet, "sizes": checkSizes, "ranges": checkRanges, "swap": checkSwap,
	"list": checkList, "pages": checkPages, "names": checkNames, "counter": checkRacingCounter,
	"probe": checkProbe,
}

func TestConformance(t *testing.T) {
	// Each store gives a way to make empty buckets.
	stores := map[string]func(*testing.T) func(name string) bucket.Bucket{
		"memory": func(*testing.T) func(string) bucket.Bucket {
			return func(string) bucket.Bucket { return bucket.Monitored(bucket.NewMetered(buckettest.NewMemory(), nil)) }
		},
		"standin": func(t *testing.T) func(string) bucket.Bucket {
			url, _ := buckettest.StartStandin(t)
			return func(name string) bucket.Bucket { return buckettest.Open(t, url+"/"+name, "a") }
		},
		"versitygw": func(t *testing.T) func(string) bucket.Bucket {
			url := buckettest.StartVersity(t, "127.0.0.1:7401")
			return func(name string) bucket.Bucket { return buckettest.Open(t, url+"/"+name, "127.0.0.1:7401") }
		},
	}
	for name, start := range stores {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			empty := start(t)
			for name, check := range conformance {
				t.Run(name, func(t *testing.T) { check(t, empty(name)) })
			}
		})
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	wantError(t, err, nil)
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func put(t testing.TB, b bucket.Bucket, key string, data []byte) {
	t.Helper()
	must(t, b.Put(t.Context(), key, bytes.NewReader(data), int64(len(data))))
}

func wantContent(t *testing.T, b bucket.Bucket, key string, want []byte) bucket.Info {
	t.Helper()
	data, info, err := b.Get(t.Context(), key, bucket.Absent)
	must(t, err)
	if !bytes.Equal(data, want) || info.Size != int64(len(want)) || info.Key != key {
		t.Fatalf("%s: got %.40q, %+v; want %.40q", key, data, info, want)
	}
	return info
}

func wantKeys(t *testing.T, b bucket.Bucket, prefix, after string, limit int, want ...string) []bucket.Info {
	t.Helper()
	infos, err := b.List(t.Context(), prefix, after, limit)
	must(t, err)
	if !slices.EqualFunc(infos, want, func(i bucket.Info, key string) bool { return i.Key == key }) {
		t.Fatalf("List(%q, %q, %d) = %v, want %q", prefix, after, limit, infos, want)
	}
	return infos
}

func checkGet(t *testing.T, b bucket.Bucket) {
	_, _, err := b.Get(t.Context(), "k", bucket.Absent)
	wantError(t, err, bucket.ErrNotFound)

	put(t, b, "k", []byte("one"))
	first := wantContent(t, b, "k", []byte("one"))
	if time.Since(first.Modified).Abs() > time.Hour || first.Modified.Nanosecond() != 0 {
		t.Errorf("Modified is %v", first.Modified)
	}
	if listed := wantKeys(t, b, "", "", 2, "k")[0]; listed.Version != first.Version || listed.Size != 3 || !listed.Modified.Equal(first.Modified) {
		t.Errorf("listed as %+v, read as %+v", listed, first)
	}
	_, _, err = b.Get(t.Context(), "k", first.Version)
	wantError(t, err, bucket.ErrUnchanged)

	put(t, b, "k", []byte("two"))
	data, second, err := b.Get(t.Context(), "k", first.Version)
	if err != nil || string(data) != "two" || second.Version == first.Version {
		t.Fatalf("after a change: %q, %+v, %v", data, second, err)
	}

	must(t, b.Delete(t.Context(), "k"))
	must(t, b.Delete(t.Context(), "k"))
	must(t, b.Delete(t.Context()))
	_, _, err = b.Get(t.Context(), "k", second.Version)
	wantError(t, err, bucket.ErrNotFound)
}

func checkSizes(t *testing.T, b bucket.Bucket) {
	for _, size := range []int{0, 1, 32 << 10, 32<<10 + 1, bucket.PartBytes, 0} {
		data := randomBytes(size)
		put(t, b, "k", data)
		wantContent(t, b, "k", data)
	}
}

func checkRanges(t *testing.T, b bucket.Bucket) {
	wantError(t, b.ReadAt(t.Context(), "k", make([]byte, 1), 0), bucket.ErrNotFound)
	for _, size := range []int{100, 100_000, 2*bucket.PartBytes + 100} {
		data := randomBytes(size)
		put(t, b, "k", data)
		for _, r := range [][2]int{{0, 1}, {0, size}, {size - 1, size}, {size / 3, size - 7}} {
			dst := make([]byte, r[1]-r[0])
			must(t, b.ReadAt(t.Context(), "k", dst, int64(r[0])))
			if !bytes.Equal(dst, data[r[0]:r[1]]) {
				t.Errorf("bytes %v of %d are wrong", r, size)
			}
		}
		for _, offset := range []int{size - 1, size} {
			if b.ReadAt(t.Context(), "k", make([]byte, 2), int64(offset)) == nil {
				t.Errorf("read 2 bytes at %d of %d", offset, size)
			}
		}
	}
	if uploads, err := b.Uploads(t.Context(), ""); err != nil || len(uploads) > 0 {
		t.Errorf("unfinished uploads: %v, %v", uploads, err)
	}
}

func checkSwap(t *testing.T, b bucket.Bucket) {
	swap := func(old bucket.Version, body string, want error) bucket.Version {
		t.Helper()
		version, err := b.Swap(t.Context(), "k", old, []byte(body))
		wantError(t, err, want)
		return version
	}
	first := swap(bucket.Absent, "one", nil)
	swap(bucket.Absent, "created twice", bucket.ErrConflict)
	second := swap(first, "two", nil)
	swap(first, "stale", bucket.ErrConflict)
	if info := wantContent(t, b, "k", []byte("two")); info.Version != second {
		t.Errorf("swap returned version %s, a read %s", second, info.Version)
	}
	must(t, b.Delete(t.Context(), "k"))
	swap(second, "deleted", bucket.ErrConflict)
	wantKeys(t, b, "", "", 1)
}

func checkList(t *testing.T, b bucket.Bucket) {
	for _, key := range []string{"b/2", "a/1", "b/1", "b/3/x", "bb", "b-1", "c"} {
		put(t, b, key, nil)
	}
	wantKeys(t, b, "", "", 9, "a/1", "b-1", "b/1", "b/2", "b/3/x", "bb", "c")
	wantKeys(t, b, "b/", "", 9, "b/1", "b/2", "b/3/x")
	wantKeys(t, b, "b/", "a", 2, "b/1", "b/2")
	wantKeys(t, b, "b", "b/2", 9, "b/3/x", "bb")
	wantKeys(t, b, "b/", "b/11", 1, "b/2")
	wantKeys(t, b, "b/", "c", 9)
	wantKeys(t, b, "d/", "", 9)
	must(t, b.Delete(t.Context(), "b/1", "missing", "b/3/x"))
	wantKeys(t, b, "b/", "", 9, "b/2")
}

func checkPages(t *testing.T, b bucket.Bucket) {
	keys := make([]string, 1010)
	var group errgroup.Group
	group.SetLimit(32)
	for i := range keys {
		keys[i] = fmt.Sprintf("%04d", i)
		group.Go(func() error { return b.Put(t.Context(), keys[i], strings.NewReader("x"), 1) })
	}
	must(t, group.Wait())
	wantKeys(t, b, "", "", 2000, keys...)
	wantKeys(t, b, "", keys[1], 1005, keys[2:1007]...)
	must(t, b.Delete(t.Context(), keys[1:]...))
	wantKeys(t, b, "", "", 2000, keys[0])
}

func checkNames(t *testing.T, b bucket.Bucket) {
	keys := []string{"a b+c", "a%20", "a&<b>", "a?b#c=d", "a@b:c,~_.git/x", "é/日本"}
	for _, key := range keys {
		put(t, b, key, []byte(key))
		wantContent(t, b, key, []byte(key))
	}
	wantKeys(t, b, "", "", 9, keys...)
	must(t, b.Delete(t.Context(), keys...))
	wantKeys(t, b, "", "", 9)
}

// checkRacingCounter has writers race to increment a counter. If two ever won
// the same race, or a read were stale, the count would come out short.
func checkRacingCounter(t *testing.T, b bucket.Bucket) {
	const writers, increments = 8, 15
	var group errgroup.Group
	for range writers {
		group.Go(func() error {
			for seen, won := 0, 0; won < increments; {
				data, info, err := b.Get(t.Context(), "k", bucket.Absent)
				if err != nil && !errors.Is(err, bucket.ErrNotFound) {
					return err
				}
				n, _ := strconv.Atoi(string(data))
				if n < seen {
					return fmt.Errorf("read %d after %d", n, seen)
				}
				seen = n
				if _, err = b.Swap(t.Context(), "k", info.Version, []byte(strconv.Itoa(n+1))); err == nil {
					seen, won = n+1, won+1
				} else if !errors.Is(err, bucket.ErrConflict) {
					return err
				}
			}
			return nil
		})
	}
	must(t, group.Wait())
	wantContent(t, b, "k", []byte(strconv.Itoa(writers*increments)))
}

func checkProbe(t *testing.T, b bucket.Bucket) {
	var probes sync.WaitGroup
	for range 8 {
		probes.Go(func() {
			if err := bucket.Probe(t.Context(), b); err != nil {
				t.Error(err)
			}
		})
	}
	probes.Wait()
	wantKeys(t, b, "", "", 1)
}
