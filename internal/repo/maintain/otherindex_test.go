package maintain

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

// The packs are of one length, so the rows of the first are sound where they lie in the second. A merge keeps each id once.
func TestMergeLosesNothingToRowsOfAnotherPack(t *testing.T) {
	const rowBytes = 42
	folderOf := func(seed int) change {
		var files []object
		var entries []byte
		for i := range 2000 {
			files = append(files, blob(seed+i, 200))
			entries = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%05d", i), ID: files[i].id()}.Append(entries)
		}
		folder := object{kind: git.TypeTree, body: entries}
		top := object{kind: git.TypeCommit, body: fmt.Appendf(nil, "tree %v\nauthor A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\nwork\n", folder.id())}
		return change{id: top.id(), objects: append([]object{top, folder}, files...)}
	}
	inWorld(t, func(w *world) {
		dir := w.TempDir()
		s := w.startWith(func(_ *server, c *replica.Config) {
			c.Cache = must(cache.Open(dir, 0))
			w.Cleanup(func() { _ = c.Cache.Close() })
		})
		first, second := s.push("main", git.ID{}, folderOf(0)), s.push("topic", git.ID{}, folderOf(1<<20))
		synctest.Wait()
		packs := s.state().Packs
		other, own := must(bucket.Read(w.Context(), w.bucket, packs[0].Link)), must(bucket.Read(w.Context(), w.bucket, packs[1].Link))
		rows, damaged := len(must(pack.Open(other)).GitPack()), false
		for _, path := range must(filepath.Glob(filepath.Join(dir, "*", "*"))) {
			if strings.HasPrefix(string(must(os.ReadFile(path))), string(own[:rows])) {
				f := must(os.OpenFile(path, os.O_WRONLY, 0))
				must(f.WriteAt(other[rows:][:2002*rowBytes], int64(rows)))
				damaged = f.Close() == nil
			}
		}
		if len(own) != len(other) || !damaged {
			w.Fatalf("the packs have %d and %d bytes; damaged: %t", len(other), len(own), damaged)
		}
		s.runJob(func(ctx context.Context, j *job) error {
			return j.step(ctx, taskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
				return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
			})
		})
		if n := len(s.state().Packs); n != 1 {
			w.Errorf("the merge left %d packs", n)
		}
		w.check(first, second)
	})
}
