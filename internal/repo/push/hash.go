package push

import (
	"cmp"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// ErrHashLevel is the refusal of SHA-256 while servers of format 8 may share the bucket.
var ErrHashLevel = refuse(AllUpdates,
	"a repository can have the object format sha256 only at format 9; once every server is upgraded, run: kedge bucket format BUCKET-URL 9")

// CheckHash refuses objects of a hash that a repository cannot take.
func CheckHash(s *wal.State, level wal.Format, h git.Hash) error {
	switch {
	case !s.TakesHash(h):
		return otherHash(wal.Verdict{Code: wal.OtherHash}, h)
	case h == git.SHA256 && level < wal.Format9:
		return ErrHashLevel
	}
	return nil
}

// hash returns that of the push's ids. It reports false if they are all zero.
func (p *pusher) hash() (git.Hash, bool) {
	if len(p.Updates) == 0 { // It is an [Offer].
		return p.tips[0].Hash(), true
	}
	return wal.HashOf(p.Updates)
}

// checkHash comes before the pack is read. Only a confirmed snapshot refuses.
func (p *pusher) checkHash() error {
	h, has := p.hash()
	err := CheckHash(p.snapshot.State, p.replica.Format(), h)
	switch {
	case err == nil || !has:
		return nil
	case p.useConfirmedSnapshot():
		return p.checkHash()
	}
	return cmp.Or(p.settle(true), err)
}

func otherHash(verdict wal.Verdict, sent git.Hash) error {
	return &Refusal{Update: AllUpdates, Verdict: verdict, Reason: fmt.Sprintf(
		"the repository's object format is %v, and what was sent has %v; Git cannot mix the two", sent.Other(), sent)}
}
