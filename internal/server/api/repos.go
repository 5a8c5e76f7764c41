package api

import (
	"cmp"
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/push"
)

// A Repo describes a repository.
type Repo struct {
	Name     wal.Repo     `json:"name"`
	Position wal.Position `json:"position"`
	// ID tells it from other repositories that have had the name. An undelete keeps it.
	ID string `json:"id,omitempty"`
	// Oldest is the earliest position that can still be read.
	Oldest wal.Position `json:"oldest_position"`
	// Parent is what it was forked from, if anything.
	Parent        wal.Repo `json:"parent,omitempty"`
	DefaultBranch string   `json:"default_branch"`
	// ObjectFormat is absent while the first push may choose it.
	ObjectFormat *git.Hash `json:"object_format,omitempty"`
	Refs         int64     `json:"refs"`
	Packs        int       `json:"packs"`
	Bytes        int64     `json:"bytes"`
	Settings     Settings  `json:"settings"`
	// LifetimeSeconds is how long after it was made a fork is deleted, if it is.
	LifetimeSeconds int64 `json:"lifetime_seconds,omitempty"`
	// Advice says what an owner should do, if lists of refs have grown long.
	Advice string `json:"advice,omitempty"`
	// Damage names a lost file for which the server refuses pushes, if it knows of one.
	Damage string `json:"damage,omitempty"`

	ExactDefaultBranch []byte `json:"default_branch_base64,omitzero"`
}

// A NewRepo asks for an empty repository.
type NewRepo struct {
	Name     string    `json:"name,omitempty"`
	Settings *Settings `json:"settings,omitempty"`
	// ObjectFormat, if absent, is left to the first push.
	ObjectFormat *git.Hash `json:"object_format,omitempty"`
}

// A Logged answer says where in the log a change was made.
type Logged struct {
	Position wal.Position `json:"position"`
}

// describeRepo tells whoever may create a repository that does not exist the position of its name.
func describeRepo(x *exchange) error {
	if err := tellSourcePosition(x); err != nil {
		return err
	}
	err := sendRepo(x)
	if !errors.Is(err, access.ErrNotFound) || x.caller.Require(auth.Write) != nil {
		return err
	}
	position, errPosition := x.caller.Position(x.ctx)
	absent := x.explain(err)
	absent.Position = uint64(position)
	return cmp.Or(errPosition, error(absent))
}

func sendRepo(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		repo := Repo{
			Name: r.Now.Repo, Position: r.Now.Position, Oldest: r.Oldest(), DefaultBranch: r.DefaultBranch(),
			Refs: r.Now.RefStats.Count, Packs: len(r.Now.Packs), Bytes: r.Now.Bytes(), Settings: presentSettings(r.Now.State), Advice: r.Advice(),
			ID: idOf(r.Now.Identity().Origin()), ExactDefaultBranch: charset.Exact(r.DefaultBranch()), LifetimeSeconds: r.Now.Descent.LifetimeSeconds,
		}
		if !r.Now.HashIsOpen() {
			repo.ObjectFormat = new(r.Hash())
		}
		if lost := r.Now.KnownLoss(x.ctx); lost != nil {
			repo.Damage = lost.ForClient()
		}
		// The parent's name is shown only to those who may read the parent.
		if parent, forked := r.Now.Parent(); forked && x.grant != nil && x.grant.Allows(string(parent), auth.Read) {
			repo.Parent = parent
		}
		return x.reply(http.StatusOK, repo)
	})
}

func createNamedRepo(x *exchange) error {
	var request NewRepo
	if err := x.decode(&request); err != nil {
		return err
	}
	if err := x.admitTo(request.Name, write); err != nil {
		return err
	}
	return createAs(x, request)
}

func createRepo(x *exchange) error {
	var request NewRepo
	if err := x.decodeOptional(&request); err != nil {
		return err
	}
	if request.Name != "" && request.Name != string(x.caller.Repo()) {
		return invalid("the body and the path name different repositories")
	}
	return createAs(x, request)
}

// createAs needs no more access than a first push does, unless it sets policy.
func createAs(x *exchange, request NewRepo) (err error) {
	if err := x.bindNew(x.caller); err != nil {
		return err
	}
	var settings wal.Settings
	if request.Settings != nil {
		if settings, err = x.checkSettings(*request.Settings, wal.Settings{}); err != nil {
			return err
		}
		if need(x.grant.Access) < admin {
			return problem(http.StatusForbidden, "giving settings needs admin access")
		}
		if err := x.requireAllRefs(); err != nil {
			return err
		}
	}
	hash, shown := request.ObjectFormat, request.ObjectFormat
	if x.caller.Format() < wal.Format9 {
		if hash != nil && *hash != git.SHA1 {
			return &Error{Status: http.StatusConflict, Code: "format_level", Message: push.ErrHashLevel.Error()}
		}
		hash, shown = nil, new(git.SHA1)
	}
	verdict, err := x.propose(func(s *wal.State) (wal.Entry, error) {
		if s.Life == wal.Alive {
			return wal.Entry{}, refusal(wal.Verdict{Code: wal.Exists, Position: s.Position})
		}
		stored, err := x.noteLifetime(s, settings)
		return wal.Entry{Create: &wal.Create{Settings: settings, Hash: hash}, Stored: stored}, err
	})
	if err != nil {
		return err
	}
	settings.Revision = verdict.Position
	awaitPublic(settings)
	created := Repo{
		Name: x.caller.Repo(), Position: verdict.Position, Oldest: verdict.Position,
		ID:            idOf(wal.Incarnation{Repo: x.caller.Repo(), Born: verdict.Position}),
		DefaultBranch: cmp.Or(settings.DefaultBranch, git.DefaultBranch), Settings: settingsOf(settings), ObjectFormat: shown,
	}
	return x.reply(http.StatusCreated, created)
}
