package trail

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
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

// Sweep deletes the files that have had their time, by both the age counter and the store's clock, which has reached storeTime.
// The clock may be wrong, and a counter that is begun anew may jump.
func (k Keeper) Sweep(ctx context.Context, storeTime time.Time) (deletedBytes int64, _ error) {
	for page, err := range bucket.Pages(ctx, k.Bucket, Prefix, "") {
		var due []bucket.Info
		if err == nil && len(page) > 0 {
			due, err = k.due(ctx, page, storeTime)
		}
		var keys []string
		for _, o := range due {
			keys, deletedBytes = append(keys, o.Key), deletedBytes+o.Size
		}
		if len(keys) > 0 {
			err = k.Bucket.Delete(ctx, keys...)
		}
		if err != nil {
			return 0, fmt.Errorf("sweep the audit trail: %w", err)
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
