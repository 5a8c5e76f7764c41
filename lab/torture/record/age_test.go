package record

import (
	"testing"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

func TestOnlyAnOldPushMayBeRefusedForItsAge(t *testing.T) {
	const retain, tooOld = 3 * time.Second, "the push began before the retention window"
	end := history.Now()
	for _, c := range []struct {
		age     time.Duration
		message string
		want    bool
	}{{retain, tooOld, true}, {retain - 1, tooOld, false}, {retain, "ref does not have the expected value", false}} {
		e := &history.Event{Outcome: history.Conflict, Message: c.message, Listed: end.Add(-c.age), Start: end, End: end}
		if got := outlastedWindow(e, retain); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
