package maintain

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// This file keeps the pack of what only a mirror's dropped values reach. See [wal.Withhold].

// withholdExpired never fails a collection, since without it the dropped values only stay where they are.
func (c collector) withholdExpired(ctx context.Context) (heldBack []string) {
	return c.unwithheld(c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		return c.withhold(ctx, snap, c.horizon(snap.State))
	}))
}

// unwithheld reports a failure to withhold, if there was one.
func (c collector) unwithheld(err error) (heldBack []string) {
	if err == nil {
		return nil
	}
	c.mustWithholdAgain = true
	c.config.Log.Warn("what a mirror has dropped could not be withheld from readers", "repo", c.Repo, "err", err)
	return []string{"what a mirror has dropped could not be withheld from readers; collect again, with --bucket URL if this lasts: " + err.Error()}
}

// withhold makes that pack anew, unless it has the right objects already.
func (c collector) withhold(ctx context.Context, snap *replica.Snapshot, horizon wal.Position) error {
	hasDropped := false
	for _, err := range droppedIDs(snap.State) {
		if err != nil {
			return err
		}
		hasDropped = true
		break
	}
	switch {
	case snap.Life != wal.Alive || (snap.Withheld == nil && (!hasDropped || c.Replica.Format() < wal.Format10)):
		return nil
	case snap.Collecting():
		return cmp.Or(c.drop(ctx, snap), errOvertaken)
	case !hasDropped && !hasLFS(snap.LFS):
		return c.logWithheld(ctx, snap.State, nil)
	}
	source, chosen, err := c.onlyDropped(ctx, snap, horizon)
	if lost, ok := errors.AsType[*loss.Error](err); ok && !hasDropped && lost.Link.Key == snap.Withheld.Link.Key {
		return c.logWithheld(ctx, snap.State, nil) // Its values have been given up.
	} else if err != nil {
		return err
	}
	job, isSame, err := jobOfWithheld(ctx, chosen, snap.WithheldFile())
	switch {
	case err != nil || isSame:
		return err
	case job.Count == 0:
		return c.logWithheld(ctx, snap.State, nil)
	}
	c.Progressf("Withholding %d objects that only a mirror's dropped values reach", job.Count)
	space := c.NewSpace()
	defer space.Close()
	job.Source = source
	d, err := c.draftAlone(ctx, space, job, sum(sizes(snap.PacksWithWithheld())))
	if err != nil {
		return err
	}
	return c.logWithheld(ctx, snap.State, &d)
}

// onlyDropped marks twice, without the dropped values and with them, and yields the difference.
func (c collector) onlyDropped(ctx context.Context, snap *replica.Snapshot, horizon wal.Position) (*pack.Set, iter.Seq2[pack.Object, error], error) {
	snap.NoteScan()
	files, err := snap.FilesWithWithheld(ctx)
	if err != nil {
		return nil, nil, err
	}
	sealed := wal.LastSealed(snap.State.Segments())
	mark := func(files []*pack.File, dropped iter.Seq2[git.ID, error]) (*prune.Survey, *pack.Set, error) {
		list := c.listToMark(files, snap.LFS, snap.Log.Banned)
		list.KeepsPointer = oddlyWithheld(list.KeepsPointer, files[len(snap.Packs):])
		roots := c.retainedValues(ctx, snap.State, list.Source, files[sealed.End:], horizon, dropped)
		v, err := prune.NewSurvey(ctx, list, sealed.End, sealed.Tip, roots)
		return v, list.Source, err
	}
	public, _, err := mark(files[:len(snap.Packs)], noIDs)
	if errors.Is(err, prune.ErrUnreached) {
		sealed.End, sealed.Tip = 0, git.ID{}
		public, _, err = mark(files[:len(snap.Packs)], noIDs)
	}
	if err != nil {
		return nil, nil, err
	}
	all, source, err := mark(files, droppedIDs(snap.State))
	return source, liveOnlyIn(all, public), err
}

// liveOnlyIn yields what one survey has marked, and another has not.
func liveOnlyIn(all, public *prune.Survey) iter.Seq2[pack.Object, error] {
	return func(yield func(pack.Object, error) bool) {
		for o, err := range all.Live.All() {
			isPublic := false
			if err == nil {
				isPublic, err = public.Live.Has(o.ID)
			}
			if (err != nil || !isPublic) && !yield(o, err) {
				return
			}
		}
	}
}

func noIDs(func(git.ID, error) bool) {}

// jobOfWithheld also reports whether the present pack, which may be nil, has exactly the chosen objects.
func jobOfWithheld(ctx context.Context, chosen iter.Seq2[pack.Object, error], present *pack.File) (job rewrite.Job, isSame bool, _ error) {
	job = rewrite.Job{Forms: chosen, Before: pack.NewSet(nil)}
	isSame = true
	for o, err := range cost.Each(ctx, chosen) {
		if isSame = isSame && present != nil; isSame && err == nil {
			_, isSame, err = present.Find(o.ID)
		}
		if err != nil {
			return job, false, err
		}
		job.Count++
	}
	return job, isSame && (present == nil || present.Len() == job.Count), nil
}

// draftAlone searches for deltas, and if that is too costly only copies. Either way no delta rests on another pack.
func (c collector) draftAlone(ctx context.Context, space *scratch.Space, job rewrite.Job, storedBytes int64) (d draft, err error) {
	write := func(out io.Writer, work *scratch.Space) error { return job.Write(ctx, out, work) }
	job.Budget = c.config.NewBudget(storedBytes, rewrite.AmpleWorkBytes)
	if d.Spool, err = space.Produce(write); errors.Is(err, rewrite.ErrCostly) {
		job.Verbatim, job.LosesBases = true, true
		var remakeBytes int64
		if remakeBytes, err = workToRemake(ctx, job.Forms); err != nil {
			return d, err
		}
		if job.Budget = c.config.NewBudget(storedBytes, rewrite.AmpleWorkBytes+remakeBytes); c.config.OwnMachine {
			job.Budget = rewrite.NewBudget(boundlessBytes, 0)
		}
		d.Spool, err = space.Produce(write)
	}
	if err == nil {
		d.file, err = pack.Open(d.Bytes())
	}
	if err != nil {
		return d, err
	}
	return d, blame(job.Verify(ctx, d.file))
}

// logWithheld takes nil for no pack. What the draft names was kept in base, so no collection may have begun since.
func (c collector) logWithheld(ctx context.Context, base *wal.State, d *draft) error {
	w := &rewriter{repack: &repack{base: base}, job: c.job, ctx: ctx}
	if d != nil {
		w.drafts, w.outputs = []draft{*d}, []*wal.Pack{{}}
	}
	defer func() { c.Replica.Withdraw(w.intended) }()
	return c.UntilNotStale(ctx, base, func(ctx context.Context, s *wal.State) (wal.Code, error) {
		if !s.HasCondemnedNothingSince(base) {
			return wal.Outdated, nil
		}
		e := wal.Entry{Withhold: &wal.Withhold{Forgotten: base.Dropped.Forgotten}}
		if code, err := w.upload(ctx, s, &e); err != nil || code != wal.Accepted {
			return code, err
		}
		if d != nil {
			e.Withhold.Pack = w.outputs[0]
		}
		return c.Submit(ctx, s, e)
	})
}

// stillServing says, for each of some packs, whether it has an object that is withheld. A withheld pack that cannot be read gives none.
func stillServing(ctx context.Context, snap *replica.Snapshot, packs []*wal.Pack) ([]bool, error) {
	serving, withheld := make([]bool, len(packs)), snap.WithheldFile()
	if withheld == nil || withheld.Open(ctx) != nil {
		return serving, nil
	}
	files, err := snap.Files(ctx, packs)
	if err != nil {
		return nil, err
	}
	for o, err := range cost.Each(ctx, withheld.All()) {
		for n := 0; n < len(files) && err == nil; n++ {
			if !serving[n] {
				_, serving[n], err = files[n].Find(o.ID)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return serving, nil
}

// droppedRoots yields the dropped values that are not withheld.
func droppedRoots(s *wal.State, withheld *pack.Set) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		for id, err := range droppedIDs(s) {
			isWithheld := false
			if err == nil {
				_, isWithheld, err = withheld.Find(id)
			}
			if (err != nil || !isWithheld) && !yield(id, err) {
				return
			}
		}
	}
}

// namedOutside yields the objects that the withheld pack names and lacks. They stay whatever they reach, so that it stays closed.
func namedOutside(ctx context.Context, withheld *pack.Set) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		errStopped := errors.New("stopped")
		visit := func(id git.ID) error {
			if _, isInside, err := withheld.Find(id); err != nil || isInside || yield(id, nil) {
				return err
			}
			return errStopped
		}
		file := withheld.Files()[0]
		err := file.Open(ctx)
		if err == nil {
			err = eachNamed(ctx, withheld, file, visit)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(git.ID{}, err)
		}
	}
}

// eachNamed passes over the entries that a tree shares with the base of its delta, which is in the same pack.
func eachNamed(ctx context.Context, source *pack.Set, file *pack.File, visit func(git.ID) error) error {
	for o, err := range cost.Each(ctx, file.All()) {
		if err != nil {
			return err
		} else if o.Type == git.TypeBlob {
			continue
		}
		var shared []byte
		e, err := o.Entry()
		if err == nil && e.IsDelta() && o.Type == git.TypeTree {
			_, shared, err = source.Read(e.BaseID)
		}
		body, errBody := source.Body(o)
		if err := cmp.Or(err, errBody); err != nil {
			return err
		}
		if err := prune.Links(file.Hash(), o.Type, shared, body, visit); err != nil {
			return err
		}
	}
	return nil
}
