package merge

import (
	"bytes"

	"kedge.dev/kedge/internal/git/diff"
)

// sides says who changed some lines.
type sides uint8

const (
	byUs sides = 1 << iota
	byThem
	byBoth = byUs | byThem

	// Git makes one conflict of two that have at most maxGapLines between them.
	maxGapLines = 3
)

// A region is some of our lines, and those that they have instead.
type region struct {
	changed      sides
	ours, theirs diff.Span
}

type lineMerger struct {
	*diff.Differ
	base, ours, theirs diff.Text
}

// merge returns our text with their changes. Where the two conflict, a union has our lines and then theirs.
func (m *lineMerger) merge(union bool) ([]byte, error) {
	regions, err := m.regions()
	if err == nil {
		regions, err = m.narrow(regions)
	}
	if err != nil {
		return nil, err
	}
	var merged []byte
	done := 0
	for _, r := range regions {
		switch {
		case r.changed == byThem:
			merged = append(merged, m.ours.Bytes(diff.Span{Start: done, End: r.ours.Start})...)
		case r.changed != byBoth:
			continue
		case !union:
			return nil, errUnclean
		default:
			merged = append(merged, m.ours.Bytes(diff.Span{Start: done, End: r.ours.End})...)
			if r.ours.Len() > 0 && merged[len(merged)-1] != '\n' {
				merged = append(merged, m.newline(r)...)
			}
		}
		merged = append(merged, m.theirs.Bytes(r.theirs)...)
		done = r.ours.End
	}
	return append(merged, m.ours.Bytes(diff.Span{Start: done, End: m.ours.Len()})...), nil
}

// A side is the hunks of one text that are yet to be taken, and how many lines those before them added.
type side struct {
	hunks []diff.Hunk
	shift int
}

// reaches reports whether the next hunk starts at or before a line of the base.
func (s *side) reaches(line int) bool { return len(s.hunks) > 0 && s.hunks[0].Old.Start <= line }

// take passes the next hunk, and returns its end in the base.
func (s *side) take() int {
	h := s.hunks[0]
	s.hunks = s.hunks[1:]
	s.shift = h.New.End - h.Old.End
	return h.Old.End
}

// regions makes one region of each series of hunks that overlap or touch. A hunk that both sides have makes none.
func (m *lineMerger) regions() (regions []region, err error) {
	var a, b side
	if a.hunks, err = m.Histogram(m.base, m.ours); err != nil {
		return nil, err
	}
	if b.hunks, err = m.Histogram(m.base, m.theirs); err != nil {
		return nil, err
	}
	for line := 0; line <= m.base.Len(); line++ {
		r := region{ours: diff.Span{Start: line + a.shift}, theirs: diff.Span{Start: line + b.shift}}
		same := a.reaches(line) && b.reaches(line) && a.hunks[0].Old == b.hunks[0].Old &&
			bytes.Equal(m.ours.Bytes(a.hunks[0].New), m.theirs.Bytes(b.hunks[0].New))
		for a.reaches(line) || b.reaches(line) {
			if a.reaches(line) {
				r.changed |= byUs
				line = max(line, a.take())
			} else {
				r.changed |= byThem
				line = max(line, b.take())
			}
		}
		if r.changed != 0 && !same {
			r.ours.End, r.theirs.End = line+a.shift, line+b.shift
			regions = append(regions, r)
		}
	}
	return regions, nil
}

// narrow cuts each conflict down to the lines in which the two sides differ, which may be none.
func (m *lineMerger) narrow(wide []region) (regions []region, _ error) {
	add := func(r region) {
		last := len(regions) - 1
		if last >= 0 && regions[last].changed&r.changed == byBoth && r.ours.Start-regions[last].ours.End <= maxGapLines {
			regions[last].ours.End, regions[last].theirs.End = r.ours.End, r.theirs.End
		} else {
			regions = append(regions, r)
		}
	}
	within := func(outer, s diff.Span) diff.Span {
		return diff.Span{Start: outer.Start + s.Start, End: outer.Start + s.End}
	}
	for _, r := range wide {
		if r.changed != byBoth || r.ours.Len() == 0 || r.theirs.Len() == 0 {
			add(r)
			continue
		}
		hunks, err := m.Histogram(m.ours.Part(r.ours), m.theirs.Part(r.theirs))
		if err != nil {
			return nil, err
		}
		if len(hunks) == 0 {
			add(region{byUs, r.ours, r.theirs})
		}
		for _, h := range hunks {
			add(region{byBoth, within(r.ours, h.Old), within(r.theirs, h.New)})
		}
	}
	return regions, nil
}

// newline returns the ending for our last line: CRLF if the base has it, and neither side has LF before the region.
func (m *lineMerger) newline(r region) string {
	ends := func(t diff.Text, before int, ending string) bool {
		return t.Len() > 0 && bytes.HasSuffix(t.Line(max(before-1, 0)), []byte(ending))
	}
	hasLF := func(t diff.Text, before int) bool { return ends(t, before, "\n") && !ends(t, before, "\r\n") }
	if ends(m.base, 0, "\r\n") && !hasLF(m.ours, r.ours.Start) && !hasLF(m.theirs, r.theirs.Start) {
		return "\r\n"
	}
	return "\n"
}
