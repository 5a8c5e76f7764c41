package wal

import (
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// maxInlineManifestBytes is the largest manifest that rides in the index. That
// saves a small repository a round of reads, and lets a tombstone stand alone.
const maxInlineManifestBytes = 3 << 10

// A Checkpoint is the index's reference to a stored state, from which a replica can
// start without replaying the log. The zero Checkpoint is the empty log.
type Checkpoint struct {
	Position Position `cbor:"1,keyasint,omitempty"`
	// Follows is the position of the checkpoint whose files this one builds on.
	Follows Position `cbor:"2,keyasint,omitempty"`
	// Generation is the one in which its new files were written.
	Generation Generation `cbor:"3,keyasint,omitempty"`
	// The manifest is either linked or inline.
	Link   bucket.Link `cbor:"4,keyasint,omitzero"`
	Inline []byte      `cbor:"5,keyasint,omitempty"`
	// Sum completes the fingerprint of the log at Position.
	Sum uint64 `cbor:"6,keyasint,omitempty"`
	// Nonce tells the checkpoint from a rival at the same position.
	Nonce Nonce `cbor:"7,keyasint,omitzero"`
}

// Fingerprint identifies the log whose state the checkpoint stores.
func (c Checkpoint) Fingerprint() Fingerprint { return Fingerprint{Position: c.Position, Sum: c.Sum} }

// A Manifest is a stored state.
type Manifest struct {
	Position Position      `cbor:"1,keyasint"`
	Facts    Facts         `cbor:"2,keyasint"`
	Tables   []bucket.Link `cbor:"3,keyasint,omitempty"`
	History  []Segment     `cbor:"4,keyasint,omitempty"`
	// Memory links to the stored object with what the state remembers of recent
	// entries, which [State.EncodeMemory] makes. A tombstone has none.
	Memory bucket.Link `cbor:"5,keyasint,omitzero"`
	// Receipts are apart from it, so that a checkpoint need write only the new ones.
	Receipts []Segment `cbor:"6,keyasint,omitempty"`
	// DeletedTables has the refs of each of Facts.Recoverable.
	DeletedTables [][]bucket.Link `cbor:"7,keyasint,omitempty"`
	// Sum is the checkpoint's.
	Sum uint64 `cbor:"16,keyasint,omitempty"`
}

// memory is the part of a state that is not small.
type memory struct {
	Verdicts    []storedRow  `cbor:"1,keyasint,omitempty"`
	Recent      []*RecentRef `cbor:"2,keyasint,omitempty"`
	DefaultTips []git.ID     `cbor:"3,keyasint,omitempty"`
	Timeline    Timeline     `cbor:"4,keyasint,omitzero"`
	Dates       Dates        `cbor:"100,keyasint,omitempty"`
	TipMoves    uint64       `cbor:"5,keyasint,omitempty"`
	// Fingerprints leaves out the last fingerprint, which is the manifest's.
	Fingerprints []Fingerprint  `cbor:"16,keyasint,omitempty"`
	Deletions    []deletion     `cbor:"19,keyasint,omitempty"`
	Setbacks     []deletion     `cbor:"200,keyasint,omitempty"`
	Prefixes     []listedPrefix `cbor:"60,keyasint,omitempty"`
	Bases        []*RecentRef   `cbor:"61,keyasint,omitempty"`
	Landings     []*Receipt     `cbor:"70,keyasint,omitempty"`
	Refusals     []storedRow    `cbor:"71,keyasint,omitempty"`
	// Before, from format 10 on, is the inline manifest of the checkpoint before this one. The index no longer has that, and only a repair reads it.
	Before []byte `cbor:"1510,keyasint,omitempty"`
}

// MemoryBytes estimates how much of the heap the state's memory takes, which no checkpoint frees.
func (s *State) MemoryBytes() int64 {
	const itemBytes, deletedNameBytes = 112, 8
	items := s.rowsInMemory() + s.Recent.Len() + s.Recent.bases.Len()
	return int64(itemBytes*items+s.Recent.nameBytes+s.Recent.bases.nameBytes+deletedNameBytes*(s.deletions.names+s.setbacks.names)) +
		s.receipts.shelves[ofKeys].bytes + s.receipts.shelves[ofLandings].bytes + s.inheritedBytes()
}

// inheritedBytes is for a fork that has no checkpoint yet. It has the packs and the changed refs that its parent
// had not folded, which on a busy one are thousands, and may never be written to again.
func (s *State) inheritedBytes() int64 {
	const packBytes, changeBytes = 1000, 200
	if s.Log.Forked <= s.Base {
		return 0
	}
	return int64(packBytes*len(s.Packs) + changeBytes*s.Refs.Changes())
}

func (s *State) rowsInMemory() int {
	shelves := &s.receipts.shelves
	return shelves[ofEntries].len() + shelves[ofLandings].len() + shelves[ofRefusals].len()
}

// EncodeMemory returns the state's remembered verdicts, recent refs and
// timeline, or nil if it has none.
func (s *State) EncodeMemory() []byte { return s.EncodeMemoryAfter(nil) }

// ManifestBefore returns what was given to [State.EncodeMemoryAfter], or nil if the memory cannot be read.
func ManifestBefore(data []byte) []byte {
	var mem memory
	if unseal(magicMemory, data, &mem) != nil {
		return nil
	}
	return mem.Before
}

// EncodeMemoryAfter is [State.EncodeMemory] with the inline manifest of the state's base.
func (s *State) EncodeMemoryAfter(before []byte) []byte {
	fingerprints := s.fingerprints.items[:max(0, len(s.fingerprints.items)-1)]
	recent := s.Recent.Len() + s.Recent.bases.Len() + len(s.Recent.DefaultTips) + len(s.Recent.listed)
	if s.rowsInMemory()+recent+len(fingerprints)+s.deletions.names+s.setbacks.names == 0 && s.Timeline.Latest.Position+s.Dates.Last() == 0 {
		return nil
	}
	return seal(magicMemory, memory{
		Verdicts:     s.receipts.stored(ofEntries),
		Recent:       s.Recent.byName.Values(),
		Bases:        s.Recent.bases.byName.Values(),
		DefaultTips:  s.Recent.DefaultTips,
		Prefixes:     s.Recent.listed,
		Timeline:     s.Timeline,
		Dates:        s.Dates,
		TipMoves:     s.Recent.tipMoves,
		Fingerprints: fingerprints,
		Deletions:    s.deletions.items,
		Setbacks:     s.setbacks.items,
		Landings:     s.receipts.detailsFrom(ofLandings, 0),
		Refusals:     s.receipts.stored(ofRefusals),
		Before:       before,
	})
}

// NewCheckpoint returns the checkpoint for a manifest that was made from s. If
// the manifest is too large to be inline, it is first stored through write.
func (s *State) NewCheckpoint(m *Manifest, write func(Kind, []byte) (bucket.Link, error)) (c Checkpoint, err error) {
	m.Sum = s.Fingerprint().Sum
	c = Checkpoint{Position: m.Position, Sum: m.Sum, Nonce: NewNonce(), Follows: s.Base, Generation: s.Generation}
	if data := seal(magicManifest, m); len(data) <= maxInlineManifestBytes {
		c.Inline = data
	} else {
		c.Link, err = write(KindManifest, data)
	}
	return c, err
}

// Manifest reads the checkpoint's manifest.
func (c Checkpoint) Manifest(ctx context.Context, fetch ReadFile) (*Manifest, error) {
	if c.Position == 0 {
		return new(Manifest), nil
	}
	data := c.Inline
	if !c.Link.IsZero() {
		var err error
		data, err = fetch(ctx, c.Link)
		if err != nil {
			return nil, fmt.Errorf("read manifest: %w", err)
		}
	}
	m, err := DecodeManifest(data)
	if err == nil && m.Position != c.Position {
		return nil, fmt.Errorf("%w: malformed manifest for position %d", ErrFormat, c.Position)
	}
	return m, err
}

// DecodeManifest reads one.
func DecodeManifest(data []byte) (*Manifest, error) {
	m := new(Manifest)
	if err := unsealAny(magicManifest, data, m, (*manifest4).translate); err != nil {
		return nil, err
	}
	if !m.valid() {
		return nil, fmt.Errorf("%w: malformed manifest for position %d", ErrFormat, m.Position)
	}
	return m, nil
}

func (m *Manifest) valid() bool {
	return !slices.Contains(m.Facts.Packs, nil) && len(m.DeletedTables) == len(m.Facts.Log.Recoverable) &&
		!slices.ContainsFunc(m.Facts.Log.Recoverable, func(d DeletedRepo) bool { return !d.Fork.valid() })
}

// Load returns the state that a manifest stores, given its tables, opened,
// and the bytes of its memory, if it has one. [State.LoadReceipts] adds the rest.
func Load(repo Repo, m *Manifest, tables []*refs.Table, memoryBytes []byte) (*State, error) {
	var mem memory
	if !m.Memory.IsZero() {
		if err := unsealAny(magicMemory, memoryBytes, &mem, (*memory4).translate); err != nil {
			return nil, err
		}
	}
	if slices.Contains(mem.Recent, nil) || slices.Contains(mem.Bases, nil) || slices.Contains(mem.Landings, nil) {
		return nil, fmt.Errorf("%w: malformed memory", ErrFormat)
	}
	s := NewState(repo)
	s.Position, s.Base, s.Facts = m.Position, m.Position, m.Facts
	s.Refs, s.Tables, s.History = refs.NewMap(tables...), m.Tables, m.History
	s.Recent.DefaultTips, s.Recent.tipMoves, s.Timeline = mem.DefaultTips, mem.TipMoves, mem.Timeline
	s.Dates = mem.Dates
	s.Recent.listed = mem.Prefixes
	s.fingerprints.items = mem.Fingerprints
	if m.Position > 0 {
		s.fingerprints.push(Fingerprint{Position: m.Position, Sum: m.Sum})
	}
	for _, one := range mem.Deletions {
		s.deletions.add(one)
	}
	for _, one := range mem.Setbacks {
		s.setbacks.add(one)
	}
	s.receipts.load(ofEntries, mem.Verdicts)
	s.receipts.load(ofRefusals, mem.Refusals)
	for _, answer := range mem.Landings {
		s.receipts.addReceipt(ofLandings, *answer)
	}
	s.receiptSegments = m.Receipts
	for _, tables := range m.DeletedTables {
		s.DeletedRefs = append(s.DeletedRefs, DeletedRefs{Tables: tables})
	}
	for _, ref := range mem.Recent {
		s.Recent.note(ref)
	}
	for _, base := range mem.Bases {
		s.Recent.bases.note(base)
	}
	return s, nil
}

// Rebase moves a clone onto a newer checkpoint, at or before its position, and
// so frees the memory of the changes that the checkpoint holds. What the state
// means stays the same.
func (s *State) Rebase(m *Manifest, tables []*refs.Table) {
	s.Base, s.receiptSegments = m.Position, m.Receipts
	s.rebaseDeleted(m)
	s.restoreTables = slices.DeleteFunc(slices.Clone(s.restoreTables), func(t restoreTables) bool { return t.position <= m.Position })
	s.gaps = slices.DeleteFunc(slices.Clone(s.gaps), func(g Gap) bool { return g.After < m.Position })
	stored := func(e Event) bool { return e.Position <= m.Position }
	if m.Position >= s.Born {
		s.Refs, s.Tables = s.Refs.Rebase(tables, uint64(m.Position)), m.Tables
	} else if len(s.History) == 0 && !slices.ContainsFunc(s.events.items, stored) {
		return // The checkpoint is of an earlier repository of this name, and its events were not kept.
	}
	s.History = m.History
	s.events.dropWhile(stored)
	s.events = queue[Event]{items: slices.Clone(s.events.items)}
	s.pushed = Pushed{}
	for i := range s.events.items {
		s.pushed.add(&s.events.items[i])
	}
}
