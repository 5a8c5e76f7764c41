package history

import (
	"math"

	"kedge.dev/kedge/internal/git"
)

const (
	// maxSmallCommits is the size of a pack that is cheaper to send than to
	// try to shrink with another round of negotiation.
	maxSmallCommits = 32
	// maxSearchCommits bounds the parents followed to a common commit behind each want. When it gives up, the
	// client ends the negotiation itself. For a fetch from further behind, that round costs less than the search.
	maxSearchCommits = 2048
)

// Ready reports whether more "have" lines would do little good: either the span
// is small already, or every want descends from a commit that the client named.
// Clients name their newest commits first, so in the second case the rest can
// add little.
func (g *Graph) Ready(span Span) (bool, error) {
	if len(span.Haves) == 0 {
		return false, nil
	}
	if small, err := g.isSmall(span); err != nil || small {
		return small, err
	}
	s := search{graph: g, floor: math.MaxUint32, reaches: map[git.ID]bool{}}
	for _, id := range span.Haves {
		commit, err := g.Commit(id)
		if err != nil {
			return false, err
		}
		s.reaches[id] = true
		s.floor = min(s.floor, commit.Level)
		s.ceiling = max(s.ceiling, commit.Level+maxSearchCommits)
	}
	for _, id := range span.Wants {
		if found, err := s.from(id); err != nil || !found {
			return false, err
		}
	}
	return true, nil
}

// isSmall reports whether span is a few commits and holds no first commit of a
// history, whose whole tree would be sent.
func (g *Graph) isSmall(span Span) (bool, error) {
	small, count := true, 0
	err := g.Walk(span, func(s Step) error {
		if s.ClientHas {
			return nil
		}
		count++
		if count > maxSmallCommits || len(s.Parents) == 0 {
			small = false
			return ErrStop
		}
		return nil
	})
	return small, err
}

type search struct {
	graph   *Graph
	floor   uint32          // the lowest level of a have
	ceiling uint32          // above this, all haves are too far
	reaches map[git.ID]bool // whether each commit searched so far leads to a have
	steps   int
}

func (s *search) from(id git.ID) (bool, error) {
	if found, known := s.reaches[id]; known || s.steps >= maxSearchCommits {
		return found, nil
	}
	commit, err := s.graph.Commit(id)
	if err != nil || commit.Level <= s.floor || commit.Level > s.ceiling {
		return false, err
	}
	s.steps += len(commit.Parents)
	for _, parent := range commit.Parents {
		if found, err := s.from(parent); err != nil || found {
			s.reaches[id] = found
			return found, err
		}
	}
	s.reaches[id] = false
	return false, nil
}
