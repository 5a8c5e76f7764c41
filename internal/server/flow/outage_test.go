package flow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// withStorage returns a bucket whose calls take 10 ms, and a function that keeps them all waiting for a time.
func (r *rig) withStorage() (storage *bucket.Monitor, outage func(time.Duration)) {
	var back atomic.Int64
	store := buckettest.NewMemory()
	store.Intercept(func(_ context.Context, _ buckettest.Call, do func() error) error {
		time.Sleep(max(10*time.Millisecond, time.Duration(back.Load())-now()))
		return do()
	})
	storage = bucket.Monitored(store)
	r.config.SinceOutage = storage.SinceOutage
	return storage, func(d time.Duration) {
		back.Store(int64(now() + d))
		r.pass(d)
	}
}

// An operation is two requests. Each reads the bucket, and then computes.
func TestBacklogOfABriefOutageIsNotTurnedAway(t *testing.T) {
	for _, percent := range []time.Duration{50, 90} {
		for _, length := range []time.Duration{2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprintf("%d%% busy, out for %v", percent, length), func(t *testing.T) {
				onRig(t, func(r *rig) {
					const each = 3 * slice
					storage, outage := r.withStorage()
					var had, begun, refused atomic.Int64
					ask := func(stage Stage) error {
						ticket := r.request("a")
						defer end(ticket)
						if err := ticket.begin(stage, 0); err != nil {
							return err
						}
						ticket.Pause()
						storage.Get(r.ctx, "index", bucket.Absent)
						return compute(ticket, each, &had)
					}
					var operations sync.WaitGroup
					operations.Go(func() {
						for until := now() + 8*length; now() < until; time.Sleep(2 * each * 100 / percent) {
							operations.Go(func() {
								stage := Stage(begun.Add(1) % 2)
								if ask(stage) != nil || ask(Continues) != nil {
									refused.Add(1)
								}
							})
						}
					})
					r.pass(time.Second)
					outage(length)
					operations.Wait()
					if refused.Load() > 0 {
						t.Errorf("%d of %d operations were refused", refused.Load(), begun.Load())
					}
				})
			})
		}
	}
}

// offer begins an operation after each gap, for a time, and has storage go out for 5 s. One in pushEvery is a push.
// It returns how many were refused, and the longest that any of the last tenth took to begin or be refused.
func (r *rig) offer(gap, length time.Duration, pushEvery int) (refused int64, lateWait time.Duration) {
	storage, outage := r.withStorage()
	var (
		had        atomic.Int64
		mu         sync.Mutex
		operations sync.WaitGroup
	)
	until := now() + length
	ask := func(stage Stage) error {
		ticket := r.request("a")
		defer end(ticket)
		err := ticket.begin(stage, 0)
		mu.Lock()
		if err != nil {
			refused++
		}
		if until-ticket.arrived < length/10 {
			lateWait = max(lateWait, now()-ticket.arrived)
		}
		mu.Unlock()
		if err != nil {
			return err
		}
		ticket.Pause()
		storage.Get(r.ctx, "index", bucket.Absent)
		return compute(ticket, operationTime/2, &had)
	}
	operations.Go(func() {
		for n := 1; now() < until; n++ {
			stage := Starts
			if n%pushEvery == 0 {
				stage = StartsPush
			}
			operations.Go(func() {
				if ask(stage) == nil {
					ask(Continues)
				}
			})
			time.Sleep(gap)
		}
	})
	r.pass(time.Second)
	outage(5 * time.Second)
	operations.Wait()
	return refused, lateWait
}

const operationTime = 6 * slice

func TestNearlyFullServerClearsTheBacklogOfABriefOutage(t *testing.T) {
	for _, c := range []struct {
		percent, length, lateWait time.Duration
		pushEvery                 int
	}{{90, 100 * time.Second, backlogWait, 2}, {99, 150 * time.Second, 5 * time.Second, 10}} {
		onRig(t, func(r *rig) {
			if refused, wait := r.offer(operationTime*100/c.percent, c.length, c.pushEvery); refused > 0 || wait > c.lateWait {
				t.Errorf("%d%% busy: %d operations were refused, and at the end one waited %v", c.percent, refused, wait)
			}
		})
	}
}

func TestOverloadThatFollowsAnOutageIsSoonTurnedAwayAgain(t *testing.T) {
	onRig(t, func(r *rig) {
		if refused, wait := r.offer(operationTime*2/3, 100*time.Second, 2); refused == 0 || wait > maxStartWait {
			t.Errorf("%d operations were refused, and at the end one waited %v", refused, wait)
		}
	})
}

func TestBacklogOfABriefOutageWaitsForMemory(t *testing.T) {
	if err := backlogWithBodies(t, 1000); err != nil {
		t.Error(err)
	}
}

func TestBacklogOfMoreRequestsThanMemoryHoldsIsNotTurnedAway(t *testing.T) {
	knownbug.ShowsAs(t, "backlog-after-an-outage", backlogWithBodies(t, 4000), "requests were refused")
}

// backlogWithBodies sends requests during an outage of 5 s. Each takes half a MiB, and waits for storage with that. They keep the processor a tenth busy.
func backlogWithBodies(t *testing.T, requests int) error {
	gap := 5 * time.Second / time.Duration(requests)
	var refused atomic.Int64
	onRig(t, func(r *rig) {
		storage, outage := r.withStorage()
		var all sync.WaitGroup
		all.Go(func() { outage(5 * time.Second) })
		for range requests {
			time.Sleep(gap)
			all.Go(func() {
				var had atomic.Int64
				ticket := r.request("a")
				defer end(ticket)
				err := cmp.Or(ticket.begin(Starts, 0), ticket.Reserve("body", smallBytes))
				ticket.Pause()
				storage.Get(r.ctx, "index", bucket.Absent)
				if err != nil || compute(ticket, gap/10, &had) != nil {
					refused.Add(1)
				}
			})
		}
		all.Wait()
	})
	if refused.Load() > 0 {
		return fmt.Errorf("%d of %d requests were refused", refused.Load(), requests)
	}
	return nil
}

// Requests of half a MiB fill the memory in under a second, so some wait for it before anything shows that storage is out.
func TestWaitForMemoryThatBeginsBeforeAnOutageIsNoticedLastsThroughIt(t *testing.T) {
	const requests, length = 2500, 5 * time.Second
	onRig(t, func(r *rig) {
		storage, outage := r.withStorage()
		var (
			all     sync.WaitGroup
			refused atomic.Int64
		)
		all.Go(func() { outage(length) })
		for range requests {
			time.Sleep(length / requests)
			all.Go(func() {
				// The rig's own requests wait twice for their first memory, and a server's only once.
				conn := &Conn{Conn: noSocket{}, c: r.Controller, socket: noSocket{}}
				ticket := conn.renew(r.ctx, []string{"a"}, false)
				defer end(ticket)
				if ticket.begin(Starts, 0) != nil || ticket.Reserve("body", smallBytes) != nil {
					refused.Add(1)
					return
				}
				ticket.Pause()
				storage.Get(r.ctx, "index", bucket.Absent)
				if ticket.ctx.Err() != nil {
					refused.Add(1)
				}
			})
		}
		all.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d of %d requests were refused", refused.Load(), requests)
		}
	})
}

// Requests take half a MiB in four steps, and read storage after each. Those that came in an outage of 5 s fill the memory before any has all it needs.
func TestBacklogThatGrowsInStepsDoesNotJamTheMemory(t *testing.T) {
	const steps, gap = 4, 5 * time.Millisecond
	for _, tokens := range []int{1, 300} {
		onRig(t, func(r *rig) {
			storage, outage := r.withStorage()
			ask := func(token int) error {
				ticket := r.request(fmt.Sprint("owner/subject/", token))
				defer end(ticket)
				err := ticket.begin(Starts, 0)
				for step := int64(1); err == nil && step <= steps; step++ {
					err = ticket.Reserve("body", smallBytes*step/steps)
					ticket.Pause()
					storage.Get(ticket.ctx, "index", bucket.Absent)
				}
				return cmp.Or(err, context.Cause(ticket.ctx))
			}
			var (
				all               sync.WaitGroup
				slow, refusedLate atomic.Int64
			)
			all.Go(func() { outage(5 * time.Second) })
			for n, begun := 0, now(); now()-begun < 20*time.Second; n++ {
				all.Go(func() {
					arrived := now()
					if ask(n%tokens) != nil && arrived-begun > 10*time.Second {
						refusedLate.Add(1)
					}
					if now()-arrived > 15*time.Second {
						slow.Add(1)
					}
				})
				time.Sleep(gap)
			}
			all.Wait()
			if slow.Load() > 0 || refusedLate.Load() > 0 {
				t.Errorf("%d tokens: %d requests took over 15 s, and %d were refused that came over 5 s after the outage", tokens, slow.Load(), refusedLate.Load())
			}
		})
	}
}

// One tenant's requests hold over a quarter of the small memory, and ask for more late in an outage. The others' would all be served if they did not.
func TestOneTenantsJamCostsOthersNoRequest(t *testing.T) {
	const jamming, tenants, requests = 130, 5, 600
	var refused atomic.Int64
	onRig(t, func(r *rig) {
		storage, outage := r.withStorage()
		ask := func(tenant string, first int64, pause time.Duration) error {
			conn := &Conn{Conn: noSocket{}, c: r.Controller, socket: noSocket{}}
			ticket := conn.renew(r.ctx, []string{tenant}, false)
			defer end(ticket)
			if err := cmp.Or(ticket.begin(Starts, 0), ticket.Reserve("body", first)); err != nil {
				return err
			}
			ticket.Pause()
			time.Sleep(pause)
			err := ticket.Reserve("body", smallBytes)
			storage.Get(ticket.ctx, "index", bucket.Absent)
			return cmp.Or(err, context.Cause(ticket.ctx))
		}
		var all sync.WaitGroup
		all.Go(func() { outage(5 * time.Second) })
		for range jamming {
			all.Go(func() { ask("jams", smallBytes*3/4, 4200*time.Millisecond) })
		}
		for n := range requests {
			time.Sleep(2 * time.Second / requests)
			all.Go(func() {
				if ask(fmt.Sprint("other", n%tenants), smallBytes, 0) != nil {
					refused.Add(1)
				}
			})
		}
		all.Wait()
	})
	if refused.Load() > 0 {
		t.Errorf("%d of the others' %d requests were refused", refused.Load(), requests)
	}
}

func TestOverloadIsTurnedAwayUnlessStorageWasLatelyOut(t *testing.T) {
	onRig(t, func(r *rig) {
		storage, outage := r.withStorage()
		r.queues[processors].lease = forever
		r.request("a").Work(0)
		done := storage.Watch()
		defer done()
		read := func() error {
			_, _, err := storage.Get(r.ctx, "index", bucket.Absent)
			return err
		}
		expectWait := func(when string, want time.Duration) {
			fresh := r.request("a")
			defer end(fresh)
			err := fresh.begin(Starts, 0)
			if waited := now() - fresh.arrived; !errors.Is(err, cost.ErrBusy) || waited != want {
				t.Errorf("a start %s: %v after %v, want a refusal after %v", when, err, waited, want)
			}
		}
		for range 100 {
			read()
			r.pass(1237 * time.Millisecond)
		}
		expectWait("on a server that seldom needs storage", maxStartWait)
		r.running.Go(func() {
			time.Sleep(time.Millisecond)
			read()
		})
		outage(2 * time.Second)
		expectWait("just after an outage", catchUpWait)
		r.pass(catchUpTime - catchUpWait)
		expectWait("long after it", maxStartWait)
	})
}

func TestStartDoesNotWaitOutALongOutage(t *testing.T) {
	onRig(t, func(r *rig) {
		store := buckettest.NewMemory()
		store.Intercept(func(ctx context.Context, _ buckettest.Call, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		storage := bucket.Monitored(store)
		r.config.SinceOutage, r.config.Wait = storage.SinceOutage, storage.Wait
		r.queues[processors].lease = forever
		r.request("a").Work(0)
		r.running.Go(func() { storage.Get(r.ctx, "index", bucket.Absent) })
		r.pass(2 * time.Second)
		for _, when := range []string{"early in an outage", "later"} {
			fresh := r.request("a")
			err := fresh.begin(Starts, 0)
			if waited := now() - fresh.arrived; err == nil || waited > 15*time.Second {
				t.Errorf("a start %s: %v after %v, want a refusal within 15 s", when, err, waited)
			}
			end(fresh)
		}
	})
}
