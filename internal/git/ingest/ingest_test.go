package ingest_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
)

// checkAgainstGit compares every object and level of set with what repo has,
// and has stock Git index the stored packs, in order, and fsck them.
func checkAgainstGit(t *testing.T, set *pack.Set, repo *gittest.Repo, revs ...string) {
	t.Helper()
	set = pack.NewSet(nil, set.Files()...)
	for line := range strings.Lines(repo.Git(append([]string{"rev-list", "--objects"}, revs...)...)) {
		id, _ := git.ParseID(line[:2*hashtest.Hash.Size()])
		typ, body, err := set.Read(id)
		if err != nil || hashtest.Sum(typ, body) != id {
			t.Fatalf("Read(%v) = %v, %q, %v", id, typ, body, err)
		}
	}
	levels := map[string]uint32{}
	for line := range strings.Lines(repo.Git(append([]string{"rev-list", "--parents", "--topo-order", "--reverse"}, revs...)...)) {
		ids := strings.Fields(line)
		for _, parent := range ids {
			levels[ids[0]] = max(levels[ids[0]], levels[parent])
		}
		levels[ids[0]]++
		id, _ := git.ParseID(ids[0])
		if o, _ := set.Get(id); o.Level != levels[ids[0]] {
			t.Fatalf("level of %v = %d, want %d", id, o.Level, levels[ids[0]])
		}
	}
	fsck(t, set)
}

func fsck(t testing.TB, set *pack.Set) {
	t.Helper()
	clone := gittest.New(t)
	for _, f := range set.Files() {
		clone.Pipe(f.GitPack(), "index-pack", "--stdin", "--fix-thin", "--strict")
	}
	clone.Git("fsck", "--strict", "--no-dangling")
}

func TestWholeHistory(t *testing.T) {
	repo := gittest.New(t)
	repo.Grow(1, 800, 300)
	checkAgainstGit(t, repo.Set(), repo, "--all")

	t.Run("ref deltas", func(t *testing.T) {
		data := repo.Pipe(nil, "pack-objects", "-q", "--all", "--no-reuse-delta", "--depth=200", "--stdout")
		checkAgainstGit(t, gittest.Push(t, pack.NewSet(nil), data), repo, "--all")
	})
}

func TestThinPushesStayThin(t *testing.T) {
	const pushes = 60
	repo := gittest.New(t)
	repo.Grow(2, 40, 80)
	set := gittest.Push(t, pack.NewSet(pack.NewCache(1<<20)), repo.Pack(fmt.Sprint("main~", pushes)))
	outside := 0
	for n := pushes; n > 0; n-- {
		set = gittest.Push(t, set, repo.Pack(fmt.Sprint("main~", n-1), fmt.Sprint("^main~", n)))
		file := set.Files()[pushes-n+1]
		for o, err := range file.All() {
			e, _ := o.Entry()
			if err != nil || o.Depth > pack.MaxDepth {
				t.Fatalf("%+v, %v", o, err)
			}
			if _, inside, _ := file.Find(e.BaseID); e.IsDelta() && !inside {
				outside++
			}
		}
	}
	if outside < pushes {
		t.Errorf("%d deltas have outside bases, want at least %d", outside, pushes)
	}
	checkAgainstGit(t, set, repo, "main")

	if again := gittest.Push(t, set, repo.Pack("main")); again != set {
		t.Error("objects that were live were stored again")
	}
}

func TestCorruptScratchFileIsDetected(t *testing.T) {
	noise := make([]byte, 2<<20)
	rand.Read(noise)
	repo := gittest.New(t)
	repo.Commit(map[string]string{"large": string(noise)})
	result, err := ingest.Receive(t.Context(), bytes.NewReader(repo.Pack("HEAD")), ingest.Options{Hash: hashtest.Hash, TempDir: t.TempDir})
	if err != nil || result.Stored().Check() != nil {
		t.Fatal("a sound pack is not intact:", err)
	}
	defer result.Close()
	result.Bytes()[1<<20] ^= 1
	if result.Stored().Check() == nil {
		t.Error("a flipped bit went unseen")
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestDamagedSpoolIsNotBlamedOnTheClient(t *testing.T) {
	noise := make([]byte, 2<<20)
	rand.Read(noise)
	repo, dir := gittest.New(t), t.TempDir()
	repo.Commit(map[string]string{"large": string(noise)})
	damage := readerFunc(func([]byte) (int, error) {
		scratchtest.Flip(t, dir, 1000)
		return 0, io.EOF
	})
	_, err := ingest.Receive(t.Context(), io.MultiReader(bytes.NewReader(repo.Pack("HEAD")), damage), ingest.Options{Hash: hashtest.Hash, TempDir: func() string { return dir }})
	if _, blamed := errors.AsType[*ingest.Error](err); blamed || !errors.Is(err, scratch.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
