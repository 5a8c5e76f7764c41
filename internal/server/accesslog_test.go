package server

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/log/wal"
)

type accessLine struct {
	ID, Kind, Command, Outcome, Committer string
	Position                              uint64
	Seconds                               float64
	Phases, Waits, Commit                 map[string]float64
}

// accessLines is an access log that drops what nobody has room for.
type accessLines chan accessLine

func (c accessLines) Write(p []byte) (int, error) {
	var line accessLine
	err := json.Unmarshal(p, &line)
	select {
	case c <- line:
	default:
	}
	return len(p), err
}

func (c accessLines) logger() *slog.Logger { return slog.New(slog.NewJSONHandler(c, nil)) }

func (c accessLines) next(kind string) accessLine {
	for {
		if line := <-c; line.Kind == kind {
			return line
		}
	}
}

func (l accessLine) checkSums(t *testing.T) {
	t.Helper()
	check := func(parts map[string]float64, whole float64) {
		t.Helper()
		for _, part := range parts {
			whole -= part
		}
		if math.Abs(whole) > 20e-6 { // Each part is rounded to a microsecond.
			t.Errorf("%v does not add up in %+v", parts, l)
		}
	}
	check(l.Phases, l.Seconds)
	check(l.Waits, l.Seconds)
	check(l.Commit, l.Phases["committing"])
}

const (
	pushType  = "Content-Type: application/x-git-receive-pack-request"
	fetchType = "Content-Type: application/x-git-upload-pack-request"
)

// noisePush returns a push that creates a branch with a pack that must be uploaded, and a fetch of that.
func noisePush(branch string) (push, fetch string) {
	id, data := new(scene).pushPack()
	push = string(pktline.Appendf(nil, "%s %s refs/heads/%s\x00report-status object-format=%v", hashtest.None, id, branch, hashtest.Hash))
	fetch = string(pktline.Appendf(nil, "want %s side-band-64k object-format=%v\n", id, hashtest.Hash))
	return push + pktline.Flush + string(data), fetch + pktline.Flush + "0009done\n"
}

func TestAccessLineHasThePhases(t *testing.T) {
	t.Parallel()
	lines := make(accessLines, 16)
	w := newWorld(t, func(c *Config) { c.AccessLog = lines.logger() })
	post := func(on *testServer, service, body string) {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+on.address+"/acme/app.git/"+service, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+w.admin)
		request.Header.Set("Content-Type", "application/x-"+service+"-request")
		response := must(http.DefaultClient.Do(request))
		t.Cleanup(func() { response.Body.Close() })
		go func() { _ = response.Write(new(strings.Builder)) }() // The line says how that went.
	}
	has := func(line accessLine, parts map[string]float64, names ...string) {
		t.Helper()
		line.checkSums(t)
		for _, name := range names {
			if parts[name] == 0 {
				t.Errorf("no %s in %+v", name, line)
			}
		}
	}
	push, fetch := noisePush("main")
	post(w.other, "git-receive-pack", push)
	line := lines.next("push")
	has(line, line.Phases, "receiving", "checking", "uploading", "committing")
	if line.Outcome != "accepted" || line.Position != 1 {
		t.Errorf("the push's line is %+v", line)
	}
	post(w.tested, "git-upload-pack", fetch)
	line = lines.next("fetch")
	has(line, line.Phases, "planning", "sending")
}

// startTimed is startAmong for a server that reports each request's timeline.
func (s *site) startTimed(others peers, lines accessLines) *node {
	return s.startServing(others, func(inner *server, n *node) *http.Server {
		routes := inner.clientRoutes(http.NotFoundHandler())
		web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx, timeline := phase.Start(r.Context(), 0)
			routes.ServeHTTP(w, r.WithContext(ctx))
			lines.logger().LogAttrs(ctx, slog.LevelInfo, "request", timeline.Report(nil)...)
		})}
		go func() { _ = web.Serve(n) }() // It ends when the node stops.
		return web
	})
}

func (n *node) slowDown(by time.Duration, op buckettest.Op, keyEnd string) {
	n.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == op && strings.HasSuffix(call.Key, keyEnd) {
			time.Sleep(by)
		}
		return apply()
	})
}

func longest(parts map[string]float64) string {
	return slices.MaxFunc(append(slices.Collect(maps.Keys(parts)), ""), func(a, b string) int { return int(1e6 * (parts[a] - parts[b])) })
}

// farPeers is a cluster in which a commit call takes some time to arrive.
type farPeers struct {
	meshPeers
	delay *time.Duration
}

func (p farPeers) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	if name == "commit" {
		time.Sleep(*p.delay)
	}
	return p.meshPeers.Call(ctx, to, name, body)
}

func TestThePhaseThatIsSlowGetsTheBlame(t *testing.T) {
	t.Parallel()
	const (
		repo wal.Repo = "acme/app"
		slow          = 150 * time.Millisecond
	)
	push, fetch := noisePush("noise")
	for _, c := range []struct {
		name, kind string
		stage      func(committer, receiver *node, delay *time.Duration)
		want       [3]string
	}{
		{"a slow upload", "push", func(_, r *node, _ *time.Duration) { r.slowDown(slow, buckettest.Put, string(wal.KindPack)) },
			[3]string{"uploading", "bucket"}},
		{"a slow index", "fetch", func(_, r *node, _ *time.Duration) { r.slowDown(slow, buckettest.Get, repo.IndexKey()) },
			[3]string{"confirming", "log"}},
		{"a slow swap", "push", func(c, _ *node, _ *time.Duration) { c.slowDown(slow, buckettest.Swap, "") },
			[3]string{"committing", "log", "swapping"}},
		{"a slow way to the committer", "push", func(_, _ *node, delay *time.Duration) { *delay = slow },
			[3]string{"committing", "log", "forwarding"}},
		{"an earlier swap", "push", func(c, _ *node, _ *time.Duration) {
			c.slowDown(slow, buckettest.Swap, "")
			go c.commit(repo, "earlier")
			time.Sleep(time.Millisecond)
			c.store.Intercept(nil)
		}, [3]string{"committing", "log", "queued"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			atSite(t, func(s *site) {
				var delay time.Duration
				lines := make(accessLines, 16)
				mesh := meshPeers{self: cluster.Member{Name: "a"}, all: []cluster.Member{{Name: "a"}, {Name: "b"}}, handlers: new(sync.Map)}
				committer := s.startAmong(mesh)
				mesh.self = mesh.all[1]
				receiver := s.startTimed(farPeers{mesh, &delay}, lines)
				committer.create(repo)
				if c.kind == "fetch" {
					committer.do("POST /acme/app.git/git-receive-pack", push, pushType)
				}
				c.stage(committer, receiver, &delay)
				if c.kind == "fetch" {
					receiver.do("POST /acme/app.git/git-upload-pack", fetch, fetchType)
				} else {
					receiver.do("POST /acme/app.git/git-receive-pack", push, pushType)
				}
				line := lines.next(c.kind)
				line.checkSums(t)
				if got := [3]string{longest(line.Phases), longest(line.Waits), longest(line.Commit)}; got != c.want {
					t.Errorf("the blame is on %q, not %q: %+v", got, c.want, line)
				}
				time.Sleep(time.Second)
			})
		})
	}
}
