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
	"time"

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
// compares those whose versions differ, once, and the others monthly (reread.go). Of one that is gone or unlike the copy's, it asks the source's logs (needed.go).
// Of one that only the source has, it asks the copy's (uncopied.go).
type audit struct {
	*Copier
	// done is closed once err is set.
	done chan struct{}
	err  error

	// served is the source as its servers see it.
	served *Served

	mu    sync.Mutex
	pages []pageEnd
	// indexes is by a hash of the key.
	indexes map[uint64]listedIndex
	// doubts has the files that are gone or differ, by owner.
	doubts map[wal.Repo][]pair
	// losses has one for each repository that needs such a file.
	losses map[wal.Repo]error
	// ownDamage, unless nil, is about one that is sound in the source.
	ownDamage error
	// lostSignposts is sorted.
	lostSignposts []string
	late          *lateSearch
}

// awaitAudit returns the latest audit that has ended, if any. It begins one unless one is running, and waits for it until patience ends.
func (c *Copier) awaitAudit(ctx, patience context.Context) *audit {
	if c.auditing == nil {
		a := &audit{Copier: c, done: make(chan struct{}), doubts: map[wal.Repo][]pair{}, losses: map[wal.Repo]error{}}
		a.indexes = map[uint64]listedIndex{}
		c.auditing = a
		last := new(lateSearch)
		if c.lastAudit != nil {
			last = c.lastAudit.late
		}
		a.late = new(lateSearch)
		go func() {
			defer close(a.done)
			if a.err = a.late.begin(ctx, a.To, last); a.err == nil {
				a.err = a.run(ctx)
			}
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
	a.served = &Served{Bucket: a.From}
	a.audited.beginPass(time.Now())
	err := cmp.Or(a.served.Open(ctx), a.list(ctx, a.noteIndexes, wal.IndexPrefix))
	if err == nil {
		err = cmp.Or(a.list(ctx, a.findLostIndexes, wal.NamePrefix), a.list(ctx, a.comparePage, wal.DataPrefix, wal.MemberPrefix))
	}
	a.indexes = nil
	if err != nil {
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

// list visits each page of both buckets under some prefixes, many at once.
func (a *audit) list(ctx context.Context, visit func(context.Context, []pair) error, prefixes ...string) error {
	lists, ctx := errgroup.WithContext(ctx)
	lists.SetLimit(spansAtOnce)
	for _, prefix := range prefixes {
		for _, s := range (span{prefix: prefix}).cut(a.audited.cuts) {
			lists.Go(func() error {
				for page, err := range a.pairs(ctx, s) {
					if err != nil || len(page) == 0 {
						return err
					}
					a.mu.Lock()
					a.pages = append(a.pages, pageEnd{page[len(page)-1].key, len(page)})
					a.mu.Unlock()
					if err := visit(ctx, page); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return lists.Wait()
}

func (a *audit) comparePage(ctx context.Context, page []pair) error {
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for _, set := range unlikeSets(page) {
		if known := a.audited.meet(asOne(set)); !known {
			group.Go(func() error { return a.compareSet(ctx, set) })
		}
	}
	a.reread(ctx, &group, page)
	group.Go(func() error { return a.late.inPage(ctx, a.To, page) })
	for owner, set := range uncopiedSets(page) {
		group.Go(func() error { return a.checkUncopied(ctx, owner, set) })
	}
	return group.Wait()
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
	}
	a.doubt(doubts...)
	return nil
}

func (a *audit) doubt(files ...pair) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, k := range files {
		a.doubts[ownerOf(k.key)] = append(a.doubts[ownerOf(k.key)], k)
	}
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
