package server

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/datakey"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/internal/server/console/survey"
	"kedge.dev/kedge/lab/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is two servers in this process, which share a bucket and are not peers.
type world struct {
	*testing.T
	keys          *auth.Keys
	admin         string
	options       []func(*Config)
	tested, other *testServer
	// clock is how far the clock of tokens is ahead.
	clock  atomic.Int64
	scenes int
	// submitted has the repositories for which the tested server has let an entry leave.
	submitted sync.Map
}

type testServer struct {
	*server
	address string
	dial    func(_ context.Context, network, address string) (net.Conn, error)
	bucket  *buckettest.Memory
	// wrap, unless nil, is to change the next request before it is routed.
	wrap atomic.Pointer[func(*http.Request) *http.Request]
}

func newEmptyWorld(t *testing.T, options ...func(*Config)) *world {
	w := &world{T: t, options: options, keys: must(auth.ParseKeys(auth.NewSecret()))}
	w.keys.Now = w.now
	w.admin = must(w.keys.Mint(auth.Grant{Subject: owner, Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().AddDate(1, 0, 0)}))
	return w
}

func newWorld(t *testing.T, options ...func(*Config)) *world {
	w, store := newEmptyWorld(t, options...), buckettest.NewMemory()
	w.other = w.start(store.Client(), nil)
	w.tested = w.start(store.Client(), watchedPeers{submitted: &w.submitted})
	return w
}

func (w *world) now() time.Time { return time.Now().Add(time.Duration(w.clock.Load())) }

func (w *world) start(b *buckettest.Memory, others peers) *testServer {
	return w.startOn(b, b, others, must(net.Listen("tcp", "127.0.0.1:0")))
}

// startOn starts a server that reaches b through a wrapper.
func (w *world) startOn(b *buckettest.Memory, through bucket.Bucket, others peers, listener net.Listener) *testServer {
	config := Config{Keys: w.keys, Retain: time.Hour, WebhookPrivate: true, Now: time.Now, Log: slog.New(slog.DiscardHandler)}
	for _, change := range w.options {
		change(&config)
	}
	s := &testServer{server: &server{Config: config, metrics: prometheus.NewRegistry()}, bucket: b}
	s.fence = fence.New(fence.Config{Bucket: through})
	s.server.bucket = bucket.Monitored(s.fence)
	s.level = newestLevel(w.Context(), b)
	s.dataKey = datakey.Random()
	s.cache = must(cache.Open(w.TempDir(), 0))
	s.assemble(others)
	s.console = console.New(console.Config{
		Gate: s.gate, Bucket: s.server.bucket, Log: s.Log, Revocations: s.revoked,
		Surveyor: survey.New(survey.Config{
			Peers: noPeers{}, Metrics: s.metrics, Statuses: s.replicas.Statuses, Unready: func(context.Context) string { return "" },
		}),
	})
	routes := s.refuseWhileStopped(s.clientRoutes(http.NotFoundHandler()))
	s.dial = new(net.Dialer).DialContext
	if pipes, ok := listener.(pipes); ok {
		s.dial = pipes.dial
	}
	web, _ := s.serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wrap := s.wrap.Swap(nil); wrap != nil {
			r = (*wrap)(r)
		}
		routes.ServeHTTP(w, r)
	}))
	s.address = listener.Addr().String()
	w.Cleanup(func() {
		s.api.StopWatching()
		_ = web.Shutdown(context.Background())
		_ = (&Local{server: s.server, web: web}).Close()
	})
	return s
}

func newestLevel(ctx context.Context, b bucket.Bucket) *level.Level {
	l := must(level.Open(ctx, b))
	return must(l, l.Raise(ctx, wal.NewestFormat))
}

// noPeers is a cluster in which no call arrives.
type noPeers struct{}

func (noPeers) Self() cluster.Member                       { return cluster.Member{Name: "tested"} }
func (p noPeers) Members() []cluster.Member                { return []cluster.Member{p.Self()} }
func (p noPeers) Rank(string) []cluster.Member             { return p.Members() }
func (noPeers) Isolated() bool                             { return false }
func (noPeers) Absent() []cluster.Absence                  { return nil }
func (noPeers) Suspect(cluster.Member)                     {}
func (noPeers) SetWarm(string, bool)                       {}
func (noPeers) Hint(string, uint64)                        {}
func (noPeers) Ping(context.Context, cluster.Member) error { return nil }
func (noPeers) WarmPeers(string) []cluster.Member          { return nil }

func (noPeers) Handle(string, func(context.Context, cluster.Member, []byte) ([]byte, error))        {}
func (noPeers) HandleStream(string, func(context.Context, cluster.Member, []byte, io.Writer) error) {}

func (noPeers) Call(context.Context, cluster.Member, string, []byte) ([]byte, error) {
	return nil, cluster.ErrUnreachable
}

func (noPeers) Stream(context.Context, cluster.Member, string, []byte) (io.ReadCloser, error) {
	return nil, cluster.ErrUnreachable
}

func (s *testServer) wrapNext(wrap func(*http.Request) *http.Request) { s.wrap.Store(&wrap) }

// A watchedBody says when its reader wants more than has been sent.
type watchedBody struct {
	io.ReadCloser
	sent    func() int
	read    int
	starved chan struct{}
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if b.starved != nil && b.read == b.sent() {
		close(b.starved)
		b.starved = nil
	}
	n, err := b.ReadCloser.Read(p)
	b.read += n
	return n, err
}

// awaitIdleRequest has part of a request sent, and returns once it can do nothing but wait for the rest.
// Send returns how much of the body it has sent.
func (s *testServer) awaitIdleRequest(repo wal.Repo, send func() int) {
	sent, starved := make(chan int, 1), make(chan struct{})
	s.wrapNext(func(r *http.Request) *http.Request {
		r.Body = &watchedBody{ReadCloser: r.Body, sent: sync.OnceValue(func() int { return <-sent }), starved: starved}
		return r
	})
	sent <- send()
	<-starved
	s.awaitReads(repo)
}

// awaitReads returns once the reads of an index that have been begun have been made.
func (s *testServer) awaitReads(repo wal.Repo) {
	r := s.replicas.Open(repo)
	defer r.Close()
	must(r.ConfirmHead(context.Background()))
}

func (w *world) do(on *testServer, method, path, body string) string {
	w.Helper()
	answer, err := w.try(on, method, path, body)
	if err != nil {
		w.Fatal(err)
	}
	return answer
}

func (w *world) try(on *testServer, method, path, body string) (string, error) {
	request := must(http.NewRequestWithContext(w.Context(), method, "http://"+on.address+client.AnySince(method, path), strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+w.admin)
	request.Close = true
	response := must((&http.Client{Transport: &http.Transport{DialContext: on.dial}}).Do(request))
	defer response.Body.Close()
	answer := string(must(io.ReadAll(response.Body)))
	if response.StatusCode >= http.StatusBadRequest {
		return "", fmt.Errorf("%s %s: %s %s", method, path, response.Status, answer)
	}
	return answer, nil
}

// A scene is the repositories and the token of one case.
type scene struct {
	*world
	// name is the owner of both repositories. Only the first exists.
	name            string
	repo, otherRepo wal.Repo
	// writes, unless empty, is the one in which the request logs its entry.
	writes           wal.Repo
	token, tokenID   string
	first, tip, hook string
	// secrets are texts that only what was written after the event contains.
	secrets []string
	topic   bool
	deletes bool
}

func (w *world) newScene(row doorRow, event doorEvent) *scene {
	w.tested.bucket.Intercept(nil)
	w.scenes++
	s := &scene{world: w, name: fmt.Sprint("case", w.scenes), topic: row.topic, deletes: row.deletes}
	s.repo, s.otherRepo = wal.Repo(s.name+"/web"), wal.Repo(s.name+"/other")
	if row.effect == undeletes {
		s.fill(w.other)
		s.remove(w.other)
	}
	if row.effect == forks || row.effect == undeletes || row.effect == tokenOnly {
		s.writes = s.otherRepo
	}
	if row.effect != creates {
		s.fill(w.other)
	}
	if strings.HasPrefix(row.target, "/api/v1/hooks/") {
		s.hook = idIn(s.do(w.other, "POST", "/api/v1/hooks", s.expand(`{"repos": "{owner}-none/*", "url": "http://127.0.0.1:1/"}`)))
	}
	if row.waits {
		s.configure(w.other, wal.Settings{Protections: []wal.Protection{{Pattern: "refs/heads/gated", Checks: []wal.RequiredCheck{{Name: "ci"}}}}})
		topic := must(git.ParseID(s.valueOf("topic")))
		s.change(w.other, wal.Entry{BeginWait: &wal.BeginWait{Marker: "m", Wait: wal.Wait{Source: "refs/heads/topic", Commit: topic, Branch: "refs/heads/gated"}}})
	}
	grant := s.grantFor(event.name == "private")
	s.token, s.tokenID = must(w.keys.Mint(grant)), grant.ID
	return s
}

func oidOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func (s *scene) expand(text string) string {
	return strings.NewReplacer("{repo}", string(s.repo), "{other}", string(s.otherRepo), "{owner}", s.name,
		"{first}", s.first, "{tip}", s.tip, "{hook}", s.hook, "{stored}", oidOf("stored")).Replace(text)
}

// fill makes the repository. Its commits are the same each time, so that only the door can tell it from its successor.
func (s *scene) fill(on *testServer) {
	s.change(on, wal.Entry{Create: &wal.Create{Hash: new(hashtest.Hash), Settings: wal.Settings{PublicRead: true}}})
	s.first = s.commit(on, "first")
	s.tip = s.commit(on, "second")
	if s.topic {
		s.do(on, "POST", s.expand(apiRepo+"/commits"), `{"branch": "topic", "message": "m", "files": [{"path": "topic", "content": "x"}]}`)
	}
	s.hook = idIn(s.do(on, "POST", s.expand(apiRepo+"/hooks"), `{"url": "http://example.com/"}`))
	s.do(on, "PUT", s.expand("/{repo}.git/info/lfs/objects/{stored}"), "stored")
}

func idIn(answer string) string {
	var v struct{ ID string }
	must(0, json.Unmarshal([]byte(answer), &v))
	return v.ID
}

func (s *scene) commit(on *testServer, word string) string {
	return idIn(s.do(on, "POST", s.expand(apiRepo+"/commits"), commitOf(word)))
}

func commitOf(word string) string {
	return fmt.Sprintf(`{"branch": "main", "message": %q,
		"author": {"name": "a", "time": "2020-01-01T00:00:00Z"}, "options": [%[1]q],
		"files": [{"path": "d/f", "content": %[1]q}, {"path": "d/%[1]s", "content": "x"}]}`, word)
}

func (s *scene) change(on *testServer, e wal.Entry) {
	c := accesstest.Admin(on.replicas, s.repo, owner)
	defer c.Close()
	verdict := must(c.Change(s.Context(), func(now *replica.Snapshot) (wal.Entry, error) {
		if e.Configure != nil {
			e.Configure.Settings.Revision = now.Settings.Revision
		}
		return e, nil
	}))
	if verdict.Code != wal.Accepted && (e.Delete == nil || !s.deletedByRequest()) {
		s.Fatalf("the scene's entry: %v", verdict.Code)
	}
}

// deletedByRequest reports whether the held request has deleted the repository before the event was over. Once its entry has
// left, a trap may hold a call that the entry does not wait for: the read of the index that is made when a verdict is slow.
func (s *scene) deletedByRequest() bool {
	_, left := s.submitted.Load(s.repo)
	return s.deletes && left && s.isAbsent()
}

func (s *scene) isAbsent() bool { return strings.Contains(s.factsOf(s.repo), "is absent") }

func (s *scene) configure(on *testServer, settings wal.Settings) {
	s.change(on, wal.Entry{Configure: &wal.Configure{Settings: settings}})
}

func (s *scene) remove(on *testServer) { s.change(on, wal.Entry{Delete: &wal.Delete{}}) }

func (s *scene) revoke() {
	s.do(s.tested, "POST", "/api/v1/tokens/revoke", fmt.Sprintf(`{"id": %q, "exact": true}`, s.tokenID))
}

func (s *scene) writeSecret(on *testServer) {
	if strings.Contains(s.factsOf(s.repo), "refs/heads/main") {
		word := "secret" + rand.Text()
		answer, err := s.try(on, "POST", s.expand(apiRepo+"/commits"), commitOf(word))
		if err == nil {
			// A short id counts only where an id begins, or it would turn up by chance within another.
			s.secrets = []string{word, idIn(answer)[:16], `(^|[^0-9a-f])` + idIn(answer)[:7]}
		} else if !s.deletedByRequest() {
			s.Fatal(err)
		}
	}
}

func (s *scene) showsSecret(text string) bool {
	return slices.ContainsFunc(s.secrets, func(secret string) bool { return regexp.MustCompile(secret).MatchString(text) })
}

// facts describes all that a client could see of both repositories.
func (s *scene) facts() string { return s.factsOf(s.repo) + s.factsOf(s.otherRepo) }

func (s *scene) factsOf(repo wal.Repo) string {
	r := s.other.replicas.Open(repo)
	defer r.Close()
	now := must(r.Confirm(s.Context()))
	defer now.Release()
	if now.Life != wal.Alive {
		return fmt.Sprintln(repo, "is absent")
	}
	main, _, _ := now.Refs.Get("refs/heads/main")
	objects := must(s.other.bucket.List(s.Context(), now.Incarnation().LFSPrefix(), "", 10))
	return fmt.Sprintln(repo, "born", now.Born, main.Name, main.ID, now.RefStats.Count, now.Settings, len(now.Hooks), "hooks", len(objects), "in LFS",
		now.Gate.Reports, now.Gate.WaitCounts)
}

// pushPack is too large to ride in a record, so that the push also waits for an upload.
func (s *scene) pushPack(parents ...git.ID) (git.ID, []byte) {
	noise := make([]byte, 2*wal.MaxInlinePackBytes)
	mathrand.NewChaCha8([32]byte{}).Read(noise)
	objects := compose.Pack{Hash: hashtest.Hash}
	tree := must(objects.Tree(pack.NewSet(nil), git.ID{}, []compose.Edit{{Path: "noise", Content: noise}}))
	who := must(compose.Ident("a", "a@example.com", time.Unix(1, 0).UTC()))
	return must(objects.Add(git.TypeCommit, compose.CommitBody(git.Commit{Tree: tree, Parents: parents, Author: who, Committer: who, Message: []byte("held")}))), objects.Bytes()
}

func (s *scene) pushCommands() string {
	id, _ := s.pushPack()
	return string(pktline.Appendf(nil, "%s %s refs/heads/main\x00report-status", s.tip, id)) + pktline.Flush
}

func (s *scene) pushBody() string {
	_, data := s.pushPack()
	return s.pushCommands() + string(data)
}

func (s *scene) landBody() string {
	id, data := s.pushPack(must(git.ParseID(s.tip)))
	return string(pktline.Appendf(nil, "%s %s refs/for/main\x00report-status", hashtest.None, id)) + pktline.Flush + string(data)
}

// bundleOfFirst restores a scene to its first commit, once it has been expanded.
var bundleOfFirst = push.BundleSignature(hashtest.Hash) + "{first} refs/heads/main\n\n"
