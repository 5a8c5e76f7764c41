package upload_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
)

// packets frames lines. An empty one stands for a flush.
func packets(lines ...string) (body []byte) {
	for _, line := range lines {
		if line == "" {
			body = append(body, pktline.Flush...)
		} else {
			body = pktline.Append(body, line+"\n")
		}
	}
	return body
}

func v2Request(command string, arguments ...string) []byte {
	return slices.Concat(packets("command="+command, upload.ObjectFormat(hashtest.Hash)), []byte(pktline.Delim), packets(arguments...), packets(""))
}

// A partBuffer is an upload.PartWriter. Answers over HTTP go without one.
type partBuffer struct{ bytes.Buffer }

func (b *partBuffer) WriteParts(parts []upload.Part) error {
	for _, part := range parts {
		b.Write(part.Bytes)
		if part.Value.Len() > 0 {
			if _, err := part.Value.WriteTo(b); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *host) try(ctx context.Context, repo *snapshot, version int, body []byte) ([]byte, error) {
	req, err := upload.ReadRequest(bytes.NewReader(body), version)
	if err != nil {
		return nil, err
	}
	var out partBuffer
	err = h.server.Serve(ctx, &out, repo, req, &h.cache)
	return out.Bytes(), err
}

func (h *host) ask(version int, body []byte) answer {
	h.t.Helper()
	out, err := h.try(h.t.Context(), h.snapshot(), version, body)
	if err != nil {
		h.t.Fatal(err)
	}
	return parseAnswer(h.t, out)
}

type answer struct {
	lines         []string
	bands         [4][]byte // band 1 is the pack, framed or not
	longestPacket int
}

func parseAnswer(t testing.TB, data []byte) (a answer) {
	t.Helper()
	source := bytes.NewBuffer(data)
	for r := pktline.NewReader(source); source.Len() > 0; {
		if bytes.HasPrefix(source.Bytes(), []byte("PACK")) {
			a.bands[1] = source.Bytes()
			break
		}
		_, packet, err := r.Next()
		if err != nil {
			t.Fatal(err)
		}
		a.longestPacket = max(a.longestPacket, pktline.HeaderBytes+len(packet))
		if len(packet) > 0 && packet[0] <= 3 {
			a.bands[packet[0]] = append(a.bands[packet[0]], packet[1:]...)
		} else {
			a.lines = append(a.lines, strings.TrimSuffix(string(packet), "\n"))
		}
	}
	return a
}

// Both servers get the same bytes, and must answer with the same lines.
func TestLinesMatchStockGit(t *testing.T) {
	origin := newOrigin(t, 1, 120)
	h := pushedHost(t, origin)
	id := func(rev string) string { return origin.Git("rev-parse", rev) }
	want, have, unknown := "want "+id("main"), "have "+id("main~2"), "have "+hashtest.Hex("1")
	for _, c := range []struct {
		version int
		body    []byte
	}{
		{2, packets("")},
		{2, packets("command=ls-refs", upload.ObjectFormat(hashtest.Hash), "")},
		{2, v2Request("ls-refs", "peel", "symrefs", "unborn")},
		{2, v2Request("ls-refs", "ref-prefix refs/tags/t", "ref-prefix refs/tags/", "ref-prefix refs/heads/o", "ref-prefix x")},
		{2, v2Request("ls-refs", "symrefs", "ref-prefix HE", "ref-prefix refs/heads/main", "ref-prefix refs/heads/main")},
		{2, v2Request("fetch")},
		{2, v2Request("fetch", want, unknown)},
		{2, v2Request("fetch", want, unknown, have)},
		{2, v2Request("fetch", want, "have "+id("orphan"))},
		{2, v2Request("fetch", want, "have "+id("main~60"))},
		{2, v2Request("fetch", "wait-for-done", have)},
		{2, v2Request("fetch", want, "shallow "+id("main~1"), "deepen 2", "deepen-relative", "done")},
		{0, packets("")},
		{0, packets(want, "", "done")},
		{0, packets(want, "", unknown, "")},
		{0, packets(want, "", have, "")},
		{0, packets(want+" side-band", "", have, "done")},
		{0, packets(want+" multi_ack side-band-64k", "", have, "")},
		{0, packets(want+" multi_ack side-band-64k", "", have, "done")},
		{0, packets(want+" multi_ack_detailed side-band-64k", "", have, "")},
		{0, packets(want+" multi_ack_detailed side-band-64k no-done", "", have, "")},
		{0, packets(want+" multi_ack_detailed side-band-64k", "deepen 1", "")},
	} {
		origin.Git("config", "alias.serve", fmt.Sprintf("!GIT_PROTOCOL=version=%d git upload-pack --stateless-rpc .", c.version))
		got, stock := h.ask(c.version, c.body), parseAnswer(t, origin.Pipe(c.body, "serve"))
		if !slices.Equal(got.lines, stock.lines) || !bytes.Equal(packHeader(got), packHeader(stock)) {
			t.Errorf("%q:\n got %q %q\nwant %q %q", c.body, got.lines, packHeader(got), stock.lines, packHeader(stock))
		}
		if len(got.bands[1]) > 0 {
			gittest.New(t).Pipe(got.bands[1], "index-pack", "--stdin") // None asked for a thin pack.
		}
		if bytes.Contains(c.body, []byte("side-band\n")) && got.longestPacket > 1000 {
			t.Errorf("%q: a packet of %d bytes", c.body, got.longestPacket)
		}
	}
}

// packHeader returns the part of a pack that counts its objects.
func packHeader(a answer) []byte { return a.bands[1][:min(len(a.bands[1]), pack.HeaderBytes)] }

func TestMistakesAreExplained(t *testing.T) {
	origin := newOrigin(t, 1, 60)
	h := pushedHost(t, origin)
	want := "want " + origin.Git("rev-parse", "main")
	for _, c := range []struct {
		body    []byte
		message string
	}{
		{v2Request("fetch", "want "+hashtest.Hex("1"), "done"), "ERR upload-pack: not our ref 1111"},
		{v2Request("fetch", want, "deepen-not nothing", "done"), `ERR deepen-not: "nothing" names 0 refs`},
		{v2Request("fetch", want, "deepen-since 9999999999", "done"), "ERR no commits selected"},
		{v2Request("fetch", want, "deepen 1", "deepen-since 1"), "cannot be used with"},
		{v2Request("fetch", want, "deepen -1"), "deepen: "},
		{v2Request("fetch", want, "filter sparse:oid=x"), "is not one of blob:none"},
		{v2Request("fetch", "want 123"), "is not an object id"},
		{v2Request("push"), "unknown command"},
		{packets("command=fetch", "object-format=md5", ""), "neither sha1 nor sha256"},
		{packets("command=fetch"), "unexpected EOF"},
	} {
		out, err := h.try(t.Context(), h.snapshot(), 2, c.body)
		if got := fmt.Sprint(string(out), err); !strings.Contains(got, c.message) {
			t.Errorf("%q: got %q, want %q", c.body, got, c.message)
		}
	}
}

func TestRequestsAreBounded(t *testing.T) {
	t.Parallel()
	const lines = 1<<20 + 1
	for line, refused := range map[string]bool{"want ": false, "have ": true} {
		many := bytes.Repeat(packets(line+hashtest.Hex("1")), lines)
		body := slices.Concat(packets("command=fetch"), []byte(pktline.Delim), many, packets(""))
		if _, err := upload.ReadRequest(bytes.NewReader(body), 2); refused != (err != nil) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestRefsAreNotScannedNeedlessly(t *testing.T) {
	origin := newOrigin(t, 1, 60)
	h := pushedHost(t, origin)
	scanned := &h.snapshot().scanned
	h.ask(2, v2Request("ls-refs", "ref-prefix HEAD", "ref-prefix refs/heads/o", "ref-prefix refs/heads/old"))
	if n := scanned.Load(); n != 2 {
		t.Errorf("scanned %d refs to list 2", n)
	}
	fetch := v2Request("fetch", "include-tag", "want "+origin.Git("rev-parse", "main"), "done")
	h.ask(2, fetch)
	before := scanned.Load()
	h.ask(2, fetch)
	if scanned.Load() != before {
		t.Error("include-tag scanned unchanged tags again")
	}
}

func TestDamageIsReturnedBeforeAnythingIsWritten(t *testing.T) {
	origin := newOrigin(t, 1, 30)
	h := newHost(t, origin)
	h.publish()
	data := slices.Clone(h.snapshot().objects.Files()[0].Bytes())
	file, err := pack.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	blob, _, _ := file.Find(origin.ID("blob^{}"))
	data[blob.Offset+blob.Length-1] ^= 1
	body := v2Request("fetch", "want "+origin.Git("rev-parse", "main"), "deepen 1", "done")
	for range 3 { // A later try must not find half a chunk remembered.
		out, err := h.try(t.Context(), &snapshot{objects: pack.NewSet(nil, file)}, 2, body)
		if !errors.Is(err, pack.ErrCorrupt) || len(out) > 0 {
			t.Fatalf("wrote %d bytes, and returned %v", len(out), err)
		}
	}
}

func TestCancellationStopsAFetch(t *testing.T) {
	origin := newOrigin(t, 1, 60)
	h := pushedHost(t, origin)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := h.try(ctx, h.snapshot(), 2, v2Request("fetch", "want "+origin.Git("rev-parse", "main"), "done"))
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestClientHearsFromAServerThatAwaitsItsPacks(t *testing.T) {
	origin := newOrigin(t, 1, 60)
	h := pushedHost(t, origin)
	body := v2Request("fetch", "want "+origin.Git("rev-parse", "main"), "done")
	expected := h.ask(2, body).bands[1]
	for _, failure := range []error{nil, io.ErrClosedPipe} {
		synctest.Test(t, func(t *testing.T) {
			arrival := time.Now().Add(time.Minute)
			cold := gittest.Cold(h.snapshot().objects, func(int, bool) error {
				time.Sleep(time.Until(arrival))
				return failure
			})
			out, err := h.try(t.Context(), &snapshot{objects: cold}, 2, body)
			a := parseAnswer(t, out)
			if !errors.Is(err, failure) || !bytes.Contains(a.bands[2], []byte("Gathering")) {
				t.Fatalf("progress %q, error %v", a.bands[2], err)
			}
			if (failure == nil && !bytes.Equal(a.bands[1], expected)) || (failure != nil && len(a.bands[3]) == 0) {
				t.Errorf("after %v: a pack of %d bytes, and message %q", failure, len(a.bands[1]), a.bands[3])
			}
		})
	}
}

func TestHavesAreHeededWhilePacksLoad(t *testing.T) {
	origin := newOrigin(t, 1, 60)
	h := pushedHost(t, origin)
	unknown := "have " + hashtest.Hex("1")
	body := v2Request("fetch", "want "+origin.Git("rev-parse", "main"), unknown, "have "+origin.Git("rev-parse", "main~1"), "done")
	expected := h.ask(2, body).bands[1]
	cold := gittest.Cold(h.snapshot().objects, func(int, bool) error { return nil })
	out, err := h.try(t.Context(), &snapshot{objects: cold}, 2, body)
	if got := parseAnswer(t, out).bands[1]; err != nil || !bytes.Equal(got, expected) {
		t.Errorf("got a pack of %d bytes and %v, want the %d bytes of a warm server", len(got), err, len(expected))
	}
}

// Whatever parses must be answered without an error of the server's own.
func FuzzRequest(f *testing.F) {
	origin := newOrigin(f, 1, 60)
	h := pushedHost(f, origin)
	var ids []git.ID
	for _, rev := range []string{"main", "main~3", "old", "outer", "tree", "blob^{}", "orphan"} {
		ids = append(ids, origin.ID(rev))
	}
	f.Add(true, v2Request("ls-refs", "peel", "symrefs", "ref-prefix refs/"))
	f.Add(true, v2Request("fetch", "want @0", "want @4", "have @2", "shallow @2", "deepen 3", "deepen-relative", "thin-pack", "done"))
	f.Add(true, v2Request("fetch", "want @3", "want @5", "deepen-not old", "filter combine:tree:2+blob:limit=1k", "include-tag"))
	f.Add(false, packets("want @0 multi_ack_detailed no-done side-band", "deepen-since 1700001000", "", "have @1", ""))
	f.Fuzz(func(t *testing.T, v2 bool, body []byte) {
		version := map[bool]int{true: 2}[v2]
		_, _ = upload.ReadRequest(bytes.NewReader(body), version) // It must not panic.
		req, err := upload.ReadRequest(bytes.NewReader(withIDs(body, ids)), version)
		if err == nil {
			if err := h.server.Serve(t.Context(), io.Discard, h.snapshot(), req, &h.cache); err != nil {
				t.Error(err)
			}
		}
	})
}

// withIDs writes ids[n] for each "@n", so that a fuzzer can name real objects.
func withIDs(body []byte, ids []git.ID) (out []byte) {
	for r := pktline.NewReader(bytes.NewReader(body)); ; {
		kind, data, err := r.Next()
		switch {
		case err != nil:
			return out
		case kind == pktline.KindFlush:
			out = append(out, pktline.Flush...)
		case kind == pktline.KindDelim:
			out = append(out, pktline.Delim...)
		default:
			for n, id := range ids {
				data = bytes.ReplaceAll(data, fmt.Appendf(nil, "@%d", n), id.AppendHex(nil))
			}
			out = pktline.Append(out, data)
		}
	}
}

func TestOnlyTheNewestOfAChainOfHavesIsAcknowledged(t *testing.T) {
	origin := newOrigin(t, 1, 60)
	h := pushedHost(t, origin)
	chain := strings.Fields(origin.Git("rev-list", "--first-parent", "-3", "main~1"))
	arguments := []string{"wait-for-done", "have " + chain[0], "have " + chain[1], "have " + chain[2]}
	if got, want := h.ask(2, v2Request("fetch", arguments...)).lines, []string{"acknowledgments", "ACK " + chain[0], ""}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	// The client's history ends there, so it would not know that the parent is common.
	got := h.ask(2, v2Request("fetch", append(arguments, "shallow "+chain[0])...)).lines
	if want := []string{"acknowledgments", "ACK " + chain[0], "ACK " + chain[1], ""}; !slices.Equal(got, want) {
		t.Errorf("with the first shallow, got %q, want %q", got, want)
	}
}
