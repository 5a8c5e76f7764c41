package maintain

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A fork sees its parent's LFS objects up to a position. If someone puts an older index of the parent
// back, new objects get those positions again. So an empty key outside the log says how far any fork sees.
// Its digits count down, so that the furthest is listed first.
const (
	forkedPrefix = "forked/"
	// forkedKeys bounds the keys that one look at them lists.
	forkedKeys = 16
)

func forkedKey(repo wal.Repo, through wal.Position) string {
	return fmt.Sprintf("%s%s/%020d", forkedPrefix, repo, math.MaxUint64-uint64(through))
}

// listForked returns the positions that a repository's keys stand for, the furthest first.
func listForked(ctx context.Context, b bucket.Bucket, repo wal.Repo) (positions []wal.Position, _ error) {
	prefix := forkedPrefix + string(repo) + "/"
	listed, err := b.List(ctx, prefix, "", forkedKeys)
	for _, o := range listed {
		n, _ := strconv.ParseUint(strings.TrimPrefix(o.Key, prefix), 10, 64)
		if through := wal.Position(math.MaxUint64 - n); o.Key == forkedKey(repo, through) {
			positions = append(positions, through)
		}
	}
	return positions, err
}

// ForkedThrough returns the latest stamp of a repository's LFS objects that any fork of it sees.
func ForkedThrough(ctx context.Context, b bucket.Bucket, repo wal.Repo) (wal.Position, error) {
	positions, err := listForked(ctx, b, repo)
	if err != nil || len(positions) == 0 {
		return 0, err
	}
	return positions[0], nil
}

// markForked comes before a fork of the parent is logged.
func markForked(ctx context.Context, b bucket.Bucket, parent wal.Ancestor) error {
	positions, err := listForked(ctx, b, parent.Repo)
	if err != nil || (len(positions) > 0 && positions[0] >= parent.Through) {
		return err
	}
	if err := b.Put(ctx, forkedKey(parent.Repo, parent.Through), bytes.NewReader(nil), 0); err != nil {
		return err
	}
	var passed []string
	for _, through := range positions {
		passed = append(passed, forkedKey(parent.Repo, through))
	}
	if len(passed) > 0 {
		_ = b.Delete(ctx, passed...) // The next fork will try again.
	}
	return nil
}
