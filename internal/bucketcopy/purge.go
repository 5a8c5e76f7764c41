package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
)

// A purge leaves a note for each repository that it has swept. A pass copies that note last, once it has
// deleted the same files. So a note that the copy lacks is work to do, even after a kill.

func (p *pass) notePurge(repo wal.Repo, note pair) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.purges == nil {
		p.purges = map[wal.Repo][]pair{}
	}
	p.purges[repo] = append(p.purges[repo], note)
}

// carryPurges must follow the copying of the indexes, which were read after the notes, and so need none of those files.
func (p *pass) carryPurges(ctx context.Context) error {
	if len(p.purges) == 0 {
		return nil
	}
	return p.whilePurging(func(pruner *pruning) error { return p.carryEach(ctx, pruner) })
}

func (p *pass) whilePurging(work func(*pruning) error) error {
	p.watching.Lock() // A busy repository may still be being copied at a position from before its purge.
	defer p.watching.Unlock()
	copies, err := openLogs(p.To, p.Dir+"/purge")
	if err != nil {
		return err
	}
	defer copies.close()
	return work(&pruning{Copier: p.Copier, logs: copies})
}

func (p *pass) carryEach(ctx context.Context, pruner *pruning) error {
	var group errgroup.Group
	group.SetLimit(ownersAtOnce)
	for repo, notes := range p.purges {
		group.Go(func() error {
			note, err := p.purgedBy(ctx, notes)
			if err == nil {
				err = pruner.deleteSweptWithForks(ctx, repo, note, map[wal.Repo]bool{})
			}
			// A fork that could not be copied may still have needed some.
			for i := 0; i < len(notes) && err == nil && p.report.Failed+p.report.Held == 0; i++ {
				err = p.copyPlain(ctx, notes[i])
			}
			if err != nil {
				return fmt.Errorf("carry the purge of %s: %w", repo, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// deleteSweptWithForks also covers the forks that were erased before the purge. The source has forgotten those, but the
// copy lists them for as long as it keeps their files. So a source that is itself a copy lists them too, and has no notes for them.
func (p *pruning) deleteSweptWithForks(ctx context.Context, repo wal.Repo, note wal.PurgeNote, met map[wal.Repo]bool) error {
	objects := setOf(note.Objects)
	sought := objects                                                       // A stranger may have had the name too.
	_ = p.logs.withSnapshot(ctx, repo, func(snap *replica.Snapshot) error { // This only saves the search.
		if slices.ContainsFunc(snap.Log.Banned.Objects, func(id git.ID) bool { return objects[id] }) {
			sought = nil
		}
		return nil
	})
	met[repo] = true
	inSource := map[wal.Repo]bool{}
	for page, err := range p.pairs(ctx, span{prefix: fork.ListPrefix + string(repo) + "/"}) {
		if err != nil {
			return err
		}
		for _, k := range page {
			if name, ok := fork.ListedIn(repo, k.key); ok {
				inSource[name] = inSource[name] || k.from.Key != ""
			}
		}
	}
	for name, isListed := range inSource {
		if (isListed && !p.isOfCopy) || met[name] {
			continue
		}
		if err := p.deleteSweptWithForks(ctx, name, note, met); err != nil {
			return err
		}
	}
	return cmp.Or(p.deleteUnfinished(ctx, repo, note), p.deleteSwept(ctx, repo, sought, note))
}

// deleteUnfinished deletes what an earlier copier was writing when it was killed, if that is of a swept file. A folder cannot tell of which.
func (p *pruning) deleteUnfinished(ctx context.Context, repo wal.Repo, note wal.PurgeNote) error {
	uploads, err := p.To.Uploads(ctx, repo.DataPrefix())
	if err = cmp.Or(err, p.checkMarker(ctx)); err != nil {
		return err
	}
	if folder, ok := bucket.As[interface{ RemoveUnfinished(time.Time) }](p.To); ok {
		folder.RemoveUnfinished(p.opened)
	}
	for _, u := range uploads {
		if _, isLFS := note.NamesLFS(u.Key); (!isLFS && !wal.MayHoldObjects(u.Key)) || u.Begun.After(p.opened) {
			continue
		}
		err := bucket.Look(ctx, p.From, u.Key)
		if errors.Is(err, bucket.ErrNotFound) {
			err = bucket.Look(ctx, p.To, u.Key) // Aborting one that has become an object can destroy that.
		}
		if errors.Is(err, bucket.ErrNotFound) {
			err = p.To.Abort(ctx, u)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteSwept deletes the files with purged objects that the source no longer has of a repository, whatever [Config.Keep] says.
func (p *pruning) deleteSwept(ctx context.Context, repo wal.Repo, objects purged, note wal.PurgeNote) error {
	var swept []string
	for page, err := range p.pairs(ctx, span{prefix: repo.DataPrefix()}) {
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(searchesAtOnce)
		holds := make([]bool, len(page))
		for i, k := range page {
			if k.from.Key == "" && note.HasPointerTo(k.to) {
				holds[i] = true
			} else if k.from.Key == "" && wal.MayHoldObjects(k.key) {
				group.Go(func() (err error) {
					holds[i], err = objects.mayBeIn(ctx, p.To, k.to)
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for i, k := range page {
			if holds[i] {
				swept = append(swept, k.key)
			}
		}
	}
	return p.eraseUnneeded(ctx, repo, swept)
}

// eraseUnneeded spares what the source has not purged but lost.
func (p *pruning) eraseUnneeded(ctx context.Context, repo wal.Repo, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	needed, err := p.needed(ctx, repo)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(slices.DeleteFunc(keys, func(key string) bool { return needed[key] }), pageKeys) {
		if err := p.checkMarker(ctx); err != nil {
			return err
		}
		if err := bucket.Erase(ctx, p.To, some...); err != nil {
			return err
		}
	}
	return nil
}
