package bucketcopy

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	auditMemoKey = ownPrefix + "audited"
	// fewFiles is the most small files of a repository that are remembered as one, so that the memo grows with repositories and not files.
	fewFiles = 32
)

// An audit looks for what the source has lost or damaged since the copy took it. It lists the files of both buckets, and
// compares those whose versions differ, once. Of one that is gone or unlike the copy's, it asks the source's logs (needed.go).
type audit struct {
	*Copier
	// done is closed once err is set.
	done chan struct{}
	err  error

	mu    sync.Mutex
	pages []pageEnd
	// doubts has the files that are gone or differ, by owner.
	doubts map[wal.Repo][]pair
	// losses has one for each repository that needs such a file.
	losses map[wal.Repo]error
	// ownDamage, unless nil, is about one that is sound in the source.
	ownDamage error
	// lostSignposts is sorted.
	lostSignposts []string
}

// awaitAudit returns the latest audit that has ended, if any. It begins one unless one is running, and waits for it until patience ends.
func (c *Copier) awaitAudit(ctx, patience context.Context) *audit {
	if c.auditing == nil {
		a := &audit{Copier: c, done: make(chan struct{}), doubts: map[wal.Repo][]pair{}, losses: map[wal.Repo]error{}}
		c.auditing = a
		go func() {
			defer close(a.done)
			a.err = a.run(ctx)
		}()
	}
	select {
	case <-c.auditing.done:
		c.lastAudit, c.auditing = c.auditing, nil
	case <-patience.Done():
	}
	return c.lastAudit
}

func (a *audit) run(ctx context.Context) error {
	lists, listing := errgroup.WithContext(ctx)
	lists.SetLimit(spansAtOnce)
	for _, s := range (span{prefix: wal.DataPrefix}).cut(a.audited.cuts) {
		lists.Go(func() error { return a.compareSpan(listing, s) })
	}
	lists.Go(func() error { return a.compareSpan(listing, span{prefix: wal.MemberPrefix}) })
	if err := lists.Wait(); err != nil {
		return fmt.Errorf("compare the source's files with the copy's: %w", err)
	}
	var owners errgroup.Group
	owners.SetLimit(ownersAtOnce)
	for owner, doubts := range a.doubts {
		owners.Go(func() error { return a.judge(ctx, owner, doubts) })
	}
	if err := owners.Wait(); err != nil {
		return fmt.Errorf("look for files that the source has lost: %w", err)
	}
	a.doubts = nil
	if err := a.findLostSignposts(ctx); err != nil {
		return err
	}
	a.audited.endPass(cutsOf(a.pages))
	if len(a.losses) == 0 {
		return cmp.Or(a.signpostError(), a.ownDamage)
	}
	return fmt.Errorf("the source has lost or damaged files of %d repositories, and the copy keeps its own. The first: %w",
		len(a.losses), a.losses[slices.Min(slices.Collect(maps.Keys(a.losses)))])
}

func (a *audit) compareSpan(ctx context.Context, s span) error {
	for page, err := range a.pairs(ctx, s) {
		if err != nil || len(page) == 0 {
			return err
		}
		a.mu.Lock()
		a.pages = append(a.pages, pageEnd{page[len(page)-1].key, len(page)})
		a.mu.Unlock()
		var group errgroup.Group
		group.SetLimit(filesAtOnce)
		for _, set := range unlikeSets(page) {
			if known := a.audited.meet(asOne(set)); !known {
				group.Go(func() error { return a.compareSet(ctx, set) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// unlikeSets returns the copy's keys that a listing does not show to be the same in the source, in the sets in which they are remembered.
func unlikeSets(page []pair) (sets [][]pair) {
	small := map[wal.Repo][]pair{}
	for _, k := range page {
		switch {
		case k.to.Key == "", k.from.Version == k.to.Version && k.from.Size == k.to.Size, ownerOf(k.key) == "":
		case k.from.Key == "" || k.to.Size > requestBytes || isClaim(k.key):
			sets = append(sets, []pair{k})
		default:
			small[ownerOf(k.key)] = append(small[ownerOf(k.key)], k)
		}
	}
	for _, files := range small {
		if len(files) <= fewFiles {
			sets = append(sets, files)
		} else {
			sets = slices.AppendSeq(sets, slices.Chunk(files, 1))
		}
	}
	return sets
}

// asOne returns a pair that stands for a set in the memo.
func asOne(set []pair) pair {
	if len(set) == 1 {
		return set[0]
	}
	var hashes strings.Builder
	for _, k := range set {
		fmt.Fprintln(&hashes, k.hash())
	}
	return pair{key: hashes.String()}
}

func (a *audit) compareSet(ctx context.Context, set []pair) error {
	var doubts []pair
	for _, k := range set {
		if harmless := a.audited.meet(k); harmless {
			continue
		}
		if same, err := a.hasSameBytes(ctx, k); err != nil {
			return err
		} else if !same {
			doubts = append(doubts, k)
		}
	}
	if len(doubts) == 0 {
		a.audited.add(asOne(set))
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	owner := ownerOf(set[0].key)
	a.doubts[owner] = append(a.doubts[owner], doubts...)
	return nil
}

func (a *audit) hasSameBytes(ctx context.Context, k pair) (bool, error) {
	if k.from.Key == "" || k.from.Size != k.to.Size {
		return false, nil
	}
	size := min(k.to.Size, bucket.ChunkBytes)
	release, err := a.reserve(ctx, 2*size)
	if err != nil {
		return false, err
	}
	defer release()
	theirs, ours := make([]byte, size), make([]byte, size)
	for at := int64(0); at < k.to.Size; at += size {
		n := min(size, k.to.Size-at)
		err := cmp.Or(a.From.ReadAt(ctx, k.key, theirs[:n], at), a.To.ReadAt(ctx, k.key, ours[:n], at))
		switch {
		case isLoss(err):
			return false, nil
		case err != nil:
			return false, err
		case wal.KindOf(k.key) == wal.KindRecord && n == k.to.Size:
			return bytes.Equal(wal.WithoutWriteNonce(theirs), wal.WithoutWriteNonce(ours)), nil
		case !bytes.Equal(theirs[:n], ours[:n]):
			return false, nil
		}
	}
	return true, nil
}
