package rescue

import (
	"context"
	"fmt"

	"kedge.dev/kedge/internal/log/wal"
)

// dropPredecessorsRefs is for a lost manifest, which alone said which tables are a deleted repository's. If the events show
// a deletion, it keeps only the refs that they name after it. An undelete names none of its refs, so then all are kept.
func (r *Remains) dropPredecessorsRefs(ctx context.Context) error {
	contents, err := r.files.getAll(ctx, r.unlinked(wal.KindHistory))
	if err != nil {
		return err
	}
	var last wal.Position
	lastOfKind, lastOfRef := map[wal.EventKind]wal.Position{}, map[string]wal.Position{}
	for _, data := range contents {
		for _, event := range wal.SalvageEvents(ctx, data) {
			if event.Position > r.Position {
				break
			}
			last = max(last, event.Position)
			lastOfKind[event.Kind] = max(lastOfKind[event.Kind], event.Position)
			for _, u := range event.Updates {
				lastOfRef[u.Name] = max(lastOfRef[u.Name], event.Position)
			}
		}
	}
	deleted := lastOfKind[wal.EventDelete]
	if deleted == 0 || deleted == last || lastOfKind[wal.EventUndelete] > deleted {
		r.Gaps = append(r.Gaps, "the bans, and the list of the name's deleted repositories, whose refs may be here too")
		return nil
	}
	r.Gaps = append(r.Gaps, fmt.Sprintf("the bans, and the refs that have not changed since the name's deletion at position %d", deleted))
	for ref, err := range r.Refs.Clone().Scan("", "") {
		if err != nil {
			return err
		}
		if lastOfRef[ref.Name] <= deleted {
			r.Refs.Delete(ref.Name, uint64(r.Position))
		}
	}
	return nil
}
