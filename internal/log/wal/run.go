package wal

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// minRunPacks is the fewest inputs that are not named one by one. A fast log's fold has tens of thousands, and every replica would read their names.
const minRunPacks = 256

// A Run identifies some adjacent loose packs, given the first.
type Run struct {
	_     struct{} `cbor:",toarray"`
	Count int
	// Sum is a hash of their names. Those are random, and no client chooses one.
	Sum uint64
}

func runOf(packs []*Pack) Run {
	var number [8]byte
	hash := xxhash.New()
	for _, p := range packs {
		_, _ = hash.WriteString(p.Link.Key)
		binary.BigEndian.PutUint64(number[:], uint64(p.Link.Offset))
		_, _ = hash.Write(number[:])
	}
	return Run{Count: len(packs), Sum: hash.Sum64()}
}

func areLoose(packs []*Pack) bool {
	return !slices.ContainsFunc(packs, func(p *Pack) bool { return !p.Loose() })
}

// NameInputs sets the inputs to some of a state's packs, for an entry that will have at least that format.
func (r *Repack) NameInputs(s *State, packs []*Pack, format Format) {
	if format >= Format9 && len(packs) >= minRunPacks && areLoose(packs) && s.HasRun(packs) {
		r.Run = new(runOf(packs))
		packs = packs[:1]
	}
	r.Inputs = PackNames(packs)
}

// findInputs returns where the list has each of the inputs.
func (r *Repack) findInputs(l *PackList) (at []int, ok bool) {
	at, ok = l.find(r.Inputs)
	if r.Run == nil || !ok {
		return at, ok
	}
	packs := l.Packs[at[0]:]
	packs = packs[:min(len(packs), max(r.Run.Count, 1))]
	for i := 1; i < len(packs); i++ {
		at = append(at, at[0]+i)
	}
	return at, runOf(packs) == *r.Run && areLoose(packs)
}
