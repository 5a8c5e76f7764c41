package wal

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxTimeMarks bounds a timeline. A century thins out to fewer.
	maxTimeMarks = 1024
	// Thinning makes a position seem younger by at most 1/timelineGrain of its
	// age.
	timelineGrain = 16
)

// A TimeMark is a position of the index with the time at which the bucket says
// that version was written, rounded down to a second.
type TimeMark struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Unix     int64
}

// A Timeline follows a log by the store's clock. It is for short lifetimes, such as a landing's, which must end on time and
// may safely end early, and for deciding when upkeep looks. The store's clock may be wrong, so only [Dates] say what may be deleted.
type Timeline struct {
	// Older then Latest rise in both position and time. Older is shared between
	// states, so it is replaced and never edited.
	Older  []TimeMark `cbor:"1,keyasint,omitempty"`
	Latest TimeMark   `cbor:"2,keyasint,omitzero"`
}

// Reached returns a position that the log had definitely reached by the given
// time of the bucket's. It errs only towards earlier positions.
func (t Timeline) Reached(by time.Time) Position {
	if t.Latest.Unix < by.Unix() {
		return t.Latest.Position
	}
	n := sort.Search(len(t.Older), func(i int) bool { return t.Older[i].Unix >= by.Unix() })
	if n == 0 {
		return 0
	}
	return t.Older[n-1].Position
}

// Ago returns a position that the log had reached that long before its latest time mark.
func (t Timeline) Ago(age time.Duration) Position {
	return t.Reached(time.Unix(t.Latest.Unix, 0).Add(-age))
}

func (t *Timeline) note(seen TimeMark) {
	if seen.Position <= t.Latest.Position {
		return
	}
	if seen.Unix > t.Latest.Unix && t.Latest.Position > 0 {
		t.Older = append(slices.Clip(t.Older), t.Latest)
	}
	t.Latest = TimeMark{Position: seen.Position, Unix: max(seen.Unix, t.Latest.Unix)}
	if len(t.Older) >= maxTimeMarks {
		t.Older = thin(t.Older, t.Latest.Unix, func(m TimeMark) int64 { return m.Unix })
	}
}

// thin drops each mark whose neighbours are close, for their age.
func thin[Mark any](marks []Mark, now int64, timeOf func(Mark) int64) []Mark {
	kept := []Mark{marks[0]}
	for i := 1; i < len(marks)-1; i++ {
		previous, next := timeOf(kept[len(kept)-1]), timeOf(marks[i+1])
		if (next-previous)*timelineGrain > now-next {
			kept = append(kept, marks[i])
		}
	}
	return append(kept, marks[len(marks)-1])
}
