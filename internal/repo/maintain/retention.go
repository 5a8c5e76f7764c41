package maintain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// defaultRetention is the retention of a bucket on which no server has run.
	defaultRetention = 24 * time.Hour
	// RetentionKey holds the longest retention with which a server has started, until it is shortened on purpose.
	// Every collection honours it, so that no server or tool takes what another has promised to keep.
	RetentionKey = "maintain/retention"
	// retentionAttempts bounds the servers that may change it while one is starting.
	retentionAttempts = 16
)

var errBadRetention = errors.New(RetentionKey + " does not hold a duration; start a server to rewrite it")

// PublishRetention records a server's retention, and returns the bucket's. A longer one
// stays as it is, unless it is shortenFrom.
func PublishRetention(ctx context.Context, b bucket.Bucket, retain, shortenFrom time.Duration) (time.Duration, error) {
	for attempt := 1; ; attempt++ {
		stored, version, err := storedRetention(ctx, b)
		switch stays := stored == retain || (stored > retain && stored != shortenFrom); {
		case err == nil && version != bucket.Absent && stays:
			return stored, nil
		case err == nil, errors.Is(err, errBadRetention):
			_, err = b.Swap(ctx, RetentionKey, version, []byte(retain.String()))
		}
		if err == nil {
			return retain, nil
		}
		if !errors.Is(err, bucket.ErrConflict) || attempt == retentionAttempts {
			return 0, fmt.Errorf("publish the retention: %w", err)
		}
	}
}

// ReadRetention returns the retention with which the bucket's servers run.
func ReadRetention(ctx context.Context, b bucket.Bucket) (time.Duration, error) {
	retain, version, err := storedRetention(ctx, b)
	if err == nil && version == bucket.Absent {
		return defaultRetention, nil
	}
	return retain, err
}

// storedRetention returns zero if there is none.
func storedRetention(ctx context.Context, b bucket.Bucket) (time.Duration, bucket.Version, error) {
	text, info, err := b.Get(ctx, RetentionKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return 0, bucket.Absent, nil
	} else if err != nil {
		return 0, bucket.Absent, err
	}
	retain, err := ParseRetention(text)
	return retain, info.Version, err
}

// ParseRetention takes the bytes of [RetentionKey].
func ParseRetention(text []byte) (time.Duration, error) {
	retain, err := time.ParseDuration(string(text))
	if err != nil || retain < 0 {
		return 0, errBadRetention
	}
	return retain, nil
}

// readRetention comes before a collection, since a server with a longer window may have started after this one.
func (j *job) readRetention(ctx context.Context) error {
	stored, _, err := storedRetention(ctx, j.config.Bucket)
	if err != nil {
		return fmt.Errorf("read the retention: %w", err)
	}
	if stored > j.retain {
		j.Progressf("Retaining %v, as another server was told to, and not this one's %v; see kedge serve --shorten-retain-from", stored, j.retain)
		j.retain = stored
	}
	return nil
}
