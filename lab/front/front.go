// Package front gives the stand-in store a link on each machine, as S3 has no limit on the bytes of all
// its clients together. Every request still goes to the store, which delays, counts and refuses it as usual.
// But when servers of one machine read the same bytes of an immutable file, those cross the network once.
package front

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"kedge.dev/kedge/internal/dev/standin"
)

const (
	// connectionBytesPerSecond is the stand-in's, under S3's limits.
	connectionBytesPerSecond = 90e6
	maxIdleConnections       = 512
)

// New returns a front for a store, or for several that are to make one bucket. Every front must name those in the same order.
// It writes its counts of requests to log.
func New(log io.Writer, stores ...*url.URL) http.Handler {
	store := standin.Shards(stores, &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true})
	proxy := httputil.NewSingleHostReverseProxy(stores[0])
	proxy.Transport = &tally{RoundTripper: &transport{store: store}, log: log}
	return proxy
}

type transport struct {
	store http.RoundTripper
	spans spans
}

// RoundTrip asks the store for the part of a range that nobody has asked for, or else for one byte.
func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	var start, last int64
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &start, &last)
	if err != nil || last < start || r.Method != http.MethodGet || !strings.Contains(r.URL.Path, "/data/") {
		return t.store.RoundTrip(r)
	}
	end := last + 1
	parts, own := t.spans.cover(r.URL.Path, start, end)
	asked := cmp.Or(own, &span{end: 1})
	answer, size, err := t.read(r, asked)
	if own != nil {
		t.spans.finish(own)
	}
	switch {
	case err != nil:
		return nil, err
	case asked.body != nil:
	case answer.StatusCode == http.StatusServiceUnavailable || (asked.start == start && asked.end == end):
		return answer, nil
	default:
		answer.Body.Close()
		return t.store.RoundTrip(r)
	}

	var body net.Buffers
	at, keptBytes := start, int64(0)
	for _, s := range parts {
		<-s.done
		if s.body == nil {
			return t.store.RoundTrip(r)
		}
		if stop := min(end, s.end); at < stop {
			body = append(body, s.body[at-s.start:stop-s.start])
			if s != own {
				keptBytes += stop - at
			}
			at = stop
		}
	}
	time.Sleep(time.Duration(keptBytes) * time.Second / connectionBytesPerSecond)
	answer.Header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, last, size))
	answer.Header.Set("Content-Length", fmt.Sprint(end-start))
	answer.Body, answer.ContentLength = io.NopCloser(&body), end-start
	return answer, nil
}

// read gives a span its body, and returns the file's size. If the store answers with anything else, that is left unread.
func (t *transport) read(r *http.Request, s *span) (answer *http.Response, size int64, err error) {
	r = r.Clone(r.Context())
	r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", s.start, s.end-1))
	if answer, err = t.store.RoundTrip(r); err != nil {
		return nil, 0, err
	}
	if _, err := fmt.Sscanf(answer.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-%d/%%d", s.start, s.end-1), &size); err != nil {
		return answer, 0, nil //nolint:nilerr // It is a refusal, or the file is shorter.
	}
	defer answer.Body.Close()
	body := make([]byte, s.end-s.start)
	if _, err := io.ReadFull(answer.Body, body); err != nil {
		return nil, 0, err
	}
	s.body = body
	return answer, size, nil
}
