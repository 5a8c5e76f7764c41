package bucket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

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
