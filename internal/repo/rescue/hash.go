package rescue

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// A gap may hide what chose the repository's hash, or a deletion after which the name came back with the other.
// So the next change that is accepted tells the hash, or if there is none, the newest ref does.

// believeHash reports whether it has taken the hash from an entry.
func (r *Remains) believeHash(e *wal.Entry) bool {
	h, tells := git.SHA1, false
	if e.Push != nil {
		h, tells = wal.HashOf(e.Push.Updates)
	} else if e.Restore != nil {
		h, tells = e.Restore.Hash, true
	}
	if !tells || !r.hashInDoubt {
		return false
	}
	r.ObjectHash, r.OpenHash = h, false
	return true
}

func (r *Remains) settleHash() error {
	if !r.hashInDoubt {
		return nil
	}
	if len(r.unproven) > 0 {
		r.ObjectHash = r.unproven[0].ID.Hash()
	}
	var newest uint64
	for ref, err := range r.Refs.Scan("", "") {
		if err != nil {
			return err
		}
		if ref.Version >= newest {
			newest, r.ObjectHash = ref.Version, ref.ID.Hash()
		}
	}
	return nil
}
