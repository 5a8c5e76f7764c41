package push

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// An Offer is objects that have passed a push's checks, and that no ref is to name yet. Nil is an offer of none.
type Offer struct{ pusher *pusher }

// Receive checks that a pack and the repository have all of an object between them, and confirms the
// replica. The request has no updates. Its errors are those of [Do], but it logs nothing.
func Receive(ctx context.Context, t Target, r Request, tip git.ID) (*Offer, error) {
	r.Stack = new(wal.Stack)
	p := &pusher{Request: r, replica: t, tips: []git.ID{tip}}
	err := p.receive(ctx)
	if err == nil {
		err = p.awaitConfirmation()
	}
	if err != nil {
		p.close()
		return nil, explain(err)
	}
	return &Offer{p}, nil
}

// File returns the objects that the repository lacked, or nil. It is valid until Store or Close.
func (o *Offer) File() *pack.File {
	if o == nil {
		return nil
	}
	return o.pusher.result.File
}

// Exceeds reports whether the objects are over some bytes, either as they are stored or in full.
func (o *Offer) Exceeds(bytes int64) bool {
	if o.File() == nil {
		return false
	}
	left := bytes
	for object, err := range o.File().All() {
		left -= object.Size
		if left < 0 || err != nil {
			return true
		}
	}
	return int64(len(o.File().Bytes())) > bytes
}

// Store adds the objects to the repository. Until a ref reaches them, they may be collected.
func (o *Offer) Store(ctx context.Context) error {
	_, err := o.pusher.log(ctx)
	if errors.Is(err, replica.ErrUnknown) {
		return replica.ErrUnconfirmed // No ref can change, whatever becomes of the entry.
	}
	return err
}

// Close frees the offer's temporary files.
func (o *Offer) Close() {
	if o != nil {
		o.pusher.close()
	}
}
