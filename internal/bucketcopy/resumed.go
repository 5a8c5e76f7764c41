package bucketcopy

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// resumedPrefix and a name make a key in a bucket that has lost that index. It has the position at which the log last went on.
	resumedPrefix = ownPrefix + "resumed/"
	// resumedLead is what a log is taken to gain at most between two recoveries with no pass between: ten days' at 20,000 entries a second.
	resumedLead = lead / 64
	// recoveryLead leaves a server that knew a little more than the recovery does in no doubt that it is one.
	recoveryLead = 2 * wal.RecoveryLead
)

// positionBeyond returns one that a lost log has not reached, in a bucket with that marker. Known is one that it had, or zero.
func positionBeyond(m marker, known wal.Position) wal.Position {
	position := wal.PositionNotReachedBy(time.Now(), known)
	if m.Floor > 0 {
		position = max(position, m.Floor+lead/2)
	}
	return position + recoveryLead
}

// replaceIndex puts a recovered index in place of a version that had some bytes, or of the hold that a server has put on those meanwhile.
func replaceIndex(ctx context.Context, b bucket.Bucket, repo wal.Repo, old []byte, version bucket.Version, ix *wal.Index) error {
	ix.Swaps = max(ix.Swaps, uint64(ix.Position)) // It is later than every version of the lost log, which peers may still pass on.
	err := replaceOnce(ctx, b, repo.IndexKey(), version, ix.Encode())
	if err == nil {
		return nil
	}
	present, version, _ := readIfAny(ctx, b, repo.IndexKey())
	if hold, isHeld := wal.DecodeHeldIndex(present); isHeld && bytes.Equal(hold.Index, old) && hold.Reached+wal.RecoveryLead <= ix.Position {
		return replaceOnce(ctx, b, repo.IndexKey(), version, ix.Encode())
	}
	return err
}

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
