package api

import (
	"cmp"
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/land"
)

// Waits is a page of the landings that wait for their checks.
type Waits struct {
	Page
	Waits []browse.Wait `json:"waits"`
}

// Waiting is the answer to a landing that has begun to wait. Events name it by both fields.
type Waiting struct {
	Position wal.Position `json:"position"`
	Source   string       `json:"source"`
	// NoChange is zero unless the target already has the source. The landing then ends by itself, whatever its checks say.
	NoChange
}

func (x *exchange) replyWaiting(r land.Request, receipt *wal.Receipt, noChange NoChange) error {
	source := cmp.Or(r.WaitingRef, wal.KeptRef(r.Branch, receipt.New, x.grant.Holder()))
	return x.reply(http.StatusAccepted, Waiting{receipt.Verdict.Position, source, noChange})
}

// requireSource keeps one agent from replacing or cancelling another's landing.
func requireSource(x *exchange, source string) error {
	if !x.grant.MayWrite(source) && !wal.IsKeptFor(source, x.grant.Holder()) {
		return problem(http.StatusForbidden, "only a token that may write %.600q can have it wait for checks, or cancel that", source)
	}
	return nil
}

// waitingRef returns the full name of the source of a landing that is to wait, or nothing for a fork's.
func waitingRef(x *exchange, m NewMerge) (string, error) {
	source := git.FullRefName(m.Source)
	if m.SourceRepo != "" && m.SourceRepo != string(x.caller.Repo()) {
		return "", nil
	}
	if _, err := git.ParseID(m.Source); err == nil || !land.IsBranch(source) || source == m.Target {
		return "", invalid("to wait for checks, the source must be another branch of this repository, or be in a fork")
	}
	return source, requireSource(x, source)
}

// forkBranch returns the branch of a fork that a waiting landing's source names, or nil.
func forkBranch(fork *browse.Repository, revision string) (*land.ForkBranch, error) {
	if _, isID := fork.Hash().ParseID(revision); isID {
		return nil, nil
	}
	ref, err := fork.Ref(revision)
	if errors.Is(err, browse.ErrNotFound) || (err == nil && !land.IsBranch(ref.Name)) {
		return nil, nil
	}
	return &land.ForkBranch{Repo: fork.Now.Repo, Name: []byte(ref.Name), Position: fork.Position}, err
}

func listWaits(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		waits, more, err := r.Waits(git.FullRefName(cmp.Or(x.query.Get("prefix"), "refs/")), x.after(), x.limit())
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, Waits{pageOf(r, waits, more, func(w browse.Wait) string { return w.Source }), list(waits)})
	})
}

func cancelWait(x *exchange) error {
	source := git.FullRefName(x.r.PathValue("ref"))
	if err := requireSource(x, source); err != nil {
		return err
	}
	verdict, err := x.propose(ifAlive(func(s *wal.State) (wal.Entry, error) {
		w, err := s.Waits().Get(source)
		if err == nil && w.Position == 0 {
			err = problem(http.StatusNotFound, "no landing of %.600q is waiting", source)
		}
		return wal.Entry{DropWait: &wal.DropWait{Source: source, Position: w.Position, Reason: "it was cancelled"}}, err
	}))
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{verdict.Position})
}
