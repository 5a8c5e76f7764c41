package bucket_test

import (
	"context"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
)

func putTagged(t *testing.T, b bucket.Bucket, data []byte) bucket.Tag {
	t.Helper()
	tag, err := bucket.Tagged(t.Context(), func(ctx context.Context) error {
		_, err := bucket.Write(ctx, b, "k", data)
		return err
	})
	must(t, err)
	return tag
}

func seenTag(t *testing.T, b bucket.Bucket) bucket.Tag {
	t.Helper()
	tag, err := bucket.Tagged(t.Context(), func(ctx context.Context) error { return bucket.Look(ctx, b, "k") })
	must(t, err)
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
				if found := seenTag(t, b); found != tag || seen[tag] {
					t.Errorf("a write of %d bytes has the tag %q, and %q is found", size, tag, found)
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
