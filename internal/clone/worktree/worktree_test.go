package worktree_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/clone/indexpack"
	"kedge.dev/kedge/internal/clone/worktree"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
)

// checkOut writes a commit into dir/clone, and puts its pack elsewhere.
func checkOut(t *testing.T, dir string, commit git.ID, data io.Reader, afterRound func()) (*worktree.Tree, error) {
	if err := os.MkdirAll(filepath.Join(dir, "clone/.git"), 0o777); err != nil {
		t.Fatal(err)
	}
	tree, err := worktree.New(filepath.Join(dir, "clone"), worktree.Options{Commit: commit})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(tree.Close)
	p, err := indexpack.New(t.TempDir(), indexpack.Options{Hash: hashtest.Hash, Listener: tree, Progress: func(int, int, int64) { afterRound() }})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	return tree, p.Receive(t.Context(), data)
}

func entry(mode git.Mode, name string, id git.ID) git.TreeEntry {
	return git.TreeEntry{Mode: mode, Name: []byte(name), ID: id}
}

// FuzzPaths checks out a file or link beside a folder that has one too. Links lead to .git. No path may be
// written that Git refuses on any system, and nothing may appear but the paths themselves.
func FuzzPaths(f *testing.F) {
	for _, name := range []string{
		"plain", ".git", ".GiT", ".git ", ".git. .", "git~1", "GIT~1", ".git::$INDEX_ALLOCATION", ".g\u200cit", "\ufeff.GIT", `a\.git`, `.git\a`,
		".", "..", "../a", "/a", "a/b", ".gitmodules", "GITMOD~1", "gi7eba~9", ".gitmodules .", "a", "A", ".gitx", "git~2", "é\n",
	} {
		f.Add(name, "folder", "file", true)
		f.Add("a", name, "file", true)
		f.Add("a", "folder", name, false)
	}
	f.Fuzz(func(t *testing.T, first, folder, inner string, links bool) {
		if strings.Contains(first+folder+inner, "\x00") {
			return
		}
		mode := git.ModeFile
		if links {
			mode = git.ModeSymlink
		}
		var b gittest.Builder
		blob := b.Add(git.TypeBlob, []byte(".git"))
		entries := []git.TreeEntry{entry(mode, first, blob), entry(git.ModeTree, folder, b.Tree(entry(mode, inner, blob)))}
		slices.SortFunc(entries, git.TreeEntry.Compare)
		root := b.Tree(entries...)
		dir, commit := t.TempDir(), b.Commit(root)
		tree, err := checkOut(t, dir, commit, bytes.NewReader(b.Pack()), func() {})
		allowed := []string{"", "/clone", "/clone/.git"}
		if err == nil && !tree.IsLeftToGit() {
			stock := gittest.New(t)
			stock.Pipe(b.Pack(), "index-pack", "--stdin")
			stock.Git("-c", "core.protectHFS=true", "-c", "core.protectNTFS=true", "read-tree", root.String())
			allowed = append(allowed, "/clone/"+first, "/clone/"+folder, "/clone/"+folder+"/"+inner)
		} else if err != nil && !strings.Contains(err.Error(), "refusing") && !strings.Contains(err.Error(), "malformed") {
			return // The file system takes no such name.
		}
		var found []string
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			found = append(found, strings.TrimPrefix(path, dir))
			return nil
		})
		slices.Sort(found)
		slices.Sort(allowed)
		if !slices.Equal(found, allowed) {
			t.Errorf("with the error %v, found %q, want %q", err, found, allowed)
		}
	})
}

type gate chan struct{}

func (g gate) Read([]byte) (int, error) {
	<-g
	return 0, io.EOF
}

func TestFilesAreWrittenWhileThePackArrives(t *testing.T) {
	var b gittest.Builder
	var entries []git.TreeEntry
	blobs := make([][]byte, 20)
	for i := range blobs {
		blobs[i] = make([]byte, 100_000)
		rand.NewChaCha8([32]byte{byte(i)}).Read(blobs[i])
		entries = append(entries, entry(git.ModeFile, fmt.Sprint(10+i), hashtest.Sum(git.TypeBlob, blobs[i])))
	}
	commit := b.Commit(b.Tree(entries...))
	for _, blob := range blobs {
		b.Add(git.TypeBlob, blob)
	}
	dir, data, rest := t.TempDir(), b.Pack(), make(gate)
	link := io.MultiReader(bytes.NewReader(data[:1_500_000]), rest, bytes.NewReader(data[1_500_000:]))
	tree, err := checkOut(t, dir, commit, link, sync.OnceFunc(func() {
		if got, err := os.ReadFile(dir + "/clone/10"); !bytes.Equal(got, blobs[0]) {
			t.Errorf("the first file is not there before the rest of the pack: %v", err)
		}
		close(rest)
	}))
	if err != nil || len(tree.Paths()) != len(blobs) {
		t.Errorf("wrote %q, with the error %v", tree.Paths(), err)
	}
}

// The link stands for one that this checkout has made under another case of the name.
func TestANameThatIsTakenIsNotWrittenThrough(t *testing.T) {
	var b gittest.Builder
	dir, commit := t.TempDir(), b.Commit(b.Tree(entry(git.ModeFile, "a", b.Add(git.TypeBlob, []byte("text")))))
	os.Mkdir(dir+"/clone", 0o777)
	os.Symlink(".git/config", dir+"/clone/a")
	tree, err := checkOut(t, dir, commit, bytes.NewReader(b.Pack()), func() {})
	if _, errTarget := os.Stat(dir + "/clone/.git/config"); err != nil || errTarget == nil || tree.Collision() != "a" || !tree.IsLeftToGit() {
		t.Errorf("got the errors %v and %v, and the collision %q", err, errTarget, tree.Collision())
	}
}
