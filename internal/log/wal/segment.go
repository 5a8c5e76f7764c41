package wal

import (
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
)

// ImportRef points at the part of a long history that has arrived. That protects it from collection, lets it be sealed,
// and tells a second attempt where the first one stopped. It is neither a branch nor a tag, so no ordinary clone sees it.
const ImportRef = "refs/kedge/import"

// FullSegmentBytes is the size at which a segment is full, outside tests. It does not count large blobs.
const FullSegmentBytes = 256 << 20

// A Sealing marks the last pack of a segment. A segment is some packs of large blobs and then that pack,
// which has commits, trees and blobs in that order. Together they hold exactly the objects that Tip reaches and Since does not, each once.
//
// That is a fact about bytes, so it holds whatever becomes of the refs or of the list. Only format 9 has it.
type Sealing struct {
	// Since is zero, or one of the first parents behind Tip.
	Since git.ID `cbor:"1,keyasint,omitzero"`
	Tip   git.ID `cbor:"2,keyasint"`
	// Level is that of Tip.
	Level uint32 `cbor:"3,keyasint"`
	// Parts has the [Pack.Content] of each pack of large blobs. A copy of one has another key, and does as well.
	Parts []bucket.Sum `cbor:"4,keyasint,omitempty"`
	// Commits and Trees say where those end in the pack.
	Commits Cut `cbor:"5,keyasint"`
	Trees   Cut `cbor:"6,keyasint"`
	// Full says that no later segment takes this one in. Only the deltas of one that is not full may rest on earlier segments,
	// unless it was too costly to make them whole.
	Full bool `cbor:"7,keyasint,omitempty"`
}

// A Cut is a place between two entries of a pack.
type Cut struct {
	_ struct{} `cbor:",toarray"`
	// Objects come before it.
	Objects int
	Offset  int64
}

// Content tells a pack from any other, wherever it is stored. A tail has the sums of all the blocks before it.
func (p *Pack) Content() bucket.Sum {
	if p.Tail.IsZero() {
		return p.Link.Sums[0]
	}
	return p.Tail.Sums[len(p.Tail.Sums)-1]
}

// A Sealed is a segment in its place: the packs of a list from Start up to End.
type Sealed struct {
	*Sealing
	Start, End int
}

// Segments returns those with which the list begins. Each follows on from the one before, so
// the packs up to any End are exactly what its Tip reaches. They end at the first pack that is condemned or
// out of place. So nothing has to unseal a segment: whoever replaces one of its packs makes it and the later ones ordinary packs.
func (l *PackList) Segments() (segments []Sealed) {
	var since git.ID
	start := 0
	for i, p := range l.Packs {
		if p.Condemned || (p.Sealing == nil && !p.LargeBlobs) {
			break
		}
		if p.Sealing == nil {
			continue
		}
		if p.Sealing.Since != since || !p.Sealing.hasParts(l.Packs[start:i]) {
			break
		}
		segments = append(segments, Sealed{p.Sealing, start, i + 1})
		since, start = p.Sealing.Tip, i+1
	}
	return segments
}

func (s *Sealing) hasParts(packs []*Pack) bool {
	return slices.EqualFunc(packs, s.Parts, func(p *Pack, content bucket.Sum) bool { return p.LargeBlobs && p.Content() == content })
}

// SealedPacks returns how many of the first packs are those of [PackList.Segments].
func (l *PackList) SealedPacks() int { return LastSealed(l.Segments()).End }

// LastSealed returns the last of some segments. If there are none, it has a zero Tip and End.
func LastSealed(segments []Sealed) Sealed {
	if len(segments) == 0 {
		return Sealed{Sealing: &Sealing{}}
	}
	return segments[len(segments)-1]
}

// Seal puts a segment after the one that ends at its Since. The segments that followed that one become ordinary packs.
//
// It takes no object from the list, and moves each only towards the front. So every prefix
// stays closed, and whatever a push or a collection has found in an earlier pack is still in one.
type Seal struct {
	// Had is the last segment's Tip when the work began. Of two rivals who began alike, only the first succeeds.
	Had git.ID `cbor:"1,keyasint,omitzero"`
	// Moved names the packs of large blobs that are listed already, and all of whose objects belong in the segment. They begin it.
	Moved []string `cbor:"2,keyasint,omitempty"`
	// Outputs is the rest of it.
	Outputs []*Pack `cbor:"3,keyasint"`
	// Emptied names other packs, all of whose objects are then in segments. They leave the list.
	Emptied []string `cbor:"4,keyasint,omitempty"`
	// Forked is as in [Repack].
	Forked Position `cbor:"5,keyasint,omitempty"`
}

func (l *Seal) valid() bool {
	isMalformed := func(p *Pack) bool { return !p.valid() }
	return len(l.Outputs) > 0 && !slices.ContainsFunc(l.Outputs, isMalformed) && l.sealing() != nil
}

func (l *Seal) sealing() *Sealing { return l.Outputs[len(l.Outputs)-1].Sealing }

func (l *Seal) apply(s *State, e *Entry) (Verdict, error) {
	if e.Generation != s.Generation || slices.ContainsFunc(l.Outputs, func(p *Pack) bool { return !s.MayLink(p) }) {
		return verdict(Stale)
	}
	segments := s.Segments()
	kept := segments[:1+slices.IndexFunc(segments, func(old Sealed) bool { return old.Tip == l.sealing().Since })]
	start := LastSealed(kept).End
	var moved, rest []*Pack
	for _, p := range s.Packs[start:] {
		if p.Loose() { // There can be tens of thousands.
			rest = append(rest, p)
		} else if name := p.Link.Name(); !p.Condemned && slices.Contains(l.Moved, name) {
			moved = append(moved, p)
		} else if p.Condemned || !slices.Contains(l.Emptied, name) {
			rest = append(rest, p)
		}
	}
	next := PackList{Packs: slices.Concat(s.Packs[:start], moved, l.Outputs, rest)}
	foundAll := len(moved) == len(l.Moved) && len(next.Packs) == len(s.Packs)+len(l.Outputs)-len(l.Emptied)
	isWhole := next.SealedPacks() >= start+len(moved)+len(l.Outputs)
	if e.Format < Format9 || s.Life != Alive || l.Forked != s.Log.Forked || l.Had != LastSealed(segments).Tip || !foundAll || !isWhole {
		return verdict(Outdated)
	}
	s.Packs = next.Packs
	s.Log.dropIntents(l.Outputs...)
	s.dropDerived(func(d Derived) bool { return d.Packs > start })
	return verdict(Accepted)
}
