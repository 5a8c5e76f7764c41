package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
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
	Refs          int64    `json:"refs"`
	Packs         int      `json:"packs"`
	Bytes         int64    `json:"bytes"`
	Settings      Settings `json:"settings"`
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
			Refs: r.Now.RefStats.Count, Packs: len(r.Now.Packs), Bytes: r.Now.Bytes(), Settings: settingsOf(r.Now.Settings), Advice: r.Advice(),
			ID: idOf(r.Now.Identity().Origin()), ExactDefaultBranch: charset.Exact(r.DefaultBranch()), LifetimeSeconds: r.Now.Descent.LifetimeSeconds,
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
		return wal.Entry{Create: &wal.Create{Settings: settings}}, x.noteLifetime(s, settings)
	})
	if err != nil {
		return err
	}
	settings.Revision = verdict.Position
	awaitPublic(settings)
	created := Repo{
		Name: x.caller.Repo(), Position: verdict.Position, Oldest: verdict.Position,
		ID:            idOf(wal.Incarnation{Repo: x.caller.Repo(), Born: verdict.Position}),
		DefaultBranch: cmp.Or(settings.DefaultBranch, git.DefaultBranch), Settings: settingsOf(settings),
	}
	return x.reply(http.StatusCreated, created)
}

// exclusiveAttempts bounds the tries of a deletion that must directly follow its snapshot. Logged refusals can overtake every one.
const exclusiveAttempts = 8

func deleteRepo(x *exchange) error {
	if err := x.Maintain.AwaitRoom(x.ctx, x.caller); err != nil {
		return err
	}
	attempts, began := 0, time.Now()
	// A try that is overtaken takes a position too. Without a random pause, two deletions would overtake each other in turn.
	take := func(ctx context.Context) (*replica.Snapshot, error) {
		if attempts > 0 {
			clock.Sleep(ctx, random.Below(min(2*time.Since(began), time.Second)+1))
		}
		return x.caller.ReadToWrite(ctx)
	}
	verdict, err := x.proposeFrom(take, ifAlive(func(s *wal.State) (wal.Entry, error) {
		if !s.RoomForPartingHooks() {
			full := refusal(wal.Verdict{Code: wal.Full, Position: s.Position})
			full.Message = "too many webhooks of this name's deleted repositories have events left: delete this repository's webhooks first"
			return wal.Entry{}, full
		}
		if !s.Log.RoomForDeletion() {
			full := refusal(wal.Verdict{Code: wal.Full, Position: s.Position})
			full.Message = "the name has been deleted too often; it can be again once earlier deletions have left the retention window"
			return wal.Entry{}, full
		}
		e, err := x.caller.Deletion(s, x.mayOverwrite())
		attempts++
		if err == nil && e.Delete.Exclusive && attempts > exclusiveAttempts {
			err = &access.Denial{Cause: access.Conflict, Reason: "the repository is too busy to delete at a position; stop its writers, or add the header " + raceHeader}
		}
		return e, err
	}))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{verdict.Position})
}
