package wal

import (
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// MaxInlinePackBytes is the largest pack that rides inside its record.
	MaxInlinePackBytes = 128 << 10
	// MaxProposalBytes bounds one encoded entry with its inline pack.
	MaxProposalBytes = 64 << 20
)

// A RecordRef is what the index knows of a record. It is a link, shortened,
// with the record's effect on the index.
type RecordRef struct {
	_          struct{} `cbor:",toarray"`
	Generation Generation
	Nonce      Nonce
	Size       int64
	Sums       []bucket.Sum
	// Entries counts those that are part of the log: all but the skipped ones.
	Entries uint32
	// Closes counts the entries that close a generation.
	Closes uint32
	// Publishes says that an entry proposes public reading.
	Publishes bool
	// HooksOrExpiry says that an entry proposes a webhook, or the expiry of branches.
	HooksOrExpiry bool
	// Skipped numbers, in order, the record's pushes that are no part of the log.
	// They were written on the chance that they would be submitted in time.
	Skipped []uint32
}

// Link returns where the record is.
func (r RecordRef) Link(repo Repo) bucket.Link {
	return bucket.Link{Key: repo.key(r.Generation, r.Nonce, KindRecord), Size: r.Size, Sums: r.Sums}
}

// maxBytes bounds the encoded size of r.
func (r RecordRef) maxBytes() int { return 44 + 34*len(r.Sums) + 5*len(r.Skipped) }

// Skip leaves the record's n'th proposal out of the log. It must be a push, and
// later than any that is skipped already.
func (r *RecordRef) Skip(n int) {
	r.Entries--
	r.Skipped = append(r.Skipped, uint32(n))
}

// A Proposal is an entry in the form in which it travels and is stored: the
// entry, then its inline pack, each after its length. A record is a header and
// a run of proposals.
type Proposal struct {
	ID    EntryID
	Bytes []byte

	push, closes, publishes, hooksOrExpiry bool
}

// IsPush reports whether the entry is a push, which has no effect on the index
// but to take a position.
func (p Proposal) IsPush() bool { return p.push }

func newProposal(e *Entry, data []byte) Proposal {
	return Proposal{
		ID: e.ID, Bytes: data,
		push: e.Push != nil, closes: e.closesGeneration(), publishes: e.publishes(), hooksOrExpiry: e.addsHooksOrExpiry(),
	}
}

// Propose encodes an entry.
func Propose(e *Entry) (Proposal, error) {
	if err := e.validate(); err != nil {
		return Proposal{}, err
	}
	data := AppendField(AppendField(nil, must(encoding.Marshal(e))), e.Inline)
	if len(data) > MaxProposalBytes {
		return Proposal{}, fmt.Errorf("an entry of %d bytes is over the limit of %d", len(data), MaxProposalBytes)
	}
	return newProposal(e, data), nil
}

// ParseProposals splits a run of proposals. It reads each one through, because
// an entry that no server can apply would stop the log for good.
func ParseProposals(data []byte) ([]Proposal, error) {
	var proposals []Proposal
	for len(data) > 0 {
		e, rest, err := cutEntry(data)
		if err != nil {
			return nil, err
		}
		n := len(data) - len(rest)
		proposals = append(proposals, newProposal(e, data[:n:n]))
		data = rest
	}
	return proposals, nil
}

// NewRecord joins proposals into a record of generation g.
func NewRecord(g Generation, proposals []Proposal) (RecordRef, []byte) {
	ref := RecordRef{Generation: g, Nonce: NewNonce(), Entries: uint32(len(proposals))}
	size := headerBytes
	for _, p := range proposals {
		size += len(p.Bytes)
	}
	data := append(make([]byte, 0, size), header(magicRecord)...)
	for _, p := range proposals {
		data = append(data, p.Bytes...)
		if p.closes {
			ref.Closes++
		}
		ref.Publishes = ref.Publishes || p.publishes
		ref.HooksOrExpiry = ref.HooksOrExpiry || p.hooksOrExpiry
	}
	link := bucket.NewLink("", data)
	ref.Size, ref.Sums = link.Size, link.Sums
	return ref, data
}

// Decode returns the entries that the record, whose bytes are data, adds to the
// log. A push with an inline pack is given a link to that part of the record, so
// that from here on it is like any other. The inline packs alias data.
func (r RecordRef) Decode(repo Repo, data []byte) ([]*Entry, error) {
	key := r.Link(repo).Key
	rest, err := cutHeader(magicRecord, data)
	if err != nil {
		return nil, err
	}
	var entries []*Entry
	for n := uint32(0); len(rest) > 0; n++ {
		var e *Entry
		e, rest, err = cutEntry(rest)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		if slices.Contains(r.Skipped, n) {
			continue
		}
		if len(e.Inline) > 0 {
			e.Push.Pack = &Pack{Link: bucket.NewLink(key, e.Inline)}
			e.Push.Pack.Link.Offset = int64(len(data) - len(rest) - len(e.Inline))
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func cutEntry(data []byte) (*Entry, []byte, error) {
	e := new(Entry)
	body, rest, err := CutField(data)
	if err != nil {
		return nil, nil, err
	}
	e.Inline, rest, err = CutField(rest)
	if err != nil {
		return nil, nil, err
	}
	if err = decoding.Unmarshal(body, e); err == nil {
		err = e.validate()
	}
	if err != nil {
		return nil, nil, undecodable("entry", err)
	}
	return e, rest, nil
}
