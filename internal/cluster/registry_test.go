package cluster

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// None of these servers reaches another.
func TestEntryStaysWhileItsServerRunsAndForAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := buckettest.NewMemory(), t.Context()
		start := func(name string) *directory {
			d := newDirectory(b, newRoster(Member{Name: name, URL: "http://" + name}, "", slog.New(slog.DiscardHandler)), defaultForgetAfter)
			d.hasEnded = func(context.Context, Member) bool { return true }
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

// Neither writes its entry again. One is of a release that never does, and the other is paused.
func TestUnheardServerKeepsItsEntryUntilItsProcessHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := buckettest.NewMemory(), t.Context()
		for name, format := range map[string]wal.Format{"older": wal.Format8, "paused": wal.NewestFormat} {
			data := encode(entry{status: status{Name: name, URL: "http://" + name}, Key: newIdentity().key, Format: format})
			if err := b.Put(ctx, entryKey(name), bytes.NewReader(data), int64(len(data))); err != nil {
				t.Fatal(err)
			}
		}
		const death = 24 * 60
		minute, tries := 0, 0
		d := newDirectory(b, newRoster(Member{Name: "a", URL: "http://a"}, "", slog.New(slog.DiscardHandler)), defaultForgetAfter)
		d.hasEnded = func(_ context.Context, m Member) bool {
			if m.Name == "paused" {
				tries++
			}
			return minute > death
		}
		for ; minute <= death+90; minute++ {
			time.Sleep(time.Minute)
			entries, _ := d.list(ctx)
			unread, err := d.reconcile(ctx, entries)
			for _, e := range unread {
				d.read[e.Key] = e.Version
			}
			names, _ := Registered(ctx, b)
			isEarly := (minute <= death && len(names) < 3) || (minute <= death+60 && !slices.Contains(names, "older"))
			if err != nil || isEarly || (minute == death+90 && len(names) > 1) {
				t.Fatalf("in minute %d the entries are %v: %v", minute, names, err)
			}
		}
		if tries > death/10 {
			t.Errorf("an address was tried %d times", tries)
		}
	})
}

func TestOnlyAnAddressShowsThatAServerHasEnded(t *testing.T) {
	t.Parallel()
	b := buckettest.NewMemory()
	a, other := startNode(t, b, "a"), startNode(t, b, "other")
	other.cutOff()
	if a.hasEnded(t.Context(), other.Self()) || a.hasEnded(t.Context(), a.Self()) {
		t.Error("a server that runs has ended")
	}
	if !a.hasEnded(t.Context(), Member{Name: "earlier", URL: a.Self().URL}) {
		t.Error("a server whose address is another's has not ended")
	}
	for failure, want := range map[error]bool{syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: false, context.DeadlineExceeded: false} {
		far := &Cluster{roster: a.roster, dial: func(context.Context, string, string) (net.Conn, error) { return nil, failure }}
		if got := far.hasEnded(t.Context(), Member{Name: "far", URL: "https://far"}); got != want {
			t.Errorf("after %v, hasEnded is %v", failure, got)
		}
	}
}

func TestCrashCountsForAnHourHoweverLateTheRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		for _, run := range []struct{ after, want time.Duration }{{0, 0}, {time.Second, time.Hour}, {40 * time.Minute, 30 * time.Minute}, {24 * time.Hour, 0}} {
			time.Sleep(run.after)
			d := newDirectory(b, newRoster(Member{Name: "a", URL: "http://a"}, "", slog.New(slog.DiscardHandler)), defaultForgetAfter)
			if got, err := d.registerFirst(t.Context(), false); got != run.want || err != nil {
				t.Errorf("%v after the last entry, a crash counts for %v: %v", run.after, got, err)
			}
		}
	})
}

func TestServerThatIsCalledStoppedKeepsItsEntryForAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := buckettest.NewMemory(), t.Context()
		var d *directory
		for _, name := range []string{"vanished", "a"} {
			d = newDirectory(b, newRoster(Member{Name: name, URL: "http://" + name}, "", slog.New(slog.DiscardHandler)), defaultForgetAfter)
			d.hasEnded = func(context.Context, Member) bool { return false }
			if err := d.register(ctx); err != nil {
				t.Fatal(err)
			}
		}
		const called = 200
		for minute := 1; minute <= called+90; minute++ {
			time.Sleep(time.Minute)
			entries, _ := d.list(ctx)
			unread, err := d.reconcile(ctx, entries)
			for _, e := range unread {
				d.read[e.Key] = e.Version
			}
			if minute == called && err == nil {
				err = CallStopped(ctx, b, "vanished")
			}
			names, _ := Registered(ctx, b)
			readers, _ := Readers(ctx, b)
			counted := slices.Contains(names, "vanished")
			if err != nil || (minute <= called+60 && !counted) || (minute == called+90 && counted) || (len(readers) == 2) != (minute < called) {
				t.Fatalf("in minute %d the entries are %v, and the readers %v: %v", minute, names, readers, err)
			}
		}
	})
}
