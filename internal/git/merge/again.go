package merge

import (
	"bytes"
	"errors"
	"strings"
)

// A change that is merged a second time usually changes nothing. But among lines that repeat, such as blank ones,
// the two diffs can put it in different places, and then the merge is clean and makes it twice.

// checkNotMadeTwice returns errUnclean if a merge makes a change again that ours has taken before, and has had ever since.
func (m *merger) checkNotMadeTwice(path string, base, ours, theirs, merged []byte) error {
	// The past is costly to ask, so first the texts must look like a repeat.
	change := tallyOf(base, theirs)
	have := change.countIn(ours)
	if !change.isAllIn(have) && !change.doublesANewLine(have, change.countIn(merged)) {
		return nil
	}
	texts, err := m.past.Texts(path, false)
	if texts == nil {
		return err
	}
	var before, landed []byte
	// Only steps back are counted in left, since an equal line that another has added is not the change's.
	var last, left map[string]int
	seen, reverted := 0, false
	for text, err := range texts {
		switch seen++; {
		case errors.Is(err, ErrRewritten):
			return nil
		case errors.Is(err, ErrUntraced):
			return errUnclean
		case err != nil:
			return err
		case seen == 1:
			before = text
		case seen == 2, bytes.Equal(text, landed):
			landed, reverted = text, false
			change = tallyOf(before, text)
			last, left = change.countIn(text), change.countIn(text)
		default:
			next := change.countIn(text)
			for line, n := range change {
				if step := next[line] - last[line]; step*(n.after-n.before) < 0 {
					left[line] += step
				}
			}
			last, reverted = next, !change.isAllIn(left) && !change.hasANewLineIn(left)
		}
	}
	if reverted {
		return nil
	}
	return errUnclean
}

// A tally has the lines whose number a change has changed.
type tally map[string]struct{ before, after int }

func tallyOf(before, after []byte) tally {
	t := tally{}
	for line := range strings.Lines(string(before)) {
		n := t[line]
		n.before++
		t[line] = n
	}
	for line := range strings.Lines(string(after)) {
		n := t[line]
		n.after++
		t[line] = n
	}
	for line, n := range t {
		if n.before == n.after {
			delete(t, line)
		}
	}
	return t
}

// countIn returns how often a text has each of those lines.
func (t tally) countIn(text []byte) map[string]int {
	counts := map[string]int{}
	for line := range bytes.Lines(text) {
		if _, changed := t[string(line)]; changed {
			counts[string(line)]++
		}
	}
	return counts
}

// isAllIn is false for a change that only moves lines, of which their numbers say nothing.
func (t tally) isAllIn(counts map[string]int) bool {
	for line, n := range t {
		if (counts[line]-n.after)*(n.after-n.before) < 0 {
			return false
		}
	}
	return len(t) > 0
}

func (t tally) hasANewLineIn(counts map[string]int) bool {
	for line, n := range counts {
		if t[line].before == 0 && n > 0 {
			return true
		}
	}
	return false
}

func (t tally) doublesANewLine(ours, merged map[string]int) bool {
	for line, n := range ours {
		if t[line].before == 0 && merged[line] > n {
			return true
		}
	}
	return false
}
