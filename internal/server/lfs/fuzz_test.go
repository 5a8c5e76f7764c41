package lfs

import (
	"bytes"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

func TestMatch(t *testing.T) {
	for path, want := range map[string]Route{
		"/acme/web.git/info/lfs/objects/batch":                   {"acme/web", "", "", "objects/batch"},
		"/acme/web.git/only/agent/42.git/info/lfs/objects/batch": {"acme/web", "agent/42.git", "", "objects/batch"},
		"/acme/web.git/only/info/lfs/x.git/info/lfs/locks":       {"acme/web", "info/lfs/x.git", "", "locks"},
		"/acme/web.git/~12.git/info/lfs/locks":                   {"acme/web", "", "12", "locks"},
		"/acme/web.git/~.git/info/lfs/locks":                     {"acme/web", "", "", "locks"},
		"/api/v1/repos/acme/web/raw/info/lfs/objects/batch":      {},
		"/acme/web.git/info/refs":                                {},
	} {
		if got, ok := Match(&http.Request{URL: &url.URL{Path: path}}); got != want || ok != (want != Route{}) {
			t.Errorf("Match(%s) = %+v, %v", path, got, ok)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add([]byte(`{"operation":"upload","objects":[{"oid":"`+strings.Repeat("a", 64)+`","size":1}]}`), "bytes=5-9", int64(10))
	f.Fuzz(func(t *testing.T, body []byte, text string, size int64) {
		Match(&http.Request{URL: &url.URL{Path: text}})
		if from := resumesAt(text, size); from < 0 || (from > 0 && from >= size) {
			t.Errorf("%q of %d bytes resumes at %d", text, size, from)
		}
		batch, err := readBatch(bytes.NewReader(body))
		if err != nil {
			return
		}
		for _, p := range batch.Objects {
			if wal.ValidOID(p.OID) && strings.ContainsAny(p.OID, "./") {
				t.Errorf("%q could leave its folder", p.OID)
			}
		}
	})
}
