package smarthttp

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// A fetch with --prune through the active view drops its copies of the idle refs, and a push with --mirror or --prune
// would then delete the originals. Nothing in a push says what its client has fetched, or how. So in a repository
// that has outgrown that view, a push of several refs may delete only those that are in use, unless it says that it means more.

// guardsIdleRefs reports whether that rule binds the request. Whoever puts a prefix in the URL has chosen what the push is about.
func (x *exchange) guardsIdleRefs(s *wal.State) bool {
	return x.Route.view == "" && s.Life == wal.Alive && s.MayHaveOutgrown()
}

// checkPruned refuses a push that the rule forbids.
func (x *exchange) checkPruned(c *commands) error {
	deletes := func(u wal.Update) bool { return u.New.IsZero() && !u.Old.IsZero() }
	if len(c.updates) == 1 || slices.Contains(c.options, push.DeleteRefsOption) || !slices.ContainsFunc(c.updates, deletes) {
		return nil
	}
	return x.caller.WithSnapshot(x.ctx, x.caller.ReadToWrite, nil, func(s *replica.Snapshot) error {
		if !x.guardsIdleRefs(s.State) {
			return nil
		}
		window, unnoted := x.window(), 0
		for i, u := range c.updates {
			if !deletes(u) {
				continue
			}
			ref, exists, err := s.Refs.Get(u.Name)
			if err != nil {
				return err
			} else if !exists {
				continue
			}
			// The refs of an import are new, but they are idle to the active view from the start.
			if _, noted := s.Recent.Get(u.Name); !noted {
				unnoted++
			}
			if !isInUse(s.State, ref, window) || unnoted > wal.MaxNotedUpdates {
				return &push.Refusal{Update: i, Reason: "this ref is idle, so a prune through the active view may have dropped your copy; " +
					"if you mean to delete it, add -o " + push.DeleteRefsOption + ", or push to URL/only/refs"}
			}
		}
		return nil
	})
}

// window returns when the retention window begins.
func (x *exchange) window() time.Time {
	return x.Gate.Keys.Now().Add(-x.Gate.Replicas.Config().Retain)
}

// isInUse reports whether a ref has been written, or fetched by name, since a time. No list leaves out the default branch.
func isInUse(s *wal.State, ref refs.Ref, since time.Time) bool {
	recent, noted := s.Recent.Get(ref.Name)
	wasFetched := noted && recent.Used > max(s.ChangedAt(ref), s.Timeline.Reached(since))
	return ref.Name == s.DefaultBranch || ref.Written >= since.Unix() || wasFetched
}
