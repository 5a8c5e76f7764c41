package ingest_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
)

func TestLargeObjectsStayOffTheHeap(t *testing.T) {
	if testing.Short() {
		t.Skip("hashes over 100 MB")
	}
	huge := blob(strings.Repeat("0123456789abcdef", pack.MaxDeltaBytes/16+1))
	edited, again := blob(huge.body+"edited"), blob("again"+huge.body)
	noise := make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	set := pack.NewSet(nil)
	for _, objects := range [][]object{{edited.on(huge), huge, blob(string(noise))}, {again.on(huge)}} {
		data := craft(objects...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		file := receive(t, data, ingest.Options{Hash: hashtest.Hash, Live: set, TempDir: t.TempDir}).File
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(len(huge.body)) {
			t.Errorf("allocated %d bytes", allocated)
		}
		checkHolds(t, set, file, objects...)
		set = set.With(file)
	}
}

// BenchmarkOneCommit pushes three changed files under five trees, of which one
// has the given number of entries and the others 30.
func BenchmarkOneCommit(b *testing.B) {
	for _, width := range []int{30, 1000} {
		b.Run(fmt.Sprint(width), func(b *testing.B) {
			repo, files := gittest.New(b), map[string]string{}
			text := func() (s string) {
				for range 60 {
					s += fmt.Sprintf("\tvalue%d := compute(%d)\n", rand.IntN(100), rand.Uint32())
				}
				return s
			}
			for dir, count := range map[string]int{"": 30, "a/": 30, "a/b/": 30, "a/b/c/": width, "a/d/": 30} {
				for n := range count {
					files[fmt.Sprintf("%sfile%d.go", dir, n)] = text()
				}
			}
			repo.Commit(files)
			live := repo.Set()
			tip := repo.Commit(map[string]string{"a/b/c/file1.go": files["a/b/c/file1.go"] + "x", "a/d/file2.go": files["a/d/file2.go"] + "y", "a/d/new.go": text()})
			data := repo.Pack("main", "^main~")
			b.ReportAllocs()
			var stored int
			for b.Loop() {
				result, err := ingest.Receive(b.Context(), bytes.NewReader(data), ingest.Options{Hash: hashtest.Hash, Live: live, Tips: []git.ID{tip}})
				if err != nil {
					b.Fatal(err)
				}
				stored = len(result.Bytes())
				result.Close()
			}
			b.ReportMetric(float64(len(data)), "sent-bytes")
			b.ReportMetric(float64(stored), "stored-bytes")
		})
	}
}

// BenchmarkImport compares with stock Git, on the self-contained pack that
// $KEDGE_TEST_PACK names or else on a generated one.
func BenchmarkImport(b *testing.B) {
	repo := gittest.New(b)
	// A real pack gives figures that hold in real use. The gain was not measured. It is off because it needs a pack at
	// hand. Set it after a change to ingest. See journal/decisions/ingest.md.
	data, err := os.ReadFile(os.Getenv("KEDGE_TEST_PACK"))
	if err != nil {
		repo.Grow(1, 30_000, 20_000)
		data = repo.Pipe(nil, "pack-objects", "-q", "--all", "--no-reuse-delta", "--delta-base-offset", "--stdout")
	}
	b.Run("kedge", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		b.ReportAllocs()
		for b.Loop() {
			result := receive(b, data, ingest.Options{Hash: hashtest.Hash, TempDir: b.TempDir})
			b.ReportMetric(float64(result.File.Len()), "objects")
			b.ReportMetric(float64(len(data)), "sent-bytes")
		}
	})
	b.Run("git", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			gittest.New(b).Pipe(data, "index-pack", "--stdin", "--strict", "--threads=8")
		}
	})
}

// TestEntriesSharedWithALiveBaseAreNotLookedUp uses a Set that breaks the
// invariant, so that looking up a shared entry would fail.
func TestEntriesSharedWithALiveBaseAreNotLookedUp(t *testing.T) {
	var out bytes.Buffer
	w, _ := pack.NewWriter(&out, 1, nil)
	if err := errors.Join(w.Add(pack.Object{ID: root.id(), Type: root.typ}, []byte(root.body)), w.Close()); err != nil {
		t.Fatal(err)
	}
	file, _ := pack.Open(out.Bytes())
	receive(t, craft(two, tree(root.body+two.as("100644", "b")).on(root)), ingest.Options{Hash: hashtest.Hash, Live: pack.NewSet(nil, file)})
}

func TestDeeplyBranchingDeltasAreRefused(t *testing.T) {
	objects := []object{one}
	for n := range 1100 {
		spine := objects[len(objects)-1]
		objects = append(objects, blob(fmt.Sprint("leaf", n)).on(spine), blob(fmt.Sprint("spine", n)).on(spine))
	}
	_, err := ingest.Receive(t.Context(), bytes.NewReader(craft(objects...)), ingest.Options{Hash: hashtest.Hash})
	if err == nil || !strings.Contains(err.Error(), "branch more than") {
		t.Errorf("got %v", err)
	}
}

// A widthMeter notes the most processors that a push has asked for.
type widthMeter struct {
	cost.Free
	most *int
}

func (m widthMeter) Widen(goroutines int) { *m.most = max(*m.most, goroutines) }

func TestOneLargeBlobTakesOneProcessor(t *testing.T) {
	noise, most := make([]byte, 2<<20), 0
	rand.NewChaCha8([32]byte{}).Read(noise)
	data := craft(blob("small"), blob(string(noise)))
	result, err := ingest.Receive(cost.With(t.Context(), widthMeter{most: &most}), bytes.NewReader(data), ingest.Options{Hash: hashtest.Hash, TempDir: t.TempDir})
	if err != nil {
		t.Fatal(err)
	}
	defer result.Close()
	if most != 1 {
		t.Errorf("the push asked for %d processors, want 1", most)
	}
}

func TestTrailerIsFoundHoweverThePackArrives(t *testing.T) {
	data := craft(blob("one"), blob("two"))
	for cut := range len(data) {
		pieces := io.MultiReader(bytes.NewReader(data[:cut]), iotest.OneByteReader(bytes.NewReader(data[cut:])))
		result, err := ingest.Receive(t.Context(), pieces, ingest.Options{Hash: hashtest.Hash})
		if err != nil {
			t.Fatalf("with %d bytes in the first piece: %v", cut, err)
		}
		result.Close()
	}
}

// A cutter cuts the scratch files short when the push is about to be resolved, by several workers if there are processors for them.
type cutter struct {
	cost.Free
	cut func()
}

func (c cutter) Widen(int) { c.cut() }

func TestScratchFileThatIsCutShortFailsOnlyItsPush(t *testing.T) {
	var objects []object
	for seed := range byte(8) {
		noise := make([]byte, 300<<10)
		rand.NewChaCha8([32]byte{seed}).Read(noise)
		objects = append(objects, blob(string(noise)))
	}
	dir := t.TempDir()
	ctx := cost.With(t.Context(), cutter{cut: func() { scratchtest.Cut(t, dir) }})
	if _, err := ingest.Receive(ctx, bytes.NewReader(craft(objects...)), ingest.Options{Hash: hashtest.Hash, TempDir: func() string { return dir }}); !errors.Is(err, scratch.ErrDamaged) {
		t.Errorf("it ended with %v", err)
	}
}

// A diskWatcher is told how much the push has on the disk, before each write.
type diskWatcher struct {
	cost.Free
	bytes int64
	watch func(bytes int64)
}

func (w *diskWatcher) AddDisk(bytes int64) error {
	w.bytes += bytes
	w.watch(w.bytes)
	return nil
}

// The byte is right when its object is hashed and when the spool is checked, and wrong in between, when it is copied.
func TestDamageThatComesAndGoesIsNotStored(t *testing.T) {
	var objects []object
	for seed := range byte(20) {
		noise := make([]byte, 300<<10)
		rand.NewChaCha8([32]byte{seed}).Read(noise)
		objects = append(objects, blob(string(noise)))
	}
	sent, dir := craft(objects...), t.TempDir()
	size := int64(len(sent))
	var mend func()
	ctx := cost.With(t.Context(), &diskWatcher{watch: func(bytes int64) {
		switch {
		case bytes > size && mend == nil:
			mend = scratchtest.FlipForAWhile(t, dir, size/2)
		case bytes > size+size*3/4:
			mend()
			mend = func() {}
		}
	}})
	if _, err := ingest.Receive(ctx, bytes.NewReader(sent), ingest.Options{Hash: hashtest.Hash, TempDir: func() string { return dir }}); !errors.Is(err, scratch.ErrDamaged) {
		t.Errorf("it ended with %v", err)
	}
}
