package browse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/git/diff"
)

const (
	// maxBlameBytes bounds the answer, which has no pages, since each would walk the history again.
	maxBlameBytes   = 16 << 20
	maxSubjectBytes = 256
)

var errBlameTooLarge = fmt.Errorf("the history of these lines is %w: ask for fewer, or clone", ErrTooLarge)

// A Blame says which commit last changed each of some lines.
type Blame struct {
	// Hunks are in the file's order, and Commits in that of their first hunks.
	Hunks   []BlamedHunk   `json:"hunks"`
	Commits []BlamedCommit `json:"commits"`
	// RenamesIncomplete says that a commit deleted too much to be sure that the file was new in it.
	RenamesIncomplete bool `json:"renames_incomplete,omitempty"`
}

// A BlamedHunk is lines that were together in the commit that wrote them too. Lines count from 1.
type BlamedHunk struct {
	Line  int    `json:"line"`
	Count int    `json:"count"`
	Text  string `json:"text"`

	Commit       git.ID `json:"commit"`
	OriginalPath string `json:"original_path"`
	OriginalLine int    `json:"original_line"`

	ExactText         []byte `json:"text_base64,omitzero"`
	ExactOriginalPath []byte `json:"original_path_base64,omitzero"`
}

// A BlamedCommit is a commit in brief.
type BlamedCommit struct {
	ID        git.ID `json:"id"`
	Author    Person `json:"author"`
	Committer Person `json:"committer"`
	Subject   string `json:"subject"`

	ExactSubject []byte `json:"subject_base64,omitzero"`
}

// BlameFile answers as git blame does with no options, and with no .mailmap.
func BlameFile(r *Repository, c Commit, path string, lines Lines) (Blame, error) {
	e, err := r.Entry(c.Tree, path)
	if err != nil {
		return Blame{}, err
	}
	content, err := r.Content(e, maxPatchedFileBytes)
	if err != nil {
		return Blame{}, err
	}
	count := 0
	for range bytes.Lines(content) {
		count++
	}
	if err := lines.check(count); err != nil {
		return Blame{}, err
	}
	wanted := diff.Span{Start: max(lines.First-1, 0), End: min(cmp.Or(lines.Last, count), count)}
	t := newTracer(r, c.Tree)
	defer t.close()
	err = t.trace(c.ID, version{path: cleanPath(path), Entry: e}, wanted)
	if errors.Is(err, diff.ErrTooLarge) {
		err = errBlameTooLarge
	}
	if err != nil {
		return Blame{}, err
	}
	blame, err := describeOrigins(r, t.found, content)
	blame.RenamesIncomplete = t.renamesIncomplete
	return blame, err
}

// joinOrigins sorts them, and joins those that follow one another in both versions.
func joinOrigins(origins []origin) []origin {
	slices.SortFunc(origins, func(a, b origin) int { return cmp.Compare(a.final, b.final) })
	joined := origins[:0]
	for _, o := range origins {
		if n := len(joined) - 1; n >= 0 && joined[n].commit == o.commit && joined[n].path == o.path && joined[n].End == o.Start {
			joined[n].End = o.End
		} else {
			joined = append(joined, o)
		}
	}
	return joined
}

func describeOrigins(r *Repository, origins []origin, content []byte) (Blame, error) {
	blame, described := Blame{Hunks: []BlamedHunk{}, Commits: []BlamedCommit{}}, make(map[git.ID]bool)
	var counter lineWindow
	for _, o := range joinOrigins(origins) {
		start := counter.pass(content, o.final)
		end := start + counter.pass(content[start:], o.final+o.Len())
		text := string(content[start:end])
		content = content[end:]
		blame.Hunks = append(blame.Hunks, BlamedHunk{o.final + 1, o.Len(), text, o.commit, o.path, o.Start + 1, charset.Exact(text), charset.Exact(o.path)})
		textBytes := len(text) + len(o.path)
		if !described[o.commit] {
			described[o.commit] = true
			c, err := r.commit(o.commit)
			if err != nil {
				return Blame{}, err
			}
			c.Message = strings.TrimLeft(c.Message, "\n")
			subject := clip([]byte(c.Subject()), maxSubjectBytes)
			blame.Commits = append(blame.Commits, BlamedCommit{c.ID, c.Author, c.Committer, subject, charset.Exact(subject)})
			textBytes += 2*itemBytes + Commit{Author: c.Author, Committer: c.Committer, Message: subject}.textBytes()
		}
		// A hunk is as large as two items, and each text may have an exact copy.
		if err := cmp.Or(r.keep(itemBytes+2*textBytes), cost.Check(r.ctx)); err != nil {
			return Blame{}, err
		}
		if r.keptBytes > maxBlameBytes {
			return Blame{}, errBlameTooLarge
		}
	}
	return blame, nil
}
