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
	key, err := findSign(ctx, b, repo)
	if err != nil {
		return err
	}
	return checkLost(ctx, b, repo, key)
}

// findSign returns a key that shows that a name has had an index, if any does. It asks for all at once.
func findSign(ctx context.Context, b bucket.Bucket, repo wal.Repo) (string, error) {
	var (
		group      errgroup.Group
		note, name string
	)
	group.Go(func() (err error) {
		note, err = signAt(ctx, b, repo.ErasedKey())
		return err
	})
	group.Go(func() (err error) {
		name, err = signAt(ctx, b, repo.NameKey())
		return err
	})
	file, err := signOfIndex(ctx, b, repo)
	err = cmp.Or(err, group.Wait())
	return cmp.Or(file, note, name), err
}

// CheckNamedLog is [CheckNoLostLog] for a reader. It asks only [wal.Repo.NameKey], and so costs one read.
func CheckNamedLog(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	key, err := signAt(ctx, b, repo.NameKey())
	if err != nil {
		return err
	}
	return checkLost(ctx, b, repo, key)
}

// checkLost takes a key that shows that a name has had an index, unless none does.
func checkLost(ctx context.Context, b bucket.Bucket, repo wal.Repo, key string) error {
	if key == "" {
		return nil
	}
	head, err := ReadHead(ctx, b, repo, Head{}) // The log may have begun since the caller looked.
	if err == nil && head.Index.Unused() {
		return fmt.Errorf("%s: %w (it still has %s)", repo, wal.ErrLostIndex, key)
	}
	return err
}

// signAt returns a key, if the bucket has it.
func signAt(ctx context.Context, b bucket.Bucket, key string) (string, error) {
	_, note, err := b.Get(ctx, key, bucket.Absent)
	if asCopy, isCopy := bucket.As[copied](b); errors.Is(err, bucket.ErrNotFound) || (err == nil && isCopy && asCopy.MayPrecedeIndex(note)) {
		return "", nil
	}
	return key, err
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
// It checks the store beside its reads, and not after them: the swap that begins a log is followed by a check of its own.
// The list of revocations may begin again, since no token works without it. Each revocation has a key of its own too.
func (s *Service) CheckBeginning(ctx context.Context, repo wal.Repo, head Head) error {
	return s.storeOf(repo, nil).checkBeginning(ctx, head)
}

func (s store) checkBeginning(ctx context.Context, head Head) error {
	if !head.Known() || !head.Index.Unused() || s.repo.Reserved() {
		return nil
	}
	var beside errgroup.Group
	beside.Go(func() error { return bucket.CheckStore(ctx, s.config.Bucket) })
	key, err := findSign(bucket.Presuming(ctx), s.config.Bucket, s.repo)
	if err := cmp.Or(beside.Wait(), err); err != nil {
		return err
	}
	return checkLost(ctx, s.config.Bucket, s.repo, key)
}

// MarkBegun writes [wal.Repo.BegunKey] and [wal.Repo.NameKey], side by side. Without them, the loss of a new log's index would not show.
func (s *Service) MarkBegun(ctx context.Context, repo wal.Repo) error {
	if repo.Reserved() {
		return nil
	}
	var name errgroup.Group
	name.Go(func() error { return writeName(ctx, s.config.Bucket, repo) })
	_, err := bucket.Write(ctx, s.config.Bucket, repo.BegunKey(), new(wal.Page).Encode())
	return cmp.Or(err, name.Wait())
}

// EnsureName writes [wal.Repo.NameKey] for a log that has an index, unless the bucket has it.
func EnsureName(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	if repo.Reserved() {
		return nil
	}
	if _, _, err := b.Get(ctx, repo.NameKey(), bucket.Absent, bucket.AnyStore()); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return writeName(ctx, b, repo)
}

func writeName(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	return b.Put(ctx, repo.NameKey(), strings.NewReader(""), 0)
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
