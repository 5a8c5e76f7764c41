package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

// To resume is to take a bucket that has gone back for a copy that has been promoted: each log goes on from what the bucket
// has, at a position that the lost one cannot have reached. So no follower takes a new event for one that it has had.

// ErrNotStopped means that there is no stop of the whole cluster to end.
var ErrNotStopped = errors.New("the cluster has not stopped")

// ResumeRepo ends the hold on a repository, and gives up what its index has lost.
func ResumeRepo(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	m, err := checkResumable(ctx, b)
	if err != nil {
		return err
	}
	present, version, err := readIfAny(ctx, b, repo.IndexKey())
	switch hold, isHeld := wal.DecodeHeldIndex(present); {
	case err != nil:
		return err
	case !isHeld:
		return fmt.Errorf("%s is not held, so nothing was changed", repo)
	case len(hold.Index) == 0:
		return fmt.Errorf("%s: %w", repo, wal.ErrLostIndex)
	}
	return resumeLog(ctx, b, repo, present, version, func(known wal.Position) (wal.Position, error) {
		return reservePosition(ctx, b, repo, positionBeyond(m, known))
	})
}

// SkipLost must precede a change to a repository of a stopped cluster, which would otherwise take a position of the lost log.
// It leaves alone a cluster that runs, and a repository that is held or absent.
func SkipLost(ctx context.Context, b bucket.Bucket, repo wal.Repo) error {
	if err := fence.CheckRunning(ctx, b); !errors.Is(err, fence.ErrStopped) {
		return err
	}
	m, err := readMarker(ctx, b)
	if err != nil {
		return err
	}
	stored, version, err := readIfAny(ctx, b, repo.IndexKey())
	if _, isHeld := wal.DecodeHeldIndex(stored); err != nil || stored == nil || isHeld {
		return err
	}
	return resumeLog(ctx, b, repo, stored, version, func(known wal.Position) (wal.Position, error) { return positionBeyond(m, known), nil })
}

// Resumed says what [Resume] has done.
type Resumed struct {
	Logs int
	// Damaged has the repositories whose index cannot be read, and was left as it is.
	Damaged []wal.Repo
}

// Resume ends the stop of a cluster, and every hold, and gives up what the bucket has lost. If it is interrupted, the cluster stays stopped.
func Resume(ctx context.Context, b bucket.Bucket) (done Resumed, _ error) {
	m, err := checkResumable(ctx, b)
	if err != nil {
		return done, err
	}
	id, version, err := fence.ReadID(ctx, b)
	if err != nil {
		return done, err
	} else if !id.Stopped {
		return done, ErrNotStopped
	}
	var mu sync.Mutex
	beyond := func(known wal.Position) (wal.Position, error) { return positionBeyond(m, known), nil }
	err = eachIndex(ctx, b, func(ctx context.Context, repo wal.Repo, stored []byte, version bucket.Version) error {
		err := resumeLog(ctx, b, repo, stored, version, beyond)
		mu.Lock()
		defer mu.Unlock()
		if errors.Is(err, wal.ErrFormat) {
			done.Damaged = append(done.Damaged, repo)
			return nil
		}
		done.Logs++
		return err
	})
	if err != nil {
		return done, err
	}
	slices.Sort(done.Damaged)
	// That is for the names which the bucket no longer knows.
	_, err = updateMarker(ctx, b, func(next *marker) error {
		next.Floor, next.Claimed, next.Whole = positionBeyond(m, 0), true, next.Whole || next.Writer == ""
		return nil
	})
	if err != nil {
		return done, err
	}
	id.Stopped, id.Resumed = false, max(id.Resumed+1, time.Now().UnixMilli())
	return done, replaceOnce(ctx, b, cluster.IDKey, version, []byte(id.String()))
}

// Held returns the repositories that are. It reads every index.
func Held(ctx context.Context, b bucket.Bucket) (held []wal.Repo, _ error) {
	var mu sync.Mutex
	err := eachIndex(ctx, b, func(_ context.Context, repo wal.Repo, stored []byte, _ bucket.Version) error {
		mu.Lock()
		defer mu.Unlock()
		if _, isHeld := wal.DecodeHeldIndex(stored); isHeld {
			held = append(held, repo)
		}
		return nil
	})
	slices.Sort(held)
	return held, err
}

func checkResumable(ctx context.Context, b bucket.Bucket) (marker, error) {
	m, err := readMarker(ctx, b)
	if err != nil {
		return m, err
	} else if m.isUnusedCopy() {
		return m, ErrNotPromoted
	}
	if err := checkLevel(ctx, b); err != nil {
		return m, err
	}
	return m, bucket.Probe(ctx, b)
}

func eachIndex(ctx context.Context, b bucket.Bucket, visit func(context.Context, wal.Repo, []byte, bucket.Version) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keysAtOnce)
	for o, err := range bucket.Objects(ctx, b, wal.IndexPrefix, "") {
		if err != nil {
			return errors.Join(group.Wait(), err)
		}
		if repo, isIndex := repoOf(o.Key); isIndex {
			group.Go(func() error {
				stored, version, err := readIfAny(ctx, b, o.Key)
				if err == nil {
					err = visit(ctx, repo, stored, version)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", o.Key, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// resumeLog replaces a version of an index, held or not, with one that skips to a position beyond the last that is known.
func resumeLog(ctx context.Context, b bucket.Bucket, repo wal.Repo, stored []byte, version bucket.Version,
	beyond func(known wal.Position) (wal.Position, error),
) error {
	hold, isHeld := wal.DecodeHeldIndex(stored)
	if isHeld {
		stored = hold.Index
	}
	ix := new(wal.Index)
	if isLost := isHeld && len(stored) == 0; !isLost {
		var err error
		if ix, err = wal.DecodeIndex(stored); err != nil {
			return err
		}
	}
	position, err := beyond(max(ix.Position, hold.Reached))
	if err != nil {
		return err
	} else if ix.Unused() {
		return beginAt(ctx, b, repo, version, position)
	}
	// The next index lets go of these bytes, and the rollback may have taken their files.
	for _, u := range ix.Unsettled {
		record := ix.Record(u.Record)
		if err := put(ctx, b, record.Link(repo).Key, record.Carried); err != nil {
			return err
		}
	}
	next, err := (&repoCopy{Copier: &Copier{Config: Config{To: b}}, repo: repo}).withSkip(ctx, ix, position)
	if err != nil {
		return err
	}
	return replaceIndex(ctx, b, repo, stored, version, next)
}
