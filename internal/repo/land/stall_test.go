package land

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

func TestLandingThatSpansAStallOfItsServerIsRefused(t *testing.T) {
	onOneServer(t, func(t *testing.T, l *Lander, _ *propose.Proposer) {
		before := &order{began: time.Now()}
		time.Sleep(2*wal.LandingLifetime + beatGap/2)
		if err := l.checkAge(t.Context(), before); err != nil {
			t.Errorf("a slow client's landing got: %v", err)
		}
		l.stalls.mu.Lock()
		l.stalls.beat = l.stalls.beat.Add(-wal.LandingLifetime) // As if the process had been stopped.
		l.stalls.mu.Unlock()
		for range 2 {
			if l.checkAge(t.Context(), before) == nil {
				t.Error("a landing from before the stall goes on")
			}
			time.Sleep(2 * beatGap)
		}
		if err := l.checkAge(t.Context(), &order{began: time.Now()}); err != nil {
			t.Errorf("a landing from after the stall got: %v", err)
		}
	})
}
