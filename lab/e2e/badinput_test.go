package e2e

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
)

// tamper returns the URL of a proxy that changes the body of each push. Stock Git
// sends no bad bytes, but through it Git is shown the answer to them.
func tamper(t *testing.T, c *cluster, change func(commands, pack []byte) []byte) string {
	proxy := httptest.NewServer(fullDuplex(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", c.Servers[0].Address
		if r.In.Method == http.MethodPost {
			body, _ := io.ReadAll(r.In.Body)
			at := bytes.Index(body, []byte("PACK"))
			body = change(body[:at:at], body[at:])
			r.Out.Body, r.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
	}}))
	t.Cleanup(proxy.Close)
	return testcluster.WithToken(proxy.URL+"/acme/web.git", c.Token)
}

func packOf(count int, write func(*wire.PackWriter)) []byte {
	var pack bytes.Buffer
	w := wire.NewPackWriter(&pack, count)
	write(w)
	w.Close()
	return pack.Bytes()
}

// deltaBomb is a pack of a few hundred bytes with a file of copies times 64 KiB.
func deltaBomb(fill byte, copies int) []byte {
	return packOf(2, func(w *wire.PackWriter) {
		base := w.Offset()
		w.Whole(wire.Blob, bytes.Repeat([]byte{fill}, 1<<16))
		sizes := binary.AppendUvarint(binary.AppendUvarint(nil, 1<<16), uint64(copies)<<16)
		w.OfsDelta(base, append(sizes, bytes.Repeat([]byte{0x80}, copies)...))
	})
}

func TestBadBytesAreExplained(t *testing.T) {
	c := start(t, config{Flags: []string{"--max-object-bytes=1MiB"}})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	defer unchanged(t, ann, remote)()
	tip := ann.Commit(files{"a": "2"})
	instead := func(other []byte) func(_, _ []byte) []byte {
		return func(commands, _ []byte) []byte { return append(commands, other...) }
	}
	replace := func(old, next string) func(_, _ []byte) []byte {
		return func(commands, pack []byte) []byte {
			return append(bytes.Replace(commands, []byte(old), []byte(next), 1), pack...)
		}
	}
	for _, bad := range []struct {
		want   string
		change func(commands, pack []byte) []byte
	}{
		{"truncated or corrupt", func(commands, pack []byte) []byte { return append(commands, pack[:len(pack)-9]...) }},
		{"truncated or corrupt", func(commands, pack []byte) []byte { pack[40]++; return append(commands, pack...) }},
		{"not a version 2 pack", instead([]byte(noise(1 << 20)))},
		{"is neither", instead(nil)},
		{"names tree", instead(ann.Pipe([]byte(tip.String()+"\n"), "pack-objects", "--stdout"))},
		{"send no deltas", instead(packOf(1, func(w *wire.PackWriter) { w.RefDelta(wire.ID{1}, []byte{1, 1, 1, 'x'}) }))},
		{"over the limit of 1 MiB", instead(packOf(1, func(w *wire.PackWriter) { w.Whole(wire.Blob, make([]byte, 64<<20)) }))},
		{"32 GiB is over the limit", instead(deltaBomb(0, 1<<19))},
		{"malformed command", replace(tip.String(), hashtest.Hex("z"))},
		{"for the object format", replace(tip.String(), strings.Repeat("1", 2*hashtest.Hash.Other().Size()))},
	} {
		ann.Fails(bad.want, "push", tamper(t, c, bad.change), "main")
	}
	c.Init(t).Fails("", "fetch", remote, tip.String())
}

func TestBadObjectsAreExplained(t *testing.T) {
	c := start(t, config{Flags: []string{"--max-push-bytes=2MiB"}})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	defer unchanged(t, ann, remote)()
	write := func(kind, body string) string {
		return strings.TrimSpace(string(ann.Pipe([]byte(body), "hash-object", "-w", "--literally", "--stdin", "-t", kind)))
	}
	folder := ann.ID("main^{tree}")
	withFolder := func(name string) string {
		return ann.Git("commit-tree", "-m", "x", write("tree", "40000 "+name+"\x00"+string(folder.Bytes())))
	}
	for id, want := range map[string]string{
		withFolder(".git"):  ".git",
		withFolder("GIT~1"): "checked out as .git",
		withFolder(".."):    "not a file name",
		write("commit", "tree "+folder.String()+"\ncommitter A <a@b> 1 +0000\n\nx\n"): "missingAuthor",
		ann.ID("main:a").String(): "a branch must point at a commit",
		ann.Commit(files{".gitmodules": "[submodule \"a\"]\n\turl = -oProxyCommand=x\n"}).String(): "unsafe submodule url",
		ann.Commit(files{"large": noise(20 << 20)}).String():                                       "over the limit of 2 MiB",
	} {
		checkSays(t, ann.Fails("remote rejected", "push", remote, id+":refs/heads/bad"), want)
	}
}

func TestBadNamesAreExplained(t *testing.T) {
	c := start(t, config{})
	s, ann := c.Servers[0], c.Init(t)
	ann.Commit(files{"a": "1"})
	for _, name := range []string{"web", "acme/team/web", ".acme/web", "acme/.GIT", "acme/.-", "acme/a..b", "-acme/web", "acme/w%C3%A9b", "acme/" + strings.Repeat("x", 101)} {
		ann.Fails("use OWNER/NAME", "push", s.Remote(name), "main")
	}
	ann.Fails("512 bytes", "push", s.Remote("acme/web"), "main:refs/heads/"+strings.Repeat("x", 1100))
	ann.Fails("as x would be of x/y", "push", s.Remote("acme/web"), "main:refs/heads/x", "main:refs/heads/x/y")
	ann.Fails("not found", "ls-remote", s.Remote("acme/web"))

	ann.Git("push", s.Remote("acme/web"), "main")
	for _, name := range []string{"HEAD", "refs/heads/a..b", "refs/heads/a.lock", "refs/heads/a b", "refs/heads/", "refs/heads/a\x7f"} {
		checkSays(t, postPush(s, c.Token, "acme/web", pushBody(nil, fmt.Sprint(zero, " ", ann.ID("main"), " ", name))), "ref name")
	}
	other := c.Init(t)
	other.Dir = t.TempDir()
	other.Git("init", "--object-format="+hashtest.Hash.Other().String(), "-b", "main")
	other.Git("commit", "--allow-empty", "-m", "x")
	other.Fails("hash algorithm", "push", s.Remote("acme/web"), "main")
}

// endless returns a gzipped body in which a line is repeated for 256 MiB.
func endless(first, line string) []byte {
	var block bytes.Buffer
	w := gzip.NewWriter(&block)
	w.Write([]byte(first))
	w.Close()
	headBytes, packet := block.Len(), wire.AppendPacket(nil, line)
	w.Reset(&block)
	w.Write(bytes.Repeat(packet, 1<<20/len(packet)))
	w.Close()
	return append(block.Bytes(), bytes.Repeat(block.Bytes()[headBytes:], 255)...)
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	defer unchanged(t, ann, s.Remote("acme/web"))()
	command := fmt.Sprint(zero, " ", ann.ID("main"), " refs/heads/x")
	first := string(wire.AppendPacket(nil, command+"\x00report-status push-options"))
	for want, body := range map[string][]byte{
		"too many refs":         endless(first, command),
		"too many push options": endless(first+wire.Flush, "option"),
		"malformed command":     endless(first, "shallow "+zero),
		"not gzip":              []byte("plain"),
	} {
		checkSays(t, postPush(s, c.Token, "acme/web", body, "Content-Encoding", "gzip"), want)
	}
	_, answer := s.Do(http.MethodPost, "/acme/web.git/git-upload-pack", c.Token,
		bytes.NewReader(endless("0012command=fetch\n0001", "ofs-delta")),
		"Content-Type", fetchType, "Content-Encoding", "gzip", "Git-Protocol", "version=2")
	checkSays(t, answer, "ERR bad fetch request")
	if status, _ := s.Do(http.MethodGet, "/healthz", strings.Repeat("x", 64<<10), nil); status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a huge header got %d", status)
	}
}
