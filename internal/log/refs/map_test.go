package refs

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// flush returns the bytes of the table that m writes, and m's next base.
func flush(t fataler, m *Map) ([]byte, []*Table) {
	t.Helper()
	var buf bytes.Buffer
	keep, err := m.Flush(&buf)
	must(t, err)
	table, err := OpenTable(buf.Bytes())
	must(t, err)
	return buf.Bytes(), append(m.tables[:keep:keep], table)
}

func checkpoint(t fataler, m *Map) *Map {
	t.Helper()
	_, tables := flush(t, m)
	return NewMap(tables...)
}

func scan(m *Map, prefix, after string) (refs []Ref, err error) {
	for ref, err := range m.Scan(prefix, after) {
		if err != nil {
			return refs, err
		}
		refs = append(refs, ref)
	}
	return refs, nil
}

func makeRef(name string, n int) Ref {
	ref := Ref{Ref: git.Ref{Name: name, ID: hashtest.ID(1, byte(n), byte(n>>8), byte(n>>16))}, Version: uint64(n), Written: 1_800_000_000 + int64(n)}
	if n%20 == 0 {
		ref.Peeled = hashtest.ID(2, byte(n))
	}
	return ref
}

// A twin is the naive Map.
type twin map[string]Ref

func (w twin) scan(prefix, after string) (refs []Ref) {
	for name, ref := range w {
		if strings.HasPrefix(name, prefix) && name > after {
			refs = append(refs, ref)
		}
	}
	slices.SortFunc(refs, func(a, b Ref) int { return strings.Compare(a.Name, b.Name) })
	return refs
}

func (w twin) conflicts(name string) (others []string) {
	for other := range w {
		if strings.HasPrefix(name, other+"/") || strings.HasPrefix(other, name+"/") {
			others = append(others, other)
		}
	}
	return others
}

// Names are short and alike, so that they collide and are prefixes of each
// other. Some are long enough to need wide varints and a block to themselves.
var anyName = rapid.Custom(func(t *rapid.T) string {
	parts := []string{"a", "b", "/", "1", "10", "\xff", strings.Repeat("x", 200), strings.Repeat("y", 700)}
	return strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 1, 4).Draw(t, "parts"), "")
})

// A model drives a Map and its twin through the same history.
type model struct {
	m    *Map
	want twin
	seq  uint64
	// pending is a flush that was made at pendingSeq and not yet adopted.
	pending    []*Table
	pendingSeq uint64
	// frozen was cloned from, and must still hold frozenWant.
	frozen     *Map
	frozenWant twin
}

func (s *model) write(name string, remove bool) {
	s.seq++
	if remove {
		s.m.Delete(name, s.seq)
		delete(s.want, name)
		return
	}
	s.want[name] = makeRef(name, int(s.seq))
	s.m.Set(s.want[name], s.seq)
}

func (s *model) Write(t *rapid.T) { s.write(anyName.Draw(t, "name"), rapid.Bool().Draw(t, "remove")) }

func (s *model) WriteMany(t *rapid.T) {
	prefix, remove := rapid.SampledFrom([]string{"a", "a/", "b"}).Draw(t, "prefix"), rapid.Bool().Draw(t, "remove")
	step := rapid.IntRange(1, 3).Draw(t, "step")
	for i := range rapid.SampledFrom([]int{20, 50, 100, 200, smallTableEntries + 1}).Draw(t, "count") {
		s.write(fmt.Sprint(prefix, i*step), remove)
	}
}

func (s *model) Flush(t *rapid.T) {
	_, s.pending = flush(t, s.m)
	s.pendingSeq = s.seq
}

func (s *model) Rebase(*rapid.T) { s.m = s.m.Rebase(s.pending, s.pendingSeq) }

func (s *model) Checkpoint(t *rapid.T) {
	s.Flush(t)
	s.Rebase(t)
	if n := s.m.Changes(); n != 0 {
		t.Fatalf("%d changes are left", n)
	}
}

// Stack makes the overlay a table as it is, which gives many layers cheaply.
func (s *model) Stack(t *rapid.T) {
	var buf bytes.Buffer
	out := newTableWriter(&buf)
	overlay := overlayCursor{iter: s.m.overlay.Iter()}
	for e, _ := overlay.seek(""); e != nil; e, _ = overlay.next() {
		must(t, out.add(e.name, e.value))
	}
	must(t, out.finish())
	table, err := OpenTable(buf.Bytes())
	must(t, err)
	s.pending, s.pendingSeq = append(slices.Clone(s.m.tables), table), s.seq
	s.Rebase(t)
}

func (s *model) Clone(*rapid.T) { s.frozen, s.frozenWant, s.m = s.m, maps.Clone(s.want), s.m.Clone() }

func (s *model) Scan(t *rapid.T) {
	maybe := rapid.OneOf(rapid.Just(""), anyName)
	prefix, after := maybe.Draw(t, "prefix"), maybe.Draw(t, "after")
	if got, err := scan(s.m, prefix, after); err != nil || !slices.Equal(got, s.want.scan(prefix, after)) {
		t.Fatalf("got %d refs and %v, want %d", len(got), err, len(s.want.scan(prefix, after)))
	}
}

func (s *model) Conflict(t *rapid.T) {
	name := anyName.Draw(t, "name")
	cleared := anyName.Draw(t, "cleared")
	if len(s.want.conflicts(cleared)) > 0 {
		cleared = ""
	}
	other, err := s.m.Conflict(name, cleared)
	want := s.want.conflicts(name)
	if err != nil || ((other != "" || len(want) > 0) && !slices.Contains(want, other)) {
		t.Fatalf("got %q and %v, want one of %q", other, err, want)
	}
}

func (s *model) Check(t *rapid.T) { agree(t, s.m, s.want, anyName.Draw(t, "name")) }

func agree(t fataler, m *Map, want twin, name string) {
	if ref, ok, err := m.Get(name); err != nil || ref != want[name] || ok != (want[name] != Ref{}) {
		t.Fatalf("Get(%q) = %v, %v, %v; want %v", name, ref, ok, err, want[name])
	}
}

func agreeWholly(t fataler, m *Map, want twin) {
	t.Helper()
	if got, err := scan(m, "", ""); err != nil || !slices.Equal(got, want.scan("", "")) {
		t.Fatalf("scan gave %d refs and %v, want %d", len(got), err, len(want))
	}
	for name := range want {
		agree(t, m, want, name)
	}
}

func TestMapAgreesWithTwin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &model{m: NewMap(), want: twin{}, frozen: NewMap()}
		t.Repeat(rapid.StateMachineActions(s))
		agreeWholly(t, s.m, s.want)
		agreeWholly(t, s.frozen, s.frozenWant)
	})
}

func TestCloneWhileOthersReadAndClone(t *testing.T) {
	var readers sync.WaitGroup
	m := NewMap()
	for i := range 300 {
		m = m.Clone()
		m.Set(makeRef(fmt.Sprint("refs/heads/", i), i), uint64(i))
		published := m
		readers.Go(func() {
			published.Clone().Delete("refs/heads/0", 0)
			refs, err := scan(published, "", "")
			if _, ok, _ := published.Get("refs/heads/0"); !ok || err != nil || len(refs) != i+1 {
				t.Errorf("clone %d has %d refs, error %v, first ref %v", i, len(refs), err, ok)
			}
		})
	}
	readers.Wait()
}
