package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	errDamaged = fmt.Errorf("%w with the record's bytes", bucket.ErrNotFound)
	errLetGo   = errors.New("the index no longer has the record's bytes")
)

// A store is the bucket as one repository's calls use it.
type store struct {
	config  *Config
	metrics *metrics
	repo    wal.Repo
	hedge   bucket.Option
}

func (s *Service) storeOf(repo wal.Repo, hedge bucket.Option) store {
	return store{config: &s.config, metrics: &s.metrics, repo: repo, hedge: hedge}
}

func inParallel(n int, read func(i int)) {
	var group errgroup.Group
	group.SetLimit(maxReads)
	for i := range n {
		group.Go(guard.Func(func() error {
			read(i)
			return nil
		}))
	}
	if err := group.Wait(); err != nil {
		panic(err) // A result is missing, so the caller's guard must end the call.
	}
}

func (s store) readHead(ctx context.Context, known Head) (Head, error) {
	return ReadHead(ctx, s.config.Bucket, s.repo, known, s.hedge)
}

// swapIndex gives a hedged request an index with another nonce, so that no version can land twice.
func (s store) swapIndex(ctx context.Context, old bucket.Version, index *wal.Index, besideCheck func()) (Head, time.Duration, error) {
	begun := time.Now()
	encoded := index.Encode()
	other := *index
	other.Nonce = wal.NewNonce()
	twin := &bucket.Twin{Body: other.Encode}
	version, err := s.config.Bucket.Swap(ctx, s.repo.IndexKey(), old, encoded, s.hedge, bucket.WithTwin(twin), bucket.BesideCheck(besideCheck))
	if twin.Won {
		index, encoded = &other, other.Encode()
	}
	return Head{Index: index, Version: version, encoded: encoded}, time.Since(begun), err
}

// count reports the outcome of a swap.
func (s store) count(a *attempt, err error) {
	if err != nil {
		s.metrics.setbacks.Inc()
		if !errors.Is(err, bucket.ErrConflict) {
			s.config.Log.Warn("swap got no answer", "repo", s.repo, "error", err)
		}
		return
	}
	s.metrics.swaps.Inc()
	for _, b := range a.batches {
		s.metrics.entries.Add(float64(b.entries()))
	}
	if b := a.carried; b != nil {
		s.metrics.entries.Add(float64(len(b.requests)))
		s.metrics.carried.Add(float64(len(b.requests)))
	}
}

// putRecord writes a record, with a nonce if an index could hold it.
func (s store) putRecord(ctx context.Context, record wal.RecordRef, data []byte) (wal.Write, time.Duration, error) {
	var (
		nonce wal.WriteNonce
		tag   bucket.Tag
	)
	if len(data) < wal.MaxCarryingBytes {
		nonce = wal.NewWriteNonce()
	}
	object := nonce.After(data)
	begun := time.Now()
	err := s.config.Bucket.Put(ctx, record.Link(s.repo).Key, bytes.NewReader(object), int64(len(object)), s.hedge, bucket.TagInto(&tag))
	if err != nil {
		return wal.Write{}, 0, err
	}
	s.metrics.records.Inc()
	return wal.Write{Nonce: nonce, Tag: tag}, time.Since(begun), nil
}

// find reads a few bytes of a file: its nonce, unless nonceAt is zero.
func (s store) find(ctx context.Context, key string, nonceAt int64) finding {
	var tag bucket.Tag
	if nonceAt == 0 {
		err := bucket.Look(ctx, s.config.Bucket, key, s.hedge, bucket.TagInto(&tag))
		return finding{wal.Write{Tag: tag}, err}
	}
	nonce := make([]byte, wal.WriteNonceBytes)
	err := s.config.Bucket.ReadAt(ctx, key, nonce, nonceAt, s.hedge, bucket.TagInto(&tag))
	if errors.Is(err, bucket.ErrMismatch) {
		return finding{} // This write has none.
	}
	return finding{wal.Write{Nonce: wal.WriteNonce(nonce), Tag: tag}, err}
}

// readRecord reads all of a record, since an index lets go of its bytes only for a file that has them too.
func (s store) readRecord(ctx context.Context, record wal.RecordRef) finding {
	link := record.Link(s.repo)
	data := make([]byte, link.Size+int64(wal.WriteNonceBytes))
	var tag bucket.Tag
	err := s.config.Bucket.ReadAt(ctx, link.Key, data, 0, s.hedge, bucket.TagInto(&tag))
	found := finding{wal.Write{Nonce: wal.WriteNonce(data[link.Size:]), Tag: tag}, err}
	if errors.Is(err, bucket.ErrMismatch) { // It has no nonce, or has been cut short.
		found = finding{err: s.config.Bucket.ReadAt(ctx, link.Key, data[:link.Size], 0, s.hedge)}
	}
	if errors.Is(found.err, bucket.ErrMismatch) || (found.err == nil && link.Check(data[:link.Size]) != nil) {
		return finding{err: errDamaged}
	}
	return found
}

// mend writes a record from the bytes in an index, after a read of it has failed. Its key and bytes are
// final, so anyone may. But that index may be old, and a record that has been purged must not return.
func (s store) mend(ctx context.Context, record wal.RecordRef, cause error) (wal.Write, error) {
	key := record.Link(s.repo).Key
	head, err := s.readHead(ctx, Head{})
	if err != nil {
		return wal.Write{}, err
	}
	if !head.Index.Carries(s.repo, key) {
		return wal.Write{}, errLetGo
	}
	if errors.Is(cause, errDamaged) {
		s.config.Log.Warn("a record is damaged in the bucket, and is written again", "repo", s.repo, "key", key)
	}
	write, _, err := s.putRecord(ctx, record, record.Carried)
	return write, err
}

// MakeDurable returns nil once the record that an index carries, if any, has been written. Its committer may have died first.
func (s *Service) MakeDurable(ctx context.Context, repo wal.Repo, index *wal.Index) error {
	record, carried := index.Carried()
	if !carried {
		return nil
	}
	store := s.storeOf(repo, bucket.HedgeIf(false))
	err := store.readRecord(ctx, record).err
	if err != nil {
		_, err = store.mend(ctx, record, err)
	}
	if errors.Is(err, errLetGo) {
		return nil
	}
	return err
}

// Unmended returns the oldest record whose bytes the index has, if the bucket does not give it back even when it has been
// written again. The tail cannot be spilled past it, so the index fills up. It is the zero link if that is not known to be so.
func (s *Service) Unmended(ctx context.Context, repo wal.Repo) (link bucket.Link, damaged bool) {
	store := s.storeOf(repo, bucket.HedgeIf(false))
	head, err := store.readHead(ctx, Head{})
	if err != nil || len(head.Index.Kept()) == 0 {
		return bucket.Link{}, false
	}
	record := head.Index.Kept()[0]
	if !errors.Is(store.readRecord(ctx, record).err, bucket.ErrNotFound) {
		return bucket.Link{}, false
	}
	if _, _, err := store.putRecord(ctx, record, record.Carried); err != nil {
		return bucket.Link{}, false
	}
	err = store.readRecord(ctx, record).err
	if !errors.Is(err, bucket.ErrNotFound) {
		return bucket.Link{}, false
	}
	link = record.Link(repo)
	s.config.Log.Error("the bucket does not give back a record that has been written again", "repo", repo, "key", link.Key)
	return link, errors.Is(err, errDamaged)
}
