package wal

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// MaxInlinePackBytes is the largest pack that rides inside its record.
	MaxInlinePackBytes = 128 << 10
	// MinStoredBytes is the least size of a [StoredRecord], unless its log is fast.
	MinStoredBytes = 64 << 10
	// MinStoredEntries will then do.
	MinStoredEntries = 16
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
	// Entries counts the positions that the record takes, even those that a [Skip] leaves out.
	Entries uint64
	// Closes counts the entries that close a generation.
	Closes uint32
	// Publishes says that an entry proposes public reading.
	Publishes bool
	// HooksOrExpiry says that an entry proposes a webhook, or the expiry of branches.
	HooksOrExpiry bool
	// Carried is the record itself, if it was linked without waiting for its write. The bucket may
	// not have its key yet. Only the last record of an index can be carried: see [Unsettled].
	Carried []byte
}

func (r RecordRef) inIndex() bool { return r.Carried != nil }

// mayBeStored reports whether it is as large as a [StoredRecord].
func (r RecordRef) mayBeStored() bool {
	return r.Size >= MinStoredBytes || r.Entries >= MinStoredEntries
}

// Link returns where the record is.
func (r RecordRef) Link(repo Repo) bucket.Link {
	return bucket.Link{Key: repo.key(r.Generation, r.Nonce, KindRecord), Size: r.Size, Sums: r.Sums}
}

// maxBytes bounds the encoded size of r, once it is no longer carried.
func (r RecordRef) maxBytes() int { return 44 + 34*len(r.Sums) }

// A Proposal is an entry in the form in which it travels and is stored: the
// entry, then its inline pack, each after its length. A record is a header and
// a run of proposals.
type Proposal struct {
	ID    EntryID
	Bytes []byte
	// PackBytes is the size of the packs that a push or a restore has stored apart.
	PackBytes int64
	// IsPush is true of a stack of landings too.
	IsPush bool
	IsFork bool
	// Generation is the entry's, and Lead its push's.
	Generation Generation
	Lead       Position
	// Uploads is the files that were stored for it. Its proposer adds [Entry.OtherWrites].
	Uploads []bucket.Link
	// RecordsToFind is set only by a server of format 8, for a fork. They are its parent's, and may not have been written.
	RecordsToFind []string
	// Barrier is true of an entry that closes a generation. Whoever applies one acts on the
	// files of the records before it. So no index carries it.
	Barrier bool

	closes, publishes, hooksOrExpiry bool
	leavesAlive                      bool
	after                            Fingerprint
	skips                            Position
	format                           Format
}

func newProposal(e *Entry, data []byte) Proposal {
	var lead Position
	if e.Push != nil {
		lead = e.Push.Lead
	}
	records := slices.DeleteFunc(slices.Clone(e.Needs), func(key string) bool { return KindOf(key) != KindRecord })
	return Proposal{
		ID: e.ID, Bytes: data, PackBytes: e.packBytes(), Uploads: e.Uploads(), RecordsToFind: records, IsPush: e.Push != nil, IsFork: e.Fork != nil,
		Generation: e.Generation, Lead: lead, Barrier: e.closesGeneration(),
		closes: e.closesGeneration(), publishes: e.publishes(), hooksOrExpiry: e.addsHooksOrExpiry(), after: e.After, skips: e.Skip.by(),
		leavesAlive: e.Push != nil || e.Create != nil || e.Fork != nil, format: e.Format,
	}
}

// Uploads returns the files that were stored for the entry. It leaves out derived files, without which a repository is whole.
func (e *Entry) Uploads() (links []bucket.Link) {
	packs := e.Push.packs()
	switch {
	case e.Restore != nil:
		packs, links = e.Restore.Packs, slices.DeleteFunc([]bucket.Link{e.Restore.Refs, e.Restore.Ancestors}, bucket.Link.IsZero)
	case e.Repack != nil:
		packs = e.Repack.Outputs
	case e.Seal != nil:
		packs = e.Seal.Outputs
	case e.Withhold != nil && e.Withhold.Pack != nil:
		packs = []*Pack{e.Withhold.Pack}
	case e.RewriteLFS != nil:
		for _, table := range e.RewriteLFS.New {
			links = append(links, table.Link)
		}
	case e.Repin != nil:
		for _, c := range e.Repin.Copies {
			links = append(links, bucket.Link{Key: c.To})
		}
	}
	for _, p := range packs {
		links = append(links, p.Link)
	}
	return links
}

// OtherWrites returns [Entry.Stored], and the markers that were stored for the entry. The links have only keys.
func (e *Entry) OtherWrites(repo Repo) (links []bucket.Link) {
	for _, key := range e.Stored {
		links = append(links, bucket.Link{Key: key})
	}
	mark := func(id string) {
		if id != "" {
			links = append(links, bucket.Link{Key: repo.HookKey(id)})
		}
	}
	switch {
	case e.Subscribe != nil:
		mark(e.Subscribe.Hook.ID)
	case e.BeginWait != nil:
		mark(e.BeginWait.Marker)
	case e.Push != nil && e.Push.Wait != nil:
		mark(e.Push.Wait.Marker)
	case e.Fork != nil:
		for _, hook := range e.Fork.Hooks {
			mark(hook.ID)
		}
	}
	return links
}

// Propose encodes an entry, in its own format, or else in the newest.
func Propose(e *Entry) (Proposal, error) {
	if err := e.validate(); err != nil {
		return Proposal{}, err
	}
	e.Format = cmp.Or(e.Format, NewestFormat)
	data := AppendField(AppendField(nil, must(encoding.Marshal(e))), e.Inline)
	if len(data) > MaxProposalBytes {
		return Proposal{}, fmt.Errorf("an entry of %d bytes is over the limit of %d", len(data), MaxProposalBytes)
	}
	return newProposal(e, data), nil
}

// AsStale returns what is logged in place of a proposal that must never apply.
func (p Proposal) AsStale() Proposal {
	return must(Propose(&Entry{Format: Format8, ID: p.ID, Abandon: &Abandon{}}))
}

// Abandon gives its entry's id the verdict [Stale], unless that has one already.
type Abandon struct{}

func (*Abandon) apply(*State, *Entry) (Verdict, error) { return verdict(Stale) }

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
	size := headerBytes
	for _, p := range proposals {
		size += len(p.Bytes)
	}
	data := append(make([]byte, 0, size), header(magicRecord)...)
	for _, p := range proposals {
		data = append(data, p.Bytes...)
	}
	return refOf(g, proposals, data), data
}

// refOf describes a new record, whose bytes are data.
func refOf(g Generation, proposals []Proposal, data []byte) RecordRef {
	ref := RecordRef{Generation: g, Nonce: NewNonce(), Entries: uint64(len(proposals))}
	for _, p := range proposals {
		ref.Entries = min(ref.Entries+uint64(p.skips), uint64(MaxSkippedTo)+1) // The sum must not wrap around.
		if p.closes {
			ref.Closes++
		}
		ref.Publishes = ref.Publishes || p.publishes
		ref.HooksOrExpiry = ref.HooksOrExpiry || p.hooksOrExpiry
	}
	link := bucket.NewLink("", data)
	ref.Size, ref.Sums = link.Size, link.Sums
	return ref
}

// Read returns the record's entries, from the index if that carries them.
func (r RecordRef) Read(ctx context.Context, repo Repo, fetch ReadFile) ([]*Entry, error) {
	if r.Carried != nil {
		return r.Decode(repo, r.Carried)
	}
	data, err := fetch(ctx, r.Link(repo))
	if err != nil {
		return nil, err
	}
	return r.Decode(repo, data)
}

// Decode returns the entries of the record, whose bytes are data.
// A push with an inline pack is given a link to that part of the record, so
// that from here on it is like any other. The inline packs alias data.
func (r RecordRef) Decode(repo Repo, data []byte) ([]*Entry, error) {
	key := r.Link(repo).Key
	rest, err := cutHeader(magicRecord, data)
	if err != nil {
		return nil, err
	}
	var entries []*Entry
	if hasAppendix(data) {
		if entries, err = decodeWithAppendix(key, data); err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		return entries, nil
	}
	for len(rest) > 0 && !isWriteNonce(rest) {
		var e *Entry
		e, rest, err = cutEntry(rest)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		if isWriteNonce4(e) {
			break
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
	body, inline, rest, err := cutFields(data)
	if err != nil {
		return nil, nil, err
	}
	e, err := parseEntry(body, inline)
	return e, rest, err
}

func cutFields(data []byte) (first, second, rest []byte, err error) {
	if first, rest, err = CutField(data); err == nil {
		second, rest, err = CutField(rest)
	}
	return first, second, rest, err
}

func parseEntry(body, inline []byte) (*Entry, error) {
	e, err := decodeEntry(body)
	if err == nil {
		e.Inline = inline
		err = e.validate()
	}
	if err != nil {
		return nil, undecodable("entry", err)
	}
	if e.Format > NewestFormat {
		return nil, fmt.Errorf("%w: an entry has format %d", ErrVersion, e.Format)
	}
	return e, nil
}

// decodeEntry goes by the entry's own format and not by its record's, since a committer
// copies into its records whatever another server has announced.
func decodeEntry(body []byte) (*Entry, error) {
	e := new(Entry)
	err := decoding.Unmarshal(body, e)
	if err == nil && e.Format != 0 {
		return e, nil
	}
	if namesFormat(body) {
		return nil, err
	}
	return decodeEntry4(body)
}
