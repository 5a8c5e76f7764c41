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

// impersonalHeaders say nothing of who is asking. A cookie might, but balancers renew theirs.
var impersonalHeaders = []string{
	"Host", "User-Agent", "Accept", "Accept-Encoding", "Accept-Language", "Pragma", "Git-Protocol",
	"Connection", "Upgrade", "Http2-Settings", "Proxy-Connection", "Proxy-Authorization", "Cookie",
}

// listTraced also returns the users, passwords and other headers' values that Git has sent, sorted.
// Git takes credentials from many places, so only its own trace can tell.
func (r gitRemote) listTraced(ctx context.Context) (listing, []string, error) {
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
	var sent []string
	lines := bufio.NewScanner(io.NewSectionReader(trace, 0, math.MaxInt64))
	for lines.Scan() {
		_, text, _ := strings.Cut(lines.Text(), "=> Send header: ")
		name, value, isHeader := strings.Cut(text, ": ")
		name = http.CanonicalHeaderKey(name)
		if user, password, isBasic := (&http.Request{Header: http.Header{name: {value}}}).BasicAuth(); isBasic {
			sent = append(sent, user, password)
		} else if isHeader && !slices.Contains(impersonalHeaders, name) {
			sent = append(sent, value)
		}
	}
	slices.Sort(sent)
	return listed, slices.Compact(sent), cmp.Or(err, lines.Err())
}
