package bucket

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A request that its sender has given up can land at any time, and after a deletion it would bring its file back. So every
// request that writes a user's content has a condition, and [Erase] leaves an empty object, against which no such condition holds.
// To every caller that object is absent. Only a store across a network needs it, and the package retry does all of this.

const (
	erasuresAtOnce = 32
	emptySHA256    = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// ErrErased means that a key was erased while a Put of it was being repeated.
var ErrErased = errors.New("the object was purged while it was being written")

var erasableKey = regexp.MustCompile(`^(?:` + probePrefix + `[^/]+/)?data/[^/]+/[^/]+/` +
	`(?:\d+/[0-9a-f]{24}\.(?:record|pack|snapshot|trunk|graph)|lfs/\d+/[0-9a-f]{64}[-.]\d{20}(?:-[0-9a-f]{32}-\d+)?)$`)

// IsErasable reports whether a key is of a file that is written once, has a user's content, and is never empty.
func IsErasable(key string) bool {
	return erasableKey.MatchString(key) && !strings.Contains(key, emptySHA256)
}

// Erase is [Bucket.Delete], after which no write that has already been sent can bring an erasable key back.
// An upload in parts must be aborted too.
func Erase(ctx context.Context, b Bucket, keys ...string) error {
	var others []string
	group, erasing := errgroup.WithContext(ctx)
	group.SetLimit(erasuresAtOnce)
	for _, key := range keys {
		if !IsErasable(key) {
			others = append(others, key)
			continue
		}
		group.Go(func() error {
			return b.Put(erasing, key, bytes.NewReader(nil), 0, func(o *Options) { o.Erases = true })
		})
	}
	switch err := group.Wait(); {
	case errors.Is(err, ErrNoWrites): // A full store still deletes, and only that makes room.
		others = keys
	case err != nil || len(others) == 0:
		return err
	}
	return b.Delete(ctx, others...)
}
