package wal

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/git"
)

// MaxReceipts bounds the idempotency keys that a repository remembers.
const MaxReceipts = 16384

// A Digest is the start of a SHA-256.
type Digest [16]byte

// Once makes a push apply at most once for a key that its client chose. An
// [EntryID] cannot do that, since each request for the push makes a new entry.
type Once struct {
	// Key is of the actor and the client's key, and Request of what was asked.
	Key     Digest `cbor:"1,keyasint"`
	Request Digest `cbor:"2,keyasint"`
	// AnyOld says that the old values are the server's guess, so that [Moved]
	// calls for another try and is no answer to the client.
	AnyOld bool `cbor:"3,keyasint,omitempty"`
}

// A Receipt is the first answer to a key. Refusals have receipts too: else a
// slow first attempt could land after its repeat had been refused.
type Receipt struct {
	_            struct{} `cbor:",toarray"`
	Key, Request Digest
	Verdict      Verdict
	// New is the value that the push had for its first ref.
	New git.ID
}

// receipts has no trees until it is used, and so costs most repositories nothing.
type receipts struct {
	byKey, byAge *btree.BTreeG[*Receipt]
}

// Receipt returns the first answer to a key, if that is still remembered.
func (s *State) Receipt(key Digest) (*Receipt, bool) {
	if s.receipts.byKey == nil {
		return nil, false
	}
	return s.receipts.byKey.Get(&Receipt{Key: key})
}

func (r receipts) clone() receipts {
	if r.byKey == nil {
		return r
	}
	return receipts{r.byKey.Copy(), r.byAge.Copy()}
}

func (r receipts) all() []*Receipt {
	if r.byAge == nil {
		return nil
	}
	return slices.Collect(r.byAge.Scan)
}

func (r *receipts) add(receipt *Receipt) {
	if r.byKey == nil {
		r.byKey = newTree(func(a, b *Receipt) bool { return bytes.Compare(a.Key[:], b.Key[:]) < 0 })
		r.byAge = newTree(func(a, b *Receipt) bool { return cmp.Less(a.Verdict.Position, b.Verdict.Position) })
	}
	r.byKey.Set(receipt)
	r.byAge.Set(receipt)
	if r.byAge.Len() > MaxReceipts {
		oldest, _ := r.byAge.PopMin()
		r.byKey.Delete(oldest)
	}
}

func (p *Push) apply(s *State, e *Entry) (Verdict, error) {
	if p.Once == nil || len(p.Updates) == 0 {
		return p.attempt(s, e)
	}
	if _, answered := s.Receipt(p.Once.Key); answered {
		return verdict(Repeated)
	}
	v, err := p.attempt(s, e)
	if err == nil && v.Code != Stale && (v.Code != Moved || !p.Once.AnyOld) {
		v.Position = s.Position
		s.receipts.add(&Receipt{Key: p.Once.Key, Request: p.Once.Request, Verdict: v, New: p.Updates[0].New})
	}
	return v, err
}
