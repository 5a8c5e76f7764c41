package flow

import (
	"cmp"
	"time"
)

// If more long requests come than can be finished, the usual order advances them all together, and their clients give up on all.
// Nothing can be refused for that, since a burst looks the same, and Git repeats no 503. So the clients tell: once those of an
// account are giving up, most of its time goes to the few long requests that can still be finished.
const (
	// A client has given up if it leaves after leastPatience, and its request has worked for under one part in starvedShare of that.
	leastPatience = time.Second
	starvedShare  = 4
	// The chosen requests then get chosenShare times as much as the other long ones.
	chosenShare = 7
	// One in patientShare of their turns goes to the oldest request, if its client has outlasted the others.
	patientShare = 3
)

// A triage is a leaf's, in one queue.
type triage struct {
	// patience is about how long the clients waited who have lately given up. It holds until some time.
	patience, until time.Duration
	turns           int
}

func (g *triage) isOn() bool { return g.until != 0 && now() < g.until }

// isLong reports whether its request has used more of a queue than small work does.
func (t *turn) isLong(kind queueKind) bool {
	return (kind == processors || kind == linkTime) && t.ticket.used[kind] > startRank
}

// noteLeft is for a turn whose request has ended while it waited.
func (g *triage) noteLeft(kind queueKind, t *turn) {
	age := now() - t.ticket.arrived
	if !t.isLong(kind) || t.ticket.cut || t.ticket.conn == nil || age < max(leastPatience, starvedShare*t.ticket.used[kind]) {
		return
	}
	if g.isOn() {
		g.patience += (age - g.patience) / 4
	} else {
		g.patience = age
	}
	g.until = now() + 2*g.patience
}

// choose returns the turn of the chosen request that has come furthest. Failing that it chooses the newest long one, which has most time left.
func (g *triage) choose(kind queueKind, turns []*turn, oldest *turn) *turn {
	at := now()
	if g.turns%patientShare == 0 && at-oldest.ticket.arrived > 2*g.patience {
		return oldest
	}
	var furthest, newest *turn
	for _, t := range turns {
		if t.opens != nil || !t.isLong(kind) {
			continue
		}
		if t.ticket.isChosen && at-t.ticket.arrived < g.patience && (furthest == nil || t.ticket.used[kind] > furthest.ticket.used[kind]) {
			furthest = t
		}
		if newest == nil || t.ticket.arrived > newest.ticket.arrived {
			newest = t
		}
	}
	if furthest == nil && newest != nil {
		newest.ticket.isChosen = true
	}
	return cmp.Or(furthest, newest, oldest)
}
