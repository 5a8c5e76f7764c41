package push

import (
	"context"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// An Offer is objects that have passed a push's checks, and that no ref is to name yet. Nil is an offer of none.
type Offer struct{ pusher *pusher }

// Receive checks that a pack and the repository have all of an object between them, and confirms the
// replica. The request has no updates. Its errors are those of [Do], but it logs nothing.
func Receive(ctx context.Context, t Target, r Request, tip git.ID) (*Offer, error) {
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
	o.pusher.replica = handingOver{o.pusher.replica, use}
	o.pusher.upload.neverInline = true
	_, err := o.pusher.log(ctx)
	return err
}

// handingOver is a repository that hands a push's pack to someone else, where it would have logged the push.
type handingOver struct {
	Target
	use func(*Upload) (withdrawn bool)
}

func (h handingOver) Submit(ctx context.Context, submission propose.Submission) (wal.Verdict, error) {
	base, e, upload := submission.Base, submission.Entry, submission.Upload
	if e.Push == nil {
		return h.Target.Submit(ctx, submission)
	}
	if e.Push.Pack == nil {
		h.use(nil)
		return wal.Verdict{Code: wal.Accepted}, nil
	}
	if upload != nil {
		if err := upload(); err != nil {
			return wal.Verdict{}, err
		}
	}
	u, suits := &Upload{Pack: e.Push.Pack, Tail: e.Tails[e.Push.Pack.Tail.Name()], Generation: base.Generation}, false
	err := h.WithSnapshot(ctx, h.Recent, nil, func(s *replica.Snapshot) error {
		u.After = s.Fingerprint() // That of base may be too old for another server to know.
		suits = s.Continues(base) && u.Suits(s.State)
		return nil
	})
	if err != nil || !suits {
		return wal.Verdict{Code: wal.Stale}, err
	}
	if h.use(u) {
		err = h.WithSnapshot(ctx, h.Recent, nil, func(s *replica.Snapshot) error {
			suits = u.Suits(s.State) && !h.Lacks(ctx, u.Pack.Link.Key)
			return nil
		})
	}
	if !suits {
		return wal.Verdict{Code: wal.Stale}, err
	}
	return wal.Verdict{Code: wal.Accepted}, err
}

// Close frees the offer's temporary files.
func (o *Offer) Close() {
	if o != nil {
		o.pusher.close()
	}
}
