package commit

import (
	"context"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

func delayed(d time.Duration) buckettest.Hook {
	return func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op != buckettest.Delete { // The hook runs for each key, where a store takes them all at once.
			time.Sleep(d)
		}
		return apply()
	}
}

// A committer that is short of processors answers pings late, and its swaps take longer. Its
// first late pings look like a pause, which must be left within a second. The later ones do not.
func TestCommitterThatIsShortOfProcessorsIsNotLeft(t *testing.T) {
	for _, ping := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		inWorld(t, 2, func(w *world) {
			a, b := w.servers[0], w.servers[1]
			b.pingTime.Store(int64(ping))
			a.fault = delayed(400 * time.Millisecond)
			defer a.keepBusy()()
			for i := range 60 {
				b.config.Watchdog.NoteOverload()
				b.suspected.Clear() // As a probe would.
				ctx, cancel := context.WithTimeout(w.Context(), maxStall)
				_, committer, _ := b.Submit(ctx, testRepo, newProposal(), Head{})
				cancel()
				if i >= 3 && committer != a.self {
					w.Fatalf("with pings of %v, push %d left a committer that was winning its swaps", ping, i)
				}
			}
		})
	}
}

// The call waits, as for a full link, while the committer goes on with others.
func TestCommitterThatGetsOnIsWaitedForButNotForEver(t *testing.T) {
	for wait, wantLeft := range map[time.Duration]bool{3 * forwardTimeout: false, 15 * time.Second: true} {
		inWorld(t, 2, func(w *world) {
			a, b := w.servers[0], w.servers[1]
			a.Handle(commitCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
				time.Sleep(wait)
				return a.serveCommit(ctx, from, body)
			})
			defer a.keepBusy()()
			ctx, leave := context.WithCancelCause(w.Context())
			defer leave(nil)
			_, err := b.call(ctx, route{testRepo, a.self}, parcel{proposals: []wal.Proposal{newProposal()}}, Head{}, leave)
			if (ctx.Err() != nil) != wantLeft || (err != nil) != wantLeft {
				w.Errorf("a call that waits for %v: got %v", wait, err)
			}
		})
	}
}

func TestOnlyTheFirstPushWaitsForACommitterWhoseLinkIsSlow(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		a.fault = delayed(3 * time.Second)
		a.readAsReplicasDo()
		b.submit(newProposal())
		begun := time.Now()
		b.submit(newProposal())
		if took := time.Since(begun); took > time.Second {
			w.Errorf("the second push took %v", took)
		}
		time.Sleep(shunTime)
		if b.nextCommitter(testRepo, nil) != a.self {
			w.Error("the committer is never tried again")
		}
	})
}

func TestBriefPausesDoNotSlowTheFailoverFromALongOne(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		for range 4 {
			b.submit(newProposal())
			time.Sleep(time.Second / 2)
			b.pingTime.Store(int64(330 * time.Millisecond))
			b.config.Watchdog.Alive(a.self)
			time.Sleep(time.Second)
			b.pingTime.Store(0)
			b.suspected.Clear()
		}
		a.silent.Store(true)
		begun := time.Now()
		b.submit(newProposal())
		if took := time.Since(begun); took >= time.Second {
			w.Errorf("the push took %v", took)
		}
	})
}

// lateUnderOverload has a server turn pushes away while its committer answers pings late. It returns how many of 20 pushes left that committer.
func (s *server) lateUnderOverload(committer *server) (left int) {
	s.pingTime.Store(int64(300 * time.Millisecond))
	committer.fault = delayed(400 * time.Millisecond)
	defer committer.keepBusy()()
	for range 20 {
		s.config.Watchdog.NoteOverload()
		s.suspected.Clear() // As a probe would.
		_, by, err := s.Submit(s.w.Context(), testRepo, newProposal(), Head{})
		if err != nil {
			s.w.Fatal(err)
		}
		if by != committer.self {
			left++
		}
	}
	return left
}

func TestOnsetOfAnOverloadMakesNoRival(t *testing.T) {
	var left int
	inWorld(t, 2, func(w *world) { left = w.servers[1].lateUnderOverload(w.servers[0]) })
	if left > 0 {
		t.Errorf("%d pushes left a committer that was winning its swaps", left)
	}
}

func TestCommitterThatIsPausedInOrAfterAnOverloadIsLeftInASecond(t *testing.T) {
	for _, stillRefusing := range []bool{false, true} {
		for _, prompt := range []time.Duration{2 * time.Second, 30 * time.Second} {
			inWorld(t, 2, func(w *world) {
				a, b := w.servers[0], w.servers[1]
				b.lateUnderOverload(a)
				b.pingTime.Store(0)
				time.Sleep(prompt)
				if stillRefusing {
					b.config.Watchdog.NoteOverload()
				}
				a.silent.Store(true)
				begun := time.Now()
				b.submit(newProposal())
				if took := time.Since(begun); took >= time.Second {
					t.Errorf("%v after the last late ping, and still refusing pushes: %t, a push took %v", prompt, stillRefusing, took)
				}
			})
		}
	}
}
