package wal

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
)

const (
	// KeyLifetime is the least time for which an idempotency key is remembered. It is counted by the
	// bucket's clock, which may be wrong. So the servers' clocks are a second witness, which can only keep a key for longer.
	KeyLifetime = time.Hour
	// maxReceiptBytes bounds a log's receipts. Each counts for receiptBytes. One token may have a quarter: 290 keys a second.
	maxReceiptBytes = 512 << 20
	receiptBytes    = 128
	// A refusal's text counts refusalWeight times, or a few thousand requests could put all that room on every server's heap.
	refusalWeight = 8
)

// A Digest is the start of a SHA-256.
type Digest [16]byte

// An Account is a hash that names someone to whom receipts are charged.
type Account uint64

// Once gives a request one answer, under a key that its client chose. An [EntryID]
// cannot do that, since each repeat of the request makes a new entry.
type Once struct {
	// Key is of the client's identity and its key, and Request of what was asked.
	Key     Digest `cbor:"1,keyasint"`
	Request Digest `cbor:"2,keyasint"`
	// AnyOld says that the old values are the server's guess, so that [Moved]
	// calls for another try and is no answer to the client.
	AnyOld bool `cbor:"3,keyasint,omitempty"`
	// Accounts are charged for the receipt. Each is a part of the one before it.
	Accounts []Account `cbor:"4,keyasint,omitempty"`
	// Unix is when the request was taken, by its server's clock. An earlier build gave none.
	Unix int64 `cbor:"5,keyasint,omitempty"`
}

// A Receipt is the first answer to a key. Refusals have receipts too: else a
// slow first attempt could land after its repeat had been refused.
type Receipt struct {
	_            struct{} `cbor:",toarray"`
	Key, Request Digest
	Verdict      Verdict
	// New is the value that the push had for its first ref.
	New git.ID
	// Refusal is the answer of a [Refuse], whose receipt has the code [Refused], or a [Landing]'s.
	Refusal  []byte
	Accounts []Account
	// Unix is that of the key's [Once].
	Unix int64
}

// The receipts of earlier builds end before Unix.
const arrayOfSix, arrayOfSeven = 0x86, 0x87

// MarshalCBOR writes a receipt with no date as earlier builds do, so that they can read it.
func (r *Receipt) MarshalCBOR() ([]byte, error) {
	type plain Receipt
	data, err := encoding.Marshal((*plain)(r))
	if err == nil && r.Unix == 0 {
		data[0], data = arrayOfSix, data[:len(data)-1]
	}
	return data, err
}

// UnmarshalCBOR reads either form.
func (r *Receipt) UnmarshalCBOR(data []byte) error {
	type plain Receipt
	if data[0] == arrayOfSix {
		data = slices.Concat([]byte{arrayOfSeven}, data[1:], []byte{0})
	}
	return decoding.Unmarshal(data, (*plain)(r))
}

// isYoung reports whether the key's lifetime has yet to pass, by a server's clock. An entry with no time ages no key. A key that
// is dated a whole lifetime ahead shows only that one of the two clocks is wrong, so none is kept for more than two lifetimes longer.
func (r *Receipt) isYoung(unixMillis int64) bool {
	return r.Unix != 0 && (unixMillis == 0 || time.UnixMilli(unixMillis).Sub(time.Unix(r.Unix, 0)).Abs() < KeyLifetime)
}

func (r *Receipt) size() int64 { return receiptBytes + refusalWeight*int64(len(r.Refusal)) }

// answers is what a state knows of idempotency keys, and of landings.
type answers struct {
	receipts receipts
	// landings has the recent answers to landings, with their ids for keys.
	landings receipts
	// receiptSegments hold the receipts up to the state's checkpoint.
	receiptSegments []Segment
}

// Receipt returns the first answer to a key, if that is still remembered.
func (a *answers) Receipt(key Digest) (*Receipt, bool) { return a.receipts.get(key) }

// ReceiptBytes is the memory that the receipts take. It is too high for refusals.
func (a *answers) ReceiptBytes() int64 {
	const treeBytes = 72
	if a.receipts.byKey == nil {
		return 0
	}
	return a.receipts.bytes + treeBytes*int64(a.receipts.byKey.Len())
}

// HasReceiptBefore reports whether a receipt is remembered that is definitely older than a time, by both witnesses.
func (s *State) HasReceiptBefore(t time.Time) bool {
	if s.receipts.byAge == nil {
		return false
	}
	oldest, ok := s.receipts.byAge.Min()
	return ok && oldest.Verdict.Position <= s.Timeline.Reached(t) && !s.receipts.beginsYoung(t.Add(KeyLifetime).UnixMilli())
}

// beginsYoung reports whether any receipt of the oldest position is young. The landings of a stack have
// dates of their own, but must be forgotten together: a checkpoint only says from which position on receipts are kept.
func (r receipts) beginsYoung(unixMillis int64) (young bool) {
	oldest, _ := r.byAge.Min()
	for receipt := range r.byAge.Scan {
		if young || receipt.Verdict.Position != oldest.Verdict.Position {
			break
		}
		young = receipt.isYoung(unixMillis)
	}
	return young
}

func (r receipts) get(key Digest) (*Receipt, bool) {
	if r.byKey == nil {
		return nil, false
	}
	return r.byKey.Get(&Receipt{Key: key})
}

// Refuse makes a refusal that was found outside the log the answer to a key. It
// needs no repository, since the lack of one is such a refusal.
type Refuse struct {
	Once Once `cbor:"1,keyasint"`
	// Answer means nothing to the log.
	Answer []byte `cbor:"2,keyasint"`
}

func (r *Refuse) apply(s *State, e *Entry) (Verdict, error) {
	if s.Life == Unborn {
		s.Changed = s.Position // A log that is in use is not purged.
	}
	receipt := r.Once.receipt()
	receipt.Verdict, receipt.Refusal = Verdict{Code: Refused, Position: s.Position}, r.Answer
	code := s.admitKey(receipt, s.Timeline, e)
	if code == Accepted {
		s.receipts.add(receipt)
	}
	return verdict(code)
}

func (o *Once) receipt() *Receipt {
	return &Receipt{Key: o.Key, Request: o.Request, Accounts: o.Accounts, Unix: o.Unix}
}

// admitKey says whether a receipt may be added.
func (a *answers) admitKey(receipt *Receipt, timeline Timeline, e *Entry) Code {
	a.forgetOldReceipts(timeline, e)
	return a.roomForKey(receipt)
}

func (a *answers) roomForKey(receipt *Receipt) Code {
	if _, answered := a.Receipt(receipt.Key); answered {
		return Repeated
	}
	if !a.receipts.hasRoom(receipt, maxReceiptBytes) {
		return NoRoomForKey
	}
	return Accepted
}

func (a *answers) forgetOldReceipts(timeline Timeline, e *Entry) {
	if a.receipts.byKey != nil {
		a.receipts.forgetThrough(timeline.Ago(KeyLifetime), e)
	}
	if a.landings.byKey != nil {
		a.landings.forgetThrough(timeline.Ago(2*LandingLifetime), e)
	}
}

// receipts belong to the log, and outlast a repository that is deleted and made
// again. There are no trees while there are no receipts.
type receipts struct {
	byKey, byAge *btree.BTreeG[*Receipt]
	// balances has each account that some receipt is charged to.
	balances *btree.BTreeG[balance]
	bytes    int64
	// dated says that some receipt has a date, be it a forgotten one that a segment may still hold.
	dated bool
}

type balance struct {
	account Account
	bytes   int64
}

func (r receipts) clone() receipts {
	if r.byKey == nil {
		return r
	}
	return receipts{r.byKey.Copy(), r.byAge.Copy(), r.balances.Copy(), r.bytes, r.dated}
}

// hasRoom reports whether the receipt fits. Each account may use at most half of the space
// that its parent account has free for it, so whatever one takes, as much again is left
// for the others.
func (r receipts) hasRoom(receipt *Receipt, maxBytes int64) bool {
	free := maxBytes - r.bytes - receipt.size()
	for _, account := range receipt.Accounts {
		free -= r.charged(account) + receipt.size()
	}
	return free >= 0
}

func (r receipts) charged(account Account) int64 {
	if r.balances == nil {
		return 0
	}
	b, _ := r.balances.Get(balance{account: account})
	return b.bytes
}

func (r *receipts) charge(accounts []Account, size int64) {
	r.bytes += size
	for _, account := range accounts {
		if b := (balance{account, r.charged(account) + size}); b.bytes == 0 {
			r.balances.Delete(b)
		} else {
			r.balances.Set(b)
		}
	}
}

func (r *receipts) add(receipt *Receipt) {
	if r.byKey == nil {
		r.byKey = newTree(func(a, b *Receipt) bool { return bytes.Compare(a.Key[:], b.Key[:]) < 0 })
		r.byAge = newTree(func(a, b *Receipt) bool {
			return cmp.Or(cmp.Compare(a.Verdict.Position, b.Verdict.Position), bytes.Compare(a.Key[:], b.Key[:])) < 0
		})
		r.balances = newTree(func(a, b balance) bool { return a.account < b.account })
	}
	r.byKey.Set(receipt)
	r.byAge.Load(receipt)
	r.dated = r.dated || receipt.Unix != 0
	r.charge(receipt.Accounts, receipt.size())
}

// forgetThrough stops early at a key that is young by the entry's time.
func (r *receipts) forgetThrough(position Position, e *Entry) {
	for last := Position(0); r.byAge != nil; {
		oldest, ok := r.byAge.Min()
		if !ok {
			*r = receipts{}
			return
		}
		if oldest.Verdict.Position > position || (oldest.Verdict.Position != last && r.beginsYoung(e.UnixMillis)) {
			return
		}
		last = oldest.Verdict.Position
		r.byAge.PopMin()
		r.byKey.Delete(oldest)
		r.charge(oldest.Accounts, -oldest.size())
	}
}

// StoredReceipts returns the segments of the state's checkpoint, less whatever has
// been forgotten. A segment may hold receipts from before its First, which are void.
func (a *answers) StoredReceipts() []Segment {
	if a.receipts.byAge == nil {
		return nil
	}
	oldest, _ := a.receipts.byAge.Min()
	segments := slices.DeleteFunc(slices.Clone(a.receiptSegments), func(g Segment) bool { return g.Last < oldest.Verdict.Position })
	if len(segments) > 0 {
		segments[0].First = oldest.Verdict.Position
	}
	return segments
}

// ReceiptsFrom returns the receipts at and after a position, oldest first.
func (a *answers) ReceiptsFrom(position Position) []*Receipt { return a.receipts.from(position) }

func (r receipts) from(position Position) (found []*Receipt) {
	if r.byAge != nil {
		r.byAge.Ascend(&Receipt{Verdict: Verdict{Position: position}}, func(receipt *Receipt) bool {
			found = append(found, receipt)
			return true
		})
	}
	return found
}

// EncodeReceipts returns the content of a segment.
func EncodeReceipts(receipts []*Receipt) []byte { return seal(magicReceipts, receipts) }

// LoadReceipts completes a state that [Load] has just returned.
func (a *answers) LoadReceipts(ctx context.Context, fetch ReadFile) error {
	var group errgroup.Group
	loaded := make([][]*Receipt, len(a.receiptSegments))
	for i, segment := range a.receiptSegments {
		group.Go(func() error {
			data, err := fetch(ctx, segment.Link)
			if err != nil {
				return fmt.Errorf("read receipts: %w", err)
			}
			return unseal(magicReceipts, data, &loaded[i])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, receipt := range slices.Concat(loaded...) {
		if receipt == nil {
			return fmt.Errorf("%w: malformed receipt", ErrFormat)
		}
		a.receipts.dated = a.receipts.dated || receipt.Unix != 0
		if receipt.Verdict.Position >= a.receiptSegments[0].First {
			a.receipts.add(receipt)
		}
	}
	return nil
}
