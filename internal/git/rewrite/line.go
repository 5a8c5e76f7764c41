package rewrite

import (
	"cmp"
	"slices"
	"sort"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// lineStride is how many first parents lie between two that a Line remembers.
const lineStride = 64

// A Line remembers some first parents of the default branch, for the jobs of one repository. Otherwise each would read
// the commits of all the packs after its own, and the merges after an import the square of their number.
type Line struct {
	// turn is held during a walk, so that jobs which begin together share one.
	turn *semaphore.Weighted
	// marks is newest first. A walk uses them only once it has met one, so the branch may have moved anywhere since.
	marks []lineMark
}

type lineMark struct {
	id git.ID
	// readBytes lie between it and the mark before. A walk that skips them counts them, so that its output is the same.
	readBytes int64
}

// NewLine returns an empty Line.
func NewLine() *Line { return &Line{turn: semaphore.NewWeighted(1)} }

// findTip returns the newest commit of the job that is a first parent on the default branch.
func (p *plan) findTip() (number, error) {
	line := cmp.Or(p.Line, NewLine())
	if !line.turn.TryAcquire(1) {
		cost.Of(p.ctx).Pause()
		if err := line.turn.Acquire(p.ctx, 1); err != nil {
			return 0, err
		}
	}
	defer line.turn.Release(1)
	known := make(map[git.ID]int, len(line.marks))
	for i, m := range line.marks {
		known[m.id] = i
	}
	var marks, older []lineMark
	readAtMark := p.read
	defer func() {
		if len(marks) > 0 { // A short walk says nothing of what lies behind it.
			line.marks = slices.Concat(marks, older)
		}
	}()
	for id, steps := p.Tip, 1; ; steps++ {
		if later, err := p.isLater(id); !later || err != nil {
			return p.findCommit(id), err
		}
		if i, joined := known[id]; joined {
			passed, err := p.countLater(line.marks[i:])
			if err != nil {
				return 0, err
			}
			marks = append(marks, lineMark{id, p.read - readAtMark})
			for _, m := range line.marks[i+1 : i+passed] {
				marks = append(marks, m)
				p.read += m.readBytes
				id = m.id
			}
			older = line.marks[i+passed:]
			steps, readAtMark = 0, p.read
			known = nil
		} else if steps%lineStride == 0 && len(older) == 0 {
			marks = append(marks, lineMark{id, p.read - readAtMark})
			readAtMark = p.read
		}
		commit, err := p.commit(id)
		if err != nil || len(commit.Parents) == 0 {
			return 0, err
		}
		id = commit.Parents[0]
	}
}

// isLater reports whether id is a stored commit that neither the job nor the packs before it have.
func (p *plan) isLater(id git.ID) (bool, error) {
	if id.IsZero() {
		return false, nil
	}
	if o, stored, err := p.Source.Find(id); !stored || o.Type != git.TypeCommit || p.find(id) != 0 {
		return false, err
	}
	_, earlier, err := p.Before.Find(id)
	return !earlier, err
}

// countLater returns how many of some marks are later than the job. The first is.
func (p *plan) countLater(marks []lineMark) (count int, err error) {
	count = 1 + sort.Search(len(marks)-1, func(i int) bool {
		later, errFind := p.isLater(marks[1+i].id)
		err = cmp.Or(err, errFind)
		return !later
	})
	return count, err
}

func (p *plan) findCommit(id git.ID) number {
	if n := p.find(id); n != 0 && p.node(n).typ == git.TypeCommit {
		return n
	}
	return 0
}
