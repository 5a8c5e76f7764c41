package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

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
	var (
		group errgroup.Group
		note  string
	)
	group.Go(func() (err error) {
		note, err = noteOfErasure(ctx, b, repo)
		return err
	})
	file, err := signOfIndex(ctx, b, repo)
	err = cmp.Or(err, group.Wait())
	key := cmp.Or(file, note)
	if err != nil || key == "" {
		return err
	}
	head, err := ReadHead(ctx, b, repo, Head{}) // The log may have begun since the caller looked.
	if err == nil && head.Index.Unused() {
		return fmt.Errorf("%s: %w (it still has %s)", repo, wal.ErrLostIndex, key)
	}
	return err
}

// noteOfErasure returns [wal.Repo.ErasedKey], if the bucket has it.
func noteOfErasure(ctx context.Context, b bucket.Bucket, repo wal.Repo) (string, error) {
	_, note, err := b.Get(ctx, repo.ErasedKey(), bucket.Absent)
	if asCopy, isCopy := bucket.As[copied](b); errors.Is(err, bucket.ErrNotFound) || (err == nil && isCopy && asCopy.MayPrecedeIndex(note)) {
		return "", nil
	}
	return repo.ErasedKey(), err
}

// LastGeneration returns the latest in which a name has a file.
func LastGeneration(ctx context.Context, b bucket.Bucket, repo wal.Repo) (last wal.Generation, _ error) {
	for o, err := range bucket.Objects(ctx, b, repo.DataPrefix(), "") {
		if err != nil || followsGenerations(repo, o.Key) {
			return last, err
		}
		if g, inLog := repo.GenerationOf(o.Key); inLog && wal.IsDataKey(o.Key) {
			last = max(last, g)
		}
	}
	return last, nil
}

// followsGenerations reports whether a listing of a name's data has passed the log's files, which sort first.
func followsGenerations(repo wal.Repo, key string) bool {
	return strings.TrimPrefix(key, repo.DataPrefix()) > ":"
}

// signOfIndex returns the key of a file that shows that a name has had an index, if there is one.
func signOfIndex(ctx context.Context, b bucket.Bucket, repo wal.Repo) (string, error) {
	asCopy, isCopy := bucket.As[copied](b)
	var hasFirst, hasLater bool
	for o, err := range bucket.Objects(ctx, b, repo.DataPrefix(), "") {
		if err != nil {
			return "", err
		}
		if followsGenerations(repo, o.Key) {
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
