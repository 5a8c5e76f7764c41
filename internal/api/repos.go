package api

import (
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/browse"
	"kedge.dev/kedge/internal/wal"
)

// A Repo describes a repository.
type Repo struct {
	Name     wal.Repo     `json:"name"`
	Position wal.Position `json:"position"`
	// Oldest is the earliest position that can still be read.
	Oldest wal.Position `json:"oldest_position"`
	// Parent is what it was forked from, if anything.
	Parent        wal.Repo `json:"parent,omitempty"`
	DefaultBranch string   `json:"default_branch"`
	Refs          int64    `json:"refs"`
	Packs         int      `json:"packs"`
	Bytes         int64    `json:"bytes"`
	Settings      Settings `json:"settings"`
}

// A NewRepo asks for an empty repository.
type NewRepo struct {
	Name     string    `json:"name,omitempty"`
	Settings *Settings `json:"settings,omitempty"`
}

// A Logged answer says where in the log a change was made.
type Logged struct {
	Position wal.Position `json:"position"`
}

func (x *exchange) describeRepo() error {
	return x.browse(x.Lanes.Light, func(r *browse.Repository) error {
		repo := Repo{
			Name: r.Now.Repo, Position: r.Now.Position, Oldest: r.Oldest(), DefaultBranch: r.Head(),
			Refs: r.Now.RefCount, Packs: len(r.Now.Packs), Bytes: r.Now.Bytes(), Settings: settingsOf(r.Now.Settings),
		}
		// The parent's name is no secret only from those who may read it.
		if parents := r.Now.Ancestors; len(parents) > 0 && x.grant != nil && x.grant.Allows(string(parents[0].Repo), auth.Read) {
			repo.Parent = parents[0].Repo
		}
		return x.reply(http.StatusOK, repo)
	})
}

func (x *exchange) createNamedRepo() error {
	var request NewRepo
	if err := x.decode(&request); err != nil {
		return err
	}
	if err := x.admitTo(request.Name, write); err != nil {
		return err
	}
	return x.create(request)
}

func (x *exchange) createRepo() error {
	var request NewRepo
	if err := x.decode(&request); err != nil {
		return err
	}
	if request.Name != "" && request.Name != string(x.caller.Repo()) {
		return invalid("the body and the path name different repositories")
	}
	return x.create(request)
}

// create needs no more access than a first push does, unless it sets policy.
func (x *exchange) create(request NewRepo) (err error) {
	var settings wal.Settings
	if request.Settings != nil {
		if settings, err = request.Settings.check(); err != nil {
			return err
		}
		if need(x.grant.Access) < admin {
			return problem(http.StatusForbidden, "giving settings needs admin access")
		}
		if err := x.requireAllRefs(); err != nil {
			return err
		}
	}
	verdict, err := x.propose(func(s *wal.State) (wal.Entry, error) {
		if s.Life == wal.Alive {
			return wal.Entry{}, refusal(wal.Verdict{Code: wal.Exists, Position: s.Position})
		}
		return wal.Entry{Create: &wal.Create{Settings: settings}}, nil
	})
	if err != nil {
		return err
	}
	settings.Revision = verdict.Position
	publish(settings)
	created := Repo{
		Name: x.caller.Repo(), Position: verdict.Position, Oldest: verdict.Position,
		DefaultBranch: "refs/heads/main", Settings: settingsOf(settings),
	}
	if settings.DefaultBranch != "" {
		created.DefaultBranch = settings.DefaultBranch
	}
	return x.reply(http.StatusCreated, created)
}

func (x *exchange) deleteRepo() error {
	verdict, err := x.propose(ifAlive(func(*wal.State) (wal.Entry, error) { return wal.Entry{Delete: &wal.Delete{}}, nil }))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{verdict.Position})
}

// maxProposals bounds the rivals that may overtake one change.
const maxProposals = 16

// A draft makes an entry from a fresh state.
type draft func(*wal.State) (wal.Entry, error)

// ifAlive keeps a request for a repository that does not exist from starting a log.
func ifAlive(next draft) draft {
	return func(s *wal.State) (wal.Entry, error) {
		if s.Life != wal.Alive {
			return wal.Entry{}, refusal(wal.Verdict{Code: wal.NoRepository})
		}
		return next(s)
	}
}

// propose logs an entry, and drafts it again if it is overtaken. It fails unless
// the entry is accepted.
func (x *exchange) propose(prepare draft) (verdict wal.Verdict, err error) {
	if err := x.enter(x.Lanes.Light); err != nil {
		return verdict, err
	}
	for range maxProposals {
		if verdict, err = x.proposeOnce(prepare); err != nil {
			return verdict, err
		}
		if verdict.Code == wal.Accepted {
			x.setPosition(verdict.Position)
			return verdict, nil
		}
		if verdict.Code != wal.Outdated && verdict.Code != wal.Stale {
			break
		}
	}
	return verdict, refusal(verdict)
}

func (x *exchange) proposeOnce(prepare draft) (wal.Verdict, error) {
	snapshot, err := x.caller.Confirm(x.ctx)
	if err != nil {
		return wal.Verdict{}, err
	}
	defer snapshot.Release()
	e, err := prepare(snapshot.State)
	if err != nil {
		return wal.Verdict{}, err
	}
	e.Actor = x.caller.Actor()
	return x.caller.Propose(x.ctx, snapshot.State, e)
}
