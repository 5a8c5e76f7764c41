package maintain

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

// pushLongChains leaves a folder each of whose files is the end of a chain of deltas through all the packs.
func (w *world) pushLongChains(versions int) *folder {
	const files, keptBytes = 300, 4 << 10
	s, f := w.start(), &folder{files: make([]object, files)}
	for version := range versions {
		for i, old := range f.files {
			f.files[i] = object{kind: git.TypeBlob, body: slices.Concat(blob(i, keptBytes).body, blob((version+1)*files+i, keptBytes).body)}
			if version > 0 {
				f.files[i].base = &object{kind: git.TypeBlob, body: old.body}
			}
		}
		s.pushFolder(f, rand.New(rand.NewPCG(uint64(version), 0)).Perm(files)...)
		s.copyIntoOnePack()
	}
	return f
}

func (s *server) pushFolder(f *folder, changed ...int) {
	var c change
	from := f.tip
	f.commit(&c, changed...)
	s.push("main", from, c)
}

func (s *server) copyIntoOnePack() {
	s.runJob(func(ctx context.Context, j *job) error {
		j.fast = true
		return routine{j}.round(ctx)
	})
}

func (w *world) startWithCache(bytes int64) (*server, *cache.Cache) {
	disk := must(cache.Open(w.TempDir(), bytes))
	w.Cleanup(func() { _ = disk.Close() })
	return w.startWith(func(_ *server, c *replica.Config) { c.Cache = disk }), disk
}

func readsAPack(call buckettest.Call) bool {
	return !isWrite(call) && wal.KindOf(call.Key) == wal.KindPack
}

// slowly makes each call of the store take time. Otherwise a read ahead may end before it is waited for, or may not.
func slowly(match func(buckettest.Call) bool) func(buckettest.Call) bool {
	return func(call buckettest.Call) bool {
		time.Sleep(10 * time.Millisecond)
		return match(call)
	}
}

// editSome changes every tenth file.
func (f *folder) editSome() (changed []int) {
	for i := 0; i < len(f.files); i += 10 {
		f.files[i] = f.files[i].edited("more")
		changed = append(changed, i)
	}
	return changed
}

func TestColdServerTakesBasesFromTheSnapshotPack(t *testing.T) {
	t.Parallel()
	const versions = 24
	for name, work := range map[string]func(cold, warm *server, f *folder){
		"a push": func(cold, _ *server, f *folder) { cold.pushFolder(f, f.editSome()...) },
		"a depth-1 clone": func(cold, warm *server, f *folder) {
			warm.pushFolder(f, f.editSome()...)
			cold.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				ctx := cold.Context()
				objects := snap.WithShortcut(ctx, snap.Objects(ctx))
				must(0, packer.Write(ctx, io.Discard, packer.Spec{
					Objects: objects, Graph: history.NewGraph(ctx, objects, nil), Span: history.Span{Wants: []git.ID{f.tip}, Cut: map[git.ID]bool{f.tip: true}},
					Snapshot: func() packer.Snapshot { return snap.SnapshotPack(ctx).Snapshot },
				}))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				f, warm := w.pushLongChains(versions), w.start()
				warm.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, true) })
				cold, _ := w.startWithCache(6 << 20)
				// Each pack's tail is read, and a chain is followed a little way. To follow them all takes ten reads of each pack.
				if reads := cold.requestsOf(slowly(readsAPack), func() { work(cold, warm, f) }); reads > 2*versions {
					t.Errorf("it read packs %d times, want at most %d", reads, 2*versions)
				}
				w.check(f.tip)
			})
		})
	}
}

func TestColdServerDoesWithoutASnapshotPackThatIsLost(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		f, warm := w.pushLongChains(8), w.start()
		warm.runJob(func(ctx context.Context, j *job) error { return derive.SnapshotPack(ctx, j.Job, true) })
		lost := warm.state().Derived[0].Link.Key
		must(0, w.bucket.Delete(w.Context(), lost))
		cold, _ := w.startWithCache(2 << 20)
		asksForIt := func(call buckettest.Call) bool { return call.Key == lost }
		if reads := cold.requestsOf(asksForIt, func() { cold.pushFolder(f, f.editSome()...) }); reads == 0 || reads > 8 {
			t.Errorf("the push asked for it %d times, want once for each of its workers at most", reads)
		}
		warm.gc()
		w.check(f.tip)
	})
}

// pushManyObjects adds a pack that is mostly index.
func (s *server) pushManyObjects(branch string, from git.ID) git.ID {
	all := change{id: from}
	for i := range 10_000 {
		file := object{kind: git.TypeBlob, body: slices.Concat([]byte(branch), from.Bytes(), blob(i, 4).body)}
		c := adding(file, slices.DeleteFunc([]git.ID{all.id}, git.ID.IsZero)...)
		all = change{id: c.id, objects: append(all.objects, c.objects...)}
	}
	s.push(branch, from, all)
	s.copyIntoOnePack()
	return all.id
}

func TestCloneLoadsNoIndexOfOtherRefs(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushManyObjects("main", git.ID{})
		s.pushManyObjects("old", git.ID{})
		other := s.state().Packs[1].Link.Key
		cold := w.start()
		reads := cold.requestsOf(func(call buckettest.Call) bool { return call.Key == other }, func() {
			cold.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
				must(0, upload.WritePack(w.Context(), io.Discard, snap.Objects(w.Context()), nil, []git.ID{main}))
			})
		})
		if reads > 1 {
			t.Errorf("the other branch's pack was read %d times, want only its tail", reads)
		}
	})
}

// If they pinned more, the commit graph would find no room, and a clone would compare every tree.
func TestIndexesThatAreLoadedTogetherKeepToTheirShare(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, tip := w.start(), git.ID{}
		for range 6 {
			tip = s.pushManyObjects("main", tip)
		}
		cold, disk := w.startWithCache(12 << 20)
		cold.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(10 * time.Millisecond)
			return apply()
		})
		cold.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			// The newest pack's index is pinned whatever the others have taken, so it goes first.
			objects := must(snap.Objects(w.Context()).Opened())
			must(0, objects.LoadIndexes(objects.Files()[len(objects.Files())-1:]))
			must(objects.Complete())
			if pinned := disk.PinnedUsage(); pinned == 0 || pinned > disk.Room()/3 {
				t.Errorf("%d of the cache's %d bytes are pinned, want about a quarter", pinned, disk.Room())
			}
		})
	})
}

func TestSearchForCopiesWaitsForFewBlocks(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		// The client's folders lie far apart, and the new file is large enough to pay for reading them all.
		const folders = 400
		var c change
		var pairs [][]object
		root, wanted := object{kind: git.TypeTree}, blob(0, 100<<10)
		for i := range folders {
			file := blob(1+i, 120<<10)
			tree := object{kind: git.TypeTree, body: git.TreeEntry{Mode: git.ModeFile, Name: []byte("file"), ID: file.id()}.Append(hashtest.Hash, nil)}
			root.body = git.TreeEntry{Mode: git.ModeTree, Name: fmt.Appendf(nil, "%04d", i), ID: tree.id()}.Append(hashtest.Hash, root.body)
			pairs = append(pairs, []object{tree, file})
		}
		for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(folders) {
			c.objects = append(c.objects, pairs[i]...)
		}
		commitOf := func(tree object, parents string) object {
			return object{kind: git.TypeCommit, body: fmt.Appendf(nil, "tree %v\n%sauthor A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n", tree.id(), parents)}
		}
		next := object{kind: git.TypeTree, body: git.TreeEntry{Mode: git.ModeFile, Name: []byte("new"), ID: wanted.id()}.Append(hashtest.Hash, slices.Clone(root.body))}
		had := commitOf(root, "")
		tip := commitOf(next, fmt.Sprintf("parent %v\n", had.id()))
		c.id, c.objects = tip.id(), append(c.objects, root, next, had, tip, wanted)
		w.start().push("main", git.ID{}, c)

		cold, _ := w.startWithCache(8 << 20)
		cold.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			ctx := w.Context()
			objects := snap.WithShortcut(ctx, snap.Objects(ctx))
			span := history.Span{Wants: []git.ID{tip.id()}, Haves: []git.ID{had.id()}}
			reads := cold.requestsOf(readsAPack, func() {
				must(0, packer.Write(ctx, io.Discard, packer.Spec{Objects: objects, Graph: history.NewGraph(ctx, objects, nil), Span: span, Thin: true}))
			})
			if reads > 16 {
				t.Errorf("a file of 100 KB cost %d reads", reads)
			}
			if waits := objects.Waits(); waits == 0 || waits > 40 {
				t.Errorf("the fetch waited for %d blocks, want a few dozen at most", waits)
			}
		})
	})
}
