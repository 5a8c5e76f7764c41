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

// Statuses describes up to limit replicas, those that changed last.
func (s *Set) Statuses(limit int) []Status {
	var all []Status
	for _, r := range s.residents.all() {
		if status := r.status(); status.Position > 0 || status.Role != Resting {
			all = append(all, status)
		}
	}
	slices.SortFunc(all, func(a, b Status) int { return b.active.Compare(a.active) })
	return all[:min(len(all), limit)]
}

func (r *Replica) status() Status {
	leading := r.set.config.Leading(r.repo)
	p := r.log.observe()
	s := Status{Repo: r.repo, Role: Resting, Parent: r.log.feed.fedBy().Name, active: p.lastActivity}
	if p.current != nil {
		s.Position, s.Known = p.current.state.Position, p.head.Index.Position
	}
	switch {
	case leading:
		s.Role = Primary
	case s.Parent != "":
		s.Role = Follower
	}
	return s
}
