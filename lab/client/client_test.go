package client_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A tap notes what each request to a stock server asks for.
type tap struct {
	next     http.Handler
	mu       sync.Mutex
	requests []string
}

// asked matches the words of a request that decide the server's work, and that
// have not changed between versions of git.
var asked = regexp.MustCompile(`command=[a-z-]+|ref-prefix refs/heads/\S*|ref-prefix refs/tags/\n|thin-pack|ofs-delta|deepen \d+|deepen-relative|deepen-since \d+|filter blob:none|` +
	`(want|have|shallow) ` + hexID + `|done\n|` + hexID + ` ` + hexID + ` refs/[a-z/]+|side-band-64k|report-status`)

func (p *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	if unzipped, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		body, _ = io.ReadAll(unzipped)
	}
	body, _, _ = bytes.Cut(body, []byte("0000PACK"))
	words := asked.FindAllString(string(body), -1)
	slices.Sort(words)
	_, _, authorized := r.BasicAuth()
	p.mu.Lock()
	p.requests = append(p.requests, fmt.Sprintf("%s %s authorized=%v chunked=%v %s %q",
		r.Method, r.URL, authorized, r.ContentLength < 0, r.Header.Get("Git-Protocol"), slices.Compact(words)))
	p.mu.Unlock()
	p.next.ServeHTTP(w, r)
}

func (p *tap) take() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer func() { p.requests = nil }()
	return strings.Join(p.requests, "\n")
}

func TestSendsWhatGitSends(t *testing.T) {
	const topic = "refs/heads/topic"
	ctx, root := t.Context(), t.TempDir()
	model := gen.New(gen.Spec{Seed: 1, Files: 20, Commits: 30})
	origin, agent, ci := client.Git{Dir: filepath.Join(root, "r.git")}, client.Git{Dir: t.TempDir()}, client.Git{Dir: t.TempDir()}
	for _, git := range []client.Git{origin, agent, ci} {
		must(t, model.WriteBare(ctx, git.Dir))
	}
	tap := &tap{next: target.NewStock(root, "secret")}
	server := httptest.NewServer(tap)
	defer server.Close()
	remote := client.Remote{URL: server.URL + "/r.git", Token: "secret"}
	url, none := remote.WithPassword(), func(_, _ []byte) {}

	// Same runs a command with the lab's client, then undo, then the command with git.
	same := func(git client.Git, command string, imitate func(*client.Session) error, undo ...string) {
		t.Helper()
		s := remote.Open(ctx)
		defer s.Close()
		must(t, imitate(s))
		got := tap.take()
		if undo != nil {
			_, err := origin.Run(ctx, undo...)
			must(t, err)
		}
		_, err := git.Run(ctx, strings.Fields(command)...)
		must(t, err)
		if want := tap.take(); got != want {
			t.Errorf("git %s sent:\n%s\nthe lab sent:\n%s", command, want, got)
		}
	}
	fetch := func(prefixes []string, want client.Want) func(*client.Session) error {
		return func(s *client.Session) error {
			must(t, cmp.Or(s.Handshake(), s.ListRefs(prefixes, none)))
			_, err := s.Fetch(nil, want)
			return err
		}
	}

	var next *gen.Commit
	for _, assetBytes := range []int{2 << 20, 0} {
		_, err := origin.Run(ctx, "update-ref", "-d", topic)
		must(t, err)
		next = model.Edit(rand.New(rand.NewPCG(1, uint64(assetBytes))), model.Tip(), assetBytes)
		writePack := func(w io.Writer) error { return gen.WriteThinPack(w, next) }
		must(t, agent.Feed(ctx, writePack, "unpack-objects"))
		same(agent, "push "+url+" "+next.ID.String()+":"+topic, func(s *client.Session) error {
			var pack bytes.Buffer
			return cmp.Or(s.ListForPush(none), writePack(&pack), s.Push([]client.Update{{Ref: topic, New: next.ID}}, pack.Bytes()))
		}, "update-ref", "-d", topic)
	}
	var haves []wire.ID
	for c := model.Tip(); len(haves) < client.FirstHaves; c = c.Parent {
		haves = append(haves, c.ID)
	}
	same(ci, "fetch "+url+" "+topic, fetch(client.FetchPrefixes(topic, true), client.Want{ID: next.ID, Haves: haves}))
	same(client.Git{Dir: t.TempDir()}, "clone -n --depth 1 --filter=blob:none --branch topic "+url,
		fetch(client.ClonePrefixes("topic", true), client.Want{ID: next.ID, Shallow: true, Blobless: true}))
	same(client.Git{Dir: t.TempDir()}, "clone -n --single-branch "+url,
		fetch(client.ClonePrefixes("", true), client.Want{ID: model.Tip().ID}))

	ask := func(prefixes []string, request client.Request) func(*client.Session) error {
		return func(s *client.Session) error {
			must(t, s.Handshake())
			if prefixes != nil {
				must(t, s.ListRefs(prefixes, none))
			}
			_, err := s.Ask(nil, request)
			return err
		}
	}
	cloned := func(options ...string) client.Git {
		git := client.Git{Dir: t.TempDir()}
		_, err := git.Run(ctx, append(append([]string{"clone", "--bare", "--depth=1"}, options...), url, ".")...)
		must(t, err)
		tap.take()
		return git
	}
	tip := []wire.ID{model.Tip().ID}
	for option, request := range map[string]client.Request{
		"--deepen=5":  {Depth: 5, Relative: true},
		"--unshallow": {Depth: gen.InfiniteDepth},
	} {
		request.Wants, request.Haves, request.Shallows = tip, tip, tip
		same(cloned(), "fetch "+option+" "+url+" "+gen.Main, ask(client.FetchPrefixes(gen.Main, true), request))
	}
	blobs := model.Blobs(rand.New(rand.NewPCG(1, 1)), model.Tip(), 1)
	same(cloned("--filter=blob:none"), "cat-file -s "+blobs[0].String(),
		ask(nil, client.Request{Wants: blobs, Shallows: tip, Filter: "blob:none", NoTags: true}))
}

// A repository can be made private between a command's first request and its second.
func TestAnswersALateChallengeAsGitDoes(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	model := gen.New(gen.Spec{Seed: 1, Files: 2, Commits: 2})
	must(t, model.WriteBare(ctx, filepath.Join(root, "r.git")))
	stock := target.NewStock(root, "secret")
	tap := &tap{next: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			r.SetBasicAuth("", "secret")
		}
		stock.ServeHTTP(w, r)
	})}
	server := httptest.NewServer(tap)
	defer server.Close()

	for token, granted := range map[string]bool{"secret": true, "wrong": false} {
		remote := client.Remote{URL: server.URL + "/r.git", Token: token}
		_, gitErr := client.Git{Dir: t.TempDir()}.Run(ctx, "ls-remote", remote.WithPassword())
		want := tap.take()

		s, listed := remote.Open(ctx), 0
		err := cmp.Or(s.Handshake(), s.ListRefs(nil, func(_, _ []byte) { listed++ }))
		s.Close()
		if (gitErr == nil) != granted || (err == nil) != granted || (listed > 0) != granted {
			t.Errorf("with the token %q, git got %v, and the lab %d refs and %v", token, gitErr, listed, err)
		}
		if got := tap.take(); got != want || !strings.Contains(got, "POST /r.git/git-upload-pack authorized=false") {
			t.Errorf("with the token %q, git sent:\n%s\nthe lab sent:\n%s", token, want, got)
		}
	}
}

var hexID = fmt.Sprintf("[0-9a-f]{%d}", len(wire.ID{}.String()))
