package server

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/repo/access"
)

// A revoker revokes a token when the first byte of an answer is written or flushed.
type revoker struct {
	http.ResponseWriter
	revoke func()
}

func (r revoker) Write(p []byte) (int, error) {
	r.revoke()
	return r.ResponseWriter.Write(p)
}

func (r revoker) FlushError() error {
	r.revoke()
	return http.NewResponseController(r.ResponseWriter).Flush()
}

func (r revoker) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func TestRevocationEndsAnAnswerThatHasBegun(t *testing.T) {
	w := newWorld(t)
	s := w.newScene(doorRow{effect: reads}, doorEvent{})
	var lines, files strings.Builder
	for lines.Len() < 3*access.UncheckedBytes {
		lines.WriteString(strings.Repeat(rand.Text(), 4) + rand.Text() + rand.Text() + "\n")
	}
	for range 3 * access.UncheckedBytes / 128 {
		lines.WriteString(rand.Text() + "\n")
	}
	fmt.Fprintf(&files, `{"branch": "main", "message": "m", "files": [{"path": "d/f", "content": %q}]}`, lines.String())
	s.tip = idIn(s.do(w.other, "POST", s.expand(apiRepo+"/commits"), files.String()))
	s.do(w.other, "PUT", s.expand("/{repo}.git/info/lfs/objects/")+oidOf(lines.String()), lines.String())

	var refs []string
	for i := range 20_000 {
		refs = append(refs, fmt.Sprintf(`{"ref": "refs/tags/%020d", "old": "0000000000000000000000000000000000000000", "new": %q}`, i, s.first))
	}
	for some := range slices.Chunk(refs, 1000) {
		s.do(w.other, "POST", s.expand(apiRepo+"/refs"), `{"updates": [`+strings.Join(some, ",")+"]}")
	}
	s.do(w.other, "POST", s.expand(apiRepo+"/gc"), "") // They come to be in a table.

	rows := map[string]doorRow{
		"GET an LFS object": {target: "/{repo}.git/info/lfs/objects/" + oidOf(lines.String())},
		"POST a clone": {
			target: "/{repo}.git/git-upload-pack", headers: []string{"Content-Type: application/x-git-upload-pack-request"},
			body: text(string(pktline.Appendf(nil, "want %s side-band-64k\n", s.tip)) + "00000009done\n"),
		},
	}
	for route, row := range doorRows {
		if row.effect == reads {
			rows[route] = row
		}
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	w.tested.metrics = prometheus.NewRegistry()
	routes := w.tested.clientRoutes(http.NotFoundHandler())
	web, _ := w.tested.serve(listener, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		id := r.Header.Get("Revoke")
		routes.ServeHTTP(revoker{rw, sync.OnceFunc(func() {
			if id != "" {
				s.do(w.tested, "POST", "/api/v1/tokens/revoke", fmt.Sprintf(`{"id": %q, "exact": true}`, id))
			}
		})}, r)
	}))
	defer web.Close()

	var long []string
	for route, row := range rows {
		ask := func(revoke bool) (int64, error) {
			grant := s.grantFor(false)
			grant.ID = rand.Text()
			s.token = must(w.keys.Mint(grant))
			h := &held{scene: s, row: row}
			h.method, _, _ = strings.Cut(route, " ")
			if revoke {
				h.row.headers = append(slices.Clip(row.headers), "Revoke: "+grant.ID)
			}
			conn := must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			head := h.head()
			must(io.WriteString(conn, head+h.body))
			return io.Copy(io.Discard, must(http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: h.method})).Body)
		}
		must(ask(false)) // A listing is then sent from a file.
		if size := must(ask(false)); size <= access.UncheckedBytes {
			continue
		}
		long = append(long, route)
		if size, err := ask(true); size > access.UncheckedBytes || err == nil {
			t.Errorf("%s: after the revocation came %d bytes, and %v", route, size, err)
		}
	}
	for _, want := range []string{"LFS", "clone", "info/refs", "git-upload-pack", "/archive", "/bundle", "/files/", "/raw", "/diff"} {
		if !slices.ContainsFunc(long, func(route string) bool { return strings.Contains(route, want) }) {
			t.Errorf("no long answer for %s among %q", want, long)
		}
	}
}
