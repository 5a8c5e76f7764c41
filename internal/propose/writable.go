package propose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/simplelru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// Once a change has been submitted, a failure to write it can only be called unknown. So a change that gets no verdict raises
// two doubts, and each is settled by a trial before another change is submitted. See journal/bugs/fixed/part-of-the-store-is-full.md.
//
//   - That of its repository is settled by writes under that repository's prefixes, and by the record that its index still carries.
//   - That of all the others is settled by the next of them to change. Its trial also spreads keys over the store's shards.

const (
	// spreadKeys miss one shard of eight once in 70 trials.
	spreadKeys      = 32
	maxDoubtedRepos = 1 << 16
	// A trial ends in time for a refusal within 15 s.
	trialTimeout = 12 * time.Second
	// trialGap is how long [Set.WhileWritable] waits between trials. The first comes in time to fail before a verdict is given up.
	trialGap = 3 * time.Second
)

var errNoReads = errors.New("a read has failed")

type doubts struct {
	// raised spares the lock to a server that has never had any.
	raised atomic.Bool
	trials singleflight.Group

	mu     sync.Mutex
	others doubt
	// repos has a *doubt for each [wal.Repo].
	repos *simplelru.LRU
	// failing is a key that was not written though one beside it was, so that no later trial misses its shard.
	failing string
}

type doubt struct {
	stands bool
	// cleared is when the last trial that passed began.
	cleared time.Time
}

// raise ignores a change that was already waiting when a trial passed. So an overload costs a trial in 12 s, and not one for each change.
func (d *doubt) raise(sent time.Time) { d.stands = d.stands || !sent.Before(d.cleared) }

// ofLocked returns the doubt of a repository.
func (d *doubts) ofLocked(repo wal.Repo) *doubt {
	if d.repos == nil {
		d.repos, _ = simplelru.NewLRU(maxDoubtedRepos, nil) // The size is positive.
	}
	own, ok := d.repos.Get(repo)
	if !ok {
		own = new(doubt)
		d.repos.Add(repo, own)
	}
	return own.(*doubt)
}

func (d *doubts) standing(repo wal.Repo) (own, others bool) {
	if !d.raised.Load() {
		return false, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	found, ok := d.repos.Peek(repo)
	return ok && found.(*doubt).stands, d.others.stands
}

// DoubtWritable notes that a change to a repository, which was sent at a time, could not be written.
func (s *Set) DoubtWritable(repo wal.Repo, sent time.Time) {
	d := &s.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ofLocked(repo).raise(sent)
	d.others.raise(sent)
	d.raised.Store(true)
}

// SetFull says whether all changes fail with [bucket.ErrNoWrites], with no trial.
func (s *Set) SetFull(isFull bool) { s.isFull.Store(isFull) }

// CheckWritable refuses a change to a repository while the store would not take its writes, or would lose them.
// It costs nothing until [Set.DoubtWritable] is called.
func (s *Set) CheckWritable(ctx context.Context, repo wal.Repo) (err error) {
	if s.isUnsafe.Load() && !repo.Reserved() { // A token can still be revoked.
		return bucket.ErrUnsafeRule
	}
	if s.isFull.Load() {
		return bucket.ErrNoWrites
	}
	defer func(begun time.Time) { bucket.SpendOver(ctx, bucket.GiveUpAfter, begun, err) }(time.Now())
	own, others := s.doubts.standing(repo)
	if own {
		if err := s.shareTrial(ctx, string(repo), repo, s.tryRepo); err != nil {
			return err
		}
		_, others = s.doubts.standing(repo)
	}
	if others {
		return s.shareTrial(ctx, "", repo, s.tryOthers)
	}
	return nil
}

// WhileWritable is for a wait on others' writes to a repository, which may rightly be long. Its context ends if a trial fails.
func (s *Set) WhileWritable(ctx context.Context, repo wal.Repo) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for begun, gap := time.Now(), trialGap/2; clock.Sleep(ctx, gap); gap = trialGap {
			// A store that refuses at once has as long to recover as one that is silent.
			if err := s.shareTrial(ctx, string(repo), repo, s.tryRepo); err != nil && time.Since(begun) >= bucket.GiveUpAfter {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// shareTrial waits for the trial of a name, which outlives any one caller.
func (s *Set) shareTrial(ctx context.Context, name string, repo wal.Repo, try func(context.Context, wal.Repo) error) error {
	trial := s.doubts.trials.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(s.tasks.Context(), trialTimeout)
		defer cancel()
		err := guard.Run(func() error { return try(ctx, repo) })
		if err != nil && !errors.Is(err, errNoReads) {
			err = fmt.Errorf("%w: %w", bucket.ErrNoWrites, err)
		}
		return nil, err
	})
	ctx, done := s.storage.Wait(ctx)
	defer done()
	select {
	case result := <-trial:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// tryRepo makes the kinds of call that a change does. No swap follows one whose record has not been written.
func (s *Set) tryRepo(ctx context.Context, repo wal.Repo) error {
	begun := time.Now()
	writes, writing := errgroup.WithContext(ctx)
	writes.Go(guard.Func(func() error { return bucket.TryPut(writing, s.storage, bucket.TrialKey) }))
	writes.Go(guard.Func(func() error { return bucket.TrySwap(writing, s.storage, repo.TrialIndexKey()) }))
	writes.Go(guard.Func(func() error { return s.tryKeys(writing, repo.TrialKey(0)) }))
	writes.Go(guard.Func(func() error {
		if err := bucket.Look(writing, s.storage, repo.TrialKey(0), bucket.AnyStore()); errors.Is(err, bucket.ErrUnavailable) {
			return fmt.Errorf("%w: %w", errNoReads, err)
		}
		return nil
	}))
	writes.Go(guard.Func(func() error {
		p := s.Open(repo)
		defer p.Close()
		if head, _ := p.Latest(); head.Known() {
			if err := p.makeDurable(writing, head.Index.Position); errors.Is(err, bucket.ErrUnavailable) {
				return err
			}
		}
		return nil // The change will meet any other failure, and tell of it.
	}))
	err := writes.Wait()
	d := &s.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		*d.ofLocked(repo) = doubt{cleared: begun}
	} else {
		d.ofLocked(repo).stands = true
	}
	d.raised.Store(true)
	return err
}

// tryOthers takes a repository that is not in doubt itself. It sends many writes only to a store that has just taken a few.
func (s *Set) tryOthers(ctx context.Context, repo wal.Repo) error {
	d, begun := &s.doubts, time.Now()
	d.mu.Lock()
	failing := d.failing
	d.mu.Unlock()
	var again errgroup.Group
	if failing != "" {
		again.Go(guard.Func(func() error { return s.tryKeys(ctx, failing) }))
	}
	if err := cmp.Or(s.tryRepo(ctx, repo), again.Wait()); err != nil {
		return err
	}
	keys := make([]string, spreadKeys)
	for i := range keys {
		keys[i] = repo.TrialKey(1 + i)
	}
	err := s.tryKeys(ctx, keys...)
	d.mu.Lock()
	defer d.mu.Unlock()
	if failed, ok := errors.AsType[failedKey](err); ok {
		d.failing = failed.key
	} else if err == nil {
		d.others, d.failing = doubt{cleared: begun}, ""
	}
	return err
}

type failedKey struct {
	error
	key string
}

func (f failedKey) Unwrap() error { return f.error }

// tryKeys deletes the keys again. A sweep deletes any that stay, or land late.
func (s *Set) tryKeys(ctx context.Context, keys ...string) error {
	var writes errgroup.Group
	for _, key := range keys {
		writes.Go(guard.Func(func() error {
			if err := bucket.TryPut(ctx, s.storage, key); err != nil {
				return failedKey{err, key}
			}
			return nil
		}))
	}
	err := writes.Wait()
	if err == nil || len(keys) > 1 {
		s.tasks.Go(func() { _ = s.storage.Delete(s.tasks.Context(), keys...) })
	}
	return err
}
