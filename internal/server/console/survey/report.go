package survey

import (
	"cmp"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// maxRepos bounds the repositories in a report.
const maxRepos = 12

// A Report is the cluster at about one moment.
type Report struct {
	Servers []Server `json:"servers"`
	// Repos has the repositories that are active on most servers.
	Repos []*Repo `json:"repos"`
}

// A Server is one member of the cluster.
type Server struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// Vitals is nil if the server did not answer.
	Vitals *Vitals `json:"vitals"`
	// Roles counts the replicas that it reported, and Lag is the greatest of theirs.
	Roles map[replica.Role]int `json:"roles"`
	Lag   wal.Position         `json:"lag"`
}

// A Repo is a repository of which some server has a replica.
type Repo struct {
	Name wal.Repo `json:"name"`
	// Position is the furthest that any server knows of.
	Position wal.Position `json:"position"`
	Replicas []Replica    `json:"copies"`

	working int
}

// A Replica is a repository on one server.
type Replica struct {
	Server string       `json:"server"`
	Role   replica.Role `json:"role"`
	Parent string       `json:"parent,omitempty"`
	// Lag is the entries that a primary or follower has yet to apply. Other
	// replicas do not try to keep up. It includes those that were committed between
	// one server's answer and another's.
	Lag wal.Position `json:"lag"`
}

// compile takes an answer, or nil, for each member.
func compile(members []cluster.Member, answers []*answer) *Report {
	repos := reposOf(answers)
	report := &Report{Repos: []*Repo{}}
	for i, member := range members {
		server := Server{Name: member.Name, URL: member.URL, Roles: map[replica.Role]int{}}
		if a := answers[i]; a != nil {
			server.Vitals = &a.Vitals
			for _, status := range a.Statuses {
				server.Roles[status.Role]++
				server.Lag = max(server.Lag, repos[status.Repo].add(member.Name, status))
			}
		}
		report.Servers = append(report.Servers, server)
	}
	busiest := slices.SortedFunc(maps.Values(repos), func(a, b *Repo) int {
		return cmp.Or(cmp.Compare(b.working, a.working), cmp.Compare(a.Name, b.Name))
	})
	report.Repos = append(report.Repos, busiest[:min(len(busiest), maxRepos)]...)
	return report
}

func reposOf(answers []*answer) map[wal.Repo]*Repo {
	repos := map[wal.Repo]*Repo{}
	for _, a := range answers {
		if a == nil {
			continue
		}
		for _, s := range a.Statuses {
			if repos[s.Repo] == nil {
				repos[s.Repo] = &Repo{Name: s.Repo}
			}
			repos[s.Repo].Position = max(repos[s.Repo].Position, s.Position, s.Known)
		}
	}
	return repos
}

func (r *Repo) add(server string, s replica.Status) (lag wal.Position) {
	if s.Role == replica.Primary || s.Role == replica.Follower {
		r.working++
		if s.Position > 0 { // A server can commit without a replica.
			lag = r.Position - s.Position
		}
	}
	r.Replicas = append(r.Replicas, Replica{Server: server, Role: s.Role, Parent: s.Parent, Lag: lag})
	return lag
}
