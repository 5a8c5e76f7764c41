package browse

import (
	"cmp"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A page of events ends once it holds maxPageUpdates, or maxPageTextBytes of names
	// and options, or has looked at maxScannedEvents. An event is never split.
	maxPageTextBytes = 2 << 20
	maxPageUpdates   = 10_000
	maxScannedEvents = 1_000_000
)

// An Event is a change to a repository, as clients are told of it.
type Event struct {
	Position wal.Position `json:"position"`
	Kind     string       `json:"kind"`
	Time     time.Time    `json:"time"`
	Actor    string       `json:"actor"`
	Updates  []Update     `json:"updates,omitempty"`
	Options  []string     `json:"options,omitempty"`
}

// An Update is the change of one ref. The zero ID means that it is absent.
type Update struct {
	Ref    string `json:"ref"`
	Old    git.ID `json:"old"`
	New    git.ID `json:"new"`
	Forced bool   `json:"forced,omitempty"`
}

var eventKinds = map[wal.EventKind]string{
	wal.EventPush: "push", wal.EventCreate: "create", wal.EventConfigure: "configure", wal.EventDelete: "delete",
	wal.EventFork: "fork",
}

// An EventPage collects the events that concern some refs. Those that are not
// pushes concern all.
type EventPage struct {
	Limit int
	Wants func(ref string) bool

	Events []Event
	// Through is the position of the last event that was offered.
	Through                     wal.Position
	updates, textBytes, scanned int
}

// Full reports whether no more events should be offered.
func (p *EventPage) Full() bool {
	return len(p.Events) >= p.Limit || p.updates >= maxPageUpdates || p.textBytes >= maxPageTextBytes ||
		p.scanned >= maxScannedEvents
}

// Offer adds what is wanted of an event.
func (p *EventPage) Offer(e wal.Event) {
	p.Through = e.Position
	p.scanned++
	event := Event{
		Position: e.Position, Kind: eventKinds[e.Kind], Time: time.UnixMilli(e.UnixMillis).UTC(),
		Actor: e.Actor, Options: slices.Clone(e.Options),
	}
	for _, u := range e.Updates {
		if p.Wants(u.Name) {
			event.Updates = append(event.Updates, Update{Ref: u.Name, Old: u.Old, New: u.New, Forced: u.Forced})
			p.textBytes += len(u.Name)
		}
	}
	if e.Kind != wal.EventPush || len(event.Updates) > 0 {
		p.Events, p.updates = append(p.Events, event), p.updates+len(event.Updates)
		for _, option := range e.Options {
			p.textBytes += len(option)
		}
	}
}

// An EventQuery selects a page of events.
type EventQuery struct {
	// After is where the page starts, or with Newest, where it must end. Zero
	// means as far back as is retained.
	After wal.Position
	// FromStart says that a zero After means the repository's first event, even
	// if that has expired.
	FromStart bool
	// Newest turns the order around, to start just before Before, unless that is
	// zero, or else at the repository's position.
	Newest bool
	Before wal.Position
	// Ref, unless empty, is a full ref name, or a prefix followed by "*".
	Ref   string
	Limit int
}

// Events returns a page of events. If it is full there may be more, beyond the
// position that it went through.
func (r *Repository) Events(q EventQuery) (*EventPage, error) {
	page := &EventPage{Limit: q.Limit, Wants: func(ref string) bool {
		return r.shows(ref) && (q.Ref == "" || wal.Matches(q.Ref, ref))
	}}
	if q.After == 0 && (!q.FromStart || r.Now.Expired < r.Now.Born) {
		q.After = history.Oldest(r.Now.State)
	}
	events := history.After(r.ctx, r.Now.State, r.fetch, q.After)
	if q.Newest {
		events = history.Back(r.ctx, r.Now.State, r.fetch, min(r.Position, cmp.Or(q.Before, r.Position+1)-1))
	}
	for e, err := range events {
		if err != nil {
			return nil, err
		}
		if e.Position <= q.After || e.Position > r.Position {
			break
		}
		page.Offer(e)
		if page.Full() {
			break
		}
	}
	return page, nil
}
