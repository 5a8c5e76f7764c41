package s3

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// The store serves one request at a time, also for a client that has left. For 8 s it has four fifths of what is needed.
func TestStoreWithAQueueGetsFewSpareRequests(t *testing.T) {
	const servers, wanted, slowSeconds = 10, 40, 8
	synctest.Test(t, func(t *testing.T) {
		var (
			mu                         sync.Mutex
			free                       time.Time
			perSecond, requests, dials atomic.Int64
			fleet                      []*bucket.Monitor
		)
		store := func(w http.ResponseWriter, _ *http.Request) {
			requests.Add(1)
			mu.Lock()
			wait := max(time.Until(free), 0) + time.Second/time.Duration(perSecond.Load())
			free = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
			w.Header().Set("Etag", `"1"`)
			w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
			_, _ = io.WriteString(w, "ours")
		}
		for range servers {
			d := pipedDriver(t, store)
			t.Cleanup(d.Close)
			dial := d.transport.DialContext
			d.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				dials.Add(1)
				return dial(ctx, network, address)
			}
			pinned := bucket.NewPinned(retry.Wrap(d))
			pinned.Pin("id", "ours")
			fleet = append(fleet, bucket.Monitored(pinned))
		}
		var (
			calls  sync.WaitGroup
			failed atomic.Int64
		)
		load := func(capacity int64, seconds int) {
			perSecond.Store(capacity)
			for i := range wanted * seconds {
				calls.Go(func() {
					if _, _, err := fleet[i%servers].Get(t.Context(), "k", bucket.Absent, bucket.AnyStore()); err != nil {
						failed.Add(1)
					}
				})
				time.Sleep(time.Second / wanted)
			}
		}
		load(3*wanted, 2)
		load(wanted*4/5, slowSeconds)
		load(3*wanted, slowSeconds)
		calls.Wait()
		time.Sleep(time.Minute) // The pings end.
		made := int64(wanted * (2 + 2*slowSeconds))
		t.Logf("%d calls took %d requests on %d connections", made, requests.Load(), dials.Load())
		// Each connection has a check.
		if spare := requests.Load() - dials.Load() - made; failed.Load() > 0 || spare > made/10 || dials.Load() > made/3 {
			t.Errorf("%d calls have failed, and %d requests were spare", failed.Load(), spare)
		}
	})
}

func TestSilentStoreGetsOneSpareRequestASecond(t *testing.T) {
	const callers = 20
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			hang(w, r)
		}))
		var waiting sync.WaitGroup
		begun := time.Now()
		for range callers {
			waiting.Go(func() { _ = calls["get"](t.Context(), m) })
			waiting.Go(func() { _ = m.Ready(t.Context()) })
		}
		waiting.Wait()
		defer time.Sleep(time.Minute)
		if spare, took := requests.Load()-callers, time.Since(begun); spare > int64(took.Seconds())+2 {
			t.Errorf("%d spare requests in %v", spare, took)
		}
	})
}

// Peers would leave a server whose last call has failed.
func TestSlowStoreFailsNoCallOfAServerThatIsAskedIfItIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Duration(delay.Load()))
			answerTruly(w, r)
		}))
		var checks sync.WaitGroup
		for range 5 {
			checks.Go(func() {
				if err := m.Ready(t.Context()); err != nil {
					t.Errorf("beside other checks: %v", err)
				}
			})
		}
		checks.Wait()
		time.Sleep(time.Minute)
		delay.Store(int64(3 * time.Second))
		if m.Ready(t.Context()) == nil || m.LastCallFailed() {
			t.Errorf("a call is said to have failed: %v", m.LastCallFailed())
		}
	})
}

func TestRepeatsOfHeldWritesLeavePingsTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				_, _ = io.Copy(io.Discard, r.Body)
				hang(w, r)
			} else {
				answerTruly(w, r)
			}
		}))
		var writes sync.WaitGroup
		for range 20 {
			writes.Go(func() { _ = m.Put(t.Context(), "k", strings.NewReader("x"), 1) })
			time.Sleep(3 * time.Millisecond)
		}
		time.Sleep(1215 * time.Millisecond) // The first repeat has gone out, and others ask sooner after each turn than a ping does.
		if err := m.Ready(t.Context()); err != nil {
			t.Errorf("a store that serves reads gives %v", err)
		}
		writes.Wait()
		time.Sleep(time.Minute)
	})
}
