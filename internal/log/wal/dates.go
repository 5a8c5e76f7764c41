package wal

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// A Tick is a value of the bucket's counter, which package age keeps and turns into ages.
type Tick int64

// A Date says that a log had reached a position before the counter was seen to hold a tick.
type Date struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Tick     Tick
}

// Dates rise in both position and tick. They are shared between states, so they are replaced and never edited.
type Dates []Date

// Before returns a position that the log had reached before the counter reached a tick. It errs only towards earlier positions.
func (d Dates) Before(tick Tick) Position {
	n := sort.Search(len(d), func(i int) bool { return d[i].Tick >= tick })
	return d[:n].Last()
}

// Last returns the last position that has a date.
func (d Dates) Last() Position {
	if len(d) == 0 {
		return 0
	}
	return d[len(d)-1].Position
}

// Implies reports whether a date would add nothing.
func (d Dates) Implies(date Date) bool { return d.Before(date.Tick+1) >= date.Position }

// With returns the dates and some more, which may come in any order.
func (d Dates) With(more ...Date) Dates {
	for _, date := range more {
		if d.Implies(date) {
			continue
		}
		start := sort.Search(len(d), func(i int) bool { return d[i].Tick >= date.Tick })
		end := sort.Search(len(d), func(i int) bool { return d[i].Position > date.Position })
		d = slices.Concat(d[:start], Dates{date}, d[end:])
	}
	if len(d) >= maxTimeMarks {
		d = thin(d, int64(d[len(d)-1].Tick), func(date Date) int64 { return int64(date.Tick) })
	}
	return d
}

// noteTime takes in what an entry says of the age of the positions before it.
func (s *State) noteTime(e *Entry) {
	if e.Seen.Position < s.Position {
		s.Timeline.note(e.Seen)
	}
	for _, date := range e.Dates {
		if date.Position < s.Position {
			s.Dates = s.Dates.With(date)
		}
	}
	if e.ExpiredKeys > 0 {
		s.forgetKeys(e.ExpiredKeys, e)
	}
}

// A DateNote is a [Date] that no entry has yet brought into the log. In the bucket it is an empty object, and its key says it all.
type DateNote struct {
	Of   Fingerprint
	Tick Tick
}

// In returns the note's date, and reports whether it is known to be of the state's log.
func (n DateNote) In(s *State) (Date, bool) {
	return Date{Position: n.Of.Position, Tick: n.Tick}, s.Includes(n.Of)
}

const dateNoteName = "%d-%x-%d"

// DatePrefix is where a repository's [DateNote] keys are.
func (r Repo) DatePrefix() string { return r.DataPrefix() + "dates/" }

// DateKey returns the key of a note.
func (r Repo) DateKey(n DateNote) string {
	return r.DatePrefix() + fmt.Sprintf(dateNoteName, n.Of.Position, n.Of.Sum, n.Tick)
}

// ParseDateKey reports false for any key but those of [Repo.DateKey].
func (r Repo) ParseDateKey(key string) (n DateNote, ok bool) {
	name, ours := strings.CutPrefix(key, r.DatePrefix())
	if !ours {
		return n, false
	}
	_, err := fmt.Sscanf(name, dateNoteName, &n.Of.Position, &n.Of.Sum, &n.Tick)
	return n, err == nil && r.DateKey(n) == key
}

// MayDiscard reports whether the update may have made something unreachable.
func (u Update) MayDiscard() bool {
	return !u.Old.IsZero() && (u.Forced || u.New.IsZero() || !strings.HasPrefix(u.Name, "refs/heads/"))
}

// NeedsDate reports whether something is to be deleted once an entry, which the state has applied, is old enough.
func (s *State) NeedsDate(e *Entry) bool {
	switch {
	case e.Delete != nil || e.Restore != nil || e.Intend != nil:
		return true
	case e.Fork != nil && (len(e.Fork.Past) > 0 || e.Fork.LifetimeSeconds > 0):
		return true
	case s.Life != Alive: // Its purge waits for keys, and for pending LFS objects.
		return e.Refuse != nil || s.Changed > e.Since
	case e.Push != nil && slices.ContainsFunc(e.Push.Updates, Update.MayDiscard):
		return true
	}
	return len(s.Settings.Expiries) > 0 && (e.Push != nil || e.Configure != nil || e.Fork != nil)
}
