package api

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git/gittest"
)

// sameRanges compares the answers for a file with those of package http, and its lines with the content's own.
func sameRanges(a caller, path, content, hash string) {
	a.Helper()
	describe := func(r *http.Response) string {
		defer r.Body.Close()
		body, err := io.ReadAll(r.Body)
		if r.StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return r.Header.Get("Content-Range")
		}
		return fmt.Sprint(r.StatusCode, r.Header["Content-Range"], r.Header["Etag"], r.ContentLength, err, string(body))
	}
	size := len(content)
	for _, span := range []string{
		"0-0", "0-", "2-4", "-3", "-99999999", "1-99999999", fmt.Sprint(size-1, "-"), fmt.Sprint(size, "-"), fmt.Sprint(size/2, "-", size*7/8),
		"2-4 " + strconv.Quote(hash), `2-4 "other"`,
	} {
		request, _ := http.NewRequestWithContext(a.Context(), http.MethodGet, a.server.URL+Prefix+path, nil)
		request.Header.Set("Authorization", "Bearer "+a.token)
		bytes, tag, _ := strings.Cut(span, " ")
		request.Header.Set("Range", "bytes="+bytes)
		request.Header.Set("If-Range", tag)
		want := httptest.NewRecorder()
		want.Header().Set("ETag", strconv.Quote(hash))
		http.ServeContent(want, request, "", time.Time{}, strings.NewReader(content))
		got, err := http.DefaultClient.Do(request) //nolint:bodyclose // describe does.
		if err != nil {
			a.Fatal(err)
		}
		equal(a.T, path+" "+span, describe(got), describe(want.Result())) //nolint:bodyclose // describe does.
	}
	lines := slices.Collect(strings.Lines(content))
	n := len(lines)
	for span, want := range map[string][]string{
		"1": lines[:1], "2-3": lines[1:3], "2-": lines[1:], fmt.Sprint(n, "-", n+9): lines[n-1:], fmt.Sprint(n/2+1, "-", n-1): lines[n/2 : n-1],
	} {
		equal(a.T, path+" "+span, a.ok("GET "+path+"&lines="+span, ""), strings.Join(want, ""))
	}
	beyond := a.fails("out_of_range", fmt.Sprint("GET ", path, "&lines=", n+1), "")
	equal(a.T, beyond.Message, strings.HasSuffix(beyond.Message, fmt.Sprint(" ", n, " lines")), true)
}

func TestRangesOfAFile(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	files := map[string]string{"small": "one\r\n\nthree\nno newline", "large": gittest.NewGenerator(1).Text(200_000, 1000)}
	r.Commit(files)
	r.Commit(map[string]string{"empty": ""})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	a.commit("main", "small", "later")
	a.commit("main", ".gitattributes", "*.bin filter=lfs\n")
	for name, content := range files {
		sameRanges(a, web+"/files/"+name+"?at=1", content, r.Git("rev-parse", "main:"+name))
		oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
		a.server.Do(http.MethodPut, "/acme/web.git/info/lfs/objects/"+oid, a.token, strings.NewReader(content))
		a.commit("main", name+".bin", fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content)))
		sameRanges(a, web+"/files/"+name+".bin?lfs", content, oid)
	}
	a.fails("out_of_range", "GET "+web+"/files/empty?lines=1", "")
	a.fails("out_of_range", "GET "+web+"/files/empty", "", "Range", "bytes=0-")
	equal(t, "the end of an empty file", a.ok("GET "+web+"/files/empty", "", "Range", "bytes=-5"), "")
	for _, ignored := range []string{"bytes=0-1,3-4", "bytes=3-1", "bytes=-", "lines=1-2"} {
		equal(t, ignored, a.ok("GET "+web+"/files/small", "", "Range", ignored), "later")
	}
	for _, lines := range []string{"0", "3-2", "-2", "1,2", "", "1-99999999999"} {
		a.fails("invalid", "GET "+web+"/files/small?lines="+lines, "")
	}
	a.fails("invalid", "GET "+web+"/files/small?lines=1", "", "Range", "bytes=0-1")
}
