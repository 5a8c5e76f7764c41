package maintain

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// Each commit is first pushed as a draft, to a branch that is then deleted, and
// its final form is sent as deltas on the draft. So nearly every survivor loses
// its base. With -v this prints the sizes, and KEDGE_TEST_HISTORY may name a
// repository to take the history from.
func TestBucketHoldsLittleMoreThanStockGit(t *testing.T) {
	long(t)
	repo := gittest.New(t)
	// A real history gives sizes that hold in real use: 1.10 times stock Git's for Litestream's, on an earlier build.
	// It is off because it needs a repository at hand. Set it after a change to repacking. See journal/decisions/collection.md.
	if source := os.Getenv("KEDGE_TEST_HISTORY"); source != "" {
		repo.Git("fetch", "--update-head-ok", "--no-tags", source, "+HEAD:refs/heads/main")
	} else {
		repo.Grow(1, 40, 120)
	}
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		for _, hex := range strings.Fields(repo.Git("rev-list", "--first-parent", "--reverse", "main")) {
			final := must(git.ParseID(hex))
			draft := draftOfCommit(repo, main, final)
			s.pushPack("draft", git.ID{}, draft, repo.Pack(since(draft, main)...))
			s.pushPack("main", main, final, repo.Pack(append(since(final, main), "^"+draft.String())...))
			s.delete("draft", draft)
			main = final
		}
		w.outliveRetention()
		_, before := w.usage("")
		report := s.gc()
		w.check(main)
		_, ours := w.usage("")
		stock := collectedByGit(t, repo)
		w.Logf("%d bytes became %d, of which packs %d; stock Git leaves %d: %.2f times",
			before, ours, report.PackBytes, stock, float64(ours)/float64(stock))
		if ours > stock*3/2 {
			w.Error("the bucket holds too much")
		}
	})
}

func since(tip, old git.ID) []string {
	if old.IsZero() {
		return []string{tip.String()}
	}
	return []string{tip.String(), "^" + old.String()}
}

// draftOfCommit returns a sibling of final in which each changed file has one
// more line.
func draftOfCommit(repo *gittest.Repo, parent, final git.ID) git.ID {
	script := fmt.Appendf(nil, "commit refs/drafts/%v\ncommitter A <a@example.com> 1 +0000\ndata 0\n", final)
	base := hashtest.Sum(git.TypeTree, nil)
	if !parent.IsZero() {
		script, base = fmt.Appendf(script, "from %v\n", parent), parent
	}
	for line := range strings.Lines(repo.Git("diff-tree", "-r", "--diff-filter=AM", base.String(), final.String())) {
		if f := strings.Fields(line); f[1] == "100644" {
			body := append(repo.Pipe(nil, "cat-file", "blob", f[3]), "a draft\n"...)
			script = fmt.Appendf(script, "M 100644 inline %s\ndata %d\n%s\n", f[5], len(body), body)
		}
	}
	repo.Pipe(script, "fast-import", "--quiet")
	return repo.ID("refs/drafts/" + final.String())
}

func (s *server) pushPack(branch string, from, to git.ID, data []byte) {
	c := s.replicas.Open(s.repo)
	defer c.Close()
	updates := []wal.Update{{Name: "refs/heads/" + branch, Old: from, New: to}}
	must(push.Do(s.Context(), c, push.Request{Updates: updates, Pack: bytes.NewReader(data)}))
}

// collectedByGit returns the size of a bare repository of main, its hooks aside.
func collectedByGit(t *testing.T, repo *gittest.Repo) (size int64) {
	bare := t.TempDir()
	repo.Git("clone", "--bare", "--no-local", "--no-tags", "--single-branch", "--template=", ".", bare)
	repo.Git("-C", bare, "repack", "-adf") // Or it keeps the poor deltas of fast-import.
	repo.Git("-C", bare, "gc", "--prune=now")
	must(0, filepath.Walk(bare, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return err
	}))
	return size
}
