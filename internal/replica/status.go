package replica

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// A Role is what a server does for one repository.
type Role string

// The roles.
const (
	Primary  Role = "primary"  // commits, and does the maintenance
	Follower Role = "follower" // is fed records as they are written
	Relay    Role = "relay"    // is cold, and passes requests to a warm server
	Resting  Role = "resting"  // catches up when it is next asked
)

// A Status is how one replica is doing, for people to look at.
type Status struct {
	Repo wal.Repo
	Role Role
	// Position is how far the replica has applied the log, and Known is how far it
	// has heard that the log goes.
	Position, Known wal.Position
	// Parent names the server that feeds a follower.
	Parent string

	active time.Time
}

// Statuses describes up to limit replicas, those that changed or relayed last.
func (s *Set) Statuses(limit int) []Status {
	var all []Status
	for _, c := range s.all() {
		if status := c.status(); status.Position > 0 || status.Role != Resting {
			all = append(all, status)
		}
	}
	slices.SortFunc(all, func(a, b Status) int { return b.active.Compare(a.active) })
	return all[:min(len(all), limit)]
}

func (c *Replica) status() Status {
	leading := c.set.Leading(c.repo)
	c.mu.Lock()
	defer c.mu.Unlock()
	s := Status{Repo: c.repo, Role: Resting, Parent: c.parent.Name, active: c.lastActivity}
	if c.current != nil {
		s.Position, s.Known = c.current.state.Position, c.head.Index.Position
	}
	switch {
	case leading:
		s.Role = Primary
	case !c.warm && time.Since(c.lastRelay) < demandGap:
		s.Role, s.active = Relay, c.lastRelay
	case s.Parent != "":
		s.Role = Follower
	}
	return s
}
