package survey

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// maxRepos bounds the repositories in a report.
const maxRepos = 12

// A Report is the cluster at about one moment.
type Report struct {
	Servers []Server `json:"servers"`
	// Stopped has those that have lately drained and gone, as in a scale-down. They are not missed.
	Stopped []Server `json:"stopped"`
	// Repos has the repositories that are active on most servers.
	Repos []*Repo `json:"repos"`
	// MoreRepos counts the others that some server described.
	MoreRepos int `json:"moreRepos"`
}

// A Server is one member of the cluster, or one that has lately gone.
type Server struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// Vitals is nil if the server did not answer.
	Vitals *Vitals `json:"vitals"`
	// AbsentSeconds is for how long it has been missed.
	AbsentSeconds int `json:"absentSeconds,omitempty"`
	// Unready is what its /readyz complains of, and Unreached counts the servers that answered and that it misses.
	Unready   string `json:"unready,omitempty"`
	Unreached int    `json:"unreached,omitempty"`
	// Roles counts the replicas that it reported, and Lag is the greatest of theirs.
	Roles map[replica.Role]int `json:"roles"`
	Lag   wal.Position         `json:"lag"`
	// MoreReplicas says that it has others too.
	MoreReplicas bool `json:"moreReplicas,omitempty"`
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
	report := &Report{Repos: []*Repo{}, Stopped: []Server{}}
	for i, member := range members {
		server := Server{Name: member.Name, URL: member.URL, Roles: map[replica.Role]int{}}
		if a := answers[i]; a != nil {
			server.Vitals = &a.Vitals
			server.Unready = a.Unready
			server.MoreReplicas = a.MoreStatuses
			for _, status := range a.Statuses {
				server.Roles[status.Role]++
				server.Lag = max(server.Lag, repos[status.Repo].add(member.Name, status))
			}
		}
		report.Servers = append(report.Servers, server)
	}
	report.addAbsences(answers)
	busiest := slices.SortedFunc(maps.Values(repos), func(a, b *Repo) int {
		return cmp.Or(cmp.Compare(b.working, a.working), cmp.Compare(a.Name, b.Name))
	})
	report.Repos = append(report.Repos, busiest[:min(len(busiest), maxRepos)]...)
	report.MoreRepos = len(busiest) - len(report.Repos)
	return report
}

// addAbsences adds the servers that anyone misses, since this one may have started after they went.
func (r *Report) addAbsences(answers []*answer) {
	answered, drained := map[string]bool{}, map[string]bool{}
	for _, server := range r.Servers {
		answered[server.Name] = server.Vitals != nil
	}
	for i, a := range answers {
		if a == nil {
			continue
		}
		for _, absent := range a.Absent {
			drained[absent.Name] = drained[absent.Name] || absent.Stopped // Some may not have heard it say so.
			switch answers, listed := answered[absent.Name]; {
			case answers:
				r.Servers[i].Unreached++
			case !listed:
				answered[absent.Name] = false
				r.Servers = append(r.Servers, Server{Name: absent.Name, URL: absent.URL, AbsentSeconds: max(1, int(time.Since(absent.Since).Seconds()))})
			}
		}
	}
	slices.SortFunc(r.Servers, func(a, b Server) int { return cmp.Compare(a.Name, b.Name) })
	r.Servers = slices.DeleteFunc(r.Servers, func(s Server) bool {
		hasStopped := s.AbsentSeconds > 0 && drained[s.Name]
		if hasStopped {
			r.Stopped = append(r.Stopped, s)
		}
		return hasStopped
	})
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
