package bucketcopy

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// The source's pins shrink as its forks move on, while the copy may still have those forks as they were. So pins are
// not copied, but written from what each fork in the copy uses. They only grow, which is safe while no server runs.

// claims is the keys outside a log on which one of its positions relies.
type claims struct {
	// pins has what each must keep, by its key.
	pins map[string]wal.FileSet
	// fixed has the content of the rest.
	fixed map[string][]byte
}

func (n *needs) claims() claims {
	c, borrowed := claims{pins: map[string]wal.FileSet{}, fixed: map[string][]byte{}}, n.borrowed()
	pinned := map[wal.Repo]bool{}
	for _, m := range n.KeptPins() {
		if files := borrowed[m.Pin.Owner]; len(files.Keys) > 0 {
			c.pins[m.Pin.Key()] = files
			c.fixed[m.Key()] = nil
			pinned[m.Pin.Owner] = true
		}
	}
	// A fork of format 4 has no pin, and its parent may be copied after it has released the hold.
	for owner, files := range borrowed {
		if !pinned[owner] && owner != n.Repo {
			hold := wal.Hold{Holder: wal.Holder{Repo: n.Repo}, Keys: files.Keys}
			sum := sha256.Sum256(hold.Encode())
			copy(hold.Holder.Nonce[:], sum[:])
			c.fixed[owner.HoldKey(hold.Holder)] = hold.Encode()
		}
	}
	if ix := n.head.Index.BeforeBareSkips(); ix.Generation == 0 && ix.Older.IsZero() && len(ix.Tail) == 1 {
		c.fixed[n.Repo.BegunKey()] = new(wal.Page).Encode()
	}
	// A pass copies these too, but lists them before it reads the log.
	for _, key := range signpostsOf(n.State) {
		c.fixed[key] = nil
	}
	return c
}

// borrowed returns, by owner, the files that the owner's log need not name. After an undelete, some are under the repository's own name.
func (n *needs) borrowed() map[wal.Repo]wal.FileSet {
	keys := wal.SharedKeys(nil, n.KeptPast(), nil)
	replaysFork := n.Log.Forked > n.head.Index.Checkpoint.Position
	for key := range n.files {
		if wal.OwnerOf(key) != n.Repo || (replaysFork && wal.KindOf(key) == wal.KindTable) {
			keys = append(keys, key)
		}
	}
	var ancestors []wal.Ancestor
	for _, lineage := range jobs.KeptLineages(n.State) {
		ancestors = append(ancestors, lineage[1:]...)
	}
	for _, a := range ancestors {
		keys = append(keys, a.LFSPrefixes()...)
	}
	slices.Sort(keys)
	byOwner := map[wal.Repo]wal.FileSet{}
	for _, key := range slices.Compact(keys) {
		owner := wal.OwnerOf(key)
		byOwner[owner] = wal.FileSet{Keys: append(byOwner[owner].Keys, key)}
	}
	for owner, files := range byOwner {
		byOwner[owner] = files.AsForkedFrom(ancestors)
	}
	return byOwner
}

func (r *repoCopy) writeClaims(ctx context.Context, n *needs) error {
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	c := n.claims()
	for key, files := range c.pins {
		group.Go(func() error { return r.growPin(ctx, key, files, n.head.Index.Format) })
	}
	for key, data := range c.fixed {
		group.Go(func() error { return r.ensure(ctx, key, func() error { return put(ctx, r.To, key, data) }) })
	}
	return group.Wait()
}

// A pin is what one in the copy is known to keep.
type pin struct {
	mu    sync.Mutex
	files wal.FileSet
}

func (c *Copier) growPin(ctx context.Context, key string, wanted wal.FileSet, level wal.Format) error {
	value, _ := c.pins.LoadOrStore(key, new(pin))
	known := value.(*pin)
	known.mu.Lock()
	defer known.mu.Unlock()
	if len(wanted.Without(known.files).Keys) == 0 {
		return nil
	}
	var p wal.Pin
	err := update(ctx, c.To, key, func(old []byte) (_ []byte, err error) {
		p = wal.Pin{State: wal.PinLive}
		if old != nil {
			p, err = wal.DecodePin(old)
		}
		if err != nil || len(wanted.Without(p.Files).Keys) == 0 {
			return nil, err
		}
		p.Files = p.Files.With(wanted).In(level)
		return p.Encode(), c.checkMarker(ctx)
	})
	if err == nil {
		known.files = p.Files
	}
	return err
}
