package revocation

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// If someone puts an older index back, the log forgets its latest revocations. So each also has an empty
// key outside the log, named for the position at which it was logged:
//
//	revoked/POSITION-UNTIL-KEY
//
// Only this package changes the list, and it first logs again what lies beyond the list's last
// change. So the lost ones are always there, and one listing, usually empty, finds them.
const (
	copyPrefix = wal.RevokedPrefix
	// maxRelogged bounds the entries that go into one push.
	maxRelogged = 100_000
)

func (e entry) copyKey(logged wal.Position) string {
	return copyPrefix + sortable(int64(logged)) + "-" + e.until + "-" + e.key
}

// relog logs the entries that have a copy from after the list's last change, unless the list has them.
// It reports whether there are such copies, whoever has logged them.
func (l *List) relog(ctx context.Context) (bool, error) {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	before, err := c.Confirm(ctx)
	if err != nil {
		return false, err
	}
	before.Release() // Only its facts are used.
	var copied []entry
	for o, err := range bucket.Objects(ctx, l.config.Bucket, copyPrefix, copyPrefix+sortable(int64(before.Changed)+1)) {
		if err != nil {
			return false, fmt.Errorf("%w: list the copies of revocations: %w", replica.ErrUnconfirmed, err)
		}
		if e, ok := entryOfCopy(o.Key); ok {
			copied = append(copied, e)
		}
	}
	// Most copies are only newer than that snapshot. The next is read after the listing, and has those.
	_, err = logMissing(ctx, c, copied)
	return len(copied) > 0, err
}

// logMissing logs the entries that the list does not have, and returns the keys that their copies would have.
func logMissing(ctx context.Context, c *propose.Proposer, entries []entry) (copies []string, _ error) {
	for batch := range slices.Chunk(entries, maxRelogged) {
		var missing []entry
		position, err := change(ctx, c, pruneActor, func(s *wal.State) (updates []wal.Update, _ error) {
			missing = nil
			seen := make(map[entry]bool)
			for _, e := range batch {
				_, logged, err := s.Refs.Get(e.keyName())
				if err != nil {
					return nil, err
				}
				if !logged && !seen[e] && e.until >= droppedBefore(s) {
					updates, missing = append(updates, e.creation()...), append(missing, e)
				}
				seen[e] = true
			}
			return updates, nil
		})
		if err != nil {
			return copies, err
		}
		for _, e := range missing {
			copies = append(copies, e.copyKey(position))
		}
	}
	return copies, nil
}

// entryOfCopy reports false for a key that is not of copyKey's making.
func entryOfCopy(name string) (e entry, ok bool) {
	digits, rest, _ := strings.Cut(strings.TrimPrefix(name, copyPrefix), "-")
	e = entryOf(rest)
	position, _ := strconv.ParseUint(digits, 10, 64)
	until, _ := strconv.ParseInt(e.until, 10, 64)
	isKey := len(e.key) == 2*len(key{}) && strings.Trim(e.key, "0123456789abcdef") == ""
	return e, isKey && e.until == sortable(until) && name == e.copyKey(wal.Position(position))
}
