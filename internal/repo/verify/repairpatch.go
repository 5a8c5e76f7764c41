package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
)

// The mending of a part of a record is tried patchAttempts times, patchPause apart, and each write is given patchTimeout.
const (
	patchAttempts = 12
	patchPause    = time.Second
	patchTimeout  = 2 * time.Minute
)

// patch mends a stored record with some parts taken from a copy, and whatever the bucket lacks of it.
// The rest of the copy has not been checked, and a repository that this repair has not read may use those bytes.
func (r *repair) patch(ctx context.Context, parts []bucket.Link, content *scratch.Spool) error {
	key := parts[0].Key
	copied, err := io.ReadAll(content.Reader())
	if err != nil {
		return fmt.Errorf("read the copy of %s: %w", key, err)
	}
	r.progress("Putting back " + key)
	for attempt := range patchAttempts {
		if attempt > 0 && !clock.Sleep(ctx, patchPause) {
			break
		}
		// Nothing checks the rest of what is stored, so two reads must agree.
		stored, info, errFirst := r.Bucket.Get(ctx, key, bucket.Absent)
		again, _, errAgain := r.Bucket.Get(ctx, key, bucket.Absent)
		for _, err := range []error{errFirst, errAgain} {
			if err != nil && !errors.Is(err, bucket.ErrNotFound) {
				return fmt.Errorf("read %s: %w", key, err)
			}
		}
		if !bytes.Equal(stored, again) {
			err = errors.New("two reads of it differ")
			continue
		}
		stored = slices.Concat(stored, copied[min(len(stored), len(copied)):])
		for _, part := range parts {
			copy(stored[part.Offset:], copied[part.Offset:][:part.Size])
		}
		// It swaps, since another fork's repair may be mending another part.
		try, cancel := context.WithTimeout(ctx, patchTimeout)
		_, err = r.Bucket.Swap(try, key, info.Version, stored)
		cancel()
		if err == nil {
			r.notePutBack(key)
			return nil
		}
	}
	return fmt.Errorf("put back %s: %w", key, err)
}
