package admit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// callers sends requests into a lane, each of which stays until it is let go.
type callers struct {
	t                 *testing.T
	lane              *Lane
	mu                sync.Mutex
	admitted, refused []string
	leaves            []func()
}

func withCallers(t *testing.T, limits Limits, story func(*callers)) {
	synctest.Test(t, func(t *testing.T) { story(&callers{t: t, lane: NewLane(limits)}) })
}

func (c *callers) send(accounts ...string) {
	for _, account := range accounts {
		go func() {
			leave, err := c.lane.Enter(c.t.Context(), account)
			c.mu.Lock()
			defer c.mu.Unlock()
			switch {
			case err == nil:
				c.admitted, c.leaves = append(c.admitted, account), append(c.leaves, leave)
			case errors.Is(err, ErrBusy):
				c.refused = append(c.refused, account)
			}
		}()
		synctest.Wait()
	}
}

// finish ends the requests that were admitted first.
func (c *callers) finish(count int) {
	for range count {
		leave := c.leaves[0]
		c.leaves = c.leaves[1:]
		leave()
		synctest.Wait()
	}
}

func (c *callers) check(got []string, want ...string) {
	c.t.Helper()
	if !slices.Equal(got, want) {
		c.t.Errorf("got %v, want %v", got, want)
	}
}

func TestAccountsTakeTurns(t *testing.T) {
	withCallers(t, Limits{Running: 1, Waiting: 4, MaxWait: time.Hour}, func(c *callers) {
		c.send("a", "a", "a", "a", "b", "c")
		c.check(c.refused, "a")
		c.finish(5)
		c.check(c.admitted, "a", "a", "b", "c", "a")
		if running, waiting := c.lane.Load(); running+waiting+len(c.lane.runningBy)+len(c.lane.queues) > 0 {
			t.Errorf("the lane is not empty: %+v", c.lane)
		}
	})
}

func TestShareLeavesRoomForOthers(t *testing.T) {
	withCallers(t, Limits{Running: 3, Share: 2, Waiting: 9, MaxWait: time.Hour}, func(c *callers) {
		c.send("b", "a", "a", "a")
		c.finish(1)
		c.send("c")
		c.check(c.admitted, "b", "a", "a", "c")
		c.finish(1)
		c.check(c.admitted, "b", "a", "a", "c", "a")
	})
}

func TestMaxWaitAndReleaseAfter(t *testing.T) {
	withCallers(t, Limits{Running: 1, Waiting: 9, MaxWait: 3 * time.Second, ReleaseAfter: 2 * time.Second}, func(c *callers) {
		c.send("a", "b", "c")
		for range 3 {
			time.Sleep(time.Second)
			synctest.Wait()
		}
		c.check(c.admitted, "a", "b")
		c.check(c.refused, "c")
		c.finish(1)
		if running, _ := c.lane.Load(); running != 1 {
			t.Errorf("a request left twice: %d are running", running)
		}
	})
}

func TestWaiterWhoLeavesGetsNoPlace(t *testing.T) {
	withCallers(t, Limits{Running: 1, Waiting: 9, MaxWait: time.Hour}, func(c *callers) {
		c.send("a")
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		if _, err := c.lane.Enter(ctx, "b"); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
		c.send("c")
		c.finish(1)
		c.check(c.admitted, "a", "c")
	})
}
