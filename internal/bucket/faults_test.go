package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/dev/standin/control"
)

func startFaulty(t *testing.T, faults ...control.Fault) (*retry.Bucket, *control.Client) {
	t.Helper()
	url, store := buckettest.StartStandin(t)
	for _, f := range faults {
		_, err := store.AddFault(t.Context(), f)
		must(t, err)
	}
	return buckettest.Open(t, url, "a"), store
}

func wantRequests(t *testing.T, store *control.Client, op control.Op, want int64) {
	t.Helper()
	stats, err := store.Stats(t.Context())
	must(t, err)
	if got := stats.ByOp[op].Requests; got != want {
		t.Errorf("%d %s requests, want %d", got, op, want)
	}
}

func TestSwapIsOneRequest(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_MAX_ATTEMPTS", "5")
	for _, kind := range []control.Kind{control.Error, control.Throttle, control.Conflict, control.Cut, control.LoseReply, control.Late} {
		for _, body := range []string{"", "body"} {
			t.Run(string(kind), func(t *testing.T) {
				b, store := startFaulty(t, control.Fault{Kind: kind, Ops: []control.Op{control.Swap}, Count: 1})
				// net/http repeats requests only on a connection that it has used before.
				put(t, b, "other", nil)
				var opts []bucket.Option
				if kind == control.Throttle { // Only a committer's is left to its caller.
					opts = append(opts, bucket.WithTwin(new(bucket.Twin)))
				}
				_, err := b.Swap(t.Context(), "k", bucket.Absent, []byte(body), opts...)
				if err == nil || errors.Is(err, bucket.ErrConflict) != (kind == control.Conflict) {
					t.Errorf("got error %v", err)
				}
				wantRequests(t, store, control.Swap, 1)
			})
		}
	}
}

func TestSwapThatIsPutOffIsRepeatedAndNeverCalledAConflict(t *testing.T) {
	t.Parallel()
	b, store := startFaulty(t, control.Fault{Kind: control.Throttle, Ops: []control.Op{control.Swap}, Count: 3})
	_, err := b.Swap(t.Context(), "k", bucket.Absent, []byte("first"))
	must(t, err)
	wantRequests(t, store, control.Swap, 4)
	_, err = store.AddFault(t.Context(), control.Fault{Kind: control.Throttle, Ops: []control.Op{control.Swap}, Count: 1})
	must(t, err)
	if _, err := b.Swap(t.Context(), "k", bucket.Absent, []byte("second")); err == nil || errors.Is(err, bucket.ErrConflict) {
		t.Errorf("got %v; want an unknown outcome, since the key may have changed by this very swap", err)
	}
}

func TestOtherCallsOutlastFaults(t *testing.T) {
	small, large := randomBytes(100), randomBytes(bucket.PartBytes+1)
	for _, kind := range []control.Kind{control.Error, control.Throttle, control.Cut, control.LoseReply} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			var faults []control.Fault
			for _, op := range append(control.Writes, control.Reads...) {
				faults = append(faults, control.Fault{Kind: kind, Ops: []control.Op{op}, Count: 2})
			}
			b, _ := startFaulty(t, faults...)
			put(t, b, "small", small)
			put(t, b, "large", large)
			wantContent(t, b, "small", small)
			wantContent(t, b, "large", large)
			must(t, b.Delete(t.Context(), "small", "large"))
			wantKeys(t, b, "", "", 1)
		})
	}
}

func TestHungRequestIsAbandoned(t *testing.T) {
	t.Parallel()
	b, store := startFaulty(t, control.Fault{Kind: control.Hang, Ops: []control.Op{control.Get}, Count: 1})
	put(t, b, "k", []byte("x"))
	wantContent(t, b, "k", []byte("x"))
	if faults, err := store.Faults(t.Context()); err != nil || faults[0].Struck != 1 {
		t.Errorf("faults: %+v, %v", faults, err)
	}
}

func TestAbandonedUploads(t *testing.T) {
	t.Parallel()
	b, _ := startFaulty(t, control.Fault{Kind: control.LoseReply, Ops: []control.Op{control.Begin}, Count: 2})
	put(t, b, "dir/k", make([]byte, bucket.PartBytes+1))
	uploads, err := b.Uploads(t.Context(), "dir/")
	if err != nil || len(uploads) != 2 || uploads[0].Key != "dir/k" || uploads[0].Begun.IsZero() {
		t.Fatalf("uploads: %v, %v", uploads, err)
	}
	for _, upload := range append(uploads, uploads[0]) {
		must(t, b.Abort(t.Context(), upload))
	}
	uploads, err = b.Uploads(t.Context(), "")
	if err != nil || len(uploads) > 0 {
		t.Errorf("uploads after aborting: %v, %v", uploads, err)
	}
}

func TestCanceledPutLeavesNothing(t *testing.T) {
	t.Parallel()
	b, store := startFaulty(t, control.Fault{Kind: control.Hang, Ops: []control.Op{control.Part}, Count: 1})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		if _, err := store.AwaitFault(ctx, 1, 1); err != nil {
			t.Error(err)
		}
	}()
	wantError(t, b.Put(ctx, "k", bytes.NewReader(make([]byte, bucket.PartBytes+1)), bucket.PartBytes+1), context.Canceled)
	if usage, err := store.Usage(t.Context(), ""); err != nil || usage != (control.Usage{}) {
		t.Errorf("left behind: %+v, %v", usage, err)
	}
}

// serve returns a client of a store that answers its nth request as told.
func serve(t *testing.T, answer func(n int32, w http.ResponseWriter, r *http.Request)) *retry.Bucket {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { answer(requests.Add(1), w, r) }))
	t.Cleanup(server.Close)
	return buckettest.Open(t, server.URL+"/name", "a")
}

func TestBodyThatStopsIsReadAgain(t *testing.T) {
	t.Parallel()
	b := serve(t, func(n int32, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v"`)
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("Content-Length", "2")
		fmt.Fprint(w, "a")
		switch n {
		case 1: // cut short
		case 2:
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		default:
			fmt.Fprint(w, "b")
		}
	})
	wantContent(t, b, "k", []byte("ab"))
}

func TestMissingBucketIsNotEmpty(t *testing.T) {
	b := serve(t, func(n int32, w http.ResponseWriter, _ *http.Request) {
		if n > 2 {
			t.Error("a refused request was repeated")
		}
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchBucket</Code></Error>")
	})
	if _, _, err := b.Get(t.Context(), "k", bucket.Absent); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("Get: %v", err)
	}
	if _, err := b.Swap(t.Context(), "k", `"v"`, nil); err == nil || errors.Is(err, bucket.ErrConflict) {
		t.Errorf("Swap: %v", err)
	}
}

func TestIgnoredRangeIsAnError(t *testing.T) {
	b := serve(t, func(_ int32, w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "whole") })
	if b.ReadAt(t.Context(), "k", make([]byte, 2), 1) == nil {
		t.Error("took the start of the object for the range")
	}
}

func TestNoAbortFollowsACompletion(t *testing.T) {
	t.Parallel()
	b, store := startFaulty(t, control.Fault{Kind: control.Hold, Ops: []control.Op{control.Complete}})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		if _, err := store.AwaitFault(ctx, 1, 1); err != nil {
			t.Error(err)
		}
	}()
	wantError(t, b.Put(ctx, "k", bytes.NewReader(make([]byte, bucket.PartBytes+1)), bucket.PartBytes+1), context.Canceled)
	wantRequests(t, store, control.Abort, 0)
}

// A store might take a tag without quotes for no condition at all.
func TestStaleVersionIsNeverSentWithoutQuotes(t *testing.T) {
	b, store := startFaulty(t)
	put(t, b, "k", nil)
	_, err := b.Swap(t.Context(), "k", `"stale"`, nil)
	wantError(t, err, bucket.ErrConflict)
	wantRequests(t, store, control.Swap, 1)
}

func TestTagsFormIsLearnedOnce(t *testing.T) {
	b, store := startFaulty(t, control.Fault{Kind: control.BareTags})
	version := bucket.Absent
	for range 4 {
		var err error
		version, err = b.Swap(t.Context(), "k", version, randomBytes(8))
		must(t, err)
	}
	wantRequests(t, store, control.Swap, 5)
	wantRequests(t, store, control.Get, 1)
	must(t, bucket.Probe(t.Context(), b))
}

// Nothing tells this error from one that came after the write.
func TestErrorForALostRaceIsNoConflict(t *testing.T) {
	b, _ := startFaulty(t, control.Fault{Kind: control.LoserError})
	must(t, bucket.Probe(t.Context(), b))
	put(t, b, "k", nil)
	if _, err := b.Swap(t.Context(), "k", bucket.Absent, nil); err == nil || errors.Is(err, bucket.ErrConflict) {
		t.Errorf("want an unknown outcome, got %v", err)
	}
}

// This is why a sweep looks for the object before it aborts an upload.
func TestAbortCanDestroyAnObject(t *testing.T) {
	t.Parallel()
	b, _ := startFaulty(t, control.Fault{Kind: control.KeepUpload})
	put(t, b, "k", make([]byte, bucket.PartBytes+1))
	uploads, err := b.Uploads(t.Context(), "")
	if err != nil || len(uploads) != 1 {
		t.Fatalf("want the completed upload listed, got %v, %v", uploads, err)
	}
	must(t, b.ReadAt(t.Context(), "k", make([]byte, 1), 0))
	must(t, b.Abort(t.Context(), uploads[0]))
	wantError(t, b.ReadAt(t.Context(), "k", make([]byte, 1), 0), bucket.ErrNotFound)
}

func TestOneKeysFailureInABatchIsRetriedUnlessItIsARefusal(t *testing.T) {
	for code, refusal := range map[string]bool{"AccessDenied": true, "InvalidRequest": true, "InternalError": false, "SlowDown": false} {
		b := serve(t, func(n int32, w http.ResponseWriter, _ *http.Request) {
			failure := ""
			if n == 1 {
				failure = "<Error><Key>locked</Key><Code>" + code + "</Code></Error>"
			}
			fmt.Fprintf(w, "<DeleteResult>%s</DeleteResult>", failure)
		})
		err := b.Delete(t.Context(), "free", "locked")
		if !refusal {
			must(t, err)
		} else if !strings.Contains(fmt.Sprint(err), "locked: "+code) || errors.Is(err, bucket.ErrUnavailable) {
			t.Errorf("got %v, want the key and its %s", err, code)
		}
	}
}
