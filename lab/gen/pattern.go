package gen

import (
	"bytes"
	"fmt"
	"slices"

	"kedge.dev/kedge/lab/wire"
)

// Agents imitate the newest maxPatterns commits, but not those that changed more
// than maxPatternFiles or added more than maxPatternBytes. The load has its own
// share of large pushes.
const (
	maxPatterns     = 5_000
	maxPatternFiles = 300
	maxPatternBytes = 512 << 10
)

// A pattern is what one commit did, for an agent to do likewise.
type pattern struct {
	changes []change
	message []byte
}

type action uint8

const (
	modify action = iota
	create
	remove
	rename
)

// A change is what a commit did to one file.
type change struct {
	action action
	path   string
	// Text is a new file, or what a delta could not copy from the old version.
	text []byte
	// The file changed in so many places, and grew by so many bytes.
	places, growth int
}

// samplePatterns describes the newest commits of the default branch, other than
// merges. It returns at least one pattern.
func (x *index) samplePatterns() []pattern {
	var patterns []pattern
	for _, o := range slices.Backward(x.objects[:x.mainline[len(x.mainline)-1].objects]) {
		if len(patterns) == maxPatterns {
			break
		}
		if c := x.commits[o.id]; c != nil && c.Parent != nil && c.merged == nil {
			if p, ok := x.patternOf(c); ok {
				patterns = append(patterns, p)
			}
		}
	}
	if patterns == nil {
		return []pattern{{changes: []change{{places: 1}}, message: []byte("Change a line\n")}}
	}
	return patterns
}

func (x *index) patternOf(c *Commit) (p pattern, ok bool) {
	type file struct {
		path     string
		was, now wire.ID
	}
	var files []file
	removed, created := map[wire.ID]bool{}, map[wire.ID]bool{}
	x.diffFiles("", c.Parent.tree, c.tree, func(path string, was, now wire.TreeEntry) {
		files = append(files, file{path, was.ID, now.ID})
		if now.Mode == nil {
			removed[was.ID] = true
		} else if was.Mode == nil {
			created[now.ID] = true
		}
	})
	if len(files) == 0 || len(files) > maxPatternFiles {
		return p, false
	}
	size := 0
	for _, f := range files {
		next := change{path: f.path}
		switch isNew, isGone := f.was == (wire.ID{}), f.now == (wire.ID{}); {
		case isGone && created[f.was]:
			continue // It is the other half of a rename.
		case isGone:
			next.action = remove
		case isNew && removed[f.now]:
			next.action = rename
		case isNew:
			next.action, next.text = create, x.body(f.now)
		case isBulk(f.path) && len(x.body(f.now)) > maxPatternBytes:
			return p, false // A search for its delta would take a fifth of a second to say the same.
		default:
			next.describe(x.body(f.was), x.body(f.now))
		}
		size += len(next.text)
		if size > maxPatternBytes {
			return p, false
		}
		p.changes = append(p.changes, next)
	}
	header, _ := wire.ParseHeader(x.body(c.ID)) // It was parsed for the index.
	p.message = bytes.ToValidUTF8(bytes.ReplaceAll(header.Message, []byte{0}, nil), nil)
	return p, true
}

func isBulk(path string) bool {
	_, err := fmt.Sscanf(path, bulkPath, new(int))
	return err == nil
}

func (c *change) describe(before, after []byte) {
	c.growth = len(after) - len(before)
	for text := range wire.Inserts(before, wire.SearchDelta(nil, before, after)) {
		c.text, c.places = append(c.text, text...), c.places+1
	}
	c.places = max(c.places, 1)
}
