package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	pageEvents = 50
	// maxShownUpdates bounds the refs that are named for one push.
	maxShownUpdates = 6
	// A live timeline sends a part at least every keepAliveGap, and at most every
	// partGap, however busy the repository.
	keepAliveGap = 15 * time.Second
	partGap      = 500 * time.Millisecond
)

type timelinePage struct {
	Events []browse.Event
	// Live is the stream of later events, for the page that has the newest.
	Live string
	Next string
}

func parsePosition(text string) wal.Position {
	n, _ := strconv.ParseUint(text, 10, 64) // Anything else reads as zero, which is no limit.
	return wal.Position(n)
}

// readEvents returns the newest events between two positions.
func (v *visit) readEvents(after, before wal.Position) (page timelinePage, err error) {
	err = v.read(func(r *browse.Repository) error {
		// Nothing is shown of an earlier repository of the same name.
		after := max(after, max(r.Now.Born, 1)-1)
		found, err := r.Events(browse.EventQuery{Newest: true, After: after, Before: before, Limit: pageEvents, Shown: maxShownUpdates})
		if err != nil {
			return err
		}
		page.Events = found.Events
		if found.Full() {
			page.Next = v.location.URL("log", "before", fmt.Sprint(found.Through))
		}
		return nil
	})
	return page, err
}

func (v *visit) timeline() error {
	before := parsePosition(v.query.Get("before"))
	page, err := v.readEvents(0, before)
	if err != nil {
		return err
	}
	if before == 0 {
		page.Live = v.location.URL("log/live", "after", fmt.Sprint(v.location.Position))
	}
	return v.show("timeline", frame{Title: "Log", Tab: "log"}, page)
}

// A timelinePart is the data of one server-sent event.
type timelinePart struct {
	Position wal.Position `json:"position"`
	// Rows is HTML, the newest first.
	Rows string `json:"rows"`
	// Skipped says that there may be events between these and those sent before.
	Skipped bool `json:"skipped"`
}

// liveTimeline sends the newest events rather than all, so a slow visitor or a
// busy repository never makes a backlog. Once it has begun, it ends on any error:
// the browser then connects again, and is told.
func (v *visit) liveTimeline() error {
	after := parsePosition(cmp.Or(v.r.Header.Get("Last-Event-ID"), v.query.Get("after")))
	err := v.sendEvents(after)
	// An answer to HEAD writes nothing, so nothing would tell that the client has gone.
	if !v.w.Begun() || v.r.Method == http.MethodHead {
		return err
	}
	for err == nil && v.watching.Err() == nil {
		if err = v.awaitEvents(); err == nil {
			err = v.sendEvents(v.location.Position)
		}
	}
	return nil
}

func (v *visit) sendEvents(after wal.Position) error {
	page, err := v.readEvents(after, 0)
	if err != nil {
		return err
	}
	defer browse.ReleasePage(v.ctx)
	var rows strings.Builder
	if err := execute(&rows, "timeline", "events", frame{At: v.location, Page: page}); err != nil {
		return err
	}
	v.w.Stream("text/event-stream")
	fmt.Fprintf(v.w, "id: %d\ndata: ", v.location.Position)
	if err := reply.WriteJSON(v.w, timelinePart{v.location.Position, rows.String(), page.Next != ""}); err != nil {
		return err
	}
	return v.w.Send([]byte("\n"))
}

// awaitEvents returns when it is time for the next part.
func (v *visit) awaitEvents() error {
	waiting, cancel := context.WithTimeout(v.ctx, keepAliveGap)
	defer cancel()
	defer context.AfterFunc(v.watching, cancel)()
	clock.Sleep(waiting, partGap)
	return v.caller.AwaitChange(waiting, v.location.Position)
}
