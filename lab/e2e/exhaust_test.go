package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
)

// nestedTrees returns a commit of folders within folders, and its pack.
func nestedTrees(depth, folderBytes int) (commit wire.ID, pack []byte) {
	file := wire.Hash(wire.Blob, nil)
	var siblings []byte
	for i := 0; len(siblings) < folderBytes; i++ {
		siblings = fmt.Appendf(siblings, "100644 %0200d\x00%s", i, file[:])
	}
	pack = packOf(depth+2, func(w *wire.PackWriter) {
		w.Whole(wire.Blob, nil)
		var root wire.ID
		for tree := siblings; depth > 0; depth-- {
			w.Whole(wire.Tree, tree)
			root = wire.Hash(wire.Tree, tree)
			tree = fmt.Appendf(siblings, "40000 z\x00%s", root[:])
		}
		body := fmt.Appendf(nil, "tree %s\nauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\nnest\n", root)
		w.Whole(wire.Commit, body)
		commit = wire.Hash(wire.Commit, body)
	})
	return commit, pack
}

// An administrator can admit folders that are deeper than Git allows, so those must be served.
func TestNestedTreesAreServed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, nest := range map[string]struct{ depth, folderBytes int }{"large": {36, 8 << 20}, "deep": {4200, 1}} {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{})
			s := c.Servers[0]
			seed(t, c, s.Remote("acme/web"), files{"a": "1"})
			commit, pack := nestedTrees(nest.depth, nest.folderBytes)
			body := wire.AppendPacket(nil, fmt.Sprint(zero, " ", commit, " refs/heads/nest\x00report-status push-options"))
			body = wire.AppendPacket(append(body, wire.Flush...), "admit=deepTree,largePathname")
			checkSays(t, postPush(s, c.Token, "acme/web", append(append(body, wire.Flush...), pack...)), "ok refs/")
			clone := func(how string) { // Git checks that the pack is complete.
				c.Clone(t, "-c", "core.maxTreeDepth=9999", "--bare", "--branch=nest", how, s.Remote("acme/web"))
			}
			clone("--no-single-branch")
			checkHeap(t, s, 256<<20)
			clone("--depth=1")
			for _, job := range []string{"gc", "verify"} {
				_, lines := s.Do(http.MethodPost, "/api/v1/repos/acme/web/"+job, c.Token, nil)
				checkSays(t, lines, `"report"`)
			}
		})
	}
}

func TestColdServerKeepsLittleOfAReadersRequest(t *testing.T) {
	c := start(t, config{})
	makeBusy(t, c)
	cold := startCold(t, c, c.Servers[0])
	reader := c.Mint(auth.Grant{Access: auth.Read})
	post := beginPost(t, cold, "/acme/web.git/git-upload-pack", reader, fetchType, 32<<30, make([]byte, 272<<20))
	// The refusal comes though nearly all of the body never does.
	answer := make([]byte, len("0000ERR "))
	if _, err := io.ReadFull(post.headers().Body, answer); err != nil || !bytes.HasSuffix(answer, []byte("ERR ")) {
		t.Errorf("got %q and %v, want a refusal", answer, err)
	}
}

// If requests whose bodies never arrive were not limited, a few thousand of them
// would use up the server's limit on open requests.
func TestStalledBodiesAreCountedOrRefused(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	const batch, batchType = "/acme/web.git/info/lfs/objects/batch", "application/vnd.git-lfs+json"
	stranger := beginPost(t, s, batch, "nonsense", batchType, 1<<20, nil)
	if status := stranger.headers().StatusCode; status != http.StatusUnauthorized {
		t.Errorf("status %d", status)
	}
	beginPost(t, s, batch, c.Token, batchType, 100, nil)
	beginPost(t, s, "/api/v1/tokens", c.Token, "application/json", 100, nil)
	beginPost(t, s, "/-/sign-in", "", "application/x-www-form-urlencoded", 100, nil)
	testcluster.Eventually(t, "all three have a place", func() bool { return openRequests(s) == 3 })
}

// Servers of earlier builds passed pushes to each other with these headers.
func TestHeadersCannotNameAPushOrChangeItsAnswer(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	post := func(token string, body []byte) string {
		return postPush(s, token, "acme/web", body,
			"Kedge-Push-Id", "1 "+strings.Repeat("ab", 12), "Kedge-Push-Repeated", "true", "Kedge-Since", "0", "Kedge-Relayed", "1")
	}
	creating := func(branches ...string) []byte {
		var commands []string
		for _, branch := range branches {
			commands = append(commands, fmt.Sprint(zero, " ", ann.ID("main"), " refs/heads/", branch))
		}
		return pushBody(nil, commands...)
	}
	checkSays(t, post(c.Token, creating("x", "main")), "ng refs/heads/main")
	checkSays(t, post(c.Token, creating("x")), "ok refs/heads/x")
	checkSays(t, post(c.Token, creating("x")), "ng refs/heads/x") // It does not get the first one's verdict.
	checkSays(t, post(c.Mint(auth.Grant{}), creating("x")), "ng refs/heads/x")
	checkSays(t, post(c.Token, creating("y")), "ok refs/heads/y")
	checkRef(t, ann, s.Remote("acme/web"), "refs/heads/y", "main")

	// A refusal that needs no verdict is still reported.
	checkSays(t, post(c.Token, pushBody(nil, zero+" "+hashtest.Hex("1")+" refs/heads/z")), "ng refs/heads/z")
}

func TestChainOfTagsIsFollowedOnce(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	const length = 4000
	var tags []string
	pack := packOf(length, func(w *wire.PackWriter) {
		for target, kind := ann.ID("main").String(), "commit"; len(tags) < length; kind = "tag" {
			body := fmt.Appendf(nil, "object %s\ntype %s\ntag v\ntagger A <a@b> 1 +0000\n\n", target, kind)
			w.Whole(wire.Tag, body)
			target = wire.Hash(wire.Tag, body).String()
			tags = append(tags, target)
		}
	})
	checkSays(t, postPush(s, c.Token, "acme/web", pushBody(pack, zero+" "+tags[63]+" refs/tags/near")), "ok refs/")
	before := s.Metric("go_memstats_alloc_bytes_total")
	ann.Pipe([]byte(strings.Join(tags, "\n")+"\n"), "fetch", "--stdin", s.Remote("acme/web"))
	if bytes := s.Metric("go_memstats_alloc_bytes_total") - before; bytes > length*length {
		t.Errorf("fetching %d tags took %.0f bytes", length, bytes)
	}
	checkSays(t, postPush(s, c.Token, "acme/web", pushBody(nil, zero+" "+tags[64]+" refs/tags/far")), "nested more than 64")
}

// A request looks light until its objects are read. If all of them loaded a large
// tree at once, a reader could run the server out of memory.
func TestSmallRequestsForLargeObjectsTakeTurns(t *testing.T) {
	long.Test(t)
	const clients, folderBytes = 200, 24 << 20
	commit, pack := nestedTrees(1, folderBytes)
	for name, ask := range map[string]func(*server, string, int) string{
		"the API": func(s *server, token string, _ int) string {
			_, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/web/tree?limit=1&ref=wide", token, nil)
			return answer
		},
		"Git": func(s *server, token string, n int) string {
			body := append(wire.AppendPacket(nil, "command=fetch\n"), wire.Delim...)
			for _, line := range []string{fmt.Sprint("want ", commit), fmt.Sprint("filter blob:limit=", n+1), "done"} {
				body = wire.AppendPacket(body, line+"\n")
			}
			_, answer := s.Do(http.MethodPost, "/acme/web.git/git-upload-pack", token, bytes.NewReader(append(body, wire.Flush...)),
				"Content-Type", fetchType, "Git-Protocol", "version=2")
			return answer
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{})
			s := c.Servers[0]
			checkSays(t, postPush(s, c.Token, "acme/web", pushBody(pack, fmt.Sprint(zero, " ", commit, " refs/heads/wide"))), "ok refs/")
			var asking sync.WaitGroup
			for n := range clients {
				asking.Go(func() {
					if answer := ask(s, c.Token, n); !strings.Contains(answer, "PACK") {
						checkSays(t, answer, `"entries"`)
					}
				})
			}
			asking.Wait()
			checkHeap(t, s, clients*folderBytes/3)
		})
	}
}

func TestSmallPushesThatExpandFarTakeTurns(t *testing.T) {
	c := start(t, config{Env: []string{"GOMAXPROCS=12"}}) // Fewer processors than pushes.
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	// Each push expands to 3 GiB, and is abandoned when the test ends.
	const deltas, copies = 4000, 12
	pack := packOf(1+deltas, func(w *wire.PackWriter) {
		base := w.Offset()
		w.Whole(wire.Blob, make([]byte, 1<<16))
		sizes := binary.AppendUvarint(binary.AppendUvarint(nil, 1<<16), copies<<16)
		for range deltas {
			w.OfsDelta(base, append(sizes, bytes.Repeat([]byte{0x80}, copies)...))
		}
	})
	greedy := c.Mint(auth.Grant{Subject: "greedy"})
	for n := range 24 {
		body := pushBody(pack, fmt.Sprint(zero, " ", ann.ID("main"), " refs/heads/topic/", n))
		beginPost(t, s, "/acme/web.git/git-receive-pack", greedy, pushType, len(body), body)
	}
	testcluster.Eventually(t, "some wait for the others", func() bool { return waitingFor(s, "processor")+waitingFor(s, "memory") > 0 })
	ann.Commit(files{"a": "2"})
	ann.Git("push", s.Remote("acme/web"), "main")
}

// Each stored object of a batch is a request to the bucket, which the log needs too.
func TestLFSBatchesDoNotFloodTheBucket(t *testing.T) {
	c := start(t, config{})
	s, reader := c.Servers[0], c.Mint(auth.Grant{Subject: "greedy", Access: auth.Read})
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	pointers := make([]string, 1000)
	var uploads sync.WaitGroup
	for i := range pointers {
		content := fmt.Sprint(i)
		object := lfsPath("acme/web", content)
		pointers[i] = fmt.Sprintf(`{"oid": %q, "size": %d}`, path.Base(object), len(content))
		uploads.Go(func() {
			if status, body := s.Do(http.MethodPut, object, c.Token, strings.NewReader(content)); status != http.StatusOK {
				t.Errorf("an upload gets %d %s", status, body)
			}
		})
		if (i+1)%40 == 0 {
			uploads.Wait()
		}
	}
	body := []byte(`{"operation": "download", "objects": [` + strings.Join(pointers, ",") + `]}`)
	const batches = 400
	for range batches {
		beginPost(t, s, "/acme/web.git/info/lfs/objects/batch", reader, "application/vnd.git-lfs+json", len(body), body)
	}
	testcluster.Eventually(t, "some wait for the others", func() bool { return waitingFor(s, "bucket") > 0 })
	ann.Commit(files{"a": "2"})
	ann.Git("push", s.Remote("acme/web"), "main")
}
