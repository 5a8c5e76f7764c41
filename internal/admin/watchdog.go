package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// A wait may be silent for usualSilence at first. A large repository can need longer, so each wait that is ended doubles
// the limit, up to maxDoublings times, and each good pass halves it.
const (
	usualSilence = time.Minute
	maxDoublings = 5
)

var errSilent = fmt.Errorf("%w: no answer", errInterrupted)

// A watchdog ends a mirror's waits for a host that has gone silent.
type watchdog struct {
	// first stands for usualSilence, unless it is zero.
	first     time.Duration
	doublings atomic.Int64
}

func (w *watchdog) limit() time.Duration { return cmp.Or(w.first, usualSilence) << w.doublings.Load() }

func (w *watchdog) relax() { w.doublings.Store(max(0, w.doublings.Load()-1)) }

// A watch is one wait. Its context ends if nothing is heard for the limit.
type watch struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
	limit  time.Duration
}

func (w *watchdog) start(ctx context.Context, host string) *watch {
	doublings := w.doublings.Load()
	one := &watch{limit: w.limit()}
	one.ctx, one.cancel = context.WithCancelCause(ctx)
	one.timer = time.AfterFunc(one.limit, func() {
		if one.ctx.Err() == nil {
			w.doublings.CompareAndSwap(doublings, min(doublings+1, maxDoublings))
			one.cancel(fmt.Errorf("%w from %s for %v", errSilent, host, one.limit))
		}
	})
	return one
}

// Write notes a sign of life.
func (w *watch) Write(p []byte) (int, error) {
	w.timer.Reset(w.limit)
	return len(p), nil
}

func (w *watch) stop() {
	w.cancel(nil)
	w.timer.Stop()
}

// explain replaces an error that the silence has caused.
func (w *watch) explain(err error) error {
	if cause := context.Cause(w.ctx); err != nil && errors.Is(cause, errSilent) {
		return cause
	}
	return err
}

// guard returns a patient Remote whose requests are watched.
func (w *watchdog) guard(r *Remote) *Remote {
	guarded := *r
	guarded.HTTP = &http.Client{Transport: patientTransport{w}}
	return &guarded
}

// RoundTrip counts each part of either body as a sign of life.
func (w *watchdog) RoundTrip(request *http.Request) (*http.Response, error) {
	one := w.start(request.Context(), request.URL.Host)
	request = request.Clone(one.ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = watchedBody{request.Body, one}
	}
	answer, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		defer one.stop()
		return nil, one.explain(err)
	}
	answer.Body = watchedAnswer{watchedBody{answer.Body, one}}
	return answer, nil
}

type watchedBody struct {
	io.ReadCloser
	watch *watch
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := io.TeeReader(b.ReadCloser, b.watch).Read(p)
	return n, b.watch.explain(err)
}

type watchedAnswer struct{ watchedBody }

func (a watchedAnswer) Close() error {
	defer a.watch.stop()
	return a.ReadCloser.Close()
}
