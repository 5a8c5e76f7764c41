package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

const (
	objectBytes = 2 << 20 // A Put of this many has the timeout of a bulk request.
	// These two are promised.
	briefOutage = 5 * time.Second
	refusalTime = 15 * time.Second
)

// pipeListener joins a client to a store with no sockets, so both run on a fake clock.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// piped returns the real client of a store that is the handler.
func piped(t *testing.T, handler http.HandlerFunc) *retry.Bucket {
	return retry.Wrap(pipedDriver(t, handler))
}

func pipedDriver(t *testing.T, handler http.HandlerFunc) *Driver {
	b, err := Open(t.Context(), Config{URL: "http://store/name"})
	if err != nil {
		t.Fatal(err)
	}
	listener, store := make(pipeListener, 1024), &http.Server{Handler: handler}
	go store.Serve(listener)
	b.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener <- far
		return near, nil
	}
	t.Cleanup(func() {
		synctest.Wait()
		store.Close()
		time.Sleep(time.Hour) // Handlers that hang come to an end.
	})
	return b
}

func writeHeader(w http.ResponseWriter) {
	w.Header().Set("ETag", `"v"`)
	w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
	w.Header().Set("Content-Length", fmt.Sprint(objectBytes))
}

func healthy(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	w.Header().Set("ETag", `"v"`)
	if r.Method == http.MethodGet {
		writeHeader(w)
		w.Write(make([]byte, objectBytes))
	}
}

func halfWay(w http.ResponseWriter, r *http.Request) {
	io.CopyN(io.Discard, r.Body, objectBytes/2)
	if r.Method == http.MethodGet {
		writeHeader(w)
		w.Write(make([]byte, objectBytes/2))
	}
}

func hang(http.ResponseWriter, *http.Request) {
	time.Sleep(10 * time.Minute)
	panic(http.ErrAbortHandler)
}

var outages = map[string]http.HandlerFunc{
	"errors": func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusServiceUnavailable)
	},
	"resets":              func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	"silence":             hang,
	"resets in mid-body":  func(w http.ResponseWriter, r *http.Request) { halfWay(w, r); panic(http.ErrAbortHandler) },
	"silence in mid-body": func(w http.ResponseWriter, r *http.Request) { halfWay(w, r); hang(w, r) },
}

var calls = map[string]func(context.Context, bucket.Bucket) error{
	"get": func(ctx context.Context, b bucket.Bucket) error {
		_, _, err := b.Get(ctx, "k", bucket.Absent)
		return err
	},
	"put": func(ctx context.Context, b bucket.Bucket) error {
		return b.Put(ctx, "k", bytes.NewReader(make([]byte, objectBytes)), objectBytes)
	},
}

// inOutages runs a story for each call and each form of outage. Requests that
// arrive while broken says so never recover.
func inOutages(t *testing.T, story func(t *testing.T, call func(bucket.Bucket) error, open func(broken func(*http.Request) bool) bucket.Bucket)) {
	for form, outage := range outages {
		for name, call := range calls {
			t.Run(name+" meets "+form, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					story(t, func(b bucket.Bucket) error { return call(t.Context(), b) }, func(broken func(*http.Request) bool) bucket.Bucket {
						return bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
							if broken(r) {
								outage(w, r)
							} else {
								healthy(w, r)
							}
						}))
					})
				})
			})
		}
	}
}

func TestBriefOutageIsWaitedOut(t *testing.T) {
	inOutages(t, func(t *testing.T, call func(bucket.Bucket) error, open func(func(*http.Request) bool) bucket.Bucket) {
		begun := time.Now()
		b := open(func(*http.Request) bool { return time.Since(begun) <= briefOutage })
		var callers sync.WaitGroup
		for range 5 {
			callers.Go(func() {
				if err := call(b); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(briefOutage / 5)
		}
		callers.Wait()
	})
}

func TestCallEndsThoughOnlyItsKeyIsOut(t *testing.T) {
	inOutages(t, func(t *testing.T, call func(bucket.Bucket) error, open func(func(*http.Request) bool) bucket.Bucket) {
		var attempts atomic.Int64
		b := open(func(r *http.Request) bool {
			if r.URL.Path != "/name/k" {
				return false
			}
			attempts.Add(1)
			return true
		})
		begun := time.Now()
		if err := call(b); !errors.Is(err, bucket.ErrUnavailable) || time.Since(begun) > refusalTime || attempts.Load() > 25 {
			t.Errorf("after %v and %d attempts: %v", time.Since(begun), attempts.Load(), err)
		}
	})
}

func TestWaitsDoNotAddUpInALongOutage(t *testing.T) {
	inOutages(t, func(t *testing.T, call func(bucket.Bucket) error, open func(func(*http.Request) bool) bucket.Bucket) {
		var healed atomic.Bool
		b := open(func(*http.Request) bool { return !healed.Load() })
		begun := time.Now()
		ctx := t.Context()
		defer b.(*bucket.Monitor).Watch()()
		queued, leave := bucket.Wait(ctx, b)
		defer leave()
		<-queued.Done()
		for _, err := range []error{context.Cause(queued), call(b), call(b)} {
			if !errors.Is(err, bucket.ErrUnavailable) {
				t.Errorf("got %v", err)
			}
		}
		if took := time.Since(begun); took > refusalTime || ctx.Err() != nil {
			t.Errorf("three waits took %v, and the request's own context has %v", took, ctx.Err())
		}
		healed.Store(true)
		if err := call(b); err != nil {
			t.Errorf("the first call after the outage: %v", err)
		}
	})
}

func TestStoreThatIsDownGetsOnlyPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			outages["errors"](w, r)
		}))
		done := m.Watch()
		time.Sleep(refusalTime)
		requests.Store(0)
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() { calls["get"](t.Context(), m) })
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		done()
		if requests.Load() > 30 || !m.LastCallFailed() || m.Ready(t.Context()) == nil {
			t.Errorf("%d requests; in doubt: %v", requests.Load(), m.LastCallFailed())
		}
		requests.Store(0)
		time.Sleep(time.Hour)
		if requests.Load() > 0 {
			t.Errorf("an idle monitor sent %d requests", requests.Load())
		}
	})
}

// The store says nothing until it has been through a batch, and drops one whose client has gone.
func TestDeletionOfManyKeysEndsOnASlowStore(t *testing.T) {
	for _, c := range []struct {
		perKey            time.Duration
		keys, maxRequests int
	}{{0, 2010, 3}, {15 * time.Millisecond, 2010, 30}, {2 * time.Second, 20, 21}} {
		keys := make([]string, c.keys)
		for i := range keys {
			keys[i] = fmt.Sprint("k", i)
		}
		synctest.Test(t, func(t *testing.T) {
			var (
				requests atomic.Int64
				gone     sync.Map
			)
			m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound) // That answers a ping.
					return
				}
				requests.Add(1)
				var batch struct {
					Keys []string `xml:"Object>Key"`
				}
				if body, _ := io.ReadAll(r.Body); xml.Unmarshal(body, &batch) != nil {
					batch.Keys = []string{path.Base(r.URL.Path)}
				}
				time.Sleep(time.Duration(len(batch.Keys)) * c.perKey)
				if r.Context().Err() != nil {
					return
				}
				for _, key := range batch.Keys {
					gone.Store(key, true)
				}
				if r.Method == http.MethodDelete {
					w.WriteHeader(http.StatusNoContent)
				} else {
					io.WriteString(w, "<DeleteResult></DeleteResult>")
				}
			}))
			if err := m.Delete(t.Context(), keys...); err != nil || int(requests.Load()) > c.maxRequests {
				t.Fatalf("at %v a key, after %d requests: %v", c.perKey, requests.Load(), err)
			}
			for _, key := range keys {
				if _, ok := gone.Load(key); !ok {
					t.Fatalf("at %v a key, %s is left", c.perKey, key)
				}
			}
		})
	}
}

func TestDeletionOfManyKeysTakesFewRequestsAfterATimeout(t *testing.T) {
	const perKey, gatewayTimeout = 15 * time.Millisecond, 5 * time.Second
	for name, answer := range map[string]func(request int64, keys int) (after time.Duration, status int){
		"a gateway gives up on a large batch": func(_ int64, keys int) (time.Duration, int) {
			if took := time.Duration(keys) * perKey; took < gatewayTimeout {
				return took, http.StatusOK
			}
			return gatewayTimeout, http.StatusGatewayTimeout
		},
		"every request is slow, and one stalls": func(request int64, _ int) (time.Duration, int) {
			if request == 1 {
				return time.Minute, http.StatusOK
			}
			return 2 * time.Second, http.StatusOK
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var requests, deleted atomic.Int64
			b := piped(t, func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				keys := max(1, bytes.Count(body, []byte("<Key>")))
				after, status := answer(requests.Add(1), keys)
				time.Sleep(after)
				if status == http.StatusOK && r.Context().Err() == nil {
					deleted.Add(int64(keys))
				}
				if r.Method == http.MethodDelete && status == http.StatusOK {
					w.WriteHeader(http.StatusNoContent)
					return
				}
				w.WriteHeader(status)
				io.WriteString(w, "<DeleteResult></DeleteResult>")
			})
			keys := make([]string, retry.MaxKeys)
			for i := range keys {
				keys[i] = fmt.Sprint("k", i)
			}
			if err := b.Delete(t.Context(), keys...); err != nil || deleted.Load() != retry.MaxKeys || requests.Load() > 20 {
				t.Errorf("%s: %d requests deleted %d keys: %v", name, requests.Load(), deleted.Load(), err)
			}
		})
	}
}

// The transfer fills the link, so that not even a ping is answered.
func TestSlowTransferIsNotCutOff(t *testing.T) {
	const pieceBytes = 16 << 10
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path != "/name/k" {
						hang(w, r)
					}
					w.Header().Set("ETag", `"v"`)
					for i := range objectBytes / pieceBytes {
						time.Sleep(400 * time.Millisecond)
						io.CopyN(io.Discard, r.Body, pieceBytes)
						if r.Method == http.MethodPut {
							continue
						}
						if i == 0 {
							writeHeader(w)
						}
						w.Write(make([]byte, pieceBytes))
					}
				}))
				if err := call(t.Context(), m); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// A paused driver's process stands still before it sees how its first read has ended.
type paused struct {
	*Driver
	until time.Time
}

func (p paused) Get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, firstBytes int) ([]byte, bucket.Info, bucket.Tag, error) {
	defer func() { time.Sleep(time.Until(p.until)) }()
	return p.Driver.Get(ctx, a, key, known, firstBytes)
}

func TestPauseOfTheServerIsNotSilenceOfTheStore(t *testing.T) {
	for _, outage := range []string{"errors", "resets", "silence"} {
		for failures, want := range map[int32]error{2: nil, 1000: bucket.ErrUnavailable} {
			synctest.Test(t, func(t *testing.T) {
				var requests atomic.Int32
				b := piped(t, func(w http.ResponseWriter, r *http.Request) {
					if requests.Add(1) <= failures {
						outages[outage](w, r)
						return
					}
					answerTruly(w, r)
				})
				begun, pause := time.Now(), time.Minute
				err := calls["get"](t.Context(), retry.Wrap(paused{b.Unwrap().(*Driver), begun.Add(pause)}))
				if took := time.Since(begun) - pause; !errors.Is(err, want) || took > refusalTime {
					t.Errorf("%d %s: got %v, %v after the pause; want %v", failures, outage, err, took, want)
				}
			})
		}
	}
}
