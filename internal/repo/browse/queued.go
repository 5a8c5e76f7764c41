package browse

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// maxSearchedEvents bounds the search, under one name, for the end of a landing.
const maxSearchedEvents = 200

// waitFor returns a landing of a commit that waits for a branch, and that the caller sees, or nil.
func (r *Repository) waitFor(branch string, commit git.ID) (*Wait, error) {
	waits, err := r.Now.Waits().Of(commit)
	i := slices.IndexFunc(waits, func(w wal.Wait) bool { return w.Branch == branch && w.Commit == commit && r.showsWait(w.Source) })
	if err != nil || i < 0 {
		return nil, err
	}
	shown, err := r.presentWait(waits[i])
	return &shown, err
}

// failureInQueue says how a commit that has passed alone has failed in a branch's queue, if it has.
// Waiting is its present landing, if any, and source is the revision that named it.
func (r *Repository) failureInQueue(branch, source string, commit git.ID, waiting *Wait) (string, error) {
	switch {
	case !r.Now.Settings.HasQueue(branch), waiting != nil && waiting.Failed.IsZero():
		return "", nil
	case waiting != nil:
		return fmt.Sprintf("its candidate %v has failed, and the queue is looking for the change at fault", waiting.Failed), nil
	}
	// Only events remember a drop. It came after a report on the commit.
	after := r.Position
	for check, err := range r.Now.Checks().Of(commit) {
		if err != nil {
			return "", err
		}
		after = min(after, r.Now.ChangedAt(refs.Ref{Version: check.Version}))
	}
	// A busy branch's own events do not reach far back, so the sources that the landing may have had come first.
	names := []string{path.Dir(wal.KeptRef(branch, commit, "")) + "/" + commit.String() + "-*", branch}
	if !r.isJoined {
		if own, err := branchAt(r, source, commit); err != nil {
			return "", err
		} else if own != "" {
			names = slices.Insert(names, 0, own)
			ref, _, err := r.Now.Refs.Get(own)
			if err != nil {
				return "", err
			}
			after = min(after, r.Now.ChangedAt(ref))
		}
	}
	for _, name := range names {
		found, err := r.Events(EventQuery{Newest: true, After: max(after, history.Oldest(r.Now.State)), Ref: name, Limit: maxSearchedEvents, Shown: 1})
		if err != nil {
			return "", err
		}
		for _, e := range found.Events {
			for _, w := range e.Waits {
				if w.Commit == commit && w.Target == branch && strings.HasPrefix(w.Reason, wal.FailedMerged) {
					return "the queue has dropped it: " + w.Reason + "; change it, or have it wait anew", nil
				}
			}
		}
	}
	return "", nil
}

// testedFor returns a branch for which a commit waits, or is a candidate, as far as the caller sees. It may be empty.
func (r *Repository) testedFor(commit git.ID) (string, error) {
	waits, err := r.Now.Waits().Of(commit)
	for _, w := range waits {
		if w.Commit == commit && r.showsWait(w.Source) && r.shows(w.Branch) {
			return w.Branch, err
		}
	}
	for _, q := range r.Now.Gate.Queues {
		if r.shows(q.Branch) && q.Commits()[commit] {
			return q.Branch, err
		}
	}
	return "", err
}
