// Package markup turns untrusted text into safe HTML: source code into highlighted
// lines ([Code]), and Markdown into a document ([Markdown]).
//
// Both parsers take far more than linear time on some inputs, and neither can be
// cancelled. So each is given little input, and is made to look at the context
// between its steps. Those count as long ones, for which accounts take turns on a
// few of the processors. Once its context has ended, a caller shows plain text.
package markup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// longStepBytes is enough work to count as a long step.
	longStepBytes = 4 << 20
	// Steps that begin within stepTime of each other share a turn.
	stepTime = 2 * time.Millisecond
)

var errTooLarge = errors.New("too large to render")

// longSteps declares all work as long, since any step of a parser may be.
type longSteps struct {
	cost.Meter
	turnBegan time.Time
}

func (m *longSteps) Work(int64) error {
	if time.Since(m.turnBegan) < stepTime {
		return nil
	}
	err := m.Meter.Work(longStepBytes)
	m.turnBegan = time.Now()
	return err
}

// runIsolated fails if work panics, as it does when its context ends.
func runIsolated[T any](ctx context.Context, work func(context.Context) T) (_ T, err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = fmt.Errorf("render: %v", reason)
		}
	}()
	ctx = cost.With(ctx, &longSteps{Meter: cost.Of(ctx)})
	abandonIf(cost.Check(ctx))
	return work(ctx), nil
}

// abandonIf panics out to runIsolated, since the parsers cannot be cancelled.
func abandonIf(err error) {
	if err != nil {
		panic(err)
	}
}
