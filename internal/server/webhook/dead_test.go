package webhook

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/maintain"
)

func TestReceiverThatWasDownThroughCollectionsGetsItsEventsOrIsTold(t *testing.T) {
	long.Test(t)
	const repo, day = "team/app", 24 * time.Hour
	for name, c := range map[string]struct {
		days            int
		deleted, missed bool
		want            []string
	}{
		"two days":              {days: 2, want: []string{"configure"}},
		"two days, and a purge": {days: 2, deleted: true, want: []string{"configure", "delete"}},
		"nine days":             {days: 9, missed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, store := &server{t: t, received: make(chan Delivery, 1)}, buckettest.NewMemory()
				s.first = s
				s.run(store)
				s.config.Replicas.KeepTime()
				upkeep := maintain.New(maintain.Config{Bucket: store, Replicas: s.config.Replicas, Retain: time.Hour})
				defer upkeep.Close()
				s.log(repo, wal.Entry{Create: &wal.Create{}})
				s.log(repo, wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "h", URL: downURL, Secret: dataKey.Seal("secret")}}})
				s.log(repo, wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{Revision: 1}}})
				if c.deleted {
					s.log(repo, wal.Entry{Delete: &wal.Delete{}})
				}
				s.committed(repo)
				for n, wait := range []time.Duration{0, day, time.Duration(c.days-1) * day} {
					time.Sleep(wait)
					report, err := upkeep.GC(t.Context(), repo, maintain.Options{}, nil)
					if err != nil || len(report.HeldBack) > 0 || (n > 0 && (report.Oldest < 3 || report.Purged != c.deleted)) {
						t.Fatalf("collection %d waits for the hook: %+v, %v", n, report, err)
					}
				}
				s.mended.Store(true)
				select {
				case d := <-s.received:
					var kinds []string
					for _, e := range d.Events {
						kinds = append(kinds, e.Kind)
					}
					if d.Missed != c.missed || !slices.Equal(kinds, c.want) {
						t.Errorf("got %+v, want %q, and missed %v", d, c.want, c.missed)
					}
				case <-time.After(2 * maxPause):
					t.Error("nothing was posted")
				}
			})
		})
	}
}
