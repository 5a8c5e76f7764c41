package phase

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachMomentCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, timeline := Start(t.Context(), time.Second)
		checking := Begin(ctx, Checking)
		for _, took := range []time.Duration{2 * time.Second, 3 * time.Second} {
			go func() {
				defer Begin(ctx, Confirming|OnLog).End()
				time.Sleep(took)
			}()
		}
		defer Begin(Aside(ctx), OnFile).End()
		time.Sleep(7 * time.Second)
		checking.End()
		time.Sleep(time.Second)
		defer Begin(ctx, Committing).End()
		time.Sleep(5 * time.Second)
		timeline.Add(Swapping, 4*time.Second)
		timeline.Add(Forwarding, 2*time.Second)
		timeline.Note(slog.Int("position", 1))
		timeline.Note(slog.Int("position", 2))

		const want = "[seconds=14 position=2 phases=[admission=1 committing=5 confirming=3 checking=4 other=1] " +
			"waits=[processor=1 log=3 none=10] commit=[forwarding=1 swapping=4]]"
		if got := fmt.Sprint(timeline.Report(nil)); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	})
}

func TestEveryPhaseHasItsName(t *testing.T) {
	if otherPart.first() != len(names)-1 || names[onNothing.first()] != "none" || names[other.first()] != "other" {
		t.Error("the names are not in step with the constants")
	}
}

func BenchmarkStretch(b *testing.B) {
	ctx, _ := Start(context.Background(), 0)
	for b.Loop() {
		Begin(ctx, Confirming|OnLog).End()
	}
}
