package history

import (
	"math"
	"slices"

	"kedge.dev/kedge/internal/git"
)

const (
	// maxSmallCommits bounds a span that is weighed, to see if another round of negotiation could pay.
	maxSmallCommits = 32
	// maxSearchCommits bounds the parents followed to a common commit behind each want. When it gives up, the
	// client ends the negotiation itself. For a fetch from further behind, that round costs less than the search.
	maxSearchCommits = 2048
)

// Ready reports whether more "have" lines would do little good. Clients name their newest commits first, so that is
// the case once every want descends from one that was named, as in stock Git. A small span is also ready if what the
// client may have of it, and not have named, is light. NamedAll means that the client has no more to name.
func (g *Graph) Ready(span Span, namedAll bool, isLight func([]*Commit) (bool, error)) (bool, error) {
	if len(span.Haves) == 0 {
		return false, nil
	}
	commits, small, err := g.smallSpan(span)
	if err != nil {
		return false, err
	}
	if small && (namedAll || !slices.ContainsFunc(commits, func(c *Commit) bool { return !span.isCertain(c) })) {
		return true, nil
	}
	s := search{graph: g, floor: math.MaxUint32, oldest: math.MaxInt64, reaches: map[git.ID]bool{}}
	for _, id := range span.Haves {
		commit, err := g.Commit(id)
		if err != nil {
			return false, err
		}
		s.reaches[id] = true
		if len(commit.Parents) > 0 {
			s.reaches[commit.Parents[0]] = true
		}
		s.floor = min(s.floor, commit.Level-1)
		s.ceiling = max(s.ceiling, commit.Level+maxSearchCommits)
		s.oldest = min(s.oldest, commit.Time)
	}
	if found, err := s.fromAll(span.Wants); err != nil || found || !small {
		return found, err
	}
	return isLight(span.doubtful(commits, s.oldest))
}

// smallSpan returns the commits of a span, children first, if they are few and none is the first of a
// history, whose whole tree would be sent.
func (g *Graph) smallSpan(span Span) (commits []*Commit, small bool, _ error) {
	small = true
	err := g.Walk(span, func(s Step) error {
		if s.ClientHas {
			return nil
		}
		if len(commits) == maxSmallCommits || len(s.Parents) == 0 || len(s.Parents) > maxSmallCommits {
			small = false
			return ErrStop
		}
		commits = append(commits, s.Commit)
		return nil
	})
	return commits, small, err
}

// isCertain reports whether more haves cannot change what is sent for a commit: the client lacks it, and gets its parents.
func (s Span) isCertain(commit *Commit) bool {
	return !s.IsRoot(commit) && slices.Contains(s.Wants, commit.ID)
}

// doubtful returns those of the commits for which more haves could save something. A client would have named
// one that is newer than its oldest have, unless it has that only behind an older one.
func (s Span) doubtful(commits []*Commit, oldestHave int64) (found []*Commit) {
	for _, commit := range commits {
		isChild := func(c *Commit) bool { return slices.Contains(c.Parents, commit.ID) }
		if mayHave := commit.Time <= oldestHave || s.IsRoot(commit) || slices.ContainsFunc(found, isChild); mayHave && !s.isCertain(commit) {
			found = append(found, commit)
		}
	}
	return found
}

type search struct {
	graph   *Graph
	floor   uint32          // the lowest level of a have's parent
	ceiling uint32          // above this, all haves are too far
	oldest  int64           // the time of the oldest have. The client may have older commits that it has yet to name.
	reaches map[git.ID]bool // whether each commit searched so far leads to a have
	steps   int
}

func (s *search) fromAll(ids []git.ID) (bool, error) {
	for _, id := range ids {
		if found, err := s.from(id); err != nil || !found {
			return false, err
		}
	}
	return true, nil
}

func (s *search) from(id git.ID) (bool, error) {
	if found, known := s.reaches[id]; known || s.steps >= maxSearchCommits {
		return found, nil
	}
	commit, err := s.graph.Commit(id)
	if err != nil || commit.Level <= s.floor || commit.Level > s.ceiling || commit.Time < s.oldest {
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
