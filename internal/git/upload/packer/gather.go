package packer

import (
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// The old versions that an answer needs lie one or two to a block, all through the history. Read in turn, each would be a wait for the
// store. So a job that meets a missing block asks for those of its next objects too.

const (
	// gatheredObjects is how far it looks ahead. Their blocks must stay in the cache until it comes to them.
	gatheredObjects = 512
	// A list of under minGatheredObjects is mostly of one push, whose blocks come together anyway.
	minGatheredObjects = 32
	// After freeWaits for blocks, a delta is made on a base that is not here only if it could save minAwaitedBytes.
	freeWaits       = 16
	minAwaitedBytes = 32 << 10
)

// bodyOf returns that of an object which is being sent.
func (j *job) bodyOf(objects *pack.Set, object pack.Object) ([]byte, error) {
	if j.nextBodies != nil && isSmall(object) {
		if body, ok := objects.BodyIfHere(object); ok {
			return body, nil
		}
		if err := j.gatherBodies(); err != nil {
			return nil, err
		}
	}
	return objects.Body(object)
}

func (j *job) gatherBodies() error {
	next, err := j.nextBodies()
	if err != nil {
		return err
	}
	// Neighbours share a block, and would all wait for that one.
	if err := j.Objects.GatherEntries(next); err != nil {
		return err
	}
	var ids []git.ID
	for _, o := range next {
		ids = append(ids, o.ID)
	}
	slices.SortFunc(ids, git.ID.Compare)
	return j.Objects.GatherBodies(ids)
}

// baseOf returns the body of a base, for a delta of an object that the answer can do without. It fails with errNoBase if that is not worth a wait.
func (j *job) baseOf(objects *pack.Set, base, object pack.Object) ([]byte, error) {
	if j.Objects.Waits()+j.gatheredEntries < freeWaits || object.Size >= minAwaitedBytes {
		return objects.Body(base)
	}
	if body, ok := objects.BodyIfHere(base); ok {
		return body, nil
	}
	return nil, errNoBase
}

// gatherEntries comes before the entry of an object is read, for each place in turn. Until is where the last look ahead ended.
func (p *bitmapPlan) gatherEntries(object pack.Object, at place, until *place, isRead func(pack.Object) bool) error {
	if at < *until || !isRead(object) || object.IsHere() {
		return nil
	}
	var next []pack.Object
	places := p.send.Iterator()
	places.AdvanceIfNeeded(uint32(at))
	for range gatheredObjects {
		if !places.HasNext() {
			break
		}
		*until = place(places.Next()) + 1
		o, err := p.places.At(*until - 1)
		if err != nil {
			return err
		}
		if isRead(o) && isSmall(o) && !o.IsHere() {
			next = append(next, o)
		}
	}
	p.gatheredEntries += int64(len(next))
	return p.Objects.GatherEntries(next)
}

// isSmall is false of an object that takes blocks of its own. Those are read ahead as it is sent.
func isSmall(o pack.Object) bool { return o.Length < pack.BlockBytes }

// nextRebased is a [job.nextBodies].
func (w *bitmapWriter) nextRebased() (next []pack.Object, _ error) {
	if len(w.rebased) > w.ungathered {
		return nil, nil
	}
	changes := w.rebased[:min(len(w.rebased), gatheredObjects)]
	w.ungathered = len(w.rebased) - len(changes)
	for _, c := range changes {
		o, err := w.places.At(c.At)
		if err != nil {
			return nil, err
		}
		if isSmall(o) {
			next = append(next, o)
		}
	}
	return next, nil
}

// gatherFrom asks for the rows and the entries of the objects from the i'th on. It leaves a [job.nextBodies] for those that no earlier version comes before.
func (w *listWriter) gatherFrom(i int, withBlobs bool) error {
	if len(w.ids) < minGatheredObjects {
		return nil
	}
	ids := w.ids[i:min(len(w.ids), i+gatheredObjects)]
	if err := w.Objects.GatherRows(ids); err != nil {
		return err
	}
	// visit passes on those that are yet to be written.
	visit := func(add func(pack.Object, git.ID)) error {
		for k, id := range ids {
			if w.offsets[i+k] != unwritten {
				continue
			}
			o, err := w.Objects.Get(id)
			if err = cmp.Or(err, w.step(0)); err != nil {
				return err
			}
			if isSmall(o) && (withBlobs || o.Type != git.TypeBlob) {
				add(o, w.previousOf(i+k))
			}
		}
		return nil
	}
	w.nextBodies = func() (next []pack.Object, err error) {
		w.nextBodies = nil
		err = visit(func(o pack.Object, previous git.ID) {
			if o.Depth > 0 && previous.IsZero() {
				next = append(next, o)
			}
		})
		return next, err
	}
	var missing []pack.Object
	err := visit(func(o pack.Object, _ git.ID) {
		if !o.IsHere() {
			missing = append(missing, o)
		}
	})
	if err != nil {
		return err
	}
	return w.Objects.GatherEntries(missing)
}

// gatherTrees asks for what a marker will read of some trees, which it compares in turn with last and then with each other. It goes
// through them all a level at a time, since each folder's chain of deltas can only be followed in turn.
func (p *bitmapPlanner) gatherTrees(last git.ID, trees []git.ID) error {
	var seen idList
	var level []comparison
	add := func(c comparison) {
		if len(seen.ids) < maxPlanChanges && !p.held.has(c.tree) && seen.add(c.tree) {
			level = append(level, c)
		}
	}
	for _, tree := range trees {
		add(comparison{tree, [2]git.ID{last}})
		last = tree
	}
	// The marker's own allowance is not spent on this.
	defer func(own *pack.Rereads) { p.rereads = own }(p.rereads)
	p.rereads = pack.NewRereads(p.Objects)
	for len(level) > 0 && !p.rereads.Spent() {
		batch := level[:min(len(level), gatheredObjects)]
		level = level[len(batch):]
		var ids idList
		for _, c := range batch {
			ids.add(c.tree)
			if !c.olds[0].IsZero() {
				ids.add(c.olds[0])
			}
		}
		err := p.Objects.GatherBodies(ids.ids)
		if p.Objects.Waits() == 0 {
			return err
		}
		for i := 0; i < len(batch) && err == nil; i++ {
			err = p.compare(batch[i], func(e git.TreeEntry, c comparison) error {
				if e.Mode.Type() == git.TypeTree {
					add(c)
				}
				return nil
			}, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
