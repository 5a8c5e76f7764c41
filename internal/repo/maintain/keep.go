package maintain

import (
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
)

// A large pack keeps nearly all its deltas if no more than one part in thinGarbageShare is taken from it.
const thinGarbageShare = 8

// A keeper writes the objects that a collection has selected.
type keeper struct {
	*rewriter
	// parts each make one pack. The first few are logged.
	parts  []part
	logged int
}

type part struct {
	prune.Selection
	method
}

// collect replaces the inputs with the objects that a collection has selected, each selection in packs of its own.
// If their deltas are too costly to make again, it keeps the bases too, though they are garbage.
func (w *rewriter) collect(all prune.Selection, selections ...prune.Selection) error {
	defer w.close()
	if selections == nil {
		selections = append(selections, all)
	}
	k := keeper{rewriter: w, parts: w.planParts(all, selections)}
	err := k.writeParts()
	if errors.Is(err, rewrite.ErrCostly) && w.thorough && w.config.OwnMachine {
		w.Progressf("Making costly deltas again, which may take much time and space")
		w.drafts, w.budget = nil, rewrite.NewBudget(boundlessBytes, 0)
		err = k.writeParts()
	}
	var garbage int
	if w.startsAgain(err) {
		garbage, err = k.writeWithBases(all)
	}
	if err == nil {
		err = w.publish()
	}
	if err == nil {
		w.keptGarbage += garbage
	}
	return err
}

// planParts cuts selections into parts. Each is made by the method that suits most of its bytes.
func (w *rewriter) planParts(all prune.Selection, selections []prune.Selection) (parts []part) {
	for i, selection := range selections {
		for _, objects := range selection.Split(w.stagedPackBytes) {
			isLarge := objects.Bytes() >= w.largeBytes()
			methods := w.methods(all, isLarge)
			best, votes := w.method, map[method]int64{}
			for f, share := range objects.Packs() {
				votes[methods[f]] += share.Bytes()
				if votes[methods[f]] > votes[best] {
					best = methods[f]
				}
			}
			best.isOffDefault = best.copies && isLarge && w.defaultApart && i == len(selections)-1
			parts = append(parts, part{objects, best})
		}
	}
	return parts
}

// methods says how each input's share of a selection is best written, as some of a large part or of a small one.
//
// A search reads all over the inputs, so they must fit in the cache, and takes its parts in turn, since each may rest on the
// one before. So a long run is copied. What needs a search is left to the merges, which take a pack on each processor.
func (w *rewriter) methods(all prune.Selection, isLarge bool) map[*pack.File]method {
	methods, inputs := map[*pack.File]method{}, w.inputs
	isLong := sum(sizes(inputs)) > w.stagedPackBytes
	for f, live := range all.Packs() {
		p := inputs[0]
		inputs = inputs[1:]
		losesLittle := p.LargeBlobs || f.Size()-live.Bytes() <= f.Size()/thinGarbageShare
		switch {
		case isLarge && losesLittle && w.searched[f]:
			methods[f] = method{copies: true, losesBases: true, reverse: p.Reversed}
		case isLong || p.Verbatim:
			methods[f] = method{copies: true, losesBases: true, postponed: true}
		default:
			methods[f] = w.method
		}
	}
	return methods
}

// writeParts makes the drafts of the parts that are not logged.
func (k *keeper) writeParts() (err error) {
	var end int
	for start := k.logged; start < len(k.parts) && err == nil; start = end {
		if k.stage && k.bytes() >= k.largeBytes() {
			if err := k.stageDrafts(); err != nil {
				return err
			}
			k.logged = start
		}
		k.method = k.parts[start].method
		batch := []prune.Selection{k.parts[start].Selection}
		width := min(k.Width(), maxMergesAtOnce)
		for end = start + 1; k.copies && end < min(len(k.parts), start+width) && k.parts[end].method == k.method; end++ {
			batch = append(batch, k.parts[end].Selection)
		}
		if len(batch) > 1 {
			k.Progressf("  packs %d to %d of %d", start+1, end, len(k.parts))
			err = k.copySideBySide(batch, k.budget.Split(len(k.parts))[start:end])
			continue
		}
		if len(k.parts) > 1 {
			k.Progressf("  pack %d of %d", end, len(k.parts))
		}
		err = k.write(batch[0].All(), batch[0].Len())
	}
	return err
}

// stageDrafts logs the drafts so far. That frees their scratch files, and spares their work to whoever has to begin again.
func (w *rewriter) stageDrafts() error {
	if err := w.publish(); err != nil {
		return err
	}
	for _, out := range w.outputs {
		stored, err := w.snap.Unlisted(w.ctx, out, nil)
		if err != nil {
			return err
		}
		w.before = w.before.With(stored.Files()...)
	}
	w.staged = slices.Concat(w.staged, w.outputs)
	w.drafts, w.outputs, w.intended = nil, nil, nil
	w.space.Close()
	w.space = w.NewSpace()
	return nil
}

// writeWithBases copies what is not logged, with the garbage on which that rests, which it counts.
func (k *keeper) writeWithBases(all prune.Selection) (garbage int, _ error) {
	kept, err := prune.WithBases(k.ctx, all, k.before, k.source)
	if err != nil {
		return 0, err
	}
	garbage = kept.Len()
	for _, p := range k.parts[k.logged:] {
		garbage -= p.Len()
	}
	k.Progressf("Keeping %d unreachable objects, since the deltas on them are too costly to make again", garbage)
	k.losesBases, k.isOffDefault = false, false
	k.parts = k.parts[:k.logged]
	for _, objects := range kept.Split(k.stagedPackBytes) {
		k.parts = append(k.parts, part{objects, k.method})
	}
	return garbage, k.writeParts()
}

// copySideBySide is write for each of some parts. Unlike a search, a copy needs to know only which objects the earlier parts have.
func (w *rewriter) copySideBySide(parts []prune.Selection, budgets []*rewrite.Budget) error {
	copies, made := make([]rewrite.Job, len(parts)), make([]draft, len(parts))
	for i, budget := range budgets {
		copies[i] = w.jobFor(parts[i].All(), parts[i].Len())
		copies[i].Budget = budget
		copies[i].Coming = func(id git.ID) (has bool, err error) {
			for k := 0; k < i && !has && err == nil; k++ {
				has, err = parts[k].Has(id)
			}
			return has, err
		}
	}
	err := w.InParallel(w.ctx, len(parts), func(ctx context.Context, i int) (err error) {
		made[i], err = w.produce(func(out io.Writer, work *scratch.Space) error { return copies[i].Write(ctx, out, work) })
		return err
	})
	outputs := make([][]*pack.File, len(parts))
	for i := 0; i < len(parts) && err == nil; i++ {
		copies[i].Before = w.preceding()
		outputs[i], err = w.add(made[i])
	}
	if err != nil {
		return err
	}
	return w.InParallel(w.ctx, len(parts), func(ctx context.Context, i int) error { return blame(copies[i].Verify(ctx, outputs[i]...)) })
}
