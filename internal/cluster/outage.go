package cluster

import (
	"slices"
	"time"
)

// isolationFailures is how many different peers of a zone must fall silent, with no answer from that
// zone in between, for a server to give up on all of it. A caller then does not wait for hundreds in turn.
const isolationFailures = 3

// A warning is ignored for doubtPause after the last doubt. Otherwise warnings about a zone that is only slow would go round for ever.
const doubtPause = 10 * time.Second

// An outage is the peers of one zone that have fallen silent since any of them last answered.
type outage struct {
	failures int
	// since is when the first did. It outlasts the outage.
	since time.Time
	// testing is set while a goroutine pings the zone's other peers.
	testing bool
}

func (r *roster) lostLocked(zone string) bool { return r.outages[zone].failures >= isolationFailures }

// lost reports whether this server has given up on a zone.
func (r *roster) lost(zone string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lostLocked(zone)
}

// inDoubt reports whether a zone has failed, and has neither answered since nor been given up.
func (r *roster) inDoubt(zone string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outages[zone].failures > 0 && !r.lostLocked(zone)
}

func (r *roster) countFailureLocked(zone string) {
	o := r.outages[zone]
	o.failures++
	if o.failures == 1 {
		o.since = time.Now()
	}
	r.outages[zone] = o
	r.cutOff.raise()
}

// doubt takes a neighbour's word that a zone does not answer. That only has it tested.
func (r *roster) doubt(zone string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if o := r.outages[zone]; o.failures == 0 && time.Since(o.since) > doubtPause {
		r.countFailureLocked(zone)
	}
}

// countAnswerLocked reports whether the answer brings back a lost zone.
func (r *roster) countAnswerLocked(zone string, sent time.Time) bool {
	o := r.outages[zone]
	if o.failures == 0 || sent.Before(o.since) {
		return false
	}
	r.outages[zone] = outage{since: o.since, testing: o.testing}
	return o.failures >= isolationFailures
}

// claimOutages returns the zones that may need a test and have none. The caller must test each until untried returns nothing.
func (r *roster) claimOutages() (zones []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for zone, o := range r.outages {
		if o.failures > 0 && !o.testing {
			o.testing = true
			r.outages[zone] = o
			zones = append(zones, zone)
		}
	}
	return zones
}

// untried returns the peers of a claimed zone that have not failed, while it is in doubt. One failure
// puts another zone in doubt, since a server makes too few calls there to find out the rest soon.
func (r *roster) untried(zone string) (peers []status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	o := r.outages[zone]
	if r.lostLocked(zone) || (o.failures > 0 && zone != r.self.Zone) {
		peers = slices.DeleteFunc(r.reachableLocked(), func(s status) bool { return s.Zone != zone })
	}
	o.testing = len(peers) > 0
	r.outages[zone] = o
	return peers
}
