package trail

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// A file ends with the event that brings it to fileBytes.
const fileBytes = 4 << 20

// A Keeper writes the files of one bucket.
type Keeper struct {
	Bucket   bucket.Bucket
	Replicas *propose.Set
}

// KeepExpiring must come before an entry that ends the retention of the positions up to one.
func (k Keeper) KeepExpiring(ctx context.Context, snap *replica.Snapshot, through wal.Position) error {
	if after := max(snap.Expired, max(snap.Born, 1)-1); after < snap.Changed {
		return k.keep(ctx, snap.State, snap.ReadFile, after, through)
	}
	return nil
}

// KeepDeleted must come before an entry that gives up the repositories that were deleted from one position to another.
func (k Keeper) KeepDeleted(ctx context.Context, snap *replica.Snapshot, from, through wal.Position) error {
	for _, d := range snap.Log.Recoverable {
		if d.FirstEvent == 0 || d.Position < from || d.Position > through {
			continue
		}
		if err := k.keep(ctx, snap.State, snap.ReadFile, d.FirstEvent-1, d.Position); err != nil {
			return err
		}
	}
	return nil
}

// keep goes on from where an earlier attempt has ended. Below level 9 it does nothing, since older servers would leave holes.
func (k Keeper) keep(ctx context.Context, s *wal.State, fetch wal.ReadFile, after, through wal.Position) (err error) {
	if after >= through || s.Repo.Reserved() || k.Replicas.Format() < wal.Format9 {
		return nil
	}
	w := writer{Keeper: k, repo: s.Repo}
	if w.done, err = k.keptUpTo(ctx, s.Repo, after); err == nil {
		err = w.copy(ctx, s, fetch, through)
	}
	if err != nil {
		return fmt.Errorf("keep the audit trail: %w", err)
	}
	return nil
}

// keptUpTo returns the end of the unbroken run of files that follows a position.
func (k Keeper) keptUpTo(ctx context.Context, repo wal.Repo, after wal.Position) (wal.Position, error) {
	for o, err := range bucket.Objects(ctx, k.Bucket, prefixOf(repo), keyBefore(repo, after)) {
		if err != nil {
			return 0, err
		}
		if f, ok := fileOf(o.Key); ok && f.first <= after+1 {
			after = max(after, f.last)
		}
	}
	return after, nil
}

// A writer has written the files up to done, and holds the records since.
type writer struct {
	Keeper
	repo    wal.Repo
	done    wal.Position
	records []wal.Event
	bytes   int64
}

// copy takes one segment at a time, so that a lost one costs only its own events, and holds up no collection.
func (w *writer) copy(ctx context.Context, s *wal.State, fetch wal.ReadFile, through wal.Position) error {
	for next, rest := w.done, s.History; next < through; {
		end := through
		if len(rest) > 0 {
			end, rest = min(end, max(next, rest[0].Last)), rest[1:]
		}
		for e, err := range history.Between(ctx, s, fetch, next, end) {
			if loss.Is(err) || errors.Is(err, wal.ErrFormat) {
				e, err = wal.Event{Position: end, Kind: wal.EventLost, UnixMillis: time.Now().UnixMilli()}, nil
			}
			if err == nil {
				err = w.add(ctx, e)
			}
			if err != nil {
				return err
			}
		}
		next = end
	}
	return w.flush(ctx, through)
}

func (w *writer) add(ctx context.Context, e wal.Event) error {
	record, isKept := recordOf(e)
	if !isKept {
		return nil
	}
	w.records = append(w.records, record)
	w.bytes += history.Size(w.records[len(w.records)-1:])
	if w.bytes < fileBytes {
		return nil
	}
	return w.flush(ctx, e.Position)
}

func (w *writer) flush(ctx context.Context, through wal.Position) error {
	if len(w.records) == 0 {
		return nil
	}
	now, err := w.Replicas.Config().Clock.Read(ctx)
	if err != nil {
		return err
	}
	f := file{first: w.done + 1, last: through, written: now.Tick()}
	for _, e := range w.records {
		f.latestMillis = max(f.latestMillis, e.UnixMillis)
	}
	_, err = bucket.Write(ctx, w.Bucket, prefixOf(w.repo)+f.name(), wal.EncodeEvents(w.records))
	w.done, w.records, w.bytes = through, nil, 0
	return err
}
