package diff

import "slices"

// Marks say which lines of one text are changed. The unchanged ones part it into groups, which may
// be empty, and the nth group of the old text faces the nth of the new.
type marks struct {
	lines   []int32
	changed []bool
	// at is the present group.
	at Span
}

func (m *marks) group() []int32 { return m.lines[m.at.Start:m.at.End] }

func (m *marks) part(s Span) marks {
	return marks{lines: m.lines[s.Start:s.End], changed: m.changed[s.Start:s.End]}
}

func (m *marks) set(s Span) {
	for i := s.Start; i < s.End; i++ {
		m.changed[i] = true
	}
}

// grow extends the present group over the changed lines beside it.
func (m *marks) grow() bool {
	for m.at.Start > 0 && m.changed[m.at.Start-1] {
		m.at.Start--
	}
	for m.at.End < len(m.lines) && m.changed[m.at.End] {
		m.at.End++
	}
	return true
}

func (m *marks) moveTo(line int) bool {
	m.at = Span{line, line}
	return m.grow()
}

func (m *marks) rewind() bool  { return m.moveTo(0) }
func (m *marks) forward() bool { return m.at.End < len(m.lines) && m.moveTo(m.at.End+1) }
func (m *marks) back() bool    { return m.at.Start > 0 && m.moveTo(m.at.Start-1) }

// nextChange moves both texts forward, past the groups that are empty in both.
func (m *marks) nextChange(other *marks) bool {
	ours, theirs := m.changed[m.at.End:], other.changed[other.at.End:]
	left, passed := min(len(ours), len(theirs)), 1
	for passed < left && !ours[passed] && !theirs[passed] {
		passed++
	}
	return left > 0 && m.moveTo(m.at.End+passed) && other.moveTo(other.at.End+passed)
}

// slideUp moves the present group by a line, if that describes the same change. It joins any group that it meets.
func (m *marks) slideUp() bool {
	if m.at.Start == 0 || m.lines[m.at.Start-1] != m.lines[m.at.End-1] {
		return false
	}
	m.at = Span{m.at.Start - 1, m.at.End - 1}
	m.changed[m.at.Start] = true
	m.changed[m.at.End] = false
	return m.grow()
}

func (m *marks) slideDown() bool {
	if m.at.End == len(m.lines) || m.lines[m.at.Start] != m.lines[m.at.End] {
		return false
	}
	m.changed[m.at.Start] = false
	m.changed[m.at.End] = true
	m.at = Span{m.at.Start + 1, m.at.End + 1}
	return m.grow()
}

// settle joins the groups of one text that can slide together. It leaves each at the lowest place where it
// faces a change in the other text. Failing that, it goes by the indents, if it is given any, or else to the lowest place.
func (d *Differ) settle(m, other *marks, shape *indents) error {
	for more := m.rewind() && other.rewind(); more; more = m.nextChange(other) {
		found, top, faces := m.at, m.at.Start, false
		for size := 0; size != m.at.Len(); {
			size = m.at.Len()
			top, faces = m.sweep(other)
			if err := d.step(m.at.End - top); err != nil {
				return err
			}
		}
		for faces && other.at.Len() == 0 && m.slideUp() {
			other.back()
		}
		if shape != nil && !faces {
			for best := shape.bestStart(top, m.at); m.at.Start > best && m.slideUp(); {
				other.back()
			}
		}
		if shape == nil && m.at != found && d.shareALine(m.group(), other.group()) {
			return ErrAmbiguous
		}
	}
	return nil
}

// sweep slides the present group to its highest place, which it returns, and then to its lowest.
// It reports whether the group faced a change on the way.
func (m *marks) sweep(other *marks) (top int, faces bool) {
	for m.slideUp() {
		other.back()
	}
	top = m.at.Start
	faces = other.at.Len() > 0
	for m.slideDown() {
		other.forward()
		faces = faces || other.at.Len() > 0
	}
	return top, faces
}

func (d *Differ) shareALine(a, b []int32) bool {
	defer tally(d.counts[0], a)()
	return slices.ContainsFunc(b, func(line int32) bool { return d.counts[0][line] > 0 })
}
