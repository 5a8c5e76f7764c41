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
	for e, err := range entries(ctx, r.bucket, PrefixOf(r.snap.Repo), keyBefore(r.snap.Repo, r.After)) {
		if err != nil {
			return fmt.Errorf("%w: %w", replica.ErrUnconfirmed, err)
		}
		if e.last <= r.After {
			continue
		}
		// The log keeps a deleted repository's events for longer than its successor's.
		if err := r.readLog(ctx, e.first-1); err != nil {
			return err
		}
		if err := r.readFile(ctx, e); err != nil {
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

func (r *reader) readFile(ctx context.Context, e entry) error {
	if time.UnixMilli(e.latestMillis).Before(r.From) {
		r.After = e.last
		return nil
	}
	if err := cost.Of(ctx).Reserve(filePurpose, fileFactor*e.size); err != nil {
		return err
	}
	records, isBad, err := load(ctx, r.bucket, r.snap.State, e)
	if isBad && e.first > givenUp(r.snap.State) {
		return nil // The log still has its events.
	} else if isBad {
		records = []wal.Event{{Position: min(e.last, r.snap.Position), Kind: wal.EventLost, UnixMillis: e.latestMillis}}
	}
	for i := 0; i < len(records) && err == nil; i++ {
		err = r.offer(records[i])
	}
	if len(records) > 0 {
		r.After = e.last
	}
	return err
}

// load returns a file's records, unless it is lost or damaged. One that is gone and not missed has none.
func load(ctx context.Context, b bucket.Bucket, s *wal.State, e entry) (_ []wal.Event, isBad bool, _ error) {
	data, _, err := bucket.ReadListed(ctx, b, bucket.Info{Key: e.key, Size: e.size})
	if err == nil {
		records, err := e.decode(ctx, data)
		if errors.Is(err, errDamaged) {
			return nil, true, nil
		}
		return records, false, err
	}
	if errors.Is(err, bucket.ErrNotFound) {
		isBad, err = isLost(ctx, b, s, e)
	}
	if err != nil {
		return nil, false, fmt.Errorf("%w: read the audit trail: %w", replica.ErrUnconfirmed, err)
	}
	return nil, isBad, nil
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
