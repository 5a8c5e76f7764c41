package bucket

import (
	"context"
	"errors"
)

// Look fails with [ErrNotFound] unless the key names an object. It reads one byte.
func Look(ctx context.Context, b Bucket, key string, opts ...Option) error {
	err := b.ReadAt(ctx, key, make([]byte, 1), 0, opts...)
	if errors.Is(err, ErrMismatch) {
		return nil // The object is empty.
	}
	return err
}
