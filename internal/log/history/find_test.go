package history

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// A storedHistory has an event at each position.
type storedHistory struct {
	state     *wal.State
	events    []wal.Event
	values    map[string]git.ID
	random    *rand.Rand
	files     map[string][]byte
	readBytes atomic.Int64
}

func newStoredHistory(seed uint64) *storedHistory {
	return &storedHistory{
		state: wal.NewState("acme/web"), values: map[string]git.ID{}, random: rand.New(rand.NewPCG(seed, 0)), files: map[string][]byte{},
	}
}

func (h *storedHistory) fetch(_ context.Context, link bucket.Link) ([]byte, error) {
	h.readBytes.Add(link.Size)
	data := h.files[link.Key][link.Offset:][:link.Size]
	return data, link.Check(data)
}

func (h *storedHistory) write(_ wal.Kind, data []byte) (bucket.Link, error) {
	key := fmt.Sprint(len(h.files))
	h.files[key] = data
	return bucket.NewLink(key, data), nil
}

// someRef is the default branch often enough for it to fill several pages.
func (h *storedHistory) someRef() string {
	if h.random.IntN(5) == 0 {
		return branch
	}
	return fmt.Sprintf("refs/heads/agent/%d/%d", h.random.IntN(30), h.random.IntN(100))
}

func (h *storedHistory) newEvents(count int) []wal.Event {
	for range count {
		h.state.Position++
		name := h.someRef()
		u := wal.Update{Name: name, Old: h.values[name], New: hashtest.ID(byte(h.random.IntN(9))), Forced: h.random.IntN(9) == 0}
		h.values[name] = u.New
		e := wal.Event{Position: h.state.Position, Updates: []wal.Update{u}}
		switch h.random.IntN(2000) {
		case 0:
			e.Kind = wal.EventRestore
		case 1, 2, 3:
			e.Landed = []wal.Landed{{Source: hashtest.ID(99)}}
		}
		h.events = append(h.events, e)
	}
	return h.events[len(h.events)-count:]
}

// add stores new events, with those of the last segments.
func (h *storedHistory) add(t testing.TB, count, absorbed int) {
	keep := len(h.state.History) - absorbed
	segment, err := Write(t.Context(), h.state, h.fetch, h.state.History[keep:], h.newEvents(count), h.write)
	if err != nil {
		t.Fatal(err)
	}
	h.state.History = append(h.state.History[:keep], segment)
}

// mixedHistory has segments that are plain, indexed, of format 4, and made of others.
func mixedHistory(t *testing.T) *storedHistory {
	h := newStoredHistory(1)
	for _, step := range [][2]int{{10, 0}, {10, 1}, {3000, 0}, {5, 0}, {2000, 3}, {20, 0}} {
		h.add(t, step[0], step[1])
	}
	events := h.newEvents(2000)
	link, _ := h.write(wal.KindHistory, wal.EncodeEvents(events))
	h.state.History = append(h.state.History, wal.Segment{Link: link, First: events[0].Position, Last: h.state.Position})
	h.add(t, 25_000, 0)
	h.add(t, 700, 0)
	return h
}

func collect(t testing.TB, events iter.Seq2[wal.Event, error]) (all []wal.Event) {
	for e, err := range events {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, e)
	}
	return all
}

func (h *storedHistory) filter(wants func(wal.Event, wal.Update) bool) (events []wal.Event) {
	for _, e := range h.events {
		if wants(e, e.Updates[0]) {
			events = append(events, e)
		}
	}
	return events
}

func TestSelectGivesWhatAScanWould(t *testing.T) {
	h := mixedHistory(t)
	patterns := []string{"", "*", branch, "refs/heads/agent/1*", "refs/heads/agent/7/*", "refs/heads/agent/7/7", "refs/heads/a", "refs/tags/*"}
	for i, pattern := range slices.Repeat(patterns, 2) {
		q := Query{Through: h.state.Position, Backward: i >= len(patterns)}
		if i%3 != 0 {
			q.After = wal.Position(h.random.IntN(8000))
			q.Through -= wal.Position(h.random.IntN(24_000))
		}
		if n := len(pattern) - 1; n >= 0 && pattern[n] == '*' {
			q.Refs = NamesIn(Under(pattern[:n]))
		} else if n >= 0 {
			q.Refs = NamesIn(Exactly(pattern))
		}
		want := h.filter(func(e wal.Event, u wal.Update) bool {
			named := pattern == "" || wal.Matches(pattern, u.Name) || e.Kind != wal.EventPush
			return named && q.After < e.Position && e.Position <= q.Through
		})
		if q.Backward {
			slices.Reverse(want)
		}
		if got := collect(t, Select(t.Context(), h.state, h.fetch, q)); !reflect.DeepEqual(got, want) {
			t.Errorf("%q, %+v: got %d events, want %d", pattern, q, len(got), len(want))
		}
	}
}

func TestFindGivesTheEventsThatHaveADeparture(t *testing.T) {
	h := mixedHistory(t)
	h.state.Expired = 300
	for _, d := range []Departure{{branch, hashtest.ID(99)}, {branch, hashtest.ID(3)}, {"refs/heads/agent/7/7", git.ID{}}, {"refs/heads/agent/8/8", Rewritten}} {
		after := wal.Position(h.random.IntN(600))
		want := h.filter(func(e wal.Event, u wal.Update) bool {
			rewrites := u.Forced || u.New.IsZero()
			left := u.Old != u.New && (u.Old == d.From || (rewrites && d.From == Rewritten))
			return u.Name == d.Ref && e.Position > max(after, 300) && (left || (e.Landed != nil && e.Landed[0].Source == d.From))
		})
		if got := collect(t, Find(t.Context(), h.state, h.fetch, after, []Departure{d, {Ref: "refs/none"}})); len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%v: got %d events, want %d", d, len(got), len(want))
		}
	}
}

func TestStepsUndoEveryRef(t *testing.T) {
	h := mixedHistory(t)
	for _, at := range []wal.Position{0, 15, 4000, 6000, 20_000} {
		want, got := map[string]git.ID{}, map[string]git.ID{}
		for _, e := range slices.Backward(h.events[at:]) {
			if u := e.Updates[0]; u.Old != u.New {
				want[u.Name] = u.Old
			}
		}
		since, err := OpenSince(t.Context(), h.state, h.fetch, at)
		steps := 0
		for rest := NamesIn(Under("")); len(rest) > 0 && err == nil; steps++ {
			step := rest
			rest = nil
			if through := since.Step(step); through != "" {
				step, rest = step.Within(Range{End: Exactly(through).End}), step.Within(Range{First: Exactly(through).End})
			}
			err = since.Undo(step, func(c Change) error { got[c.Name] = c.From; return nil })
		}
		if err != nil || !maps.Equal(got, want) || (at == 0 && steps < 2) {
			t.Errorf("at %d: got %d refs in %d steps, want %d: %v", at, len(got), steps, len(want), err)
		}
	}
}

func TestOneRefCostsAFewPagesOfEachSegment(t *testing.T) {
	h := newStoredHistory(2)
	for range 3 {
		h.add(t, 10_000, 0)
	}
	const name = "refs/heads/agent/7/7"
	found := collect(t, Select(t.Context(), h.state, h.fetch, Query{Through: h.state.Position, Refs: NamesIn(Exactly(name))}))
	if most := int64(len(found)+3*3) * pageBytes; len(found) == 0 || h.readBytes.Load() > most {
		t.Errorf("read %d bytes for %d events; want at most %d", h.readBytes.Load(), len(found), most)
	}
}

func TestAbsorbingDropsExpiredEvents(t *testing.T) {
	h := newStoredHistory(3)
	h.add(t, 2000, 0)
	h.add(t, 2000, 0)
	h.state.Expired = 500
	h.add(t, 10, 2)
	if got := collect(t, Between(t.Context(), h.state, h.fetch, 0, h.state.Position)); !reflect.DeepEqual(got, h.events[500:]) || h.state.History[0].First != 501 {
		t.Errorf("got %d events, in a segment that begins at %d; want those after 500", len(got), h.state.History[0].First)
	}
}

func TestNamesAreTheUnionOfTheirRanges(t *testing.T) {
	names := NamesIn(Under("b"), Exactly("bb"), Range{"bz", "d"}, Exactly("a"), Range{"z", "y"}, Under("\xff")).Within(Range{First: "a\x00"})
	if want := (Names{{"b", "d"}, {"\xff", ""}}); !slices.Equal(names, want) {
		t.Errorf("got %q, want %q", names, want)
	}
}

func FuzzIndex(f *testing.F) {
	changes, _ := appendChanges(nil, []Change{{Name: branch, Position: 7, From: hashtest.ID(1), kind: moved}})
	f.Add(changes)
	f.Add(directory{events: []page{{key: positionKey(1), size: 9}}}.encode())
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = parseChanges(nil, data)
		d, _ := parseDirectory(data, 9)
		for _, p := range slices.Concat(d.events, d.changePages(NamesIn(Under("")))) {
			p.of(make([]byte, 9))
			p.link(bucket.Link{})
		}
	})
}

// Each event is written once and absorbed four times, as at 20,000 pushes a second.
func BenchmarkWrite(b *testing.B) {
	const rounds, each = 16, 8192
	for b.Loop() {
		h := newStoredHistory(4)
		for n := range uint(rounds) {
			h.add(b, each, bits.TrailingZeros(n+1))
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rounds*each), "ns/event")
}
