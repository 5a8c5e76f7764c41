package access

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/propose"
)

const (
	// settleGap is how often a change of unknown outcome is settled for no revocation's sake, so that it can be forgotten.
	settleGap = time.Minute
	// recheckGap is how often the token of long work is checked.
	recheckGap = 250 * time.Millisecond
)

// InFlight has a server's changes that may still apply. A revocation cannot stop one that has left for the log. So it waits
// until the log has decided it, and comes after it. The zero value is ready for use.
type InFlight struct {
	// flights is a set of [*flight].
	flights sync.Map

	mu     sync.Mutex
	closed bool
	// stopSettling has what ends each settlement that is running in the background.
	stopSettling map[*flight]context.CancelFunc
	settling     sync.WaitGroup
}

// A flight is one change.
type flight struct {
	grants []*auth.Grant
	// answer has its request's visits, to which long work may add.
	answer *Answer
	// returned is closed once the change has, and undecided is then final.
	returned  chan struct{}
	mu        sync.Mutex
	undecided []propose.Settle
}

// Send runs a change, which must check its tokens again. What it leaves with an unknown outcome stays in flight until that is settled.
func (f *InFlight) Send(ctx context.Context, change func(context.Context) error, grants ...*auth.Grant) error {
	if f == nil || slices.Contains(grants, nil) {
		return change(ctx)
	}
	c := &flight{grants: grants, answer: AnswerOf(ctx), returned: make(chan struct{})}
	f.flights.Store(c, nil)
	defer func() {
		close(c.returned)
		if len(c.settles()) == 0 {
			f.flights.Delete(c)
		} else {
			f.settleLater(c)
		}
	}()
	return change(propose.OnUndecided(ctx, func(settle propose.Settle) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.undecided = append(c.undecided, settle)
	}))
}

func (c *flight) settles() []propose.Settle {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.undecided
}

// end returns nil once a change can no longer apply. Any number may call it at once.
func (f *InFlight) end(ctx context.Context, c *flight) error {
	select {
	case <-c.returned:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for _, settle := range c.settles() {
		if err := settle(ctx); err != nil {
			return err
		}
	}
	f.flights.Delete(c)
	return nil
}

func (f *InFlight) settleLater(c *flight) {
	time.AfterFunc(settleGap, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if _, flying := f.flights.Load(c); f.closed || !flying {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), settleGap)
		if f.stopSettling == nil {
			f.stopSettling = map[*flight]context.CancelFunc{}
		}
		f.stopSettling[c] = cancel
		f.settling.Go(func() {
			defer cancel()
			err := f.end(ctx, c)
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.stopSettling, c)
			if err != nil {
				f.settleLater(c)
			}
		})
	})
}

// Await returns nil once no change can still apply whose grant fails a check, or whose request has visited a suspended owner.
func (f *InFlight) Await(ctx context.Context, check func(context.Context, *auth.Grant) error) error {
	return f.endAll(ctx, func(c *flight) bool {
		return c.answer.checkVisits(ctx) != nil || slices.ContainsFunc(c.grants, func(g *auth.Grant) bool { return check(ctx, g) != nil })
	})
}

func (f *InFlight) endAll(ctx context.Context, chosen func(*flight) bool) error {
	const maxAtOnce = 64
	var ending errgroup.Group
	ending.SetLimit(maxAtOnce)
	for key := range f.flights.Range {
		if c := key.(*flight); chosen(c) {
			ending.Go(func() error { return f.end(ctx, c) })
		}
	}
	return ending.Wait()
}

// Close ends the work in the background. It returns nil if no change can still apply.
func (f *InFlight) Close(ctx context.Context) error {
	f.mu.Lock()
	f.closed = true
	for _, stop := range f.stopSettling {
		stop()
	}
	f.mu.Unlock()
	f.settling.Wait()
	return f.endAll(ctx, func(*flight) bool { return true })
}

// UntilRevoked runs long work that a token has asked for, such as a purge. It ends the work if the token is revoked,
// or loses its key, or a visited owner is suspended, and then returns that [*Denial]. A revocation waits for that.
func (g *Gate) UntilRevoked(ctx context.Context, grant *auth.Grant, work func(context.Context) error) error {
	return g.InFlight.Send(ctx, func(ctx context.Context) error {
		answer := AnswerOf(ctx)
		if err := g.checkRequest(ctx, grant, answer); err != nil {
			return err
		}
		// The checks are not the work's, and so take none of its turns.
		watching, stopWatching := context.WithCancel(context.Background())
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		var watcher errgroup.Group
		watcher.Go(func() error {
			for clock.Sleep(watching, recheckGap) {
				// If the list cannot be read, this server confirms no revocation, and the work waits for the store too.
				if denial, ok := errors.AsType[*Denial](g.checkRequest(watching, grant, answer)); ok {
					stop()
					return denial
				}
			}
			return nil
		})
		defer stopWatching() // The work may panic.
		err := work(ctx)
		stopWatching()
		if denial := watcher.Wait(); denial != nil && err != nil {
			return denial
		}
		return err
	}, grant)
}
