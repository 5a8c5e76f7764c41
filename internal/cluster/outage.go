package cluster

import (
	"slices"
	"time"
)

// isolationFailures is how many different peers of a zone must fall silent, with no answer from that
// zone in between, for a server to give up on all of it. A caller then does not wait for hundreds in turn.
const isolationFailures = 3

// An outage is the peers of one zone that have fallen silent since any of them last answered.
type outage struct {
	failures int
	// since is when the first did.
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

func (r *roster) countFailureLocked(p *peer) {
	o := r.outages[p.status.Zone]
	o.failures++
	if o.failures == 1 {
		o.since = p.silentSince
	}
	r.outages[p.status.Zone] = o
	r.cutOff.raise()
}

// countAnswerLocked reports whether the answer brings back a lost zone.
func (r *roster) countAnswerLocked(zone string, sent time.Time) bool {
	o := r.outages[zone]
	if o.failures == 0 || sent.Before(o.since) {
		return false
	}
	r.outages[zone] = outage{testing: o.testing}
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
