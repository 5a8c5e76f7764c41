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
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const rowBytes = 42

// The packs are of one length, so the rows of the first are sound where they lie in the second. A merge keeps each id once.
func TestMergeLosesNothingToRowsOfAnotherPack(t *testing.T) {
	withPartOfAnotherIndex(t, func(rows int) (int, int) { return rows, 2002 * rowBytes }, func(w *world, s *server) {
		s.runJob(func(ctx context.Context, j *job) error {
			return j.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
				return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
			})
		})
		if n := len(s.state().Packs); n != 1 {
			w.Errorf("the merge left %d packs", n)
		}
	})
}

// A page holds only whole buckets. Each ends with its CRC-32C, so all such pages have the same CRC-32C.
func TestCollectionLosesNothingToAPageOfAnotherPacksBuckets(t *testing.T) {
	page := func(rows int) (int, int) { return (rows + 2002*rowBytes + 128 + 4095) &^ 4095, 4096 }
	withPartOfAnotherIndex(t, page, func(_ *world, s *server) {
		s.runJob(func(ctx context.Context, j *job) error {
			c := must(newCollector(ctx, j))
			must(0, c.Step(ctx, jobs.TaskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
				v := must(c.survey(ctx, snap, 0, c.horizon(snap.State)))
				return c.condemn(ctx, v, must(v.chooseAnyGarbage(ctx, true)))
			}))
			return c.Step(ctx, jobs.TaskExpire, c.drop)
		})
	})
}

// withPartOfAnotherIndex runs upkeep while the disk gives a part of one push's pack in place of the next one's.
func withPartOfAnotherIndex(t *testing.T, part func(rowsStart int) (at, size int), upkeep func(*world, *server)) {
	folderOf := func(seed int) change {
		var files []object
		var entries []byte
		for i := range 2000 {
			files = append(files, blob(seed+i, 200))
			entries = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%05d", i), ID: files[i].id()}.Append(hashtest.Hash, entries)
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
				at, size := part(rows)
				must(f.WriteAt(other[at:][:size], int64(at)))
				damaged = f.Close() == nil
			}
		}
		if len(own) != len(other) || !damaged {
			w.Fatalf("the packs have %d and %d bytes; damaged: %t", len(other), len(own), damaged)
		}
		upkeep(w, s)
		w.check(first, second)
	})
}

func TestDerivedFileOnTheDiskIsToldFromAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		w.withHint()
		w.start().with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			file := must(snap.ReadDerived(w.Context(), snap.Derived[0]))
			if file.IsAsPut == nil || !file.IsAsPut(hint[100:], 100) || file.IsAsPut(hint[:100], 100) {
				w.Error("its bytes are not told from others")
			}
		})
	})
}
