package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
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
	trace, err := r.trace("GIT_TRACE_CURL=3", "GIT_TRACE_CURL_NO_DATA=1", "GIT_TRACE_REDACT=0")
	if err != nil {
		return listing{}, nil, err
	}
	defer trace.Close()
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

// trace gives r's commands some variables, and a file as descriptor 3. It has no name, since it will hold secrets.
func (r *gitRemote) trace(env ...string) (*os.File, error) {
	file, err := os.CreateTemp(r.cache.path(""), "trace")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.extraFiles, r.env = []*os.File{file}, slices.Concat(r.env, env)
	return file, nil
}
