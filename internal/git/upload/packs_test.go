package upload_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
)

// merge rewrites the packs from index first up to last as one.
func (h *host) merge(first, last int) {
	old := h.snapshot()
	tip, _ := git.ParseID(h.origin.Git("rev-parse", "main~200"))
	h.replace(old.refs, gittest.Merge(h.t, old.objects, first, last+1, tip))
}

// checkPack asks for a pack, and checks that it stands alone and holds exactly
// what `git rev-list --objects` lists for revs.
func (h *host) checkPack(revs string, arguments ...string) {
	h.t.Helper()
	h.checkObjects(revs, h.ask(2, v2Request("fetch", append(arguments, "ofs-delta", "done")...)).bands[1])
}

func (h *host) checkObjects(revs string, sent []byte) {
	h.t.Helper()
	client := gittest.New(h.t)
	client.Pipe(sent, "index-pack", "--stdin")
	checkNoDuplicates(h.t, client)
	got := strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
	want := strings.Fields(h.origin.Git(strings.Fields("rev-list --objects --no-object-names " + revs)...))
	slices.Sort(want)
	if !slices.Equal(got, want) {
		h.t.Fatalf("%s: got %d objects, want %d", revs, len(got), len(want))
	}
}

// Clones of both kinds reuse earlier work, while the history goes
// forward and back and the packs are merged beneath them.
func TestClonesSurviveRepacking(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(7, 100, 400)
	h := newHost(t, origin)
	random := rand.New(rand.NewPCG(7, 7))
	for back := 200; back >= 0; back -= 40 {
		h.store(fmt.Sprint("main~", back+20))
		h.store(fmt.Sprint("main~", back))
		h.derive(fmt.Sprint("main~", back+10))
		if files := len(h.snapshot().objects.Files()); back%80 == 0 {
			first := random.IntN(files - 1)
			h.merge(first, first+1+random.IntN(files-1-first))
		}
		for _, rev := range []int{back, back + random.IntN(100)} {
			tip := origin.Git("rev-parse", fmt.Sprint("main~", rev))
			h.checkPack(tip, "want "+tip)
			h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
		}
	}
	// This tip is behind what recent clones reached.
	early := origin.Git("rev-parse", "main~220")
	h.checkPack(early, "want "+early)
	// This push stores a second time objects that they reached.
	revert := origin.Git("commit-tree", "-m", "revert", "-p", "main", "main~300^{tree}")
	h.storeAgain(pack.NewSet(nil), origin.Git("commit-tree", "-m", "again", "main~300^{tree}"))
	h.store(revert)
	h.checkPack(revert, "want "+revert)
	// Another pack takes the first place.
	files := h.snapshot().objects.Files()
	h.replace(nil, pack.NewSet(nil, append(origin.Set().Files(), files...)...))
	h.checkPack(revert, "want "+revert)
}

// storeAgain adds the pack of a push that was checked against known, and so
// keeps whatever known lacks.
func (h *host) storeAgain(known *pack.Set, revs ...string) {
	files, old := gittest.Push(h.t, known, h.origin.Pack(revs...)).Files(), h.snapshot()
	h.replace(old.refs, old.objects.With(files[len(files)-1]))
}

// Each pack defines a version of the file by the other one.
func TestStoredFormsThatPointAtEachOther(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	h := newHost(t, origin)
	text := noise(4000)
	a := origin.Commit(map[string]string{"file": text + "a"}).String()
	b := origin.Commit(map[string]string{"file": text + "b"}).String()
	tip := origin.Commit(map[string]string{"file": text + "a"}).String()
	h.store(a)
	h.store(b)
	h.store(tip)
	onlyB := origin.Git("commit-tree", "-m", "b", b+"^{tree}")
	backToA := origin.Git("commit-tree", "-m", "a", "-p", onlyB, a+"^{tree}")
	h.storeAgain(gittest.Push(t, pack.NewSet(nil), origin.Pack(onlyB)), backToA, "^"+onlyB)
	h.checkPack(tip, "want "+tip)
	h.checkPack("-2 "+tip, "want "+tip, "deepen 2")
	h.checkPack("-1 "+b, "want "+b, "deepen 1")
}

func TestTagsAreIncludedFromAmongMany(t *testing.T) {
	t.Parallel()
	origin := newOrigin(t, 1, 60)
	var script bytes.Buffer
	for i := range 1000 {
		fmt.Fprintf(&script, "tag many%d\nfrom refs/heads/old\ntagger Ann <ann@example.com> 1700000000 +0000\ndata 0\n", i)
	}
	origin.Pipe(script.Bytes(), "fast-import", "--quiet")
	want, have := "want "+origin.Git("rev-parse", "main"), "have "+origin.Git("rev-parse", "main~1")
	pushedHost(t, origin).checkPack("tip ^main~1", want, have, "include-tag")
}

// A base that the client lacked would cost it another request, and fail a client that cannot make one.
func TestPartialClientGetsDeltasOnlyOnWhatPassesItsFilter(t *testing.T) {
	t.Parallel()
	p := newProject(t, 1)
	text := p.lines(2000)
	for _, size := range []int{60_000, 60_100, 40_000, 40_100} { // The file shrinks to below the limit.
		p.commit("main", 1, func() {
			for i := range 200 {
				p.put("main", fmt.Sprint("a/b/", i), fmt.Sprint(i))
			}
			p.put("main", "a/b/file", text[:size])
		})
		p.push("git")
	}
	id := func(rev string) string { return p.origin.Git("rev-parse", rev) }
	for _, filter := range []string{"blob:none", "blob:limit=50k", "blob:limit=1m", "tree:0", "tree:2", "tree:4", "object:type=blob", "combine:tree:9+blob:limit=50k"} {
		for _, c := range []struct {
			has, request []string
		}{
			{[]string{"want " + id("main~2")}, []string{"have " + id("main~2")}},
			{[]string{"want " + id("main~2"), "deepen 1"}, []string{"have " + id("main~2"), "shallow " + id("main~2"), "deepen 1"}},
			{[]string{"want " + id("main~2"), "deepen 1"}, []string{"have " + id("main~2"), "shallow " + id("main~2"), "deepen 4"}},
		} {
			client := gittest.New(t) // It has no remote to ask.
			for _, lines := range [][]string{c.has, append(c.request, "want "+id("main"))} {
				answer := p.ask(2, v2Request("fetch", append(lines, "thin-pack", "ofs-delta", "filter "+filter, "done")...))
				if _, err := client.Try(answer.bands[1], "index-pack", "--stdin", "--fix-thin"); err != nil {
					t.Errorf("%s, %q: %v", filter, lines, err)
				}
			}
		}
	}
}

// The span is too long for a plan, and the client is not new.
func TestLongFetch(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(3, 20, 40)
	var script bytes.Buffer
	for i := range 10_100 {
		fmt.Fprintf(&script, "commit refs/heads/long\ncommitter Ann <ann@example.com> %d +0000\ndata 0\n", 1800000000+i)
		if i == 0 {
			script.WriteString("from main\n")
		} else if i%1000 == 0 {
			fmt.Fprintf(&script, "M 100644 inline src/d0/new\ndata 5\n%05d\n", i)
		}
	}
	origin.Pipe(script.Bytes(), "fast-import", "--quiet")
	h := newHost(t, origin)
	h.publish()
	h.checkPack("long ^main", "want "+origin.Git("rev-parse", "long"), "have "+origin.Git("rev-parse", "main"))
}

func TestSmallChangesMakeSmallFetches(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	h := newHost(t, origin)
	large := noise(200_000)
	origin.Commit(map[string]string{"a/b/large": large, "a/other": "other"})
	h.publish()
	full, shallow := newPair(t, h, "2"), newPair(t, h, "2")
	full.do("clone")
	shallow.do("clone --depth 1")
	for _, change := range []func(){
		func() { origin.Git("mv", "a/b", "moved"); origin.Commit(nil) },
		func() { origin.Commit(map[string]string{"moved/large": large + "one"}) },
		func() { // The shallow client never gets the base of the stored delta.
			origin.Commit(map[string]string{"moved/large": large + "two"})
			h.publish()
			origin.Commit(map[string]string{"moved/large": large + "three"})
		},
	} {
		change()
		h.publish()
		for p, command := range map[*pair]string{full: "fetch", shallow: "fetch --depth 1"} {
			h.sent.Store(0)
			h.rounds.Store(0)
			p.do(command)
			if h.sent.Load() > 2000 || h.rounds.Load() != 1 {
				t.Errorf("%s took %d bytes and %d rounds", command, h.sent.Load(), h.rounds.Load())
			}
		}
	}
}

// noise returns text that hardly compresses.
func noise(size int) string {
	random, text := rand.New(rand.NewPCG(1, 2)), make([]byte, size)
	for i := range text {
		text[i] = byte('!' + random.IntN(90))
	}
	return string(text)
}
