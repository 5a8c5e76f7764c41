package maintain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// intentBytes is the size from which a repack logs intents, which protect its
	// uploads from a sweep. A smaller repack is quicker to upload again.
	intentBytes = 64 << 20
	// abandonedAfter is the age at which an intent's server is assumed to have died.
	abandonedAfter = 24 * time.Hour
)

// A draft is a pack on its way to the bucket, valid while its Space is.
type draft struct {
	*scratch.Spool
	file *pack.File
	// These are as in [wal.Pack].
	largeBlobs, verbatim, reversed bool
	sealing                        *wal.Sealing
	// place is as in [wal.Repack].
	place int
	// newest, unless zero, is as in [wal.Pack]. Otherwise that is of all the inputs.
	newest wal.Position
}

// A repack is drafts that are to take the place of a run of packs, or in a collection of any packs.
type repack struct {
	inputs []*wal.Pack
	drafts []draft
	// keepLargeBlobs leaves the large-blob packs among the inputs as they are.
	keepLargeBlobs bool
	// stage keeps the inputs, behind the drafts.
	stage bool
	// staged is the packs that it has logged so far, on which the drafts may rest.
	staged []*wal.Pack
	// exact says that the drafts are a copy of every entry, and so rest on nothing that the inputs did not.
	exact bool
	// mustAdvance says that it was planned only to lessen a [debt].
	mustAdvance bool
	// outputs describes the drafts, once they are being published.
	outputs []*wal.Pack
	// base is the state from which it was prepared.
	base *wal.State
	// intended is the keys for which an intent may have been logged.
	intended []string
}

func (r *repack) bytes() (total int64) {
	for _, d := range r.drafts {
		total += d.Len()
	}
	return total
}

// rewritten returns the inputs that are not left as they are.
func (r *repack) rewritten() []*wal.Pack {
	if r.keepLargeBlobs {
		return withoutLargeBlobPacks(r.inputs)
	}
	return r.inputs
}

func samePack(a, b *wal.Pack) bool { return idOf(a) == idOf(b) && a.Condemned == b.Condemned }

func hasRun(s *wal.State, start int, packs []*wal.Pack) bool {
	end := start + len(packs)
	return start >= 0 && end <= len(s.Packs) && slices.EqualFunc(s.Packs[start:end], packs, samePack)
}

// startIn returns where a state has the inputs, or -1.
func (r *repack) startIn(s *wal.State) int {
	start := slices.IndexFunc(s.Packs, func(p *wal.Pack) bool { return samePack(p, r.inputs[0]) })
	if !hasRun(s, start, r.inputs) {
		return -1
	}
	return start
}

// appliesTo reports whether the repack may be proposed from s. Only a new generation
// can condemn anything, so what s shows holds for as long as the entry is valid.
//
// Unless they are exact, the drafts may rest on objects of earlier packs that the inputs did not need, and another
// server's rescue would not know to keep those. So no collection may have begun since they were made.
func (r *repack) appliesTo(s *wal.State) bool {
	standsAlone := r.exact && s.Born == r.base.Born
	isGone := func(staged *wal.Pack) bool {
		return !slices.ContainsFunc(s.Packs, func(p *wal.Pack) bool { return samePack(p, staged) })
	}
	return (standsAlone || s.HasCondemnedNothingSince(r.base)) && !slices.ContainsFunc(r.staged, isGone)
}

// logRepack uploads and logs the repack. If generations close meanwhile it repeats no more than
// the uploads that have no intent.
func (w *rewriter) logRepack() error {
	if err := w.addGraphs(); err != nil {
		return err
	}
	if w.drafted != nil && !w.drafted() {
		<-w.ctx.Done()
		return w.ctx.Err()
	}
	w.outputs = make([]*wal.Pack, len(w.drafts))
	for i, d := range w.drafts {
		at := cmp.Or(d.newest, newest(w.base, w.inputs))
		w.outputs[i] = &wal.Pack{Repacked: true, Newest: at, LargeBlobs: d.largeBlobs, Verbatim: d.verbatim, Reversed: d.reversed, Sealing: d.sealing}
	}
	if w.mustAdvance && !advances(w.rewritten(), w.outputs) {
		return errNoProgress
	}
	defer func() { w.Replica.Withdraw(w.intended) }()
	return w.UntilNotStale(w.ctx, w.base, func(ctx context.Context, s *wal.State) (wal.Code, error) {
		return w.uploadAndPropose(ctx, s)
	})
}

func (w *rewriter) uploadAndPropose(ctx context.Context, s *wal.State) (wal.Code, error) {
	if !w.appliesTo(s) {
		return wal.Outdated, nil
	}
	e := wal.Entry{Repack: &wal.Repack{Outputs: w.outputs, Stage: w.stage, KeepLargeBlobs: w.keepLargeBlobs, Forked: w.base.Log.Forked}}
	e.Repack.NameInputs(w.base, w.inputs, w.Replica.Format())
	if code, err := w.upload(ctx, s, &e); err != nil || code != wal.Accepted {
		return code, err
	}
	if last := len(w.drafts) - 1; last > 0 && w.drafts[last].sealing != nil {
		w.outputs[last].Sealing = withParts(*w.drafts[last].sealing, w.outputs[:last])
	}
	for i, out := range w.outputs {
		if !w.base.HasRun(w.inputs) {
			e.Repack.Places = append(e.Repack.Places, w.drafts[i].place)
		}
		if w.fast && !out.LargeBlobs {
			w.Replica.Preview(ctx, *out, previewBytesPerObject*int64(w.drafts[i].file.Len()))
		}
	}
	return w.Submit(ctx, s, e)
}

// withParts returns a segment's record with more packs of large blobs. Their content is known only once they are uploaded.
func withParts(s wal.Sealing, parts []*wal.Pack) *wal.Sealing {
	s.Parts = slices.Clone(s.Parts)
	for _, part := range parts {
		s.Parts = append(s.Parts, part.Content())
	}
	return &s
}

// upload uploads the outputs that s could not link, and gives the entry the tails of them all. Its code is that of their intents.
func (w *rewriter) upload(ctx context.Context, s *wal.State, e *wal.Entry) (wal.Code, error) {
	for i, out := range w.outputs {
		if out.Link.Valid() && s.MayLink(out) && !w.Replica.Lacks(ctx, out.Link.Key) {
			continue
		}
		key := w.Repo.NewKey(s.Generation, wal.KindPack)
		if w.bytes() >= intentBytes {
			w.intended = append(w.intended, key)
			if code, err := w.Submit(ctx, s, wal.Entry{Intend: &wal.Intend{Key: key, Repack: true}}); err != nil || code != wal.Accepted {
				return code, err
			}
		}
		link, err := w.Upload(ctx, key, w.drafts[i].Spool)
		if err != nil {
			return 0, err
		}
		out.Link = link
	}
	for i, out := range w.outputs {
		if err := e.AttachTail(out, w.drafts[i].file, w.drafts[i].Spool); err != nil {
			return 0, err
		}
		e.Own = append(e.Own, wal.OwnFile{Link: out.Link, Content: w.drafts[i].Spool})
	}
	return wal.Accepted, nil
}

// newest returns a position by which all the packs' objects had been pushed.
func newest(s *wal.State, packs []*wal.Pack) (at wal.Position) {
	for _, p := range packs {
		if !p.Repacked {
			return s.Position
		}
		at = max(at, p.Newest)
	}
	return at
}
