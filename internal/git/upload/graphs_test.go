package upload_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/paths"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// addGraphs gives one to each of a run of the host's packs.
func (h *host) addGraphs(first, end int) {
	s := h.snapshot()
	h.replace(s.refs, gittest.WithGraphs(h.t, s.objects, first, end))
}

// longHost has spans that are long enough for the graphs to be used, in four packs.
func longHost(t *testing.T) *host {
	h := newHost(t, newOrigin(t, 5, 700))
	for _, back := range []int{400, 200, 30} {
		h.store(fmt.Sprint("main~", back))
	}
	h.publish()
	return h
}

func TestAnswersAreTheSameWhateverTheGraphs(t *testing.T) {
	long.Test(t)
	for name, prepare := range map[string]func(*host){
		"none":  func(*host) {},
		"all":   func(h *host) { h.addGraphs(0, 4) },
		"a gap": func(h *host) { h.addGraphs(0, 1); h.addGraphs(2, 3) },
		"after packs that were merged": func(h *host) {
			h.addGraphs(0, 4)
			h.merge(0, 1)
		},
		// So are those of a segment, and of the folds that it was copied from.
		"behind other forms of their objects": func(h *host) {
			h.addGraphs(0, 4)
			copied := newHost(h.t, h.origin)
			copied.store("main~300")
			copied.store("main~100")
			copied.addGraphs(1, 2)
			h.replace(h.snapshot().refs, copied.snapshot().objects.With(h.snapshot().objects.Files()...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := longHost(t)
			prepare(h)
			rev := func(name string) string { return h.origin.Git("rev-parse", name) }
			h.checkPack("main", "want "+rev("main"))
			h.checkPack("--filter=blob:none main~50", "want "+rev("main~50"), "filter blob:none")
			for _, commands := range [][]string{
				{"clone --single-branch -b orphan", "fetch origin " + rev("main~450") + ":refs/heads/early", "fetch origin main:refs/heads/late"},
				{"clone --depth 1", "fetch --depth 100", "fetch --depth 350", "fetch --unshallow"},
				{"clone --shallow-since=" + h.origin.Git("log", "-1", "--format=%ct", "main~300")},
			} {
				p := newPair(t, h, "2")
				for _, command := range commands {
					p.do(command)
				}
			}
		})
	}
}

// A bodyCounter counts the objects that a Set inflates.
type bodyCounter struct {
	cost.Free
	bodies atomic.Int64
}

func (c *bodyCounter) Work(int64) error {
	c.bodies.Add(1)
	return nil
}

func TestWalksOverGraphsInflateNothing(t *testing.T) {
	t.Parallel()
	h, counter := longHost(t), new(bodyCounter)
	h.addGraphs(0, 4)
	h.replace(nil, pack.NewSet(nil, h.snapshot().objects.Files()...).Metered(counter))
	want := "want " + h.origin.Git("rev-parse", "main")
	h.checkPack("--filter=tree:0 main", want, "filter tree:0")
	h.ask(2, v2Request("fetch", want, "ofs-delta", "done"))
	if n := counter.bodies.Load(); n > 100 {
		t.Errorf("two clones of 700 commits inflated %d objects, want only the few whose stored bases are not sent", n)
	}
	// A request parses its first few commits before it turns to the graphs.
	h.ask(2, v2Request("fetch", want, "have "+h.origin.Git("rev-parse", "main~400"), "thin-pack", "ofs-delta", "done"))
	if n := counter.bodies.Load(); n > 500 {
		t.Errorf("a fetch of 400 commits inflated %d objects", n)
	}
}

// Each version is stored as a delta on the one before, which the client has not got.
func TestDeepeningSendsDeltasOnTheClientsVersions(t *testing.T) {
	t.Parallel()
	origin, text := gittest.New(t), noise(100_000)
	h := newHost(t, origin)
	for i := range 12 {
		origin.Commit(map[string]string{"often": fmt.Sprint(text[:50_000], i), "once": fmt.Sprint(text[50_000:], i/11)})
		h.publish()
	}
	p := newPair(t, h, "2")
	p.do("clone --depth 1")
	h.sent.Store(0)
	p.do("fetch --depth 6")
	if sent := h.sent.Load(); sent > 4000 {
		t.Errorf("five small commits took %d bytes", sent)
	}
}

// The branch's versions lie in the chain of deltas between those of main.
func TestCloneOfOneBranchSendsNoFileWholeTwice(t *testing.T) {
	t.Parallel()
	origin, text := gittest.New(t), noise(50_000)
	h := newHost(t, origin)
	var tips []string
	for i := range 6 {
		tips = append(tips, origin.Commit(map[string]string{"file": fmt.Sprint(text, i)}).String())
		h.publish()
	}
	tip := origin.Git("commit-tree", "-m", "first", tips[0]+"^{tree}")
	tip = origin.Git("commit-tree", "-m", "last", "-p", tip, tips[5]+"^{tree}")
	h.store(tip)
	h.sent.Store(0)
	h.checkPack(tip, "want "+tip)
	if sent := h.sent.Load(); sent > 60_000 {
		t.Errorf("two versions of a file of 50 KB took %d bytes", sent)
	}
}

// Small commits remove a large tree and bring it back, in turn.
func TestAGraphIsInProportionToItsPack(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	script := []byte("commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\n")
	for i := range 3000 {
		script = fmt.Appendf(script, "M 100644 inline d/%d\ndata 4\n%04[1]d\n", i)
	}
	origin.Pipe(script, "fast-import", "--quiet")
	changes := []string{"D d\n", "M 040000 " + origin.Git("rev-parse", "main:d") + " d\n"}
	script = []byte("reset refs/heads/main\nfrom refs/heads/main^0\n")
	for _, change := range slices.Repeat(changes, 400) {
		script = append(script, "commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\n"+change...)
	}
	origin.Pipe(script, "fast-import", "--quiet")
	h := newHost(t, origin)
	h.publish()
	h.addGraphs(0, 1)
	if size := h.snapshot().objects.Files()[0].GraphBytes(); size > 1<<20 {
		t.Errorf("the graph has %d bytes", size)
	}
	tip := origin.Git("rev-parse", "main")
	h.checkPack(tip, "want "+tip)
}

func TestALongReadWaitsOnlyForPacksThatItNeeds(t *testing.T) {
	t.Parallel()
	h := longHost(t)
	h.addGraphs(0, 2)
	all := h.snapshot().objects
	var waits atomic.Int64
	for _, rev := range []string{"main~30", "main"} {
		h.replace(nil, gittest.Cold(all, func(n int, index bool) error {
			if n == 3 && !index {
				waits.Add(1)
			}
			return nil
		}))
		h.checkPack(rev, "want "+h.origin.Git("rev-parse", rev))
		if waited := waits.Load() > 0; waited != (rev == "main") {
			t.Errorf("a clone of %s waited %d times for the last pack", rev, waits.Load())
		}
	}
}

func TestSmallCommitsCannotHaveALargeParentReadWithoutEnd(t *testing.T) {
	t.Parallel()
	const children, parentBytes = 1000, 3 << 20
	origin := gittest.New(t)
	script := fmt.Appendf(nil, "commit refs/heads/main\nmark :1\ncommitter A <a@b> 1 +0000\ndata %d\n%s\n", parentBytes, bytes.Repeat([]byte("x"), parentBytes))
	for i := range children {
		script = fmt.Appendf(script, "commit refs/heads/main\ncommitter A <a@b> %d +0000\ndata 0\nmerge :1\n", i)
	}
	origin.Pipe(script, "fast-import", "--quiet")
	var read int64
	objects := origin.Set().Counting(&read)
	commits, err := paths.Filters{}.Lacking(t.Context(), objects, origin.ID("main"), 2*children)
	spec := packer.GraphSpec{Pack: objects.Files()[0], Objects: objects}
	_, graphErr := packer.WriteGraph(t.Context(), io.Discard, spec)
	if err := errors.Join(err, graphErr, paths.Write(t.Context(), io.Discard, objects, commits, nil, paths.Lanes{})); err != nil {
		t.Fatal(err)
	}
	if times := read / parentBytes; times > children/2 {
		t.Errorf("the parent was read %d times", times)
	}
}

// The versions of a file take turns between two texts, and each is stored as a delta on the one before.
func TestDeepeningReplacesPoorDeltas(t *testing.T) {
	t.Parallel()
	origin, text := gittest.New(t), noise(300_000)
	h := newHost(t, origin)
	for i := range 12 {
		origin.Commit(map[string]string{"file": fmt.Sprint(text[:200_000], text[200_000+i%2*50_000:][:30_000+i%2*1000], i)})
		h.publish()
	}
	p := newPair(t, h, "2")
	p.do("clone --depth 1")
	h.sent.Store(0)
	p.do("fetch --depth 10")
	if sent := h.sent.Load(); sent > 40_000 {
		t.Errorf("nine versions, in which one text of 30 KB is new to the client, took %d bytes", sent)
	}
}

// Each version is stored whole, and differs a little from the one before.
func TestDeepeningRestsVersionsOnEachOther(t *testing.T) {
	t.Parallel()
	origin, text := gittest.New(t), noise(100_000)
	origin.Git("config", "pack.window", "0")
	h := newHost(t, origin)
	for i := range 20 {
		origin.Commit(map[string]string{"file": text[i*2000:][:50_000]})
		h.publish()
	}
	p := newPair(t, h, "2")
	p.do("clone --depth 1")
	h.sent.Store(0)
	p.do("fetch --depth 20")
	if sent := h.sent.Load(); sent > 100_000 {
		t.Errorf("19 versions, each with 2,000 bytes of its own, took %d bytes", sent)
	}
}

// farHost has 20 files, which grow. So the newest version of each is stored whole. The branch "old" is 300 commits
// behind, and lacks the last changes to each. Since then, main has also copied a file that is 700 commits older still.
func farHost(t *testing.T) *host {
	origin, text := gittest.New(t), noise(21*4000+5)
	var script []byte
	commit := func(branch, path, content string) {
		script = fmt.Appendf(script, "commit refs/heads/%s\ncommitter A <a@b> 1 +0000\ndata 0\n", branch)
		script = fmt.Appendf(script, "M 100644 inline %s\ndata %d\n%s\n", path, len(content), content)
	}
	commit("main", "a/the-file-that-is-copied", text[20*4000:])
	for i := range 1000 {
		switch file := i % 20; {
		case i == 700:
			script = append(script, "reset refs/heads/old\nfrom refs/heads/main\n"...)
			commit("main", "b/the-file-that-is-copied", text[20*4000+5:])
		case i < 20 || i >= 1000-20*(1+file%5):
			commit("main", fmt.Sprint("file", file), text[file*4000:][:3000+i/2])
		default:
			commit("main", "n", fmt.Sprint(i))
		}
	}
	origin.Pipe(script, "fast-import", "--quiet")
	origin.Git("repack", "-adf", "--window=50")
	h := newHost(t, origin)
	h.publish()
	return h
}

func TestAFarFetchMakesNoDeltas(t *testing.T) {
	t.Parallel()
	h := farHost(t)
	h.addGraphs(0, 1)
	made := h.snapshot().objects.Files()[0]
	// The copy can read no object, so it has only the deltas that it takes over.
	bare := farHost(t).snapshot().objects.Files()[0]
	copied := gittest.Graphed(t, packer.GraphSpec{Pack: bare, Objects: pack.NewSet(nil), From: []*pack.File{made}})
	for _, file := range []*pack.File{made, copied} {
		blobs := new(blobCounter)
		h.replace(h.snapshot().refs, pack.NewSet(nil, file).Metered(blobs))
		p := newPair(t, h, "2")
		p.do("clone --single-branch -b old")
		h.sent.Store(0)
		blobs.made.Store(0)
		p.do("fetch origin main:refs/heads/new")
		if sent, made := h.sent.Load(), blobs.made.Load(); sent > 90_000 || made > 0 {
			t.Errorf("the fetch took %d bytes and rebuilt %d files; want deltas on the client's, and none rebuilt", sent, made)
		}
	}
}

// A blobCounter counts the bodies that a Set makes, if they are as large as farHost's files.
type blobCounter struct {
	cost.Free
	made atomic.Int64
}

func (c *blobCounter) Work(size int64) error {
	if size >= 3000 {
		c.made.Add(1)
	}
	return nil
}

func TestAFarFetchSendsNoCopiedFileAgain(t *testing.T) {
	t.Parallel()
	origin, content := gittest.New(t), noise(200_000)
	var script []byte
	commit := func(path, content string) {
		script = append(script, "commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\n"...)
		script = fmt.Appendf(script, "M 100644 inline %s\ndata %d\n%s\n", path, len(content), content)
	}
	commit("v1/f", content)
	for i := range 1000 {
		if i == 600 {
			script = append(script, "reset refs/heads/old\nfrom refs/heads/main\n"...)
			commit("v2/g", content)
		}
		commit("n", fmt.Sprint(i))
	}
	commit("v2/g", content+"edited")
	origin.Pipe(script, "fast-import", "--quiet")
	h := newHost(t, origin)
	h.publish()
	for _, plan := range []string{"a list", "a bitmap"} {
		p := newPair(t, h, "2")
		p.do("clone --single-branch -b old")
		h.sent.Store(0)
		p.do("fetch origin main:refs/heads/new")
		if sent := h.sent.Load(); sent > int64(len(content))/2 {
			t.Errorf("with %s, the fetch took %d bytes; want no file that the client has", plan, sent)
		}
		h = newHost(t, origin) // The last would remember its answer.
		h.publish()
		h.addGraphs(0, 1)
	}
}
