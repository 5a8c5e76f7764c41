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
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// onOneServer runs a test under a fake clock, with an empty repository.
func onOneServer(t *testing.T, test func(*testing.T, *Lander, *propose.Proposer)) {
	synctest.Test(t, func(t *testing.T) {
		const repo wal.Repo = "acme/app"
		disk := must(cache.Open(t.TempDir(), 0))
		defer disk.Close()
		set := propose.New(replica.Config{Bucket: buckettest.NewMemory(), Cache: disk}, propose.Config{})
		defer set.Close()
		r := set.Open(repo)
		defer r.Close()
		l := New(Config{
			Replicas: set, Now: time.Now, Log: slog.New(slog.DiscardHandler),
			Revoked: func(context.Context, *auth.Grant) error { return nil },
			InFlight: func(ctx context.Context, change func(context.Context) error, _ ...*auth.Grant) error {
				return change(ctx)
			},
			TakeTurns: func(ctx context.Context, _, _ string) (context.Context, func()) { return ctx, func() {} },
		})
		defer l.Close()
		must(r.Propose(t.Context(), stateOf(t, r), wal.Entry{Create: new(wal.Create)}))
		test(t, l, r)
	})
}

func stateOf(t *testing.T, r *propose.Proposer) *wal.State {
	s := must(r.Confirm(t.Context()))
	defer s.Release()
	return s.State
}

// A restore's receiver has stopped, and its command goes on consenting.
func TestLandingIsAnsweredDuringEveryPauseOfARestore(t *testing.T) { landInEveryPause(t, 0) }

// Otherwise any writer could keep a restore from ever being logged, by sending its requests slowly.
func TestLandingThatArrivedSlowlyWaitsForARestore(t *testing.T) { landInEveryPause(t, time.Minute) }

func landInEveryPause(t *testing.T, upload time.Duration) {
	onOneServer(t, func(t *testing.T, l *Lander, r *propose.Proposer) {
		log := func(e wal.Entry) { must(r.Propose(t.Context(), stateOf(t, r), e)) }
		log(wal.Entry{Ask: &wal.Ask{Ticket: "ticket"}})
		for pause := 1; pause <= 4; pause++ {
			log(wal.Entry{Consent: &wal.Consent{Ticket: "ticket", Seen: 1}})
			o := l.newOrder(r.Repo(), Request{Change: Change{Branch: "refs/heads/absent", Strategy: Merge}, Arrived: time.Now().Add(-upload)})
			o.Landing.Since, o.Landing.ID[0] = stateOf(t, r).Position, byte(pause)
			if _, err := l.send(t.Context(), o); err != nil {
				t.Fatalf("in pause %d: %v", pause, err)
			}
			if waited := time.Since(o.began) - upload; waited < 2*time.Second {
				t.Errorf("pause %d held the landing for only %v", pause, waited)
			}
		}
	})
}

// Its first stacker has died. If the next held it for as long again, its receiver would have given up.
func TestNextStackerCountsHowLongALandingHasWaitedForARestore(t *testing.T) {
	onOneServer(t, func(t *testing.T, l *Lander, r *propose.Proposer) {
		must(r.Propose(t.Context(), stateOf(t, r), wal.Entry{Ask: &wal.Ask{Ticket: "ticket"}}))
		must(r.Propose(t.Context(), stateOf(t, r), wal.Entry{Consent: &wal.Consent{Ticket: "ticket", Seen: 1}}))
		o := l.newOrder(r.Repo(), Request{Change: Change{Branch: "refs/heads/absent", Strategy: Merge}, Arrived: time.Now().Add(-maxHeld)})
		o.Landing.Since, o.Landing.ID[0], o.sent = stateOf(t, r).Position, 1, o.began
		limit, called := stateOf(t, r).Restores.Waiting.PauseLimit(), time.Now()
		if err := l.call(t.Context(), l.peers.Self(), must(o.encode()), time.Now); err != nil || time.Since(called) >= limit {
			t.Errorf("it was held for %v more, in a pause of %v: %v", time.Since(called), limit, err)
		}
	})
}
