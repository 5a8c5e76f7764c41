package packer

import (
	"cmp"
	"slices"
	"weak"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

const (
	maxRungs = 4
	// rungLevels is how far at least a rung lies behind the tip that it was made
	// for. That far back a branch has usually joined the default one, so the
	// rung serves later clones of any branch.
	rungLevels = 64
)

// A Ladder remembers, for a few commits of one repository, the marks of all that
// they reach, so that a full clone walks only the history since. The zero Ladder
// is ready for concurrent use.
type Ladder struct {
	// turn is held for a whole climb, so that clones which arrive together walk
	// the history once. It guards rungs.
	turn  Turn
	rungs []*rung // most recently used first
}

// A rung is immutable. It refers to its files weakly, and only to compare them.
type rung struct {
	commit *history.Commit
	files  []weak.Pointer[pack.File]
	marks  marks
}

// climb marks a commit some way behind the wants, and all that it reaches. It
// starts from the best rung and leaves a new one.
func (l *Ladder) climb(m *marker) error {
	top, err := m.rungCommit()
	if err != nil || top == nil {
		return err
	}
	if err := l.turn.Take(m.ctx, m.Account); err != nil {
		return err
	}
	defer l.turn.Release()
	start, err := l.highestBelow(m.Graph, top)
	if err != nil {
		return err
	}
	if start != nil {
		start.restore(m)
	}
	if _, err := m.markSpan(history.Span{Wants: []git.ID{top.ID}}); err != nil {
		return err
	}
	next := &rung{commit: top, marks: m.marks.clone()}
	for _, file := range m.shelf.files {
		next.files = append(next.files, weak.Make(file))
	}
	l.add(next)
	return nil
}

// rungCommit follows first parents from the highest want down to a round level.
// It returns nil if the history is too short to need a rung.
func (j *job) rungCommit() (*history.Commit, error) {
	var top *history.Commit
	for _, id := range j.Span.Wants {
		commit, err := j.Graph.Commit(id)
		if err != nil {
			return nil, err
		}
		if top == nil || commit.Level > top.Level {
			top = commit
		}
	}
	if top.Level < 2*rungLevels {
		return nil, nil
	}
	level := (top.Level/rungLevels - 1) * rungLevels
	for top.Level > level {
		var err error
		if top, err = j.Graph.Commit(top.Parents[0]); err != nil {
			return nil, err
		}
	}
	return top, nil
}

// highestBelow returns the highest rung that top reaches, or nil.
func (l *Ladder) highestBelow(graph *history.Graph, top *history.Commit) (*rung, error) {
	rungs := slices.Clone(l.rungs)
	slices.SortFunc(rungs, func(a, b *rung) int { return cmp.Compare(b.commit.Level, a.commit.Level) })
	for _, r := range rungs {
		if reached, err := graph.Reaches(top.ID, r.commit); err != nil || reached {
			return r, err
		}
	}
	return nil, nil
}

// restore copies the marks for as long as the packs are the same. Those marks
// lead only to one another, as the marker needs, because every prefix of the
// packs is closed. What lay in packs that have since been replaced is unmarked,
// so the walk finds it again.
func (r *rung) restore(m *marker) {
	for i, file := range m.shelf.files {
		if i == len(r.files) || r.files[i].Value() != file {
			return
		}
		copy(m.marks[i], r.marks[i])
	}
}

func (l *Ladder) add(r *rung) {
	others := slices.DeleteFunc(l.rungs, func(old *rung) bool { return old.commit.ID == r.commit.ID })
	l.rungs = append([]*rung{r}, others[:min(len(others), maxRungs-1)]...)
}
