package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/land"
)

// A NewMerge asks for a landing.
type NewMerge struct {
	// Source is a ref or a commit of SourceRepo, which defaults to the target's repository.
	Source     string `json:"source"`
	SourceRepo string `json:"source_repo,omitempty"`
	Target     string `json:"target"`
	Strategy   string `json:"strategy,omitempty"`
	// Old, unless nil, is the value that the target must have.
	Old *git.ID `json:"old,omitempty"`
	// Message and Author are for a merge commit or a squash, and Committer for rebased commits too.
	Message   string         `json:"message,omitempty"`
	Author    *browse.Person `json:"author,omitempty"`
	Committer *browse.Person `json:"committer,omitempty"`
	// DryRun tells whether a change would land, and lands nothing. The gain was not measured. It is off because
	// callers mostly mean to land. Turn it on to look for conflicts first. See journal/decisions/landing.md.
	DryRun         bool     `json:"dry_run,omitempty"`
	Options        []string `json:"options,omitempty"`
	IdempotencyKey string   `json:"idempotency_key,omitempty"`
	// WaitForChecks has the landing made later, once the target's required checks have passed on the source.
	WaitForChecks bool `json:"wait_for_checks,omitempty"`

	ExactTarget []byte `json:"target_base64,omitzero"`
}

// Mergeable is the answer to a dry run: the tree that a landing would have given a branch, at a position.
type Mergeable struct {
	Position wal.Position `json:"position"`
	Ref      string       `json:"ref"`
	Tree     git.ID       `json:"tree"`
	NoChange
}

// NoChange is zero unless a landing has left its branch as it was.
type NoChange struct {
	Unchanged bool `json:"unchanged,omitempty"`
	// LandedAs is the commit by which the branch already had the source. It is zero if the source merely changes no file.
	LandedAs git.ID `json:"landed_as,omitzero"`
}

func noChangeOf(why *wal.NoChange) NoChange {
	if why == nil {
		return NoChange{}
	}
	return NoChange{Unchanged: true, LandedAs: why.LandedAs}
}

func createMerge(x *exchange) error {
	var request NewMerge
	if err := x.decode(&request); err != nil {
		return err
	}
	if err := takeExact("target", &request.Target, request.ExactTarget); err != nil {
		return err
	}
	key := request.IdempotencyKey
	request.Target, request.IdempotencyKey = git.FullRefName(request.Target), ""
	landing, err := landingOf(x, request)
	if err != nil {
		return err
	}
	if err := x.caller.MayLand(request.Target); err != nil {
		return err
	}
	if request.WaitForChecks {
		if landing.WaitingRef, err = waitingRef(x, request); err != nil {
			return err
		}
	}
	// A key may have its answer though the source can no longer be read, so that is refused only later.
	source, unreadable := x.caller, error(nil)
	if request.SourceRepo != "" && request.SourceRepo != string(x.caller.Repo()) {
		if source, unreadable = x.caller.AlsoRead(x.r.Context(), request.SourceRepo); unreadable == nil {
			defer source.Close()
		} else if x.explain(unreadable).Code != codeForbidden {
			return unreadable
		}
	}
	sourceSince, err := sourcePosition(x, source != x.caller)
	if err != nil {
		return err
	}
	var result land.Result
	landFrom := func(r *browse.Repository) error {
		revision := cmp.Or(landing.WaitingRef, request.Source)
		commit, err := r.Resolve(revision)
		if err == nil && source != x.caller && request.WaitForChecks {
			landing.Fork, err = forkBranch(r, revision)
		}
		if err == nil {
			err = checkSource(r, sourceSince, revision, commit, landing.WaitingRef != "" || landing.Fork != nil)
		}
		if err != nil {
			return err
		}
		landing.Source = commit.ID
		if landing.From, err = objectsToBring(r, commit.ID, source != x.caller); err != nil {
			return err
		}
		result, err = x.caller.Land(x.ctx, landing)
		return err
	}
	c := change{refs: []string{request.Target}, key: key, request: request}
	c.apply = func(r *browse.Repository, identity wal.Request) (_ *wal.Receipt, err error) {
		landing.Identity = identity
		switch {
		case unreadable != nil:
			err = unreadable
		case source == x.caller:
			err = landFrom(r)
		default:
			err = browse.Read(x.ctx, source, 0, fromFork(x, r, request, landFrom))
		}
		receipt := accepted(result.Position, result.ID)
		receipt.NoChange = result.NoChange
		return receipt, c.explain(err)
	}
	if request.DryRun {
		if _, err := applyOrReplay(x, c, wal.Request{}); err != nil {
			return err
		}
		x.setPosition(result.Position)
		return x.reply(http.StatusOK, Mergeable{result.Position, request.Target, result.Tree, noChangeOf(result.NoChange)})
	}
	receipt, err := answerChange(x, c)
	switch {
	case err != nil:
		return err
	case request.WaitForChecks:
		return x.replyWaiting(landing, receipt, noChangeOf(receipt.NoChange))
	}
	return x.reply(http.StatusCreated, Committed{receipt.Verdict.Position, request.Target, receipt.New, noChangeOf(receipt.NoChange)})
}

// objectsToBring returns nil if the target's list of packs has the source.
func objectsToBring(r *browse.Repository, source git.ID, isFork bool) (*pack.Set, error) {
	if isWithheld, err := r.IsWithheld(source); err != nil || (!isFork && !isWithheld) {
		return nil, err
	}
	return r.Objects(), nil
}

// fromFork adapts landFrom to a source in another log.
func fromFork(x *exchange, target *browse.Repository, m NewMerge, landFrom func(*browse.Repository) error) func(*browse.Repository) error {
	return func(fork *browse.Repository) error {
		if err := checkForksSource(x, target, fork, m); err != nil {
			return err
		}
		err := landFrom(fork)
		if moved, ok := errors.AsType[*Error](err); ok && moved.Position > 0 {
			moved.Position = uint64(target.Position) // An answer's position is the target's.
		}
		return err
	}
}

// checkSource keeps a request that names a position from landing what its source has gained since.
// A client that is still waiting is told the commit that it meant, unless the landing would wait on its branch.
func checkSource(r *browse.Repository, since wal.Position, revision string, now browse.Commit, waits bool) error {
	if since == 0 {
		return nil
	}
	refused := sourceMoved(r)
	if r.Now.Log.Deleted > since {
		return refused
	}
	if moved, err := browse.MayHaveMoved(r, revision, since); !moved || err != nil {
		return err
	}
	switch then, err := r.ResolveEarlier(revision, since); {
	case errors.Is(err, browse.ErrNotFound), errors.Is(err, history.ErrExpired):
	case err != nil, then.ID == now.ID:
		return err
	case !waits:
		refused.Overtaken, refused.Source = true, then.ID.String()
	}
	return refused
}

func sourceMoved(r *browse.Repository) *Error {
	e := refusal(wal.Verdict{Code: wal.Moved, Position: r.Position})
	e.Message = "the source has moved since the position that the request names"
	return e
}

// checkForksSource is checkSource for a source in another log, of which no position is named. It is known to have
// moved only if an earlier value of it has been landed since, as by a copy of this request.
func checkForksSource(x *exchange, target, fork *browse.Repository, m NewMerge) error {
	since, _ := x.position("since") // bind has checked it.
	if _, isID := fork.Hash().ParseID(m.Source); isID || since == 0 || since >= target.Now.Changed {
		return nil
	}
	// If the name was deleted, and forked anew after the position, the values of the source that was meant are gone with it.
	if from := fork.Now.Descent.Ancestors; fork.Now.Log.Deleted > 0 && len(from) > 0 && from[0].Repo == target.Now.Repo && from[0].Through > since {
		return sourceMoved(target)
	}
	left, err := browse.FormerValues(fork, m.Source, 0)
	if err != nil || len(left) == 0 {
		return err
	}
	if i := strings.IndexAny(m.Source, "~^"); i > 0 {
		if left, err = formerAncestors(fork, m.Source, m.Source[i:], left); err != nil {
			return err
		}
	}
	var landings []history.Departure
	for id := range left {
		landings = append(landings, history.Departure{Ref: m.Target, From: id})
	}
	for event, err := range history.Find(x.ctx, target.Now.State, target.Now.ReadFile, since, landings) {
		if err != nil {
			return err
		}
		if slices.ContainsFunc(event.Landed, func(l wal.Landed) bool { return left[l.Source] }) {
			return sourceMoved(target)
		}
	}
	return nil
}

// formerAncestors returns the other commits that a revision such as fix~1 named while its ref had some former values.
func formerAncestors(r *browse.Repository, revision, steps string, values map[git.ID]bool) (map[git.ID]bool, error) {
	named := make(map[git.ID]bool)
	for id := range values {
		if commit, err := r.Resolve(id.String() + steps); err == nil {
			named[commit.ID] = true
		} else if !errors.Is(err, browse.ErrNotFound) {
			return nil, err
		}
	}
	now, err := r.Resolve(revision)
	delete(named, now.ID)
	return named, err
}

// landingOf returns all of a landing but its source.
func landingOf(x *exchange, m NewMerge) (r land.Request, err error) {
	r = land.Request{Change: land.Change{Branch: m.Target, Old: m.Old, Message: m.Message}, Options: m.Options, DryRun: m.DryRun, Waits: m.WaitForChecks}
	if m.Source == "" || !land.IsBranch(m.Target) {
		return r, invalid("a landing needs a source, and a branch for its target")
	}
	if r.Strategy, err = land.ParseStrategy(m.Strategy); err != nil {
		return r, invalid("%v", err)
	}
	if m.Author != nil {
		if r.Author, err = identOf(x, m.Author); err != nil {
			return r, err
		}
	}
	committer := cmp.Or(m.Committer, m.Author, new(browse.Person))
	r.Committer, err = identOf(x, committer)
	r.Undated = committer.Time.IsZero()
	return r, err
}

// landingRefusal is the API's form of a landing's refusal.
func (c change) landingRefusal(refused *land.Refusal) *Error {
	e := c.refusal(refused.Verdict)
	e.Message = refused.Reason
	e.Paths = refused.Paths
	e.ExactPaths = exactList(e.Paths)
	return e
}
