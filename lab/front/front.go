// Package front gives the stand-in store a link on each machine, as S3 has no limit on the bytes of all
// its clients together. Every request still goes to the store, which delays, counts and refuses it as usual.
// But when servers of one machine read the same range of an immutable file, its bytes cross the network once.
package front

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/dev/standin"
)

const (
	keepTime = time.Minute
	// Beyond maxKeptBytes, as under a full clone, a range is shared only while it is on its way.
	maxKeptBytes = 512 << 20
	// connectionBytesPerSecond is the stand-in's, under S3's limits.
	connectionBytesPerSecond = 90e6
	maxIdleConnections       = 512
)

// New returns a front for a store, or for several that are to make one bucket. Every front must name those in the same order.
func New(stores ...*url.URL) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(stores[0])
	proxy.Transport = &transport{store: standin.Shards(stores, &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true})}
	return proxy
}

type transport struct {
	store     http.RoundTripper
	ranges    sync.Map // of *span, by path and range
	keptBytes atomic.Int64
}

// A span is the first answer for a range. Its fields are set when done is closed, unless that read failed.
type span struct {
	done   chan struct{}
	header http.Header
	body   []byte
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet || r.Header.Get("Range") == "" || !strings.Contains(r.URL.Path, "/data/") {
		return t.store.RoundTrip(r)
	}
	key := r.URL.Path + r.Header.Get("Range")
	value, known := t.ranges.LoadOrStore(key, &span{done: make(chan struct{})})
	s := value.(*span)
	if !known {
		return t.readFirst(r, key, s)
	}
	oneByte := r.Clone(r.Context())
	oneByte.Header.Set("Range", "bytes=0-0")
	answer, err := t.store.RoundTrip(oneByte)
	if err != nil || answer.StatusCode != http.StatusPartialContent {
		return answer, err
	}
	_, _ = io.Copy(io.Discard, answer.Body) // That keeps the connection.
	answer.Body.Close()
	<-s.done
	if s.body == nil {
		return t.store.RoundTrip(r)
	}
	time.Sleep(time.Duration(len(s.body)) * time.Second / connectionBytesPerSecond)
	return s.as(*answer), nil
}

func (t *transport) readFirst(r *http.Request, key string, s *span) (*http.Response, error) {
	defer close(s.done)
	answer, err := t.store.RoundTrip(r)
	if err != nil || answer.StatusCode != http.StatusPartialContent {
		t.ranges.Delete(key)
		return answer, err
	}
	defer answer.Body.Close()
	body := make([]byte, answer.ContentLength)
	if _, err := io.ReadFull(answer.Body, body); err != nil {
		t.ranges.Delete(key)
		return nil, err
	}
	s.header = answer.Header
	s.body = body
	forget := func() {
		t.ranges.Delete(key)
		t.keptBytes.Add(-answer.ContentLength)
	}
	if t.keptBytes.Add(answer.ContentLength) > maxKeptBytes {
		forget()
	} else {
		time.AfterFunc(keepTime, forget)
	}
	return s.as(*answer), nil
}

func (s *span) as(answer http.Response) *http.Response {
	answer.Header = s.header.Clone()
	answer.ContentLength = int64(len(s.body))
	answer.Body = io.NopCloser(bytes.NewReader(s.body))
	return &answer
}
