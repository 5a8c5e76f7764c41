package wal

import (
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// All the objects of a repository have one hash. The entry that begins it may say which. Otherwise the hash is open
// until a push or a restore brings the first object.
//
// These rules bind entries of every format, and yet change no verdict: only one of format 9 can
// name an id of SHA-256, or leave a hash open.

// HashIsOpen reports whether the next push may choose the hash. It may if it begins the repository.
func (f *Facts) HashIsOpen() bool { return f.Life != Alive || f.OpenHash }

// TakesHash reports whether objects of a hash may be added.
func (f *Facts) TakesHash(h git.Hash) bool { return f.HashIsOpen() || h == f.ObjectHash }

// Hashes returns those that the living repository takes, and those of the name's deleted ones that can be brought back.
func (f *Facts) Hashes() []git.Hash {
	return slices.DeleteFunc(slices.Clone(git.Hashes), func(h git.Hash) bool {
		had := slices.ContainsFunc(f.Log.Recoverable, func(d DeletedRepo) bool { return d.Fork.ObjectHash == h })
		return !had && (f.Life != Alive || !f.TakesHash(h))
	})
}

func (f *Facts) fixHash(h git.Hash) { f.ObjectHash, f.OpenHash = h, false }

// HashOf returns the hash of some updates' ids. It reports false if they are all zero.
func HashOf(updates []Update) (git.Hash, bool) {
	for _, u := range updates {
		if id := cmp.Or(u.New, u.Old); !id.IsZero() {
			return id.Hash(), true
		}
	}
	return git.SHA1, false
}

// hash reports false for a push that neither names nor brings an object.
func (p *Push) hash() (git.Hash, bool) {
	h, names := HashOf(p.Updates)
	return h, names || p.Pack != nil
}

// namesSHA256 reports whether a server of format 8 would misread the entry.
func (e *Entry) namesSHA256() bool {
	isWide := func(id git.ID) bool { return id.Hash() == git.SHA256 }
	switch {
	case e.Push != nil:
		return slices.ContainsFunc(e.Push.Updates, func(u Update) bool { return isWide(u.Old) || isWide(u.New) })
	case e.Check != nil:
		return isWide(e.Check.Commit)
	case e.Ban != nil:
		return slices.ContainsFunc(e.Ban.Objects, isWide)
	}
	return false
}
