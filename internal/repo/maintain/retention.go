package maintain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// defaultRetention is the retention of a bucket on which no server has run.
const defaultRetention = 24 * time.Hour

// retentionKey holds the retention of the server that started last. A tool that
// has only the bucket would otherwise collect what the servers promise to keep.
const retentionKey = "maintain/retention"

// PublishRetention records a server's retention for [ReadRetention].
func PublishRetention(ctx context.Context, b bucket.Bucket, retain time.Duration) error {
	text := retain.String()
	if err := b.Put(ctx, retentionKey, strings.NewReader(text), int64(len(text))); err != nil {
		return fmt.Errorf("publish the retention: %w", err)
	}
	return nil
}

// ReadRetention returns the retention with which the bucket's servers run.
func ReadRetention(ctx context.Context, b bucket.Bucket) (time.Duration, error) {
	text, _, err := b.Get(ctx, retentionKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return defaultRetention, nil
	} else if err != nil {
		return 0, err
	}
	retain, err := time.ParseDuration(string(text))
	if err != nil || retain < 0 {
		return 0, fmt.Errorf("%s does not hold a duration; start a server to rewrite it", retentionKey)
	}
	return retain, nil
}
