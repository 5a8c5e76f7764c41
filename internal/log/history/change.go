package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// A Change is a row of a segment's index: an event has named a ref.
type Change struct {
	// Name is empty for the row that stands for an event which concerns every ref.
	Name     string
	Position wal.Position
	// From is the ref's old value, or a source that was landed on it.
	From git.ID
	kind changeKind
}

// The kinds are stored, so their values are fixed.
type changeKind byte

const (
	unmoved changeKind = iota
	moved
	rewritten
	landed
	// hasFrom is added to a stored kind unless From is zero, and isWide too if From is of SHA-256.
	hasFrom = 4
	isWide  = 8
)

func (c Change) moves() bool { return c.kind == moved || c.kind == rewritten }

func changesOf(e wal.Event) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		if e.Kind.ConcernsAllRefs() && !yield(Change{Position: e.Position}) {
			return
		}
		for _, u := range e.Updates {
			c := Change{Name: u.Name, Position: e.Position, From: u.Old, kind: moved}
			if u.Old == u.New {
				c.kind = unmoved
			} else if u.Forced || u.New.IsZero() {
				c.kind = rewritten
			}
			if !yield(c) {
				return
			}
		}
		for _, w := range e.Waits {
			if !yield(Change{Name: w.Source, Position: e.Position}) || !yield(Change{Name: w.Branch, Position: e.Position}) {
				return
			}
		}
		for _, l := range e.Landed {
			if !l.Source.IsZero() && !yield(Change{Name: e.Updates[0].Name, Position: e.Position, From: l.Source, kind: landed}) {
				return
			}
		}
	}
}

func compareChanges(a, b Change) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Position, b.Position))
}

func mergeChanges(a, b []Change) []Change {
	if len(a) == 0 {
		return b
	}
	all := make([]Change, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compareChanges(a[0], b[0]) > 0 {
			a, b = b, a
		}
		all = append(all, a[0])
		a = a[1:]
	}
	return append(append(all, a...), b...)
}

// appendChanges appends one page, and returns the changes that are left. Each row has the length of the
// start that it shares with the name before, the rest of its name, its position, its kind and its From.
func appendChanges(data []byte, changes []Change) (_ []byte, rest []Change) {
	last := ""
	for start := len(data); len(changes) > 0 && len(data)-start < pageBytes; changes = changes[1:] {
		c, shared := changes[0], 0
		for shared < min(len(last), len(c.Name)) && last[shared] == c.Name[shared] {
			shared++
		}
		data = wal.AppendField(binary.AppendUvarint(data, uint64(shared)), []byte(c.Name[shared:]))
		data = binary.AppendUvarint(data, uint64(c.Position))
		switch {
		case c.From.IsZero():
			data = append(data, byte(c.kind))
		case c.From.Hash() == git.SHA1:
			data = append(append(data, byte(c.kind+hasFrom)), c.From.Bytes()...)
		default:
			data = append(append(data, byte(c.kind+hasFrom+isWide)), c.From.Bytes()...)
		}
		last = c.Name
	}
	return data, changes
}

// parseChanges appends those of a page.
func parseChanges(changes []Change, page []byte) ([]Change, error) {
	in, name := parser{rest: page}, ""
	for len(in.rest) > 0 {
		shared, suffix := in.number(), in.field()
		c, kind := Change{Position: wal.Position(in.number())}, in.number()
		if kind&hasFrom != 0 {
			hash := git.SHA1
			if kind&isWide != 0 {
				hash, kind = git.SHA256, kind-isWide
			}
			in.failed = c.From.UnmarshalBinary(in.take(uint64(hash.Size()))) != nil || in.failed
		}
		if in.failed || shared > uint64(len(name)) || kind >= 2*hasFrom {
			return nil, fmt.Errorf("%w: malformed page of changes", wal.ErrFormat)
		}
		name = name[:shared] + string(suffix)
		c.Name = name
		c.kind = changeKind(kind &^ hasFrom)
		changes = append(changes, c)
	}
	return changes, nil
}

// A Range is the names from First up to End, or with no End, all from First on.
type Range struct{ First, End string }

// Exactly returns the Range of one name.
func Exactly(name string) Range { return Range{name, name + "\x00"} }

// Under returns the Range of the names that start with a prefix.
func Under(prefix string) Range {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Range{prefix, string(end)}
}

func (r Range) endsBy(name string) bool { return r.End != "" && r.End <= name }

// Names is some ranges that are in order, and neither overlap nor are empty.
type Names []Range

// NamesIn returns the names that are in any of some ranges.
func NamesIn(ranges ...Range) (names Names) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return strings.Compare(a.First, b.First) }) {
		switch last := len(names) - 1; {
		case r.endsBy(r.First):
		case last < 0 || names[last].endsBy(r.First):
			names = append(names, r)
		case names[last].End != "" && !r.endsBy(names[last].End):
			names[last].End = r.End
		}
	}
	return names
}

// Within returns those of the names that are in a range.
func (n Names) Within(limit Range) Names {
	ranges := slices.Clone(n)
	for i := range ranges {
		ranges[i].First = max(ranges[i].First, limit.First)
		if limit.End != "" && !ranges[i].endsBy(limit.End) {
			ranges[i].End = limit.End
		}
	}
	return NamesIn(ranges...)
}

func (n Names) has(name string) bool {
	i := sort.Search(len(n), func(i int) bool { return !n[i].endsBy(name) })
	return i < len(n) && n[i].First <= name
}
