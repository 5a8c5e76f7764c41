package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
)

// stallTime is when the storage client gives up on a call that gets no answer.
const stallTime = 12 * time.Second

var errStore = errors.New("the store did not answer")

// A mishap is what goes wrong with one call of the store.
type mishap string

const (
	refused     mishap = "refused call"
	replyLost   mishap = "lost reply"
	landsLate   mishap = "late landing"
	conflict    mishap = "409"
	slow        mishap = "slow call"
	stalled     mishap = "stalled call"
	pauseBefore mishap = "pause before a call"
	pauseAfter  mishap = "pause after a call"
)

// callStore is the [buckettest.Hook] of one server.
func (s *server) callStore(ctx context.Context, call buckettest.Call, apply func() error) error {
	d, sent := s.dice(s.Name, string(call.Op), call.Key), s.now()
	time.Sleep(d.between(1, 10*time.Microsecond))
	m := s.mishapOf(d, call)
	if m != "" {
		s.count(string(m), 1)
	}
	if m == pauseBefore {
		s.inject(lastingFault{paused, s.Name, ""}, d.upTo(30*time.Second))
	}
	if err := s.awaitResume(d); err != nil {
		return err
	}
	err := s.exchange(ctx, d, call, m, func() error {
		err := s.referee.watch(call, sent, apply)
		if call.Key != age.Key { // Every server reads the counter at each tick, whatever repositories there are.
			s.logf("%s %s %s %s: %v", s.Name, call.Op, call.Key, m, err)
		}
		return err
	})
	announced := err == nil && call.Op == buckettest.Put && strings.HasPrefix(call.Key, wal.MarkerPrefix)
	if announced && s.suffers(lastingFault{losesSwaps, s.Name, ""}) {
		s.count("death after announcing", 1)
		s.later(0, func() { s.restart(func() {}) })
	}
	if m == pauseAfter && s.stormy.Load() {
		s.inject(lastingFault{paused, s.Name, ""}, d.upTo(30*time.Second))
	}
	return cmp.Or(s.awaitResume(d), err)
}

func (s *server) mishapOf(d dice, call buckettest.Call) mishap {
	switch {
	case s.suffers(lastingFault{storeCut, s.Name, ""}):
		return pick(d, refused, refused, stalled)
	case call.Op == buckettest.Swap && s.suffers(lastingFault{losesSwaps, s.Name, ""}):
		return conflict
	case call.Op == buckettest.Swap && s.hasTwins() && s.stormy.Load() && d.percent(15):
		return slow
	case call.Op == buckettest.Put && s.restoresSlowly() && s.stormy.Load() && strings.HasSuffix(call.Key, ".refs"):
		return slow
	case s.suffers(lastingFault{storeFlaky, s.Name, ""}) && d.percent(30), s.stormy.Load() && d.IntN(200) == 0:
		m := pick(d, refused, replyLost, replyLost, landsLate, landsLate, conflict, slow, slow, stalled, pauseBefore, pauseAfter)
		if m != conflict || call.Op == buckettest.Swap {
			return m
		}
	}
	return ""
}

// exchange is a request and its reply. A write that has been sent lands whether
// or not anyone still waits for it.
func (s *server) exchange(ctx context.Context, d dice, call buckettest.Call, m mishap, apply func() error) error {
	writes := call.Op == buckettest.Put || call.Op == buckettest.Swap || call.Op == buckettest.Delete
	total := s.readTime
	if call.Op == buckettest.Put || call.Op == buckettest.Swap {
		total = s.writeTime
	}
	total = d.between(total*3/4, total*5/4)
	if call.Op == buckettest.Delete {
		total /= 8 // A batch is one call for each key.
	}
	if m == slow {
		total += d.upTo(4 * time.Second)
	}
	there := d.between(total/10, total*9/10)
	landing := s.now() + there
	switch {
	case m == stalled:
		return cmp.Or(s.wait(ctx, stallTime), errStore)
	case m == refused:
		return cmp.Or(s.wait(ctx, total), errStore)
	case m == conflict:
		return cmp.Or(s.wait(ctx, total), fmt.Errorf("409: %w", bucket.ErrConflict))
	case m == landsLate && writes:
		s.later(d.upTo(20*time.Second), func() { apply() })
		return cmp.Or(s.wait(ctx, total), errStore)
	}
	if err := s.wait(ctx, there); err != nil {
		if writes {
			s.later(landing-s.now(), func() { apply() })
		}
		return err
	}
	err := apply()
	if m == replyLost {
		err = errStore
	}
	return cmp.Or(s.wait(ctx, total-there), err)
}

// wait sleeps, unless ctx ends or the server crashes.
func (s *server) wait(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	case <-s.alive.Done():
	}
	return cmp.Or(s.crashed(), ctx.Err())
}

var errCrashed = errors.New("the server has crashed")

func (s *server) crashed() error {
	if s.alive.Err() != nil {
		return errCrashed
	}
	return nil
}

// awaitResume waits while the server is paused. No context can end that wait.
func (s *server) awaitResume(d dice) error {
	for s.alive.Err() == nil && s.suffers(lastingFault{paused, s.Name, ""}) {
		// Goroutines wake in any order, but not all in one instant.
		sleep(s.alive, min(time.Second, s.left(lastingFault{paused, s.Name, ""}))+d.between(0, time.Millisecond))
	}
	return s.crashed()
}

func (w *world) later(d time.Duration, do func()) {
	w.stragglers.Go(func() {
		time.Sleep(d)
		do()
	})
}
