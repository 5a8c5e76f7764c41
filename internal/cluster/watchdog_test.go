package cluster

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// pausablePeer is a [Pinger] with one peer.
type pausablePeer struct {
	paused, suspected atomic.Bool
	pings             atomic.Int64
}

func (p *pausablePeer) Suspect(Member) { p.suspected.Store(true) }

func (p *pausablePeer) Ping(ctx context.Context, _ Member) error {
	p.pings.Add(1)
	if p.paused.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestWatchdogGivesUpAPausedPeerAndNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			p      pausablePeer
			silent atomic.Int64
		)
		w := NewWatchdog(t.Context(), &p)
		for range 3 {
			defer w.Watch(Member{Name: "b"}, func() { silent.Add(1) })()
		}
		time.Sleep(time.Minute + quietTime/2)
		if silent.Load() > 0 || p.suspected.Load() {
			t.Fatal("a peer that answers pings was given up")
		}
		p.paused.Store(true)
		p.pings.Store(0)
		time.Sleep(quietTime + watchdogTimeout)
		if silent.Load() != 3 || p.pings.Load() != 1 || !p.suspected.Load() {
			t.Errorf("%d callers were told, after %d pings; suspected: %v", silent.Load(), p.pings.Load(), p.suspected.Load())
		}
	})
}

func TestWatchdogDoesNotPingAPeerThatIsAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pausablePeer
		w, b := NewWatchdog(t.Context(), &p), Member{Name: "b"}
		defer w.Watch(b, func() {})()
		for range 10 {
			w.Heard(b)
			time.Sleep(quietTime * 2 / 3)
		}
		if n := p.pings.Load(); n > 0 {
			t.Errorf("%d pings", n)
		}
	})
}

// A watchdog's timeout has no room for a handshake with each ping.
func TestPingKeepsItsConnectionAndAProbeDoesNot(t *testing.T) {
	withPipedLoner(t, func(t *testing.T, a *node, made, open *atomic.Int32) {
		for i, step := range []struct {
			ping       func(context.Context, Member) error
			made, open int32
		}{{a.pingBriefly, 1, 0}, {a.Ping, 2, 1}, {a.Ping, 2, 1}, {a.pingBriefly, 2, 1}} {
			err := step.ping(t.Context(), a.Self())
			synctest.Wait()
			if err != nil || made.Load() != step.made || open.Load() != step.open {
				t.Fatalf("after ping %d, %d of %d connections are open, want %d of %d; its error is %v", i, open.Load(), made.Load(), step.open, step.made, err)
			}
		}
	})
}

// slowPeers is a [Pinger] whose peers answer after a delay.
type slowPeers struct{ delay atomic.Int64 }

func (*slowPeers) Suspect(Member) {}

func (p *slowPeers) Ping(ctx context.Context, _ Member) error {
	clock.Sleep(ctx, time.Duration(p.delay.Load()))
	return ctx.Err()
}

func TestWatchdogGrowsPatientOnlyWhileSeveralPeersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p slowPeers
		w := NewWatchdog(t.Context(), &p)
		givenUp := func(names ...string) (count int) {
			for i := range 40 {
				if !w.Alive(Member{Name: names[i%len(names)]}) {
					count++
				}
				time.Sleep(time.Second)
			}
			return count
		}
		p.delay.Store(int64(3 * watchdogTimeout))
		if n := givenUp("a", "b"); n > 3 {
			t.Errorf("slow peers were given up %d times of 40, want only the first few", n)
		}
		time.Sleep(maxDoublings * calmTime)
		if got := w.Stretch(time.Second); got != time.Second {
			t.Errorf("after a calm, a second is stretched to %v", got)
		}
		if n := givenUp("a"); n < 40 {
			t.Errorf("a lone slow peer was given up %d times of 40, want all", n)
		}
	})
}

// Each caller that leaves a slow committer makes a rival of the next in rank.
func TestCallersStopLeavingPeersThatAllAnswerALittleLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			p    slowPeers
			left atomic.Int64
		)
		p.delay.Store(int64(latePingTime * 5 / 4))
		w := NewWatchdog(t.Context(), &p)
		for i := range 20 {
			stop := w.WatchClosely(Member{Name: []string{"a", "b"}[i%2]}, func() { left.Add(1) })
			time.Sleep(quietTime + 2*latePingTime)
			stop()
		}
		if left.Load() > 2 {
			t.Errorf("%d callers of 20 left, want only the first", left.Load())
		}
	})
}

func TestOnlyASteadyStreamStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalls atomic.Int64
		heard, stop := NewWatchdog(t.Context(), new(pausablePeer)).WatchStream(func() { stalls.Add(1) })
		defer stop()
		for _, messages := range []int{steadyMessages - 1, steadyMessages - 1, 3 * steadyMessages, 1} {
			for range messages {
				heard()
				time.Sleep(quietTime / 2)
			}
			time.Sleep(time.Second)
		}
		if stalls.Load() != 1 {
			t.Errorf("%d stalls, want one", stalls.Load())
		}
	})
}

func TestCallerJoinsAPingThatIsAboutToFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pausablePeer
		p.paused.Store(true)
		w, b, silent := NewWatchdog(t.Context(), &p), Member{Name: "b"}, make(chan struct{})
		go w.Alive(b)
		time.Sleep(watchdogTimeout - quietTime/2)
		defer w.Watch(b, func() { close(silent) })()
		<-silent
		if p.pings.Load() != 1 {
			t.Errorf("%d pings, want one", p.pings.Load())
		}
	})
}

// A ping may wait for a new connection while the open ones bring answers.
func TestPeerThatAnswersCallsIsNotGivenUpForAPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pausablePeer
		p.paused.Store(true)
		w, b := NewWatchdog(t.Context(), &p), Member{Name: "b"}
		go w.Alive(b)
		for range 60 {
			time.Sleep(watchdogTimeout / 2)
			w.Heard(b)
		}
		if p.suspected.Load() {
			t.Error("the peer was suspected")
		}
	})
}

// The rest of a loop takes up to 190 ms, and a pause of its committer may make it 300.
func TestCloseWatcherSoonLeavesAPausedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p slowPeers
		p.delay.Store(int64(time.Hour))
		begun, left := time.Now(), make(chan time.Duration, 2)
		defer NewWatchdog(t.Context(), &p).WatchClosely(Member{Name: "a"}, func() { left <- time.Since(begun) })()
		if took := <-left; took > 111*time.Millisecond {
			t.Errorf("it left after %v", took)
		}
	})
}

type distantPeers struct{ slowPeers }

func (*distantPeers) Remote() bool { return true }

func TestRemoteServerStaysWithADistantPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p distantPeers
		p.delay.Store(int64(150 * time.Millisecond))
		defer NewWatchdog(t.Context(), &p).WatchClosely(Member{Name: "a"}, func() { t.Error("it left") })()
		time.Sleep(3 * calmTime)
	})
}
