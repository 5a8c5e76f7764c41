package land

import (
	"bytes"
	"cmp"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

const (
	// maxScanBytes bounds what a scan reads, to a few seconds' work. Each object counts for scanObjectBytes more than it has.
	maxScanBytes    = 4 << 30
	scanObjectBytes = 8 << 10
	// A folder or a commit takes parsingFactor times as long as a file of its size.
	parsingFactor = 4
	// maxTracedFiles bounds the traces that one merge gives.
	maxTracedFiles = 8
	// An excerpt has from minContextLines to maxContextLines on each side of a changed line.
	minContextLines, maxContextLines = 3, 48
	maxExcerptBytes                  = 64 << 10
)

// A scan reads many objects, and keeps none. Its merges have a draft's bounds.
type scan struct {
	*draft
	scannedBytes int64
}

// A trace is a file that a revert would change. A tree that has it has not had all the change taken out.
type trace struct {
	path []string
	// entries has the folders on the path, and the file, as they were last found. One that was absent is zero.
	entries []entry
	// excerpt, unless nil, is some of the file's lines that the revert would not leave. Any version with them will do.
	excerpt []byte
}

type entry struct {
	mode git.Mode
	id   git.ID
}

func entryOf(e git.TreeEntry) entry { return entry{e.Mode, e.ID} }

// as returns the id, or zero if the entry is of another type.
func (e entry) as(kind git.Type) git.ID {
	if e.id.IsZero() || e.mode.Type() != kind {
		return git.ID{}
	}
	return e.id
}

// read returns nothing for the zero id.
func (s *scan) read(id git.ID) ([]byte, error) {
	if o, ok := s.inMemory(id); ok || id.IsZero() {
		return o.body, nil
	}
	o, err := s.all.Get(id)
	if err != nil {
		return nil, err
	} else if o.Size > maxDraftBytes {
		return nil, errTooLarge
	}
	if err := cmp.Or(cost.Of(s.ctx).Reserve(draftPurpose, 2*o.Size), cost.Check(s.ctx)); err != nil {
		return nil, err
	}
	body, err := s.all.Body(o)
	s.scannedBytes += scanObjectBytes + int64(len(body))
	if o.Type != git.TypeBlob {
		s.scannedBytes += (parsingFactor - 1) * int64(len(body))
	}
	if s.scannedBytes > maxScanBytes {
		return nil, errTooLarge
	}
	return body, err
}

func (s *scan) links(commit git.ID) (tree git.ID, parents []git.ID, _ error) {
	body, err := s.read(commit)
	if err != nil {
		return tree, nil, err
	}
	c, err := git.ParseCommit(body)
	return c.Tree, c.Parents, err
}

// tracesOf appends those of a revert's change of a folder, which is at the end of a trace.
func (s *scan) tracesOf(traces []trace, revert treeChange, folder *trace) ([]trace, error) {
	before, errBefore := s.read(revert[0])
	after, err := s.read(revert[1])
	if err := cmp.Or(errBefore, err); err != nil {
		return nil, err
	}
	folder = cmp.Or(folder, new(trace))
	err = git.CompareTrees(s.hash, before, after, func(old, new git.TreeEntry) (err error) {
		if len(traces) >= maxTracedFiles {
			return nil
		}
		with, without := entryOf(old), entryOf(new)
		t := trace{
			path:    append(slices.Clip(folder.path), cmp.Or(string(old.Name), string(new.Name))),
			entries: slices.Concat(folder.entries, []entry{with}),
		}
		if inside := (treeChange{with.as(git.TypeTree), without.as(git.TypeTree)}); inside != (treeChange{}) {
			traces, err = s.tracesOf(traces, inside, &t)
			return err
		}
		t.excerpt, err = s.excerptOf(with.as(git.TypeBlob), without.as(git.TypeBlob))
		traces = append(traces, t)
		return err
	})
	return traces, err
}

// excerptOf returns the lines of a file around its first difference from another, or nil if the other has those too.
func (s *scan) excerptOf(file, other git.ID) ([]byte, error) {
	for _, id := range []git.ID{file, other} {
		if id.IsZero() {
			return nil, nil
		} else if size, err := s.Size(id); err != nil || size > maxDraftBytes/4 { // No draft could merge it.
			return nil, err
		}
	}
	with, errWith := s.read(file)
	without, err := s.read(other)
	if err := cmp.Or(errWith, err); err != nil {
		return nil, err
	}
	start := 0
	for start < min(len(with), len(without)) && with[start] == without[start] {
		start++
	}
	end := start
	for lines := 0; lines <= maxContextLines && end-start <= maxExcerptBytes; lines++ {
		start = max(0, bytes.LastIndexByte(with[:start], '\n'))
		line, _, _ := bytes.Cut(with[end:], []byte("\n"))
		end = min(len(with), end+len(line)+1)
		if lines >= minContextLines && end-start <= maxExcerptBytes && !bytes.Contains(without, with[start:end]) {
			return bytes.Clone(with[start:end]), nil
		}
	}
	return nil, nil
}

// finds reports whether a tree has a trace, and if so remembers how.
func (s *scan) finds(t *trace, tree git.ID) (bool, error) {
	var found []entry
	for depth, name := range t.path {
		e, err := s.child(tree, name)
		if err != nil {
			return false, err
		}
		if found = append(found, e); e == t.entries[depth] {
			copy(t.entries, found)
			return true, nil
		}
		tree = e.as(git.TypeTree)
	}
	if t.excerpt == nil {
		return false, nil
	}
	content, err := s.read(found[len(found)-1].as(git.TypeBlob))
	if err != nil || !bytes.Contains(content, t.excerpt) {
		return false, err
	}
	t.entries = found
	return true, nil
}

func (s *scan) child(tree git.ID, name string) (entry, error) {
	body, err := s.read(tree)
	it := git.IterTree(s.hash, body)
	for err == nil && it.Next() {
		if string(it.Entry.Name) == name {
			return entryOf(it.Entry), nil
		}
	}
	return entry{}, cmp.Or(err, it.Err())
}
