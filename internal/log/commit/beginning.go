package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A copied is a bucket that began as a copy of another. The copier writes a log's files before its index.
type copied interface {
	// MayPrecedeIndex reports whether the copier may have been stopped between a file and that index.
	MayPrecedeIndex(file bucket.Info) bool
}

// CheckNoLostLog fails with [wal.ErrLostIndex] if a name has no index, and its files show that it has had one.
func CheckNoLostLog(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	key, err := signOfIndex(ctx, b, repo)
	if err != nil || key == "" {
		return err
	}
	head, err := ReadHead(ctx, b, repo, Head{}) // The log may have begun since the caller looked.
	if err == nil && head.Index.Unused() {
		return fmt.Errorf("%s: %w (it still has %s)", repo, wal.ErrLostIndex, key)
	}
	return err
}

// signOfIndex returns the key of a file that shows that a name has had an index, if there is one.
func signOfIndex(ctx context.Context, b bucket.Bucket, repo wal.Repo) (string, error) {
	asCopy, isCopy := bucket.As[copied](b)
	var hasFirst, hasLater bool
	for o, err := range bucket.Objects(ctx, b, repo.DataPrefix(), "") {
		if err != nil {
			return "", err
		}
		if rest := strings.TrimPrefix(o.Key, repo.DataPrefix()); rest > ":" { // The generations sort first.
			break
		}
		if !wal.IsDataKey(o.Key) || (isCopy && asCopy.MayPrecedeIndex(o)) {
			continue
		}
		if repo.ShowsIndex(o.Key) {
			return o.Key, nil
		}
		if wal.KindOf(o.Key) != wal.KindRecord {
			continue
		}
		data, _, err := b.Get(ctx, o.Key, bucket.Absent)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return "", err
		}
		begins, follows := repo.PlaceOfRecord(data)
		hasFirst, hasLater = hasFirst || begins, hasLater || follows
		if hasFirst && hasLater {
			return o.Key, nil
		}
	}
	return "", nil
}

// CheckBeginning is [CheckNoLostLog] for an entry that is about to follow a head.
// The list of revocations may begin again, since no token works without it. Each revocation has a key of its own too.
func (s *Service) CheckBeginning(ctx context.Context, repo wal.Repo, head Head) error {
	return s.storeOf(repo, nil).checkBeginning(ctx, head)
}

func (s store) checkBeginning(ctx context.Context, head Head) error {
	if !head.Known() || !head.Index.Unused() || s.repo.Reserved() {
		return nil
	}
	return CheckNoLostLog(ctx, s.config.Bucket, s.repo)
}

// MarkBegun writes [wal.Repo.BegunKey]. If that fails, the log's next record will show as much.
func (s *Service) MarkBegun(ctx context.Context, repo wal.Repo) {
	if repo.Reserved() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	if _, err := bucket.Write(ctx, s.config.Bucket, repo.BegunKey(), new(wal.Page).Encode()); err != nil {
		s.config.Log.Debug("cannot mark the beginning of a log", "repo", repo, "error", err)
	}
}

// beginsUnchecked reports whether a swap would create the index for someone who knew of a log, and so has not called
// [Service.CheckBeginning], or for nobody. One that links nothing creates it all the same, for those who are waiting.
func (m *machine) beginsUnchecked(a *attempt) bool {
	if !m.head.Index.Unused() {
		return false
	}
	requests := slices.Concat(m.waiting.proposals(), m.waiting.checkpoints, a.checkpoints)
	for _, b := range slices.Concat([]*batch{a.carried}, a.batches, m.waiting.written) {
		if b != nil {
			requests = append(requests, b.requests...)
		}
	}
	return len(requests) == 0 || slices.ContainsFunc(requests, func(r *request) bool {
		return r.stored != nil || r.checkpoint != nil || r.proposal.FollowsEntries()
	})
}
