package api

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// DroppedValues is a page of the values that a mirror has taken from refs, oldest first.
type DroppedValues struct {
	Page
	Dropped []DroppedValue `json:"dropped"`
}

// A DroppedValue is a [wal.DroppedValue].
type DroppedValue struct {
	Ref      string       `json:"ref"`
	ID       git.ID       `json:"id"`
	Position wal.Position `json:"position"`
	Time     time.Time    `json:"time"`
	// Purged says that a purge has taken the value, since it reached a purged object.
	Purged   bool   `json:"purged,omitempty"`
	ExactRef []byte `json:"ref_base64,omitzero"`
}

func listDropped(x *exchange) error {
	var after wal.DroppedValue
	if cursor := x.after(); cursor != "" {
		version, ref, _ := strings.Cut(cursor, " ")
		n, err := strconv.ParseUint(version, 10, 64)
		if err != nil {
			return errCursor
		}
		after = wal.DroppedValue{Version: n, Ref: ref}
	}
	return x.browse(func(r *browse.Repository) error {
		page, last := DroppedValues{Page{Position: r.Position}, []DroppedValue{}}, after
		for value, err := range cost.Each(x.ctx, r.Now.DroppedValues(after)) {
			if err != nil {
				return err
			}
			if len(page.Dropped) == x.limit() {
				page.Next = cursorOf(fmt.Sprint(last.Version, " ", last.Ref))
				break
			}
			isStored := true
			if r.Now.MayHavePurged(value) {
				if _, isStored, err = r.Objects().Find(value.ID); err != nil {
					return err
				}
			}
			page.Dropped = append(page.Dropped, DroppedValue{
				Ref: value.Ref, ID: value.ID, Position: value.Position, Time: time.UnixMilli(value.UnixMillis).UTC(),
				Purged: !isStored, ExactRef: charset.Exact(value.Ref),
			})
			last = value
		}
		return x.reply(http.StatusOK, page)
	})
}

func forgetDropped(x *exchange) error {
	through, err := x.position("through")
	if err != nil {
		return err
	} else if through == 0 {
		return invalid("give through, the position of the list of dropped values that you have read; any that were dropped later are kept")
	}
	verdict, err := x.propose(ifAlive(func(s *wal.State) (wal.Entry, error) {
		switch {
		case through > s.Position:
			return wal.Entry{}, problem(http.StatusNotFound, "position %d not found: the log ends at %d", through, s.Position)
		case x.caller.Format() < wal.Format9:
			return wal.Entry{}, problem(http.StatusConflict, "there is nothing to forget: a mirror drops no value until the level is raised with kedge bucket format")
		}
		return wal.Entry{ForgetDropped: &wal.ForgetDropped{Through: through}}, nil
	}))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{verdict.Position})
}
