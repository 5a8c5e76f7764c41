package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

const xmlPrologue = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"

func kindOf(r *http.Request) string {
	for _, name := range []string{"list-type", "uploads", "uploadId", "delete"} {
		if r.URL.Query().Has(name) {
			return r.Method + " " + name
		}
	}
	return r.Method
}

// trueResults is the bodies of a store's answers, by the kind of request.
var trueResults = map[string]string{
	"GET list-type": "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>",
	"GET uploads":   "<ListMultipartUploadsResult><IsTruncated>false</IsTruncated></ListMultipartUploadsResult>",
	"POST uploads":  "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>",
	"POST uploadId": "<CompleteMultipartUploadResult><ETag>v</ETag></CompleteMultipartUploadResult>",
	"POST delete":   "<DeleteResult></DeleteResult>",
	"GET":           "k",
}

func answerTruly(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"v"`)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	switch {
	case r.Method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
	case r.Header.Get("Range") != "":
		w.Header().Set("Content-Range", "bytes 0-0/1")
		w.WriteHeader(http.StatusPartialContent)
	}
	fmt.Fprint(w, trueResults[kindOf(r)])
}

var falseAnswers = map[string]http.HandlerFunc{
	"nothing":       func(http.ResponseWriter, *http.Request) {},
	"a prologue":    func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, xmlPrologue+"   ") },
	"a page":        func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html><body>Back soon</body></html>") },
	"not modified":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotModified) },
	"half a result": func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, halfOf(trueResults[kindOf(r)])) },
	"a page from a file": func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"page"`)
		http.ServeContent(w, &http.Request{Method: http.MethodGet, Header: http.Header{"Range": r.Header["Range"]}},
			"index.html", time.Now(), strings.NewReader("<html></html>"))
	},
}

func halfOf(result string) string { return result[:max(0, strings.LastIndex(result, "</"))] }

func TestOnlyTheStoresOwnAnswerIsASuccess(t *testing.T) {
	large := make([]byte, bucket.PartBytes+1)
	put := func(size int64) func(context.Context, bucket.Bucket) error {
		return func(ctx context.Context, b bucket.Bucket) error { return b.Put(ctx, "k", bytes.NewReader(large), size) }
	}
	for name, c := range map[string]struct {
		kind string
		call func(context.Context, bucket.Bucket) error
	}{
		"get":      {"GET", calls["get"]},
		"read":     {"GET", func(ctx context.Context, b bucket.Bucket) error { return b.ReadAt(ctx, "k", make([]byte, 1), 0) }},
		"put":      {"PUT", put(1)},
		"begin":    {"POST uploads", put(bucket.PartBytes + 1)},
		"part":     {"PUT uploadId", put(bucket.PartBytes + 1)},
		"complete": {"POST uploadId", put(bucket.PartBytes + 1)},
		"delete":   {"DELETE", func(ctx context.Context, b bucket.Bucket) error { return b.Delete(ctx, "k") }},
		"deletes":  {"POST delete", func(ctx context.Context, b bucket.Bucket) error { return b.Delete(ctx, "k", "l") }},
		"abort": {"DELETE uploadId", func(ctx context.Context, b bucket.Bucket) error {
			return b.Abort(ctx, bucket.Upload{Key: "k", ID: "u"})
		}},
		"swap":    {"PUT", func(ctx context.Context, b bucket.Bucket) error { return second(b.Swap(ctx, "k", bucket.Absent, nil)) }},
		"list":    {"GET list-type", func(ctx context.Context, b bucket.Bucket) error { return second(b.List(ctx, "", "", 1)) }},
		"uploads": {"GET uploads", func(ctx context.Context, b bucket.Bucket) error { return second(b.Uploads(ctx, "")) }},
	} {
		for form, answerFalsely := range falseAnswers {
			t.Run(name+" meets "+form, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var (
						falsified atomic.Pointer[string]
						repeated  atomic.Bool
					)
					b := piped(t, func(w http.ResponseWriter, r *http.Request) {
						io.Copy(io.Discard, r.Body)
						if kindOf(r) == c.kind && falsified.CompareAndSwap(nil, &r.RequestURI) {
							answerFalsely(w, r)
							return
						}
						if first := falsified.Load(); first != nil && *first == r.RequestURI {
							repeated.Store(true)
						}
						answerTruly(w, r)
					})
					if err := c.call(t.Context(), b); !repeated.Load() && bucket.IsAnswer(err) {
						t.Errorf("it was believed: %v", err)
					}
					if err := c.call(t.Context(), b); err != nil {
						t.Errorf("with true answers: %v", err)
					}
				})
			})
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestNoDateIsLaterThanItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong := time.Now().Add(25 * time.Hour).UTC()
		b := piped(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"v"`)
			w.Header().Set("Last-Modified", wrong.Format(http.TimeFormat))
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>k</Key>"+
				"<LastModified>%s</LastModified></Contents></ListBucketResult>", wrong.Format(time.RFC3339))
		})
		if _, info, err := b.Get(t.Context(), "k", bucket.Absent); err != nil || !info.Modified.Equal(time.Now()) {
			t.Errorf("a read gives %v, %v", info.Modified, err)
		}
		if found, err := b.List(t.Context(), "", "", 1); err != nil || !found[0].Modified.Equal(time.Now()) {
			t.Errorf("a listing gives %v, %v", found, err)
		}
	})
}

func TestWrongDateOfAReplyMakesNoObjectOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := piped(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `"v"`)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Date", time.Now().Add(-25*time.Hour).UTC().Format(http.TimeFormat))
		})
		if _, info, err := b.Get(t.Context(), "k", bucket.Absent); err != nil || !info.Modified.Equal(time.Now()) {
			t.Errorf("a read gives %v, %v", info.Modified, err)
		}
	})
}

func TestSlowStoreIsUsedAgainAfterAnOutage(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var healed atomic.Bool
			m := bucket.Monitored(piped(t, func(w http.ResponseWriter, r *http.Request) {
				if !healed.Load() {
					hang(w, r)
				}
				time.Sleep(delay)
				answerTruly(w, r)
			}))
			served := func() bool {
				time.Sleep(250 * time.Millisecond)
				return calls["get"](t.Context(), m) == nil
			}
			if served() {
				t.Fatal("served in an outage")
			}
			healed.Store(true)
			for begun := time.Now(); !served(); {
				if time.Since(begun) > time.Minute {
					t.Fatalf("a store that takes %v is not used again", delay)
				}
			}
			time.Sleep(time.Minute)
			_ = m.Ready(t.Context()) // The first may not wait long enough.
			if m.Ready(t.Context()) != nil {
				t.Errorf("an idle server is not ready with a store that takes %v", delay)
			}
		})
	}
}
