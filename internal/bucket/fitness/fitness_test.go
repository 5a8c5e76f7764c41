package fitness_test

import (
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/fitness"
	"kedge.dev/kedge/internal/bucket/folder"
	"kedge.dev/kedge/internal/dev/standin/control"
)

func TestConformance(t *testing.T) {
	stores := map[string]func(*testing.T) bucket.Bucket{
		"memory": func(*testing.T) bucket.Bucket {
			return bucket.Monitored(bucket.NewMetered(buckettest.NewMemory(), nil))
		},
		"standin": func(t *testing.T) bucket.Bucket {
			url, _ := buckettest.StartStandin(t)
			return buckettest.Open(t, url, "a")
		},
		"standin-with-bare-tags": func(t *testing.T) bucket.Bucket {
			url, store := buckettest.StartStandin(t)
			if _, err := store.AddFault(t.Context(), control.Fault{Kind: control.BareTags}); err != nil {
				t.Fatal(err)
			}
			return buckettest.Open(t, url, "a")
		},
		"folder": func(t *testing.T) bucket.Bucket {
			b, err := folder.Open(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(b.Close)
			return b
		},
		"versitygw": func(t *testing.T) bucket.Bucket {
			return buckettest.Open(t, buckettest.StartVersity(t, "127.0.0.1:7401"), "127.0.0.1:7401")
		},
		"given": func(t *testing.T) bucket.Bucket { return buckettest.Open(t, given(t), "a") },
		"given-behind-standin": func(t *testing.T) bucket.Bucket {
			url, _ := buckettest.StartStandinBefore(t, given(t))
			return buckettest.Open(t, url, "a")
		},
	}
	for name, open := range stores {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := open(t)
			if err := b.Put(t.Context(), "other", strings.NewReader("x"), 1); err != nil {
				t.Fatal(err)
			}
			for _, r := range fitness.Check(t.Context(), b) {
				if r.Err != nil {
					t.Errorf("%s\n%v", r.Promise, r.Err)
				}
			}
			left, err := bucket.ListAll(t.Context(), b, "")
			// Ceph now and then goes on listing a key that it has deleted. A read tells what is really left.
			left = slices.DeleteFunc(left, func(listed bucket.Info) bool {
				_, _, err := b.Get(t.Context(), listed.Key, bucket.Absent)
				return errors.Is(err, bucket.ErrNotFound)
			})
			if err != nil || len(left) != 1 || left[0].Key != "other" {
				t.Errorf("want the bucket as it was, got %v, %v", left, err)
			}
		})
	}
}

func given(t *testing.T) string {
	url := buckettest.Given(t)
	if url == "" {
		t.Skip("KEDGE_TEST_BUCKET is not set. With Ceph installed, try: kedge-lab ceph go test ./internal/bucket/fitness")
	}
	return url
}

// A flawed store has one flaw, by name.
type flawed struct {
	bucket.Bucket
	flaw  string
	reads atomic.Int64
}

func (b *flawed) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	if b.flaw == "ignores If-None-Match" {
		known = bucket.Absent
	}
	data, info, err := b.Bucket.Get(ctx, key, known, opts...)
	if b.flaw == "has two clocks" && b.reads.Add(1)%2 == 0 {
		info.Modified = info.Modified.Add(time.Minute)
	}
	return data, info, err
}

func (b *flawed) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	switch b.flaw {
	case "cuts objects short":
		size = min(size, 1<<20)
	case "decodes keys":
		key = strings.ReplaceAll(key, "+", " ")
	}
	return b.Bucket.Put(ctx, key, body, size, opts...)
}

func (b *flawed) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	if b.flaw == "ignores ranges" {
		offset = 0
	}
	if b.flaw == "drops metadata at times" && b.reads.Add(1)%2 == 0 {
		defer bucket.OptionsOf(opts).NoteTag("")
	}
	return b.Bucket.ReadAt(ctx, key, dst, offset, opts...)
}

func (b *flawed) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	time.Sleep(time.Millisecond) // so that writers race
	for {
		version, err := b.Bucket.Swap(ctx, key, old, body, opts...)
		if err == nil || b.flaw != "ignores If-Match" {
			return version, err
		}
		_, info, _ := b.Bucket.Get(ctx, key, bucket.Absent)
		old = info.Version
	}
}

func (b *flawed) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	found, err := b.Bucket.List(ctx, prefix, after, limit)
	switch b.flaw {
	case "lists out of order":
		slices.Reverse(found[:min(2, len(found))])
	case "lists one page":
		found = found[:min(1000, len(found))]
	}
	return found, err
}

func TestEachCheckCatchesAFlaw(t *testing.T) {
	for _, c := range [][2]string{
		{"ignores If-None-Match", "A read sees"},
		{"ignores If-Match", "A swap is refused"},
		{"ignores If-Match", "Of swaps that race"},
		{"ignores If-Match", "Writers that keep racing"},
		{"cuts objects short", "Objects of any size"},
		{"ignores ranges", "An object can be uploaded"},
		{"lists out of order", "A listing is in order"},
		{"lists one page", "Over a thousand"},
		{"decodes keys", "A key may"},
		{"has two clocks", "Objects are dated"},
		{"drops metadata at times", "An object's metadata"},
	} {
		synctest.Test(t, func(t *testing.T) {
			caught := func(r fitness.Result) bool { return strings.HasPrefix(r.Promise, c[1]) && r.Err != nil }
			if !slices.ContainsFunc(fitness.Check(t.Context(), &flawed{Bucket: buckettest.NewMemory(), flaw: c[0]}), caught) {
				t.Errorf("%q passed a store that %s", c[1], c[0])
			}
		})
	}
}

func TestStoreThatIgnoresChecksumsFailsOnlyThatCheck(t *testing.T) {
	t.Parallel()
	at, _ := buckettest.StartStandin(t)
	store, err := url.Parse(at)
	if err != nil {
		t.Fatal(err)
	}
	gateway := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = store.Scheme, store.Host
		r.Out.Header.Del("X-Amz-Content-Sha256")
	}})
	defer gateway.Close()
	var failed []string
	for _, r := range fitness.Check(t.Context(), buckettest.Open(t, gateway.URL+store.Path, "a")) {
		if r.Err != nil {
			failed = append(failed, r.Err.Error())
		}
	}
	if len(failed) != 1 || !strings.Contains(failed[0], "x-amz-content-sha256") {
		t.Errorf("the failures are %q, want only that of the checksum", failed)
	}
}

func TestMeasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := buckettest.NewMemory()
		takes := map[buckettest.Op]int{buckettest.Get: 10, buckettest.Put: 30, buckettest.Swap: 40}
		m.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(time.Duration(takes[call.Op]) * time.Millisecond)
			return apply()
		})
		speed, err := fitness.Measure(t.Context(), m)
		if err != nil || speed.Floor() != 100*time.Millisecond || speed.Swap.PerSecond() != 25 {
			t.Errorf("want a floor of 100 ms and 25 swaps a second, got %v, %v, %v", speed.Floor(), speed.Swap.PerSecond(), err)
		}
	})
}
