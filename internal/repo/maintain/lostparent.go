package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A push waits while the copies of holds are searched, and there is one for each fork.
	copyReads = 64
	// maxFoundCopies bounds the forks whose copies a server remembers.
	maxFoundCopies = 1 << 15
)

// isUnreadable reports whether a log cannot be read until someone repairs it.
func isUnreadable(err error) bool {
	otherBuild := errors.Is(err, wal.ErrVersion) || errors.Is(err, wal.ErrOldVersion)
	return loss.Is(err) || (errors.Is(err, wal.ErrFormat) && !otherBuild)
}

// survivingHolds returns a fork's holds on a repository whose log is unreadable. A hold counts if its copy is
// there, less what the rest of the log shows to have been released. It looks no further once it has all the keys.
func (l lender) survivingHolds(ctx context.Context, fork wal.Repo, keys []string) (held []string, _ error) {
	logged, err := l.readableHolds(ctx)
	if err != nil {
		return nil, err
	}
	judged := map[string]bool{}
	for holder, keys := range logged {
		judged[l.repo.HoldKey(holder)] = true
		if holder.Repo != fork {
			continue
		}
		if err := bucket.Look(ctx, l.config.Bucket, l.repo.HoldKey(holder)); err == nil {
			held = append(held, keys...)
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	for _, key := range l.foundCopies.of(l.repo, fork) {
		if judged[key] {
			continue
		}
		judged[key] = true
		hold, err := l.readCopy(ctx, key)
		if err != nil {
			return nil, err
		}
		if hold.Holder.Repo == fork {
			held = append(held, hold.Keys...)
		}
	}
	missing := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return slices.Contains(held, key) })
	found, err := l.searchCopies(ctx, fork, missing, judged)
	return append(held, found...), err
}

// searchCopies returns what a fork holds by the copies that have not been judged. It stops once it has all the keys.
func (l lender) searchCopies(ctx context.Context, fork wal.Repo, keys []string, judged map[string]bool) (held []string, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	errEnough := errors.New("the fork's holds have been found")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copyReads)
	for o, err := range bucket.Objects(ctx, l.config.Bucket, l.repo.HoldPrefix(), "") {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			group.Go(func() error { return err }) // Only the first error counts.
			break
		}
		if judged[o.Key] || !wal.IsDataKey(o.Key) {
			continue
		}
		group.Go(func() error {
			hold, err := l.readCopy(ctx, o.Key)
			if err != nil || hold.Holder.Repo != fork {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if held = append(held, hold.Keys...); len(within(keys, held)) == len(keys) {
				return errEnough
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil && !errors.Is(err, errEnough) {
		return nil, err
	}
	return held, nil
}

// readCopy returns nobody's hold for a copy that is gone or damaged. That can only make a fork wait for the repair.
func (l lender) readCopy(ctx context.Context, key string) (hold wal.Hold, _ error) {
	data, _, err := l.config.Bucket.Get(ctx, key, bucket.Absent)
	if err == nil {
		hold, err = wal.DecodeHold(data)
	}
	if errors.Is(err, bucket.ErrNotFound) || isUnreadable(err) {
		return wal.Hold{}, nil
	} else if err != nil {
		return wal.Hold{}, err
	}
	l.foundCopies.note(l.repo, hold.Holder.Repo, key)
	return hold, nil
}

// foundCopies has the keys at which searches have met each fork's holds. It says only where to look first.
type foundCopies struct {
	mu   sync.Mutex
	keys map[loan][]string
}

type loan struct{ owner, fork wal.Repo }

func (f *foundCopies) note(owner, fork wal.Repo, key string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.keys == nil || len(f.keys) >= maxFoundCopies {
		f.keys = map[loan][]string{}
	}
	if l := (loan{owner, fork}); !slices.Contains(f.keys[l], key) {
		f.keys[l] = append(f.keys[l], key)
	}
}

func (f *foundCopies) of(owner, fork wal.Repo) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.keys[loan{owner, fork}])
}

// renewHold stores the copy of a new hold for a fork, unless that is nil. What is lost may have released some
// of the keys, and the fork been put back since. The nonce comes from the fork and the keys, so there is one such copy.
func (l lender) renewHold(ctx context.Context, fork *wal.State, keys []string) error {
	// A fork never lets go of an LFS prefix alone, and a copy of a hold on that would also keep all later uploads.
	files := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !wal.IsDataKey(key) })
	if fork == nil || len(files) == 0 {
		return nil
	}
	hold := wal.Hold{Holder: wal.Holder{Repo: fork.Repo}, Keys: files}
	sum := sha256.Sum256(hold.Encode())
	copy(hold.Holder.Nonce[:], sum[:])
	// A replica that is rebuilt, as after another restore, has a new origin, and stores it again.
	done := l.repo.HoldKey(hold.Holder) + fork.Origin().String()
	if slices.Contains(l.renewedCopies.of(l.repo, fork.Repo), done) {
		return nil
	}
	if err := l.copyHold(ctx, &hold); err != nil {
		return err
	}
	l.renewedCopies.note(l.repo, fork.Repo, done)
	return nil
}

// readableHolds replays the holds and releases in those files of the log that can be read.
func (l lender) readableHolds(ctx context.Context) (map[wal.Holder][]string, error) {
	held := map[wal.Holder][]string{}
	head, err := commit.ReadHead(ctx, l.config.Bucket, l.repo, commit.Head{})
	if isUnreadable(err) {
		return held, nil
	} else if err != nil {
		return nil, err
	}
	if m, err := head.Index.Checkpoint.Manifest(ctx, l.replica.ReadFile); err == nil {
		for _, share := range m.Facts.Holds {
			for _, holder := range share.Holders {
				held[holder] = share.Keys
			}
		}
	} else if !isUnreadable(err) {
		return nil, err
	}
	records, _, err := head.Index.RecordsAfter(ctx, head.Index.Checkpoint.Fingerprint(), l.replica.ReadFile)
	if isUnreadable(err) {
		records = head.Index.Tail
	} else if err != nil {
		return nil, err
	}
	for _, record := range records {
		entries, err := record.Read(ctx, l.repo, l.replica.ReadFile)
		if err != nil && !isUnreadable(err) {
			return nil, err
		}
		for _, e := range entries {
			replayHold(held, e)
		}
	}
	return held, nil
}

func replayHold(held map[wal.Holder][]string, e *wal.Entry) {
	switch {
	case e.Hold != nil && held[e.Hold.Holder] == nil:
		held[e.Hold.Holder] = e.Hold.Keys
	case e.Release == nil:
	case len(e.Release.Keep) == 0:
		delete(held, e.Release.Holder) // The sweep goes by its copy from then on.
	case held[e.Release.Holder] == nil:
		held[e.Release.Holder] = e.Release.Keep
	default:
		held[e.Release.Holder] = within(held[e.Release.Holder], slices.Clone(e.Release.Keep))
	}
}
