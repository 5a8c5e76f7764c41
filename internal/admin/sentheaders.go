package admin

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
)

// impersonalHeaders say nothing of who is asking.
var impersonalHeaders = []string{
	"Host", "User-Agent", "Accept", "Accept-Encoding", "Accept-Language", "Pragma", "Git-Protocol",
	"Connection", "Upgrade", "Http2-Settings", "Proxy-Connection", "Proxy-Authorization",
}

// listTraced also returns the other headers with which Git got the listing. Git takes credentials from many places, so only its own trace can tell.
func (r gitRemote) listTraced(ctx context.Context) (listing, http.Header, error) {
	trace, err := os.CreateTemp(r.cache.path(""), "trace")
	if err != nil {
		return listing{}, nil, err
	}
	defer trace.Close()
	if err := os.Remove(trace.Name()); err != nil { // It will hold secrets.
		return listing{}, nil, err
	}
	r.extraFiles = []*os.File{trace}
	r.env = append(slices.Clip(r.env), "GIT_TRACE_CURL=3", "GIT_TRACE_CURL_NO_DATA=1", "GIT_TRACE_REDACT=0")
	listed, err := r.list(ctx, 0)
	sent := http.Header{}
	lines := bufio.NewScanner(io.NewSectionReader(trace, 0, math.MaxInt64))
	for lines.Scan() {
		_, text, _ := strings.Cut(lines.Text(), "=> Send header: ")
		name, value, isHeader := strings.Cut(text, ": ")
		if strings.HasPrefix(text, "GET ") {
			clear(sent)
		} else if isHeader && !slices.Contains(impersonalHeaders, http.CanonicalHeaderKey(name)) {
			sent.Add(name, value)
		}
	}
	return listed, sent, cmp.Or(err, lines.Err())
}
