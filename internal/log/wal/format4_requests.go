package wal

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
)

// Format 4 kept an idempotency key in each operation, and a table for each kind of answer. A push's
// label was the end of its entry's nonce, and its refusal a push that could not apply. No verdict
// rested on those two, so they are read as what they seemed to be.

// once4 is an idempotency key.
type once4 struct {
	Key      RequestID `cbor:"1,keyasint"`
	Request  Digest    `cbor:"2,keyasint"`
	AnyOld   bool      `cbor:"3,keyasint"`
	Accounts []Account `cbor:"4,keyasint"`
	Unix     int64     `cbor:"5,keyasint"`
}

func (old *once4) translate() Request {
	if old == nil {
		return Request{}
	}
	return Request{ID: old.Key, Key: &Key{Digest: old.Request, AnyOld: old.AnyOld, Accounts: old.Accounts, format4Unix: old.Unix}}
}

type push4 struct {
	Push
	Once  *once4 `cbor:"8,keyasint"`
	Stack *struct {
		Landings []struct {
			Landing
			Once *once4 `cbor:"4,keyasint"`
		} `cbor:"1,keyasint"`
		MindsNamesakes bool    `cbor:"2,keyasint"`
		Uploads        []*Pack `cbor:"3,keyasint"`
	} `cbor:"17,keyasint"`
}

func (old *push4) translateInto(e *Entry) {
	e.Push = &old.Push
	e.Request = old.Once.translate()
	if old.Stack == nil {
		return
	}
	stack := &Stack{Uploads: old.Stack.Uploads, ignoresNamesakes: !old.Stack.MindsNamesakes}
	for _, l := range old.Stack.Landings {
		l.Request = l.Once.translate()
		stack.Landings = append(stack.Landings, l.Landing)
	}
	e.Push.Stack = stack
}

type refuse4 struct {
	Refuse
	Once once4 `cbor:"1,keyasint"`
}

func (old *refuse4) translateInto(e *Entry) {
	e.Refuse = &old.Refuse
	e.Request = old.Once.translate()
}

type verdicts4 []struct {
	_       struct{} `cbor:",toarray"`
	ID      EntryID
	Verdict Verdict
}

func (old verdicts4) translate() (rows []storedRow) {
	for _, v := range old {
		rows = append(rows, storedRow{Order: v.ID.Stamp, ID: v.ID.key(), Verdict: v.Verdict})
	}
	return rows
}

type receipt4 struct {
	_        struct{} `cbor:",toarray"`
	Key      RequestID
	Request  Digest
	Verdict  Verdict
	New      git.ID
	Refusal  []byte
	Accounts []Account
	Unix     int64
}

// UnmarshalCBOR also reads a receipt that ends before Unix.
func (r *receipt4) UnmarshalCBOR(data []byte) error {
	const arrayOfSix, arrayOfSeven = 0x86, 0x87
	type plain receipt4
	if data[0] == arrayOfSix {
		data = slices.Concat([]byte{arrayOfSeven}, data[1:], []byte{0})
	}
	return decoding.Unmarshal(data, (*plain)(r))
}

type receipts4 []receipt4

func (old *receipts4) translate() (receipts []*Receipt) {
	for _, r := range *old {
		receipts = append(receipts, &Receipt{
			ID: r.Key, Verdict: r.Verdict, Digest: r.Request, New: r.New, Refusal: r.Refusal, Accounts: r.Accounts, Format4Unix: r.Unix,
		})
	}
	return receipts
}

// agedByFormat4 returns the position through which an entry of format 4 forgets keys. It stopped
// early at one that was young by the servers' clocks.
func (r *receipts) agedByFormat4(through Position, e *Entry) Position {
	for position, row := range r.from(ofKeys, 0) {
		if position > through {
			break
		}
		taken := row.details.Format4Unix
		if taken != 0 && (e.UnixMillis == 0 || time.UnixMilli(e.UnixMillis).Sub(time.Unix(taken, 0)).Abs() < KeyLifetime) {
			return position - 1
		}
	}
	return through
}

// isWriteNonce4 reports whether an entry is the false one that followed a record as its write's nonce.
func isWriteNonce4(e *Entry) bool {
	return e.Format.Legacy().OldEncoding && e.Revoke != nil && e.After == Fingerprint{Sum: 2}
}
