package api

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/server/webhook"
)

// Deletions is the deleted repositories of one name that can be undeleted, the latest first.
type Deletions struct {
	Deletions []Deletion `json:"deletions"`
}

// A Deletion describes a deleted repository.
type Deletion struct {
	Position wal.Position `json:"position"`
	Time     time.Time    `json:"time"`
	Actor    string       `json:"actor"`
	Refs     int64        `json:"refs"`
	Bytes    int64        `json:"bytes"`
}

// An Undelete asks for a deleted repository.
type Undelete struct {
	// Name is the name that it is to have, by default its own.
	Name string `json:"name,omitempty"`
	// Deletion is the position of the deletion, by default the latest.
	Deletion wal.Position `json:"deletion,omitempty"`
}

// Undeleted says which repository has come back, and where.
type Undeleted struct {
	Name     wal.Repo     `json:"name"`
	Position wal.Position `json:"position"`
	Deletion Deletion     `json:"deletion"`
	Settings Settings     `json:"settings"`
}

func deletionOf(d wal.DeletedRepo) Deletion {
	described := Deletion{Position: d.Position, Time: time.UnixMilli(d.UnixMillis).UTC(), Actor: d.Actor, Refs: d.Fork.RefCount}
	for _, p := range d.Fork.Packs {
		described.Bytes += p.Link.Size
	}
	return described
}

func recoverableFacts(x *exchange) (wal.Facts, error) {
	snapshot, err := x.caller.ReadDeletions(x.ctx)
	if err != nil {
		return wal.Facts{}, err
	}
	defer snapshot.Release()
	return snapshot.Facts, nil
}

func listDeletions(x *exchange) error {
	facts, err := recoverableFacts(x)
	if err != nil {
		return err
	}
	answer := Deletions{[]Deletion{}}
	for _, d := range slices.Backward(facts.Log.Recoverable) {
		answer.Deletions = append(answer.Deletions, deletionOf(d))
	}
	return x.reply(http.StatusOK, answer)
}

func undeleteRepo(x *exchange) error {
	var request Undelete
	if err := x.decodeOptional(&request); err != nil {
		return err
	}
	name, err := parseRepo(cmp.Or(request.Name, string(x.caller.Repo())))
	if err != nil {
		return err
	}
	child, err := x.Gate.Authorize(x.r.Context(), x.asked, name, auth.Admin)
	if err != nil {
		return err
	}
	defer child.Close()
	if err := child.RequireCreate(); err != nil && name != x.caller.Repo() {
		return err
	}
	if err := x.bindNew(child); err != nil {
		return err
	}
	if err := cost.Of(x.ctx).Reserve("fork", forkBytes); err != nil {
		return err
	}
	facts, err := recoverableFacts(x)
	if err != nil {
		return err
	}
	deleted, found := facts.Log.FindDeleted(cmp.Or(request.Deletion, facts.Log.Deleted))
	if !found {
		return fork.ErrNotRecoverable
	}
	if since, _ := x.position("since"); since > 0 && deleted.Position > since { // bind has checked it.
		return problem(http.StatusNotFound, "that deletion came after the position that the request names; list the deletions before you try again")
	}
	if err := x.checkPublishing(child, deleted.Fork.Settings); err != nil {
		return err
	}
	result, err := x.Maintain.Forks.Undelete(x.ctx, x.caller, child, deleted.Position, webhook.Mark)
	if err != nil {
		return err
	}
	if result.Verdict.Code != wal.Accepted {
		return refusal(result.Verdict)
	}
	settings := deleted.Fork.Settings
	settings.Revision = result.Verdict.Position
	awaitPublic(settings)
	x.setPosition(result.Verdict.Position)
	return x.reply(http.StatusCreated, Undeleted{name, result.Verdict.Position, deletionOf(deleted), settingsOf(settings)})
}
