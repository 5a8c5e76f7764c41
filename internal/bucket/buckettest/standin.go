package buckettest

import (
	"context"
	"crypto/rand"
	"net"
	"os"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/bucket/s3"
	"kedge.dev/kedge/internal/dev/standin"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// Name is the name of the bucket in the stores that this package starts.
const Name = "kedge"

// StartStandin runs a stand-in store, without latency, until the test ends. It
// returns the URL of an empty bucket there, and the store's controls.
func StartStandin(t testing.TB) (string, *control.Client) {
	t.Helper()
	return StartStandinBefore(t, "")
}

// Given returns the URL of an empty part of the bucket in KEDGE_TEST_BUCKET, which is
// emptied again when the test ends. It returns "" if that is not set.
//
// Setting it runs tests on a real store, which may differ from ours: an earlier build did not even start on Ceph.
// The gain was not otherwise measured. It is off because it needs a bucket and credentials. Set it to try a new
// kind of store, or after a change to package bucket. See journal/measurements/ceph.md.
func Given(t testing.TB) string {
	t.Helper()
	url := os.Getenv("KEDGE_TEST_BUCKET")
	if url == "" {
		return ""
	}
	url += "/" + rand.Text()
	b := Open(t, url, Name)
	t.Cleanup(func() {
		objects, err := bucket.ListAll(context.Background(), b, "")
		must(t, err)
		var keys []string
		for _, o := range objects {
			keys = append(keys, o.Key)
		}
		must(t, b.Delete(context.Background(), keys...))
	})
	return url
}

// StartStandinBefore is StartStandin for one that passes requests on to a real bucket, unless upstream is empty.
func StartStandinBefore(t testing.TB, upstream string) (string, *control.Client) {
	t.Helper()
	store, err := standin.Open(standin.Config{Dir: t.TempDir(), Upstream: upstream})
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	served := make(chan error, 1)
	go func() { served <- store.Serve(listener) }()
	t.Cleanup(func() {
		must(t, store.Close())
		must(t, <-served)
	})
	url := "http://" + listener.Addr().String()
	return url + "/" + Name, control.New(url)
}

// Open returns a client, by the given name, of the bucket at url.
func Open(t testing.TB, url, name string) *retry.Bucket {
	t.Helper()
	b, err := s3.Open(t.Context(), s3.Config{URL: url, Name: name, NoSharedFiles: os.Getenv("KEDGE_TEST_BUCKET") == ""})
	must(t, err)
	t.Cleanup(b.Close)
	return retry.Wrap(b)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
