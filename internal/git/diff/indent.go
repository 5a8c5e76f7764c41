package diff

import "cmp"

// Where a change can slide, git diff puts its two edges where blank lines and indents suggest
// that a block of code begins. The bounds and penalties are Git's.
const (
	blank     = -1
	maxIndent = 200
	maxBlanks = 20
	maxSlide  = 100

	atStartPenalty    = 1
	atEndPenalty      = 21
	blankAbovePenalty = -30
	blankBelowPenalty = -24
	deeperPenalty     = 60
)

// The penalties of an edge at which the indent changes, with no blank line there and with some.
var (
	tight  = steps{in: -4, outAndIn: 24, out: 23}
	spaced = steps{in: 10, outAndIn: 17, out: 17}
)

type steps struct{ in, outAndIn, out int }

// indents tells the column at which each line of a text begins, or blank. Few are ever asked for.
type indents struct {
	Text
	// known has each answer so far, plus 2.
	known []uint8
}

func indentsOf(t Text) *indents { return &indents{t, make([]uint8, t.Len())} }

func (s *indents) at(i int) int {
	if s.known[i] == 0 {
		s.known[i] = uint8(indentOf(s.Line(i)) + 2)
	}
	return int(s.known[i]) - 2
}

func indentOf(line []byte) (column int16) {
	for _, char := range line {
		switch char {
		case ' ':
			column++
		case '\t':
			column += 8 - column%8
		case '\r', '\n':
		default:
			return column
		}
		if column >= maxIndent {
			return maxIndent
		}
	}
	return blank
}

// bestStart returns where a group should start, from top down to where it is.
func (s *indents) bestStart(top int, group Span) (best int) {
	if top == group.Start {
		return top
	}
	first := max(top, group.Start-group.Len()-1, group.Start-maxSlide)
	var bestIndent, bestPenalty int
	for start := first; start <= group.Start; start++ {
		indent, penalty := s.edge(start)
		endIndent, endPenalty := s.edge(start + group.Len())
		indent += endIndent
		penalty += endPenalty
		if start == first || deeperPenalty*cmp.Compare(indent, bestIndent)+penalty <= bestPenalty {
			best, bestIndent, bestPenalty = start, indent, penalty
		}
	}
	return best
}

// nearest goes from a line to the first that is not blank, and returns its indent and the lines passed.
func (s *indents) nearest(i, direction int) (indent, blanks int) {
	for ; 0 <= i && i < s.Len(); i += direction {
		if s.at(i) != blank {
			return s.at(i), blanks
		}
		blanks++
		if blanks == maxBlanks {
			return 0, blanks
		}
	}
	return blank, blanks
}

// edge judges an edge just above a line.
func (s *indents) edge(i int) (indent, penalty int) {
	above, blanksAbove := s.nearest(i-1, -1)
	next, blanksBelow := s.nearest(i+1, 1)
	if i < s.Len() && s.at(i) != blank {
		indent, blanksBelow = s.at(i), 0
	} else {
		indent, blanksBelow = next, blanksBelow+1
	}
	penalty = blankAbovePenalty*blanksAbove + blankBelowPenalty*blanksBelow
	if i == 0 {
		penalty += atStartPenalty
	}
	if i == s.Len() {
		penalty += atEndPenalty
	}
	step := tight
	if blanksAbove+blanksBelow > 0 {
		step = spaced
	}
	switch {
	case indent == blank || above == blank || indent == above:
	case indent > above:
		penalty += step.in
	case next > indent:
		penalty += step.outAndIn
	default:
		penalty += step.out
	}
	return indent, penalty
}
