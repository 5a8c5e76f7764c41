package history_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

// A storedHistory has one event at each position, which moves a branch of its own.
type storedHistory struct {
	state     *wal.State
	files     map[string][]byte
	readBytes int64
}

func departureAt(p wal.Position) wal.Departure {
	return wal.Departure{Ref: fmt.Sprint("refs/heads/agent/", p), From: git.ID{1, byte(p)}}
}

func storeHistory(t testing.TB, segments, eventsEach int) *storedHistory {
	h := &storedHistory{state: wal.NewState("acme/web"), files: map[string][]byte{}}
	for range segments {
		events := make([]wal.Event, eventsEach)
		for i := range events {
			h.state.Position++
			d := departureAt(h.state.Position)
			events[i] = wal.Event{Position: h.state.Position, Updates: []wal.Update{{Name: d.Ref, Old: d.From, New: git.ID{2}}}}
		}
		segment, err := history.Write(events, func(_ wal.Kind, data []byte) (bucket.Link, error) {
			key := fmt.Sprint(len(h.files))
			h.files[key] = data
			return bucket.NewLink(key, data), nil
		})
		if err != nil {
			t.Fatal(err)
		}
		h.state.History = append(h.state.History, segment)
	}
	return h
}

func (h *storedHistory) find(t testing.TB, after wal.Position, wanted ...wal.Departure) (found []wal.Position) {
	read := func(_ context.Context, link bucket.Link) ([]byte, error) {
		h.readBytes += link.Size
		return slices.Clone(h.files[link.Key][link.Offset:][:link.Size]), nil
	}
	for event, err := range history.Find(t.Context(), h.state, read, after, wanted) {
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, event.Position)
	}
	return found
}

func TestFindReadsOnlyTheSegmentsThatHaveADeparture(t *testing.T) {
	for _, eventsEach := range []int{10, 1000} {
		h, last := storeHistory(t, 8, eventsEach), wal.Position(8*eventsEach)
		if got := h.find(t, 0, departureAt(5), departureAt(last)); !slices.Equal(got, []wal.Position{5, last}) {
			t.Errorf("found %v", got)
		}
		h.readBytes = 0
		if got := h.find(t, 0, wal.Departure{Ref: departureAt(5).Ref, From: git.ID{2}}); len(got) > 0 {
			t.Errorf("a value that the ref came to is found at %v", got)
		}
		if one := h.state.History[0].Link.Size; eventsEach > 10 && h.readBytes > one {
			t.Errorf("%d bytes were read to find nothing, and a segment has %d", h.readBytes, one)
		}
		h.state.Expired = 3
		if got := h.find(t, 0, departureAt(3), departureAt(4)); !slices.Equal(got, []wal.Position{4}) || len(h.find(t, 4, departureAt(4))) > 0 {
			t.Errorf("found %v, or an event that is not after the position", got)
		}
	}
}

// A day of 7 million pushes.
func BenchmarkFindNothingInADay(b *testing.B) {
	h := storeHistory(b, 175, 40_000)
	for b.Loop() {
		h.find(b, 0, wal.Departure{Ref: "refs/heads/new"})
	}
}
