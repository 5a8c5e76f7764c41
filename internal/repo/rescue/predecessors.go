package rescue

import (
	"context"
	"errors"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// setUnprovenAside is for a lost manifest, which alone said which tables are an earlier repository's. If the bucket may have
// any such, it keeps only the refs that the events name after the last deletion, and those in the same tables.
func (r *Remains) setUnprovenAside(ctx context.Context, tables []*refs.Table) error {
	r.Gaps = append(r.Gaps, "the bans")
	contents, err := r.files.getAll(ctx, r.unlinked(wal.KindHistory))
	if err != nil {
		return err
	}
	var deleted wal.Position
	lastOfRef := map[string]wal.Position{}
	values := map[string]git.ID{}
	for _, data := range contents {
		for _, event := range wal.SalvageEvents(ctx, data) {
			if event.Position > r.Position {
				break
			}
			if event.Kind == wal.EventDelete {
				deleted = max(deleted, event.Position)
			}
			for _, u := range event.Updates {
				if event.Position > lastOfRef[u.Name] {
					lastOfRef[u.Name], values[u.Name] = event.Position, u.New
				}
			}
		}
	}
	if deleted == 0 {
		if lends, err := r.mayLendErasedFiles(ctx); !lends {
			return err
		}
	}
	maps.DeleteFunc(values, func(name string, id git.ID) bool { return id.IsZero() || lastOfRef[name] <= deleted })
	own := refs.NewMap(ownTables(tables, values)...)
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

// ownTables takes values that the repository has. One of its tables has each, so if only one table does, that is its own.
func ownTables(tables []*refs.Table, values map[string]git.ID) []*refs.Table {
	holders := map[string][]*refs.Table{}
	for _, table := range tables {
		for ref, err := range refs.NewMap(table).Scan("", "") {
			if err == nil && values[ref.Name] == ref.ID {
				holders[ref.Name] = append(holders[ref.Name], table)
			}
		}
	}
	isOwn := map[*refs.Table]bool{}
	for _, some := range holders {
		isOwn[some[0]] = isOwn[some[0]] || len(some) == 1
	}
	return slices.DeleteFunc(slices.Clone(tables), func(table *refs.Table) bool { return !isOwn[table] })
}

// mayLendErasedFiles reports whether forks may keep the tables of a repository whose events are gone.
func (r *Remains) mayLendErasedFiles(ctx context.Context) (bool, error) {
	err := bucket.Look(ctx, r.files.bucket, r.Repo.ErasedKey())
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	pins, err := r.files.bucket.List(ctx, r.Repo.PinPrefix(), "", 1)
	return len(pins) > 0, err
}

// Unproven returns the whole refs that [Remains.Sort] leaves out, since they may be an earlier repository's.
func (r *Remains) Unproven(ctx context.Context) (refs []git.Ref) {
	w := &walk{objects: r.objects, whole: map[git.ID]bool{}}
	for _, ref := range r.unproven {
		if _, isLive, _ := r.Refs.Get(ref.Name); !isLive && w.isWhole(ctx, ref.ID) {
			refs = append(refs, ref)
		}
	}
	return refs
}
