package console

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	pageEvents = 50
	// The log names summaryItems of an event's refs, and of its landings. The event's own page has pageUpdates, and every landing.
	summaryItems = 6
	pageUpdates  = 500
)

type timelinePage struct {
	Events []shownEvent
	// Ref and Actor are what was typed into the filter.
	Ref, Actor string
	// Live is where to ask for later events, for the page that has the newest.
	Live string
	Next string
	// Expired says that the repository is older than its retained events.
	Expired bool
	born    wal.Position
}

// FindsNothing reports whether there is a filter, and no event but those that every ref's filter lets through.
func (p timelinePage) FindsNothing() bool {
	matches := func(e shownEvent) bool { return p.Ref == "" || len(e.Updates)+len(e.Waits)+len(e.Landings) > 0 }
	return p.Ref+p.Actor != "" && !slices.ContainsFunc(p.Events, matches)
}

type shownEvent struct {
	browse.Event
	// Actors counts the different people whose landings it has, and MoreLandings those that are left out.
	Actors, MoreLandings int
	// Rest is the page that has what is left out.
	Rest string
}

// MayHideHarm reports whether a forced update or a deletion could be among those left out.
func (e shownEvent) MayHideHarm() bool {
	last := e.Updates[len(e.Updates)-1]
	return last.Forced || last.New.IsZero()
}

func (v *visit) shownEvent(e browse.Event, landings, skip int) shownEvent {
	actors := map[string]bool{}
	for _, l := range e.Landings {
		actors[l.Actor] = true
	}
	shown := shownEvent{Event: e, Actors: len(actors), Rest: v.location.URL("log", "at", fmt.Sprint(e.Position), "skip", strconv.Itoa(skip))}
	if len(e.Landings) > landings {
		shown.Landings, shown.MoreLandings = e.Landings[:landings], len(e.Landings)-landings
	}
	if len(e.Landings) > 0 { // They tell of the waits that landed.
		shown.Waits = slices.DeleteFunc(slices.Clone(e.Waits), func(w browse.Wait) bool { return !w.New.IsZero() && !w.Unchanged })
	}
	if more := len(shown.Waits) - max(landings, summaryItems); more > 0 {
		shown.Waits = shown.Waits[:len(shown.Waits)-more]
		shown.MoreLandings += more
	}
	return shown
}

func parsePosition(text string) wal.Position {
	n, _ := strconv.ParseUint(text, 10, 64) // Anything else reads as zero, which is no limit.
	return wal.Position(n)
}

// readEvents returns the newest events between two positions.
func (v *visit) readEvents(after, before wal.Position) (page timelinePage, err error) {
	err = v.read(func(r *browse.Repository) error {
		// Nothing is shown of an earlier repository of the same name.
		after := max(after, history.Oldest(r.Now.State))
		ref, actor := strings.TrimSpace(v.query.Get("of")), strings.TrimSpace(v.query.Get("by"))
		q := browse.EventQuery{Newest: true, After: after, Before: before, Actor: actor, Limit: pageEvents, Shown: summaryItems}
		if ref != "" {
			q.Ref = git.FullRefName(ref)
		}
		if q.Ref != ref { // Tags are shown by their short names too.
			q.OrRef = tagPrefix + ref
		}
		found, err := r.Events(q)
		if err != nil {
			return err
		}
		page = timelinePage{Ref: ref, Actor: actor, Expired: r.Now.Expired >= max(r.Now.Born, 1), born: r.Now.Born}
		for _, e := range found.Events {
			page.Events = append(page.Events, v.shownEvent(e, summaryItems, 0))
		}
		if found.Full() {
			page.Next = v.location.URL("log", "before", fmt.Sprint(found.Through), "of", ref, "by", actor)
		}
		return nil
	})
	return page, err
}

// event shows one event at length.
func (v *visit) event(at wal.Position) error {
	var page timelinePage
	err := v.read(func(r *browse.Repository) error {
		if (at < max(r.Now.Born, 1) && history.CheckReadable(r.Now.State, at) != nil) || at > r.Position {
			return errNoPage
		}
		found, err := r.Events(browse.EventQuery{
			Newest: true, FromStart: true, After: at - 1, Before: at + 1, Limit: 1, Shown: pageUpdates, Skip: v.skip(),
		})
		if err != nil || len(found.Events) == 0 {
			return cmp.Or[error](err, errNoPage)
		}
		e := found.Events[0]
		page.Events = []shownEvent{v.shownEvent(e, len(e.Landings), v.skip()+pageUpdates)}
		return nil
	})
	if err != nil {
		return err
	}
	return v.show("timeline", frame{Title: "Log", Tab: "log"}, page)
}

func (v *visit) timeline() error {
	if v.query.Has("at") {
		return v.event(parsePosition(v.query.Get("at")))
	}
	before := parsePosition(v.query.Get("before"))
	page, err := v.readEvents(0, before)
	if err != nil {
		return err
	}
	if before == 0 {
		page.Live = v.location.URL("log/live", "after", fmt.Sprint(v.location.Position), "of", page.Ref, "by", page.Actor)
	}
	return v.show("timeline", frame{Title: "Log", Tab: "log"}, page)
}

// A timelinePart is what has happened since a position.
type timelinePart struct {
	Position wal.Position `json:"position"`
	// Rows is HTML, the newest first.
	Rows string `json:"rows"`
	// Skipped says that there may be events between these and those sent before.
	Skipped bool `json:"skipped"`
}

// liveTimeline answers a page's poll with the newest events rather than all, so a slow
// visitor or a busy repository never makes a backlog. A stream would outlive the
// session's cookie, and its silence would hide a server that hangs.
func (v *visit) liveTimeline() error {
	after := parsePosition(v.query.Get("after"))
	page, err := v.readEvents(after, 0)
	if err != nil {
		return err
	}
	if after != 0 && after < page.born {
		return &access.Denial{Cause: access.NotFound, Reason: "this repository was deleted, and its name is in use again: reload the page"}
	}
	var rows strings.Builder
	if err := execute(&rows, "timeline", "events", frame{At: v.location, Page: page}); err != nil {
		return err
	}
	v.w.Header().Set("Content-Type", "application/json")
	return reply.WriteJSON(v.w, timelinePart{v.location.Position, rows.String(), page.Next != ""})
}
