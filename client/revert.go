package client

import (
	"cmp"
	"context"
	"crypto/rand"
)

// A Revert asks for a commit on Target that undoes another.
type Revert struct {
	// Commit and Base are full ids. All between them is undone. Base defaults to the commit's parent.
	// For a merge, that is the one from which Target moved to it. If the log does not show that, Base is needed.
	Commit string `json:"commit"`
	Base   string `json:"base,omitempty"`
	// Landing says that Commit is the result or the source of a landing, all of which is to be undone.
	Landing bool   `json:"landing,omitempty"`
	Target  string `json:"target"`
	Message string `json:"message,omitempty"`
	// Key is as for a [Commit].
	Key string `json:"idempotency_key,omitempty"`
}

// Revert lands the reverse of a change, and tries again as Commit does. A conflict is an [*Error] that has the paths.
func (c *Client) Revert(ctx context.Context, repo string, revert Revert) (Committed, error) {
	revert.Key = cmp.Or(revert.Key, rand.Text())
	return untilCurrent(&revert.Key, new(""), func() (Committed, error) { return c.change(ctx, repo, "reverts", revert) })
}

// RevertAfterChecks is Revert for a branch that requires checks. It returns as [Client.LandAfterChecks] does.
func (c *Client) RevertAfterChecks(ctx context.Context, repo string, revert Revert) (Wait, error) {
	revert.Key = cmp.Or(revert.Key, rand.Text())
	done, err := untilCurrent(&revert.Key, new(""), func() (Committed, error) {
		return c.change(ctx, repo, "reverts", struct {
			Revert
			waits
		}{revert, waits{true}})
	})
	if err != nil {
		return Wait{}, err
	}
	return Wait{Position: done.Position, State: "waiting", Source: done.Source, Target: revert.Target, Unchanged: done.Unchanged}, nil
}
