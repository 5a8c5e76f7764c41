package bucket_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
)

func putTagged(t *testing.T, b bucket.Bucket, data []byte) bucket.Tag {
	t.Helper()
	_, err := bucket.Write(t.Context(), b, "k", data)
	must(t, err)
	return seenTag(t, b)
}

func seenTag(t *testing.T, b bucket.Bucket) (tag bucket.Tag) {
	t.Helper()
	must(t, bucket.Look(t.Context(), b, "k", bucket.TagInto(&tag)))
	return tag
}

func TestLookFindsTheTagOfTheLastWrite(t *testing.T) {
	for name, start := range map[string]func(*testing.T) string{
		"stand-in": func(t *testing.T) string {
			url, _ := buckettest.StartStandin(t)
			return url
		},
		"versitygw": func(t *testing.T) string { return buckettest.StartVersity(t) },
		"given":     func(t *testing.T) string { return buckettest.Given(t) },
	} {
		t.Run(name, func(t *testing.T) {
			url := start(t)
			if url == "" {
				t.Skip("KEDGE_TEST_BUCKET is not set")
			}
			b, seen := buckettest.Open(t, url, buckettest.Name), map[bucket.Tag]bool{"": true}
			for _, size := range []int{1, 1, bucket.PartBytes + 1, 1} {
				tag := putTagged(t, b, make([]byte, size))
				if seen[tag] {
					t.Errorf("a write of %d bytes has the tag %q, which is not its own", size, tag)
				}
				seen[tag] = true
			}
		})
	}
}

// The first attempt is held until the client has given it up, and its retry has succeeded.
func TestAttemptThatLandsLateHasATagOfItsOwn(t *testing.T) {
	t.Parallel()
	b, store := startFaulty(t, control.Fault{Kind: control.Hold, Ops: []control.Op{control.Put}, Count: 1})
	retry := putTagged(t, b, []byte("data"))
	must(t, store.ClearFaults(t.Context()))
	if found := seenTag(t, b); found == retry || found == "" {
		t.Errorf("the retry has the tag %q, and the first attempt %q", retry, found)
	}
}

// An altered tag would never be the one that was written.
func TestTagThatTheStoreAltersCountsAsNone(t *testing.T) {
	t.Parallel()
	address, _ := buckettest.StartStandin(t)
	store, err := url.Parse(address)
	must(t, err)
	for name, alter := range map[string]func(string) string{
		"dropped":    func(string) string { return "" },
		"lower case": strings.ToLower,
		"quoted":     strconv.Quote,
		"cut short":  func(tag string) string { return tag[:16] },
		"repeated":   func(tag string) string { return tag + "," + tag },
	} {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: store.Scheme, Host: store.Host})
		proxy.ModifyResponse = func(resp *http.Response) error {
			if tag := resp.Header.Get("X-Amz-Meta-Write"); tag != "" {
				resp.Header.Set("X-Amz-Meta-Write", alter(tag))
			}
			return nil
		}
		gateway := httptest.NewServer(proxy)
		t.Cleanup(gateway.Close)
		b := buckettest.Open(t, gateway.URL+store.Path, buckettest.Name)
		putTagged(t, b, []byte("data"))
		if found := seenTag(t, b); found != "" {
			t.Errorf("%s: found the tag %q", name, found)
		}
		wantError(t, bucket.Probe(t.Context(), b), bucket.ErrUnsafe)
	}
}
