package standin

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kedge.dev/kedge/internal/dev/standin/control"
)

func FuzzRequest(f *testing.F) {
	f.Add("PUT /b/k", "If-None-Match: *", "body")
	f.Add("GET /b/k", "Range: bytes=1-2", "")
	f.Add("GET /b?list-type=2&prefix=k&max-keys=1&continuation-token=61", "A: b", "")
	f.Add("GET /b?uploads&key-marker=k&max-uploads=1", "A: b", "")
	f.Add("POST /b?delete", "A: b", "<Delete><Object><Key>x</Key></Object></Delete>")
	f.Add("POST /b/k?uploadId=1", "A: b", "<C><Part><PartNumber>1</PartNumber><ETag>00</ETag></Part></C>")
	s, err := open(vfs.NewMem(), inMemory)
	must(f, err)
	f.Cleanup(func() { _ = s.Close() })
	f.Fuzz(func(t *testing.T, line, header, body string) {
		parsed, err := http.ReadRequest(bufio.NewReader(strings.NewReader(line + " HTTP/1.1\r\n" + header + "\r\n\r\n")))
		if err != nil {
			return
		}
		r := httptest.NewRequest(http.MethodGet, "/", strings.NewReader(body))
		r.Method, r.URL, r.Header = parsed.Method, parsed.URL, parsed.Header
		w := httptest.NewRecorder()
		s.serveS3(w, r)
		if w.Code == http.StatusInternalServerError {
			t.Errorf("%s: internal error", line)
		}
	})
}

func FuzzParseFault(f *testing.F) {
	f.Add("late,ops=put+swap,probability=0.01,delay=2s,count=1,client=a,key=k")
	f.Fuzz(func(t *testing.T, text string) {
		if fault, err := control.ParseFault(text); err == nil && !strings.HasPrefix(text, string(fault.Kind)) {
			t.Errorf("%q parsed as %+v", text, fault)
		}
	})
}
