package upload_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
)

// A requester makes up requests that a client of an origin might send.
type requester struct {
	*rand.Rand
	commits, dates, tips, names []string
}

func newRequester(origin *gittest.Repo, seed uint64) requester {
	list := func(args ...string) []string { return strings.Fields(origin.Git(args...)) }
	return requester{
		Rand:    rand.New(rand.NewPCG(seed, 2)),
		commits: list("rev-list", "--topo-order", "main"), dates: list("log", "--branches", "--format=%ct"),
		tips: list("for-each-ref", "--format=%(objectname)"), names: list("for-each-ref", "--format=%(refname)"),
	}
}

func (r requester) one(choices ...string) string { return choices[r.IntN(len(choices))] }

// some returns each of the choices, or not.
func (r requester) some(choices ...string) []string {
	return slices.DeleteFunc(choices, func(string) bool { return r.IntN(2) == 0 })
}

// lines returns from least to most lines, which may repeat.
func (r requester) lines(key string, least, most int, values []string) (lines []string) {
	for range least + r.IntN(most-least+1) {
		lines = append(lines, key+" "+r.one(values...))
	}
	return lines
}

func (r requester) listing() []byte {
	prefixes := []string{"HEAD", "H", "refs/", "refs/heads/", "refs/tags/", "refs/none/", "main"}
	for _, name := range r.names {
		prefixes = append(prefixes, name, name[:1+r.IntN(len(name))])
	}
	return v2Request("ls-refs", slices.Concat(r.some("peel", "symrefs", "unborn"), r.lines("ref-prefix", 0, 4, prefixes))...)
}

var unknownID = hashtest.Hex("1")

// haves names a client's own commit first, and then none beside another. Versions of stock Git differ in whether they acknowledge both.
func (r requester) haves() []string {
	if r.IntN(3) == 0 {
		return nil
	}
	haves := r.some("have " + unknownID)
	for i := r.IntN(len(r.commits) + 10); i < len(r.commits); i += 6 + r.IntN(30) {
		haves = append(haves, "have "+r.commits[i])
	}
	return haves
}

func (r requester) fetch(version int) []byte {
	options := append(r.some("ofs-delta", "include-tag"), "no-progress")
	wants := r.lines("want", 1, 3, slices.Concat(r.tips, r.commits[:20]))
	haves := r.haves()
	limits := slices.Concat(r.lines("shallow", 0, 2*r.IntN(2), r.commits), r.lines("shallow", 0, r.IntN(2), []string{unknownID}))
	switch r.IntN(8) {
	case 0, 1:
		limits = append(limits, "deepen "+r.one("1", "1", "2", "5", "30", "1000"))
	case 2:
		limits = append(limits, "deepen 2147483647")
	case 3:
		limits = append(limits, "deepen-since "+r.one(r.dates...))
	case 4:
		limits = append(limits, "deepen-not "+r.one("old", "light", "refs/tags/v25", "heads/side"))
	case 5:
		id := r.one(r.commits...)
		wants, haves = []string{"want " + id}, []string{"have " + id}
		limits = []string{"shallow " + id, "deepen " + r.one("1", "3", "1000")}
		options = append(options, "deepen-relative")
	}
	if r.IntN(4) == 0 {
		limits = append(limits, "filter "+r.one("blob:none", "blob:limit=950", "tree:0", "tree:2"))
	}
	done := r.some("done")
	if version == 2 {
		return v2Request("fetch", slices.Concat(options, wants, limits, haves, done)...)
	}
	dialect := r.one("", "multi_ack", "multi_ack_detailed", "multi_ack_detailed no-done")
	if dialect == "" {
		haves = haves[:min(1, len(haves))] // Of more, stock Git acknowledges some against the protocol.
	}
	wants[0] += " " + strings.Join(append(options, "filter", dialect, r.one("", "side-band", "side-band-64k")), " ")
	return packets(slices.Concat(wants, limits, []string{""}, haves, []string{strings.Join(done, "")})...)
}

// Clients are tested against stock Git, and some take less than the protocol allows.
func TestBytesMatchStockGit(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			origin := newOrigin(t, seed+10, 60)
			h, r := pushedHost(t, origin), newRequester(origin, seed)
			for range 100 {
				h.compareBytes(2, r.listing())
				h.compareBytes(2, r.fetch(2))
				h.compareBytes(0, r.fetch(0))
			}
		})
	}
}

func (h *host) compareBytes(version int, body []byte) {
	h.t.Helper()
	stock := *h.origin
	stock.Env = []string{fmt.Sprint("GIT_PROTOCOL=version=", version)}
	theirs, errStock := stock.Try(body, "upload-pack", "--stateless-rpc", ".")
	ours, err := h.try(h.t.Context(), h.snapshot(), version, body)
	if err != nil {
		h.t.Fatalf("%q: %v", body, err)
	}
	refused := bytes.HasPrefix(ours[min(4, len(ours)):], []byte("ERR "))
	if refused && errStock == nil && version == 2 { // Stock Git refuses only in the last round.
		_, errStock = stock.Try(slices.Concat(body[:len(body)-4], packets("done", "")), "upload-pack", "--stateless-rpc", ".")
	}
	if refused && errStock != nil {
		return
	}
	got, want := gittest.Packets(h.t, ours), h.withoutUnsentShallows(body, gittest.Packets(h.t, theirs))
	// When to end a negotiation is the server's choice. One that goes on has a last packet in place of "ready".
	if ready, stockReady := slices.IndexFunc(got, saysReady), slices.IndexFunc(want, saysReady); ready >= 0 && stockReady < 0 {
		got, want = got[:ready], want[:len(want)-1]
	} else if ready < 0 && stockReady >= 0 {
		got, want = got[:len(got)-1], want[:stockReady]
	}
	if !slices.Equal(got, want) {
		h.t.Errorf("%q: %v\n got %q\nwant %q", body, errStock, got, want)
	}
	// What to leave out for a client that has some history is the server's choice too.
	isClone := !bytes.Contains(body, []byte("have ")) && !bytes.Contains(body, []byte("shallow "))
	if a, b := packHeader(parseAnswer(h.t, ours)), packHeader(parseAnswer(h.t, theirs)); isClone && !bytes.Equal(a, b) {
		h.t.Errorf("%q: the pack begins with %v, want %v", body, a, b)
	}
}

func saysReady(packet string) bool { return strings.HasSuffix(packet, "ready\n") }

var (
	wantedID  = regexp.MustCompile(`want ([0-9a-f]{40,64})`)
	shallowID = regexp.MustCompile(`shallow ([0-9a-f]{40,64})`)
)

// withoutUnsentShallows drops the commits that stock Git names twice, or though they lie behind the boundary.
// Its own client can die of the latter, so Kedge must name none.
func (h *host) withoutUnsentShallows(request []byte, answer []string) []string {
	start := func(word string) string { return fmt.Sprintf("%04x%s", 4+len(word)+len(unknownID), word) }
	shallow, unshallow := start("shallow "), start("unshallow ")
	answer = slices.CompactFunc(answer, func(a, b string) bool { return a == b && strings.HasPrefix(a, shallow) })
	if !bytes.Contains(request, []byte("deepen-since")) && !bytes.Contains(request, []byte("deepen-not")) {
		return answer
	}
	var boundary []byte
	for _, packet := range answer {
		if id, ok := strings.CutPrefix(packet, shallow); ok {
			boundary = append(boundary, id+"\n"...)
		}
	}
	for _, held := range shallowID.FindAllStringSubmatch(string(request), -1) {
		if held[1] != unknownID && !slices.Contains(answer, unshallow+held[1]) {
			boundary = append(boundary, held[1]+"\n"...)
		}
	}
	file := filepath.Join(h.origin.Dir, "boundary")
	if err := os.WriteFile(file, boundary, 0o600); err != nil {
		h.t.Fatal(err)
	}
	args := []string{"--shallow-file", file, "rev-list"}
	for _, want := range wantedID.FindAllSubmatch(request, -1) {
		args = append(args, string(want[1]))
	}
	sent := h.origin.Git(args...)
	return slices.DeleteFunc(answer, func(packet string) bool {
		id := shallowID.FindStringSubmatch(packet)
		return id != nil && !strings.Contains(sent, id[1])
	})
}
