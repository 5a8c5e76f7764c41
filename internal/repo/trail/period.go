package trail

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// PeriodKey holds how long a file is kept. Without it, that is defaultPeriod.
	PeriodKey     = "maintain/audit"
	defaultPeriod = 90 * day

	day = 24 * time.Hour
	// periodText has the nanoseconds twice, so that damage cannot pass for a shorter period.
	periodText = "%d %d\n"
)

var errBadPeriod = errors.New(PeriodKey + " is damaged; set it again with kedge bucket audit")

// ReadPeriod returns the bucket's.
func ReadPeriod(ctx context.Context, b bucket.Bucket) (time.Duration, error) {
	text, _, err := b.Get(ctx, PeriodKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return defaultPeriod, nil
	} else if err != nil {
		return 0, err
	}
	return ParsePeriod(text)
}

// ParsePeriod takes the bytes of [PeriodKey].
func ParsePeriod(text []byte) (time.Duration, error) {
	var period time.Duration
	_, err := fmt.Sscanf(string(text), periodText, &period, new(int64))
	if err != nil || period < 0 || string(text) != string(encodePeriod(period)) {
		return 0, errBadPeriod
	}
	return period, nil
}

func encodePeriod(period time.Duration) []byte { return fmt.Appendf(nil, periodText, period, period) }

// SetPeriod binds every later sweep, for the files that are there too.
func SetPeriod(ctx context.Context, b bucket.Bucket, period time.Duration) error {
	_, err := bucket.Write(ctx, b, PeriodKey, encodePeriod(period))
	return err
}

// A Term tells how much of their time files have left. It may take them for older than a sweep does, but hardly for younger.
type Term struct {
	period time.Duration
	// now is zero if the bucket's period or its age counter cannot be read.
	now   wal.Tick
	swept wal.Tick
}

// counterLag is more than the stored counter is behind a sweeper's time.
const counterLag = time.Minute

// ReadTerm returns a bucket's, as it is now.
func ReadTerm(ctx context.Context, b bucket.Bucket) (Term, error) {
	period, err := ReadPeriod(ctx, b)
	var counter []byte
	if err == nil {
		counter, _, err = b.Get(ctx, age.Key, bucket.Absent)
	}
	if errors.Is(err, errBadPeriod) || errors.Is(err, bucket.ErrNotFound) {
		return Term{}, nil
	}
	var swept wal.Tick
	if err == nil {
		swept, _, err = readSwept(ctx, b)
	}
	mark, _ := age.MarkOf(counter)
	return Term{period, mark.Value, swept}, err
}

func (t Term) left(key string) (_ time.Duration, isKnown bool) {
	f, ok := fileOf(key)
	return t.period - time.Duration(t.now-f.written)*time.Millisecond, ok && t.now != 0
}

// IsOver reports whether a file, or its note, is known to have had its time.
func (t Term) IsOver(key string) bool {
	left, isKnown := t.left(key)
	return isKnown && left < 0
}

// IsRunning reports whether it is known that no sweep has deleted a file.
func (t Term) IsRunning(key string) bool {
	left, isKnown := t.left(key)
	return isKnown && left > counterLag && !t.MayBeSwept(key)
}

// Sweep deletes the files that have had their time, by both the age counter and the store's clock, which has reached storeTime.
// The clock may be wrong, and a counter that is begun anew may jump. It also writes the notes that the others lack.
func (k Keeper) Sweep(ctx context.Context, storeTime time.Time) (deletedBytes int64, err error) {
	deletedBytes, err = k.sweep(ctx, Prefix, storeTime)
	if err == nil && k.Replicas.Format() >= wal.Format10 {
		if _, err = k.sweep(ctx, NotePrefix, storeTime); err == nil { // Those are of lost files.
			err = NoteAll(ctx, k.Bucket)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("sweep the audit trail: %w", err)
	}
	return deletedBytes, nil
}

func (k Keeper) sweep(ctx context.Context, prefix string, storeTime time.Time) (deletedBytes int64, _ error) {
	for page, err := range bucket.Pages(ctx, k.Bucket, prefix, "") {
		var due []bucket.Info
		if err == nil && len(page) > 0 {
			due, err = k.due(ctx, page, storeTime)
		}
		var keys, notes []string
		for _, o := range due {
			keys, notes, deletedBytes = append(keys, o.Key), append(notes, NoteOf(o.Key)), deletedBytes+o.Size
		}
		if len(keys) > 0 && k.Replicas.Format() >= wal.Format10 {
			err = noteSwept(ctx, k.Bucket, keys)
		}
		if len(keys) > 0 && prefix == Prefix && err == nil {
			err = k.Bucket.Delete(ctx, notes...)
		}
		if len(keys) > 0 && err == nil {
			err = k.Bucket.Delete(ctx, keys...)
		}
		if err != nil {
			return 0, err
		}
	}
	return deletedBytes, nil
}

// due reads the period for each page, so that a longer one stops a sweep that is running.
func (k Keeper) due(ctx context.Context, page []bucket.Info, storeTime time.Time) (due []bucket.Info, _ error) {
	period, err := ReadPeriod(ctx, k.Bucket)
	if err != nil {
		return nil, err
	}
	now, err := k.Replicas.Config().Clock.Read(ctx)
	if err != nil {
		return nil, err
	}
	for _, o := range page {
		if f, ok := fileOf(o.Key); ok && now.Add(-period).After(f.written) && storeTime.Sub(o.Modified) > period {
			due = append(due, o)
		}
	}
	return due, nil
}
