package s3

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

func TestBurstLeavesFewConnections(t *testing.T) {
	const burst, kept = 200, 32
	var arrived, requests sync.WaitGroup
	arrived.Add(burst)
	store := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrived.Done()
		arrived.Wait()
	}))
	closed := make(chan struct{}, burst)
	store.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed <- struct{}{}
		}
	}
	store.Start()
	defer store.Close()
	b, err := Open(t.Context(), Config{URL: store.URL + "/b"})
	if err != nil {
		t.Fatal(err)
	}
	b.transport.IdleConnTimeout = time.Hour
	for range burst {
		requests.Go(func() { _, _ = b.Swap(t.Context(), "k", bucket.Absent, nil) })
	}
	requests.Wait()
	for open := burst; open > kept; open-- {
		select {
		case <-closed:
		case <-time.After(10 * time.Second):
			t.Fatalf("%d connections stay open", open)
		}
	}
}
