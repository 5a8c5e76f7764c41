package flow

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
)

// push begins a request, and returns its ticket, which then waits as if for storage.
func (r *rig) push(account string, stage Stage) (*Ticket, error) {
	t := r.request(account)
	err := t.begin(stage, 0)
	if err != nil {
		t.turnedAway()
		end(t)
	}
	t.Pause()
	return t, err
}

// stall leaves a full window of pushes waiting, each in the account that name gives.
func (r *rig) stall(name func(int) string) {
	for i := range minWindowPerPlace {
		_, err := r.push(name(i), StartsPush)
		r.expectResult("a push into a window with room", err, nil)
	}
	r.pass(windowTime)
}

func (r *rig) expectPush(what, account string, stage Stage, want error) {
	r.Helper()
	before := now()
	_, err := r.push(account, stage)
	r.expectResult(what, err, want)
	if now() != before {
		r.Errorf("%s waited for %v", what, now()-before)
	}
}

func TestFullWindowRefusesOnlyNewPushesOfThoseWhoFillIt(t *testing.T) {
	onRig(t, func(r *rig) {
		r.stall(func(int) string { return "a/flood" })
		r.expectPush("one more of the flood", "a/flood", StartsPush, cost.ErrBusy)
		r.expectPush("a push that has been listed", "a/flood", ContinuesPush, nil)
		r.expectPush("a fetch", "a/flood", Starts, nil)
		r.expectPush("a sibling's push", "a/quiet", StartsPush, nil)
		r.expectPush("another tenant's push", "b", StartsPush, nil)
	})
}

func TestTokenForEachAgentGainsNoRoomInTheWindow(t *testing.T) {
	onRig(t, func(r *rig) {
		r.stall(func(i int) string { return fmt.Sprint("a/", i) })
		r.expectPush("one more agent's push", "a/new", StartsPush, cost.ErrBusy)
		r.expectPush("another tenant's push", "b", StartsPush, nil)
	})
}

func TestSuddenCrowdOfPushesIsLetIn(t *testing.T) {
	onRig(t, func(r *rig) {
		for range 4 * minWindowPerPlace {
			r.expectPush("a push of the crowd", "a", StartsPush, nil)
		}
	})
}

func TestOneOwnersStalledPushesTurnAwayNoKnock(t *testing.T) {
	onRig(t, func(r *rig) {
		r.stall(func(int) string { return "a" })
		ticket := r.request(newcomers)
		defer end(ticket)
		r.expectResult("a knock", ticket.begin(Knocks, 0), nil)
	})
}

// The processors are idle, and something else serves a third of what is offered.
func TestWindowKeepsASlowLogBusyAndItsWaitsShort(t *testing.T) {
	onRig(t, func(r *rig) {
		const each, period = 2 * time.Millisecond, 4 * time.Second
		var had, longest, refused atomic.Int64
		var gap atomic.Int64
		log := make(chan struct{}, 1)
		commit := func() {
			due := now()
			ticket, err := r.push("a", StartsPush)
			if err != nil {
				refused.Add(1)
				return
			}
			defer end(ticket)
			log <- struct{}{}
			time.Sleep(each)
			<-log
			had.Add(int64(each))
			longest.Store(max(longest.Load(), int64(now()-due)))
		}
		gap.Store(int64(each / 3))
		r.running.Go(func() {
			for ; r.ctx.Err() == nil; time.Sleep(time.Duration(gap.Load())) {
				r.running.Go(commit)
			}
		})
		r.pass(period)
		had.Store(0)
		longest.Store(0)
		r.pass(period)
		r.expectShare("the log", &had, period, 1)
		if took := time.Duration(longest.Load()); took > 2*windowTime {
			t.Errorf("a push waited for %v", took)
		}
		gap.Store(int64(2 * each))
		r.pass(2 * windowTime)
		refused.Store(0)
		r.pass(period)
		if refused.Load() > 0 {
			t.Errorf("%d pushes were refused after the overload", refused.Load())
		}
	})
}

func TestFewSlowPushesAreRefusedOnlyOnceTheProcessorsHaveLongBeenBusy(t *testing.T) {
	onRig(t, func(r *rig) {
		for range leastOpenPerPlace {
			r.expectPush("one of a few", "a", StartsPush, nil)
		}
		r.runnable.Store(100)
		r.pass(overloadTime / 2)
		r.expectPush("a push in a burst", "a", StartsPush, nil)
		r.runnable.Store(0)
		r.expectPush("a push that wakes the ticks", "a", StartsPush, nil)
		r.pass(overloadTime)
		r.runnable.Store(100)
		r.expectPush("a push in a stall", "a", StartsPush, nil)
		r.pass(2 * tickGap)
		r.expectPush("a push in an overload", "a", StartsPush, cost.ErrBusy)
		r.expectPush("another tenant's", "b", StartsPush, nil)
	})
}

func TestPushThatWaitsForItsVerdictKeepsItsSocket(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[sockets].capacity = 1
		push, err := r.push("a", ContinuesPush)
		r.expectResult("the push", err, nil)
		r.pass(r.pools[sockets].patience + 1)
		if late := r.request("a"); wasCut(push) || !wasCut(late) {
			t.Errorf("the push was cut off: %t; the later request: %t; want only that", wasCut(push), wasCut(late))
		}
	})
}

func TestWavesOfWorkDoNotKeepTheWindowClosedAfterAStall(t *testing.T) {
	onRig(t, func(r *rig) {
		var stalled []*Ticket
		for range minWindowPerPlace {
			push, _ := r.push("a", StartsPush)
			stalled = append(stalled, push)
		}
		r.pass(windowTime)
		r.expectPush("a push in the stall", "a", StartsPush, cost.ErrBusy)
		for _, push := range stalled[minWindowPerPlace/2:] {
			end(push)
		}
		for _, wave := range []struct {
			lasts time.Duration
			want  error
		}{{waveTime / 2, nil}, {waveTime / 2, nil}, {2 * waveTime, cost.ErrBusy}} {
			r.runnable.Store(0)
			r.pass(2 * tickGap)
			r.expectPush("a push between waves", "a", StartsPush, nil)
			r.runnable.Store(1000)
			r.pass(wave.lasts)
			r.expectPush(fmt.Sprint("a push in a wave of ", wave.lasts), "a", StartsPush, wave.want)
		}
	})
}

func TestRepositoryThatIsBehindTakesOnlyAFewPushesAtATime(t *testing.T) {
	onSite(t, func(s *site) {
		s.config.IsBehind = func(r *http.Request) bool { return r.URL.Query().Has("behind") }
		var few []client
		for range leastOpenPerPlace {
			few = append(few, s.begin("/push?as=a&behind&sleep=1"))
		}
		s.expect("one more", s.begin("/push?as=a&behind"), http.StatusServiceUnavailable)
		s.expectAtOnce("a push to another repository", "/push?as=a")
		s.expectAtOnce("another tenant's", "/push?as=b&behind")
		s.expectAtOnce("a fetch", "as=a&behind")
		for _, c := range few {
			s.expect("one of the few", c, http.StatusOK)
		}
	})
}

func TestOnlyAKnownClientIsRefusedWithoutATurn(t *testing.T) {
	onSite(t, func(s *site) {
		s.config.IsBehind = func(*http.Request) bool { return true }
		known, stranger := s.begin("as=a"), s.begin("")
		s.expect("a request with a token", known, http.StatusOK)
		s.expect("one without", stranger, http.StatusOK)
		for range leastOpenPerPlace {
			s.expectPush("one of a few", "a", StartsPush, nil)
		}
		s.request("a").Work(0) // It has the only processor.
		for c, want := range map[client]int{known: http.StatusServiceUnavailable, stranger: broken} {
			io.WriteString(c, post("/push?as=a"))
			c.SetReadDeadline(time.Now().Add(1))
			s.expect("a push", c, want)
		}
	})
}

func TestPushesThatNeverListAreBoundedToo(t *testing.T) {
	onRig(t, func(r *rig) {
		for range hopelessWindows * minWindowPerPlace {
			r.expectPush("a push of a burst", "a", ContinuesPush, nil)
		}
		r.pass(briefOutage - windowTime)
		r.expectPush("one more, while the store may only be holding writes", "a", ContinuesPush, nil)
		r.pass(2 * windowTime)
		r.expectPush("one more, once none has ended", "a", ContinuesPush, cost.ErrBusy)
		r.expectPush("another tenant's", "b", ContinuesPush, nil)
	})
}

func TestPushThatAwaitsItsVerdictIsNotCutOffForALaterOnesMemory(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[smallMemory].capacity = smallBytes + connBytes
		first, err := r.push("a", ContinuesPush)
		r.expectResult("the first", err, nil)
		r.pass(2 * time.Second)
		r.expectResult("the later one's memory", r.request("a").Reserve("body", smallBytes), cost.ErrBusy)
		r.expectResult("the first, afterwards", first.ctx.Err(), nil)
	})
}

func TestOutageThatLeftNoBacklogDoesNotOpenTheWindow(t *testing.T) {
	onRig(t, func(r *rig) {
		ended := now()
		r.config.SinceOutage = func() time.Duration { return now() - ended }
		during, _ := r.push("a", StartsPush)
		end(during)
		r.pass(2 * time.Second)
		r.stall(func(int) string { return "a" })
		r.expectPush("one more than the window holds", "a", StartsPush, cost.ErrBusy)
	})
}

// The store answers reads, so no outage is noted.
func TestBriefOutageOfWritesTurnsAwayNoListing(t *testing.T) {
	var err error
	onRig(t, func(r *rig) {
		r.stall(func(int) string { return "a" })
		_, err = r.push("a", StartsPush)
	})
	knownbug.ShowsAs(t, "brief-write-outage-refuses-pushes", err, "too busy")
}
