package bucket

import (
	"context"
	"errors"
	"time"
)

// If an upload is aborted as it completes, Ceph confirms both, and keeps an object whose parts are gone. So no writer
// relies on an upload that has lasted MaxUploadTime, and nobody else aborts one until it is days older than that.
const (
	MaxUploadTime = 3 * 24 * time.Hour
	AbandonedAge  = 7 * 24 * time.Hour
)

// IsAbandoned reports whether anyone may abort an upload, whatever its key is for.
func IsAbandoned(ctx context.Context, b Bucket, u Upload, now time.Time) bool {
	// Ceph can go on listing an upload that has become an object. Aborting it would destroy that.
	return now.Sub(u.Begun) > AbandonedAge && errors.Is(Look(ctx, b, u.Key), ErrNotFound)
}
