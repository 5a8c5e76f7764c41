package smarthttp

import (
	"io"
	"net/netip"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// list has write make a listing of repo, in the way that suits its length and the link.
func (x *exchange) list(s access.Confirmed, repo upload.Repository, write func(io.Writer) error) error {
	s.Snapshot().KeepTables()
	whole, unshortened := repo.(viewedRepo)
	mayBeLong := unshortened && whole.snapshot.RefStats.Count > wal.MaxOrdinaryRefs && len(x.view.Prefix) <= len("refs/heads/")
	if !mayBeLong || !x.gainsFromGzip() {
		return write(x.uploadWriter())
	}
	w := upload.NewGzipWriter(gzipped{x.w}, x.w.preamble)
	if err := write(w); err != nil {
		return err
	}
	return w.Close()
}

// gainsFromGzip is false of a client on this machine without TLS, since neither a link nor encryption would be spared.
func (x *exchange) gainsFromGzip() bool {
	from, _ := netip.ParseAddrPort(x.r.RemoteAddr)
	costly := x.r.TLS != nil || !from.Addr().IsLoopback() || x.r.Header.Get("X-Forwarded-For") != ""
	return costly && slices.Contains(strings.Split(strings.ReplaceAll(x.r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")
}

// gzipped is an answer that says so once it begins. Until then it can still become a plain error.
type gzipped struct{ answer *answer }

func (g gzipped) Write(p []byte) (int, error) {
	if !g.answer.begun {
		g.answer.Header().Set("Content-Encoding", "gzip")
		g.answer.preamble = nil
	}
	return g.answer.Write(p)
}

// uploadWriter returns the cheapest way to write a listing that is not compressed. With no TLS,
// it can go straight from files to the connection.
func (x *exchange) uploadWriter() io.Writer {
	if x.r.TLS != nil || x.r.Proto != "HTTP/1.1" {
		return x.w
	}
	return sendingFiles(x.ctx, x.w)
}
