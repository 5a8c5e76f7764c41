package maintain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
)

// startCold returns a server whose disk takes a fifteenth of the repository, and what it has since read of it.
func (w *world) startCold() (s *server, readBytes func() int64) {
	return w.startColdWith(w.storedBytes() / 15)
}

func (w *world) storedBytes() int64 { return sum(sizes(w.start().state().Packs)) }

func (w *world) startColdWith(cacheBytes int64) (s *server, readBytes func() int64) {
	disk := must(cache.Open(w.TempDir(), cacheBytes))
	disk.Share(2*bucket.BlockBytes, func() int64 { return 0 })
	w.Cleanup(func() { _ = disk.Close() })
	metrics := prometheus.NewRegistry()
	s = w.startWith(func(_ *server, c *replica.Config) {
		c.Cache = disk
		c.Metrics = metrics
	})
	s.jobs.MemoryBytes = 8 << 20
	return s, func() (total int64) {
		synctest.Wait()
		for _, family := range must(metrics.Gather()) {
			if family.GetName() == "kedge_replica_range_read_bytes_total" {
				total += int64(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
		return total
	}
}

// A folder makes commits of many files, whose trees are each a delta on the last.
type folder struct {
	files []object
	tree  *object
	tip   git.ID
}

// commit adds to a push the commit that has a new version of some files.
func (f *folder) commit(to *change, changed ...int) {
	tree := object{kind: git.TypeTree, base: f.tree}
	for i, file := range f.files {
		tree.body = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%04d", i), ID: file.id()}.Append(hashtest.Hash, tree.body)
	}
	body := fmt.Appendf(nil, "tree %v\n", tree.id())
	if !f.tip.IsZero() {
		body = fmt.Appendf(body, "parent %v\n", f.tip)
	}
	c := object{kind: git.TypeCommit, body: append(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n"...)}
	to.objects = append(to.objects, c, tree)
	for _, i := range changed {
		to.objects = append(to.objects, f.files[i])
	}
	f.tree = &tree
	f.tip = c.id()
	to.id = f.tip
}

// A search goes path by path, and so to and fro among the packs, each of which has one version of every file.
func TestGCOnAColdCacheReadsInProportionAndStillSearches(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		const files, versions = 256, 8
		writer, f := w.start(), folder{files: make([]object, files)}
		for version := range versions {
			var c change
			from, order := f.tip, rand.New(rand.NewPCG(uint64(version), 0)).Perm(files)
			for i := range f.files {
				f.files[i] = blob(i, 4<<10).edited(fmt.Sprint(version))
				f.files[i].base = nil
			}
			f.commit(&c, order...)
			writer.push("main", from, c)
		}
		stored := w.storedBytes()
		s, readBytes := w.startColdWith(stored)
		after := s.gc().PackBytes
		if read := readBytes(); read > 5*stored || after > stored/2 {
			t.Errorf("gc read %d bytes, and left %d of %d; want a few readings, and the versions as deltas", read, after, stored)
		}
		w.check(f.tip)
	})
}

func TestOneObjectCostsNoWholePackOfThoseThatOutgrowTheCache(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		writer, tips := w.start(), []git.ID{{}}
		for range 8 {
			tip := tips[len(tips)-1]
			tips = append(tips, writer.push("main", tip, chain(tip, 128, 32<<10)))
		}
		s, readBytes := w.startCold()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			for _, id := range tips[1:] {
				if _, _, err := snap.Objects(w.Context()).Read(id); err != nil {
					t.Fatal(err)
				}
			}
			if read := readBytes(); read > snap.Bytes()/2 {
				t.Errorf("a commit from each pack cost %d bytes of %d", read, snap.Bytes())
			}
		})
	})
}

func TestCloneWithNoGraphRebuildsEachTreeAboutOnce(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		const files, commits = 200, 400
		s, f := w.start(), folder{}
		var c change
		for i := range files {
			f.files = append(f.files, blob(i, 8))
		}
		f.commit(&c, rand.Perm(files)...)
		for i := range commits {
			f.files[i%files] = blob(files+i, 8)
			f.commit(&c, i%files)
		}
		s.push("main", git.ID{}, c)
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			treeBytes, rebuilt := int64(len(f.tree.body)), int64(0)
			objects := snap.Objects(w.Context()).Through(pack.NewCache(40 * treeBytes)).Counting(&rebuilt)
			must(0, upload.WritePack(w.Context(), io.Discard, objects, nil, []git.ID{f.tip}))
			if times := float64(rebuilt) / float64(commits*treeBytes); times > 2.5 {
				t.Errorf("each tree was read %.1f times; want once as itself, and once as a parent's", times)
			}
		})
	})
}

// pushUnprepared leaves what an import does if its server dies: packs that are to be merged, and no derived file.
func (w *world) pushUnprepared() (tip git.ID) {
	s := w.start()
	for range 2 {
		tip = s.push("main", tip, chain(tip, derive.MinGraphObjects/4, 1024))
		s.runJob(func(ctx context.Context, j *job) error {
			j.fast = true
			return routine{j}.round(ctx)
		})
	}
	return tip
}

func TestCloneWithNoGraphBeginsBeforeItHasReadEveryTree(t *testing.T) {
	t.Parallel()
	var read, stored int64
	inWorld(t, func(w *world) {
		tip := w.pushUnprepared()
		s, readBytes := w.startCold()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			client, answer := io.Pipe()
			client.Close() // The clone ends at its first byte.
			if err := upload.WritePack(w.Context(), answer, snap.Objects(w.Context()), nil, []git.ID{tip}); !errors.Is(err, io.ErrClosedPipe) {
				w.Fatalf("got %v, want the first write to fail", err)
			}
			read = readBytes()
			stored = snap.Bytes()
		})
	})
	knownbug.ShowsIf(t, "full-clone-without-a-graph", read > stored/2, fmt.Sprint(read, " bytes were read first, of ", stored))
}

// rankedSecond is the peers of a server that comes after one which does not answer.
type rankedSecond struct{ replica.Peers }

func (p rankedSecond) Rank(repo string) []cluster.Member {
	return slices.Concat([]cluster.Member{{Name: "first"}}, p.Peers.Rank(repo))
}

func TestACloneOnAnyServerHasAMissingGraphMade(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		tip := w.pushUnprepared()
		alone, _ := w.start().replicas.Peers()
		s := w.startWith(func(s *server, c *replica.Config) {
			c.Peers = rankedSecond{alone}
			c.OnUnprepared = func(repo wal.Repo) { s.OnUnprepared(repo) }
		})
		s.cloneAndWait(tip)
		s.checkCovered()
	})
}
