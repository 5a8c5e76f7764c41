package trail

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// SweptKey holds, twice, the tick of the newest file that a sweep has deleted. The period may have been
// raised since, so only this tells a copy that a file which it still has was not lost.
const SweptKey = "maintain/audit-swept"

// readSwept takes damage for zero, by which every missing file may be lost.
func readSwept(ctx context.Context, b bucket.Bucket) (swept wal.Tick, _ bucket.Version, _ error) {
	text, info, err := b.Get(ctx, SweptKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) {
		return 0, bucket.Absent, nil
	}
	var again wal.Tick
	if _, bad := fmt.Sscanf(string(text), periodText, &swept, &again); bad != nil || swept != again {
		swept = 0
	}
	return swept, info.Version, err
}

// noteSwept comes before the deletion of some files.
func noteSwept(ctx context.Context, b bucket.Bucket, keys []string) error {
	var newest wal.Tick
	for _, key := range keys {
		f, _ := fileOf(key) // Only a file is ever due.
		newest = max(newest, f.written)
	}
	for {
		swept, version, err := readSwept(ctx, b)
		if err != nil || swept >= newest {
			return err
		}
		if _, err := b.Swap(ctx, SweptKey, version, fmt.Appendf(nil, periodText, newest, newest)); !errors.Is(err, bucket.ErrConflict) {
			return err
		}
	}
}

// MayBeSwept reports whether a file, or its note, is no newer than one that a sweep has deleted.
func (t Term) MayBeSwept(key string) bool {
	f, ok := fileOf(key)
	return ok && t.swept != 0 && f.written <= t.swept
}
