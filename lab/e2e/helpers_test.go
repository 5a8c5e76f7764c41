package e2e

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
)

const (
	pushType    = "application/x-git-receive-pack-request"
	fetchType   = "application/x-git-upload-pack-request"
	pushListing = ".git/info/refs?service=git-receive-pack"
	// rawTimeout turns a hang on a bare connection into a failure.
	rawTimeout = 2 * time.Minute
)

type (
	cluster = testcluster.Cluster
	config  = testcluster.Config
	server  = testcluster.Server
	repo    = testcluster.Repo
	files   = map[string]string
)

// start runs a cluster for a test that runs beside the others.
func start(t *testing.T, c config) *cluster {
	t.Helper()
	t.Parallel()
	return testcluster.Start(t, c)
}

// noise returns bytes that do not compress.
func noise(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

// seed pushes one commit of the files as main, and returns the pusher's repository.
func seed(t *testing.T, c *cluster, remote string, content files) *repo {
	t.Helper()
	r := c.Init(t)
	r.Git("config", "core.compression", "0")
	r.Commit(content)
	r.Git("push", remote, "main")
	return r
}

// checkSame clones all of a remote, and requires it to be sound and to have
// exactly the branches and tags of want.
func checkSame(t *testing.T, c *cluster, want *repo, remote string) {
	t.Helper()
	got := c.Clone(t, "--bare", remote)
	got.Git("fsck", "--strict")
	if a, b := got.Git("show-ref", "--heads", "--tags", "-d"), want.Git("show-ref", "--heads", "--tags", "-d"); a != b {
		t.Fatalf("the clone has\n%.2000s\nwant\n%.2000s", a, b)
	}
}

// checkRef requires a remote's ref to be at a revision of r, or absent for "".
func checkRef(t *testing.T, r *repo, remote, name, rev string) {
	t.Helper()
	if rev != "" {
		rev = r.Git("rev-parse", rev)
	}
	if got := r.Listed(remote)[name]; got != rev {
		t.Fatalf("%s is at %q, want %q", name, got, rev)
	}
}

// unchanged returns a check that the remote's refs are as they are now.
func unchanged(t *testing.T, r *repo, remote string) func() {
	before := r.Listed(remote)
	return func() {
		t.Helper()
		if after := r.Listed(remote); !maps.Equal(before, after) {
			t.Errorf("the refs changed from %v to %v", before, after)
		}
	}
}

func checkSays(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("got %.600q, want %q in it", got, want)
	}
}

// pushBody is a push of commands, each "OLD NEW NAME", as Git would send it.
func pushBody(pack []byte, commands ...string) []byte {
	var body []byte
	for i, command := range commands {
		if i == 0 {
			command += "\x00 report-status side-band-64k"
		}
		body = wire.AppendPacket(body, command)
	}
	return append(append(body, wire.Flush...), pack...)
}

// postPush sends a push that no stock client would, and returns the answer.
func postPush(s *server, token, name string, body []byte, headers ...string) string {
	_, answer := s.Do(http.MethodPost, "/"+name+".git/git-receive-pack", token, bytes.NewReader(body),
		append([]string{"Content-Type", pushType}, headers...)...)
	return answer
}

// createRefs points count refs, named by the format, at a stored commit.
func createRefs(t *testing.T, c *cluster, name, format string, count int, id fmt.Stringer) {
	t.Helper()
	commands := make([]string, count)
	for i := range commands {
		commands[i] = fmt.Sprintf("%s %s "+format, zero, id, i)
	}
	checkSays(t, postPush(c.Servers[0], c.Token, name, pushBody(nil, commands...)), "ok refs/")
}

// A rawPost is a request on a bare connection, whose client may stall at any point.
type rawPost struct {
	net.Conn
	t *testing.T
}

// beginPost promises a body of the given length, and sends the start of it.
func beginPost(t *testing.T, s *server, path, token, contentType string, length int, start []byte) rawPost {
	t.Helper()
	conn := dial(t, s)
	// A small window makes a client that does not read hold up the server soon.
	conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: kedge\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\n"+
		"Git-Protocol: version=2\r\nContent-Length: %d\r\n\r\n", path, token, contentType, length)
	if len(start) > 0 {
		go conn.Write(start) // The server may leave it unread for a while.
	}
	return rawPost{conn, t}
}

// headers waits for the headers of the answer.
func (p rawPost) headers() *http.Response {
	p.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(p), nil)
	if err != nil {
		p.t.Fatal(err)
	}
	return response
}

func readAll(t *testing.T, response *http.Response) string {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatalf("after %d bytes of the answer: %v", len(body), err)
	}
	return string(body)
}

// beginClone asks for all that a commit reaches, and reads none of it.
func beginClone(t *testing.T, s *server, token, name string, id fmt.Stringer) rawPost {
	t.Helper()
	body := append(wire.AppendPacket(nil, "command=fetch\n"), wire.Delim...)
	body = append(wire.AppendPacket(wire.AppendPacket(body, "want "+id.String()+"\n"), "done\n"), wire.Flush...)
	return beginPost(t, s, "/"+name+".git/git-upload-pack", token, fetchType, len(body), body)
}

func openRequests(s *server) int { return int(s.Metric("kedge_open_requests")) }

// waitingFor returns the requests that wait for a "processor", the "bucket" or "memory".
func waitingFor(s *server, what string) int {
	return int(s.Metric("kedge_waiting_requests", `for="`+what+`"`))
}

// placesInUse returns the requests that have a processor, or want one, besides the one that asks.
func placesInUse(s *server) int {
	return int(s.Metric("kedge_computing_requests")) - 1 + waitingFor(s, "processor")
}

// writeHook returns a value for core.hooksPath.
func writeHook(t *testing.T, name, script string) string {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	return dir
}

// fullDuplex is what any proxy built on Go's needs. Without it the proxy closes a
// request's body when the answer begins, and if it has yet to see the end of that
// body it drops the answer.
func fullDuplex(proxy http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).EnableFullDuplex()
		proxy.ServeHTTP(w, r)
	})
}

var zero = hashtest.None
