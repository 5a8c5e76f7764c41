package history

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

// A Since is the changes of refs after a position, which can be read by name.
type Since struct {
	reader
	// stretches is the newest first.
	stretches []*stretch
	// stepPages is how many pages the last step was allowed.
	stepPages int
}

// maxStepPages bounds the change pages that begin within one [Since.Step].
const maxStepPages = 16 * batchReads

// OpenSince reads the directories of the segments after a position, which must be retained.
func OpenSince(ctx context.Context, s *wal.State, fetch wal.ReadFile, at wal.Position) (*Since, error) {
	since := &Since{reader: reader{ctx, s, fetch}}
	segments := between(ownSegments(s), at, s.Position)
	slices.Reverse(segments)
	var err error
	since.stretches, err = since.open(segments)
	return since, err
}

// Step returns one of the names through which the changes are soon read, or nothing if all are.
// Each step is longer than the last, so that a listing reads little more than it uses.
func (s *Since) Step(names Names) (through string) {
	s.stepPages = min(max(4*s.stepPages, batchReads), maxStepPages)
	var keys []string
	for _, g := range s.stretches {
		pages := g.changePages(names)
		for _, p := range pages[:min(len(pages), s.stepPages+len(names)+1)] {
			if key := string(p.key); key != "" && names.has(key) {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) <= s.stepPages {
		return ""
	}
	slices.Sort(keys)
	return keys[s.stepPages]
}

// Undo visits each move of some refs, with the value that it left. The moves of one ref come newest first.
func (s *Since) Undo(names Names, visit func(Change) error) error {
	defer cost.Of(s.ctx).Release(segmentPurpose)
	indexed, plain := s.changeQueue(s.stretches, names), &queue{reader: s.reader}
	for _, g := range s.stretches {
		if g.isPlain() {
			plain.parts = append(plain.parts, part{stretch: g})
		}
	}
	var moves []Change
	note := func(c Change) {
		if c.moves() && names.has(c.Name) {
			moves = append(moves, c)
		}
	}
	for _, g := range s.stretches {
		moves = moves[:0]
		if err := indexed.eachChange(g, note); err != nil {
			return err
		}
		if g.isPlain() {
			events, err := plain.nextEvents()
			if err != nil {
				return err
			}
			for _, e := range events {
				for c := range changesOf(e) {
					note(c)
				}
			}
		}
		for _, c := range slices.Backward(moves) {
			if err := visit(c); err != nil {
				return err
			}
		}
	}
	return nil
}
