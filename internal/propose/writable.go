package propose

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
// three doubts, and each is settled by a trial before another change is submitted. No change is judged by another repository's keys.
// See journal/bugs/fixed/part-of-the-store-is-full.md.
//
//   - That of its repository is settled by writes under that repository's prefixes, and by the record that its index still carries.
//   - While that of its owner stands, each of the owner's repositories has that trial for itself. The first to pass settles it.
//   - That of the store is settled by keys that are nobody's, which are also spread over the store's shards.

const (
	// The spread writes go one after another, and no further one follows after spreadTime. So a slow store gets few.
	// All of them miss one shard of four once in 30 trials.
	spreadKeys = 12
	spreadTime = 400 * time.Millisecond
	maxDoubts  = 1 << 16
	// A trial ends in time for a refusal within 15 s, and so does the wait for two.
	trialTimeout = 12 * time.Second
	checkTimeout = trialTimeout + time.Second
	// trialGap is how long [Set.WhileWritable] waits between trials. The first comes in time to fail before a verdict is given up.
	trialGap = 3 * time.Second
)

var errNoReads = errors.New("a read has failed")

type doubts struct {
	// raised spares the lock to a server that has never had any.
	raised atomic.Bool
	trials singleflight.Group

	mu    sync.Mutex
	store doubt
	// named has a *doubt for each [wal.Repo], and for each owner, whose name is a string.
	named *simplelru.LRU

	// nextKey belongs to the trial of the store. It stays at a key that has failed, so that no later trial misses that shard.
	nextKey int
}

type doubt struct {
	stands bool
	// cleared is when the last trial that passed began.
	cleared time.Time
}

// raise ignores a change that was already waiting when a trial passed. So an overload costs a trial in 12 s, and not one for each change.
func (d *doubt) raise(sent time.Time) { d.stands = d.stands || !sent.Before(d.cleared) }

// ofLocked returns the doubt of a repository or an owner.
func (d *doubts) ofLocked(name any) *doubt {
	if d.named == nil {
		d.named, _ = simplelru.NewLRU(maxDoubts, nil) // The size is positive.
	}
	own, ok := d.named.Get(name)
	if !ok {
		own = new(doubt)
		d.named.Add(name, own)
	}
	return own.(*doubt)
}

func (d *doubts) standing(repo wal.Repo) (ofStore, ofRepo bool) {
	if !d.raised.Load() {
		return false, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	stands := func(name any) bool {
		found, ok := d.named.Peek(name)
		return ok && found.(*doubt).stands
	}
	return d.store.stands, stands(repo) || stands(repo.Owner())
}

// DoubtWritable notes that a change to a repository, which was sent at a time, could not be written.
func (s *Set) DoubtWritable(repo wal.Repo, sent time.Time) {
	d := &s.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ofLocked(repo).raise(sent)
	d.ofLocked(repo.Owner()).raise(sent)
	d.store.raise(sent)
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
	ofStore, ofRepo := s.doubts.standing(repo)
	if !ofStore && !ofRepo {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, checkTimeout, bucket.ErrNoWrites)
	defer cancel()
	if ofStore { // It comes first, so that an outage of the whole store costs no trial for each repository.
		if err := s.shareTrial(ctx, wal.TrialRepo, s.tryStore); err != nil {
			return err
		}
	}
	if _, ofRepo = s.doubts.standing(repo); ofRepo {
		return s.shareTrial(ctx, repo, s.tryRepo)
	}
	return nil
}

// WhileWritable is for a wait on others' writes to a repository, which may rightly be long. Its context ends if a trial fails.
func (s *Set) WhileWritable(ctx context.Context, repo wal.Repo) (_ context.Context, done func()) {
	ctx, stop := s.LimitWrite(ctx) // The first trial that passes lifts that limit.
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for begun, gap := time.Now(), trialGap/2; clock.Sleep(ctx, gap); gap = trialGap {
			// A store that refuses at once has as long to recover as one that is silent.
			if err := s.shareTrial(ctx, repo, s.tryRepo); err != nil && time.Since(begun) >= bucket.GiveUpAfter {
				cancel(err)
			}
		}
	}()
	return ctx, func() {
		cancel(nil)
		stop()
	}
}

// LimitWrite is [bucket.Monitor.LimitWrite].
func (s *Set) LimitWrite(ctx context.Context) (_ context.Context, done func()) {
	return s.storage.LimitWrite(ctx)
}

// shareTrial waits for the trial of a repository's keys, which outlives any one caller.
func (s *Set) shareTrial(ctx context.Context, repo wal.Repo, try func(context.Context, wal.Repo) error) error {
	trial := s.doubts.trials.DoChan(string(repo), func() (any, error) {
		ctx, cancel := context.WithTimeout(s.tasks.Context(), trialTimeout)
		defer cancel()
		err := guard.Run(func() error { return try(ctx, repo) })
		if err != nil && !errors.Is(err, errNoReads) {
			err = fmt.Errorf("%w: %w", bucket.ErrNoWrites, err)
		}
		return nil, err
	})
	ctx, done := s.storage.WaitForWrite(ctx)
	defer done()
	select {
	case result := <-trial:
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// tryPrefixes begins the kinds of call that a change makes.
func (s *Set) tryPrefixes(ctx context.Context, repo wal.Repo, dataKey string) (_ *errgroup.Group, writing context.Context) {
	writes, writing := errgroup.WithContext(ctx)
	writes.Go(guard.Func(func() error { return bucket.TryPut(writing, s.storage, bucket.TrialKey) }))
	writes.Go(guard.Func(func() error { return bucket.TrySwap(writing, s.storage, repo.TrialIndexKey()) }))
	writes.Go(guard.Func(func() error {
		if err := bucket.Look(writing, s.storage, dataKey, bucket.AnyStore()); errors.Is(err, bucket.ErrUnavailable) {
			return fmt.Errorf("%w: %w", errNoReads, err)
		}
		return nil
	}))
	return writes, writing
}

// tryRepo also writes the record that the index carries, since no swap follows one whose record has not been written.
func (s *Set) tryRepo(ctx context.Context, repo wal.Repo) error {
	begun, key := time.Now(), repo.TrialKey(0)
	writes, writing := s.tryPrefixes(ctx, repo, key)
	writes.Go(guard.Func(func() error {
		err := bucket.TryPut(writing, s.storage, key)
		if err == nil {
			s.deleteTrials(key)
		}
		return err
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
		d.ofLocked(repo.Owner()).stands = false
	} else {
		d.ofLocked(repo).stands = true
	}
	d.raised.Store(true)
	return err
}

// tryStore takes the name that is nobody's.
func (s *Set) tryStore(ctx context.Context, repo wal.Repo) error {
	d, begun := &s.doubts, time.Now()
	if d.nextKey == 0 {
		d.nextKey = (1 + rand.N(1<<22)) << 8 // Stores limit the writes of one key, so servers must differ.
	}
	var written []string
	writes, writing := s.tryPrefixes(ctx, repo, repo.TrialKey(d.nextKey))
	writes.Go(guard.Func(func() error {
		for ; len(written) == 0 || (len(written) < spreadKeys && time.Since(begun) < spreadTime); d.nextKey++ {
			key := repo.TrialKey(d.nextKey)
			if err := bucket.TryPut(writing, s.storage, key); err != nil {
				return err
			}
			written = append(written, key)
		}
		return nil
	}))
	err := writes.Wait()
	if len(written) > 0 {
		s.deleteTrials(written...)
	}
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.store = doubt{cleared: begun}
	}
	return err
}

// deleteTrials leaves to a sweep any that stay, or land late.
func (s *Set) deleteTrials(keys ...string) {
	s.tasks.Go(func() { _ = s.storage.Delete(s.tasks.Context(), keys...) })
}
