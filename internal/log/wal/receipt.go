package wal

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/git"
)

const (
	// A row takes about rowBytes of the heap, and a receipt with details receiptBytes more.
	rowBytes     = 72
	receiptBytes = 128
	// A refusal's text counts refusalWeight times, or a few thousand requests could put all the room for keys on every server's heap.
	refusalWeight = 8
)

// A Receipt is the log's first answer to an entry, a landing or a [Request].
type Receipt struct {
	ID      RequestID `cbor:"1,keyasint"`
	Verdict Verdict   `cbor:"2,keyasint"`

	// Only the receipts of keys and landings have the details below.

	Digest Digest `cbor:"3,keyasint,omitzero"`
	// New is the value that the push had for its first ref.
	New git.ID `cbor:"4,keyasint,omitzero"`
	// Refusal is the answer of a [Refuse], whose receipt has the code [Refused], or a [Landing]'s.
	Refusal  []byte    `cbor:"5,keyasint,omitempty"`
	Accounts []Account `cbor:"6,keyasint,omitempty"`
	// Format4Unix is for [receipts.agedByFormat4].
	Format4Unix int64 `cbor:"7,keyasint,omitempty"`
	// NoChange is the [Landing]'s.
	NoChange *NoChange `cbor:"540,keyasint,omitempty"`
}

func (r *Receipt) size() int64 { return receiptBytes + refusalWeight*int64(len(r.Refusal)) }

// receipts is the one table of what the log has answered. It belongs to the log, and outlasts a repository
// that is deleted and made again. Each row is on one shelf, from which rows are forgotten in order.
// The zero value is empty, and so is every tree that is nil.
type receipts struct {
	byID    *btree.BTreeG[row]
	shelves [shelfCount]shelf
}

type row struct {
	id      RequestID
	verdict Verdict
	// details is nil if there are none.
	details *Receipt
}

type shelfName int

const (
	// ofEntries is ordered by stamp, and ends at [State.memoryFloor]. The others are ordered by position.
	ofEntries shelfName = iota
	// ofLandings lasts for twice [LandingLifetime].
	ofLandings
	// ofKeys lasts for [KeyLifetime].
	ofKeys
	// ofRefusals holds maxRefusals.
	ofRefusals
	shelfCount
)

type shelf struct {
	places *btree.BTreeG[place]
	// bytes is the size of the rows' details, and balances has each account that some are charged to.
	bytes    int64
	balances *btree.BTreeG[balance]
}

type place struct {
	order Position
	id    RequestID
}

type balance struct {
	account Account
	bytes   int64
}

func (id *RequestID) less(other *RequestID) bool {
	a, b := binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(other[:])
	return a < b || (a == b && binary.BigEndian.Uint64(id[8:]) < binary.BigEndian.Uint64(other[8:]))
}

func (r receipts) clone() receipts {
	r.byID = copyTree(r.byID)
	for i, s := range r.shelves {
		r.shelves[i] = shelf{places: copyTree(s.places), bytes: s.bytes, balances: copyTree(s.balances)}
	}
	return r
}

func copyTree[T any](tree *btree.BTreeG[T]) *btree.BTreeG[T] {
	if tree == nil {
		return nil
	}
	return tree.Copy()
}

func (r *receipts) row(id RequestID) (row, bool) {
	if r.byID == nil {
		return row{}, false
	}
	return r.byID.Get(row{id: id})
}

func (r *receipts) has(id RequestID) bool {
	_, found := r.row(id)
	return found
}

func (r *receipts) hasPrefix(prefix []byte) (found bool) {
	var first row
	copy(first.id[:], prefix)
	if r.byID != nil {
		r.byID.Ascend(first, func(next row) bool {
			found = bytes.HasPrefix(next.id[:], prefix)
			return false
		})
	}
	return found
}

func (r *receipts) get(id RequestID) (*Receipt, bool) {
	row, found := r.row(id)
	if found && row.details == nil {
		return &Receipt{ID: id, Verdict: row.verdict}, true
	}
	return row.details, found
}

// add is for an id that has no row.
func (r *receipts) add(name shelfName, order Position, added row) {
	s := &r.shelves[name]
	if r.byID == nil {
		r.byID = newTree(func(a, b row) bool { return a.id.less(&b.id) })
	}
	if s.places == nil {
		s.places = newTree(func(a, b place) bool { return a.order < b.order || (a.order == b.order && a.id.less(&b.id)) })
	}
	r.byID.Set(added)
	s.places.Load(place{order, added.id})
	if added.details != nil {
		s.charge(added.details.Accounts, added.details.size())
	}
}

func (r *receipts) addReceipt(name shelfName, receipt Receipt) {
	r.add(name, receipt.Verdict.Position, row{receipt.ID, receipt.Verdict, &receipt})
}

func (r *receipts) forgetBefore(name shelfName, order Position) {
	s := &r.shelves[name]
	for oldest, ok := s.oldest(); ok && oldest < order; oldest, ok = s.oldest() {
		place, _ := s.places.PopMin()
		if gone, _ := r.byID.Delete(row{id: place.id}); gone.details != nil {
			s.charge(gone.details.Accounts, -gone.details.size())
		}
	}
	if s.len() == 0 {
		*s = shelf{}
	}
}

// from yields a shelf's rows with their orders, beginning at one.
func (r *receipts) from(name shelfName, order Position) iter.Seq2[Position, row] {
	return func(yield func(Position, row) bool) {
		if places := r.shelves[name].places; places != nil {
			places.Ascend(place{order: order}, func(p place) bool {
				row, _ := r.row(p.id)
				return yield(p.order, row)
			})
		}
	}
}

func (s *shelf) len() int {
	if s.places == nil {
		return 0
	}
	return s.places.Len()
}

func (s *shelf) oldest() (order Position, ok bool) {
	if s.places == nil {
		return 0, false
	}
	first, ok := s.places.Min()
	return first.order, ok
}

// hasRoom reports whether the receipt fits. Each account may use at most half of the space
// that its parent account has free for it, so whatever one takes, as much again is left
// for the others.
func (s *shelf) hasRoom(receipt *Receipt, maxBytes int64) bool {
	free := maxBytes - s.bytes - receipt.size()
	for _, account := range receipt.Accounts {
		free -= s.charged(account) + receipt.size()
	}
	return free >= 0
}

func (s *shelf) charged(account Account) int64 {
	if s.balances == nil {
		return 0
	}
	b, _ := s.balances.Get(balance{account: account})
	return b.bytes
}

func (s *shelf) charge(accounts []Account, size int64) {
	s.bytes += size
	for _, account := range accounts {
		if s.balances == nil {
			s.balances = newTree(func(a, b balance) bool { return a.account < b.account })
		}
		if b := (balance{account, s.charged(account) + size}); b.bytes == 0 {
			s.balances.Delete(b)
		} else {
			s.balances.Set(b)
		}
	}
}
