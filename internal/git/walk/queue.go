package walk

import (
	"cmp"

	"kedge.dev/kedge/internal/git"
)

// A Ranked commit has its level, which is higher than any of its parents'.
type Ranked struct {
	ID    git.ID
	Level uint32
}

// Compare orders commits by level, and then by id, so that every server walks them alike.
func (c Ranked) Compare(other Ranked) int {
	if c.Level != other.Level {
		return cmp.Compare(c.Level, other.Level)
	}
	return c.ID.Compare(other.ID)
}

// A Queue is a heap of commits, whose first is the highest. A walk that always takes that one takes each
// child before its parents, so it never reaches a commit that it has taken, and needs no set of those.
type Queue []Ranked

// Push may add a commit that is there already. Its copies come first together.
func (q *Queue) Push(c Ranked) {
	h := append(*q, c)
	for i := len(h) - 1; i > 0 && h[(i-1)/2].Compare(c) < 0; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*q = h
}

// Pop takes the highest commit.
func (q *Queue) Pop() Ranked {
	h, top := (*q)[:len(*q)-1], (*q)[0]
	(*q)[0] = (*q)[len(h)]
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].Compare(h[child]) > 0 {
			child++
		}
		if h[i].Compare(h[child]) >= 0 {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*q = h
	return top
}
