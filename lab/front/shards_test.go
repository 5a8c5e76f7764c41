package front

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSeveralStoresMakeOneBucket(t *testing.T) {
	var (
		stores   []*url.URL
		controls []*control.Client
	)
	for range 3 {
		address, c := buckettest.StartStandin(t)
		u, err := url.Parse(address)
		must(t, err)
		stores, controls = append(stores, &url.URL{Scheme: u.Scheme, Host: u.Host}), append(controls, c)
	}
	front := httptest.NewServer(New(io.Discard, stores...))
	defer front.Close()
	b, ctx := buckettest.Open(t, front.URL+"/b", "test"), t.Context()
	_, err := bucket.ReadRules(ctx, b) // A server asks as it starts.
	must(t, err)
	var keys []string
	for i := range 24 {
		keys = append(keys, fmt.Sprintf("data/o/r/%02d", i))
	}
	keys = append(keys, "index/o/r")
	for _, key := range keys {
		_, err := b.Swap(ctx, key, bucket.Absent, []byte(key))
		must(t, err)
	}
	expectListing := func(want []string) {
		t.Helper()
		var listed []string
		for after, more := "", true; more; {
			page, err := b.List(ctx, "", after, 5)
			must(t, err)
			for _, info := range page {
				listed, after = append(listed, info.Key), info.Key
			}
			more = len(page) > 0
		}
		if !slices.Equal(listed, want) {
			t.Errorf("listed %v, want %v", listed, want)
		}
	}
	expectListing(keys)
	for i, c := range controls {
		usage, err := c.Usage(ctx, "")
		must(t, err)
		isLogsAlone := i != 0 || usage.Objects == 1
		if usage.Objects == 0 || usage.Objects > 20 || !isLogsAlone {
			t.Errorf("store %d has %d of %d keys", i, usage.Objects, len(keys))
		}
	}
	usage, err := control.New(front.URL).Usage(ctx, "")
	must(t, err)
	stats, err := control.New(front.URL).Stats(ctx)
	must(t, err)
	if swaps := stats.ByOp[control.Swap].Requests; usage.Objects != int64(len(keys)) || swaps != usage.Objects {
		t.Errorf("the front counts %d objects and %d swaps, want %d of each", usage.Objects, swaps, len(keys))
	}
	must(t, b.Delete(ctx, keys[:20]...))
	expectListing(keys[20:])
	for _, key := range keys[20:] {
		if data, _, err := b.Get(ctx, key, bucket.Absent); err != nil || string(data) != key {
			t.Errorf("%s has %q: %v", key, data, err)
		}
	}
	must(t, control.New(front.URL).SetLimits(ctx, control.S3Limits))
	for i, store := range stores {
		answer, err := http.Get(store.String() + control.Root + "limits")
		must(t, err)
		var limits control.Limits
		must(t, errors.Join(json.NewDecoder(answer.Body).Decode(&limits), answer.Body.Close()))
		if limits.Shards != len(stores)-1 || limits.PrefixWrites != control.S3Limits.PrefixWrites {
			t.Errorf("store %d has the limits %+v", i, limits)
		}
	}
}
