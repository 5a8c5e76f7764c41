package maintain

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/replica"
)

// pushImported leaves packs as a fast import does: commits, trees and files lie mixed, and each tree is a delta on its last version.
func (w *world) pushImported(packs, commitsPerPack int) (tip git.ID) {
	s, random := w.start(), rand.New(rand.NewPCG(1, 0))
	// Node n has the nodes from width*n+1 on under it. Those after the trees are files.
	const width, trees = 4, 1 + 4 + 16 + 64 + 256
	nodes := make([]*object, width*trees+1)
	for p := range packs {
		all := change{id: tip}
		for i := range commitsPerPack {
			n := trees + random.IntN(len(nodes)-trees)
			nodes[n] = new(blob(p*commitsPerPack+i, minBulkBytes*3/4))
			for all.objects = append(all.objects, *nodes[n]); n > 0; all.objects = append(all.objects, *nodes[n]) {
				n = (n - 1) / width
				nodes[n] = treeOver(nodes[width*n+1:][:width], nodes[n])
			}
			body := fmt.Appendf(nil, "tree %v\n", nodes[0].id())
			if !all.id.IsZero() {
				body = fmt.Appendf(body, "parent %v\n", all.id)
			}
			c := object{kind: git.TypeCommit, body: append(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n"...)}
			c.body = append(c.body, bytes.Repeat([]byte("more\n"), 800)...) // So that a pack has many blocks.
			all = change{id: c.id(), objects: append(all.objects, c)}
		}
		tip = s.push("main", tip, all)
		inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			j.fast = true
			return merger{j}.fold(ctx, snap)
		})(s)
	}
	return tip
}

func treeOver(entries []*object, base *object) *object {
	tree := &object{kind: git.TypeTree, base: base}
	for i, e := range entries {
		if e != nil {
			mode := map[git.Type]git.Mode{git.TypeBlob: git.ModeFile, git.TypeTree: git.ModeTree}[e.kind]
			tree.body = git.TreeEntry{Mode: mode, Name: fmt.Append(nil, i), ID: e.id()}.Append(hashtest.Hash, tree.body)
		}
	}
	return tree
}

// The cache takes about two of the packs, as a real one does of full ones.
func TestStepsOfUpkeepReadInProportionToPacksThatOutgrowTheCache(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		tip := w.pushImported(6, 1000)
		for _, step := range []struct {
			name       string
			cacheBytes int64
			maxTimes   float64
			work       func(*server)
		}{
			{"a scan with a smaller cache", 4 << 20, 1.3, inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
				for _, f := range must(snap.Files(ctx, snap.Packs)) {
					must(0, f.Open(ctx))
					for at := int64(0); at < f.Size()-f.IndexBytes(); at += pack.BlockBytes {
						must(0, f.Source().ReadAt(ctx, make([]byte, 1), at))
						synctest.Wait() // The reader is slower than the store.
					}
				}
				return nil
			})},
			{"marking", 16 << 20, 8, inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
				_, err := collector{job: j}.survey(ctx, snap, 0, snap.Position)
				return err
			})},
			{"verify", 16 << 20, 12, func(s *server) { must(s.Verify(s.Context(), s.repo, func(string) {})) }},
			{"the graph", 16 << 20, 12, inOneStep(func(ctx context.Context, j *job, _ *replica.Snapshot) error {
				return j.addMissingGraphs(ctx, true)
			})},
		} {
			times := w.readings(step.cacheBytes, func(s *server) {
				s.jobs.MemoryBytes = 64 << 20
				s.jobs.Processors = 8
				s.stagedPackBytes = 16 << 20
				step.work(s)
			})
			if times > step.maxTimes {
				t.Errorf("%s read the packs %.1f times over; want at most %v", step.name, times, step.maxTimes)
			}
		}
		w.check(tip)
	})
}

// Each pack's chains of deltas reach all the older packs, so each makes a pass over those.
func TestGraphReadsInProportionToPacksWhoseChainsReachFar(t *testing.T) {
	t.Parallel()
	var times float64
	inWorld(t, func(w *world) {
		w.pushImported(12, 1000)
		times = w.readings(16<<20, inOneStep(func(ctx context.Context, j *job, _ *replica.Snapshot) error {
			return j.addMissingGraphs(ctx, true)
		}))
	})
	knownbug.ShowsIf(t, "gc-outgrows-its-loan", times > 8, fmt.Sprintf("the graph read the packs %.1f times over", times))
}
