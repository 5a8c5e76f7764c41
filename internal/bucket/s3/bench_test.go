package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// The store is in this process, and discards what it is sent.
func BenchmarkPutOverTLS(b *testing.B) {
	store := httptest.NewTLSServer(http.HandlerFunc(healthy))
	defer store.Close()
	d, err := Open(b.Context(), Config{URL: store.URL + "/name"})
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	d.transport.TLSClientConfig.RootCAs = store.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	for _, size := range []int64{1 << 10, 64 << 10, bucket.PartBytes} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			body := bytes.NewReader(make([]byte, size))
			b.SetBytes(size)
			for b.Loop() {
				if err := retry.Wrap(d).Put(b.Context(), "k", body, size); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
