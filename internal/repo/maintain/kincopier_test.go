package maintain_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/repo/maintain"
)

// Package bucketcopy imports maintain, so only an external test can.
func init() {
	maintain.CopyBucket = func(t *testing.T, from, to bucket.Bucket, keep time.Duration, thenClaim bool) error {
		log := slog.New(slog.DiscardHandler)
		c, err := bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Keep: keep, Log: log})
		if err != nil {
			return err
		}
		defer c.Close()
		if _, err = c.Pass(t.Context()); err == nil {
			_, err = c.Prune(t.Context())
		}
		if thenClaim {
			_, errPromote := bucketcopy.Promote(t.Context(), to)
			return errors.Join(err, errPromote)
		}
		return errors.Join(err, c.Save(t.Context()))
	}
}
