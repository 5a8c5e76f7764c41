package wal

import "strings"

// Lower returns the name in lower case. Names that agree in that are spellings of one another.
func (r Repo) Lower() Repo { return Repo(strings.ToLower(string(r))) }

// A Claim says which spelling of a name may be given a repository. It is kept in the log of the
// spelling in lower case, which so orders all their creations, and itself needs no entry for that.
// It stays after its repository has been deleted, until another spelling is wanted.
type Claim struct {
	// Repo is the spelling, or empty for the log's own.
	Repo Repo `cbor:"1,keyasint,omitempty"`
	// Closing says that another spelling wants the name. Repo must claim it again before it may be created.
	Closing bool `cbor:"2,keyasint,omitempty"`
	// Revision is the position of the claim. In an entry, it is that of the claim to replace.
	Revision Position `cbor:"3,keyasint,omitempty"`
}

func (c *Claim) apply(s *State, _ *Entry) (Verdict, error) {
	if s.Life == Alive || c.Revision != s.Log.Claim.Revision {
		return verdict(Outdated)
	}
	s.Log.Claim = Claim{Repo: c.Repo, Closing: c.Closing, Revision: s.Position}
	return verdict(Accepted)
}

// Creates reports whether the entry would give a state its repository.
func (e *Entry) Creates(s *State) bool {
	return s.Life != Alive && (e.Create != nil || e.Fork != nil || e.Push != nil)
}

// mayLackClaim reports whether an entry would create a repository whose spelling may have lost the name.
// Whoever takes it from a spelling with capitals closes that log's generation first.
func (s *State) mayLackClaim(e *Entry) bool {
	if !e.Creates(s) || e.Format.Legacy().NoNameClaims {
		return false
	}
	return s.Log.Claim.Repo != "" || (s.Repo != s.Repo.Lower() && e.Generation != s.Generation)
}
