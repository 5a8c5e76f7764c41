package browse

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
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
	Agent    string       `json:"agent,omitempty"`
	// RequestName is the X-Request-Id of the request that made it.
	RequestName string   `json:"request,omitempty"`
	Updates     []Update `json:"updates,omitempty"`
	// Created says that a push or a restore has made the repository, which then has no event of the kind "create".
	Created bool `json:"created,omitempty"`
	// Omitted counts the wanted updates of a restore that are beyond the size of any push.
	Omitted int      `json:"omitted_updates,omitempty"`
	Options []string `json:"options,omitempty"`
	// Landings is what a push that the server made is of, in order. Its actor is empty if theirs differ.
	Landings []Landing `json:"landings,omitempty"`
	Check    *Check    `json:"check,omitempty"`
	// Waits is the landings that began or ceased to wait for their checks.
	Waits []Wait `json:"waits,omitempty"`
}

// A Landing is one change that was landed on a branch.
type Landing struct {
	Actor       string `json:"actor"`
	Agent       string `json:"agent,omitempty"`
	RequestName string `json:"request,omitempty"`
	// Source is absent for a commit that was made through the API.
	Source  git.ID   `json:"source,omitzero"`
	New     git.ID   `json:"new"`
	Options []string `json:"options,omitempty"`
}

// An Update is the change of one ref. The zero ID means that it is absent.
type Update struct {
	Ref    string `json:"ref"`
	Old    git.ID `json:"old"`
	New    git.ID `json:"new"`
	Forced bool   `json:"forced,omitempty"`

	ExactRef []byte `json:"ref_base64,omitzero"`
}

// MarshalJSON gives an absent value as many zeros as the other has digits, as Git does.
func (u Update) MarshalJSON() ([]byte, error) {
	h := cmp.Or(u.Old, u.New).Hash()
	return json.Marshal(struct {
		Ref    string `json:"ref"`
		Old    string `json:"old"`
		New    string `json:"new"`
		Forced bool   `json:"forced,omitempty"`

		ExactRef []byte `json:"ref_base64,omitzero"`
	}{u.Ref, h.Hex(u.Old), h.Hex(u.New), u.Forced, u.ExactRef})
}

var eventKinds = map[wal.EventKind]string{
	wal.EventPush: "push", wal.EventCreate: "create", wal.EventConfigure: "configure", wal.EventDelete: "delete",
	wal.EventFork: "fork", wal.EventUndelete: "undelete", wal.EventRestore: "restore", wal.EventCheck: "check", wal.EventWait: "wait",
	wal.EventLost: "lost",
}

// An EventPage collects the events that concern some refs.
type EventPage struct {
	Limit int
	Wants func(ref string) bool
	// Actor is as in an [EventQuery].
	Actor string
	// Shown, unless zero, is how many updates of an event are kept after the first Skip. The rest are counted.
	// Forced updates then come first, and deletions next, so that no harmless one hides them.
	Shown, Skip int
	// Born is the position at which the repository was made.
	Born wal.Position

	Events []Event
	// Through is the position of the last event that was offered.
	Through                     wal.Position
	updates, textBytes, scanned int
	// repo, unless nil, has the reader's view, and ref is that of its query.
	repo *Repository
	ref  string
}

// Full reports whether no more events should be offered.
func (p *EventPage) Full() bool {
	return len(p.Events) >= p.Limit || p.updates >= maxPageUpdates || p.textBytes >= maxPageTextBytes ||
		p.scanned >= maxScannedEvents
}

// Offer adds what is wanted of an event, once ctx's request has the memory for it.
func (p *EventPage) Offer(ctx context.Context, e wal.Event) error {
	p.Through = e.Position
	p.scanned++
	if !p.wantsActor(e.Actor, e.Agent) && !slices.ContainsFunc(e.Landed, func(l wal.Landed) bool { return p.wantsActor(l.Actor, l.Agent) }) {
		return nil
	}
	event := Event{
		Position: e.Position, Kind: eventKinds[e.Kind], Time: time.UnixMilli(e.UnixMillis).UTC(),
		Actor: e.Actor, Agent: e.Agent, RequestName: e.RequestName, Options: slices.Clone(e.Options),
		Created: e.Position == p.Born && (e.Kind == wal.EventPush || e.Kind == wal.EventRestore),
	}
	kept := 0
	for u, err := range p.wanted(ctx, e) {
		switch {
		case err != nil:
			return err
		case kept == cmp.Or(p.Shown, push.MaxUpdates):
			event.Omitted++
		default:
			kept++
			p.textBytes += len(u.Name)
		}
	}
	hasChecks := p.offerChecks(&event, e)
	if !e.Kind.ConcernsAllRefs() && kept == 0 && !hasChecks {
		return nil
	}
	p.updates += kept
	options := slices.Clone(e.Options)
	for _, l := range e.Landed {
		event.Landings = append(event.Landings, Landing{l.Actor, l.Agent, l.RequestName, l.Source, l.New, l.Options})
		options = append(options, l.Options...)
		p.updates++
	}
	if len(e.Landed) == 1 {
		event.RequestName = e.Landed[0].RequestName
	}
	for _, option := range options {
		p.textBytes += len(option)
	}
	if err := cost.Of(ctx).Reserve(pagePurpose, int64((p.updates+len(p.Events))*itemBytes+p.textBytes)); err != nil {
		return err
	}
	event.Updates = slices.Grow(event.Updates, kept)
	for u, err := range p.wanted(ctx, e) {
		if err != nil {
			return err
		}
		if len(event.Updates) == kept {
			break
		}
		event.Updates = append(event.Updates, Update{Ref: u.Name, Old: u.Old, New: u.New, Forced: u.Forced, ExactRef: charset.Exact(u.Name)})
	}
	p.Events = append(p.Events, event)
	return nil
}

func (p *EventPage) wantsActor(actor, agent string) bool {
	return p.Actor == "" || p.Actor == actor || (strings.HasPrefix(p.Actor, actor) && p.Actor == ShownActor(actor, agent))
}

// ShownActor names an actor for people, with its agent if it has one.
func ShownActor(actor, agent string) string {
	if agent == "" {
		return actor
	}
	return actor + " (" + agent + ")"
}

func (p *EventPage) wanted(ctx context.Context, e wal.Event) iter.Seq2[*wal.Update, error] {
	return cost.Each(ctx, func(yield func(*wal.Update, error) bool) {
		skip := p.Skip
		for rank := range updateRanks {
			for i := range e.Updates {
				switch u := &e.Updates[i]; {
				case p.rank(u) != rank || !p.Wants(u.Name):
				case skip > 0:
					skip--
				case !yield(u, nil):
					return
				}
			}
		}
	})
}

const updateRanks = 3

func (p *EventPage) rank(u *wal.Update) int {
	switch {
	case p.Shown == 0:
		return 0
	case u.New.IsZero():
		return 1
	case u.Forced:
		return 0
	}
	return 2
}

// An EventQuery selects a page of events.
type EventQuery struct {
	// After is where the page starts, or with Newest, where it must end. Zero
	// means as far back as is retained.
	After wal.Position
	// FromStart says that the caller gave After, and needs all events after it. Zero
	// then means the repository's first event, even if that has expired.
	FromStart bool
	// Newest turns the order around, to start just before Before, unless that is
	// zero, or else at the repository's position.
	Newest bool
	Before wal.Position
	// Ref, unless empty, is a full ref name, or a prefix followed by "*".
	Ref string
	// OrRef, unless empty, is another such name, which selects too.
	OrRef string
	// Actor, unless empty, must have made the event, or one of its landings. As a [ShownActor], it selects one agent.
	Actor string
	Limit int
	// Shown and Skip are as for an [EventPage].
	Shown, Skip int
}

// Events returns a page of events. If it is full there may be more, beyond the
// position that it went through.
func (r *Repository) Events(q EventQuery) (*EventPage, error) {
	page := &EventPage{repo: r, ref: q.Ref, Actor: q.Actor, Limit: q.Limit, Shown: q.Shown, Skip: q.Skip, Wants: func(ref string) bool {
		if ref == q.Ref && strings.HasPrefix(ref, wal.KeptPrefix) {
			return true // Whatever its view, a landing's sender has been told this name.
		}
		return r.shows(ref) && (q.Ref == "" || wal.Matches(q.Ref, ref) || (q.OrRef != "" && wal.Matches(q.OrRef, ref)))
	}}
	if origin := r.Now.Identity().Origin(); origin.Born <= r.Now.Born {
		page.Born = origin.Born
	}
	if past := r.Now.Past; len(past) > 0 {
		page.Born += past[0].Shift
	}
	if q.After == 0 && (!q.FromStart || r.Now.Expired < r.Now.Born) {
		q.After = history.Oldest(r.Now.State)
	}
	if err := history.CheckCursor(r.Now.State, q.After); err != nil && q.FromStart {
		return nil, err
	}
	query := history.Query{After: q.After, Through: r.Position, Backward: q.Newest}
	// In either order, a caller who asks for events that have expired is told so.
	if q.Newest && !q.FromStart {
		query.After = max(q.After, history.Oldest(r.Now.State))
	}
	if q.Newest && q.Before != 0 {
		query.Through = min(r.Position, q.Before-1)
	}
	for _, name := range []string{q.Ref, q.OrRef} {
		if prefix, isPattern := strings.CutSuffix(name, "*"); isPattern {
			query.Refs = history.NamesIn(append(query.Refs, history.Under(prefix))...)
		} else if name != "" {
			query.Refs = history.NamesIn(append(query.Refs, history.Exactly(name))...)
		}
	}
	for e, err := range history.Select(r.ctx, r.Now.State, r.fetch, query) {
		if err != nil {
			return nil, err
		}
		if err := page.Offer(r.ctx, e); err != nil {
			return nil, err
		}
		if page.Full() {
			break
		}
	}
	return page, nil
}
