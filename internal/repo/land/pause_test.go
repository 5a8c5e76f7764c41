package land

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A restore's receiver has stopped, and its command goes on consenting.
func TestLandingIsAnsweredDuringEveryPauseOfARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repo wal.Repo = "acme/app"
		disk := must(cache.Open(t.TempDir(), 0))
		defer disk.Close()
		set := replica.New(replica.Config{Bucket: buckettest.NewMemory(), Cache: disk})
		defer set.Close()
		r := set.Open(repo)
		defer r.Close()
		l := New(Config{
			Replicas: set, Now: time.Now, Log: slog.New(slog.DiscardHandler),
			Revoked:   func(context.Context, *auth.Grant) error { return nil },
			TakeTurns: func(ctx context.Context, _, _ string) (context.Context, func()) { return ctx, func() {} },
		})
		defer l.Close()
		now := func() *wal.State {
			s := must(r.Confirm(t.Context()))
			defer s.Release()
			return s.State
		}
		log := func(e wal.Entry) { must(r.Propose(t.Context(), now(), e)) }
		log(wal.Entry{Create: new(wal.Create)})
		log(wal.Entry{Ask: &wal.Ask{Ticket: "ticket"}})
		for pause := 1; pause <= 4; pause++ {
			log(wal.Entry{Consent: &wal.Consent{Ticket: "ticket", Seen: 1}})
			o := l.newOrder(repo, Request{Change: Change{Branch: "refs/heads/absent", Strategy: Merge}, Arrived: time.Now()})
			o.Landing.Since, o.Landing.ID[0] = now().Position, byte(pause)
			if _, err := l.send(t.Context(), o); err != nil {
				t.Fatalf("in pause %d: %v", pause, err)
			}
			if waited := time.Since(o.began); waited < 2*time.Second {
				t.Errorf("pause %d held the landing for only %v", pause, waited)
			}
		}
	})
}
