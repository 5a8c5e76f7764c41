package refs

import (
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/btree"
)

const (
	// overlayDegree keeps nodes small, since each write to a clone copies a
	// path of them.
	overlayDegree = 16
	// maxArenaBytes bounds the memory that one name kept from a scan can pin.
	maxArenaBytes = 4 << 10
)

// A Map is all the refs of a repository at one moment. Set and Delete need the
// Map to themselves. All else may run concurrently, and clones are independent.
type Map struct {
	tables  []*Table // oldest first
	overlay *btree.Map[string, *change]
	// cloning serializes copies of the overlay, which write to a field of the
	// original that lookups never read.
	cloning sync.Mutex
	// drops is nil but after [Map.Dropping].
	drops func(Row) bool
}

// A change is the latest write to one name. It is immutable.
type change struct {
	Ref
	// row is the stored value of a [Row], or nil.
	row     []byte
	deleted bool
	seq     uint64
}

// NewMap returns the refs in tables, which are given oldest first.
func NewMap(tables ...*Table) *Map {
	return &Map{tables: slices.Clone(tables), overlay: btree.NewMap[string, *change](overlayDegree)}
}

// Clone returns a copy of m, in constant time.
func (m *Map) Clone() *Map {
	m.cloning.Lock()
	defer m.cloning.Unlock()
	return &Map{tables: m.tables, overlay: m.overlay.Copy()}
}

// Set creates or replaces a ref. Seq places the change in time for Rebase.
func (m *Map) Set(ref Ref, seq uint64) {
	m.overlay.Set(ref.Name, &change{Ref: ref, seq: seq})
}

// Delete removes a ref, if there is one. Seq is as for Set.
func (m *Map) Delete(name string, seq uint64) {
	c := &change{deleted: true, seq: seq}
	c.Name = name
	m.overlay.Set(name, c)
}

// Changes returns how many names were written since the tables were.
func (m *Map) Changes() int { return m.overlay.Len() }

// Rebase returns a Map with the same refs as m, given tables that hold the
// outcome of every change up to and including seq.
func (m *Map) Rebase(tables []*Table, seq uint64) *Map {
	rebased := NewMap(tables...)
	m.overlay.Scan(func(name string, c *change) bool {
		if c.seq > seq {
			rebased.overlay.Load(name, c)
		}
		return true
	})
	return rebased
}

// Get returns the ref called name, if there is one.
func (m *Map) Get(name string) (Ref, bool, error) {
	if isRow(name) {
		return Ref{}, false, nil
	}
	if c, ok := m.overlay.Get(name); ok {
		return c.ref()
	}
	return lookup(m.tables, name)
}

func lookup(tables []*Table, name string) (Ref, bool, error) {
	for _, t := range slices.Backward(tables) {
		c, found, err := t.get(name)
		if err != nil {
			return Ref{}, false, err
		}
		if found {
			return c.ref()
		}
	}
	return Ref{}, false, nil
}

func (c *change) ref() (Ref, bool, error) {
	if c.deleted {
		return Ref{}, false, nil
	}
	return c.Ref, true, nil
}

// Scan yields, in order, the refs whose names start with prefix and sort after
// the name after. An error ends it. The names are the caller's to keep.
func (m *Map) Scan(prefix, after string) iter.Seq2[Ref, error] {
	if after != "" {
		after += "\x00"
	}
	return m.From(prefix, after)
}

// From is Scan for the names that do not sort before first.
func (m *Map) From(prefix, first string) iter.Seq2[Ref, error] {
	start := max(prefix, first, firstRef)
	return func(yield func(Ref, error) bool) {
		var names arena
		var ref Ref
		g, err := m.merge(m.tables, start)
		defer g.close()
		for ; err == nil; err = g.next() {
			e := g.current()
			if e == nil || len(e.name) < len(prefix) || string(e.name[:len(prefix)]) != prefix {
				return
			}
			if len(e.value) == 0 {
				continue
			}
			if !parseValue(&ref, e.value) {
				err = e.cursor.reject()
				break
			}
			ref.Name = names.copy(e.name)
			if !yield(ref, nil) {
				return
			}
		}
		yield(Ref{}, err)
	}
}

// Conflict returns a ref that Git could not store beside name, because one of
// the two would be a folder of the other, or "" if there is none. Cleared is
// empty, or a name that has no conflict. The folders that the two share are not looked up again.
func (m *Map) Conflict(name, cleared string) (other string, err error) {
	shared := 0
	for shared < min(len(name), len(cleared)) && name[shared] == cleared[shared] {
		shared++
	}
	for i := shared; i < len(name); i++ {
		if name[i] != '/' {
			continue
		}
		if ref, ok, err := m.Get(name[:i]); ok || err != nil {
			return ref.Name, err
		}
	}
	for ref, err := range m.Scan(name+"/", "") {
		return ref.Name, err
	}
	return "", nil
}

// An arena makes many strings from one allocation.
type arena struct{ text strings.Builder }

func (a *arena) copy(name []byte) string {
	if a.text.Cap()-a.text.Len() < len(name) {
		size := max(len(name), min(4*a.text.Cap(), maxArenaBytes))
		a.text.Reset()
		a.text.Grow(size)
	}
	start := a.text.Len()
	a.text.Write(name)
	return a.text.String()[start:]
}
