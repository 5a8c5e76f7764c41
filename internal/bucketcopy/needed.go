package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Most files that the source lacks have only been swept. One is lost if it cannot be read, and a position that is confirmed after that still needs it.

func forksIn(b bucket.Bucket) *fork.Service { return fork.New(&jobs.Env{Bucket: b}, fork.Upkeep{}) }

// isClaim reports whether a key is a pin, or a membership of one.
func isClaim(key string) bool {
	return strings.HasPrefix(key, wal.MemberPrefix) || strings.HasPrefix(key, ownerOf(key).PinPrefix())
}

// judge notes the repositories that need one of an owner's doubtful files. If none does, none ever will.
func (a *audit) judge(ctx context.Context, owner wal.Repo, doubts []pair) error {
	users, err := forksIn(a.To).Borrowers(ctx, owner) // The source may have lost their pins.
	if errors.Is(err, wal.ErrFormat) {
		return fmt.Errorf("in the copy, %w; run: kedge repair %s --bucket COPY --from SOURCE", err, owner)
	} else if err != nil {
		return err
	}
	byKey := map[string]pair{}
	for _, k := range doubts {
		byKey[k.key] = k
	}
	hasClaim := slices.ContainsFunc(doubts, func(k pair) bool { return isClaim(k.key) })
	var (
		group    errgroup.Group
		isNeeded atomic.Bool
	)
	group.SetLimit(usersAtOnce)
	for _, user := range append(users, owner) {
		group.Go(func() error {
			q := &inquiry{audit: a, repo: user, doubts: byKey, hasClaim: hasClaim}
			err := q.run(ctx)
			if q.badInCopy != "" {
				a.noteOwnDamage(user, q.badInCopy)
			}
			if err != nil || len(q.unread) > 0 || q.badInCopy != "" {
				isNeeded.Store(true)
			}
			if err == nil || ctx.Err() != nil || errors.Is(err, bucket.ErrUnavailable) {
				return err
			}
			a.noteLoss(user, err)
			return nil
		})
	}
	if err := group.Wait(); err != nil || isNeeded.Load() {
		return err
	}
	for _, k := range doubts {
		a.audited.add(k)
	}
	return nil
}

func (a *audit) noteLoss(repo wal.Repo, cause error) {
	err := cause
	if errors.Is(cause, errUnreadable) {
		err = fmt.Errorf("%w; run: kedge repair %s --bucket SOURCE --from COPY", cause, repo)
	}
	a.Log.Error("the source is damaged", "repo", repo, "error", err)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.losses[repo] = err
}

func (a *audit) noteOwnDamage(repo wal.Repo, key string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ownDamage = fmt.Errorf("%s is damaged in the copy; run: kedge repair %s --bucket COPY --from SOURCE", key, repo)
}

// An inquiry asks one log of the source about some doubtful files.
type inquiry struct {
	*audit
	repo     wal.Repo
	doubts   map[string]pair
	hasClaim bool
	// unread has those that the last position needs and that could not be read, and unpinned the files that no pin kept for it.
	unread, unpinned []string
	// badInCopy, unless empty, is one that only the copy has damaged.
	badInCopy string
}

// run fails if the repository has lost something.
func (q *inquiry) run(ctx context.Context) error {
	for range maxAttempts {
		unread, unpinned := q.unread, q.unpinned
		err := q.look(ctx)
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil || len(q.unread)+len(q.unpinned) == 0 {
			return err
		}
		if still := common(unpinned, q.unpinned); len(still) > 0 {
			return fmt.Errorf("the pin on %s %w", still[0], errUnreadable)
		}
		if lost := common(unread, q.unread); len(lost) > 0 {
			return q.weigh(ctx, lost)
		}
	}
	return errOvertaken
}

// common takes b sorted.
func common(a, b []string) []string {
	return slices.DeleteFunc(a, func(key string) bool {
		_, found := slices.BinarySearch(b, key)
		return !found
	})
}

// weigh passes over missing LFS objects that nothing points to, as verify does.
func (q *inquiry) weigh(ctx context.Context, lost []string) error {
	i := slices.IndexFunc(lost, func(key string) bool { return !isLFSObject(key) || q.doubts[key].from.Key != "" })
	if i < 0 {
		if lacks, err := (&repoCopy{Copier: q.Copier, repo: q.repo, lost: lost}).lacksLFS(ctx, &q.auditSearches); !lacks {
			return err
		}
	}
	return fmt.Errorf("%s %w", lost[max(i, 0)], errUnreadable)
}

// look confirms a position, and tries what it needs.
func (q *inquiry) look(ctx context.Context) error {
	q.unread, q.unpinned = nil, nil
	n, err := q.source.needs(ctx, q.repo)
	if err != nil {
		return err
	}
	for key, f := range n.files {
		k, isDoubted := q.doubts[key]
		mayBeUnwritten := k.from.Key == "" && f.carried != nil && n.head.Index.Carries(q.repo, key)
		if isDoubted && !mayBeUnwritten {
			if err := q.readBoth(k, func(b bucket.Bucket, _ bucket.Info) error { return q.readLinks(ctx, b, f) }); err != nil {
				return err
			}
		}
	}
	if err = q.lookAtLFS(ctx, n); err == nil && q.hasClaim {
		err = q.source.withSnapshot(ctx, q.repo, func(snap *replica.Snapshot) (err error) {
			q.unpinned, err = forksIn(q.From).AllUnpinnedAt(ctx, snap, q.source.withSnapshot)
			return err
		})
	}
	slices.Sort(q.unread)
	slices.Sort(q.unpinned)
	return err
}

// readBoth notes which of two unlike files is the bad one.
func (q *inquiry) readBoth(k pair, read func(bucket.Bucket, bucket.Info) error) error {
	if err := read(q.From, k.from); err != nil {
		return q.note(k.key, err)
	}
	switch err := read(q.To, k.to); {
	case errors.Is(err, bucket.ErrMismatch):
		q.badInCopy = k.key
	case !errors.Is(err, bucket.ErrNotFound): // A pass may have deleted it.
		return err
	}
	return nil
}

// note passes on an error that does not show a file to be unreadable.
func (q *inquiry) note(key string, err error) error {
	if !errors.Is(ofSource(key, err), errUnreadable) {
		return err
	}
	q.unread = append(q.unread, key)
	return nil
}

func (q *inquiry) readLinks(ctx context.Context, b bucket.Bucket, f *file) error {
	release, err := q.reserve(ctx, min(f.size, bucket.ChunkBytes))
	if err != nil {
		return err
	}
	defer release()
	buffer := make([]byte, min(f.size, bucket.ChunkBytes))
	for _, link := range f.links {
		for i := 0; i < len(link.Sums) && err == nil; i++ {
			start, end := link.Chunk(i)
			err = bucket.ReadChunk(ctx, b, link, i, buffer[:end-start])
		}
	}
	return err
}

func (q *inquiry) lookAtLFS(ctx context.Context, n *needs) error {
	hasObject := false
	for key := range q.doubts {
		hasObject = hasObject || isLFSObject(key)
	}
	if !hasObject {
		return nil
	}
	objects, err := n.untabledLFS(ctx, q.To)
	for _, table := range n.KeptCatalog().Tables {
		more, errTable := tabledLFS(ctx, q.From, table)
		objects = append(objects, more...)
		err = cmp.Or(err, q.note(table.Link.Key, errTable))
	}
	for _, object := range slices.DeleteFunc(objects, n.IsRidOfLFS) {
		if k, isDoubted := q.doubts[object.String()]; isDoubted && !object.Note && err == nil {
			err = q.readBoth(k, func(b bucket.Bucket, listed bucket.Info) error {
				_, err := q.linkTo(ctx, b, cmp.Or(listed, k.to), object.OID)
				return err
			})
		}
	}
	return err
}
