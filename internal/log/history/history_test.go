package history

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

const branch = "refs/heads/main"

// story returns a log in which the push at position n gives the branch the value
// {n}. Positions 1 to 3 and 4 to 6 are in segments, and 7 and 8 in none yet.
func story(t *testing.T) (s *wal.State, fetch wal.ReadFile, fetched *atomic.Int64) {
	s = wal.NewState("acme/app")
	stored := map[string][]byte{}
	for n := range byte(8) {
		push := &wal.Push{Updates: []wal.Update{{Name: branch, Old: hashtest.ID(n), New: hashtest.ID(n + 1)}}}
		if v, err := s.Apply(&wal.Entry{Format: wal.NewestFormat, ID: wal.EntryID{Nonce: wal.NewNonce()}, Since: s.Position, Push: push}); err != nil || v.Code != wal.Accepted {
			t.Fatal(v, err)
		}
		if len(s.Events()) == 3 {
			key := s.Repo.NewKey(0, wal.KindHistory)
			stored[key] = wal.EncodeEvents(s.Events())
			segment := wal.Segment{Link: bucket.NewLink(key, stored[key]), First: s.Position - 2, Last: s.Position}
			s.Rebase(&wal.Manifest{Position: s.Position, History: append(s.History, segment)}, flush(t, s.Refs))
		}
	}
	fetched = new(atomic.Int64)
	return s, func(_ context.Context, link bucket.Link) ([]byte, error) {
		fetched.Add(1)
		return stored[link.Key], nil
	}, fetched
}

// flush returns the one table that has all of a few refs.
func flush(t *testing.T, m *refs.Map) []*refs.Table {
	var data bytes.Buffer
	if _, err := m.Flush(&data); err != nil {
		t.Fatal(err)
	}
	table, err := refs.OpenTable(data.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return []*refs.Table{table}
}

func expect(t *testing.T, events iter.Seq2[wal.Event, error], want ...wal.Position) {
	t.Helper()
	var got []wal.Position
	for event, err := range events {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, event.Position)
	}
	if !slices.Equal(got, want) {
		t.Errorf("got positions %v, want %v", got, want)
	}
}

func TestEventsAreReadInBothDirections(t *testing.T) {
	s, fetch, fetched := story(t)
	expect(t, After(t.Context(), s, fetch, 6), 7, 8)
	if fetched.Load() != 0 {
		t.Error("a segment was read for nothing")
	}
	expect(t, After(t.Context(), s, fetch, 0), 1, 2, 3, 4, 5, 6, 7, 8)
	expect(t, After(t.Context(), s, fetch, 4), 5, 6, 7, 8)
	expect(t, After(t.Context(), s, fetch, 8))
	expect(t, Select(t.Context(), s, fetch, Query{Through: 4, Backward: true}), 4, 3, 2, 1)
	s.Expired = 2
	expect(t, Select(t.Context(), s, fetch, Query{After: Oldest(s), Through: 99, Backward: true}), 8, 7, 6, 5, 4, 3)
}

func TestEveryRetainedPositionIsRebuiltAndRooted(t *testing.T) {
	s, fetch, _ := story(t)
	s.Expired = 2
	if _, err := Undo(t.Context(), s, fetch, 1); !errors.Is(err, ErrExpired) {
		t.Errorf("an expired position gave %v", err)
	}
	for at := Oldest(s); at < s.Position; at++ {
		if values, err := Undo(t.Context(), s, fetch, at); err != nil || values[branch] != (hashtest.ID(byte(at))) {
			t.Errorf("at %d: %v, %v", at, values, err)
		}
	}
	roots := maps.Collect(Roots(t.Context(), s, fetch, Oldest(s)))
	for n := range byte(10) {
		if _, rooted := roots[hashtest.ID(n)]; rooted != (2 <= n && n <= 8) {
			t.Errorf("value %d is rooted: %v", n, rooted)
		}
	}
}

func TestPositionOfADeletedRepositoryNamesTheWayBack(t *testing.T) {
	s, fetch, _ := story(t)
	for _, e := range []wal.Entry{{Delete: &wal.Delete{}}, {Create: &wal.Create{}}} {
		e.ID.Nonce, e.Since = wal.NewNonce(), s.Position
		e.Format = wal.NewestFormat
		if v, err := s.Apply(&e); err != nil || v.Code != wal.Accepted {
			t.Fatal(v, err)
		}
	}
	const advice = "kedge repo undelete acme/app --deletion 9 --as"
	if _, err := Undo(t.Context(), s, fetch, 8); !errors.Is(err, ErrExpired) || !strings.Contains(err.Error(), advice) {
		t.Errorf("got %v; want the advice %q", err, advice)
	}
}

// A segmentsOnly meter has memory for nothing but the segment that is being read.
type segmentsOnly struct{ cost.Free }

var errNoMemory = errors.New("no memory")

func (segmentsOnly) Reserve(purpose string, bytes int64) error {
	if purpose != segmentPurpose && bytes > int64(len(branch)+hashtest.Hash.Size()) {
		return errNoMemory
	}
	return nil
}

func TestUndoneRefsAreChargedToTheRequest(t *testing.T) {
	s, fetch, _ := story(t)
	if _, err := Undo(cost.With(t.Context(), segmentsOnly{}), s, fetch, 1); !errors.Is(err, errNoMemory) {
		t.Errorf("got %v", err)
	}
}

func TestUndoKeepsNoRefThatCameAndWent(t *testing.T) {
	s, fetch, _ := story(t)
	at, value := s.Position, hashtest.ID(1)
	for _, u := range []wal.Update{
		{Name: "refs/heads/gone", New: value}, {Name: "refs/heads/gone", Old: value},
		{Name: "refs/heads/back", New: value}, {Name: "refs/heads/back", Old: value}, {Name: "refs/heads/back", New: value},
	} {
		e := wal.Entry{Format: wal.NewestFormat, ID: wal.EntryID{Nonce: wal.NewNonce()}, Since: s.Position, Generation: s.Generation, Push: &wal.Push{Updates: []wal.Update{u}}}
		if v, err := s.Apply(&e); err != nil || v.Code != wal.Accepted {
			t.Fatal(v, err)
		}
	}
	if values, err := Undo(t.Context(), s, fetch, at); err != nil || !maps.Equal(values, map[string]git.ID{"refs/heads/back": {}}) {
		t.Errorf("got %v, %v", values, err)
	}
}
