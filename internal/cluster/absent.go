package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// absenceMemory is how long a server that has left the roster is still reported.
const absenceMemory = time.Hour

// An Absence is a server that is known and not reached. It is for people to look at.
type Absence struct {
	Member
	Since time.Time
	// Stopped says that it drained first, as a server does that is told to stop.
	Stopped bool
}

// Absent returns the servers that are not among [Cluster.Members], the latest to go first.
func (c *Cluster) Absent() []Absence { return c.roster.absent() }

func (r *roster) absent() (all []Absence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		if p.silent() || r.lostLocked(p.status.Zone) {
			all = append(all, Absence{p.status.member(), cmp.Or(p.silentSince, r.outages[p.status.Zone].since), p.status.Draining})
		}
	}
	for name, a := range r.dropped {
		if r.peers[name] == nil && time.Since(a.Since) < absenceMemory {
			all = append(all, a)
		}
	}
	slices.SortFunc(all, func(a, b Absence) int { return b.Since.Compare(a.Since) })
	return all
}

// dropLocked removes a peer from the roster.
func (r *roster) dropLocked(p *peer) {
	delete(r.peers, p.status.Name)
	maps.DeleteFunc(r.dropped, func(_ string, a Absence) bool { return time.Since(a.Since) >= absenceMemory })
	r.dropped[p.status.Name] = Absence{p.status.member(), cmp.Or(p.silentSince, time.Now()), p.status.Draining}
}
