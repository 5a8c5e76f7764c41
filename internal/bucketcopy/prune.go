package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/trail"
)

const (
	goneKey = ownPrefix + "gone"
	// ownersAtOnce bounds the repositories that are pruned side by side, and usersAtOnce the forks of each that are read.
	ownersAtOnce = 16
	usersAtOnce  = 16
)

// neverDeleted has the prefixes from which no server deletes. If the source lacks such a key, the copy is the way back.
var neverDeleted = []string{wal.IndexPrefix, "keys/", "format/", "limits/", "maintain/"}

// gone is what the last pruning found in the copy and not in the source.
type gone struct {
	// ListedBy is when its listing ended, in nanoseconds.
	ListedBy int64 `cbor:"1,keyasint"`
	// Keys has their hashes, sorted.
	Keys []uint64 `cbor:"2,keyasint"`
}

// A pruning deletes the keys that the source lacked at the last one too.
type pruning struct {
	*Copier
	logs    *logs
	deleted atomic.Int64
}

// Prune does nothing unless a complete pass began at least Keep after the last pruning. It may run beside passes:
// the source lacked the keys that it deletes before any of them began, so no index that they write needs one.
func (c *Copier) Prune(ctx context.Context) (deleted int64, _ error) {
	if !c.isDue(c.prunedAt) {
		return 0, nil
	}
	last, err := load[gone](ctx, c.To, goneKey)
	if err != nil {
		return 0, err
	}
	if c.prunedAt = last.ListedBy; !c.isDue(last.ListedBy) {
		return 0, nil
	}
	c.prunedAt = time.Now().UnixNano() // One that fails is not repeated after each pass, since it lists everything.
	p := &pruning{Copier: c}
	var next gone
	if last.ListedBy != 0 { // A new copy has nothing to prune.
		next.Keys, err = p.run(ctx, last.Keys)
	}
	next.ListedBy = time.Now().UnixNano()
	if err = cmp.Or(err, c.checkMarker(ctx)); err == nil {
		err = store(ctx, c.To, goneKey, next)
	}
	return p.deleted.Load(), err
}

func (c *Copier) isDue(lastNanos int64) bool { return c.AsOf().Sub(time.Unix(0, lastNanos)) > c.Keep }

// run returns the next [gone.Keys].
func (p *pruning) run(ctx context.Context, last []uint64) (next []uint64, err error) {
	if p.logs, err = openLogs(p.To, p.Dir+"/copy"); err != nil {
		return nil, err
	}
	defer p.logs.close()
	term, err := trail.ReadTerm(ctx, p.From)
	if err != nil {
		return nil, err
	}
	var (
		group errgroup.Group
		due   []string // They all have one owner.
	)
	group.SetLimit(ownersAtOnce)
	flush := func() {
		if keys := due; len(keys) > 0 {
			group.Go(func() error { return p.deleteUnneeded(ctx, keys) })
		}
		due = nil
	}
	for page, err := range p.pairs(ctx, span{except: slices.Concat(leftOut, neverDeleted)}) {
		if err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		for _, k := range page {
			// No server deletes these yet, so the source has lost them.
			isLost := wal.RevokesAt(k.key, time.Now()) || (prefixAmong(ofTrail, k.key) != "" && !term.IsOver(k.key) && !term.MayBeSwept(k.key))
			if k.from.Key != "" || isLost {
				continue
			}
			hash := xxhash.Sum64String(k.key)
			next = append(next, hash)
			if _, wasGone := slices.BinarySearch(last, hash); !wasGone {
				continue
			}
			if len(due) > 0 && ownerOf(due[0]) != ownerOf(k.key) {
				flush()
			}
			due = append(due, k.key)
		}
	}
	flush()
	slices.Sort(next)
	return next, group.Wait()
}

// ownerOf returns the repository whose file, pin, webhook, erasure or being a fork a key is about, if any.
func ownerOf(key string) wal.Repo {
	if note, ok := wal.ParseExpiryKey(key); ok {
		return note.Repo
	}
	if name, ok := strings.CutPrefix(key, wal.ErasedPrefix); ok {
		return wal.OwnerOf(wal.DataPrefix + name + "/")
	}
	if repo, ok := fork.ListedBy(key); ok {
		return repo
	}
	if prefix := prefixAmong([]string{wal.DataPrefix, wal.MemberPrefix, wal.HookPrefix}, key); prefix != "" {
		return wal.OwnerOf(wal.DataPrefix + key[len(prefix):])
	}
	return ""
}

// deleteUnneeded spares what the source has not deleted but lost.
func (p *pruning) deleteUnneeded(ctx context.Context, keys []string) error {
	owner := ownerOf(keys[0])
	if owner == "" {
		return p.deleteAllBut(ctx, keys, nil)
	}
	needed, err := p.needed(ctx, owner)
	if err == nil && slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, fork.ListPrefix) && !needed[meaningOf(key)] }) {
		err = p.needListings(ctx, owner, needed)
	}
	if err != nil {
		p.Log.Warn("cannot tell which files of a repository the copy still needs, so it keeps them all", "repo", owner, "error", err)
		return ctx.Err()
	}
	return p.deleteAllBut(ctx, keys, needed)
}

// needListings adds the keys through which a purge finds a name's forks.
func (p *pruning) needListings(ctx context.Context, name wal.Repo, needed map[string]bool) error {
	forks, err := descendants(ctx, p.To, name)
	for i := 0; i < len(forks) && err == nil; i++ {
		err = p.logs.withSnapshot(ctx, forks[i], func(snap *replica.Snapshot) error {
			for _, key := range fork.ListedKeys(snap.State) {
				needed[key] = true
			}
			return nil
		})
	}
	return err
}

func (p *pruning) deleteAllBut(ctx context.Context, keys []string, needed map[string]bool) error {
	keys = slices.DeleteFunc(keys, func(key string) bool { return needed[key] })
	for some := range slices.Chunk(keys, pageKeys/2) {
		var notes []string
		for _, key := range some {
			if wal.KindOf(key) == wal.KindLFSTable {
				notes = append(notes, wholePrefix+key)
			}
		}
		if err := p.checkMarker(ctx); err != nil {
			return err
		}
		if err := p.To.Delete(ctx, append(notes, some...)...); err != nil {
			return err
		}
		p.deleted.Add(int64(len(some)))
	}
	return nil
}

// needed returns the keys of a repository that it, or any of its forks, needs in the copy.
func (p *pruning) needed(ctx context.Context, owner wal.Repo) (map[string]bool, error) {
	users, err := forksIn(p.To).Borrowers(ctx, owner)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	needed := map[string]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(usersAtOnce)
	for _, user := range append(users, owner) {
		group.Go(func() error {
			return p.eachNeeded(ctx, user, func(key string) (isNew bool) {
				mu.Lock()
				defer mu.Unlock()
				isNew = !needed[key]
				if ownerOf(key) == owner || strings.HasPrefix(key, wholePrefix) {
					needed[key] = true
				}
				return isNew
			})
		})
	}
	return needed, group.Wait()
}

func (p *pruning) eachNeeded(ctx context.Context, repo wal.Repo, need func(key string) (isNew bool)) error {
	n, err := p.logs.needs(ctx, repo)
	if err != nil {
		return err
	}
	objects, err := n.untabledLFS(ctx, p.To)
	for _, table := range n.KeptCatalog().Tables {
		// Forks share tables, but one that has purged an object does not need all that another does.
		isNew := n.HasPurgedLFS()
		if !isNew {
			isNew = need(wholePrefix + table.Link.Key)
		}
		if isNew && err == nil {
			var more []wal.LFSKey
			more, err = tabledLFS(ctx, p.To, table)
			objects = append(objects, more...)
		}
	}
	for _, object := range slices.DeleteFunc(objects, n.IsRidOfLFS) {
		need(object.String())
	}
	for key := range n.files {
		need(key)
	}
	if max(n.Log.Purged, n.Log.Deleted) > 0 {
		need(repo.ErasedKey())
	}
	c := n.claims()
	for key := range c.pins {
		need(key)
	}
	for key := range c.fixed {
		need(key)
	}
	return err
}
