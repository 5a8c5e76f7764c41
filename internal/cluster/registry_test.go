package cluster

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

// None of these servers reaches another.
func TestEntryStaysWhileItsServerRunsAndForAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := buckettest.NewMemory(), t.Context()
		start := func(name string) *directory {
			d := newDirectory(b, newRoster(Member{Name: name, URL: "http://" + name}, "", slog.New(slog.DiscardHandler)), defaultForgetAfter)
			if err := d.register(ctx); err != nil {
				t.Fatal(err)
			}
			return d
		}
		running := []*directory{start("a"), start("b"), start("dies")}
		const death = 129
		for minute := 1; minute <= death+90; minute++ {
			time.Sleep(time.Minute)
			for _, d := range running {
				entries, _ := d.list(ctx)
				unread, err := d.reconcile(ctx, entries)
				for _, e := range unread {
					d.read[e.Key] = e.Version
				}
				names, _ := Registered(ctx, b)
				counted := slices.Contains(names, "dies")
				if err != nil || len(names) < 2 || (minute <= death+60 && len(names) < 3) || (minute == death+90 && counted) {
					t.Fatalf("in minute %d the entries are %v: %v", minute, names, err)
				}
			}
			if minute == death {
				running = running[:2]
			}
		}
	})
}

func TestCrashCountsForAnHourHoweverLateTheRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		for _, run := range []struct{ after, want time.Duration }{{0, 0}, {time.Second, time.Hour}, {40 * time.Minute, 30 * time.Minute}, {24 * time.Hour, 0}} {
			time.Sleep(run.after)
			d := newDirectory(b, newRoster(Member{Name: "a", URL: "http://a"}, "", slog.New(slog.DiscardHandler)), defaultForgetAfter)
			if got, err := d.registerFirst(t.Context()); got != run.want || err != nil {
				t.Errorf("%v after the last entry, a crash counts for %v: %v", run.after, got, err)
			}
		}
	})
}
