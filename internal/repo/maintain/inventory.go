package maintain

import (
	"context"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// pastGenerations sorts after all that follows a repository's prefix.
	pastGenerations = "z"
	// spansAtOnce is how many parts of the bucket are listed side by side.
	spansAtOnce = 16
)

// An inventory is what one repository has in the bucket, by a listing.
type inventory struct {
	Repo wal.Repo
	// Keys and Bytes do not count LFS objects. Of those, LFSBorn is the earliest
	// incarnation that has any, or zero.
	Keys    int
	Bytes   int64
	LFSBorn wal.Position
	// Checkpointed is when the last checkpoint was written, or zero.
	Oldest, Newest, Checkpointed time.Time
}

func (inv *inventory) add(o bucket.Info) {
	if _, isNote := inv.Repo.ParseDateKey(o.Key); isNote || o.Key == inv.Repo.BegunKey() || wal.KindOf(o.Key) == wal.KindRollup {
		return
	}
	if k, isLFS := inv.Repo.ParseLFSKey(o.Key); !isLFS {
		inv.Keys++
		inv.Bytes += o.Size
	} else if inv.LFSBorn == 0 || k.Born < inv.LFSBorn {
		inv.LFSBorn = k.Born
	}
	if o.Modified.After(inv.Newest) {
		inv.Newest = o.Modified
	}
	if inv.Oldest.IsZero() || o.Modified.Before(inv.Oldest) {
		inv.Oldest = o.Modified
	}
	if wal.KindOf(o.Key) == wal.KindMemory && o.Modified.After(inv.Checkpointed) {
		inv.Checkpointed = o.Modified
	}
}

// A span is the data keys above after and below end. An empty end is the bucket's. No repository lies in two.
type span struct {
	after, end string
	// The rest is set when listed is closed.
	listed chan struct{}
	found  []inventory
	err    error
}

// A lister takes the inventories of a whole bucket.
type lister struct {
	bucket bucket.Bucket
	log    *slog.Logger
}

// inventories lists the data and not the indexes, which skips tombstones and
// finds what a first push left behind if its server died before the swap.
func (l lister) inventories(ctx context.Context, after string) iter.Seq2[inventory, error] {
	return func(yield func(inventory, error) bool) {
		var work sync.WaitGroup
		defer work.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		spans := make(chan *span, spansAtOnce)
		work.Go(func() {
			defer close(spans)
			for p := range l.spans(ctx, after) {
				spans <- p
				work.Go(func() { l.listSpan(ctx, p) })
			}
		})
		wanted := true
		for p := range spans {
			<-p.listed
			for i := 0; i < len(p.found) && wanted; i++ {
				wanted = yield(p.found[i], nil)
			}
			if wanted && p.err != nil {
				yield(inventory{}, p.err)
				wanted = false
			}
			if !wanted {
				cancel() // The loop goes on, since the sender may be waiting.
			}
		}
	}
}

// spans divides the data after a key, since one listing cannot be made side by side. Each page of indexes gives
// a place to cut.
func (l lister) spans(ctx context.Context, after string) iter.Seq[*span] {
	return func(yield func(*span) bool) {
		from := wal.IndexPrefix + strings.TrimPrefix(after, wal.DataPrefix)
		for page, err := range bucket.Pages(ctx, l.bucket, wal.IndexPrefix, from) {
			if err != nil {
				yield(&span{err: err, listed: make(chan struct{})})
				return
			}
			if len(page) == 0 {
				break
			}
			repo, err := wal.ParseRepo(strings.TrimPrefix(page[len(page)-1].Key, wal.IndexPrefix))
			// Names sort otherwise with a slash after them.
			if end := repo.DataPrefix() + pastGenerations; err == nil && end > after {
				if !yield(&span{after: after, end: end, listed: make(chan struct{})}) {
					return
				}
				after = end
			}
		}
		yield(&span{after: after, listed: make(chan struct{})})
	}
}

func (l lister) listSpan(ctx context.Context, p *span) {
	defer close(p.listed)
	if p.err != nil {
		return
	}
	for page, err := range bucket.Pages(ctx, l.bucket, wal.DataPrefix, p.after) {
		if err != nil {
			p.found = p.found[:max(0, len(p.found)-1)] // The last may have more keys.
			p.err = err
			return
		}
		l.deleteStops(ctx, page)
		for _, o := range page {
			if p.end != "" && o.Key > p.end {
				return
			}
			if !wal.IsDataKey(o.Key) {
				continue
			}
			if repo := wal.OwnerOf(o.Key); len(p.found) == 0 || p.found[len(p.found)-1].Repo != repo {
				p.found = append(p.found, inventory{Repo: repo})
			}
			p.found[len(p.found)-1].add(o)
		}
	}
}

// deleteStops needs no plan. A stop came with no entry, so its name may never be collected again.
func (l lister) deleteStops(ctx context.Context, page []bucket.Info) {
	var keys []string
	for _, o := range page {
		if repo := wal.OwnerOf(o.Key); repo != "" && repo.IsStopKey(o.Key) {
			keys = append(keys, o.Key)
		}
	}
	if len(keys) == 0 {
		return
	}
	if err := l.bucket.Delete(ctx, keys...); err != nil {
		l.log.Warn("cannot delete the keys under stopped/; the next sweep will try again", "error", err)
	}
}
