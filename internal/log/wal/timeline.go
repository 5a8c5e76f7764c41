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

// A Timeline dates a log by the bucket's clock, which is the only one that
// may end retention. Entries bring the time marks, so the date of a change
// survives the next swap, however long the repository lay idle in between.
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

// DateOf returns the last time by which [Timeline.Reached] falls short of a position, which must have been dated.
func (t Timeline) DateOf(p Position) time.Time {
	if n := sort.Search(len(t.Older), func(i int) bool { return t.Older[i].Position >= p }); n < len(t.Older) {
		return time.Unix(t.Older[n].Unix, 0)
	}
	return time.Unix(t.Latest.Unix, 0)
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
		t.thin()
	}
}

// thin drops each time mark whose neighbours are close, for their age.
func (t *Timeline) thin() {
	kept := []TimeMark{t.Older[0]}
	for i := 1; i < len(t.Older)-1; i++ {
		previous, next := kept[len(kept)-1], t.Older[i+1]
		if (next.Unix-previous.Unix)*timelineGrain > t.Latest.Unix-next.Unix {
			kept = append(kept, t.Older[i])
		}
	}
	t.Older = append(kept, t.Older[len(t.Older)-1])
}
