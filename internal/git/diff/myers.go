package diff

import (
	"math"
	"math/bits"
	"slices"
)

// Git's default diff is Myers's search from both ends, with shortcuts that trade the fewest
// changes for time. These numbers are Git's: any others would give other hunks.
const (
	// A line is common if the other text has it about the root of this one's length times, or maxRareCount.
	maxRareCount = 1024
	// A common line is judged by up to neighbourLines on each side.
	neighbourLines = 100
	// A search of over exactEdits may stop at a run of goodRunLines that it reached at goodPace lines an edit.
	exactEdits   = 256
	goodRunLines = 20
	goodPace     = 4
)

// roughRoot returns a power of two near the square root.
func roughRoot(n int) int { return 1 << ((bits.Len(uint(n)) + 1) / 2) }

// trim leaves out the lines that are equal at each end.
func trim(old, new []int32, h Hunk) Hunk {
	for h.Old.Len() > 0 && h.New.Len() > 0 && old[h.Old.Start] == new[h.New.Start] {
		h.Old.Start++
		h.New.Start++
	}
	for h.Old.Len() > 0 && h.New.Len() > 0 && old[h.Old.End-1] == new[h.New.End-1] {
		h.Old.End--
		h.New.End--
	}
	return h
}

// sift marks the lines of a span that the other text lacks, and the common lines among many
// such. It returns the rest, which are left to the search, and where each is.
func (m *marks) sift(s Span, inOther []int32) (lines, places []int32) {
	common := int32(min(roughRoot(len(m.lines)), maxRareCount))
	// beside counts the lacking and the common lines from i to the nearest rare one.
	beside := func(i, direction int) (lacking, all int) {
		for ; all <= neighbourLines && s.Start <= i && i < s.End; i += direction {
			if count := inOther[m.lines[i]]; count == 0 {
				lacking++
			} else if count < common {
				break
			}
			all++
		}
		return lacking, all
	}
	for i := s.Start; i < s.End; i++ {
		count := inOther[m.lines[i]]
		m.changed[i] = count == 0
		if count >= common {
			if above, allAbove := beside(i, -1); above > 0 {
				below, allBelow := beside(i, 1)
				m.changed[i] = below > 0 && 4*(above+below) > 3*(allAbove+allBelow)
			}
		}
		if !m.changed[i] {
			lines = append(lines, m.lines[i])
			places = append(places, int32(i))
		}
	}
	return lines, places
}

// A box is lines that are yet to be compared. If it is exact, no shortcut is taken in it.
type box struct {
	Hunk
	exact bool
}

// A front is how far a search from one corner of a box has come along each diagonal.
// Diagonal k has the old line i and the new line i-k.
type front struct {
	reach           []int32
	zero            int
	low, home, high int
}

func (f *front) at(k int) int { return int(f.reach[f.zero+k]) }
func (f *front) put(k, i int) { f.reach[f.zero+k] = int32(i) }

func (f *front) has(k int) bool { return f.low <= k && k <= f.high }

func (f *front) begin(i, j int) {
	f.low, f.home, f.high = i-j, i-j, i-j
	f.put(f.home, i)
}

// spread moves to the diagonals that one more edit reaches, and fences them with a place that is never chosen.
func (f *front) spread(b box, fence int) {
	f.low++
	if f.low-1 > b.Old.Start-b.New.End {
		f.low -= 2
		f.put(f.low-1, fence)
	}
	f.high--
	if f.high+1 < b.Old.End-b.New.Start {
		f.high += 2
		f.put(f.high+1, fence)
	}
}

// A cut is a point at which a box is parted in two, and which of the parts are exact.
type cut struct {
	i, j          int
	before, after bool
}

type myers struct {
	*Differ
	old, new []int32
	down, up front
	// longestRun and matched are of the equal lines that the latest edit led through.
	longestRun, matched int
}

func (d *Differ) markMyers(old, new marks) error {
	defer tally(d.counts[0], old.lines)()
	defer tally(d.counts[1], new.lines)()
	middle := trim(old.lines, new.lines, Hunk{Span{0, len(old.lines)}, Span{0, len(new.lines)}})
	oldLines, oldPlaces := old.sift(middle.Old, d.counts[1])
	newLines, newPlaces := new.sift(middle.New, d.counts[0])
	newFront := func() front {
		return front{reach: make([]int32, len(oldLines)+len(newLines)+3), zero: len(newLines) + 1}
	}
	m := myers{Differ: d, old: oldLines, new: newLines, down: newFront(), up: newFront()}
	for todo := []box{{Hunk: Hunk{Span{0, len(m.old)}, Span{0, len(m.new)}}}}; len(todo) > 0; {
		b := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		b.Hunk = trim(m.old, m.new, b.Hunk)
		if b.Old.Len() > 0 && b.New.Len() > 0 {
			c, err := m.search(b)
			if err != nil {
				return err
			}
			point := Hunk{Span{c.i, c.i}, Span{c.j, c.j}}
			todo = append(todo, box{b.before(point), c.before}, box{b.after(point), c.after})
			continue
		}
		for _, i := range oldPlaces[b.Old.Start:b.Old.End] {
			old.changed[i] = true
		}
		for _, j := range newPlaces[b.New.Start:b.New.End] {
			new.changed[j] = true
		}
	}
	return nil
}

// search goes from both corners, an edit at a time, until the two meet or a shortcut is due.
func (m *myers) search(b box) (cut, error) {
	m.down.begin(b.Old.Start, b.New.Start)
	m.up.begin(b.Old.End, b.New.End)
	odd := (m.down.home-m.up.home)&1 == 1
	maxEdits := max(exactEdits, roughRoot(len(m.down.reach)))
	for edits := 1; ; edits++ {
		m.longestRun, m.matched = 0, 0
		c, found := m.goDown(b, odd)
		if !found {
			c, found = m.goUp(b, !odd)
		}
		if !found && !b.exact && edits > exactEdits && m.longestRun > goodRunLines {
			c, found = m.goodRun(b, edits)
		}
		if !found && !b.exact && edits >= maxEdits {
			c, found = m.furthest(b), true
		}
		if err := m.step(1 + m.down.high - m.down.low + m.matched/4); found || err != nil {
			return c, err
		}
	}
}

func (m *myers) goDown(b box, mayMeet bool) (cut, bool) {
	f, old, new := &m.down, m.old[:b.Old.End], m.new[:b.New.End]
	f.spread(b, -1)
	for k := f.high; k >= f.low; k -= 2 {
		from := max(f.at(k-1)+1, f.at(k+1))
		i := from
		for i < len(old) && i-k < len(new) && old[i] == new[i-k] {
			i++
		}
		m.ran(i - from)
		f.put(k, i)
		if mayMeet && m.up.has(k) && m.up.at(k) <= i {
			return cut{i, i - k, true, true}, true
		}
	}
	return cut{}, false
}

func (m *myers) goUp(b box, mayMeet bool) (cut, bool) {
	f := &m.up
	f.spread(b, math.MaxInt32)
	for k := f.high; k >= f.low; k -= 2 {
		from := min(f.at(k-1), f.at(k+1)-1)
		i := from
		for i > b.Old.Start && i-k > b.New.Start && m.old[i-1] == m.new[i-k-1] {
			i--
		}
		m.ran(from - i)
		f.put(k, i)
		if mayMeet && m.down.has(k) && i <= m.down.at(k) {
			return cut{i, i - k, true, true}, true
		}
	}
	return cut{}, false
}

func (m *myers) ran(lines int) {
	m.longestRun = max(m.longestRun, lines)
	m.matched += lines
}

// goodRun looks for a point that a long run of equal lines led to, far from its corner and near that corner's diagonal.
func (m *myers) goodRun(b box, edits int) (c cut, found bool) {
	isRun := func(i, j int) bool {
		inside := b.Old.Start <= i && i+goodRunLines <= b.Old.End && b.New.Start <= j && j+goodRunLines <= b.New.End
		return inside && slices.Equal(m.old[i:i+goodRunLines], m.new[j:j+goodRunLines])
	}
	best := goodPace * edits
	for k := m.down.high; k >= m.down.low; k -= 2 {
		i, j := m.down.at(k), m.down.at(k)-k
		gain := i - b.Old.Start + j - b.New.Start - max(k-m.down.home, m.down.home-k)
		if gain > best && i < b.Old.End && j < b.New.End && isRun(i-goodRunLines, j-goodRunLines) {
			best, c, found = gain, cut{i: i, j: j, before: true}, true
		}
	}
	if found {
		return c, true
	}
	for k := m.up.high; k >= m.up.low; k -= 2 {
		i, j := m.up.at(k), m.up.at(k)-k
		gain := b.Old.End - i + b.New.End - j - max(k-m.up.home, m.up.home-k)
		if gain > best && i > b.Old.Start && j > b.New.Start && isRun(i, j) {
			best, c, found = gain, cut{i: i, j: j, after: true}, true
		}
	}
	return c, found
}

// furthest returns the point that is furthest from the corner at which its search began.
func (m *myers) furthest(b box) (c cut) {
	best := -1
	for k := m.up.high; k >= m.up.low; k -= 2 {
		i := max(m.up.at(k), b.Old.Start, b.New.Start+k)
		if gain := b.Old.End - i + b.New.End - (i - k); gain > best {
			best, c = gain, cut{i: i, j: i - k, after: true}
		}
	}
	for k := m.down.high; k >= m.down.low; k -= 2 {
		i := min(m.down.at(k), b.Old.End, b.New.End+k)
		if gain := i - b.Old.Start + (i - k) - b.New.Start; gain > best {
			best, c = gain, cut{i: i, j: i - k, before: true}
		}
	}
	return c
}
