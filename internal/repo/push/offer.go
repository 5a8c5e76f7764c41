package push

import (
	"context"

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
	p, err := check(ctx, t, r, []git.ID{tip})
	if err != nil {
		return nil, err
	}
	return &Offer{p}, nil
}

// File returns the objects that the repository lacked, or nil. It is valid until Upload or Close.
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

// An Upload is the pack of an offer, in the bucket. It is no part of the repository until a stack links it.
type Upload struct {
	Pack *wal.Pack
	// Tail is the pack's, if that may ride in an entry.
	Tail []byte
	// The pack was checked in this generation of the log that After identifies.
	Generation wal.Generation
	After      wal.Fingerprint
}

// Suits reports whether a state has all that the pack needs, and may link it.
func (u *Upload) Suits(s *wal.State) bool {
	return s.Generation == u.Generation && s.Includes(u.After) && s.MayLink(u.Pack)
}

// Upload puts the objects in the bucket, and calls use, which reports whether it was refused and may be repeated. If so, and the
// upload is gone or no longer suits the repository, the objects are checked again as a stale push's are, and use is called again.
// It is then given nil if the repository has come to have them all.
func (o *Offer) Upload(ctx context.Context, use func(*Upload) (withdrawn bool)) error {
	p := o.pusher
	return p.whileStale(ctx, func() error {
		if p.result.File == nil {
			use(nil)
			return nil
		}
		stored, err := p.upload(ctx, wal.Entry{})
		if err != nil {
			return err
		}
		u := &Upload{Pack: stored.Pack, Tail: stored.tails[stored.Tail.Name()], Generation: p.snapshot.Generation}
		err = p.staleUnless(ctx, func(s *wal.State) bool {
			u.After = s.Fingerprint() // That of the push's snapshot may be too old for another server to know.
			return s.Continues(p.snapshot.State) && u.Suits(s)
		})
		if err != nil || !use(u) {
			return err
		}
		return p.staleUnless(ctx, func(s *wal.State) bool { return u.Suits(s) && !p.replica.Lacks(ctx, u.Pack.Link.Key) })
	})
}

// Log makes the offer a push after all. Describe gives the request its updates, from a recent snapshot, before each attempt.
// They may name only the offer's tip, and force nothing. Its errors are those of [Do].
//
// It checks every LFS pointer, even one that a squash will leave out, since no later change looks at what is stored.
func (o *Offer) Log(ctx context.Context, terms LFSTerms, describe func(*replica.Snapshot, *Request) error) (position wal.Position, err error) {
	p := o.pusher
	err = p.whileStale(ctx, func() error {
		s, err := p.replica.Recent(ctx)
		if err != nil {
			return err
		}
		if s.Generation != p.snapshot.Generation || !s.Continues(p.snapshot.State) {
			s.Release()
			return errStale
		}
		p.snapshot.Release()
		p.snapshot = s
		defer func() { p.Updates = nil }() // Only the objects are checked again.
		p.Since = s.Position
		if err = describe(s, &p.Request); err == nil {
			err = p.requireLFS(ctx, terms)
		}
		if err == nil {
			position, err = p.log(ctx, terms)
		}
		return err
	})
	return position, err
}

// TryLFS returns the refusal that [Offer.Log] would give for the offer's LFS pointers.
func (o *Offer) TryLFS(ctx context.Context, terms LFSTerms) error {
	if o == nil {
		return nil
	}
	p := o.pusher
	p.Updates = []wal.Update{{New: p.tips[0]}}
	defer func() { p.Updates = nil }()
	return p.requireLFS(ctx, terms)
}

// staleUnless fails with errStale unless something holds of a recent state.
func (p *pusher) staleUnless(ctx context.Context, holds func(*wal.State) bool) error {
	return p.replica.WithSnapshot(ctx, p.replica.Recent, nil, func(s *replica.Snapshot) error {
		if !holds(s.State) {
			return errStale
		}
		return nil
	})
}

// Close frees the offer's temporary files.
func (o *Offer) Close() {
	if o != nil {
		o.pusher.close()
	}
}
