package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/trail"
)

// No log links the files of the audit trail, so the copy finds them by listing. It takes a name's files before the index that
// has given their events up, and each file before its note. It deletes one only when that has had its time.

// ofTrail is in the order of copying.
var ofTrail = []string{trail.Prefix, trail.NotePrefix}

// errTrailDamaged is about a file that the source has damaged, and of which the copy keeps its own.
var errTrailDamaged = errors.New("a file of the audit trail is damaged")

// copyTrail gives the copy all that a position has given up, which the source had in files before that was logged.
func (r *repoCopy) copyTrail(ctx context.Context, n *needs) error {
	mark := trail.MarkOf(n.State)
	if mark == r.trailCopied {
		return nil
	}
	for _, prefix := range ofTrail {
		if err := r.copyMissingOfTrail(ctx, prefix+string(r.repo)+"/"); err != nil {
			return fmt.Errorf("copy its audit trail: %w", err)
		}
	}
	r.trailCopied = mark
	return nil
}

func (c *Copier) copyMissingOfTrail(ctx context.Context, prefix string) error {
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for page, err := range c.pairs(ctx, span{prefix: prefix}) {
		if err != nil {
			return errors.Join(group.Wait(), err)
		}
		for _, k := range page {
			if k.to.Key == "" {
				group.Go(func() error { return c.copyOfTrail(ctx, k) })
			}
		}
	}
	return group.Wait()
}

// copyOfTrail copies a file, or a note.
func (c *Copier) copyOfTrail(ctx context.Context, k pair) error {
	if file, isNote := trail.FileOfNote(k.key); isNote { // Both may be later than the listing of the files.
		err := bucket.Look(ctx, c.To, file)
		if errors.Is(err, bucket.ErrNotFound) {
			err = c.copyMissingOfTrail(ctx, file)
		}
		if err != nil {
			return err
		}
	}
	return c.copyPlain(ctx, k)
}

// compareOfTrail is for a key of the trail that has changed, or that only the copy has. A loss holds back no change, so the copy's time goes on.
func (p *pass) compareOfTrail(ctx context.Context, k pair) (err error) {
	isLost := false
	if k.from.Key == "" {
		isLost, err = p.isLostOfTrail(ctx, k.key)
	} else if err = p.copyOfTrail(ctx, k); errors.Is(err, errTrailDamaged) {
		isLost, err = true, nil
	}
	if isLost {
		p.Log.Error("the source has lost or damaged a file of the audit trail", "key", k.key)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.lostOfTrail = append(p.lostOfTrail, k.key)
		p.damaged = append(p.damaged, trailOwner(k.key))
	}
	return err
}

func (p *pass) isLostOfTrail(ctx context.Context, key string) (bool, error) {
	if term, err := p.term(); err != nil || !term.IsRunning(key) {
		return false, err
	}
	// A busy repository may have been copied between the two listings, and the period may have been shortened.
	if err := bucket.Look(ctx, p.From, key); !errors.Is(err, bucket.ErrNotFound) {
		return false, err
	}
	term, err := trail.ReadTerm(ctx, p.From)
	return err == nil && term.IsRunning(key), err
}

func (p *pass) trailError() error {
	if len(p.lostOfTrail) == 0 {
		return nil
	}
	first := slices.Min(p.lostOfTrail)
	return fmt.Errorf("the source has lost or damaged files of the audit trail, and the copy keeps its own. The first of %d is %s; "+
		"run: kedge repair %s --bucket SOURCE --from COPY", len(p.lostOfTrail), first, trailOwner(first))
}

func trailOwner(key string) wal.Repo { return wal.OwnerOf(wal.DataPrefix + key[len(trail.Prefix):]) }
