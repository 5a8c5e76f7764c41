package propose

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Install makes a checkpoint of base the repository's. It reports whether the repository
// now has that one, or a rival's that is as new. Own is the files that were stored for it.
//
// A checkpoint is neither forwarded nor announced, so beside a busy committer it
// may time out, with [replica.ErrUnknown]. That committer is the primary, and writes its own.
func (p *Proposer) Install(ctx context.Context, base *wal.State, checkpoint wal.Checkpoint, own ...wal.OwnFile) (bool, error) {
	installed, err := p.install(ctx, base, checkpoint, own)
	p.putBack(ctx, err, own...)
	return installed, err
}

func (p *Proposer) install(ctx context.Context, base *wal.State, checkpoint wal.Checkpoint, own []wal.OwnFile) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, decideTimeout)
	defer cancel()
	var uploads []bucket.Link
	for _, f := range own {
		uploads = append(uploads, f.Link)
	}
	if missing, err := p.Missing(ctx, uploads); err != nil || len(missing) > 0 {
		return false, err
	}
	latest, applied := p.Latest()
	if applied == nil || !applied.Continues(base) {
		return false, nil
	}
	// The committer can check only a recent head, and under load the replica may lag.
	if _, _, err := latest.Index.RecordsAfter(ctx, applied.Fingerprint(), p.ReadFile); errors.Is(err, wal.ErrDiverged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	head, err := p.set.commits.Install(ctx, p.Repo(), checkpoint, latest)
	if err != nil {
		return false, replica.Unknown(fmt.Errorf("install a checkpoint: %w", err))
	}
	p.Learn(head, p.set.peers.Self())
	if head.Index.Checkpoint.Position < checkpoint.Position {
		return false, nil
	}
	if err := p.lookFor(ctx, uploads); err != nil {
		return false, replica.Unknown(err)
	}
	return true, nil
}
