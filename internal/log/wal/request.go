package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// KeyLifetime is the least time for which an idempotency key is remembered.
	KeyLifetime = time.Hour
	// minRoomMiB is the least room for keys, and all that format 4 had.
	minRoomMiB = 512

	// The log remembers maxRefusals refusals of requests with no key, and none gives way to another
	// before refusalLifetime. One that finds no room is remembered for as long as its entry is.
	maxRefusals     = 1 << 15
	refusalLifetime = time.Hour
)

// A Request is what a client asked for, whichever copy of it arrives, and however many entries are made
// for it. The log answers it once: after its first final verdict, every entry for it is [Repeated].
// Refusals count too, or a slow copy could apply after its client had been told no.
type Request struct {
	// ID is zero if nothing tells the request's copies from its rivals.
	ID RequestID `cbor:"1,keyasint,omitzero"`
	// Since, unless nil, is a position that the log had reached before any copy was sent.
	// The client gives it, and a false one can only get the request refused.
	Since *Position `cbor:"2,keyasint,omitempty"`
	// Key is nil unless the ID is of an idempotency key.
	Key *Key `cbor:"3,keyasint,omitempty"`
}

// A RequestID is a row's key in the table of receipts.
type RequestID [16]byte

// labelBytes is how much of an ID stands for its label.
const labelBytes = 8

// LabelledRequest returns the request of a Git push. Its label is random, and comes with the position of its
// listing. Pushes can share those, so the ID is of the first update too, which even a copy that is cut short has.
//
// The ID begins with two bytes of the position, so that the pushes of one moment lie together in the table. A fast log's has
// 300,000 rows, and for a random ID each state would copy a path of the tree.
func LabelledRequest(actor, label string, since Position, first Update) Request {
	listing := sha256.Sum256(AppendField(AppendField(binary.AppendUvarint(nil, uint64(since)), []byte(label)), []byte(actor)))
	change := sha256.Sum256(slices.Concat(listing[:], first.Old.Bytes(), first.New.Bytes(), []byte(first.Name)))
	binary.BigEndian.PutUint16(listing[:], uint16(since>>8))
	return Request{ID: RequestID(append(listing[:labelBytes], change[:]...)), Since: &since}
}

// A Key is what the log needs of an idempotency key, whose answer is given to every repeat for [KeyLifetime].
type Key struct {
	// Digest is of what was asked, so that a key which is used for something else is noticed.
	Digest Digest `cbor:"1,keyasint"`
	// AnyOld says that the old values are the server's guess, so that [Moved]
	// calls for another try and is no answer to the client.
	AnyOld bool `cbor:"2,keyasint,omitempty"`
	// Accounts are charged for the receipt. Each is a part of the one before it.
	Accounts []Account `cbor:"3,keyasint,omitempty"`
	// RoomMiB bounds the receipts of all the log's keys, for this key's verdict. One token may have a quarter.
	// The receiver works it out from its memory, and it is logged so that every server gives the same verdict.
	RoomMiB uint32 `cbor:"5,keyasint,omitempty"`

	format4Unix int64
}

func (k *Key) roomBytes() int64 { return int64(max(k.RoomMiB, minRoomMiB)) << 20 }

// A Digest is the start of a SHA-256.
type Digest [16]byte

// An Account is a hash that names someone to whom receipts are charged.
type Account uint64

// Refuse makes a refusal that was found outside the log the answer to the entry's request.
// It needs no repository, since the lack of one is such a refusal.
type Refuse struct {
	// Answer means nothing to the log, and is kept only for a key.
	Answer []byte `cbor:"2,keyasint,omitempty"`
}

func (r *Refuse) apply(s *State, e *Entry) (Verdict, error) {
	if s.Life == Unborn {
		s.Changed = s.Position // A log that is in use is not purged.
	}
	s.forgetOldReceipts(e)
	code := s.admit(e.Request, r.Answer)
	if code == Accepted {
		s.answer(e, e.Request, Receipt{Verdict: Verdict{Code: Refused}, Refusal: r.Answer})
	}
	return verdict(code)
}

// admit says whether a request may be tried, given the details that its receipt would keep.
func (s *State) admit(r Request, refusal []byte) Code {
	switch {
	case r.ID == RequestID{}:
		return Accepted
	case s.receipts.has(r.ID):
		return Repeated
	case r.Key == nil && r.Since != nil && *r.Since < s.Log.ForgottenRefusal:
		return TooOld
	case r.Key != nil && !s.receipts.shelves[ofKeys].hasRoom(&Receipt{Refusal: refusal, Accounts: r.Key.Accounts}, r.Key.roomBytes()):
		return NoRoomForKey
	}
	return Accepted
}

// isAnsweredBy reports whether a code is final for the request.
func (r Request) isAnsweredBy(code Code) bool {
	switch code {
	case Stale, Withdrawn, Repeated, NoRoomForKey, TooOld:
		return false
	case Moved:
		return r.Key == nil || !r.Key.AnyOld
	}
	return true
}

// answer remembers what an entry has made of a request that was admitted, if that is final.
func (s *State) answer(e *Entry, r Request, receipt Receipt) {
	receipt.ID = r.ID
	receipt.Verdict.Position = s.Position
	switch {
	case r.ID == RequestID{} || !r.isAnsweredBy(receipt.Verdict.Code):
	case r.Key != nil:
		receipt.Digest = r.Key.Digest
		receipt.Accounts = r.Key.Accounts
		receipt.Format4Unix = r.Key.format4Unix
		s.receipts.addReceipt(ofKeys, receipt)
	case r.Since == nil || *r.Since >= s.Position:
		// The position is false, so a copy could pass a deletion. [Index.Alive] would not know this answer then.
	case receipt.Verdict.Code != Accepted && s.makeRoomForRefusal():
		s.receipts.add(ofRefusals, s.Position, row{id: r.ID, verdict: receipt.Verdict})
	default:
		s.receipts.add(ofEntries, e.ID.Stamp, row{id: r.ID, verdict: receipt.Verdict})
	}
}

func (s *State) makeRoomForRefusal() bool {
	refusals := &s.receipts.shelves[ofRefusals]
	if oldest, _ := refusals.oldest(); refusals.len() >= maxRefusals && oldest <= s.Timeline.Ago(refusalLifetime) {
		s.Log.ForgottenRefusal = oldest
		s.receipts.forgetBefore(ofRefusals, oldest+1)
	}
	return refusals.len() < maxRefusals
}

// forgetOldReceipts is for those that last for a time.
func (s *State) forgetOldReceipts(e *Entry) {
	if e.Format.Legacy().KeysAgeByClocks && s.receipts.shelves[ofKeys].len() > 0 {
		s.forgetKeys(s.Timeline.Ago(KeyLifetime), e)
	}
	if s.receipts.shelves[ofLandings].len() > 0 {
		s.receipts.forgetBefore(ofLandings, s.Timeline.Ago(2*LandingLifetime)+1)
	}
}

func (s *State) forgetKeys(through Position, e *Entry) {
	if e.Format.Legacy().KeysAgeByClocks {
		through = s.receipts.agedByFormat4(through, e)
	}
	s.receipts.forgetBefore(ofKeys, through+1)
}

// Receipt returns the answer to a request, if that is still remembered.
func (s *State) Receipt(id RequestID) (*Receipt, bool) {
	if id == (RequestID{}) {
		return nil, false
	}
	return s.receipts.get(id)
}

// LabelIsUsed reports whether an answer is remembered of any push with a label. See [LabelledRequest].
func (s *State) LabelIsUsed(actor, label string, since Position) bool {
	id := LabelledRequest(actor, label, since, Update{}).ID
	return s.receipts.hasPrefix(id[:labelBytes])
}

// AcceptancesForgotten returns a position after which [State.Receipt] misses no acceptance
// of a request that has no key, and that began after another position.
func (s *State) AcceptancesForgotten(since Position) Position {
	if s.memoryFloor() > since {
		return s.memoryFloor() + Window
	}
	return 0
}

// LimitStamp makes an entry void before the log can forget the acceptance of a copy, if nothing else would
// stop it then. A push that moves a ref is stopped by that ref's change, however late it is.
func (e *Entry) LimitStamp() {
	r := e.Request
	if e.Push != nil && r.ID != (RequestID{}) && r.Key == nil && r.Since != nil && !e.Push.movesRef() {
		// No copy's stamp is before Since, and its receipt lasts for two windows. This entry lasts for one.
		e.ID.Stamp = min(e.ID.Stamp, *r.Since+Window)
	}
}

// HasKeyThrough reports whether a key is remembered that was answered at or before a position.
func (s *State) HasKeyThrough(p Position) bool {
	oldest, ok := s.receipts.shelves[ofKeys].oldest()
	return ok && oldest <= p
}

// ReceiptBytes is the memory that the receipts of keys take. It is too high for refusals.
func (s *State) ReceiptBytes() int64 {
	keys := &s.receipts.shelves[ofKeys]
	return keys.bytes + rowBytes*int64(keys.len())
}
