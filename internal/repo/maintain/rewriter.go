package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// maxSharedBodyBytes keeps a fold of large objects from flushing the cache that requests use.
	maxSharedBodyBytes = 1 << 20

	// A checkpoint waits for its fold, and many folds run at once. So a fold has less spare work than
	// other repacks, and holds more than maxFoldHeldBytes only with the server's one turn for that.
	spareFoldWorkBytes = 32 << 20
	maxFoldHeldBytes   = 12 << 20

	// The budget for boundlessBytes never runs out.
	boundlessBytes = 1 << 50
)

// A rewriter makes the drafts of one repack, for a fold, a merge or a collection. It is the only
// way to make one, and it verifies each. It is used once, to merge or to collect.
//
// It searches for deltas within a budget. Beyond that it starts again and only copies, so
// what it reads and writes is always in proportion to the stored bytes.
type rewriter struct {
	*repack
	*job
	method
	ctx context.Context
	// snap is nil for one that only copies.
	snap  *replica.Snapshot
	space *scratch.Space
	// source reads all the packs. Before is the live ones that precede the inputs.
	source, before *pack.Set
	// reached, unless nil, reads all that the inputs reach, where source has only those.
	reached *pack.Set
	budget  *rewrite.Budget
	// replaced is the inputs that are written again, and later the packs after the inputs.
	replaced, later []*pack.File
	searched        map[*pack.File]bool
	isFold, hasTurn bool
	// drafted, unless nil, is called before the drafts are uploaded. It reports false if that is too late.
	drafted func() bool
	// hurried says that it makes no graph unless an input has one.
	hurried bool
	// largeBlobPackBytes is the size from which large blobs get a pack of their own.
	largeBlobPackBytes int64
	// roomParts is what it has claimed of the room for drafts.
	roomParts int64
}

// A method is how the next draft is made.
type method struct {
	// copies says that entries are copied as they are.
	copies bool
	// postponed says that nobody has tried to search them, which a later merge will.
	postponed bool
	// losesBases says that it copies a selection without the garbage on which that rests.
	losesBases bool
	// reverse says that the newest versions are whole.
	reverse bool
}

func newRewriter(ctx context.Context, j *job, snap *replica.Snapshot, r *repack) (*rewriter, error) {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return nil, err
	}
	return rewriterOf(ctx, j, snap, j.NewSource(files), r), nil
}

// rewriterOf is given a source that has the files of all the state's packs.
func rewriterOf(ctx context.Context, j *job, snap *replica.Snapshot, source *pack.Set, r *repack) *rewriter {
	s := snap.State
	start, files := slices.Index(s.Packs, r.inputs[0]), source.Files()
	end := start + len(r.inputs)
	r.base = s
	w := &rewriter{
		repack: r, job: j, ctx: ctx, snap: snap, space: j.NewSpace(), source: source, later: files[end:],
		method: method{reverse: reverses(s.Packs[:start])}, searched: map[*pack.File]bool{}, largeBlobPackBytes: j.limits.largeBlobPackBytes,
	}
	var before []*pack.File
	var stored int64
	for i, p := range s.Packs[:end] {
		switch {
		case i >= start && (!p.LargeBlobs || !r.keepLargeBlobs):
			w.replaced = append(w.replaced, files[i])
			w.searched[files[i]] = p.Repacked && !p.Verbatim
			stored += p.Link.Size
		case !p.Condemned:
			before = append(before, files[i])
		}
	}
	w.before = pack.NewSet(nil, before...)
	w.budget = j.config.NewBudget(stored, rewrite.AmpleWorkBytes)
	return w
}

// copierOf returns a rewriter that only copies, and so needs no files but those of the packs that it rewrites.
func copierOf(ctx context.Context, j *job, s *wal.State, r *repack, files []*pack.File) *rewriter {
	r.base = s
	return &rewriter{
		repack: r, job: j, ctx: ctx, space: j.NewSpace(), source: pack.NewSet(nil, files...), replaced: files,
		method: method{copies: true, postponed: true}, hurried: true,
		budget: j.config.NewBudget(sum(sizes(r.inputs)), spareFoldWorkBytes), largeBlobPackBytes: j.limits.largeBlobPackBytes,
	}
}

// forFold gives the rewriter a fold's budget, and the server's cache: a fold reads what pushes
// have just read, and what the next ones will rest on.
func (w *rewriter) forFold(shared *pack.Cache) {
	w.source = w.source.Through(shared.UpTo(maxSharedBodyBytes))
	w.budget = w.config.NewBudget(sum(sizes(w.inputs)), spareFoldWorkBytes)
	w.budget.MayHold = w.foldMayHold
	w.isFold = true
}

func (w *rewriter) foldMayHold(bytes int64) bool {
	if bytes <= maxFoldHeldBytes {
		return true
	}
	w.hasTurn = w.hasTurn || w.largeFold.TryLock()
	return w.hasTurn
}

func (w *rewriter) close() {
	w.space.Close()
	w.draftRoom.Release(w.roomParts)
	if w.hasTurn {
		w.largeFold.Unlock()
	}
}

// merge replaces the inputs with all their objects.
func (w *rewriter) merge() (err error) {
	defer w.close()
	if !w.inputs[0].Loose() { // Pushes wait for a fold.
		if err := w.awaitRoom(sum(sizes(w.rewritten()))); err != nil {
			return err
		}
	}
	w.Progressf("Merging %d packs of %d objects", len(w.replaced), jobs.CountObjects(w.replaced))
	w.later = firstFiles(w.later, w.stagedPackBytes)
	if !w.copies {
		source := w.source
		if !w.config.OwnMachine {
			w.source = source.For(cost.With(w.ctx, w.budget), nil)
		}
		if err = w.write(rewrite.All(w.replaced)); w.startsAgain(err) && w.isFold {
			w.largeBlobPackBytes = math.MaxInt64 // Set apart by a copy, they would never be searched.
		}
		w.source = source
	}
	if w.copies {
		w.before, w.later = nil, nil // A copy of every entry needs neither.
		w.exact = true
		forms, count := rewrite.All(w.replaced)
		if w.fast && w.inputs[0].Loose() {
			forms = bulkFirst(forms)
		}
		err = w.write(forms, count)
	}
	if err != nil {
		return err
	}
	return w.publish()
}

// firstFiles returns the files that begin within so many bytes. A merge's output is verified to have every object of its inputs, so
// its check of the later packs is a second one. Were it of them all, the merges after an import would read the square of its size.
func firstFiles(files []*pack.File, bytes int64) []*pack.File {
	n := 0
	for ; n < len(files) && bytes > 0; n++ {
		bytes -= files[n].Size()
	}
	return files[:n]
}

// startsAgain reports whether err means that a search was too costly, and if so discards its drafts.
func (w *rewriter) startsAgain(err error) bool {
	if !errors.Is(err, rewrite.ErrCostly) {
		return false
	}
	w.config.Log.Info("a repack is too costly to search for deltas, and only copies", "repo", w.Repo, "task", w.Task, "bytes", sum(sizes(w.inputs)))
	w.drafts, w.copies = nil, true
	return true
}

func (w *rewriter) jobFor(forms iter.Seq2[pack.Object, error], count int) rewrite.Job {
	return rewrite.Job{
		Forms: forms, Count: count, Source: w.source, Before: w.preceding(), Searched: w.searched,
		Budget: w.budget, Verbatim: w.copies, LosesBases: w.losesBases,
	}
}

// preceding returns the live packs that precede the next draft, if they are known.
func (w *rewriter) preceding() *pack.Set {
	set := w.before
	for i := 0; set != nil && i < len(w.drafts); i++ {
		set = set.With(w.drafts[i].file)
	}
	return set
}

// write adds a draft of some objects, or two if their large blobs deserve a pack of their own.
func (w *rewriter) write(forms iter.Seq2[pack.Object, error], count int) error {
	tip, _, err := w.base.Refs.Get(w.base.DefaultBranch)
	if err != nil {
		return err
	}
	w.reverse = w.reverse && !tip.ID.IsZero()
	job := w.jobFor(forms, count)
	job.Tip, job.Reverse = tip.ID, w.reverse
	return w.addChecked(job)
}

// addChecked adds the verified pack of a job, or two as add does.
func (w *rewriter) addChecked(job rewrite.Job) error {
	all, err := w.produce(func(out io.Writer, work *scratch.Space) error { return job.Write(w.ctx, out, work) })
	if err != nil {
		return err
	}
	files, err := w.add(all)
	if err != nil {
		return err
	}
	return blame(job.Verify(w.ctx, files...))
}

// add makes a pack the next draft, unless it has enough large blobs and something else. Then it makes two.
func (w *rewriter) add(d draft) (added []*pack.File, err error) {
	large, only, err := largeBlobBytes(d.file)
	if err != nil {
		return nil, err
	}
	if large < w.largeBlobPackBytes || only {
		d.largeBlobs = large >= w.largeBlobPackBytes
		// Only a fold's copy is searched later, or one that never tried. Another would fare no better the next time.
		d.verbatim = w.copies && (w.isFold || w.postponed)
		d.reversed = w.reverse && !d.verbatim
		w.drafts = append(w.drafts, d)
		return []*pack.File{d.file}, err
	}
	for _, chosen := range []func(pack.Object) bool{pack.Object.IsLargeBlob, isOrdinary} {
		part, err := w.produce(func(out io.Writer, work *scratch.Space) error {
			return rewrite.Extract(w.ctx, out, work, d.file, chosen)
		})
		if err != nil {
			return nil, err
		}
		files, err := w.add(part)
		if err != nil {
			return nil, err
		}
		added = append(added, files...)
	}
	d.Discard()
	return added, nil
}

func (w *rewriter) produce(write func(io.Writer, *scratch.Space) error) (d draft, err error) {
	if d.Spool, err = w.space.Produce(write); err == nil {
		d.file, err = pack.Open(d.Bytes())
	}
	return d, err
}

func (w *rewriter) publish() error {
	if len(w.later) > 0 {
		if err := w.verifyLater(); err != nil {
			return blame(err)
		}
	}
	return w.logRepack()
}

// verifyLater checks that every later delta on an object of the inputs has its base without
// them. It also rebuilds those deltas, for as long as the budget lasts.
func (w *rewriter) verifyLater() error {
	replaced, before := pack.NewSet(nil, w.replaced...), w.preceding()
	for i, p := range w.base.Packs[:slices.Index(w.base.Packs, w.inputs[0])] {
		if p.Condemned { // The rescue will keep what the later packs need of it.
			before = before.With(w.source.Files()[i])
		}
	}
	wasReplaced := func(base git.ID) (bool, error) {
		if _, ok, err := replaced.Find(base); !ok {
			return false, err
		}
		if _, kept, err := before.Find(base); !kept {
			return false, cmp.Or(err, fmt.Errorf("%w: a later pack rests on %v, which it lacks", pack.ErrUnsound, base))
		}
		return true, nil
	}
	// Each goroutine takes a run of about a large pack's size. Prefixes has the packs before each run.
	var runs [][]*pack.File
	var prefixes []*pack.Set
	for rest := w.later; len(rest) > 0; {
		n := 0
		for bytes := int64(0); n < len(rest) && bytes < w.largeBytes(); n++ {
			bytes += rest[n].Size()
		}
		runs, prefixes = append(runs, rest[:n]), append(prefixes, before)
		before, rest = before.With(rest[:n]...), rest[n:]
	}
	if w.isFold && len(runs) > 1 { // Its budget lends memory to one goroutine.
		runs = [][]*pack.File{w.later}
	}
	budgets := w.budget.Split(len(runs))
	return w.InParallel(w.ctx, len(runs), func(ctx context.Context, i int) error {
		prefix := prefixes[i]
		for _, f := range runs[i] {
			if err := w.source.Metered(budgets[i]).Verify(ctx, prefix, f, wasReplaced); err != nil && !errors.Is(err, rewrite.ErrCostly) {
				return err
			}
			prefix = prefix.With(f)
		}
		return nil
	})
}

func blame(err error) error {
	if err != nil {
		err = fmt.Errorf("verify a rewritten pack, which is discarded: %w", err)
	}
	return err
}
