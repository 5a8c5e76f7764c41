package fork

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A blanket is an unchecked pin on every file of a parent, for a fork that has been overtaken. It is written before the
// next attempt takes its snapshot, so that snapshot is itself the pin's check, and no collection can come in between.
type blanket struct {
	pin pin
	// head was confirmed after the pin was written.
	head commit.Head
}

// covers is false of the zero blanket.
func (b *blanket) covers(files wal.FileSet) bool {
	return b != nil && b.head.Known() && len(files.Without(wal.FileSet{Generation: b.pin.Files.Generation, LFSBefore: math.MaxUint64}).Keys) == 0
}

// spreadBlanket does nothing if there is one, or while a sweep of format 8 may run, which would not heed it.
// The pin also lists the files that were wanted last, since a collection leaves only such a one time to be checked.
func (p pinner) spreadBlanket(ctx context.Context, wanted wal.FileSet) {
	b, repo := p.blanket, p.owner.Repo
	if b == nil || b.head.Known() || p.owner.Replica.Format() < wal.Format9 {
		return
	}
	wanted.Generation, wanted.LFSBefore = repo.DataPrefix(), math.MaxUint64
	b.pin = pin{name: wal.PinName{Owner: repo, ID: p.prefixFor(wanted) + wal.NewNonce().String()}, Pin: wal.Pin{Files: wanted}}
	err := p.swap(ctx, &b.pin, wal.PinUnchecked)
	if err == nil {
		b.head, err = p.owner.Replica.ConfirmHead(ctx)
	}
	if err != nil {
		p.dropBlanket(ctx, b) // The next attempt does without.
	}
}

// narrowBlanket makes it a live pin on files of the source, with the fork enrolled. That swap fails if a collection has shrunk it.
func (p pinner) narrowBlanket(ctx context.Context, want wal.FileSet) (pin, error) {
	b := p.blanket
	if b.head.After(p.source.Head) || !p.source.Includes(b.head.Index.Fingerprint()) {
		p.dropBlanket(ctx, b)
		return pin{}, errOvertaken
	}
	if err := p.checkSafe(ctx, p.source, want); err != nil {
		return pin{}, err
	}
	made := b.pin
	made.Files, *b = want, blanket{}
	var enrolling errgroup.Group
	enrolling.Go(func() error { return p.enrol(ctx, wal.Membership{Pin: made.name, Fork: p.fork}) })
	err := p.swap(ctx, &made, wal.PinLive)
	return made, errors.Join(err, enrolling.Wait())
}

// dropBlanket deletes one that has not been narrowed, and so was never live. If that fails, a collection will do it.
func (s *Service) dropBlanket(ctx context.Context, b *blanket) {
	if b.pin.name.ID != "" {
		_ = s.Bucket.Delete(ctx, b.pin.name.Key())
	}
	*b = blanket{}
}
