package merge

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/git/diff"
)

// A union never conflicts, so three texts cannot show that a change is being taken again. Nor can they tell a
// corrected line from a reverted one in whose place another has been added. The file's history can.

// A Past knows whether ours has taken their changes before.
type Past interface {
	// Texts yields the file before ours last took them, after that, and after each change since. It is nil if ours never has.
	// Unless the search is thorough, it need not look behind the merge base.
	Texts(path string, thorough bool) (iter.Seq2[[]byte, error], error)
}

// A [Past] yields these in place of a text.
var (
	ErrRewritten = errors.New("the changes were taken into a history that has been replaced")
	ErrUntraced  = errors.New("the file's history cannot be followed")
)

// checkNoRepeat returns errUnclean if a union repeats a change that has not been reverted.
func (m *merger) checkNoRepeat(path string, united bool, doubled map[string]bool) error {
	if !united && len(doubled) == 0 {
		return nil
	}
	texts, err := m.past.Texts(path, len(doubled) > 0)
	if texts == nil {
		return err
	}
	if len(doubled) > 0 { // The line may have come back in many ways, and a conflict is the lesser fault.
		return errUnclean
	}
	t := &trace{Differ: m.differ, removed: map[string]bool{}}
	repeats, err := t.repeats(texts)
	switch {
	case errors.Is(err, ErrRewritten):
	case errors.Is(err, ErrUntraced), errors.Is(err, diff.ErrTooLarge):
		repeats = true
	case err != nil:
		return err
	}
	if repeats {
		return errUnclean
	}
	return nil
}

// An origin says what a line has to do with the change.
type origin uint8

const (
	unrelated origin = iota
	ofChange
	correction
)

// A trace follows the lines of a change through the later texts of a file.
type trace struct {
	*diff.Differ
	// origins has that of each line of text, which is the latest so far.
	text    []byte
	origins []origin
	// removed has the lines that the change took away. To put one back corrects nothing.
	removed map[string]bool
}

func (t *trace) repeats(texts iter.Seq2[[]byte, error]) (bool, error) {
	var change [][]byte
	for text, err := range texts {
		if len(text) > 0 && !bytes.HasSuffix(text, []byte("\n")) { // Or to add a line would also change the one before.
			text = append(slices.Clip(text), '\n')
		}
		if err == nil {
			err = t.advance(text, len(change) == 1)
		}
		if err != nil {
			return false, err
		}
		if len(change) < 2 {
			change = append(change, text)
		}
	}
	if !slices.Contains(t.origins, correction) {
		return false, nil
	}
	anew, err := t.appliesAnew(change[0], change[1])
	return !anew, err
}

// advance goes on to the next text. Lines that take the place of the change's are corrections, unless those have only moved.
func (t *trace) advance(text []byte, isTheChange bool) error {
	texts, err := t.Split(t.text, text)
	if err != nil {
		return err
	}
	old, next := texts[0], texts[1]
	hunks, err := t.Myers(old, next)
	if err != nil {
		return err
	}
	left, came := map[string]origin{}, map[string]bool{}
	for _, h := range hunks {
		for i, line := range linesIn(old, h.Old) {
			left[line] = max(left[line], t.origins[i])
			if isTheChange {
				t.removed[line] = true
			}
		}
		for _, line := range linesIn(next, h.New) {
			came[line] = true
		}
	}
	origins, done := make([]origin, 0, next.Len()), 0
	for _, h := range hunks {
		replaces := false
		for i, line := range linesIn(old, h.Old) {
			replaces = replaces || (t.origins[i] != unrelated && !came[line])
		}
		origins = append(origins, t.origins[done:h.Old.Start]...)[:h.New.End]
		done = h.Old.End
		for i, line := range linesIn(next, h.New) {
			switch was, moved := left[line]; {
			case isTheChange:
				origins[i] = ofChange
			case moved:
				origins[i] = was
			case replaces && !t.removed[line]:
				origins[i] = correction
			}
		}
	}
	origins = append(origins, t.origins[done:]...)
	t.text, t.origins = text, origins
	return nil
}

// appliesAnew reports whether some of the change's lines have gone, and all of it applies as it would to a file that is no union.
func (t *trace) appliesAnew(before, after []byte) (bool, error) {
	texts, err := t.Split(before, t.text, after)
	if err != nil {
		return false, err
	}
	lines := lineMerger{Differ: t.Differ, base: texts[0], ours: texts[1], theirs: texts[2]}
	merged, err := lines.merge(true)
	if err != nil || lines.united {
		return false, err
	}
	gone := false
	for _, n := range countLines(before, t.text, after, merged) {
		if n.merged-n.ours != n.theirs-n.base {
			return false, nil
		}
		gone = gone || (n.theirs > n.base && n.ours <= n.base)
	}
	return gone, nil
}

func trimmed(line []byte) string { return string(bytes.TrimSpace(line)) }

// linesIn yields those that are not blank, trimmed, with their numbers.
func linesIn(t diff.Text, s diff.Span) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i := s.Start; i < s.End; i++ {
			if line := trimmed(t.Line(i)); line != "" && !yield(i, line) {
				return
			}
		}
	}
}

// A lineCount is how often each text of a merge has a line.
type lineCount struct{ base, ours, theirs, merged int }

// countLines counts those that they have, but for blank ones.
func countLines(base, ours, theirs, merged []byte) map[string]*lineCount {
	counts := make(map[string]*lineCount)
	for line := range bytes.Lines(theirs) {
		if line := trimmed(line); line != "" {
			counts[line] = cmp.Or(counts[line], new(lineCount))
			counts[line].theirs++
		}
	}
	count := func(text []byte, add func(*lineCount)) {
		for line := range bytes.Lines(text) {
			if n := counts[string(bytes.TrimSpace(line))]; n != nil {
				add(n)
			}
		}
	}
	count(base, func(n *lineCount) { n.base++ })
	count(ours, func(n *lineCount) { n.ours++ })
	count(merged, func(n *lineCount) { n.merged++ })
	return counts
}

// doubledLines returns those that they added or moved, that we have already, and that a merge adds once more.
func doubledLines(base, ours, theirs, merged []byte) map[string]bool {
	doubled := make(map[string]bool)
	for line, n := range countLines(base, ours, theirs, merged) {
		if weHaveIt := n.ours > n.base || n.ours >= n.theirs; weHaveIt && n.merged > n.ours {
			doubled[line] = true
		}
	}
	return doubled
}
