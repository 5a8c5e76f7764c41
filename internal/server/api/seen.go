package api

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// A request can be held on its way for any time, and no server can tell it from a new one. So one that deletes or
// replaces a repository, publishes it, or loosens a protection must say what its caller has seen, or that any state will do.

// CodeNeedsPosition means that a request of that kind has said neither.
const CodeNeedsPosition = "needs_position"

// needsPosition is the refusal of such a request. Does is what the request does, and conditions is the query that would bind it.
func needsPosition(now wal.Position, does, conditions string) error {
	return &Error{
		Status: http.StatusPreconditionRequired, Code: CodeNeedsPosition, Position: uint64(now),
		Message: fmt.Sprintf("this request %s, and could undo newer changes if it arrived late: add ?%s to be refused after those, or ?since=%s",
			does, conditions, anyPosition),
	}
}

// namesSeen reports whether the request has a since, which may be any. One that the log has yet to reach, such as
// another repository's, would bind nothing.
func (x *exchange) namesSeen(now wal.Position) bool {
	since, _ := x.position("since") // bind has checked it.
	return x.query.Has("since") && since <= now
}

// requireSince fails unless [exchange.namesSeen]. Now must be confirmed.
func (x *exchange) requireSince(now wal.Position, does string) error {
	if x.namesSeen(now) {
		return nil
	}
	return needsPosition(now, does, fmt.Sprint("since=", now))
}

// checkPublishing is for a fork or an undelete, which gives its source's commits to a repository with these settings.
func (x *exchange) checkPublishing(child *access.Caller, settings wal.Settings) error {
	if !settings.PublicRead || x.query.Get("since") == anyPosition || x.query.Has("free_since") {
		return nil
	}
	// The source's position is only for those who may read it.
	source, err := x.caller.ReadDeletions(x.ctx)
	if err != nil {
		return err
	}
	defer source.Release()
	if x.namesSeen(source.Position) {
		return nil
	}
	free, err := child.Position(x.ctx)
	if err != nil {
		return err
	}
	return needsPosition(source.Position, "makes a repository public", fmt.Sprintf("since=%d&free_since=%d", source.Position, free))
}

// loosening says how a change of settings lets someone do more than before. It is empty if the change does not.
func loosening(was, next wal.Settings) string {
	switch {
	case next.PublicRead && !was.PublicRead:
		return "makes the repository public"
	case !reflect.DeepEqual(MirrorOf(was.Mirror), MirrorOf(next.Mirror)): // A mirror both reserves refs and replaces them.
		return "changes the repository's mirror"
	}
	for _, p := range was.Protections {
		if !isUpheld(p, next.Protections) {
			return "loosens the protection of " + Shown(p.Pattern)
		}
	}
	// Other protections keep all but the named writers out of refs/replace/.
	for _, p := range next.Protections {
		namesReplacers := len(p.Writers) > 0 && (covers(p.Pattern, replacements) || covers(replacements, p.Pattern))
		named := func(old wal.Protection) bool {
			return covers(old.Pattern, p.Pattern) && len(old.Writers) > 0 && isWithin(p.Writers, old.Writers)
		}
		if namesReplacers && len(was.Protections) > 0 && !slices.ContainsFunc(was.Protections, named) {
			return "lets more writers replace protected commits"
		}
	}
	return ""
}

const replacements = "refs/replace/*"

// isUpheld reports whether some rules forbid all that a protection does. Each of its parts must be kept whole by one of them.
func isUpheld(p wal.Protection, rules []wal.Protection) bool {
	kept := func(asked bool, has func(wal.Protection) bool) bool {
		return !asked || slices.ContainsFunc(rules, func(q wal.Protection) bool { return covers(q.Pattern, p.Pattern) && has(q) })
	}
	for _, check := range p.Checks {
		isAsStrict := func(c wal.RequiredCheck) bool { return c.Name == check.Name && isWithin(c.Reporters, check.Reporters) }
		if !kept(true, func(q wal.Protection) bool { return slices.ContainsFunc(q.Checks, isAsStrict) }) {
			return false
		}
	}
	return kept(p.NoForce, func(q wal.Protection) bool { return q.NoForce }) &&
		kept(p.ForbidsDeletion(), wal.Protection.ForbidsDeletion) &&
		kept(p.LandingsOnly, func(q wal.Protection) bool { return q.LandingsOnly }) &&
		kept(p.Queue, func(q wal.Protection) bool { return q.Queue }) &&
		kept(len(p.Writers) > 0, func(q wal.Protection) bool { return isWithin(q.Writers, p.Writers) })
}

// covers reports whether a pattern matches every ref that another does.
func covers(pattern, other string) bool {
	return pattern == other || (strings.HasSuffix(pattern, "*") && wal.Matches(pattern, strings.TrimSuffix(other, "*")))
}

// isWithin reports whether a list of subjects has none that another lacks. An empty list stands for all.
func isWithin(subjects, others []string) bool {
	isNew := func(subject string) bool { return !slices.Contains(others, subject) }
	return len(others) == 0 || (len(subjects) > 0 && !slices.ContainsFunc(subjects, isNew))
}
