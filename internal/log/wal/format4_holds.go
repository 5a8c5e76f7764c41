package wal

import "slices"

// Format 4 had no pins. A fork logged a hold in the log of each repository whose files it used, and stored a copy beside it.
// No new hold is made. An old one shrinks, and stands until its fork has joined a pin, or has no more use for the files.

// maxHolders bounded the forks that shared one repository's files, and maxHeldKeys the keys of all its shares together.
const (
	maxHolders  = 32768
	maxHeldKeys = 65536
)

// A Holder is one attempt to make a fork. It can only succeed in the given
// generation of the fork's log.
type Holder struct {
	_          struct{} `cbor:",toarray"`
	Repo       Repo
	Generation Generation
	Nonce      Nonce
}

// A Share is keys, sorted, that the sweep must leave for the sake of forks. The
// forks of a repository that has not changed between them have one share.
type Share struct {
	Keys    []string `cbor:"1,keyasint"`
	Holders []Holder `cbor:"2,keyasint"`
	// Latest is the position of the last hold among them. No holder sees an LFS
	// object with a later stamp.
	Latest Position `cbor:"3,keyasint"`
}

// Hold protects keys from every sweep that is planned after it. It outlasts the deletion and purge of the repository.
type Hold struct {
	Holder Holder   `cbor:"1,keyasint"`
	Keys   []string `cbor:"2,keyasint"`
	// Through is the latest stamp of the LFS objects here that the fork sees. It is
	// beyond the hold's own position only if this log has been restored.
	Through Position `cbor:"3,keyasint,omitempty"`
	// Reserve is how many eighths beyond the limits an undelete could go.
	Reserve uint8 `cbor:"4,keyasint,omitempty"`
}

func (h *Hold) apply(s *State, _ *Entry) (Verdict, error) {
	holds := withHolder(s.Log.Holds, h.Holder, slices.Compact(slices.Sorted(slices.Values(h.Keys))), max(s.Position, h.Through+1))
	holders, keys := 0, 0
	for _, share := range holds {
		holders, keys = holders+len(share.Holders), keys+len(share.Keys)
	}
	if eighths := 8 + int(h.Reserve); holders > maxHolders/8*eighths || keys > maxHeldKeys/8*eighths {
		return verdict(Full)
	}
	s.Log.Holds = holds
	return verdict(Accepted)
}

// HoldPrefix is where a copy of each [Hold] is kept outside the log. Restoring the
// repository's index must not let go of what a fork, which is another repository, needs.
func (r Repo) HoldPrefix() string { return r.DataPrefix() + "holds/" }

// HoldKey is where the copy of a holder's hold is.
func (r Repo) HoldKey(h Holder) string { return r.HoldPrefix() + h.Nonce.String() }

// Encode returns the hold as its copy is stored.
func (h *Hold) Encode() []byte { return seal(magicHold, h) }

// DecodeHold is the inverse of [Hold.Encode].
func DecodeHold(data []byte) (h Hold, err error) {
	err = unseal(magicHold, data, &h)
	return h, err
}

// Release ends a holder's hold on all its keys except Keep. It never adds a key, so it is
// safe however late it lands.
type Release struct {
	Holder Holder   `cbor:"1,keyasint"`
	Keep   []string `cbor:"2,keyasint,omitempty"`
}

func (r *Release) apply(s *State, _ *Entry) (Verdict, error) {
	for i, share := range s.Log.Holds {
		k := slices.Index(share.Holders, r.Holder)
		if k < 0 {
			continue
		}
		holds := slices.Clone(s.Log.Holds)
		holds[i].Holders = slices.Concat(share.Holders[:k], share.Holders[k+1:])
		if len(holds[i].Holders) == 0 {
			holds = slices.Delete(holds, i, i+1)
		}
		kept := slices.DeleteFunc(slices.Clone(share.Keys), func(key string) bool { return !slices.Contains(r.Keep, key) })
		s.Log.Holds = withHolder(holds, r.Holder, kept, share.Latest)
		break
	}
	return verdict(Accepted)
}

func withHolder(holds []Share, holder Holder, keys []string, at Position) []Share {
	if len(keys) == 0 {
		return holds
	}
	holds = slices.Clone(holds)
	i := slices.IndexFunc(holds, func(share Share) bool { return slices.Equal(share.Keys, keys) })
	if i < 0 {
		return append(holds, Share{Keys: keys, Holders: []Holder{holder}, Latest: at})
	}
	holds[i].Holders = append(slices.Clip(holds[i].Holders), holder)
	holds[i].Latest = max(holds[i].Latest, at)
	return holds
}
