package s3

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// slowDial is how long a lookup takes while the first name server is down.
const slowDial = 5 * time.Second

// slowlyDialed returns a pinned bucket whose store answers in a millisecond, and the number of dials that are under way.
func slowlyDialed(t *testing.T) (*bucket.Pinned, *Driver, *atomic.Int64) {
	d := pipedDriver(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Millisecond)
		w.Header().Set("Etag", `"1"`)
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		if r.Method == http.MethodGet {
			_, _ = io.WriteString(w, "ours")
		}
	})
	t.Cleanup(d.Close)
	var dialing atomic.Int64
	dial := d.transport.DialContext
	d.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialing.Add(1)
		defer dialing.Add(-1)
		if !clock.Sleep(ctx, slowDial) {
			return nil, ctx.Err()
		}
		return dial(ctx, network, address)
	}
	b := bucket.NewPinned(retry.Wrap(d))
	b.Pin("id", "ours")
	return b, d, &dialing
}

func TestDialOutlastsTheAttemptThatBeganIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, d, dialing := slowlyDialed(t)
		if _, _, err := b.Get(t.Context(), "k", bucket.Absent, bucket.Recognize(func([]byte) bool { return true })); err != nil {
			t.Error(err)
		}
		d.Close()
		synctest.Wait()
		if n := dialing.Load(); n > 0 {
			t.Errorf("%d dials outlast the driver", n)
		}
	})
}

func TestRequestTakesAConnectionThatIsFreedDuringItsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _, _ := slowlyDialed(t)
		swap := func() {
			if _, err := b.Swap(t.Context(), "k", `"old"`, nil); err != nil {
				t.Error(err)
			}
		}
		swap()
		begun := time.Now()
		var swaps sync.WaitGroup
		for range 10 {
			swaps.Go(swap)
		}
		swaps.Wait()
		if took := time.Since(begun); took >= slowDial {
			t.Errorf("swaps waited %v beside an idle connection", took)
		}
	})
}

func TestCrowdOfRequestsMakesFewDialsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _, dialing := slowlyDialed(t)
		var swaps sync.WaitGroup
		for range 10 * maxDials {
			swaps.Go(func() {
				if _, err := b.Swap(t.Context(), "k", `"old"`, nil); err != nil {
					t.Error(err)
				}
			})
		}
		for _, want := range []int64{maxDials, 2 * maxDials} {
			synctest.Wait()
			if got := dialing.Load(); got != want {
				t.Errorf("%d dials are under way, want %d", got, want)
			}
			time.Sleep(dialTurn) // Those may never end.
		}
		swaps.Wait()
	})
}
