package clone_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/clone"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
)

// fails wants a clone to say some words, and to leave nothing.
func (r *rig) fails(o clone.Options, words string) {
	r.t.Helper()
	r.failsIn(r.t.Context(), o, words)
}

func (r *rig) failsIn(ctx context.Context, o clone.Options, words string) {
	r.t.Helper()
	dir, stderr, err := r.clone(ctx, o)
	if err == nil || !strings.Contains(fmt.Sprint(stderr, err), words) {
		r.t.Errorf("got the error %v after %q, want %q", err, stderr, words)
	}
	if left, err := os.ReadDir(dir); len(left) > 0 || (err == nil) != (o.Dir != "") {
		r.t.Errorf("after %q, the folder has %v, with the error %v", words, left, err)
	}
}

// sendPack has send answer in the server's place, given all that it would have said up to the pack, and the rest.
func (r *rig) sendPack(send func(w http.ResponseWriter, request *http.Request, head, rest []byte)) {
	r.front = func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, request)
		maps.Copy(w.Header(), answer.Header())
		if head, rest, found := bytes.Cut(answer.Body.Bytes(), []byte("packfile\n")); found {
			send(w, request, append(bytes.Clone(head), "packfile\n"...), rest)
		} else {
			w.Write(head)
		}
	}
}

func TestADamagedDownloadLeavesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.generate(1)
	whole := r.origin.Pack("main")
	changed := bytes.Clone(whole)
	changed[len(changed)/2]++
	data := func(pack []byte) []byte { return pktline.AppendBand(nil, pktline.BandData, pack) }
	for _, c := range []struct{ rest, words string }{
		{string(data(whole))[:len(whole)/2], "connection to the server broke"},
		{string(data(whole[:len(whole)/2])), "connection to the server broke"},
		{string(data(whole)), "connection to the server broke"},
		{string(data(whole[:len(whole)/2])) + pktline.Flush, "pack is damaged"},
		{string(data(changed)) + pktline.Flush, "pack is damaged"},
		{string(data(r.origin.Pack("main", "^main~1"))) + pktline.Flush, "did not send object"},
		{string(pktline.AppendBand(data(whole[:100]), pktline.BandError, "out of \x1b[2Jroom")), "the server says: out of ?[2Jroom"},
	} {
		r.sendPack(func(w http.ResponseWriter, _ *http.Request, head, _ []byte) { w.Write(append(head, c.rest...)) })
		r.fails(clone.Options{NoTags: true, Revision: "main"}, c.words)
	}
	r.fails(clone.Options{Dir: t.TempDir()}, "the server says")
}

func TestAnInterruptedCloneLeavesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.generate(1)
	ctx, interrupt := context.WithCancel(t.Context())
	r.sendPack(func(w http.ResponseWriter, request *http.Request, head, rest []byte) {
		w.Write(append(head, rest[:len(rest)/2]...))
		w.(http.Flusher).Flush()
		interrupt()
		<-request.Context().Done()
	})
	r.failsIn(ctx, clone.Options{}, "interrupted")
}

func TestBadRequests(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.generate(1)
	r.fails(clone.Options{Branch: "absent"}, `no branch or tag "absent"`)
	r.fails(clone.Options{Branch: "tree"}, "which is a tree")
	r.fails(clone.Options{Revision: "abc123"}, "not a full commit id")
	r.fails(clone.Options{Revision: hashtest.ID(1).String()}, "not our ref")
	r.fails(clone.Options{Sparse: []string{"../a"}}, "within the repository")
	r.fails(clone.Options{Sparse: []string{"a*"}}, "sparse-checkout")
	r.fails(clone.Options{Depth: -1}, "positive")
	r.fails(clone.Options{URL: r.url + "absent"}, "not found")
	if _, _, err := r.clone(t.Context(), clone.Options{Dir: r.home}); !strings.Contains(fmt.Sprint(err), "not empty") || r.git(r.home, "config", "--global", "--list") != "" {
		t.Errorf("a folder with a file in it gave the error %v", err)
	}
}

func TestAFailedFilterLeavesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{".gitattributes": "a filter=broken\n", "a": "text"})
	r.write(".gitconfig", "[filter \"broken\"]\nsmudge = false\nrequired\n")
	r.fails(clone.Options{}, "filter broken failed")
}

func TestADangerousPathIsRefusedWhoeverChecksOut(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var b gittest.Builder
	hooks := b.Tree(git.TreeEntry{Mode: git.ModeFile, Name: []byte("config"), ID: b.Add(git.TypeBlob, nil)})
	commit := b.Commit(b.Tree(git.TreeEntry{Mode: git.ModeTree, Name: []byte(".Git"), ID: hooks}))
	r.origin.Pipe(b.Pack(), "index-pack", "--stdin")
	r.origin.Git("update-ref", "refs/heads/main", commit.String())
	r.fails(clone.Options{}, "would be checked out as .git")
	r.write(".gitconfig", "[core]\nautocrlf\n")
	r.fails(clone.Options{}, "would be checked out as .git")
}
