package cluster

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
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
	// A caller who watches closely pings after closeQuietTime, which is longer than most commits, and leaves after latePingTime more.
	closeQuietTime = 50 * time.Millisecond
	latePingTime   = 60 * time.Millisecond
	// A stream is steady after steadyMessages with no pause of quietTime.
	steadyMessages = 32
)

// When processors or links are short, all peers are slow, and giving them up only adds work: rival
// committers, new connections and reads of the bucket. So a ping that is answered, but so late that
// a caller may have left, doubles every timeout, up to maxDoublings times. Each calmTime without one undoes a doubling.
const (
	maxDoublings = 4
	calmTime     = 5 * time.Second
	// A remote server never has fewer than remoteDoublings. All its pings would be late, and it would send its pushes to a rival of the committer.
	remoteDoublings = 2
)

// A server is overloaded for calmTime after it has turned a push away. It then has one doubling at least,
// or as many as would have made the slowest ping of the last pingMemory prompt.
const pingMemory = 2 * time.Second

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
	// leastDoublings is zero, or remoteDoublings.
	leastDoublings int
	// lastHeard has the time of each peer's latest answer, by name.
	lastHeard sync.Map
	pings     singleflight.Group
	// pinged has the time of each ping that is being waited for, by name.
	pinged sync.Map

	mu sync.Mutex
	// doublings is as of lastSlow, when slowPeer caused the last one.
	doublings int
	lastSlow  time.Time
	slowPeer  Member
	// slowest is about the longest that a ping has taken in an overload, as of slowestAt.
	slowest                    time.Duration
	slowestAt, overloadedUntil time.Time
}

// NewWatchdog returns a Watchdog that works until ctx ends.
func NewWatchdog(ctx context.Context, pinger Pinger) *Watchdog {
	w := &Watchdog{ctx: ctx, pinger: pinger}
	if c, ok := pinger.(interface{ Remote() bool }); ok && c.Remote() {
		w.leastDoublings = remoteDoublings
	}
	return w
}

// Challenge is [Cluster.Challenge], if the peers are those of a Cluster.
func (w *Watchdog) Challenge() {
	if c, ok := w.pinger.(interface{ Challenge() }); ok {
		c.Challenge()
	}
}

// Heard notes that a peer has just answered a call, which saves a ping.
func (w *Watchdog) Heard(member Member) { w.lastHeard.Store(member.Name, time.Now()) }

// NoteOverload says that this server is turning pushes away. Its peers then probably are too, so it
// gives none up merely for being slow. At other times the next peer would do better than one that keeps stalling.
func (w *Watchdog) NoteOverload() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overloadedUntil = time.Now().Add(calmTime)
}

func (w *Watchdog) isOverloadedLocked() bool { return time.Now().Before(w.overloadedUntil) }

func (w *Watchdog) slowestLocked() time.Duration {
	if time.Since(w.slowestAt) > pingMemory {
		return 0
	}
	return w.slowest
}

// Strained reports whether this server is overloaded, or pings have lately been slow again and again, which no one pause explains.
// A remote server's always are.
func (w *Watchdog) Strained() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.doublingsLocked() > 1 || w.isOverloadedLocked()
}

// Watch calls silent, once, if the peer turns out to be paused or gone. It sends
// nothing if it is stopped within quietTime.
func (w *Watchdog) Watch(member Member, silent func()) (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	timer := time.AfterFunc(w.untilWatched(member, quietTime), func() {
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

// untilWatched has a caller join a ping that is under way. If that failed first, the caller would wait for another.
func (w *Watchdog) untilWatched(member Member, quiet time.Duration) time.Duration {
	if _, ok := w.pinged.Load(member.Name); ok {
		return time.Nanosecond
	}
	return quiet
}

// WatchStream calls stalled whenever a steady stream of messages pauses. The caller reports each message to heard.
func (w *Watchdog) WatchStream(stalled func()) (heard, stop func()) {
	var messages atomic.Int64
	timer := time.AfterFunc(quietTime, func() {
		if messages.Swap(0) >= steadyMessages {
			stalled()
		}
	})
	heard = func() {
		messages.Add(1)
		timer.Reset(w.Stretch(quietTime))
	}
	return heard, func() { timer.Stop() }
}

// Stretch returns the time to allow a peer for what takes a healthy one well under d.
func (w *Watchdog) Stretch(d time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return d << w.doublingsLocked()
}

// Extend is Stretch for a wait that late pings only delay. While this server is overloaded, they slow it throughout.
func (w *Watchdog) Extend(d time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isOverloadedLocked() {
		return d << w.doublingsLocked()
	}
	return d + latePingTime<<w.doublingsLocked() - latePingTime
}

func (w *Watchdog) doublingsLocked() int {
	doublings := max(w.leastDoublings, w.doublings-int(time.Since(w.lastSlow)/calmTime))
	if w.isOverloadedLocked() {
		return max(doublings, 1, min(bits.Len64(uint64(w.slowestLocked()/latePingTime)), maxDoublings))
	}
	return doublings
}

// noteAnswer doubles only once for a pause of this server, or for one slow peer, which is better given up unless all are overloaded.
func (w *Watchdog) noteAnswer(member Member, sent time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	took, now := time.Since(sent), w.doublingsLocked()
	if w.isOverloadedLocked() {
		if took >= w.slowestLocked()/2 {
			w.slowest, w.slowestAt = took, time.Now()
		}
		return
	}
	newEvidence := now == 0 || (sent.After(w.lastSlow) && member != w.slowPeer)
	if newEvidence && took > latePingTime<<now {
		w.doublings = min(now+1, maxDoublings)
		w.lastSlow = time.Now()
		w.slowPeer = member
	}
}

// WatchClosely is Watch for a caller who loses little by turning to another peer. It calls silent once a
// ping has taken latePingTime, though the peer is suspected only if the ping goes on to fail.
func (w *Watchdog) WatchClosely(member Member, silent func()) (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	timer := time.AfterFunc(w.untilWatched(member, closeQuietTime), func() {
		for clock.Sleep(ctx, closeQuietTime-w.sinceHeard(member)) {
			late := time.AfterFunc(max(w.untilLate(member), time.Nanosecond), func() {
				if ctx.Err() == nil && w.sinceHeard(member) > latePingTime {
					silent()
				}
			})
			if !w.aliveWithin(member, closeQuietTime) {
				late.Reset(0)
				return
			}
			late.Stop()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// Late reports whether a peer has left a ping unanswered for so long that [Watchdog.WatchClosely] would give it up.
func (w *Watchdog) Late(member Member) bool {
	return w.untilLate(member) <= 0 && w.sinceHeard(member) > latePingTime
}

// Overdue is [Watchdog.Late] without the allowance for a fleet that is slow. It is a reason to look elsewhere, but not to leave.
func (w *Watchdog) Overdue(member Member) bool {
	sent, ok := w.pinged.Load(member.Name)
	return ok && time.Since(sent.(time.Time)) >= latePingTime && w.sinceHeard(member) > latePingTime
}

// untilLate counts from the ping that is under way, or else from now.
func (w *Watchdog) untilLate(member Member) time.Duration {
	if sent, ok := w.pinged.Load(member.Name); ok {
		return w.Stretch(latePingTime) - time.Since(sent.(time.Time))
	}
	return w.Stretch(latePingTime)
}

func (w *Watchdog) sinceHeard(member Member) time.Duration {
	if c, ok := w.pinger.(interface{ AwaitsStore(Member) bool }); ok && c.AwaitsStore(member) {
		w.Heard(member)
	}
	at, _ := w.lastHeard.Load(member.Name)
	heard, _ := at.(time.Time)
	return time.Since(heard)
}

// Alive reports whether a peer is running, and suspects it if not.
func (w *Watchdog) Alive(member Member) bool { return w.aliveWithin(member, quietTime) }

// aliveWithin sends no ping to a peer that has been quiet for less than so long.
func (w *Watchdog) aliveWithin(member Member, quiet time.Duration) bool {
	if w.sinceHeard(member) < quiet {
		return true
	}
	alive, _, _ := w.pings.Do(member.Name, func() (any, error) {
		w.pinged.Store(member.Name, time.Now())
		defer w.pinged.Delete(member.Name)
		if w.ping(member) {
			return true, nil
		}
		w.lastHeard.Delete(member.Name)
		w.pinger.Suspect(member)
		return false, nil
	})
	return alive.(bool)
}

// ping reports whether a peer answers in time. The ping is left to go on, since a late answer tells a slow peer from a dead one.
func (w *Watchdog) ping(member Member) bool {
	sent, answered := time.Now(), make(chan bool, 1)
	go func() {
		ctx, cancel := context.WithTimeout(w.ctx, watchdogTimeout<<maxDoublings)
		defer cancel()
		err := w.pinger.Ping(ctx, member)
		if err == nil {
			w.noteAnswer(member, sent)
			w.Heard(member)
		}
		answered <- err == nil
	}()
	// Other pings may stretch the time meanwhile. An answer to any call begins it again: the ping may be waiting for a connection.
	for left := w.Stretch(watchdogTimeout); left > 0; left = w.Stretch(watchdogTimeout) - min(time.Since(sent), w.sinceHeard(member)) {
		select {
		case ok := <-answered:
			return ok || w.sinceHeard(member) < min(time.Since(sent), w.Stretch(watchdogTimeout))
		case <-time.After(left):
		}
	}
	return false
}
