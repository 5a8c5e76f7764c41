package push

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// A pack of intentBytes or more is uploaded under an intent: a log entry that
// protects its key from a sweep. So is one that has lost a race with a collection.
const intentBytes = 32 << 20

// uploads is how far a pusher has come with storing its pack apart from its entry.
type uploads struct {
	// stored is the result's, if that is in the bucket.
	stored *storedPack
	// intended is the keys for which an intent may have been logged.
	intended []string
}

// A storedPack is in the bucket, and no part of the repository until an entry links it.
type storedPack struct {
	*wal.Pack
	// tails has its tail, if that may ride in an entry.
	tails map[string][]byte
}

// upload returns once the checked pack is durable. It stores nothing for an entry that
// would be refused before it left. It fails with errStale if the snapshot's generation has closed.
func (p *pusher) upload(ctx context.Context, e wal.Entry) (*storedPack, error) {
	if p.stored != nil {
		return p.stored, nil
	}
	defer phase.Begin(ctx, phase.Uploading).End()
	content := p.result.Stored()
	link := bucket.Link{Key: p.replica.Repo().NewKey(p.snapshot.Generation, wal.KindPack), Size: content.Len()}
	if p.overtaken || link.Size >= intentBytes {
		if err := p.intend(ctx, link.Key); err != nil {
			return nil, err
		}
	}
	pack, holder := &wal.Pack{Link: link}, wal.Entry{}
	if err := holder.AttachTail(pack, p.result.File, content); err != nil {
		return nil, err
	}
	// The upload does not need the link's sums, so it does not wait for them.
	var summing errgroup.Group
	summing.Go(func() (err error) {
		pack.Link, err = wal.LinkOf(link.Key, content, link.Size)
		return err
	})
	err := p.replica.Upload(ctx, propose.Upload{Base: p.snapshot.State, For: e, Link: link, Content: content})
	if err := cmp.Or(err, summing.Wait()); err != nil {
		return nil, err
	}
	p.stored = &storedPack{Pack: pack, tails: holder.Tails}
	return p.stored, nil
}

// intend protects a key from the sweep, unless its generation has closed.
func (p *pusher) intend(ctx context.Context, key string) error {
	p.intended = append(p.intended, key)
	intent := wal.Entry{Actor: p.Actor, Since: p.snapshot.Position, Intend: &wal.Intend{Key: key}}
	verdict, err := p.replica.Submit(ctx, propose.Submission{Base: p.snapshot.State, Entry: intent})
	switch {
	case errors.Is(err, propose.ErrForgotten):
		return errStale // The next attempt has another key, so this one's verdict does not matter.
	case errors.Is(err, replica.ErrUnknown):
		return replica.ErrUnconfirmed // Only the intent's outcome is unknown, so this must not wrap.
	case err == nil && verdict.Code == wal.Stale:
		return errStale
	}
	return err
}

// uploadAgain lets an administrator who accepts a rollback have a whole repository.
func (p *pusher) uploadAgain(ctx context.Context, cause error) {
	if p.stored != nil {
		p.replica.UploadAgain(ctx, cause, p.stored.Link, p.result.Stored())
	}
}
