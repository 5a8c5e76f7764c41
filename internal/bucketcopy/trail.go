package bucketcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/trail"
)

// No log links the files of the audit trail, so the copy finds them by listing. It takes a name's files before the index that
// has given their events up, and each file before its note. It deletes one only when that has had its time.

// ofTrail is in the order of copying.
var ofTrail = []string{trail.Prefix, trail.NotePrefix}

// givenUpPrefix has an empty key for each file that neither bucket has whole, and whose loss the operator has accepted.
const givenUpPrefix = ownPrefix + "given-up/"

var (
	// errTrailDamaged is about a file that the source has damaged, and of which the copy keeps its own.
	errTrailDamaged = errors.New("a file of the audit trail is damaged")
	// errTrailUncopied is about one that the copy lacks, and that the source lacks too, or has damaged.
	errTrailUncopied = errors.New("a file of the audit trail cannot be copied")
)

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
				group.Go(func() error {
					if err := c.copyOfTrail(ctx, k); !errors.Is(err, errTrailUncopied) { // The pass reports that, and holds back no change for it.
						return err
					}
					return nil
				})
			}
		}
	}
	return group.Wait()
}

// copyOfTrail copies a file, or a note. Of a file that it cannot give the copy it leaves a note, so that the gap shows there too.
// It does not remember that one, so each pass meets it again.
func (c *Copier) copyOfTrail(ctx context.Context, k pair) error {
	file, isNote := trail.FileOfNote(k.key)
	if !isNote {
		err := c.copyPlain(ctx, k)
		if errors.Is(err, errTrailDamaged) && k.to.Key == "" {
			return cmp.Or(c.noteGap(ctx, trail.NoteOf(k.key)), errTrailUncopied)
		}
		return err
	}
	err := bucket.Look(ctx, c.To, file)
	if errors.Is(err, bucket.ErrNotFound) { // Both may be later than the listing of the files.
		if err = c.copyMissingOfTrail(ctx, file); err == nil {
			err = bucket.Look(ctx, c.To, file)
		}
		if errors.Is(err, bucket.ErrNotFound) {
			return cmp.Or(c.noteGap(ctx, k.key), errTrailUncopied)
		}
	}
	if err != nil {
		return err
	}
	return c.copyPlain(ctx, k)
}

func (c *Copier) noteGap(ctx context.Context, note string) error {
	if err := bucket.Look(ctx, c.To, note); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return put(ctx, c.To, note, nil)
}

// compareOfTrail is for a key of the trail that has changed, or that only the copy has. A loss holds back no change, so the copy's time goes on.
func (p *pass) compareOfTrail(ctx context.Context, k pair) (err error) {
	isLost, list, file := false, &p.lostOfTrail, k.key
	if noted, isNote := trail.FileOfNote(k.key); isNote {
		file = noted
	}
	if k.from.Key == "" {
		isLost, err = p.isLostOfTrail(ctx, k.key)
	} else if err = p.copyOfTrail(ctx, k); errors.Is(err, errTrailDamaged) {
		isLost, err = true, nil
	} else if errors.Is(err, errTrailUncopied) {
		list = &p.uncopiedOfTrail
		if isLost, err = p.isMissedOfTrail(ctx, file, k.key == file); err == nil && !isLost {
			p.memo.add(k)
		}
	}
	if isLost {
		p.Log.Error("the source has lost or damaged a file of the audit trail", "key", file)
		p.mu.Lock()
		defer p.mu.Unlock()
		*list = append(*list, file)
		p.damaged = append(p.damaged, trailOwner(file))
	}
	return err
}

// isMissedOfTrail is for a file that the copy never got. It may have been swept, written again under another name, or given up.
func (p *pass) isMissedOfTrail(ctx context.Context, file string, isDamaged bool) (isBad bool, err error) {
	if p.accepts(file) {
		return false, put(ctx, p.To, givenUpPrefix+file, nil)
	}
	if err := bucket.Look(ctx, p.To, givenUpPrefix+file); !errors.Is(err, bucket.ErrNotFound) {
		return false, err
	} else if isDamaged {
		return true, nil
	}
	err = p.source.withSnapshot(ctx, trailOwner(file), func(snap *replica.Snapshot) (err error) {
		isBad, err = trail.IsBad(ctx, p.From, snap.State, file)
		return err
	})
	return isBad, err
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
	var kept, uncopied error
	if len(p.lostOfTrail) > 0 {
		first := slices.Min(p.lostOfTrail)
		kept = fmt.Errorf("the source has lost or damaged files of the audit trail, and the copy keeps its own. The first of %d is %s; "+
			"run: kedge repair %s --bucket SOURCE --from COPY", len(p.lostOfTrail), first, trailOwner(first))
	}
	if files := slices.Compact(slices.Sorted(slices.Values(p.uncopiedOfTrail))); len(files) > 0 {
		uncopied = fmt.Errorf("the source has lost or damaged files of the audit trail before they were copied. The first of %d is %[2]s. "+
			"If another copy has it, run: kedge repair %[3]s --bucket SOURCE --from OTHER. To give it up, copy once with --accept %[2]s",
			len(files), files[0], trailOwner(files[0]))
	}
	return errors.Join(kept, uncopied)
}

func trailOwner(key string) wal.Repo { return wal.OwnerOf(wal.DataPrefix + key[len(trail.Prefix):]) }
