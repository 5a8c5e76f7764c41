package merge

import (
	"bytes"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
)

// Whether two changes touch, and where an insertion among repeated lines goes, depend on the diff.
// So no library's will do: this one must choose the hunks that Git's histogram diff does.

const (
	// maxRepeats is the most times that a line may occur, and still hold two texts together.
	// Git has another algorithm for a stretch with no such line, and we report a conflict.
	maxRepeats = 64
	// The diff is quadratic at worst, so one merge compares at most maxSteps lines.
	maxSteps    = 1 << 27
	strideSteps = 1 << 16
)

// A span is the lines from start up to end.
type span struct{ start, end int }

func (s span) size() int { return s.end - s.start }

// A hunk replaces old lines with new ones. An unchanged line lies between any two.
type hunk struct{ old, new span }

// A text is a file as numbers, which are equal for equal lines.
type text struct {
	content []byte
	lines   []int32
	// offsets has the start of each line, and the end of the last.
	offsets []int32
}

func (t text) of(s span) []byte { return t.content[t.offsets[s.start]:t.offsets[s.end]] }

type differ struct {
	*merger
	numbers map[string]int32

	old, new []int32
	// While a part of old is searched, count and first say how often and where each
	// number occurs in it, and next links each line to its next occurrence.
	count, first, next []int32
}

func (d *differ) split(content []byte) text {
	t := text{content: content, offsets: []int32{0}}
	for line := range bytes.Lines(content) {
		number, known := d.numbers[string(line)]
		if !known {
			number = int32(len(d.numbers))
			d.numbers[string(line)] = number
		}
		t.lines = append(t.lines, number)
		t.offsets = append(t.offsets, t.offsets[len(t.offsets)-1]+int32(len(line)))
	}
	return t
}

// diff matches the best run of lines that two texts share, and then does the same on each side of it.
func (d *differ) diff(old, new []int32) ([]hunk, error) {
	d.old = old
	d.new = new
	d.count = make([]int32, len(d.numbers))
	d.first = make([]int32, len(d.numbers))
	d.next = make([]int32, len(old))
	removed := marks{lines: old, changed: make([]bool, len(old))}
	added := marks{lines: new, changed: make([]bool, len(new))}
	for todo := []hunk{{span{0, len(old)}, span{0, len(new)}}}; len(todo) > 0; {
		h := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		run, err := d.bestRun(h)
		if err != nil {
			return nil, err
		}
		if run.old.size() == 0 {
			removed.set(h.old)
			added.set(h.new)
			continue
		}
		todo = append(todo,
			hunk{span{h.old.start, run.old.start}, span{h.new.start, run.new.start}},
			hunk{span{run.old.end, h.old.end}, span{run.new.end, h.new.end}})
	}
	if err := d.settle(&removed, &added); err != nil {
		return nil, err
	}
	if err := d.settle(&added, &removed); err != nil {
		return nil, err
	}
	var hunks []hunk
	for more := removed.rewind() && added.rewind(); more; more = removed.forward() && added.forward() {
		if removed.at.size()+added.at.size() > 0 {
			hunks = append(hunks, hunk{removed.at, added.at})
		}
	}
	return hunks, nil
}

// bestRun returns shared lines within h. A run takes the place of an earlier one if it is longer, or has a rarer line.
func (d *differ) bestRun(h hunk) (best hunk, err error) {
	if h.old.size() == 0 || h.new.size() == 0 {
		return best, nil
	}
	for i := h.old.end - 1; i >= h.old.start; i-- {
		line := d.old[i]
		d.next[i] = d.first[line]
		d.first[line] = int32(i)
		d.count[line]++
	}
	rarest := int32(maxRepeats + 1)
	shared := false
	err = d.step(h.old.size() + h.new.size())
	for j := h.new.start; j < h.new.end && err == nil; {
		line := d.new[j]
		shared = shared || d.count[line] > 0
		resume := j + 1
		if d.count[line] <= rarest {
			i := int(d.first[line])
			for left, covered := d.count[line], 0; left > 0 && err == nil; left-- {
				if i >= covered {
					run, rarity := d.widen(h, i, j)
					if run.old.size() > max(best.old.size(), 1) || rarity < rarest {
						best = run
						rarest = rarity
					}
					covered = run.old.end
					resume = max(resume, run.new.end)
					err = d.step(run.old.size())
				}
				i = int(d.next[i])
			}
		}
		j = resume
	}
	for _, line := range d.old[h.old.start:h.old.end] {
		d.count[line] = 0
	}
	if err == nil && shared && rarest > maxRepeats {
		err = errUnclean
	}
	return best, err
}

// widen returns the run within h around two equal lines, and how often its rarest line occurs.
func (d *differ) widen(h hunk, i, j int) (run hunk, rarity int32) {
	run = hunk{span{i, i + 1}, span{j, j + 1}}
	for run.old.start > h.old.start && run.new.start > h.new.start && d.old[run.old.start-1] == d.new[run.new.start-1] {
		run.old.start--
		run.new.start--
	}
	for run.old.end < h.old.end && run.new.end < h.new.end && d.old[run.old.end] == d.new[run.new.end] {
		run.old.end++
		run.new.end++
	}
	rarity = d.count[d.old[i]]
	for _, line := range d.old[run.old.start:run.old.end] {
		rarity = min(rarity, d.count[line])
	}
	return run, rarity
}

func (m *merger) step(lines int) error {
	before := m.steps
	m.steps += lines
	switch {
	case m.steps > maxSteps:
		return ErrTooLarge
	case m.steps/strideSteps != before/strideSteps:
		return cost.Check(m.ctx)
	}
	return nil
}

// Marks say which lines of one text are changed. The unchanged ones part it into groups, which may
// be empty, and the nth group of the old text faces the nth of the new.
type marks struct {
	lines   []int32
	changed []bool
	// at is the present group.
	at span
}

func (m *marks) group() []int32 { return m.lines[m.at.start:m.at.end] }

func (m *marks) set(s span) {
	for i := s.start; i < s.end; i++ {
		m.changed[i] = true
	}
}

// grow extends the present group over the changed lines beside it.
func (m *marks) grow() bool {
	for m.at.start > 0 && m.changed[m.at.start-1] {
		m.at.start--
	}
	for m.at.end < len(m.lines) && m.changed[m.at.end] {
		m.at.end++
	}
	return true
}

func (m *marks) moveTo(line int) bool {
	m.at = span{line, line}
	return m.grow()
}

func (m *marks) rewind() bool  { return m.moveTo(0) }
func (m *marks) forward() bool { return m.at.end < len(m.lines) && m.moveTo(m.at.end+1) }
func (m *marks) back() bool    { return m.at.start > 0 && m.moveTo(m.at.start-1) }

// slideUp moves the present group by a line, if that describes the same change. It joins any group that it meets.
func (m *marks) slideUp() bool {
	if m.at.start == 0 || m.lines[m.at.start-1] != m.lines[m.at.end-1] {
		return false
	}
	m.at = span{m.at.start - 1, m.at.end - 1}
	m.changed[m.at.start] = true
	m.changed[m.at.end] = false
	return m.grow()
}

func (m *marks) slideDown() bool {
	if m.at.end == len(m.lines) || m.lines[m.at.start] != m.lines[m.at.end] {
		return false
	}
	m.changed[m.at.start] = false
	m.changed[m.at.end] = true
	m.at = span{m.at.start + 1, m.at.end + 1}
	return m.grow()
}

// settle joins the groups of one text that can slide together. It leaves each at the lowest place
// where it faces a change in the other text, or failing that, at its lowest.
func (d *differ) settle(m, other *marks) error {
	for more := m.rewind() && other.rewind(); more; more = m.forward() && other.forward() {
		found, faces := m.at, false
		for size := 0; size != m.at.size(); {
			size = m.at.size()
			for m.slideUp() {
				other.back()
			}
			top := m.at.start
			faces = other.at.size() > 0
			for m.slideDown() {
				other.forward()
				faces = faces || other.at.size() > 0
			}
			if err := d.step(m.at.end - top); err != nil {
				return err
			}
		}
		for faces && other.at.size() == 0 && m.slideUp() {
			other.back()
		}
		// Newer versions of Git compare such a pair again, and older ones do not, so their merges differ.
		if m.at != found && d.shareALine(m.group(), other.group()) {
			return errUnclean
		}
	}
	return nil
}

func (d *differ) shareALine(a, b []int32) bool {
	for _, line := range a {
		d.count[line] = 1
	}
	shared := slices.ContainsFunc(b, func(line int32) bool { return d.count[line] > 0 })
	for _, line := range a {
		d.count[line] = 0
	}
	return shared
}
