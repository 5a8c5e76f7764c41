package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// exclusiveAttempts bounds the tries of a deletion that must directly follow its snapshot. Logged refusals can overtake every one.
const exclusiveAttempts = 8

// pauseTicket begins the ticket of a deletion's pause. No restore's has a space.
const pauseTicket = "deletion "

var errOvertaken = errors.New("the repository has changed since the position that the request names")

// deleteRepo destroys no change that came after the position which the request names.
func deleteRepo(x *exchange) error {
	if err := x.Maintain.AwaitRoom(x.ctx, x.caller); err != nil {
		return err
	}
	if err := x.Maintain.BeforeDeletion(x.ctx, x.caller.Repo()); err != nil {
		return err
	}
	since, _ := x.position("since") // bind has checked it.
	attempts, began := 0, time.Now()
	// A try that is overtaken takes a position too. Without a random pause, two deletions would overtake each other in turn.
	take := func(ctx context.Context) (*replica.Snapshot, error) {
		if attempts > 0 {
			clock.Sleep(ctx, random.Below(min(2*time.Since(began), time.Second)+1))
		}
		return x.caller.ReadToWrite(ctx)
	}
	var now wal.Position
	verdict, err := x.proposeFrom(take, ifAlive(func(s *wal.State) (wal.Entry, error) {
		now = s.Position
		attempts++
		if err := x.checkDeletion(s); err != nil {
			return wal.Entry{}, err
		}
		if since > 0 && s.Born <= since && (s.Changed > since || attempts > exclusiveAttempts) {
			return wal.Entry{}, errOvertaken
		}
		return wal.Entry{Delete: &wal.Delete{Exclusive: since > 0, FreesName: x.flag("free_name")}}, nil
	}))
	if errors.Is(err, errOvertaken) {
		return refuseOvertaken(x, now)
	} else if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{verdict.Position})
}

func (x *exchange) checkDeletion(s *wal.State) error {
	full := refusal(wal.Verdict{Code: wal.Full, Position: s.Position})
	switch {
	case x.flag("free_name") && x.caller.Format() < wal.Format9:
		return needsFormat9("free_name")
	case !s.RoomForPartingHooks():
		full.Message = "too many webhooks of this name's deleted repositories have events left: delete this repository's webhooks first"
		return full
	case !s.Log.RoomForDeletion():
		full.Message = "the name has been deleted too often; it can be again once its earlier repositories can no longer be undeleted"
		return full
	}
	return x.requireSince(s.Position, "deletes the repository")
}

// refuseOvertaken tells a deletion's client the position with which to repeat it. A busy repository has always changed
// again by then, so the client may ask for a pause. Only a client that is still waiting can make use of that.
func refuseOvertaken(x *exchange, now wal.Position) (err error) {
	if x.flag("pause") {
		if now, err = pauseWriters(x); errors.Is(err, replica.ErrUnknown) {
			return replica.ErrUnconfirmed // Only the pause's outcome is unknown.
		} else if err != nil {
			return err
		}
	}
	e := problem(http.StatusConflict, "%v; if you still mean it, repeat it with ?since=%d, and add &pause=true if the repository is busy", errOvertaken, now)
	e.Position, e.Overtaken = uint64(now), true
	return e
}

// pauseWriters has receivers hold their entries back for a moment, as they do for a restore. It returns a position within that pause.
func pauseWriters(x *exchange) (now wal.Position, _ error) {
	err := x.caller.WithSnapshot(x.ctx, x.caller.ReadAsMeant, nil, func(s *replica.Snapshot) error {
		now = s.Position
		waiting := s.Restores.Waiting
		if waiting.Paused > 0 {
			return nil
		}
		var entries []wal.Entry
		// Each pause of one ticket is longer than the last, which a slow store needs.
		if !strings.HasPrefix(waiting.Ticket, pauseTicket) || !s.NeedsConsent(waiting.Ticket) {
			waiting.Ticket = fmt.Sprint(pauseTicket, now)
			entries = append(entries, wal.Entry{Ask: &wal.Ask{Ticket: waiting.Ticket}})
		}
		for _, e := range append(entries, wal.Entry{Consent: &wal.Consent{Ticket: waiting.Ticket}}) {
			verdict, err := x.caller.Propose(x.ctx, s.State, e)
			if err != nil {
				return err
			}
			now = verdict.Position
		}
		return nil
	})
	return now, err
}

func needsFormat9(what string) error {
	return &Error{Status: http.StatusConflict, Code: "format_level", Message: what + " needs format level 9: leave it out, or once every server runs this build, run: kedge bucket format BUCKET-URL 9"}
}
