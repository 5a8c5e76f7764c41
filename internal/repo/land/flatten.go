package land

import (
	"bytes"
	"context"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// flatten gives a large squash a source of one commit, with the same base, tree and message, and returns an offer of only that.
// The log links an upload whole, so readers could otherwise fetch the history that the squash is there to leave out.
func (l *Lander) flatten(ctx context.Context, t Target, o *order, r Request) (*push.Offer, error) {
	var (
		flat git.ID
		data []byte
	)
	err := t.WithSnapshot(ctx, t.Recent, nil, func(s *replica.Snapshot) error {
		k, err := l.newStack(ctx, s, o.Branch)
		if err != nil {
			return err
		}
		flat, data, err = k.flatten(o)
		return explain(err)
	})
	if err != nil {
		return nil, err
	}
	o.Source = flat
	return push.Receive(ctx, t, push.Request{Actor: r.Grant.Subject, Pack: bytes.NewReader(data), Limits: l.Limits}, flat)
}

// flatten returns that commit, and a pack of what the repository lacks of it.
func (k *stack) flatten(o *order) (git.ID, []byte, error) {
	if k.tip.id.IsZero() {
		return git.ID{}, nil, k.errNoBranch()
	}
	d, err := k.newDraft(o)
	if err != nil {
		return git.ID{}, nil, err
	}
	flat, err := k.flatCommit(d, o.Change)
	if err == nil {
		err = d.collect(flat)
	}
	if err != nil {
		return git.ID{}, nil, err
	}
	data, err := packOf(d.objects)
	return flat, data, err
}

func (k *stack) flatCommit(d *draft, c Change) (git.ID, error) {
	p, err := k.part(d, c.Source)
	if err != nil || len(p.own) == 0 {
		return c.Source, err
	}
	base, err := k.base(d, p.bases)
	if err != nil {
		return git.ID{}, err
	}
	next := git.Commit{Tree: p.own[0].Tree, Parents: []git.ID{base.id}, Author: c.Author, Committer: c.Committer, Message: []byte(c.Message)}
	flat, err := squash(d, commitAt{Commit: next}, p.own)
	return flat.id, err
}
