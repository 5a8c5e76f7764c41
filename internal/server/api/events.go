package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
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
	// maxWait bounds a long poll.
	maxWait = 5 * time.Minute
	// pageGap bounds how often a busy repository wakes one watcher.
	pageGap = 50 * time.Millisecond
)

// Events is a page of the change feed.
type Events struct {
	Position wal.Position   `json:"position"`
	Oldest   wal.Position   `json:"oldest_position"`
	Events   []browse.Event `json:"events"`
	// Cursor is the "after" of the next page, or with order=desc, its "before".
	Cursor wal.Position `json:"cursor"`
	// More says that the next page can be read without waiting for a new event.
	More bool `json:"more"`
}

func listEvents(x *exchange) error {
	q, err := eventQuery(x)
	if err != nil {
		return err
	}
	streams := x.flag("stream") || strings.Contains(x.r.Header.Get("Accept"), "text/event-stream")
	wait, err := waitTime(x)
	switch {
	case err != nil:
		return err
	case q.Newest && (streams || wait > 0):
		return invalid("only events in order of position can be waited for")
	case q.Newest && x.query.Get("order") == "asc":
		return invalid("before lists the newest first, so it cannot go with order=asc")
	case streams:
		return streamEvents(x, q)
	}
	page, err := readEvents(x, q)
	ctx, cancel := context.WithTimeout(x.ctx, wait)
	defer cancel()
	for err == nil && wait > 0 && len(page.Events) == 0 && ctx.Err() == nil && x.watching.Err() == nil {
		page, err = awaitEvents(ctx, x, q, page)
	}
	if err != nil {
		return err
	}
	x.setPosition(page.Position)
	return x.reply(http.StatusOK, page)
}

// eventQuery lets a reconnecting stream's last id override the URL.
func eventQuery(x *exchange) (q browse.EventQuery, err error) {
	if last := x.r.Header.Get("Last-Event-ID"); last != "" {
		x.query.Set("after", last)
	}
	q = browse.EventQuery{Newest: x.query.Get("order") == "desc" || x.query.Has("before"), Limit: x.limit()}
	if ref := x.query.Get("ref"); ref != "" {
		if q.Ref, err = checkPattern(ref); err != nil {
			return q, err
		}
	}
	if q.Before, err = x.position("before"); err != nil {
		return q, err
	}
	q.After, err = x.position("after")
	q.FromStart = x.query.Get("after") != ""
	return q, err
}

// waitTime reads seconds, or a duration with its unit.
func waitTime(x *exchange) (time.Duration, error) {
	text := cmp.Or(x.query.Get("wait"), "0")
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return 0, invalid("wait must be a number of seconds")
	}
	return min(wait, maxWait), nil
}

// readEvents answers from a fresh snapshot.
func readEvents(x *exchange, q browse.EventQuery) (page Events, err error) {
	err = browse.Read(x.ctx, x.caller, 0, page.filler(q))
	return page, err
}

func (page *Events) filler(q browse.EventQuery) func(*browse.Repository) error {
	return func(r *browse.Repository) error {
		if q.After > r.Position {
			return problem(http.StatusNotFound, "position %d not found: the log ends at %d", q.After, r.Position)
		}
		found, err := r.Events(q)
		if err != nil {
			return err
		}
		*page = Events{Position: r.Position, Oldest: r.Oldest(), Events: list(found.Events), Cursor: found.Through, More: found.Full()}
		if !page.More && !q.Newest {
			page.Cursor = r.Position
		}
		return nil
	}
}

// awaitEvents reads the events after a page once there may be some, or the waiting
// context has ended.
func awaitEvents(waiting context.Context, x *exchange, q browse.EventQuery, last Events) (page Events, err error) {
	q.After = last.Cursor
	if !last.More {
		clock.Sleep(x.ctx, pageGap)
	}
	waiting, cancel := context.WithCancel(waiting)
	defer cancel()
	defer context.AfterFunc(x.watching, cancel)()
	if err := x.caller.AwaitChange(waiting, q.After); err != nil {
		return Events{}, err
	}
	err = browse.Follow(x.ctx, x.caller, page.filler(q))
	return page, err
}

// streamEvents sends server-sent events until the client leaves or the server
// drains. Each part ends by moving the id on, so that a client whose filter
// matches nothing for a long time can still resume from a retained position.
func streamEvents(x *exchange, q browse.EventQuery) error {
	page, err := readEvents(x, q)
	if err != nil {
		return err
	}
	x.setPosition(page.Position)
	x.w.Stream("text/event-stream")
	if x.r.Method == http.MethodHead {
		return nil // Nothing would be written, so nothing would tell that the client has gone.
	}
	for err == nil {
		if err := sendEvents(x, &page); err != nil || x.watching.Err() != nil {
			return nil
		}
		waiting, cancel := context.WithTimeout(x.ctx, keepAliveGap)
		page, err = awaitEvents(waiting, x, q, page)
		cancel()
	}
	data, _ := json.Marshal(Failure{Error: x.explain(err)})
	_ = x.w.Send(fmt.Appendf(nil, "event: error\ndata: %s\n\n", data))
	return nil
}

// sendEvents sends a page as one part of a stream, and then lets go of its events.
func sendEvents(x *exchange, page *Events) error {
	err := x.w.Gather(func(out *bufio.Writer) error {
		for _, event := range page.Events {
			fmt.Fprintf(out, "id: %d\ndata: ", event.Position)
			if err := reply.WriteJSON(out, event); err != nil {
				return err
			}
			fmt.Fprintln(out)
		}
		return nil
	})
	page.Events = nil
	browse.ReleasePage(x.ctx)
	if err != nil {
		return err
	}
	return x.w.Send(fmt.Appendf(nil, "id: %d\n\n", page.Cursor))
}
