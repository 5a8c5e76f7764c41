package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// chain returns so many commits after parent, as one push. Each has three objects.
func chain(parent git.ID, commits, fileBytes int) (all change) {
	all.id = parent
	for i := range commits {
		file := blob(i, fileBytes).edited(fmt.Sprint(parent))
		file.base = nil
		c := adding(file, slices.DeleteFunc([]git.ID{all.id}, git.ID.IsZero)...)
		all = change{id: c.id, objects: append(all.objects, c.objects...)}
	}
	return all
}

// graphed says which of the packs have a graph.
func (s *server) graphed() (has []bool) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		for _, f := range must(snap.Files(s.Context(), snap.Packs)) {
			has = append(has, f.HasGraph())
		}
	})
	return has
}

// checkCovered fails unless every pack has a graph.
func (s *server) checkCovered() {
	s.Helper()
	if has := s.graphed(); slices.Contains(has, false) {
		s.Fatalf("the packs have graphs: %v; want all to", has)
	}
}

func (s *server) addMissingGraphs() {
	s.runJob(func(ctx context.Context, j *job) error { return j.derive(ctx, true) })
}

// cloneAndWait reads as a full clone does, and gives upkeep its time.
func (s *server) cloneAndWait(tip git.ID) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		must(0, upload.WritePack(s.Context(), io.Discard, snap.Objects(s.Context()), snap.NoteLongRead, []git.ID{tip}))
	})
	time.Sleep(time.Minute)
}

// inflatedByClone returns the bytes of the objects that a full clone has to read.
func (s *server) inflatedByClone(tip git.ID) (bytes int64) {
	s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
		must(0, upload.WritePack(s.Context(), io.Discard, snap.Objects(s.Context()).Counting(&bytes), nil, []git.ID{tip}))
	})
	return bytes
}

func TestEveryRepackLeavesGraphsThatSpareACloneAllTrees(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		check := func(after string) {
			t.Helper()
			if bytes := s.inflatedByClone(main); bytes > 0 {
				t.Errorf("after %s a clone reads %d bytes of objects; want none", after, bytes)
			}
			s.checkCovered()
			w.check(main)
		}
		for range 4 {
			main = s.push("main", main, chain(main, 20, 10))
			s.push("topic", git.ID{}, chain(main, 1, 11))
			s.push("topic", must2(s.state().Refs.Get("refs/heads/topic")).ID, change{})
			s.fold()
		}
		check("folds")
		for _, fast := range []bool{true, false} {
			inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
				j.fast = fast
				return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs[:2]})
			})(s)
			check("a merge")
		}
		w.outliveRetention()
		s.gc()
		check("a collection")
	})
}

func must2[T any](value T, _ bool, err error) T { return must(value, err) }

func TestAMergeReadsNoTreeForItsGraph(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		for range 3 {
			main = s.push("main", main, chain(main, 20, 10))
			s.fold()
		}
		inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			r := &repack{inputs: snap.Packs[1:]}
			merge, bytes := copierOf(ctx, j, snap.State, r, must(snap.Files(ctx, r.inputs))), new(int64)
			merge.reached = snap.Objects(ctx).Counting(bytes)
			err := merge.merge()
			if *bytes > 0 {
				t.Errorf("it read %d bytes of objects", *bytes)
			}
			return err
		})(s)
		s.checkCovered()
		w.check(main)
	})
}

func TestAFoldInAHurryLeavesItsGraphToAMerge(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, chain(git.ID{}, 20, 10))
		s.fold()
		main = s.push("main", main, chain(main, 20, 10))
		s.copyIntoOnePack()
		if has := s.graphed(); !slices.Equal(has, []bool{true, false}) {
			t.Fatalf("the packs have graphs: %v; want only the first to", has)
		}
		inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			j.fast = true
			return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs})
		})(s)
		s.checkCovered()
		w.check(main)
	})
}

func TestGraphsWaitForTheLevelAndThenReplaceTheLayers(t *testing.T) {
	t.Parallel()
	inWorldAt(t, wal.Format8, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, chain(git.ID{}, derive.MinGraphObjects/3+1, 10))
		s.fold()
		s.runJob(func(ctx context.Context, j *job) error {
			return derive.Publish(ctx, j.Job, s.state(), nil, wal.Derived{Kind: wal.KindGraph}, scratch.SpoolOf(make([]byte, 4)))
		})
		s.addMissingGraphs()
		before := s.state()
		if s.graphed()[0] || len(before.DerivedOf(wal.KindGraph)) != 1 {
			t.Fatal("at level 8 the pack has a graph, or the layer is gone; servers of the last release need both as they were")
		}
		w.check(main)
		must(0, w.level.Raise(w.Context(), wal.Format9))
		must(0, w.level.CatchUp(w.Context()))
		s.addMissingGraphs()
		s.checkCovered()
		was, is := before.Packs[0], s.state().Packs[0]
		if is.Reversed != was.Reversed || is.Verbatim != was.Verbatim || is.Newest != was.Newest || len(s.state().DerivedOf(wal.KindGraph)) > 0 {
			t.Errorf("%+v has become %+v, with the files %v; want it described as before, and no layer", was, is, s.state().Derived)
		}
		w.check(main)
	})
}

func TestAddingGraphsEndsThoughPacksKeepComing(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		main := w.pushUnprepared()
		s, other := w.start(), w.start()
		var (
			mu     sync.Mutex
			copies int
		)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindPack && mu.TryLock() {
				defer mu.Unlock()
				copies++
				if copies < 5 {
					main = other.push("main", main, chain(main, minQuietGraphedObjects/3+1, 10))
					other.copyIntoOnePack()
				}
			}
			return apply()
		})
		s.addMissingGraphs()
		if has := s.graphed(); !has[0] || !has[1] || slices.Contains(has[2:], true) || len(has) == 2 {
			t.Errorf("the packs have graphs: %v; want only the two that were there at first to", has)
		}
		w.check(main)
	})
}

func TestACloneHasAMissingGraphMade(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		main := w.pushUnprepared()
		s := w.startTending()
		s.cloneAndWait(main)
		s.checkCovered()
	})
}

func TestALargeRepositoryGetsItsGraphsBeforeAnyMerge(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		for range 2 {
			main = s.push("main", main, chain(main, minGraphedObjects/3+1, 1024))
			s.copyIntoOnePack()
		}
		s.stagedPackBytes = 16 << 20
		s.runJob(func(ctx context.Context, j *job) error {
			j.graphFirst(ctx)
			return nil
		})
		if has := s.graphed(); !slices.Equal(has, []bool{true, true}) {
			t.Errorf("the packs have graphs: %v; want both to", has)
		}
	})
}

func TestNoPackIsCopiedForAGraphThatWouldNotPay(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		commits int
		become  func(*server) *server
		copied  bool
	}{
		"a small repository":   {derive.MinGraphObjects/3 - 1, func(s *server) *server { return s }, false},
		"a fork":               {derive.MinGraphObjects/3 + 1, func(s *server) *server { return s.fork("acme/fork") }, false},
		"a renamed repository": {derive.MinGraphObjects/3 + 1, func(s *server) *server { return s.rename("acme/renamed") }, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				s.push("main", git.ID{}, chain(git.ID{}, story.commits, 10))
				s.copyIntoOnePack()
				s = story.become(s)
				s.addMissingGraphs()
				if copied := s.graphed()[0]; copied != story.copied {
					t.Errorf("copied is %v", copied)
				}
			})
		})
	}
}

func TestAForkHasItsParentsGraphs(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, chain(git.ID{}, 20, 10))
		s.fold()
		fork := s.fork("acme/fork")
		s.push("main", main, chain(main, 20, 10))
		w.outliveRetention()
		s.gc()
		if bytes := w.start().on(fork.repo).inflatedByClone(main); bytes > 0 {
			t.Errorf("a clone of the fork reads %d bytes of objects; want none", bytes)
		}
	})
}

func TestVerifyFindsAGraphThatIsWrong(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		first := adding(blob(1, 100))
		s.push("main", git.ID{}, first)
		inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			files := must(snap.Files(ctx, snap.Packs))
			var section, content bytes.Buffer
			wrong := graph.NewWriter(ctx, &section, files[0])
			tree := must(git.ParseCommit(must(snap.Objects(ctx).Body(must2(files[0].Find(first.id)))))).Tree
			must(wrong.Add(&graph.Entry{Row: must2(files[0].Find(first.id)).Row, Target: tree, Time: 1, Listed: true}, nil))
			must(wrong.Close())
			must(0, files[0].WriteWithGraph(&content, bytes.NewReader(files[0].Bytes()), scratch.SpoolOf(section.Bytes()).Reader()))
			r := copierOf(ctx, j, snap.State, &repack{inputs: snap.Packs}, files)
			defer r.close()
			r.drafts = []draft{{Spool: scratch.SpoolOf(content.Bytes()), file: must(pack.Open(content.Bytes()))}}
			return r.logRepack()
		})(s)
		if _, err := s.Verify(w.Context(), testRepo, func(string) {}); !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), "changes") {
			t.Fatalf("verify gave %v, want it to report the commit's changes", err)
		}
	})
}

// The graph names so many objects of another pack that it has blocks of its own.
func TestCollectionGoesRoundAGraphThatIsDamagedInTheBucket(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s, garbage := w.start(), blob(1, 100)
		var files []object
		for i := range 40000 {
			files = append(files, blob(2+i, 4))
		}
		main := s.push("main", git.ID{}, holding(files))
		s.delete("old", s.push("old", git.ID{}, adding(garbage)))
		s.fold()
		other := holding(files[1:])
		other.objects = other.objects[:2]
		s.push("other", git.ID{}, other)
		s.fold()
		from := w.backUp()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			link, f := snap.Packs[1].Link, must(snap.Files(w.Context(), snap.Packs))[1]
			if f.GraphBytes() < 3*pack.BlockBytes {
				t.Fatalf("the graph has only %d bytes", f.GraphBytes())
			}
			data := bytes.Clone(must(bucket.Read(w.Context(), w.bucket, link)))
			data[f.Size()-f.GraphBytes()/2] ^= 1
			must(bucket.Write(w.Context(), w.bucket, link.Key, data))
		})
		w.outliveRetention()
		if _, err := w.start().GC(w.Context(), testRepo, Options{}, nil); !errors.Is(err, bucket.ErrMismatch) || len(w.keysWithPartOf(garbage)) > 0 {
			t.Errorf("gc gave %v, and left the garbage in %v; want it swept, and then the damage told", err, w.keysWithPartOf(garbage))
		}
		w.start().repair(from)
		w.check(main, other.id)
	})
}
