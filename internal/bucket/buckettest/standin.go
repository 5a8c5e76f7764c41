package buckettest

import (
	"net"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/dev/standin"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// Name is the name of the bucket in the stores that this package starts.
const Name = "kedge"

// StartStandin runs a stand-in store, without latency, until the test ends. It
// returns the URL of an empty bucket there, and the store's controls.
func StartStandin(t testing.TB) (string, *control.Client) {
	t.Helper()
	store, err := standin.Open(standin.Config{Dir: t.TempDir()})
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
func Open(t testing.TB, url, name string) *bucket.S3 {
	t.Helper()
	b, err := bucket.Open(t.Context(), bucket.Config{URL: url, Name: name})
	must(t, err)
	t.Cleanup(b.Close)
	return b
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
