// Package diff compares texts by line, and chooses the hunks that Git does. Start at [Differ].
//
// Many sets of hunks turn one text into another. The choice decides a patch's counts, and whether
// two changes touch in a merge, so no library's diff will do.
package diff

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// MaxSteps bounds the lines that one Differ compares, since a diff is quadratic at worst.
	MaxSteps    = 1 << 27
	strideSteps = 1 << 16
	// lineBytes is the memory that comparing takes for each line of each text.
	lineBytes = 100
)

var (
	// ErrTooLarge means that a Differ has used up its steps.
	ErrTooLarge = errors.New("the texts take too long to compare")
	// ErrAmbiguous means that versions of Git choose different hunks: newer ones compare a hunk again once it has slid.
	ErrAmbiguous = errors.New("versions of Git compare these texts differently")
)

// A Span is the lines from Start up to End, counted from 0.
type Span struct{ Start, End int }

func (s Span) Len() int { return s.End - s.Start }

// A Hunk replaces old lines with new ones. An unchanged line lies between any two.
type Hunk struct{ Old, New Span }

func (h Hunk) before(inner Hunk) Hunk {
	return Hunk{Span{h.Old.Start, inner.Old.Start}, Span{h.New.Start, inner.New.Start}}
}

func (h Hunk) after(inner Hunk) Hunk {
	return Hunk{Span{inner.Old.End, h.Old.End}, Span{inner.New.End, h.New.End}}
}

// A Text is a file as numbers, which are equal for equal lines.
type Text struct {
	content []byte
	lines   []int32
	// offsets has the start of each line, and the end of the last.
	offsets []int32
}

// Len returns the number of lines.
func (t Text) Len() int { return len(t.lines) }

// Bytes returns some lines, with their newlines.
func (t Text) Bytes(s Span) []byte { return t.content[t.offsets[s.Start]:t.offsets[s.End]] }

// Line returns one line, with its newline if it has one.
func (t Text) Line(i int) []byte { return t.Bytes(Span{i, i + 1}) }

// Part returns some lines as a text of their own.
func (t Text) Part(s Span) Text {
	return Text{t.content, t.lines[s.Start:s.End], t.offsets[s.Start : s.End+1]}
}

// A Differ compares texts for one request, within one bound on its work. It must be closed.
type Differ struct {
	ctx context.Context
	// Steps is the work done so far.
	Steps   int
	numbers map[string]int32
	// numberedBytes is the memory of numbers, and last the text that was numbered last.
	numberedBytes int
	last          Text
	// counts is room to count each number in two texts. It is all zero between uses.
	counts [2][]int32
}

// New returns a Differ whose work and memory are charged to a request.
func New(ctx context.Context) *Differ { return &Differ{ctx: ctx} }

const purpose = "diff"

// Close gives back the memory.
func (d *Differ) Close() { cost.Of(d.ctx).Release(purpose) }

// Myers returns the hunks that git diff shows.
func (d *Differ) Myers(old, new Text) ([]Hunk, error) {
	return d.hunks(old, new, d.markMyers, indentsOf(old), indentsOf(new))
}

// Histogram returns the hunks that git merge works with.
func (d *Differ) Histogram(old, new Text) ([]Hunk, error) {
	return d.hunks(old, new, d.markHistogram, nil, nil)
}

func (d *Differ) hunks(old, new Text, mark func(old, new marks) error, oldShape, newShape *indents) (hunks []Hunk, err error) {
	removed := marks{lines: old.lines, changed: make([]bool, old.Len())}
	added := marks{lines: new.lines, changed: make([]bool, new.Len())}
	if err := mark(removed, added); err != nil {
		return nil, err
	}
	if err := d.settle(&removed, &added, oldShape); err != nil {
		return nil, err
	}
	if err := d.settle(&added, &removed, newShape); err != nil {
		return nil, err
	}
	for more := removed.rewind() && added.rewind(); more; more = removed.nextChange(&added) {
		if removed.at.Len()+added.at.Len() > 0 {
			hunks = append(hunks, Hunk{removed.at, added.at})
		}
	}
	return hunks, nil
}

// tally counts lines by number, and returns the function that clears the counts.
func tally(counts, lines []int32) (reset func()) {
	for _, line := range lines {
		counts[line]++
	}
	return func() {
		for _, line := range lines {
			counts[line] = 0
		}
	}
}

func (d *Differ) step(lines int) error {
	before := d.Steps
	d.Steps += lines
	switch {
	case d.Steps > MaxSteps:
		return ErrTooLarge
	case d.Steps/strideSteps != before/strideSteps:
		return cost.Check(d.ctx)
	}
	return nil
}
