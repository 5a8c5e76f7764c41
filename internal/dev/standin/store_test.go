package standin

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// A rig is a running store and a bare HTTP client for it. What the store does
// for Kedge's own client is checked by the bucket package's conformance suite.
type rig struct {
	*control.Client
	t     *testing.T
	store *Store
	url   string
	stop  func()
}

func start(t *testing.T, fs vfs.FS, c Config) *rig {
	t.Helper()
	store, err := open(fs, c)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	served := make(chan error, 1)
	go func() { served <- store.Serve(listener) }()
	stop := sync.OnceFunc(func() {
		must(t, store.Close())
		must(t, <-served)
	})
	t.Cleanup(stop)
	url := "http://" + listener.Addr().String()
	return &rig{control.New(url), t, store, url, stop}
}

var inMemory = Config{Dir: "/store"}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// noReply is the status of a request whose connection was closed.
const noReply = 0

type result struct {
	status int
	header http.Header
	body   string
}

// do sends a request such as "GET /b/k", with headers such as "Range: bytes=1-".
func (r *rig) do(line, body string, headers ...string) result {
	method, path, _ := strings.Cut(line, " ")
	req, err := http.NewRequestWithContext(r.t.Context(), method, r.url+path, strings.NewReader(body))
	must(r.t, err)
	req.Close = true // net/http would repeat a GET that fails on a used connection
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Set(name, value)
	}
	resp, err := new(http.Transport).RoundTrip(req)
	if err != nil {
		return result{status: noReply}
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return result{status: noReply}
	}
	return result{resp.StatusCode, resp.Header, string(data)}
}

func (r *rig) want(status int, line, body string, headers ...string) result {
	r.t.Helper()
	got := r.do(line, body, headers...)
	if got.status != status {
		r.t.Fatalf("%s %q: got %d %.200s, want %d", line, headers, got.status, got.body, status)
	}
	return got
}

func (r *rig) wantBody(path, want string) {
	r.t.Helper()
	if got := r.want(200, "GET "+path, ""); got.body != want {
		r.t.Fatalf("%s holds %.40q, want %.40q", path, got.body, want)
	}
}

// begin sends a request in the background, and gives its status when it has one.
func (r *rig) begin(line, body string, headers ...string) <-chan int {
	status := make(chan int, 1)
	go func() { status <- r.do(line, body, headers...).status }()
	return status
}

// large is too large to be kept in the database.
var large = strings.Repeat("0123456789", maxInlineBytes/10+1)

func as(client string) string {
	return "Authorization: AWS4-HMAC-SHA256 Credential=" + client + "/20300101/us-east-1/s3/aws4_request"
}

func between(text, tag string) string {
	_, rest, _ := strings.Cut(text, "<"+tag+">")
	value, _, _ := strings.Cut(rest, "</")
	return value
}

func TestHeadAndRanges(t *testing.T) {
	r := start(t, vfs.NewMem(), inMemory)
	r.want(200, "PUT /b/k", "abcdef")
	r.want(404, "GET /other/k", "")
	head := r.want(200, "HEAD /b/k", "").header
	if head.Get("Content-Length") != "6" || head.Get("ETag") != `"e80b5017098950fc58aad83c8c14978e"` {
		t.Errorf("HEAD gave %v", head)
	}
	for spec, want := range map[string]string{"1-2": "bc", "4-": "ef", "-3": "def", "5-99": "f"} {
		if got := r.want(206, "GET /b/k", "", "Range: bytes="+spec); got.body != want {
			t.Errorf("bytes %s are %q, want %q", spec, got.body, want)
		}
	}
	r.want(416, "GET /b/k", "", "Range: bytes=6-")
	r.want(412, "GET /b/k", "", `If-Match: "other"`)
	r.want(501, "GET /b?list-type=2&delimiter=/", "")
	r.want(400, "PUT /b/k%00", "")
}

func TestMultipart(t *testing.T) {
	fs := vfs.NewMem()
	r := start(t, fs, inMemory)
	upload := "/b/k?uploadId=" + between(r.want(200, "POST /b/k?uploads", "").body, "UploadId")
	part := func(number, data string) string {
		etag := r.want(200, "PUT "+upload+"&partNumber="+number, data).header.Get("ETag")
		return "<Part><PartNumber>" + number + "</PartNumber><ETag>" + etag + "</ETag></Part>"
	}
	full := strings.Repeat("x", minPartBytes)
	replaced, first, second, third := part("1", "old"), part("1", full), part("2", "unused"), part("3", "end")
	for _, wrong := range []string{"", replaced, first + first, second + third} {
		r.want(400, "POST "+upload, "<Complete>"+wrong+"</Complete>")
	}
	r.want(404, "GET /b/k", "")
	r.want(200, "POST "+upload, "<Complete>"+first+third+"</Complete>")
	r.wantBody("/b/k", full+"end")
	r.want(404, "PUT "+upload+"&partNumber=4", "late")
	r.stop()
	wantFiles(t, fs, 2)
}

func TestListUploadsInPages(t *testing.T) {
	r := start(t, vfs.NewMem(), inMemory)
	for _, key := range []string{"a", "a", "b"} {
		r.want(200, "POST /b/"+key+"?uploads", "")
	}
	var keys, marker string
	for more := true; more; {
		page := r.want(200, "GET /b?uploads&max-uploads=1"+marker, "").body
		keys += between(page, "Key")
		marker = "&key-marker=" + between(page, "NextKeyMarker") + "&upload-id-marker=" + between(page, "NextUploadIdMarker")
		more = between(page, "IsTruncated") == "true"
	}
	if keys != "aab" {
		t.Errorf("listed uploads of %q", keys)
	}
}

func TestStatsAndUsage(t *testing.T) {
	r := start(t, vfs.NewMem(), inMemory)
	r.want(200, "PUT /b/packs/1", large, as("a"))
	must(t, r.Watch(t.Context(), "b/packs/"))
	r.want(200, "PUT /b/index", "abc", as("a"), "If-None-Match: *")
	r.want(206, "GET /b/packs/1", "", as("b"), "Range: bytes=0-9")

	stats, err := r.Stats(t.Context())
	must(t, err)
	read := control.Counts{Requests: 1, BytesOut: 10}
	if stats.Total != (control.Counts{Requests: 3, BytesIn: int64(len(large)) + 3, BytesOut: 10}) ||
		stats.ByOp[control.Swap].BytesIn != 3 || stats.ByClient["b"] != read || stats.ByPrefix["b/packs/"] != read {
		t.Errorf("stats: %+v", stats)
	}
	usage, err := r.Usage(t.Context(), "b/packs/")
	if err != nil || usage != (control.Usage{Objects: 1, Bytes: int64(len(large))}) {
		t.Errorf("usage: %+v, %v", usage, err)
	}
}
