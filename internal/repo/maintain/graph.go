package maintain

import (
	"context"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A clone has to compare the trees of every commit whose pack has no graph, before its first byte. So each repack gives its
// outputs one, from those of its inputs. That leaves large pushes, folds that were in a hurry, and the packs of older formats.

const (
	// A pack is copied only to give it a graph if it has minGraphedObjects, or once the pushes have stopped minQuietGraphedObjects.
	minGraphedObjects      = derive.MinGraphObjects
	minQuietGraphedObjects = 256
	// A fork's copy of a borrowed pack takes room, so it is made only by a gc, and if it saves each clone seconds.
	minBorrowedGraphedObjects = 1 << 17
	// maxGraphsAtOnce bounds the memory of making them. One processor adds about 5,000 commits a second.
	maxGraphsAtOnce = 4
)

// addGraphs gives the drafts their graphs. They must have been verified, since it reads their objects.
func (w *rewriter) addGraphs() error {
	inputsHaveOne := slices.ContainsFunc(w.replaced, (*pack.File).HasGraph)
	if w.Replica.Format() < wal.Format9 || (w.hurried && !inputsHaveOne) {
		return nil
	}
	if w.isFold {
		// It has only its budget, and a checkpoint is waiting. A merge makes up for what it leaves.
		if err := w.addGraph(w.ctx, w.source.Metered(w.budget), w.drafts); err != nil && w.ctx.Err() == nil {
			w.Log.Info("a fold's pack gets no commit graph for now", "repo", w.Repo, "error", err)
		}
		return w.ctx.Err()
	}
	objects := w.source
	if w.reached != nil {
		objects = w.reached
	}
	return w.InParallel(w.ctx, len(w.drafts), func(ctx context.Context, i int) error {
		d := w.drafts[i : i+1]
		return w.addGraph(ctx, objects.PreferringFiles(slices.Concat([]*pack.File{d[0].file}, objects.PreferredFiles())), d)
	})
}

func (w *rewriter) addGraph(ctx context.Context, objects *pack.Set, drafts []draft) error {
	// Forward deltas are made beside other work on the bodies, or for a pack that will last. They are not worth a fold's time.
	readsTrees := !w.copies || !slices.ContainsFunc(w.replaced, (*pack.File).HasGraph)
	for i, d := range drafts {
		if d.largeBlobs || d.file.HasGraph() {
			continue
		}
		spec := packer.GraphSpec{Pack: d.file, Objects: objects, From: w.replaced}
		spec.Forward = !w.isFold && d.file.Len() >= derive.MinGraphObjects && (readsTrees || d.Len() >= w.largeBytes())
		var bare io.ReaderAt = d.Spool
		if !w.isFold { // That goes on without a graph, if it must.
			bare = d.Draining()
		}
		content, file, err := packer.AttachGraph(ctx, w.space, bare, spec)
		if err != nil {
			return blame(err)
		}
		drafts[i].Spool = content
		drafts[i].file = file
	}
	return nil
}

// graphFirst is addMissingGraphs for a large repository, before other work on its packs. That can take hours.
func (j *job) graphFirst(ctx context.Context) {
	if _, s := j.Replica.Latest(); s != nil && sum(sizes(withoutLargeBlobPacks(s.Packs))) >= j.largeBytes() {
		_ = j.addMissingGraphs(ctx, false) // It is tried again afterwards.
	}
}

// largeBytes is largePackBytes, except in tests.
func (e *env) largeBytes() int64 { return max(e.stagedPackBytes/(maxPackBytes/largePackBytes), 1) }

// addMissingGraphs replaces each pack that deserves a graph, and has none, with a copy that has.
// It leaves what is pushed meanwhile, since packs can come faster than that and other work is waiting.
func (j *job) addMissingGraphs(ctx context.Context, quiet bool) (err error) {
	var known []string
	for more := j.Replica.Format() >= wal.Format9; more && err == nil; {
		err = j.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) error {
			more = false
			if known == nil {
				known = wal.PackNames(snap.Mergeable())
			}
			lacking, err := j.lackingGraphs(ctx, snap, quiet)
			if err != nil {
				return err
			}
			plan := func(taken []bool) (copies []*repack) {
				for _, i := range lacking {
					if !taken[i] && len(copies) < min(j.Width(), maxGraphsAtOnce) && slices.Contains(known, snap.Packs[i].Link.Name()) {
						copies = append(copies, &repack{inputs: snap.Packs[i : i+1]})
					}
				}
				return copies
			}
			return j.withClaim(snap.State, plan, func(copies []*repack) error {
				more = true
				var walked []int64
				for _, r := range copies {
					walked = append(walked, r.inputs[0].Link.Size)
				}
				return j.InParallelWithin(ctx, j.BytesAtOnce(), walked, func(ctx context.Context, i int) error {
					return j.copyWithGraph(ctx, snap, copies[i])
				})
			})
		})
	}
	return err
}

// lackingGraphs returns where the list has the packs that are worth copying for a graph.
func (j *job) lackingGraphs(ctx context.Context, snap *replica.Snapshot, quiet bool) (lacking []int, _ error) {
	if snap.Life != wal.Alive {
		return nil, nil
	}
	packs, sealed := snap.Mergeable(), snap.SealedPacks()
	files, err := snap.Files(ctx, packs)
	if err != nil || jobs.CountObjects(files) < derive.MinGraphObjects {
		return nil, err
	}
	for i, p := range packs {
		objects := files[i].Len()
		switch {
		case p.LargeBlobs, p.Condemned, files[i].HasGraph(), objects < minQuietGraphedObjects, !j.hasRoomFor(p.Link.Size):
		case i < sealed && files[i].GraphBytes() > 0: // Its graph is damaged, and a copy would be no segment.
		case !quiet && objects < minGraphedObjects:
		case j.fast && p.Link.Size < largePackBytes: // It is merged within a minute or two.
		case isLent(snap.State, p) && (j.Unasked || objects < minBorrowedGraphedObjects):
		default:
			lacking = append(lacking, i)
		}
	}
	return lacking, nil
}

// isLent reports whether a pack is another repository's, and not that of an earlier name.
func isLent(s *wal.State, p *wal.Pack) bool {
	isFork := func(a wal.Ancestor) bool { return !a.Undeleted }
	return borrowed(s, p) && slices.ContainsFunc(s.Descent.Ancestors, isFork)
}

func (j *job) copyWithGraph(ctx context.Context, snap *replica.Snapshot, r *repack) error {
	input := r.inputs[0]
	files, err := snap.Files(ctx, snap.Packs[:slices.Index(snap.Packs, input)+1])
	if err != nil {
		return err
	}
	own := files[len(files)-1:]
	w := copierOf(ctx, j, snap.State, r, own)
	w.hurried = false
	w.postponed = input.Verbatim || !input.Repacked
	w.reverse = input.Reversed
	w.reached = j.WithBases(ctx, w.space, j.NewSource(files), own, git.TypeTree)
	return w.merge()
}
