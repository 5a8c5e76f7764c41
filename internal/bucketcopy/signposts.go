package bucketcopy

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A signpost is an empty key by which servers find something that a log has: a fork, a lifetime, a webhook, a revocation or
// an erasure. It is written before that is logged, and deleted after that has ended. So one too many does no harm.
var signposts = []string{wal.ErasedPrefix, wal.ExpiryPrefix, fork.ListPrefix, wal.HookPrefix, wal.RevokedPrefix}

// meaningOf returns the same key for all the signposts that can stand for each other.
func meaningOf(key string) string {
	if note, ok := wal.ParseExpiryKey(key); ok {
		return wal.ExpiryNote{Repo: note.Repo}.Key()
	}
	if prefix, ok := fork.EntryPrefix(key); ok {
		return prefix + "0"
	}
	return key
}

// A signpostSearch finds those that a copy has, and that its source needs and has lost.
type signpostSearch struct {
	// Copier has the two buckets, and reads the source's logs.
	*Copier
	// unneeded has those that the source has deleted.
	unneeded *memo

	mu    sync.Mutex
	pages []pageEnd
}

// lostUnder returns them sorted.
func (s *signpostSearch) lostUnder(ctx context.Context, prefix string) ([]string, error) {
	lost, err := s.neededAndMissing(ctx, prefix)
	if err != nil || len(lost) == 0 {
		return nil, err
	}
	again, err := s.neededAndMissing(ctx, prefix) // A log may have come to need one since the listing.
	return common(lost, again), err
}

func (s *signpostSearch) neededAndMissing(ctx context.Context, prefix string) (keys []string, _ error) {
	missing, err := s.missing(ctx, prefix)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for _, k := range missing {
		if known := s.unneeded.meet(k); known {
			continue
		}
		group.Go(func() error {
			switch isNeeded, err := s.isNeeded(ctx, k.key); {
			case isLoss(err): // The log's own damage is reported first.
			case err != nil:
				return err
			case isNeeded:
				s.mu.Lock()
				defer s.mu.Unlock()
				keys = append(keys, k.key)
			default:
				s.unneeded.add(k)
			}
			return nil
		})
	}
	err = group.Wait()
	slices.Sort(keys)
	return keys, err
}

// missing returns the copy's signposts for which the source has none of the same meaning.
func (s *signpostSearch) missing(ctx context.Context, prefix string) (missing []pair, _ error) {
	spans, inSource := []span{{prefix: prefix}}, map[uint64]bool{}
	if prefix != wal.ExpiryPrefix { // Those move to later keys, so only a listing in order is sure to meet each.
		spans = spans[0].cut(s.unneeded.cuts)
	}
	var lists errgroup.Group
	lists.SetLimit(spansAtOnce)
	for _, part := range spans {
		lists.Go(func() error {
			for page, err := range s.pairs(ctx, part) {
				if err != nil || len(page) == 0 {
					return err
				}
				s.mu.Lock()
				s.pages = append(s.pages, pageEnd{page[len(page)-1].key, len(page)})
				for _, k := range page {
					if k.from.Key == "" {
						missing = append(missing, k)
					} else {
						inSource[xxhash.Sum64String(meaningOf(k.key))] = true
					}
				}
				s.mu.Unlock()
			}
			return nil
		})
	}
	err := lists.Wait()
	return slices.DeleteFunc(missing, func(k pair) bool { return inSource[xxhash.Sum64String(meaningOf(k.key))] }), err
}

func (s *signpostSearch) isNeeded(ctx context.Context, key string) (isNeeded bool, err error) {
	repo := ownerOf(key)
	if repo == "" {
		return wal.RevokesAt(key, time.Now()), nil
	}
	users := []wal.Repo{repo}
	if strings.HasPrefix(key, fork.ListPrefix) {
		// The copier lists the forks that an older build has not. The source does so later, and then writes any that it has lost too.
		if isRelisted, err := forksIn(s.From).IsRelisted(ctx); !isRelisted {
			return false, err
		}
		users, err = descendants(ctx, s.To, repo) // A purge finds those only through it.
	}
	for i := 0; i < len(users) && err == nil && !isNeeded; i++ {
		err = s.source.withSnapshot(ctx, users[i], func(snap *replica.Snapshot) error {
			isNeeded = slices.Contains(signpostsOf(snap.State), meaningOf(key)) || (key == snap.Repo.ErasedKey() && max(snap.Log.Purged, snap.Log.Deleted) > 0)
			return nil
		})
	}
	if listed, ok := strings.CutPrefix(key, fork.ListPrefix); ok && isNeeded && err == nil {
		isShortcut, err := s.isShortcut(ctx, wal.OwnerOf(listed), repo)
		return !isShortcut, err
	}
	return isNeeded, err
}

// isShortcut reports whether the source's other keys lead from one name to another, which is not its fork. A lineage that
// [wal.Shorten] has shortened has such pairs, and only the copier writes their keys.
func (s *signpostSearch) isShortcut(ctx context.Context, under, name wal.Repo) (isShortcut bool, _ error) {
	reached, err := descendants(ctx, s.From, under)
	if !slices.Contains(reached, name) {
		return false, err
	}
	err = s.source.withSnapshot(ctx, name, func(snap *replica.Snapshot) error {
		isShortcut = !slices.ContainsFunc(jobs.KeptLineages(snap.State), func(lineage []wal.Ancestor) bool {
			parent, isFork := wal.ParentIn(lineage[1:])
			return isFork && parent.Repo == under
		})
		return nil
	})
	return isShortcut, err
}

// signpostsOf returns the meanings of those that come before a state.
func signpostsOf(s *wal.State) []string {
	keys := fork.ListedKeys(s)
	for _, hook := range slices.Concat(s.Hooks, s.Log.Parting) {
		if hook.Shared == "" {
			keys = append(keys, s.Repo.HookKey(hook.ID))
		}
	}
	if id := s.Gate.WaitCounts.Marker; id != "" {
		keys = append(keys, s.Repo.HookKey(id))
	}
	return keys
}

// descendants returns a name, and all that a bucket lists under it, however deep.
func descendants(ctx context.Context, b bucket.Bucket, repo wal.Repo) ([]wal.Repo, error) {
	names, met := []wal.Repo{repo}, map[wal.Repo]bool{repo: true}
	for i := 0; i < len(names); i++ {
		for o, err := range bucket.Objects(ctx, b, fork.ListPrefix+string(names[i])+"/", "") {
			if err != nil {
				return nil, err
			}
			if name, ok := fork.ListedIn(names[i], o.Key); ok && !met[name] {
				met[name] = true
				names = append(names, name)
			}
		}
	}
	return names, nil
}

// findLostSignposts notes the first, and returns only a failure to look.
func (a *audit) findLostSignposts(ctx context.Context) error {
	search, lost := &signpostSearch{Copier: a.Copier, unneeded: a.audited}, make([][]string, len(signposts))
	var group errgroup.Group
	for i, prefix := range signposts {
		group.Go(func() (err error) {
			lost[i], err = search.lostUnder(ctx, prefix)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("look for empty keys that the source has lost: %w", err)
	}
	a.pages = append(a.pages, search.pages...)
	a.lostSignposts = slices.Concat(lost...)
	return nil
}

func (a *audit) signpostError() error {
	if len(a.lostSignposts) == 0 {
		return nil
	}
	return fmt.Errorf("the source has lost %d empty keys that it needs, and the copy keeps its own. "+
		"To put back the first, and all of its kind, run: kedge bucket take-back COPY SOURCE '%s'", len(a.lostSignposts), a.lostSignposts[0])
}

// takeSignpostsBack puts back all that are lost of a key's kind.
func (c *Copier) takeSignpostsBack(ctx context.Context, key string) error {
	if err := bucket.Look(ctx, c.From, key); err != nil {
		return fmt.Errorf("read the copy: %w", err)
	}
	if err := c.openLogs(); err != nil {
		return err
	}
	defer c.Close()
	asCopier := &Copier{Config: Config{From: c.To, To: c.From}, source: c.copy}
	search := &signpostSearch{Copier: asCopier, unneeded: &memo{pairs: map[uint64]bool{}}}
	lost, err := search.lostUnder(ctx, prefixAmong(signposts, key))
	if err != nil {
		return err
	} else if len(lost) == 0 {
		return errNotWorse
	}
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for _, key := range lost {
		group.Go(func() error { return put(ctx, c.To, key, nil) })
	}
	return group.Wait()
}
