package bucketcopy

import (
	"context"
	"fmt"
	"strconv"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// resumedPrefix and a name make a key in a bucket that has lost that index. It has the position at which the log last went on.
	resumedPrefix = ownPrefix + "resumed/"
	// resumedLead is what a log is taken to gain at most between two recoveries with no pass between: ten days' at 20,000 entries a second.
	resumedLead = lead / 64
)

// reservePosition returns where a recovered log goes on: at least at a position, and beyond each earlier recovery, whose index may be lost too.
func reservePosition(ctx context.Context, b bucket.Bucket, repo wal.Repo, least wal.Position) (reserved wal.Position, err error) {
	key := resumedPrefix + string(repo)
	err = update(ctx, b, key, func(old []byte) ([]byte, error) {
		reserved = least
		if old != nil {
			last, err := strconv.ParseUint(string(old), 10, 64)
			if err != nil {
				return nil, fmt.Errorf("%s is damaged; delete it: %w", key, err)
			}
			reserved = max(least, wal.Position(last)+resumedLead)
		}
		return fmt.Append(nil, uint64(reserved)), nil
	})
	return reserved, err
}
