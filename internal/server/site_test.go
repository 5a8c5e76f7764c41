package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/datakey"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/flow"
	"kedge.dev/kedge/lab/client"
)

const siteRetain = 2 * time.Minute

// A site is a bucket and its servers, under a fake clock. Its tests do only what clients and operators can: they send
// requests, stop servers, and change the bucket by hand. So they outlast a redesign of what is inside a server.
type site struct {
	*testing.T
	// rules, unless nil, gives the store's.
	rules  func() bucket.Rules
	bucket *buckettest.Memory
	keys   *auth.Keys
	token  string
}

func atSite(t *testing.T, story func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{T: t, bucket: buckettest.NewMemory(), keys: must(auth.ParseKeys(auth.NewSecret()))}
		s.token = must(s.keys.Mint(auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().AddDate(1, 0, 0)}))
		story(s)
	})
}

// atEveryStep tells a story for n = 0, 1, and so on, until it reports that it has no nth step.
func atEveryStep(t *testing.T, story func(s *site, n int) (reached bool)) {
	for n, reached := 0, true; reached && !t.Failed(); n++ {
		atSite(t, func(s *site) {
			defer func() {
				if s.Failed() {
					s.Logf("that was at step %d", n)
				}
			}()
			if reached = story(s, n); !reached && n == 0 {
				s.Error("the story has no steps")
			}
		})
	}
}

// A node is one of a site's servers. It is its own listener, since a socket would stop the fake clock.
type node struct {
	*site
	store  *buckettest.Memory
	conns  chan net.Conn
	closed chan struct{}
	stop   func()
}

func (n *node) Addr() net.Addr { return &net.TCPAddr{} }
func (n *node) Close() error   { close(n.closed); return nil }

func (n *node) Accept() (net.Conn, error) {
	select {
	case conn := <-n.conns:
		return conn, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

func (n *node) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	n.conns <- theirs
	return ours, nil
}

// start returns a server with an empty disk.
func (s *site) start() *node { return s.startAmong(nil) }

func (s *site) startAmong(others peers) *node {
	return s.startServing(others, func(inner *server, n *node) *http.Server {
		web := &http.Server{Handler: inner.clientRoutes(http.NotFoundHandler())}
		go func() { _ = web.Serve(n) }() // It ends when the node stops.
		return web
	})
}

func (s *site) startServing(others peers, serve func(*server, *node) *http.Server) *node {
	n := &node{site: s, store: s.bucket.Client(), conns: make(chan net.Conn), closed: make(chan struct{})}
	var store bucket.Bucket = n.store
	if s.rules != nil {
		store = ruled{n.store, s.rules}
	}
	inner := &server{
		Config:  Config{Keys: s.keys, Retain: siteRetain, Now: time.Now, Log: slog.New(slog.DiscardHandler)},
		metrics: prometheus.NewRegistry(), bucket: bucket.Monitored(store),
		dataKey: datakey.Random(), cache: must(cache.Open(s.TempDir(), 0)),
	}
	inner.flow = flow.New(flow.Config{
		MemoryBytes: inner.memoryBytes(), DiskBytes: inner.diskBytes, Shrink: inner.shrink,
		Wait: inner.bucket.Wait, SinceOutage: inner.bucket.SinceOutage, Metrics: inner.metrics,
	})
	inner.assemble(others)
	inner.replicas.KeepTime()
	if s.rules != nil {
		go inner.watchRules(s.Context())
	}
	web := serve(inner, n)
	n.stop = sync.OnceFunc(func() { _ = (&Local{server: inner, web: web}).Close() })
	s.Cleanup(func() {
		n.stop()
		time.Sleep(time.Second) // Its connections close.
	})
	return n
}

// ask sends a request, such as "GET /path". It is an error if that is refused, is cut off, or ends in a job's failure.
func (n *node) ask(line, body string, headers ...string) (string, error) {
	method, path, _ := strings.Cut(line, " ")
	request := must(http.NewRequestWithContext(n.Context(), method, "http://kedge"+client.AnySince(method, path), strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+n.token)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := (&http.Transport{DialContext: n.dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusBadRequest || strings.Contains(string(answer), `"error":`) {
		return "", fmt.Errorf("%s: %s %s", line, response.Status, answer)
	}
	if to, err := response.Location(); err == nil && response.StatusCode >= http.StatusMultipleChoices {
		return to.Path, nil
	}
	return string(answer), err
}

func (n *node) do(line, body string, headers ...string) string {
	n.Helper()
	answer, err := n.ask(line, body, headers...)
	if err != nil {
		n.Error(err)
	}
	return answer
}

func apiOf(repo wal.Repo) string { return "/api/v1/repos/" + string(repo) }

func lfsOf(repo wal.Repo, content string) string {
	return "/" + string(repo) + ".git/info/lfs/objects/" + oidOf(content)
}

func named(repo wal.Repo) string { return fmt.Sprintf(`{"name": %q}`, repo) }

// create makes a repository with the file "first", and the LFS object "large".
func (n *node) create(repo wal.Repo) {
	n.do("PUT "+apiOf(repo), fmt.Sprintf(`{"object_format": "%v"}`, hashtest.Hash))
	n.commit(repo, "first")
	n.do("PUT "+lfsOf(repo, "large"), "large")
}

// commit adds a file to main, with its name for its content.
func (n *node) commit(repo wal.Repo, file string) {
	n.Helper()
	n.do("POST "+apiOf(repo)+"/commits", adding(file))
}

func adding(file string) string {
	return fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": %q, "content": %[1]q}]}`, file)
}

func (n *node) fork(parent, child wal.Repo) { n.do("POST "+apiOf(parent)+"/forks", named(child)) }
func (n *node) gc(repo wal.Repo)            { n.do("POST "+apiOf(repo)+"/gc", "") }
func (n *node) delete(repo wal.Repo)        { n.do("DELETE "+apiOf(repo), "") }

// purge deletes a repository, and collects it once it can no longer be undeleted or read.
func (n *node) purge(repo wal.Repo) {
	n.delete(repo)
	for range 2 {
		time.Sleep(siteRetain * 11 / 10)
		n.gc(repo)
	}
}

// at runs meanwhile before the step-th of the server's calls to the bucket that match. The result says whether it has.
func (n *node) at(step int, match func(buckettest.Call) bool, meanwhile func()) (reached func() bool) {
	var calls atomic.Int64
	done := make(chan struct{})
	n.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if match(call) && calls.Add(1) == int64(step)+1 {
			meanwhile()
			close(done)
		}
		return apply()
	})
	return func() bool {
		n.store.Intercept(nil)
		if calls.Load() <= int64(step) {
			return false
		}
		<-done
		return true
	}
}

// backUp returns a function that puts a repository's files, and then its index, back.
func (s *site) backUp(repo wal.Repo) (putBack func()) {
	var keys []string
	for _, o := range must(bucket.ListAll(s.Context(), s.bucket, repo.DataPrefix())) {
		keys = append(keys, o.Key)
	}
	return s.backUpKeys(append(keys, repo.IndexKey())...)
}

func (s *site) backUpKeys(keys ...string) (putBack func()) {
	backup := s.bucket.Copy()
	return func() {
		for _, key := range keys {
			data, _, err := backup.Get(s.Context(), key, bucket.Absent)
			must(bucket.Write(s.Context(), s.bucket, key, must(data, err)))
		}
	}
}

// damage writes over a key.
func (s *site) damage(key string) (mend func()) {
	mend = s.backUpKeys(key)
	must(bucket.Write(s.Context(), s.bucket, key, []byte("rot")))
	return mend
}

// checkWhole has a server with an empty disk clone and verify a repository, and read what [node.create] and these commits added.
func (s *site) checkWhole(repo wal.Repo, files ...string) {
	s.Helper()
	cold := s.start()
	defer cold.stop()
	cold.do("GET "+apiOf(repo)+"/bundle", "")
	cold.do("POST "+apiOf(repo)+"/verify", "")
	wanted := map[string]string{lfsOf(repo, "large"): "large"}
	for _, file := range append(files, "first") {
		wanted[apiOf(repo)+"/files/"+file] = file
	}
	for path, want := range wanted {
		if got, err := cold.ask("GET "+path, ""); got != want {
			s.Errorf("%s is %q, %v; want %q", path, got, err, want)
		}
	}
}
