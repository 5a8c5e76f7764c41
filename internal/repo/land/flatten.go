package land

import (
	"bytes"
	"context"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// The log links an upload whole, so readers could fetch the history that a squash is there to leave out. A large
// squash is therefore flattened first: its source becomes one commit, with the same merge base, tree and message.
// That base holds only while the branch has none of the source's own commits, so the order names them.

const baseMoved = "the branch has gained a part of the source"

func baseHasMoved(receipt *wal.Receipt) bool {
	return receipt.Verdict.Code == wal.Withdrawn && RefusalOf(receipt).Reason == baseMoved
}

// checkBase withdraws a flattened order whose merge base has moved.
func (k *stack) checkBase(o *order) error {
	for _, id := range o.Flattened {
		if has, err := k.has(id); err != nil {
			return err
		} else if has {
			return withdrawn(baseMoved)
		}
	}
	return nil
}

// sendFlat flattens a squash and sends it, again each time that its base has moved.
func (l *Lander) sendFlat(ctx context.Context, t Target, o *order, send func(*order, *push.Offer) (*wal.Receipt, error)) (*wal.Receipt, error) {
	for confirm := t.Recent; ; confirm = t.Confirm {
		flat := *o
		var data []byte
		err := t.WithSnapshot(ctx, confirm, nil, func(s *replica.Snapshot) error {
			k, err := l.newStack(ctx, s, o.Branch)
			if err == nil {
				flat = *o
				data, err = k.flatten(&flat)
			}
			return explain(err)
		})
		if err != nil {
			return nil, err
		}
		offer, err := push.Receive(ctx, t, push.Request{Actor: o.Landing.Actor, Pack: bytes.NewReader(data), Limits: l.Limits}, flat.Source)
		if err != nil {
			return nil, err
		}
		flat.file = offer.File()
		endTrial(ctx)
		receipt, err := send(&flat, offer)
		offer.Close()
		if err != nil || !baseHasMoved(receipt) {
			return receipt, err
		}
	}
}

// flatten gives an order its new source, and returns a pack of what the repository lacks of that.
func (k *stack) flatten(o *order) ([]byte, error) {
	if k.tip.id.IsZero() {
		return nil, k.errNoBranch()
	}
	all, err := k.newDraft(o)
	if err != nil {
		return nil, err
	}
	// No condemned object is left out, since it may be gone before the pack is checked.
	d := newDraft(k.ctx, k.snapshot.ObjectHash, k.snapshot.Live(k.ctx), all.all, nil)
	p, err := k.part(d, o.Source)
	if err == nil && len(p.own) > 0 {
		o.Flattened = o.commits(p)
		o.Source, err = k.flatCommit(d, o.Change, p)
	}
	if err == nil {
		err = d.collect(o.Source)
	}
	if err != nil {
		return nil, err
	}
	return packOf(d.hash, d.objects)
}

func (k *stack) flatCommit(d *draft, c Change, p parting) (git.ID, error) {
	base, err := k.base(d, p.bases)
	if err != nil {
		return git.ID{}, err
	}
	next := git.Commit{Tree: p.own[0].Tree, Parents: []git.ID{base.id}, Author: c.Author, Committer: c.Committer, Message: []byte(c.Message)}
	flat, err := squash(d, commitAt{Commit: next}, p.own)
	return flat.id, err
}
