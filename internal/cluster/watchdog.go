package cluster

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"kedge.dev/kedge/internal/base/clock"
)

// A peer that has been quiet for quietTime is pinged, and given up if the ping takes
// watchdogTimeout. So a caller leaves a paused server in a third of a second, and
// stays with one that is only waiting for slow storage.
const (
	quietTime       = 100 * time.Millisecond
	watchdogTimeout = 250 * time.Millisecond
)

// A Pinger is what a Watchdog needs of a [Cluster].
type Pinger interface {
	Ping(ctx context.Context, member Member) error
	Suspect(member Member)
}

// A Watchdog tells a caller who is waiting for a peer whether that peer is still
// running. Callers who wait for the same peer share one ping.
type Watchdog struct {
	ctx    context.Context
	pinger Pinger
	// lastHeard has the time of each peer's latest answer, by name.
	lastHeard sync.Map
	pings     singleflight.Group
}

// NewWatchdog returns a Watchdog that works until ctx ends.
func NewWatchdog(ctx context.Context, pinger Pinger) *Watchdog {
	return &Watchdog{ctx: ctx, pinger: pinger}
}

// Heard notes that a peer has just answered a call, which saves a ping.
func (w *Watchdog) Heard(member Member) { w.lastHeard.Store(member.Name, time.Now()) }

// Watch calls silent, once, if the peer turns out to be paused or gone. It sends
// nothing if it is stopped within quietTime.
func (w *Watchdog) Watch(member Member, silent func()) (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	timer := time.AfterFunc(quietTime, func() {
		for w.Alive(member) {
			if !clock.Sleep(ctx, quietTime) {
				return
			}
		}
		if ctx.Err() == nil {
			silent()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// Alive reports whether a peer is running, and suspects it if not.
func (w *Watchdog) Alive(member Member) bool {
	if at, ok := w.lastHeard.Load(member.Name); ok && time.Since(at.(time.Time)) < quietTime {
		return true
	}
	_, err, _ := w.pings.Do(member.Name, func() (any, error) {
		ctx, cancel := context.WithTimeout(w.ctx, watchdogTimeout)
		defer cancel()
		if err := w.pinger.Ping(ctx, member); err != nil {
			w.lastHeard.Delete(member.Name)
			w.pinger.Suspect(member)
			return nil, err
		}
		w.Heard(member)
		return nil, nil
	})
	return err == nil
}
