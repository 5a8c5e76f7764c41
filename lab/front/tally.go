package front

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

const tallyTime = 10 * time.Second

// A tally counts requests by their method and the kind of their key, and logs those of each tallyTime in one line.
type tally struct {
	http.RoundTripper
	log io.Writer

	mu     sync.Mutex
	byKind map[string]counts
}

type counts struct{ requests, refused, bytes int64 }

func (t *tally) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	kind, _, _ := strings.Cut(key, "/")
	if kind == "data" {
		kind += path.Ext(key)
	}
	kind = r.Method + " " + kind

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byKind == nil {
		t.byKind = map[string]counts{}
		time.AfterFunc(tallyTime, t.flush)
	}
	c := t.byKind[kind]
	c.requests++
	c.bytes += max(answer.ContentLength, 0)
	if answer.StatusCode == http.StatusServiceUnavailable {
		c.refused++
	}
	t.byKind[kind] = c
	return answer, nil
}

func (t *tally) flush() {
	t.mu.Lock()
	byKind := t.byKind
	t.byKind = nil
	t.mu.Unlock()
	line := fmt.Sprint(time.Now().Unix(), " requests/refused/MB")
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		c := byKind[kind]
		line += fmt.Sprintf("; %s %d/%d/%d", kind, c.requests, c.refused, c.bytes/1e6)
	}
	fmt.Fprintln(t.log, line)
}
