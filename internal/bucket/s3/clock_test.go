package s3

import (
	"net/http"
	"testing"
	"time"
)

func TestOneWrongDateDoesNotMoveTheStoresClock(t *testing.T) {
	d := &Driver{transport: new(transport)}
	const day = 24 * time.Hour
	for i, step := range []struct {
		skew    time.Duration
		isAhead bool
	}{{day, false}, {0, false}, {day, false}, {day, false}, {day, true}, {0, false}} {
		d.transport.clock.note(http.Header{"Date": {time.Now().Add(step.skew).UTC().Format(http.TimeFormat)}})
		if got := time.Until(d.Reached()) > day/2; got != step.isAhead {
			t.Errorf("after reply %d the clock is ahead: %v, want %v", i, got, step.isAhead)
		}
	}
}
