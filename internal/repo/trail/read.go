package trail

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A file takes filePurpose memory of fileFactor times its size.
	filePurpose = "audit"
	fileFactor  = 4
)

// errStopped ends a reading whose visitor has had enough.
var errStopped = errors.New("stopped")

// A Query chooses records of a name's trail.
type Query struct {
	After wal.Position
	// From, unless zero, spares the reading of files whose records are all earlier.
	From time.Time
}

// Read visits records, oldest first, until visit returns false. What the snapshot has given up was in a file before it was taken, so none is missed.
func Read(ctx context.Context, b bucket.Bucket, snap *replica.Snapshot, q Query, visit func(wal.Event) (goOn bool, _ error)) error {
	defer cost.Of(ctx).Release(filePurpose)
	r := reader{bucket: b, snap: snap, Query: q, visit: visit}
	if err := r.readAll(ctx); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// A reader moves After on as it goes.
type reader struct {
	Query
	bucket bucket.Bucket
	snap   *replica.Snapshot
	visit  func(wal.Event) (bool, error)
}

func (r *reader) readAll(ctx context.Context) error {
	if r.After >= r.snap.Position {
		return nil
	}
	for o, err := range bucket.Objects(ctx, r.bucket, prefixOf(r.snap.Repo), keyBefore(r.snap.Repo, r.After)) {
		if err != nil {
			return fmt.Errorf("%w: list the audit trail: %w", replica.ErrUnconfirmed, err)
		}
		f, ok := fileOf(o.Key)
		if !ok || f.last <= r.After {
			continue
		}
		// The log keeps a deleted repository's events for longer than its successor's.
		if err := r.readLog(ctx, f.first-1); err != nil {
			return err
		}
		if err := r.readFile(ctx, o, f); err != nil {
			return err
		}
	}
	return r.readLog(ctx, r.snap.Position)
}

func (r *reader) readLog(ctx context.Context, through wal.Position) error {
	if through <= r.After {
		return nil
	}
	for e, err := range history.Between(ctx, r.snap.State, r.snap.ReadFile, r.After, through) {
		if err == nil {
			err = r.offer(e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) readFile(ctx context.Context, o bucket.Info, f file) error {
	if time.UnixMilli(f.latestMillis).Before(r.From) {
		r.After = f.last
		return nil
	}
	if err := cost.Of(ctx).Reserve(filePurpose, fileFactor*o.Size); err != nil {
		return err
	}
	data, _, err := r.bucket.Get(ctx, o.Key, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil // It has had its time since the listing.
	} else if err != nil {
		return fmt.Errorf("%w: read the audit trail: %w", replica.ErrUnconfirmed, err)
	}
	records, err := wal.DecodeEvents(ctx, data)
	if errors.Is(err, wal.ErrFormat) {
		records, err = []wal.Event{{Position: f.last, Kind: wal.EventLost, UnixMillis: f.latestMillis}}, nil
	}
	for i := 0; i < len(records) && err == nil; i++ {
		err = r.offer(records[i])
	}
	r.After = f.last
	return err
}

// offer leaves out what is newer than the snapshot, whose access has been checked.
func (r *reader) offer(e wal.Event) error {
	record, isKept := recordOf(e)
	if !isKept || e.Position <= r.After || e.Position > r.snap.Position {
		return nil
	}
	r.After = e.Position
	goOn, err := r.visit(record)
	if err == nil && !goOn {
		return errStopped
	}
	return err
}
