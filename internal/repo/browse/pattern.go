package browse

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	maxPatternBytes = 1000
	// A match takes time in proportion to the line's length times the pattern's instructions.
	maxPatternInstructions = 2000
	// A line that would take over maxUnbrokenSteps is matched through a reader, which can be stopped.
	maxUnbrokenSteps = 1 << 20
	// maxClues bounds the strings that a file is scanned for.
	maxClues = 16
)

// A Pattern is a regular expression that is matched against single lines.
//
// Go's matcher takes linear time, but is 50 times slower than a scan for a string. So it
// is shown only the lines that have a clue: one of some strings, of which every match has one.
type Pattern struct {
	expression   *regexp.Regexp
	instructions int
	memoryBytes  int64
	// clues is nil if there are none. If folded, they are looked for in lower case.
	clues  [][]byte
	folded bool
}

// ParsePattern reads an expression in RE2's syntax. Its errors are fit to show to a client.
func ParsePattern(text string, fixed, ignoreCase bool) (*Pattern, error) {
	if text == "" || len(text) > maxPatternBytes || strings.Contains(text, "\n") {
		return nil, fmt.Errorf("a pattern is one line of 1 to %d bytes", maxPatternBytes)
	}
	if fixed {
		text = regexp.QuoteMeta(text)
	}
	if ignoreCase {
		text = "(?i)" + text
	}
	tree, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	p := &Pattern{instructions: sizeOf(tree)}
	if p.instructions > maxPatternInstructions {
		return nil, errors.New("the pattern repeats too much")
	}
	p.memoryBytes = 256<<10 + int64(p.instructions)*256
	for _, clue := range p.cluesOf(tree) {
		p.clues = append(p.clues, []byte(clue))
	}
	if p.folded {
		for i, clue := range p.clues {
			p.clues[i] = lower(clue)
		}
	}
	p.expression, err = regexp.Compile(text)
	return p, err
}

// sizeOf returns about the number of instructions that an expression compiles to.
func sizeOf(e *syntax.Regexp) int {
	size := 1
	if e.Op == syntax.OpLiteral {
		size = len(e.Rune)
	}
	for _, sub := range e.Sub {
		size += sizeOf(sub) * max(e.Min, e.Max, 1)
	}
	return min(size, maxPatternInstructions+1)
}

// cluesOf returns strings of which each match of e contains one, or nil if it knows none.
func (p *Pattern) cluesOf(e *syntax.Regexp) (clues []string) {
	switch e.Op {
	case syntax.OpLiteral:
		folds := e.Flags&syntax.FoldCase != 0
		p.folded = p.folded || folds
		// U+FFFD matches any bad byte, and only ASCII is put in lower case, where k and s have other forms.
		parts := strings.FieldsFunc(string(e.Rune), func(c rune) bool {
			return c == utf8.RuneError || (folds && (c >= utf8.RuneSelf || strings.ContainsRune("kKsS", c)))
		})
		if len(parts) > 0 {
			return []string{slices.MaxFunc(parts, func(a, b string) int { return cmp.Compare(len(a), len(b)) })}
		}
	case syntax.OpCapture, syntax.OpPlus:
		return p.cluesOf(e.Sub[0])
	case syntax.OpConcat:
		for _, sub := range e.Sub {
			if other := p.cluesOf(sub); shortest(other) > shortest(clues) {
				clues = other
			}
		}
	case syntax.OpAlternate:
		for _, sub := range e.Sub {
			other := p.cluesOf(sub)
			if other == nil || len(clues)+len(other) > maxClues {
				return nil
			}
			clues = append(clues, other...)
		}
	default:
	}
	return clues
}

func shortest(clues []string) (length int) {
	for _, clue := range clues {
		length = min(cmp.Or(length, len(clue)), len(clue))
	}
	return length
}

// lower returns a copy with ASCII letters in lower case, and so of the same length.
func lower(text []byte) []byte {
	copied := make([]byte, len(text))
	for i, c := range text {
		if c-'A' < 26 {
			c += 'a' - 'A'
		}
		copied[i] = c
	}
	return copied
}

// A span is the bytes of a line, without its newline.
type span struct{ start, end int }

// lines yields the lines that match.
func (p *Pattern) lines(ctx context.Context, content []byte) iter.Seq2[span, error] {
	return func(yield func(span, error) bool) {
		scanned := content
		if p.folded && p.clues != nil {
			scanned = lower(content)
		}
		// ahead has where each clue next occurs, or -1 before it has been looked for.
		ahead := slices.Repeat([]int{-1}, len(p.clues))
		steps := 0
		for from := 0; from < len(content); {
			at := p.nextClue(scanned, from, ahead)
			if at == len(content) {
				return
			}
			line := span{from + bytes.LastIndexByte(content[from:at], '\n') + 1, at + indexOrEnd(content[at:], []byte("\n"))}
			from = line.end + 1
			matches, err := p.match(ctx, content[line.start:line.end], &steps)
			if (matches || err != nil) && !yield(line, err) {
				return
			}
		}
	}
}

func (p *Pattern) nextClue(scanned []byte, from int, ahead []int) int {
	if p.clues == nil {
		return from
	}
	for i, clue := range p.clues {
		if ahead[i] < from {
			ahead[i] = from + indexOrEnd(scanned[from:], clue)
		}
	}
	return slices.Min(ahead)
}

func indexOrEnd(text, part []byte) int {
	if i := bytes.Index(text, part); i >= 0 {
		return i
	}
	return len(text)
}

// match adds its work to steps, and lets others take their turns whenever that has grown large.
func (p *Pattern) match(ctx context.Context, line []byte, steps *int) (bool, error) {
	work := (len(line) + 1) * p.instructions
	if work > maxUnbrokenSteps {
		r := &runes{ctx: ctx, rest: line, stride: maxUnbrokenSteps / p.instructions}
		matches := p.expression.MatchReader(r)
		return matches, r.err
	}
	*steps += work
	if *steps < maxUnbrokenSteps {
		return p.expression.Match(line), nil
	}
	*steps = 0
	return p.expression.Match(line), cost.Check(ctx)
}

// runes reads a long line, with a check after each stride.
type runes struct {
	ctx          context.Context
	rest         []byte
	stride, read int
	err          error
}

func (r *runes) ReadRune() (c rune, size int, err error) {
	r.read++
	if r.read%r.stride == 0 && r.err == nil {
		r.err = cost.Check(r.ctx)
	}
	if r.err != nil || len(r.rest) == 0 {
		return 0, 0, cmp.Or(r.err, io.EOF)
	}
	c, size = utf8.DecodeRune(r.rest)
	r.rest = r.rest[size:]
	return c, size, nil
}
