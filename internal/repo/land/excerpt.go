package land

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
)

const (
	// maxContextBytes bounds what one line of context adds to an excerpt.
	maxContextBytes = 256
	// An excerpt is tried against testedHunks at each of its ends. To hide another, all the lines up to that would have to repeat.
	testedHunks = 4
)

// An excerpt is one hunk of a changed file, and enough around it to tell whether a version has that hunk.
type excerpt struct {
	text []byte
	// These say that the text must begin the file, and end it.
	isFirst, isLast bool
}

// indexIn returns the first place from an offset on at which a file has the excerpt, or -1.
func (e excerpt) indexIn(file []byte, from int) int {
	switch {
	case e.isFirst && from == 0 && bytes.HasPrefix(file, e.text) && (!e.isLast || len(file) == len(e.text)):
		return 0
	case e.isFirst:
	case e.isLast && bytes.HasSuffix(file[from:], e.text):
		return len(file) - len(e.text)
	case !e.isLast:
		if i := bytes.Index(file[from:], e.text); i >= 0 {
			return from + i
		}
	}
	return -1
}

// hasExcerpts looks for each after the one before, so that hunks which are alike do not stand for each other.
func hasExcerpts(file []byte, excerpts []excerpt) bool {
	from := 0
	for _, e := range excerpts {
		i := e.indexIn(file, from)
		if i < 0 {
			return false
		}
		from = i + len(e.text)
	}
	return true
}

// excerptsOf returns those of all the hunks by which a file differs from another, or nil if only a merge can tell.
func (s *scan) excerptsOf(file, other git.ID) ([]excerpt, error) {
	if file == other {
		return []excerpt{}, nil
	}
	for _, id := range []git.ID{file, other} {
		if size, err := s.Size(id); err != nil || size > maxDraftBytes/4 { // No draft could merge it.
			return nil, err
		}
	}
	with, errWith := s.read(file)
	without, err := s.read(other)
	if err := cmp.Or(errWith, err); err != nil {
		return nil, err
	}
	defer s.differ.Close()
	texts, err := s.differ.Split(with, without)
	var hunks []diff.Hunk
	if err == nil {
		hunks, err = s.differ.Myers(texts[0], texts[1])
	}
	if errors.Is(err, diff.ErrTooLarge) || errors.Is(err, diff.ErrAmbiguous) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	edits := make([]hunkAt, len(hunks))
	for i, h := range hunks {
		start := len(texts[0].Bytes(diff.Span{End: h.Old.Start}))
		edits[i] = hunkAt{start, start + len(texts[0].Bytes(h.Old)), texts[1].Bytes(h.New)}
	}
	return s.excerptsAt(with, edits)
}

// A hunkAt is some bytes of a file, and what a revert would put there.
type hunkAt struct {
	start, end int
	reverted   []byte
}

// excerptsAt gives hunks whose contexts would overlap one excerpt.
func (s *scan) excerptsAt(file []byte, hunks []hunkAt) (excerpts []excerpt, _ error) {
	for from := 0; len(hunks) > 0; {
		start, end, taken := hunks[0].start, hunks[0].end, 1
		var e excerpt
		for lines := 1; ; lines *= 2 {
			for range lines {
				start = max(from, lineBefore(file, start))
				end = lineAfter(file, end)
			}
			for ; taken < len(hunks) && lineBefore(file, hunks[taken].start) < end; taken++ {
				end = max(end, lineAfter(file, hunks[taken].end))
			}
			limit := len(file)
			if taken < len(hunks) {
				limit = hunks[taken].start
			}
			e = excerpt{text: file[start:end], isFirst: hunks[0].start == 0, isLast: hunks[taken-1].end == len(file)}
			if err := cmp.Or(s.spend(2*(limit-from)*min(taken+1, 2*testedHunks)), cost.Check(s.ctx)); err != nil {
				return nil, err
			}
			if e.indexIn(file[:limit], from) == start && e.tells(file[:limit], from, hunks[:taken]) {
				break
			} else if start == from && end == len(file) {
				return nil, nil // The lines only repeat.
			}
		}
		if err := s.use(int64(len(e.text))); err != nil {
			return nil, err
		}
		e.text = bytes.Clone(e.text)
		excerpts, from, hunks = append(excerpts, e), end, hunks[taken:]
	}
	return excerpts, nil
}

// tells reports whether a file lacks the excerpt, from an offset on, once any one of its hunks is undone.
func (e excerpt) tells(file []byte, from int, hunks []hunkAt) bool {
	for i, h := range hunks {
		if min(i, len(hunks)-1-i) < testedHunks && e.indexIn(slices.Concat(file[from:h.start], h.reverted, file[h.end:]), 0) >= 0 {
			return false
		}
	}
	return true
}

// lineBefore returns the start of the line before an offset, and lineAfter the end of the line after it.
func lineBefore(file []byte, at int) int {
	floor := max(0, at-maxContextBytes)
	return floor + 1 + bytes.LastIndexByte(file[floor:max(floor, at-1)], '\n')
}

func lineAfter(file []byte, at int) int {
	rest := file[at:min(len(file), at+maxContextBytes)]
	if i := bytes.IndexByte(rest, '\n'); i >= 0 {
		return at + i + 1
	}
	return at + len(rest)
}
