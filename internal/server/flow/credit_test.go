package flow

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
)

// push begins a request, and returns its ticket, which then waits as if for storage.
func (r *rig) push(account string, stage Stage) (*Ticket, error) {
	t := r.request(account)
	if r.config.Credit != nil {
		t.credit = r.config.Credit("")
	}
	err := t.begin(stage, 0)
	if err != nil {
		end(t)
	}
	t.Pause()
	return t, err
}

func (r *rig) setCredit(c credit.Credit) { r.config.Credit = func(string) credit.Credit { return c } }

// stall leaves many pushes waiting for a log that has no credit, each in the account that name gives.
func (r *rig) stall(name func(int) string) {
	for i := range 16 * standingPerPlace {
		r.expectPush("a push with credit", name(i), StartsPush, nil)
	}
	r.setCredit(credit.Full / listedFactor)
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

func TestLackOfCreditRefusesOnlyNewPushesOfThoseWhoHaveMost(t *testing.T) {
	onRig(t, func(r *rig) {
		r.stall(func(int) string { return "a/flood" })
		r.expectPush("one more of the flood", "a/flood", StartsPush, cost.ErrBusy)
		r.expectPush("a push that has been listed", "a/flood", ContinuesPush, nil)
		r.expectPush("a fetch", "a/flood", Starts, nil)
		r.expectPush("a sibling's push", "a/quiet", StartsPush, nil)
		r.expectPush("another tenant's push", "b", StartsPush, nil)
	})
}

func TestTokenForEachAgentGainsNoCredit(t *testing.T) {
	onRig(t, func(r *rig) {
		r.stall(func(i int) string { return fmt.Sprint("a/", i) })
		r.expectPush("one more agent's push", "a/new", StartsPush, cost.ErrBusy)
		r.expectPush("another tenant's push", "b", StartsPush, nil)
	})
}

func TestSuddenCrowdOfPushesIsLetIn(t *testing.T) {
	onRig(t, func(r *rig) {
		for range 512 {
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

func TestPushesBeginInProportionToTheirCredit(t *testing.T) {
	onRig(t, func(r *rig) {
		r.stall(func(int) string { return "a" })
		r.setCredit(credit.Full / 4)
		begun := 0
		for range 100 {
			if _, err := r.push("a", StartsPush); err == nil {
				begun++
			}
		}
		if begun != 25 {
			t.Errorf("%d pushes of 100 began, want a quarter", begun)
		}
	})
}

// A pushLoad is pushes that list, wait for a read, compute, wait for a swap and compute again.
type pushLoad struct {
	*rig
	// first is the stage of their first request. Gap is the time between two.
	first Stage
	gap   atomic.Int64
	// No swap ends before storeBack.
	storeBack             atomic.Int64
	had, refused, longest atomic.Int64
	mu                    sync.Mutex
}

const pushWork = time.Millisecond

func (r *rig) startPushes(first Stage, percent time.Duration) *pushLoad {
	l := &pushLoad{rig: r, first: first}
	l.offer(percent)
	r.running.Go(func() {
		for ; r.ctx.Err() == nil; time.Sleep(time.Duration(l.gap.Load())) {
			r.running.Go(l.pushOne)
		}
	})
	return l
}

func (l *pushLoad) offer(percent time.Duration) { l.gap.Store(int64(pushWork * 100 / percent)) }

func (l *pushLoad) pushOne() {
	const read, write = 10 * time.Millisecond, 30 * time.Millisecond
	due := now()
	ticket, err := l.push("a", l.first)
	if err == nil && l.first == StartsPush {
		time.Sleep(read)
		end(ticket)
		ticket, err = l.push("a", ContinuesPush)
	}
	if err != nil {
		l.refused.Add(1)
		return
	}
	defer end(ticket)
	time.Sleep(read)
	l.compute(ticket, pushWork*3/4)
	time.Sleep(max(2*write-now()%write, time.Duration(l.storeBack.Load())-now()))
	l.compute(ticket, pushWork/4)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longest.Store(max(l.longest.Load(), int64(now()-due)))
}

func (l *pushLoad) compute(t *Ticket, d time.Duration) {
	defer t.Pause()
	if t.Work(0) == nil {
		time.Sleep(d)
		l.had.Add(int64(d))
	}
}

// measure forgets what has happened, and lets a time pass.
func (l *pushLoad) measure(d time.Duration) {
	l.had.Store(0)
	l.refused.Store(0)
	l.longest.Store(0)
	l.pass(d)
}

func TestOverloadKeepsTheProcessorsBusyAndItsWaitsShort(t *testing.T) {
	for _, first := range []Stage{StartsPush, ContinuesPush} {
		for _, percent := range []time.Duration{150, 300} {
			onRig(t, func(r *rig) {
				const period = 2 * time.Second
				l := r.startPushes(first, percent)
				r.pass(2 * period)
				l.measure(period)
				had, longest := time.Duration(l.had.Load()), time.Duration(l.longest.Load())
				t.Logf("stage %d at %d%%: busy for %v of %v, and the slowest push took %v", first, percent, had, period, longest)
				if had < period*95/100 || longest > time.Second {
					t.Error("want 95% at least, and a second at most")
				}
				l.offer(70)
				r.pass(time.Second)
				l.measure(period)
				if l.refused.Load() > 0 {
					t.Errorf("%d pushes were refused a second after the overload", l.refused.Load())
				}
			})
		}
	}
}

func TestBurstIsNotTurnedAway(t *testing.T) {
	onRig(t, func(r *rig) {
		l := r.startPushes(StartsPush, 35)
		for range 2 {
			r.pass(time.Second)
			l.offer(135)
			r.pass(time.Second)
			l.offer(35)
		}
		if l.refused.Load() > 0 {
			t.Errorf("%d pushes were refused", l.refused.Load())
		}
	})
}

// The store answers reads, so no outage is noted.
func TestBriefOutageOfWritesTurnsAwayNoPush(t *testing.T) {
	for _, first := range []Stage{StartsPush, ContinuesPush} {
		onRig(t, func(r *rig) {
			l := r.startPushes(first, 40)
			r.pass(time.Second)
			l.storeBack.Store(int64(now() + 5*time.Second))
			l.measure(8 * time.Second)
			if l.refused.Load() > 0 {
				t.Errorf("stage %d: %d pushes were refused", first, l.refused.Load())
			}
		})
	}
}

func TestOverloadIsTurnedAwayThoughAnOutageCameBefore(t *testing.T) {
	onRig(t, func(r *rig) {
		l := r.startPushes(StartsPush, 20)
		l.storeBack.Store(int64(now() + 3*time.Second))
		r.pass(5 * time.Second)
		l.offer(300)
		l.measure(time.Second)
		if l.refused.Load() == 0 {
			t.Error("no push was refused in the overload's first second")
		}
	})
}

// Work that takes no turns, such as the log's, makes the ticks late.
func TestLateTicksCostCreditUnlessOneWasAPause(t *testing.T) {
	onRig(t, func(r *rig) {
		for range standingPerPlace {
			r.expectPush("one of a few", "a", StartsPush, nil)
		}
		r.timeTick(now() - time.Minute)
		r.expectPush("a push just after a pause", "a", StartsPush, nil)
		r.pass(time.Second)
		r.expectPush("a push a second later", "a", StartsPush, nil)
		for range 2 * overloadTime / tickGap {
			r.timeTick(now() - burstBacklog)
			time.Sleep(tickGap)
		}
		r.expectPush("a push while all ticks are late", "a", StartsPush, cost.ErrBusy)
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

func TestRepositoryThatIsBehindTakesOnlyAFewPushesAtATime(t *testing.T) {
	onSite(t, func(s *site) {
		s.config.Credit = func(path string) credit.Credit {
			if strings.HasSuffix(path, "/behind") {
				return 0
			}
			return credit.Full
		}
		var (
			few      []client
			overload atomic.Int64
		)
		s.config.OnOverload = func() { overload.Add(1) }
		for range standingPerPlace {
			few = append(few, s.begin("/push/behind?as=a&sleep=1"))
		}
		s.expect("one more", s.begin("/push/behind?as=a"), http.StatusServiceUnavailable)
		s.expectAtOnce("a push to another repository", "/push?as=a")
		s.expectAtOnce("another tenant's", "/push/behind?as=b")
		s.expectAtOnce("a fetch", "/behind?as=a")
		for _, c := range few {
			s.expect("one of the few", c, http.StatusOK)
		}
		if got := overload.Load(); got != 1 {
			t.Errorf("%d overloads were reported, want one, for the push that was refused", got)
		}
	})
}

func TestOnlyAKnownClientIsRefusedWithoutATurn(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCredit(0)
		known, stranger := s.begin("as=a"), s.begin("")
		s.expect("a request with a token", known, http.StatusOK)
		s.expect("one without", stranger, http.StatusOK)
		for range standingPerPlace {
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
		r.stall(func(int) string { return "a" })
		r.setCredit(0)
		r.expectPush("one more", "a", ContinuesPush, cost.ErrBusy)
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

// A client that had to connect again would cost more than the push, and many of them all the sockets.
func TestRefusedPostKeepsItsConnection(t *testing.T) {
	onSite(t, func(s *site) {
		s.stall(func(int) string { return "a" })
		s.setCredit(0)
		c := s.begin("/push?as=a", "Content-Length: 5000")
		for range 2 {
			c.Write(make([]byte, 5000))
			s.expect("a push", c, http.StatusServiceUnavailable)
			io.WriteString(c, post("/push?as=a", "Content-Length: 5000"))
		}
	})
}

// The owner must give way to a newcomer, and its push has waited longest.
func TestIdleConnectionIsCutOffBeforeAPushThatAwaitsItsVerdict(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[sockets].capacity = 4
		push, err := r.push("a", ContinuesPush)
		r.expectResult("the push", err, nil)
		r.pass(time.Second)
		var kept []*Ticket
		for range 3 {
			idle := r.request("a").conn.renew(r.ctx, []string{"a"}, true)
			defer end(idle)
			kept = append(kept, idle)
		}
		if late := r.request("b"); countCut(push, late) > 0 || countCut(kept...) != 1 {
			t.Errorf("the push was cut off: %t; the newcomer: %t; idle connections: %d; want one of those", wasCut(push), wasCut(late), countCut(kept...))
		}
	})
}

// Its listing has waited for a processor, so a refusal would come late, and waste that work.
func TestPostOutlastsASwingOfTheBacklogIfItsConnectionHasListed(t *testing.T) {
	onRig(t, func(r *rig) {
		var listing *Ticket
		for range 2 * standingPerPlace {
			listing, _ = r.push("a", StartsPush)
		}
		r.mu.Lock()
		r.ledger.lateness = 9 * usualBacklog / wakings
		r.ledger.noteRefusal()
		r.mu.Unlock()
		r.expectPush("a post on a new connection", "a", ContinuesPush, cost.ErrBusy)
		for _, want := range []error{nil, cost.ErrBusy} {
			post := listing.conn.renew(r.ctx, []string{"a"}, false)
			defer end(post)
			r.expectResult("a post on that of a listing", post.begin(ContinuesPush, 0), want)
		}
	})
}
