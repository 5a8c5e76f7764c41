package land

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

func (w *world) requireChecks(queue bool) {
	s := w.state()
	settings := s.Settings
	settings.Protections = []wal.Protection{{Pattern: git.DefaultBranch, Queue: queue, Checks: []wal.RequiredCheck{{Name: "ci"}}}}
	w.log(wal.Entry{Since: s.Position, Configure: &wal.Configure{Settings: settings}})
}

func (w *world) pass(commit git.ID) {
	w.log(wal.Entry{Since: w.state().Position, Check: &wal.Check{Commit: commit, Name: "ci", State: wal.CheckSuccess}})
}

// await has a commit wait, and pass.
func (w *world) await(actor string, commit git.ID) wal.Wait {
	wait := wal.Wait{Source: "refs/heads/" + commit.String(), Commit: commit, Branch: git.DefaultBranch, Order: must(cbor.Marshal(storedOrder{
		Strategy: Merge, Committer: git.Ident("a <a> 1 +0000"),
	}))}
	w.log(wal.Entry{Actor: actor, Since: w.state().Position, BeginWait: &wal.BeginWait{Wait: wait, Marker: "marker"}})
	w.pass(commit)
	return wait
}

// awaitFile is await for a change that adds a file.
func (w *world) awaitFile(actor, path string) wal.Wait {
	id, data := w.commit(w.root, path, []byte(path))
	must(push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: "refs/heads/" + id.String(), New: id}}, Pack: data}))
	return w.await(actor, id)
}

func (w *world) landReady() {
	must(w.target.ConfirmHead(w.Context()))
	_ = w.lander.LandReady(w.Context(), uploadedTo) // It fails while any landing does.
}

// runUntilEnd wakes the lander each second, passes each candidate, and returns how long a landing took to end.
func (w *world) runUntilEnd(wait wal.Wait) time.Duration {
	begun := time.Now()
	for must(w.state().Waits().Get(wait.Source)).Position != 0 && time.Since(begun) < 5*time.Minute {
		w.landReady()
		queue, _ := w.state().QueueOf(git.DefaultBranch)
		for _, c := range queue.Chain {
			if c.State != wal.CheckSuccess {
				w.pass(c.Members.Commit())
			}
		}
		time.Sleep(time.Second)
	}
	return time.Since(begun)
}

func (w *world) hasLanded(wait wal.Wait) bool {
	s := must(w.other.Confirm(w.Context()))
	defer s.Release()
	return must(must(w.lander.newStack(w.Context(), s, git.DefaultBranch)).has(wait.Commit))
}

// diffHook runs when lines are to be compared.
type diffHook struct {
	cost.Free
	run func() error
}

func (h diffHook) Reserve(purpose string, _ int64) error {
	if purpose == "diff" {
		return h.run()
	}
	return nil
}

func TestOthersPassALandingThatKeepsFailingAndItIsNotDropped(t *testing.T) {
	t.Parallel()
	errFault := errors.New("a fault")
	hangs := func(ctx context.Context) error {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
		return errFault
	}
	for name, c := range map[string]struct {
		fault func(context.Context) error
		// more is how many others fail too.
		more                 int
		inMerge, inCandidate bool
	}{
		"its merge times out":       {fault: func(context.Context) error { time.Sleep(13 * time.Second); return nil }, inMerge: true},
		"its merge panics":          {fault: func(context.Context) error { panic("a bug") }, inMerge: true},
		"its token's check hangs":   {fault: hangs},
		"many fail at once":         {fault: func(context.Context) error { return errFault }, more: maxTriedChanges},
		"it fails once it's merged": {fault: func(context.Context) error { return errFault }, inCandidate: true},
		"it hangs once it's merged": {fault: hangs, inCandidate: true},
	} {
		for _, queue := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", queue), func(t *testing.T) {
				inWorld(t, func(w *world) {
					var isFaulty atomic.Bool
					fault := func(ctx context.Context, applies bool) error {
						if applies && isFaulty.Load() {
							return c.fault(ctx)
						}
						return nil
					}
					w.lander.Ended = func(ctx context.Context, g *auth.Grant, _ []auth.Signer, _ time.Time) (string, error) {
						return "", fault(ctx, g.Subject == "bad" && !c.inMerge)
					}
					w.lander.TakeTurns = func(ctx context.Context, _, _ string) (context.Context, func()) {
						return cost.With(ctx, diffHook{run: func() error { return fault(ctx, c.inMerge) }}), func() {}
					}
					base := w.keep(files{"root": "root", "table": table()}, w.root)
					w.moveTo(w.keep(files{"root": "root", "table": table(1)}, base))
					w.requireChecks(queue)
					bad := w.await("bad", w.keep(files{"root": "root", "table": table(100)}, base))
					for i := range c.more {
						w.awaitFile("bad", fmt.Sprint("bad", i))
					}
					if c.inCandidate && queue {
						w.landReady()
					}
					isFaulty.Store(true)
					var waited time.Duration
					for i := range 10 {
						good := w.awaitFile("good", fmt.Sprint("good", i))
						waited += w.runUntilEnd(good)
						if !w.hasLanded(good) {
							t.Fatalf("the change %d has not landed after %v", i, waited)
						}
					}
					if waited > time.Minute || w.state().Gate.WaitCounts.All != int64(1+c.more) {
						t.Errorf("ten changes took %v, and %d are left; want a minute at most, and all that fail", waited, w.state().Gate.WaitCounts.All)
					}
					isFaulty.Store(false)
					if took := w.runUntilEnd(bad); !w.hasLanded(bad) || took > time.Minute {
						t.Errorf("%v after its fault has ended, it has landed: %v", took, w.hasLanded(bad))
					}
				})
			})
		}
	}
}

func TestOthersPassAFailingMemberThoughNoServerLivesLong(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		var isFaulty atomic.Bool
		w.lander.Ended = func(_ context.Context, g *auth.Grant, _ []auth.Signer, _ time.Time) (string, error) {
			if g.Subject == "bad" && isFaulty.Load() {
				return "", errors.New("a fault")
			}
			return "", nil
		}
		w.moveTo(w.keep(files{"root": "root", "ahead": "1"}, w.root))
		w.requireChecks(true)
		bad := w.awaitFile("bad", "bad")
		w.landReady()
		isFaulty.Store(true)
		good := w.awaitFile("good", "good")
		for i := 1; i <= 20; i++ {
			defer time.AfterFunc(time.Duration(i)*maxHoldUp/4, w.lander.troubled.Purge).Stop() // So does a restart.
		}
		if took := w.runUntilEnd(good); !w.hasLanded(good) || took < maxHoldUp || took > 2*maxHoldUp {
			t.Errorf("after %v the other change has landed: %v; want it soon after %v", took, w.hasLanded(good), maxHoldUp)
		}
		isFaulty.Store(false)
		w.runUntilEnd(bad)
		if !w.hasLanded(bad) {
			t.Error("the change has not landed after its fault")
		}
	})
}

func TestOnlyAChangeThatLeavesACandidateIsAWithdrawal(t *testing.T) {
	t.Parallel()
	for reason, isWithdrawal := range map[string]bool{"the token was revoked": true, wal.FailedMerged + "1234: ci": false, "conflict": false} {
		m, now := &manners{merged: map[wal.Position]int{}, debts: map[sender]debt{}}, time.Now()
		for p := wal.Position(1); p <= 2; p++ {
			m.noteStep(&wal.QueueStep{Added: wal.Members{{Position: p}}})
			if reason == "conflict" {
				m.noteStep(&wal.QueueStep{Ended: []wal.Ending{{Position: p, Reason: reason}}})
			}
			m.read([]wal.Event{{Position: 10 + p, Kind: wal.EventWait, Waits: []wal.WaitChange{{Wait: wal.Wait{Position: p}, Reason: reason}}}}, now)
		}
		if _, benched := m.part([]wal.Wait{{}}, now); (len(benched) > 0) != isWithdrawal {
			t.Errorf("after %q twice, %d are benched", reason, len(benched))
		}
	}
}
