package rescue

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// setUnprovenAside is for a lost manifest, which alone said which tables are an earlier repository's.
// If the name has had one, it keeps only the refs that the events prove to be the last repository's.
func (r *Remains) setUnprovenAside(ctx context.Context, tables []*refs.Table) error {
	r.Gaps = append(r.Gaps, "the bans, and which branch is the default")
	events, hasDeletion, err := r.unbrokenEvents(ctx)
	if err == nil && !hasDeletion {
		if err = bucket.Look(ctx, r.files.bucket, r.Repo.ErasedKey()); errors.Is(err, bucket.ErrNotFound) {
			return r.heedEvents(events)
		}
	}
	if err != nil {
		return err
	}
	born := len(events)
	for born > 0 && events[born-1].Kind != wal.EventDelete {
		born--
		if events[born].Kind == wal.EventUndelete { // Those before it may be copies from another log.
			break
		}
	}
	values := map[string]git.ID{}
	for _, event := range events[born:] {
		for _, u := range event.Updates {
			values[u.Name] = u.New
		}
	}
	own := refs.NewMap(ownTables(tables, events[:born], events[born:])...)
	for ref, err := range r.Refs.Clone().Scan("", "") {
		if err != nil {
			return err
		}
		if proven, _, _ := own.Get(ref.Name); proven.ID != ref.ID && values[ref.Name] != ref.ID {
			r.unproven = append(r.unproven, git.Ref{Name: ref.Name, ID: ref.ID})
			r.Refs.Delete(ref.Name, uint64(r.Position))
		}
	}
	return nil
}

// heedEvents is for a name that has had one repository. A table may still be one that its log refused, so the events decide wherever they can.
func (r *Remains) heedEvents(events []wal.Event) error {
	last := map[string]wal.Update{}
	for _, event := range events {
		for _, u := range event.Updates {
			last[u.Name] = u
		}
	}
	nameEveryRef := len(events) > 0 && events[0].Position == 1 && !hasEvent(events, wal.EventFork, wal.EventUndelete)
	for ref, err := range r.Refs.Clone().Scan("", "") {
		if err != nil {
			return err
		}
		switch u, isNamed := last[ref.Name]; {
		case u.New == ref.ID, !isNamed && !nameEveryRef:
		case u.New.IsZero():
			r.Refs.Delete(ref.Name, uint64(r.Position))
		default:
			ref.ID = u.New
			ref.Peeled = u.Peeled
			r.Refs.Set(ref, uint64(r.Position))
		}
	}
	return nil
}

// noteLostEnd is for a gap in which a generation ended, as one does with each deletion. No ref is known from then on.
func (r *Remains) noteLostEnd(after wal.Position) {
	if r.known == nil {
		r.knownAt = after
	}
	r.known, r.MayLackDeletion = refs.NewMap(), true
}

// unbrokenEvents returns the last events before the checkpoint, as far back as none can be missing.
// A file has all that lie between its first and its last. HasDeletion covers the earlier ones too.
func (r *Remains) unbrokenEvents(ctx context.Context) (run []wal.Event, hasDeletion bool, _ error) {
	contents, err := r.files.getAll(ctx, r.unlinked(wal.KindHistory))
	var segments [][]wal.Event
	for _, data := range contents {
		events := slices.DeleteFunc(wal.SalvageEvents(ctx, data), func(e wal.Event) bool { return e.Position > r.Position })
		if len(events) > 0 {
			segments = append(segments, events)
		}
		hasDeletion = hasDeletion || hasEvent(events, wal.EventDelete)
	}
	slices.SortFunc(segments, func(a, b []wal.Event) int { return cmp.Compare(a[0].Position, b[0].Position) })
	var last wal.Position
	for _, events := range segments {
		if events[0].Position > last+1 {
			run = nil
		}
		for _, event := range events {
			if event.Position > last {
				run, last = append(run, event), event.Position
			}
		}
	}
	if last < r.Position {
		run = nil
	}
	return run, hasDeletion, err
}

func hasEvent(events []wal.Event, kinds ...wal.EventKind) bool {
	return slices.ContainsFunc(events, func(e wal.Event) bool { return slices.Contains(kinds, e.Kind) })
}

// ownTables returns those with a value that the repository has set, and that no earlier one had.
// That takes all the earlier ones' events, and is unknown if one began with refs that no event names.
func ownTables(tables []*refs.Table, earlier, own []wal.Event) []*refs.Table {
	if len(earlier) == 0 || earlier[0].Position > 1 || hasEvent(earlier, wal.EventFork, wal.EventUndelete) || hasEvent(own, wal.EventUndelete) {
		return nil
	}
	setAt := map[git.Ref]wal.Position{}
	for _, event := range slices.Backward(own) {
		for _, u := range event.Updates {
			setAt[git.Ref{Name: u.Name, ID: u.New}] = event.Position
		}
	}
	for _, event := range earlier {
		for _, u := range event.Updates {
			delete(setAt, git.Ref{Name: u.Name, ID: u.New})
		}
	}
	return slices.DeleteFunc(slices.Clone(tables), func(table *refs.Table) bool {
		for ref, err := range refs.NewMap(table).Scan("", "") {
			if at, isOwn := setAt[git.Ref{Name: ref.Name, ID: ref.ID}]; err == nil && isOwn && ref.Version >= uint64(at) {
				return false
			}
		}
		return true
	})
}
