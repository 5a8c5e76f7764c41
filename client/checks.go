package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// A Check is a word on a commit, such as CI's.
type Check struct {
	// Commit is a full id. SourceRepo names the fork that has it, if the repository does not.
	Commit     string `json:"commit"`
	SourceRepo string `json:"source_repo,omitempty"`
	Name       string `json:"name"`
	// State is "pending", "success" or "failure".
	State string `json:"state"`
	URL   string `json:"url,omitempty"`
}

// A ReportedCheck is one actor's latest [Check] of a name.
type ReportedCheck struct {
	Check
	Actor string    `json:"actor"`
	Agent string    `json:"agent,omitempty"`
	Time  time.Time `json:"time"`
}

// Report records a check, and tries again as Commit does. It returns the check's position in the log.
func (c *Client) Report(ctx context.Context, repo string, check Check) (uint64, error) {
	done, err := c.change(ctx, repo, "checks", check)
	return done.Position, err
}

// Checks returns those of a commit or a ref.
func (c *Client) Checks(ctx context.Context, repo, commit string) ([]ReportedCheck, error) {
	answer, err := Call[struct{ Checks []ReportedCheck }](ctx, c.about(repo), http.MethodGet, "repos/"+repo+"/checks", url.Values{"commit": {commit}}, nil)
	return answer.Checks, err
}

// A Wait is a landing that waits for its checks, or has done.
type Wait struct {
	// Position is where it began to wait.
	Position uint64 `json:"position"`
	// State is "waiting", with the Pending checks; "landed", as New; or "dropped", for a Reason.
	State   string   `json:"state"`
	Source  string   `json:"source"`
	Commit  string   `json:"commit,omitempty"`
	Target  string   `json:"target"`
	Pending []string `json:"pending,omitempty"`
	// Candidate is the merge queue's commit on whose checks it now depends.
	Candidate string `json:"candidate,omitempty"`
	New       string `json:"new,omitempty"`
	Reason    string `json:"reason,omitempty"`
	// Unchanged says that the target already had it, and stayed at New.
	Unchanged bool `json:"unchanged,omitempty"`
}

// LandAfterChecks has the server land a branch, or a fork's commit, once the required checks pass, and returns when that request is durable.
func (c *Client) LandAfterChecks(ctx context.Context, repo string, landing Landing) (Wait, error) {
	landing.Key = cmp.Or(landing.Key, rand.Text())
	done, err := untilCurrent(&landing.Key, &landing.Source, func() (Committed, error) {
		return c.from(landing.SourceRepo).change(ctx, repo, "merges", struct {
			Landing
			waits
		}{landing, waits{true}})
	})
	if err != nil {
		return Wait{}, err
	}
	return Wait{Position: done.Position, State: "waiting", Source: cmp.Or(done.Source, landing.Source), Target: landing.Target, Unchanged: done.Unchanged}, nil
}

type waits struct {
	Waits bool `json:"wait_for_checks"`
}

// Outcome blocks until a landing has landed or been dropped. After an error it may be called again.
func (c *Client) Outcome(ctx context.Context, repo string, w Wait) (Wait, error) {
	type page struct {
		Events []struct {
			Kind  string
			Waits []Wait
		}
		Cursor uint64
	}
	for after := max(w.Position, 1) - 1; ; { // The event that begins it may end it too.
		query := url.Values{"ref": {w.Source}, "after": {strconv.FormatUint(after, 10)}, "wait": {"30"}}
		answer, err := Call[page](ctx, c.about(repo), http.MethodGet, "repos/"+repo+"/events", query, nil)
		if err != nil {
			return w, err
		}
		for _, event := range answer.Events {
			for _, change := range event.Waits {
				if change.Position == w.Position && change.State != "waiting" {
					return change, nil
				}
			}
			if event.Kind == "undelete" {
				w.State, w.Reason = "dropped", "the repository was deleted"
				return w, nil
			}
		}
		after = answer.Cursor
	}
}

// Waiting yields the landings that wait for their checks, in order of source. An error ends it.
func (c *Client) Waiting(ctx context.Context, repo string) iter.Seq2[Wait, error] {
	return pages[Wait](ctx, c.about(repo), "repos/"+repo+"/merges", "waits", nil)
}

// CancelLanding drops the landing of a source branch that is waiting. However late the request arrives, it drops no later one.
func (c *Client) CancelLanding(ctx context.Context, repo, source string) error {
	_, err := CallSince[struct{}](ctx, c.about(repo), http.MethodDelete, "repos/"+repo+"/merges/"+source, nil)
	return err
}
