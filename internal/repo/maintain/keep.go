package maintain

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A pack keeps nearly all its deltas if no more than one part in thinGarbageShare is taken from it.
	thinGarbageShare = 8
	// To make a delta again takes up to remakeRatio times its object's size: for its chain, and those of the bases that it tries.
	remakeRatio = 16
)

// A keeper writes what a collection keeps of some packs, each object in the place of the pack that had it.
//
// A small collection searches for deltas, since many survivors lose their bases. A search reads all
// over its inputs, and takes its parts in turn. So a large one only copies, side by side.
type keeper struct {
	*rewriter
	list prune.List
	// condemned says which packs of the list are the inputs, though a stage comes before the log says so.
	condemned []bool
	// parts each make one pack. The first few are logged, as stagedFiles.
	parts       []part
	logged      int
	stagedFiles []*pack.File
	// isBoundless says that it may cost anything.
	isBoundless bool
	// remakeBytes is work that each copy may do beyond its usual budget.
	remakeBytes int64
}

// A part is what is kept of the packs from start up to end.
type part struct {
	prune.Selection
	start, end int
}

func (j *job) newKeeper(ctx context.Context, snap *replica.Snapshot, list prune.List, condemned []bool, stage bool) *keeper {
	w := &rewriter{
		repack: &repack{base: snap.State, stage: stage}, job: j, ctx: ctx, snap: snap, space: j.NewSpace(), source: list.Source,
		searched: map[*pack.File]bool{}, largeBlobPackBytes: j.limits.largeBlobPackBytes,
	}
	for n, f := range list.Source.Files() {
		if p := snap.Packs[n]; condemned[n] {
			w.inputs, w.replaced = append(w.inputs, p), append(w.replaced, f)
			w.searched[f] = p.Repacked && !p.Verbatim
			w.copies = w.copies || p.Verbatim
		}
	}
	w.copies = w.copies || sum(sizes(w.inputs)) >= w.largeBytes() || !w.maySearch(snap.State, w.inputs)
	w.losesBases = w.copies
	w.budget = j.config.NewBudget(sum(sizes(w.inputs)), rewrite.AmpleWorkBytes)
	return &keeper{rewriter: w, list: list, condemned: condemned}
}

// keep logs the selected objects of the inputs. If their deltas are too costly to make again, it keeps the bases too, though they are garbage.
func (k *keeper) keep(objects prune.Selection) (garbage int, _ error) {
	if err := k.cut(objects, 0); err != nil {
		return 0, err
	}
	if err := k.awaitRoom(min(objects.Bytes(), 2*k.stagedPackBytes)); err != nil {
		return 0, err
	}
	err := k.writeParts()
	if errors.Is(err, rewrite.ErrCostly) && k.thorough && k.config.OwnMachine {
		k.Progressf("Making costly deltas again, which may take much time and space")
		k.drafts, k.budget, k.isBoundless = nil, rewrite.NewBudget(boundlessBytes, 0), true
		err = k.writeParts()
	}
	if errors.Is(err, rewrite.ErrCostly) {
		err = k.copyByWholeSizes(objects)
	}
	if k.startsAgain(err) {
		garbage, err = k.writeWithBases()
	}
	if err == nil && !k.stage {
		err = blame(prune.CheckRescue(k.ctx, k.list, k.condemned, k.draftsBefore))
	}
	if err == nil && (len(k.drafts) > 0 || !k.stage) {
		err = k.logRepack()
	}
	if err == nil {
		k.keptGarbage += garbage
	}
	return garbage, err
}

// copyByWholeSizes copies what is not logged, on a budget that goes by the sizes that its deltas stand for.
// Upkeep may have made them of whole files, on a budget for those. What they take now would not pay to undo that.
func (k *keeper) copyByWholeSizes(objects prune.Selection) (err error) {
	first := k.parts[k.logged].start
	if k.remakeBytes, err = workToRemake(k.ctx, objects.Slice(first, len(k.base.Packs)).All()); err != nil {
		return err
	}
	if k.remakeBytes <= rewrite.AmpleWorkBytes { // It has had that much.
		return rewrite.ErrCostly
	}
	k.Progressf("Making the deltas again whose bases are dropped")
	k.drafts, k.copies, k.losesBases = nil, true, true
	if err := k.cut(objects, first); err != nil {
		return err
	}
	return k.writeParts()
}

// workToRemake returns enough work to make all the deltas among some objects again.
func workToRemake(ctx context.Context, objects iter.Seq2[pack.Object, error]) (bytes int64, _ error) {
	for o, err := range cost.Each(ctx, objects) {
		if err != nil {
			return 0, err
		}
		if o.Depth > 0 && o.Type == git.TypeBlob {
			bytes += remakeRatio * o.Size
		}
	}
	return bytes, nil
}

// partBytes caps a part, unless one pack's share has more.
func (k *keeper) partBytes() int64 { return min(k.stagedPackBytes, k.draftBytes()) }

// cut replaces the parts that are not logged by some that are not empty, from the first'th pack on.
// None reaches over a pack that stays, since that may need its first objects, and its last that pack.
func (k *keeper) cut(objects prune.Selection, first int) error {
	k.parts = k.parts[:k.logged]
	packs, limitBytes := k.base.Packs, k.partBytes()
	if k.copies {
		limitBytes = min(limitBytes, k.largeBytes())
	}
	var end int
	for start := first; start < len(packs); start = max(end, start+1) {
		var total int64
		for end = start; end < len(packs) && k.condemned[end]; end++ {
			bytes := objects.Slice(end, end+1).Bytes()
			mixesKinds := packs[end].LargeBlobs != packs[start].LargeBlobs
			mustBeOfOneKind := k.copies || packs[start].LargeBlobs // See place.
			if end > start && ((mixesKinds && mustBeOfOneKind) || (total > 0 && bytes > 0 && total+bytes > limitBytes)) {
				break
			}
			total += bytes
		}
		pieces := []prune.Selection{objects.Slice(start, end)}
		if k.copies && total > max(k.cacheBytes()/segmentShare, k.draftBytes()) {
			var err error
			if pieces, err = pieces[0].BlobsApart(k.ctx, k.draftBytes()); err != nil {
				return err
			}
		}
		for _, piece := range pieces {
			if piece.Len() > 0 {
				k.parts = append(k.parts, part{piece, start, end})
			}
		}
	}
	return nil
}

// writeParts makes the drafts of the parts that are not logged.
func (k *keeper) writeParts() (err error) {
	var end int
	for start := k.logged; start < len(k.parts) && err == nil; start = end {
		if isCrowded := k.bytes() > 0 && k.bytes()+k.parts[start].Bytes() > k.draftBytes(); k.stage && (isCrowded || k.bytes() >= k.largeBytes()) {
			if err := k.stageDrafts(); err != nil {
				return err
			}
			k.logged = start
		}
		bytes := k.bytes() + k.parts[start].Bytes()
		for end = start + 1; k.copies && end < min(len(k.parts), start+k.Width(), start+maxMergesAtOnce); end++ {
			bytes += k.parts[end].Bytes()
			if bytes > k.draftBytes() {
				break
			}
		}
		if end > start+1 {
			k.Progressf("  packs %d to %d of %d", start+1, end, len(k.parts))
		} else if len(k.parts) > 1 {
			k.Progressf("  pack %d of %d", end, len(k.parts))
		}
		if k.copies {
			err = k.copySideBySide(k.parts[start:end])
		} else {
			err = k.search(k.parts[start])
		}
	}
	return err
}

// turnTo prepares the rewriter for a part. Its drafts may rest on the earlier drafts, and on the earlier packs that stay.
func (k *keeper) turnTo(p part) {
	var before []*pack.File
	for n, f := range k.source.Files()[:p.start] {
		if !k.condemned[n] {
			before = append(before, f)
		}
	}
	k.before = pack.NewSet(nil, slices.Concat(before, k.stagedFiles)...)
	inputs := k.base.Packs[p.start:p.end]
	k.reverse = reverses(k.base.Packs[:p.start])
	if k.copies {
		isUnsearched := func(input *wal.Pack) bool { return !input.Repacked || input.Verbatim }
		stored := sum(sizes(inputs))
		k.postponed = slices.ContainsFunc(inputs, isUnsearched) || stored-p.Bytes() > stored/thinGarbageShare
		k.reverse = !slices.ContainsFunc(inputs, func(input *wal.Pack) bool { return !input.Reversed })
	}
}

// place puts the drafts from the first'th on before the run of inputs that has a part, but after any pack of large blobs in it.
// A seal may move such a pack to the front before they are logged. What is placed by it then goes along, ahead of all that it names.
func (k *keeper) place(first int, p part) {
	start := p.start
	for start > 0 && k.condemned[start-1] && !k.base.Packs[start-1].LargeBlobs {
		start--
	}
	for i := first; i < len(k.drafts); i++ {
		k.drafts[i].place = slices.Index(k.inputs, k.base.Packs[start])
		k.drafts[i].newest = newest(k.base, k.base.Packs[p.start:p.end])
	}
}

// draftsBefore returns those whose place is the n'th pack of the list.
func (k *keeper) draftsBefore(n int) (files []*pack.File) {
	for _, d := range k.drafts {
		if k.inputs[d.place] == k.base.Packs[n] {
			files = append(files, d.file)
		}
	}
	return files
}

func (k *keeper) search(p part) error {
	k.turnTo(p)
	defer k.place(len(k.drafts), p)
	return k.write(p.All(), p.Len())
}

// copySideBySide is search for a copy, which needs to know only which objects the earlier parts have.
func (k *keeper) copySideBySide(parts []part) error {
	copies, made := make([]rewrite.Job, len(parts)), make([]draft, len(parts))
	for i, p := range parts {
		k.turnTo(p)
		copies[i] = k.jobFor(p.All(), p.Len())
		copies[i].Budget = k.config.NewBudget(sum(sizes(k.base.Packs[p.start:p.end])), rewrite.AmpleWorkBytes+k.remakeBytes)
		if k.isBoundless {
			copies[i].Budget = rewrite.NewBudget(boundlessBytes, 0)
		}
		copies[i].Coming = func(id git.ID) (has bool, err error) {
			for n := 0; n < i && !has && err == nil; n++ {
				has, err = parts[n].Has(id)
			}
			return has, err
		}
	}
	err := k.InParallel(k.ctx, len(parts), func(ctx context.Context, i int) (err error) {
		made[i], err = k.produce(func(out io.Writer, work *scratch.Space) error { return copies[i].Write(ctx, out, work) })
		return err
	})
	outputs := make([][]*pack.File, len(parts))
	for i := 0; i < len(parts) && err == nil; i++ {
		k.turnTo(parts[i])
		first := len(k.drafts)
		copies[i].Before = k.preceding()
		outputs[i], err = k.add(made[i])
		k.place(first, parts[i])
	}
	if err != nil {
		return err
	}
	return k.InParallel(k.ctx, len(parts), func(ctx context.Context, i int) error { return blame(copies[i].Verify(ctx, outputs[i]...)) })
}

// stageDrafts logs the drafts so far. That frees their scratch files, and spares their work to whoever has to begin again.
func (k *keeper) stageDrafts() error {
	if err := k.logRepack(); err != nil {
		return err
	}
	for _, out := range k.outputs {
		stored, err := k.snap.Unlisted(k.ctx, out, nil)
		if err != nil {
			return err
		}
		k.stagedFiles = append(k.stagedFiles, stored.Files()...)
	}
	k.staged = slices.Concat(k.staged, k.outputs)
	k.drafts, k.outputs, k.intended = nil, nil, nil
	k.space.Close()
	k.space = k.NewSpace()
	return nil
}

// writeWithBases copies what is not logged, with the garbage on which that rests, which it counts.
func (k *keeper) writeWithBases() (garbage int, _ error) {
	var selections []prune.Selection
	for i, p := range k.parts {
		selections = append(selections, p.Selection)
		if i >= k.logged {
			garbage -= p.Len()
		}
	}
	kept, err := prune.WithBases(k.ctx, k.list, k.condemned, selections[k.logged:], selections[:k.logged])
	if err != nil {
		return 0, err
	}
	garbage += kept.Len()
	k.Progressf("Keeping %d unreachable objects, since the deltas on them are too costly to make again", garbage)
	k.losesBases = false
	if err := k.cut(kept, 0); err != nil {
		return 0, err
	}
	return garbage, k.writeParts()
}
