package flow

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

// sent returns pushes that have computed, hold memory, and await their verdicts.
func (r *rig) sent(account string, stage Stage, count int) (pushes []*Ticket, verdicts []func()) {
	for range count {
		push, err := r.push(account, stage)
		r.expectResult("a push", err, nil)
		r.expectResult("its memory", push.Reserve("pack", smallBytes), nil)
		r.expectResult("its work", compute(push, 2*slice, new(atomic.Int64)), nil)
		push.Pause()
		done, err := cost.Spare(cost.With(r.ctx, push))
		r.expectResult("its sending", err, nil)
		pushes, verdicts = append(pushes, push), append(verdicts, done)
	}
	return pushes, verdicts
}

func TestFullHeapCutsOffNoPushThatAwaitsItsVerdict(t *testing.T) {
	for _, stage := range []Stage{Starts, StartsPush, ContinuesPush, ContinuesLargePush} {
		onRig(t, func(r *rig) {
			pushes, verdicts := r.sent("acme/agents", stage, 4)
			r.pass(12 * time.Second)
			r.collect(6)
			for _, verdict := range verdicts {
				verdict()
			}
			r.collect(6)
			if cut := countCut(pushes...); cut > 0 {
				t.Errorf("at stage %d, %d of 4 were cut off before they could answer", stage, cut)
			}
			r.pass(answerTime)
			r.collect(6)
			if countCut(pushes...) == 0 {
				t.Errorf("at stage %d, they are spared for good", stage)
			}
			for _, push := range pushes {
				if _, err := push.Spare(); wasCut(push) && err == nil {
					t.Error("one that has been cut off may send a change")
				}
			}
		})
	}
}

func TestFullPoolCutsOffNoPushThatAwaitsItsVerdictAndServesOthers(t *testing.T) {
	onRig(t, func(r *rig) {
		const count = 8
		r.pools[smallMemory].capacity = count * (connBytes + smallBytes)
		pushes, verdicts := r.sent("acme/agents", ContinuesLargePush, count)
		other := r.request("other")
		r.expectResult("another tenant's request", r.start(func() error { return other.Reserve("answer", smallBytes) })(), nil)
		if cut := countCut(pushes...); cut > 0 {
			t.Errorf("%d were cut off", cut)
		}
		for _, verdict := range verdicts {
			verdict()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if held := r.root.held[smallMemory]; held != (count+1)*(connBytes+smallBytes) {
			t.Errorf("after their verdicts %d bytes are counted; want all that they hold", held)
		}
	})
}

func TestHeapWatchCutsOffNobodyIfTheCachesAreEnough(t *testing.T) {
	onRig(t, func(r *rig) {
		var cached atomic.Int64
		r.config.CachedBytes = cached.Load
		cached.Store(r.config.MemoryBytes / 8)
		streams := r.worked("acme", 4, 10*time.Millisecond)
		r.collect(6)
		if countCut(streams...) > 0 || r.shrinks.Load() == 0 {
			t.Errorf("it cut off %d, and emptied the caches %d times", countCut(streams...), r.shrinks.Load())
		}
		cached.Store(0)
		r.collect(6)
		if countCut(streams...) == 0 {
			t.Error("with empty caches it still cuts off nobody")
		}
	})
}

// Each takes its memory in steps, as its body comes, and then waits for the log. Thrice as many come as the pool can serve.
func TestOverloadOfLargePushesIsRefusedBeforeAnyBegins(t *testing.T) {
	const room, count, steps, each = 20, 900, 4, 200 * time.Millisecond
	var finished, failed, refusedAtOnce atomic.Int64
	onRig(t, func(r *rig) {
		r.pools[smallMemory].capacity = room * (connBytes + smallBytes)
		begin := func(stage Stage, length int64) (*Ticket, error) {
			conn := &Conn{Conn: noSocket{}, c: r.Controller, socket: noSocket{}}
			request := conn.renew(r.ctx, []string{"acme"}, false)
			request.expectBody(length)
			return request, request.begin(stage, 0)
		}
		for range count {
			r.running.Go(func() {
				began := now()
				listing, err := begin(StartsPush, 0)
				end(listing)
				if err != nil {
					if now() == began {
						refusedAtOnce.Add(1)
					}
					return
				}
				push, err := begin(ContinuesLargePush, 2*mib)
				defer end(push)
				if err != nil {
					return
				}
				for step := range int64(steps) {
					if push.Reserve("pack", (step+1)*smallBytes/steps) != nil {
						failed.Add(1)
						return
					}
					push.Pause()
					time.Sleep(each / steps)
				}
				finished.Add(1)
			})
			time.Sleep(each / room / 3)
		}
		r.pass(time.Minute)
	})
	if failed.Load() > 0 || finished.Load() < count/4 || refusedAtOnce.Load() < count/20 {
		t.Errorf("of %d, %d were finished, %d failed after they began, and %d were refused at once", count, finished.Load(), failed.Load(), refusedAtOnce.Load())
	}
}

func TestMemoryForABodyThatDoesNotComeIsTakenBack(t *testing.T) {
	onRig(t, func(r *rig) {
		const count = 8
		r.pools[smallMemory].capacity = count * (connBytes + smallBytes)
		var silent []*Ticket
		for range count {
			push := r.request("acme")
			push.expectBody(-1)
			r.expectResult("a push", push.begin(ContinuesLargePush, 0), nil)
			stall(push)
			silent = append(silent, push)
		}
		r.pass(2 * expectTime)
		other := r.request("acme")
		r.expectResult("another request", r.start(func() error { return other.Reserve("answer", smallBytes) })(), nil)
		if cut := countCut(silent...); cut > 0 {
			t.Errorf("%d were cut off for memory that they did not use", cut)
		}
	})
}

func TestSenderThatIsCutOffIsToldSoAndThatItsConnectionEnds(t *testing.T) {
	onSite(t, func(s *site) {
		sender := s.begin("read", "Content-Length: 1000")
		s.mu.Lock()
		for _, ticket := range slices.Collect(s.root.tickets()) {
			ticket.cutLocked("memory")
		}
		s.mu.Unlock()
		response, err := http.ReadResponse(sender.in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusTeapot || !response.Close {
			t.Errorf("got status %d, and that the connection ends: %t", response.StatusCode, response.Close)
		}
	})
}

func TestHeapWatchBlamesNoRequestForARestore(t *testing.T) {
	onRig(t, func(r *rig) {
		var restoring atomic.Int64
		r.config.RestoringBytes = restoring.Load
		streams := r.worked("acme", 4, 10*time.Millisecond)
		for _, step := range []struct {
			what           string
			restoring, all int64 // in eighths
			after          time.Duration
			wantCuts       bool
		}{
			{"beside a restore", 5, 9, 0, false},
			{"just after its checkpoint", 0, 7, 0, false},
			{"long after it", 0, 7, 2 * unwindTime, true},
			{"with more than the restore explains", 5, 11, 2 * unwindTime, true},
		} {
			before := countCut(streams...)
			restoring.Store(r.config.MemoryBytes * step.restoring / 8)
			r.pass(step.after)
			r.collect(step.all)
			if cuts := countCut(streams...) - before; (cuts > 0) != step.wantCuts {
				t.Errorf("%s it cut off %d", step.what, cuts)
			}
		}
	})
}
