package maintain

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/derive"
)

const (
	wideFolders, wideFiles = 256, derive.TreesFirstObjects / wideFolders
	wideTrees, wideObjects = 1 + wideFolders, 1 + wideFolders + wideFolders*wideFiles
)

// wideTree returns a commit whose tree is just large enough for its trees to come first. So many files, from all folders in turn, are of this version.
func wideTree(version, changed int, parents ...git.ID) (c change) {
	root := object{kind: git.TypeTree}
	for i := range wideFolders {
		tree := object{kind: git.TypeTree}
		for k := range wideFiles {
			file, isChanged := blob(i*wideFiles+k, 100), k*wideFolders+i < changed
			if isChanged {
				file = blob(version*wideObjects+i*wideFiles+k, 100)
			}
			if isChanged || version == 0 {
				c.objects = append(c.objects, file)
			}
			tree.body = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%04d", k), ID: file.id()}.Append(hashtest.Hash, tree.body)
		}
		root.body = git.TreeEntry{Mode: git.ModeTree, Name: fmt.Appendf(nil, "%04d", i), ID: tree.id()}.Append(hashtest.Hash, root.body)
		c.objects = append(c.objects, tree)
	}
	commit := naming(root, parents...).objects[0]
	copy(commit.body[len("tree "):], root.id().String())
	return change{commit.id(), append(c.objects, root, commit)}
}

// expectSnapshotPack updates it, and fails unless that takes so many uploads and leaves one layer of so many objects.
func (s *server) expectSnapshotPack(when string, uploads int64, objects uint32) {
	s.Helper()
	var made atomic.Int64
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if wal.KindOf(call.Key) == wal.KindSnapshot && isWrite(call) {
			made.Add(1)
		}
		return apply()
	})
	s.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, false) })
	if got := countsOf(s.state().DerivedOf(wal.KindSnapshot)); made.Load() != uploads || !slices.Equal(got, []uint32{objects}) {
		s.Errorf("%s, %d uploads left layers of %v objects; want %d, and %d", when, made.Load(), got, uploads, objects)
	}
}

func TestTheTreesOfALargeImportComeFirstFromLevel10(t *testing.T) {
	t.Parallel()
	for level, uploads := range map[wal.Format]int64{wal.Format9: 1, wal.Format10: 2} {
		inWorldAt(t, level, func(w *world) {
			s := w.start()
			tip := s.push("main", git.ID{}, manyFiles(300, 0))
			s.expectSnapshotPack("for a small tree", 1, 301)
			tip = s.push("main", tip, wideTree(0, 0, tip))
			s.expectSnapshotPack("after the import", uploads, wideObjects)
			s.push("main", tip, wideTree(1, wideObjects/4, tip))
			s.expectSnapshotPack("when a quarter has changed", 1, wideObjects)
		})
	}
}

func TestTheTreesStayWhileTheBlobsFindNoRoom(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		writer := w.start()
		tip := writer.push("main", git.ID{}, wideTree(0, 0))
		small, _ := w.startColdWith(6 << 20)
		small.expectSnapshotPack("at first", 1, wideTrees)
		must(writer.Verify(w.Context(), writer.repo, func(string) {}))
		small.expectSnapshotPack("with no change", 0, wideTrees)
		tip = writer.push("main", tip, wideTree(1, 100, tip))
		small.expectSnapshotPack("when some folders have changed", 0, wideTrees)
		writer.push("main", tip, wideTree(2, 200, tip))
		small.expectSnapshotPack("when most have", 1, wideTrees)
		writer.expectSnapshotPack("with room", 1, wideObjects)
		must(writer.Verify(w.Context(), writer.repo, func(string) {}))
	})
}
