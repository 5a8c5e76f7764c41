package browse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// A page of a search ends once it has read maxSearchedBytes or maxSearchedFiles.
	maxSearchedBytes = 1 << 30
	maxSearchedFiles = 500_000
	// A file of over maxSearchedFileBytes is named, and not searched.
	maxSearchedFileBytes = 16 << 20
	// maxMatchBytes bounds what is returned of a line.
	maxMatchBytes = 1000
	// Files are searched in batches of searchBatchFiles, by up to maxSearchers goroutines.
	searchBatchFiles = 4096
	maxSearchers     = 8
	// searchCacheBytes keeps the bases of deltas, so that a search leaves the server's cache alone.
	searchCacheBytes = 16 << 20
)

// A Match is one line that a pattern matches.
type Match struct {
	Path string `json:"path"`
	// Line counts from 1. It is zero for a file whose lines are not shown.
	Line int    `json:"line"`
	Text string `json:"text"`
	// Omitted is "large" for such a file. It is "binary" for one that matches, has a zero byte, and is not the default branch's.
	Omitted string `json:"omitted,omitempty"`
}

// A GrepQuery selects a page of the matching lines of the text files under a folder.
type GrepQuery struct {
	Pattern *Pattern
	Tree    git.ID
	// Path is a folder or a file. The empty one is the whole tree.
	Path string
	// Files selects among those under Path.
	Files attributes.Pathspec
	// After is where the page before ended.
	After Place
	Limit int
}

// A Place is a line of a file. Line zero is after the last.
type Place struct {
	Path string
	Line int
}

// Grep returns a page of matches, in order of path and line, and where the next starts, if there may be one.
func (r *Repository) Grep(q GrepQuery) (page []Match, next Place, err error) {
	root, err := r.Entry(q.Tree, q.Path)
	if err != nil {
		return nil, next, err
	}
	const purpose = "search"
	defer cost.Of(r.ctx).Release(purpose)
	if err := cost.Of(r.ctx).Reserve(purpose, searchCacheBytes+q.Pattern.memoryBytes*maxSearchers); err != nil {
		return nil, next, err
	}
	trusted, err := trustedTree(r)
	if err != nil {
		return nil, next, err
	}
	s := &search{Repository: r, GrepQuery: q, trusted: trusted, blobs: r.Objects().Through(pack.NewCache(searchCacheBytes))}
	s.rules = diffRules{trusted: textRulesOf(r, trusted), before: textRulesOf(r, q.Tree)}
	path := cleanPath(q.Path)
	w := &walker{Repository: r, after: q.After.Path, resumes: q.After.Line > 0, files: q.Files, visit: s.add}
	if path == "" {
		err = w.trees("", git.ID{}, root.ID)
	} else {
		err = w.entries("", git.TreeEntry{}, git.TreeEntry{Mode: root.Mode, Name: []byte(path), ID: root.ID})
	}
	if err == nil {
		err = s.flush()
	}
	if errors.Is(err, errPageFull) {
		return s.page, s.reached, nil
	}
	return s.page, Place{}, err
}

// A search is one page being built.
type search struct {
	*Repository
	GrepQuery
	// Whoever made the tree cannot hide a file that the trusted one would show, by rules or by a zero byte.
	trusted git.ID
	rules   diffRules
	blobs   *pack.Set

	batch   []searched
	files   int
	page    []Match
	reached Place
	// These count what has been read and found, even beyond the page's end.
	readBytes, found, foundBytes atomic.Int64
}

type searched struct {
	path    string
	id      git.ID
	nature  nature
	done    bool
	matches []Match
}

// add takes a file into the batch. As in Git, links and submodules are not searched.
func (s *search) add(path string, _, e git.TreeEntry) error {
	nature, err := s.rules.natureOf(path, e.Mode)
	if err != nil || !isRegular(e.Mode) {
		return err
	}
	s.batch = append(s.batch, searched{path: path, id: e.ID, nature: nature})
	if len(s.batch) < searchBatchFiles {
		return nil
	}
	return s.flush()
}

func (s *search) hasEnough() bool {
	return s.found.Load() > int64(s.Limit) || s.foundBytes.Load() > maxPageBytes || s.readBytes.Load() > maxSearchedBytes ||
		s.files >= maxSearchedFiles
}

// flush searches the batch. Files are taken in order, so those that are done are the first ones.
func (s *search) flush() error {
	meter, searchers := cost.Of(s.ctx), min(maxSearchers, runtime.GOMAXPROCS(0), 1+len(s.batch)/64)
	meter.Widen(searchers)
	var group errgroup.Group
	var taken atomic.Int64
	for n := range searchers {
		group.Go(guard.Func(func() (err error) {
			purpose := fmt.Sprint("searcher ", n)
			defer meter.Release(purpose)
			for err == nil && !s.hasEnough() {
				i := int(taken.Add(1)) - 1
				if i >= len(s.batch) {
					break
				}
				err = s.file(&s.batch[i], purpose)
			}
			return err
		}))
	}
	err := group.Wait()
	meter.Widen(1)
	if err != nil {
		return err
	}
	for _, f := range s.batch {
		if isKnown, err := s.isTrustedBinary(f); err != nil {
			return err
		} else if isKnown {
			f.matches = nil
		}
		for _, m := range f.matches {
			if s.pageIsFull(len(s.page), s.Limit) {
				return errPageFull
			}
			s.page = append(s.page, m)
			s.reached = Place{m.Path, m.Line}
			if err := s.keep(len(m.Path) + len(m.Text)); err != nil {
				return err
			}
		}
		if !f.done {
			return errPageFull
		}
		s.reached = Place{Path: f.path}
	}
	s.files += len(s.batch)
	s.batch = s.batch[:0]
	return nil
}

// isTrustedBinary reports whether a file that is binary, and matches, is the same in the trusted tree.
func (s *search) isTrustedBinary(f searched) (bool, error) {
	if len(f.matches) == 0 || f.matches[0].Omitted != "binary" || s.trusted.IsZero() {
		return false, nil
	}
	e, err := s.Entry(s.trusted, f.path)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return e.ID == f.id, err
}

// file searches one file, until its end or until its own matches would fill a page.
func (s *search) file(f *searched, purpose string) error {
	selected, steps := s.Files.Selects(f.path)
	s.readBytes.Add(int64(steps))
	if !selected || f.nature.binary {
		f.done = true
		return cost.Check(s.ctx)
	}
	o, err := s.blobs.Get(f.id)
	if err != nil {
		return err
	}
	if o.Size > maxSearchedFileBytes {
		f.matches = []Match{{Path: f.path, Omitted: "large"}}
		f.done = true
		s.found.Add(1)
		return nil
	}
	if o.Size > pageStepBytes {
		// The file, a base, a delta, and a copy in lower case.
		if err := cost.Of(s.ctx).Reserve(purpose, 4*o.Size); err != nil {
			return err
		}
	}
	content, err := s.blobs.Body(o)
	s.readBytes.Add(o.Size)
	isBinary := f.nature.isBinary(content)
	if err != nil || (isBinary && s.Tree == s.trusted) {
		f.done = true
		return cmp.Or(err, cost.Check(s.ctx))
	}
	number, counted := 1, 0
	for line, err := range s.Pattern.lines(s.ctx, content) {
		if err != nil || len(f.matches) > s.Limit {
			return err
		}
		if isBinary {
			f.matches = []Match{{Path: f.path, Omitted: "binary"}}
			s.found.Add(1)
			break
		}
		number += bytes.Count(content[counted:line.start], []byte("\n"))
		counted = line.start
		if f.path != s.After.Path || number > s.After.Line {
			m := Match{Path: f.path, Line: number, Text: clip(content[line.start:line.end], maxMatchBytes)}
			f.matches = append(f.matches, m)
			s.found.Add(1)
			s.foundBytes.Add(int64(len(m.Path) + len(m.Text)))
		}
	}
	f.done = true
	return cost.Check(s.ctx)
}
