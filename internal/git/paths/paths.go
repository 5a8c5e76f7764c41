// Package paths answers for the history of one file what each commit did to it, so that
// no tree is read, and most commits are not. Start at [Filters.Skip].
//
// A file of filters has a row for each of some commits: its first parent, and each
// path, folders included, at which the two differ. A commit's row follows from its id
// alone, so no file is ever out of date. It can only lack commits.
package paths

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
)

// The sections of a file. Rows are in the order of chains of first parents, so a walk reads on.
const (
	sectionParents = iota // the row of each first parent plus one, or 0 if the file lacks it
	sectionEnds           // a 0, and then where each row's changes end
	sectionChanges        // twice the number of a path, plus 1 if the second parent has the same there
	// Each of these is followed by its index: the first four bytes of each item and its number, in order.
	sectionCommits
	_
	sectionPaths
	_
	sections
)

// indexBytes is the length of a row of an index.
const indexBytes = 8

var le = binary.LittleEndian

// A Hash stands for a path, as an id does for an object.
type Hash [20]byte

// everyPath is the number of the root's Hash, which is zero. It stands for changes too many to list.
const everyPath = 0

// HashOf returns the hash of the path that has the given names.
func HashOf(names []string) (h Hash) {
	for _, name := range names {
		h = h.child(name)
	}
	return h
}

func (h Hash) child(name string) Hash {
	sum := sha256.Sum256(append(h[:], name...))
	return Hash(sum[:])
}

// id lets paths share the tables of commits.
func (h Hash) id() git.ID { return git.SHA1.ID(h[:]) }

// Same reports whether two versions of a path are one, for its history. The zero entry is none.
func Same(a, b git.TreeEntry) bool { return a.ID == b.ID && a.Mode.Canonical() == b.Mode.Canonical() }

// A File is one goroutine's view of a file of filters. Once it has met damage, it has no commits.
type File struct {
	r *checked.Reader
	// number is that of path, which was asked for last, or -1.
	path   Hash
	number int
}

// Open takes repair and isAsPut as [checked.Open] does.
func Open(data []byte, repair func() bool, isAsPut checked.Check) *File {
	return &File{r: checked.Open(data, sections, repair, isAsPut)}
}

func (f *File) len(section int) int { return f.r.Len(section+1) / indexBytes }

func (f *File) item(section, i int) git.ID {
	h, _ := git.HashOfSize(f.r.Len(section) / max(f.len(section), 1))
	return h.ID(f.r.Item(section, i, h.Size()))
}

func (f *File) parent(row int) int { return f.r.Number(sectionParents, row) - 1 }

func (f *File) changes(row int) []byte {
	return f.r.Bytes(sectionChanges, f.r.Number(sectionEnds, row), f.r.Number(sectionEnds, row+1))
}

func prefixOf(id git.ID) uint32 { return binary.BigEndian.Uint32(id.Head()[:]) }

// find returns the number of a commit or path, or -1. Each block that it reads is copied and checked. So it
// starts where an even spread would put the id, and takes steps that double until it has passed that.
func (f *File) find(section int, id git.ID) int {
	index, low, high := section+1, 0, f.len(section)
	for i, step := int(uint64(prefixOf(id))*uint64(high)>>32), 16; low < high; step *= 2 {
		order, number := cmp.Compare(prefixOf(id), uint32(f.r.Number(index, 2*i))), f.r.Number(index, 2*i+1)
		if order == 0 {
			order = id.Compare(f.item(section, number))
		}
		switch {
		case f.r.Err != nil:
			return -1
		case order == 0:
			return number
		case order < 0:
			high = i
			i = max(i-step, (low+high)/2)
		default:
			low = i + 1
			i = min(i+step, (low+high)/2)
		}
	}
	return -1
}

// A Verdict says how a commit compares with its parents at a path.
type Verdict int

const (
	// Unknown means that the filter cannot tell.
	Unknown Verdict = iota
	// Differs means from the first parent, and from the second if there is one.
	Differs
	// SameAsSecond implies that it differs from the first.
	SameAsSecond
	sameAsFirst
)

func (f *File) verdict(row, path int) Verdict {
	for changes := f.changes(row); len(changes) > 0; changes = changes[4:] {
		switch change := int(le.Uint32(changes)); change / 2 {
		case everyPath:
			return Unknown
		case path:
			return Differs + Verdict(change%2)
		}
	}
	return sameAsFirst
}

// Filters are the files of one repository.
type Filters []*File

// find returns nil if no file has the commit.
func (files Filters) find(id git.ID) (_ *File, row int) {
	for _, f := range files {
		if row := f.find(sectionCommits, id); row >= 0 {
			return f, row
		}
	}
	return nil, 0
}

// Skip goes from a commit down its first parents, for as long as each is known to have
// the same as its first parent at a path. It returns the commit at which it stopped, and what it knows of that.
func (files Filters) Skip(ctx context.Context, id git.ID, path Hash) (git.ID, Verdict, error) {
	const rowsPerTurn = 1 << 12
	f, row := files.find(id)
	if f == nil || path == (Hash{}) {
		return id, Unknown, nil
	}
	if f.path != path {
		f.path = path
		f.number = f.find(sectionPaths, path.id())
	}
	verdict := f.verdict(row, f.number)
	for steps := 1; verdict == sameAsFirst && f.parent(row) >= 0 && f.r.Err == nil; steps++ {
		row = f.parent(row)
		verdict = f.verdict(row, f.number)
		if steps%rowsPerTurn == 0 {
			if err := cost.Check(ctx); err != nil {
				return id, Unknown, err
			}
		}
	}
	reached := f.item(sectionCommits, row)
	switch {
	case f.r.Err != nil:
		return id, Unknown, nil
	case verdict == sameAsFirst:
		return reached, Unknown, nil
	}
	return reached, verdict, nil
}
