package trail

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// A Look follows the entry for which files were kept, whatever its outcome. It writes again those that a rollback of the store has taken meanwhile.
type Look func(context.Context) error

// A span is the positions after one, and through another.
type span struct{ after, through wal.Position }

// KeepExpiring must come before an entry that ends the retention of the positions up to one.
func (k Keeper) KeepExpiring(ctx context.Context, snap *replica.Snapshot, through wal.Position) (Look, error) {
	if after := givenUp(snap.State); after < snap.Changed {
		return k.keepAll(ctx, snap, span{after, through})
	}
	return k.keepAll(ctx, snap)
}

// KeepDeleted must come before an entry that gives up the repositories that were deleted from one position to another.
func (k Keeper) KeepDeleted(ctx context.Context, snap *replica.Snapshot, from, through wal.Position) (Look, error) {
	var spans []span
	for _, d := range snap.Log.Recoverable {
		if d.FirstEvent != 0 && from <= d.Position && d.Position <= through {
			spans = append(spans, span{d.FirstEvent - 1, d.Position})
		}
	}
	return k.keepAll(ctx, snap, spans...)
}

func (k Keeper) keepAll(ctx context.Context, snap *replica.Snapshot, spans ...span) (Look, error) {
	var all []string
	for _, s := range spans {
		keys, err := k.keep(ctx, snap, s.after, s.through)
		if err != nil {
			return nil, err
		}
		all = append(all, keys...)
	}
	return func(ctx context.Context) error {
		var looks errgroup.Group
		looks.SetLimit(notesAtOnce)
		isMissed := make([]bool, len(all))
		for i, key := range all {
			looks.Go(func() (err error) {
				isMissed[i], err = k.Replicas.Misses(ctx, key)
				return err
			})
		}
		err := looks.Wait()
		if slices.Contains(isMissed, true) {
			_, err = k.keepAll(ctx, snap, spans...)
		}
		return err
	}, nil
}

// keep goes on from where an earlier attempt has ended. Below level 9 it does nothing, since older servers would leave holes.
// A log's own format may be the newer: a server learns of a raise late, and an earlier release's copy can have missed one.
func (k Keeper) keep(ctx context.Context, snap *replica.Snapshot, after, through wal.Position) (keys []string, _ error) {
	format := max(k.Replicas.Format(), snap.Head.Index.Format)
	if after >= through || snap.Repo.Reserved() || format < wal.Format9 {
		return nil, nil
	}
	w := writer{Keeper: k, repo: snap.Repo, done: after, writesNotes: format >= wal.Format10}
	err := w.passKept(ctx)
	if err == nil {
		err = w.copy(ctx, snap.State, snap.ReadFile, through)
	}
	if err != nil {
		return nil, fmt.Errorf("keep the audit trail: %w", err)
	}
	return w.keys, nil
}

// A writer has written the files up to done, and holds the records since.
type writer struct {
	Keeper
	repo        wal.Repo
	writesNotes bool
	done        wal.Position
	records     []wal.Event
	bytes       int64
	// keys has those files, and their notes.
	keys []string
}

// passKept moves to the end of the unbroken run of files that follows. An earlier attempt may have ended before a note.
func (w *writer) passKept(ctx context.Context) error {
	for o, err := range bucket.Objects(ctx, w.Bucket, PrefixOf(w.repo), keyBefore(w.repo, w.done)) {
		if f, ok := fileOf(o.Key); err == nil && ok && f.first <= w.done+1 {
			w.done, err = max(w.done, f.last), w.note(ctx, o.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) note(ctx context.Context, key string) error {
	w.keys = append(w.keys, key)
	if !w.writesNotes {
		return nil
	}
	w.keys = append(w.keys, NoteOf(key))
	return writeNote(ctx, w.Bucket, key)
}

// copy takes one segment at a time, so that a lost one costs only its own events, and holds up no collection.
func (w *writer) copy(ctx context.Context, s *wal.State, fetch wal.ReadFile, through wal.Position) error {
	for next, rest := w.done, s.History; next < through; {
		end := through
		if len(rest) > 0 {
			end, rest = min(end, max(next, rest[0].Last)), rest[1:]
		}
		for e, err := range history.Between(ctx, s, fetch, next, end) {
			if loss.Is(err) || (errors.Is(err, wal.ErrFormat) && !errors.Is(err, wal.ErrVersion)) { // A newer build can read the latter.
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
	key := PrefixOf(w.repo) + file{first: w.done + 1, last: through, latestMillis: latestMillis(w.records), written: now.Tick()}.name()
	if _, err := bucket.Write(ctx, w.Bucket, key, wal.EncodeEvents(w.records)); err != nil {
		return err
	}
	w.done, w.records, w.bytes = through, nil, 0
	return w.note(ctx, key)
}
