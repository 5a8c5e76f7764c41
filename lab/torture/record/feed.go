package record

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// feedGap is the rest between pages of the change feed.
	feedGap = 100 * time.Millisecond
	// feedPatience is how long a follower waits for a server before it asks
	// another too. One that sat out a pause would fall out of the window.
	feedPatience = 1500 * time.Millisecond
)

// follow reads a repository's change feed, each page from any server.
func (a *actor) follow(ctx context.Context, repo string) {
	var cursor uint64
	var current history.Time // when the cursor was last known to be the head
	pages, waiting := make(chan *history.Event), 0
	for ctx.Err() == nil || waiting > 0 {
		if rest(ctx, feedGap) {
			to, e := a.anywhere(repo), &history.Event{Kind: history.Feed, How: "long-poll", After: cursor, Seen: current}
			waiting++
			go func() { a.readFeed(to, e); pages <- e }()
		}
		for patience := time.After(feedPatience); waiting > 0 && patience != nil; {
			select {
			case <-patience:
				patience = nil
			case e := <-pages:
				waiting--
				if e.After == cursor {
					cursor, current = a.resume(e)
					patience = nil
				}
			}
		}
	}
}

// resume returns where to go on after a page, and when that was the head.
func (a *actor) resume(page *history.Event) (uint64, history.Time) {
	switch {
	case page.Outcome == history.OK && page.Through == page.Position:
		return page.Through, page.Start
	case page.Outcome == history.OK:
		return page.Through, page.Seen
	case page.Outcome == history.Missing:
		listing := &history.Event{Kind: history.List, How: "api-refs"}
		a.listByAPI(page.Server, newFamily(page.Repo, mainRef), listing, "")
		if listing.Outcome == history.OK {
			return listing.Position, listing.Start
		}
	}
	return page.After, page.Seen
}

func (a *actor) readFeed(to route, e *history.Event) {
	a.perform(to, e, func() error {
		var page struct {
			Position, Cursor uint64
			Events           []history.Change
		}
		err := a.api(to, http.MethodGet, fmt.Sprint("/events?limit=1000&wait=1&after=", e.After), nil, &page)
		e.Position, e.Through, e.Changes = page.Position, page.Cursor, withoutZeros(page.Events)
		return err
	})
}

// withoutZeros writes absent refs as a history does.
func withoutZeros(changes []history.Change) []history.Change {
	for _, c := range changes {
		for i, u := range c.Updates {
			c.Updates[i].Old, c.Updates[i].New = formatID(parseID(u.Old)), formatID(parseID(u.New))
		}
	}
	return changes
}
