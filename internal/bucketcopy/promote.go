package bucketcopy

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// ErrNotPromoted refuses a server or a change on a copy. It would be answered from stale data, and lost to the real cluster.
var ErrNotPromoted = errors.New("the bucket is a copy that kedge bucket copy keeps, so it takes no server and no change; " +
	"give the cluster's own bucket, or if this one is to replace it, first run: kedge bucket promote URL")

// Promoted describes a bucket that is no longer a copy.
type Promoted struct {
	// AsOf is a time up to which it has every change of its source. It is zero if no pass was complete.
	AsOf time.Time
	// Rehearsal says that it is a copy of a copy, so its servers post to no webhook.
	Rehearsal bool
}

// Promote ends all copying to a bucket, for good, so that servers can start on it. It may be repeated.
func Promote(ctx context.Context, b bucket.Bucket) (Promoted, error) {
	if err := checkLevel(ctx, b); err != nil {
		return Promoted{}, err
	}
	m, err := updateMarker(ctx, b, func(m *marker) error {
		if m.Writer == "" {
			return errors.New("the bucket is not a copy, so there is nothing to promote; give the destination of kedge bucket copy, with its prefix")
		}
		m.Claimed = true
		return nil
	})
	return Promoted{AsOf: m.AsOf, Rehearsal: m.Rehearsal}, err
}
