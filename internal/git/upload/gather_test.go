package upload_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
)

const roundTrip = time.Millisecond

// A farPack is a [pack.Source] each of whose blocks takes a round trip, once.
type farPack struct {
	whole *pack.File
	mu    sync.Mutex
	here  map[int64]bool
	views int
}

func (p *farPack) Has(offset int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.here[offset/pack.BlockBytes]
}

func (p *farPack) Keep(ctx context.Context, start, end int64) error {
	for at := start - start%pack.BlockBytes; at < end; at += pack.BlockBytes {
		if p.Has(at) {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		time.Sleep(roundTrip)
		p.mu.Lock()
		p.here[at/pack.BlockBytes] = true
		p.mu.Unlock()
	}
	return nil
}

func (p *farPack) View(ctx context.Context, start, end int64) ([]byte, error) {
	p.mu.Lock()
	p.views++
	p.mu.Unlock()
	return p.whole.Bytes()[start:end], p.Keep(ctx, start, end)
}

func (p *farPack) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	copy(dst, p.whole.Bytes()[offset:])
	return p.Keep(ctx, offset, offset+int64(len(dst)))
}

func (p *farPack) Tail(context.Context) ([]byte, error) {
	return p.whole.Bytes()[p.whole.Size()-p.whole.TailBytes(0):], nil
}

func (p *farPack) Prepare(ctx context.Context, start, _ int64) error {
	return p.Keep(ctx, start, start+1)
}
func (p *farPack) Hold(context.Context, int64, int64) (func(), error) { return nil, nil }
func (p *farPack) Found()                                             {}
func (p *farPack) Repair(context.Context) bool                        { return false }

// A coldRead is what an answer took of a server that had no block of the large packs.
type coldRead struct {
	sent                      []byte
	roundTrips, blocks, views int
}

func (h *host) askCold(arguments ...string) (read coldRead) {
	h.t.Helper()
	s, body := h.snapshot(), v2Request("fetch", append(arguments, "thin-pack", "ofs-delta", "done")...)
	var sources []*farPack
	files := s.objects.Files()
	for i, f := range files {
		if f.Size() > pack.BlockBytes {
			sources = append(sources, &farPack{whole: f, here: map[int64]bool{}})
			files[i] = pack.OnDemand(f.Size(), nil, sources[len(sources)-1])
		}
	}
	synctest.Test(h.t.(*testing.T), func(t *testing.T) {
		objects, began := pack.NewSet(pack.NewCache(8<<20), files...).For(t.Context(), nil).WithShortcut(s.pack.Entry), time.Now()
		out, err := h.try(t.Context(), &snapshot{refs: s.refs, objects: objects, pack: s.pack}, 2, body)
		if err != nil {
			t.Fatal(err)
		}
		read.sent, read.roundTrips = parseAnswer(t, out).bands[1], int(time.Since(began)/roundTrip)
	})
	for _, p := range sources {
		read.blocks += len(p.here)
		read.views += p.views
	}
	return read
}

// scatteredHost has 640 files in 50 blocks. Then three commits have each changed 64 of them, all over. It returns the ids of the first versions of those.
func scatteredHost(t *testing.T) (h *host, changed []string) {
	const files, fileBytes = 640, 24_000
	origin, text := gittest.New(t), noise(files*fileBytes)
	origin.Git("config", "pack.window", "0")
	h = newHost(t, origin)
	name := func(i int) string { return fmt.Sprintf("d%03d/f%03d", i/8, i) }
	for version, stride := range []int{1, 10, 10, 10} {
		script := []byte("commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\n")
		if version > 0 {
			script = append(script, "from refs/heads/main^0\n"...)
		}
		for i := 0; i < files; i += stride {
			script = fmt.Appendf(script, "M 100644 inline %s\ndata %d\n%s%d\n", name(i), fileBytes+1, text[i*fileBytes:][:fileBytes], version)
		}
		origin.Pipe(script, "fast-import", "--quiet", "--depth=0")
		h.publish()
	}
	h.addGraphs(0, 4)
	revs := []string{"rev-parse"}
	for i := 0; i < files; i += 10 {
		revs = append(revs, "main~3:"+name(i))
	}
	return h, strings.Fields(origin.Git(revs...))
}

func prefixed(prefix string, ids []string) (lines []string) {
	for _, id := range ids {
		lines = append(lines, prefix+id)
	}
	return lines
}

func TestAColdServerWaitsForScatteredObjectsSideBySide(t *testing.T) {
	t.Parallel()
	h, changed := scatteredHost(t)
	tip := h.origin.Git("rev-parse", "main")
	check := func(what string, read coldRead) {
		t.Helper()
		if read.blocks < 40 || read.roundTrips > read.blocks/3 {
			t.Errorf("%s: %d blocks took %d round trips", what, read.blocks, read.roundTrips)
		}
	}
	read := h.askCold(prefixed("want ", changed)...)
	h.checkObjects(strings.Join(changed, " "), read.sent)
	check("by id", read)

	h.derive("main")
	read = h.askCold("want "+tip, "have "+tip, "shallow "+tip, "deepen 3", "deepen-relative")
	h.origin.Pipe(read.sent, "index-pack", "--stdin", "--fix-thin")
	check("deepening", read)

	blobs := strings.Fields(h.origin.Git("ls-tree", "-r", "--format=%(objectname)", "main"))
	read = h.askCold(prefixed("want ", blobs)...)
	h.checkObjects(strings.Join(blobs, " "), read.sent)
	if read.views > 8 {
		t.Errorf("%d files of the snapshot pack took %d reads of indexes", len(blobs), read.views)
	}

	// A new commit is compared with its parent, whose folders are in the large packs.
	blocks := func(parent, path string) int {
		h.origin.Pipe(fmt.Appendf(nil, "commit refs/heads/main\ncommitter A <a@b> 2 +0000\ndata 0\nfrom %s\nM 100644 inline %s\ndata 0\n", parent, path), "fast-import", "--quiet", "--force")
		h.publish()
		return h.askCold("want "+h.origin.Git("rev-parse", "main"), "have "+parent).blocks
	}
	if inRoot, inFolder := blocks(tip, "new"), blocks(tip, "d004/new"); inFolder > inRoot {
		t.Errorf("a change in a folder took %d blocks, and one beside it %d", inFolder, inRoot)
	}
}

// A farLayer takes a round trip for each read, and notes if two overlap.
type farLayer struct {
	blockFile
	readers    atomic.Int32
	overlapped atomic.Bool
}

func (l *farLayer) ReadAt(dst []byte, offset int64) bool {
	if l.readers.Add(1) > 1 {
		l.overlapped.Store(true)
	}
	defer l.readers.Add(-1)
	time.Sleep(roundTrip)
	return copy(dst, l.data[offset:]) == len(dst)
}

// The young files are deltas, whose bases are gathered through the plan's own reader of the snapshot pack.
func TestASparseCheckoutReadsItsSnapshotPackInTurn(t *testing.T) {
	t.Parallel()
	origin, text := gittest.New(t), noise(64*8000)
	h := newHost(t, origin)
	for version := range 2 {
		files := map[string]string{}
		for i := range 64 {
			files[fmt.Sprint("d/f", i)] = fmt.Sprint(text[i*8000:][:8000], version)
		}
		origin.Commit(files)
		h.publish()
	}
	layer := &farLayer{blockFile: blockFile{data: h.derive("main~1")}}
	h.current.pack = packer.Snapshot{Layers: []packer.LayerFile{{Blocks: layer}}}
	read := h.askCold("want "+origin.Git("rev-parse", "main"), "deepen 1", "filter "+cone.Filter([]string{"d"}))
	h.checkObjects("-1 main", read.sent)
	if layer.overlapped.Load() {
		t.Error("two goroutines used one reader")
	}
}

func TestDeepeningTakesTheClientsTreeFromTheSnapshotPack(t *testing.T) {
	t.Parallel()
	origin, files := gittest.New(t), map[string]string{}
	for i := range 500 {
		files[fmt.Sprintf("d%d/f", i)] = fmt.Sprint(i)
	}
	origin.Commit(files)
	origin.Commit(map[string]string{"d0/f": "changed"})
	h := newHost(t, origin)
	h.publish()
	h.derive("main")
	s, tip := h.snapshot(), origin.Git("rev-parse", "main")
	var readBytes int64
	h.replace(s.refs, s.objects.Counting(&readBytes))
	sent := h.ask(2, v2Request("fetch", "want "+tip, "have "+tip, "shallow "+tip, "deepen 1", "deepen-relative", "done")).bands[1]
	_, root, _ := s.objects.Read(origin.ID("main^{tree}"))
	// The folders take as much as the root, and the two roots are compared twice.
	if limit := int64(len(root)) * 11 / 2; sent[11] != 4 || readBytes > limit {
		t.Errorf("sent %d objects, not 4, and read %d bytes, of %d allowed", sent[11], readBytes, limit)
	}
}

func TestDeepeningIsRightWhateverTheSnapshotPack(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	origin.Grow(5, 60, 150)
	h := newHost(t, origin)
	h.publish()
	h.addGraphs(0, 1)
	tip := origin.Git("rev-parse", "main")
	count := func() []byte {
		return h.ask(2, v2Request("fetch", "want "+tip, "have "+tip, "shallow "+tip, "deepen 20", "deepen-relative", "done")).bands[1][:12]
	}
	want := count()
	for _, rev := range []string{"main~40", "main~5", "main"} {
		file := h.derive(rev)
		p := newPair(t, h, "2")
		p.do("clone --depth 1")
		p.do("fetch --deepen 7")
		p.do("fetch --unshallow")
		for at := 0; at < len(file); at += 4096 {
			if got := count(); !slices.Equal(got, want) {
				t.Fatalf("with that of %s, damaged before %d, the pack begins %x, not %x", rev, at, got, want)
			}
			damaged := slices.Clone(file)
			damaged[at]++
			h.current.pack = snapshotOf(damaged)
		}
		h.current.pack = packer.Snapshot{}
	}
}

func TestASnapshotPackShowsNoBlobThatTheRepositoryLacks(t *testing.T) {
	t.Parallel()
	origin, files := gittest.New(t), map[string]string{}
	for i := range 2 * packer.MinCheckoutBlobs {
		files[fmt.Sprint("f", i)] = fmt.Sprint(i)
	}
	h := newHost(t, origin)
	h.store(origin.Commit(files).String())
	before := h.snapshot().objects
	h.store(origin.Commit(map[string]string{"secret": "secret"}).String())
	h.derive("main")
	h.replace(nil, before)
	blobs := strings.Fields(origin.Git("ls-tree", "-r", "--format=%(objectname)", "main"))
	got := h.ask(2, v2Request("fetch", append(prefixed("want ", blobs), "done")...))
	if !strings.Contains(strings.Join(got.lines, "\n"), "not our ref "+origin.Git("rev-parse", "main:secret")) {
		t.Errorf("want a refusal, got %q and %d bytes", got.lines, len(got.bands[1]))
	}
}
