package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

const maxCheckNameBytes = 128

// A NewCheck reports a check.
type NewCheck struct {
	// Commit is no ref's name, since a ref may have moved while the check ran.
	Commit git.ID `json:"commit"`
	// SourceRepo is the fork that has the commit, if this repository does not.
	SourceRepo string `json:"source_repo,omitempty"`
	Name       string `json:"name"`
	State      string `json:"state"`
	URL        string `json:"url,omitempty"`
}

// Checks is those of one commit.
type Checks struct {
	Position wal.Position   `json:"position"`
	Commit   git.ID         `json:"commit"`
	Checks   []browse.Check `json:"checks"`
}

// A RequiredCheck is one that a protection asks for.
type RequiredCheck struct {
	Name      string   `json:"name"`
	Reporters []string `json:"reporters,omitzero"`
}

// checkCheckName refuses names that look like others, since a check would then stay pending for no visible reason.
func checkCheckName(name string) error {
	unfit := func(c rune) bool { return c == '*' || !unicode.IsPrint(c) }
	if name == "" || len(name) > maxCheckNameBytes || name != strings.TrimSpace(name) || strings.ContainsFunc(name, unfit) {
		return invalid("%.200q cannot name a check: it needs 1 to %d bytes of visible text, with no * and no space at either end", name, maxCheckNameBytes)
	}
	return nil
}

func (c RequiredCheck) check() error {
	switch {
	case c.Reporters != nil && len(c.Reporters) == 0:
		return invalid("the check %.200q has an empty list of reporters: leave it out to trust every token that may report it", c.Name)
	case len(c.Reporters) > maxWriters:
		return invalid("the check %.200q has more than %d reporters", c.Name, maxWriters)
	}
	return checkCheckName(c.Name)
}

func (n NewCheck) check() (wal.Check, error) {
	state := slices.Index(browse.CheckStates, n.State)
	switch {
	case n.Commit.IsZero():
		return wal.Check{}, invalid("a check needs the full id of its commit")
	case state < 0:
		return wal.Check{}, invalid("state %.100q is not success, pending or failure", n.State)
	case n.URL != "" && webURL(n.URL) == nil:
		return wal.Check{}, errURL
	}
	return wal.Check{Commit: n.Commit, Name: n.Name, State: wal.CheckState(state), URL: n.URL}, checkCheckName(n.Name)
}

var errURL = invalid("url must be an http or https URL of up to %d bytes", maxURLBytes)

// webURL returns nil for a text that deserves errURL.
func webURL(text string) *url.URL {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || len(text) > maxURLBytes || !slices.Contains([]string{"http", "https"}, u.Scheme) {
		return nil
	}
	return u
}

func reportCheck(x *exchange) error {
	if err := x.caller.Require(auth.Read); err != nil { // A public repository admits those with no token.
		return err
	}
	var request NewCheck
	if err := x.decode(&request); err != nil {
		return err
	}
	check, err := request.check()
	if err != nil {
		return err
	}
	if err := x.caller.Checks().MayReport(check.Name); err != nil {
		return err
	}
	findCommit := func(r *browse.Repository) error {
		commit, err := r.Resolve(request.Commit.String())
		check.Commit = commit.ID
		return err
	}
	inFork := request.SourceRepo != "" && request.SourceRepo != string(x.caller.Repo())
	if inFork {
		source, err := x.caller.AlsoRead(x.ctx, request.SourceRepo)
		if err != nil {
			return err
		}
		defer source.Close()
		if err := browse.Read(x.ctx, source, 0, findCommit); err != nil {
			return err
		}
	}
	var verdict wal.Verdict
	err = browse.Read(x.ctx, x.caller, 0, func(r *browse.Repository) (err error) {
		if !inFork {
			err = findCommit(r)
		}
		if other := r.Hash().Admit(request.Commit, check.Commit); other != nil {
			return otherHash(other)
		}
		if err == nil {
			err = x.checkOverruling(r.Now.State, check)
		}
		if err == nil {
			verdict, err = x.caller.Checks().Report(x.ctx, r.Now.State, check)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case verdict.Code != wal.Accepted:
		return refusal(verdict)
	}
	x.setPosition(verdict.Position)
	return x.reply(http.StatusCreated, Logged{verdict.Position})
}

// checkOverruling treats a success that may be late as the loosening of a protection. The log refuses one for a report that comes later still.
func (x *exchange) checkOverruling(s *wal.State, check wal.Check) error {
	check.Actor = x.caller.Actor()
	if overrules, err := s.Checks().MayBeLate(check); err != nil || !overrules {
		return err
	}
	return x.requireSince(s.Position, "reports a success for a check that has failed or is being run again")
}

func listChecks(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		commit, isID := r.Hash().ParseID(x.query.Get("commit")) // It may be a fork's.
		if !isID {
			found, err := r.Resolve(x.query.Get("commit"))
			if err != nil {
				return err
			}
			commit = found.ID
		}
		checks, err := r.Checks(commit)
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, Checks{r.Position, commit, list(checks)})
	})
}
